package gateway_test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/encoding/protojson"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// plainClient speaks HTTP/1.1 and gRPC without the SDK.
type plainClient struct {
	address, token string
	tlsConfig      *tls.Config
}

func (c plainClient) sendRequest(
	t *testing.T, method, path, contentType, body string,
) (statusCode int, header http.Header, content []byte) {
	t.Helper()
	request, err := http.NewRequestWithContext(newTestContext(t), method, "https://"+c.address+path,
		strings.NewReader(body))
	requireNoError(t, err)
	request.Header.Set("Content-Type", contentType)
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := (&http.Transport{TLSClientConfig: c.tlsConfig, DisableKeepAlives: true}).RoundTrip(request)
	requireNoError(t, err)
	defer response.Body.Close()
	if contentType == "application/connect+json" {
		// The stream is endless, so only its first message is read.
		var prefix [5]byte
		requireNoError(t, getError(io.ReadFull(response.Body, prefix[:])))
		content, err = io.ReadAll(io.LimitReader(response.Body, int64(binary.BigEndian.Uint32(prefix[1:]))))
	} else {
		content, err = io.ReadAll(response.Body)
	}
	requireNoError(t, err)
	return response.StatusCode, response.Header, content
}

func (f *fixture) newPlainClient(t *testing.T) plainClient {
	config, err := f.NewClientConfig()
	requireNoError(t, err)
	certificates, err := os.ReadFile(config.CAFile)
	requireNoError(t, err)
	c := plainClient{
		address: config.Addresses[0], token: config.Token, tlsConfig: &tls.Config{RootCAs: x509.NewCertPool()},
	}
	c.tlsConfig.RootCAs.AppendCertsFromPEM(certificates)
	return c
}

func TestProtocols(t *testing.T) {
	f := startFixture(t, singleProcessGroups...)
	c := f.newPlainClient(t)
	f.applyWrites(t, newPost(1, "alice", "invoice-1", "bob", 5))

	t.Run("JSON errors", func(t *testing.T) { testJSONErrors(t, c) })
	t.Run("gRPC", func(t *testing.T) { testGRPC(t, c) })
	t.Run("OpenAPI", func(t *testing.T) { testOpenAPI(t, c) })
	t.Run("JSON outcome", func(t *testing.T) {
		request := protojson.Format(&pb.SubmitCyclesRequest{
			Submissions: []*pb.CycleSubmission{f.prepareCycle(t, "ring", 5, 2, 3)},
		})
		_, _, content := c.sendRequest(t, http.MethodPost, cervanev1connect.ClearingServiceSubmitCyclesProcedure,
			"application/json", request)
		if !bytes.Contains(content, []byte("CYCLE_STATUS_SETTLED")) {
			t.Errorf("the response is %s, expected a settled cycle", content)
		}
	})
	t.Run("JSON stream of stored records", func(t *testing.T) {
		const request = `{"ledger":1}`
		body := string(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(request)))) + request
		_, _, content := c.sendRequest(t, http.MethodPost, cervanev1connect.ClearingServiceStreamLedgerEventsProcedure,
			"application/connect+json", body)
		var batch pb.LedgerEventBatch
		if err := protojson.Unmarshal(content, &batch); err != nil || len(batch.Events) != 1 ||
			!bytes.Contains(content, []byte("invoice-1")) {
			t.Errorf("the first message is %s (%v), expected the posted obligation", content, err)
		}
	})
}

func testJSONErrors(t *testing.T, c plainClient) {
	testCases := []struct {
		name, method, contentType, body string
		expectedStatus                  int
		expectedHeader, expectedText    string
	}{
		{
			"invalid amount", "PostObligation", "application/json", `{"ledger":1,"debtor":"a","id":"x","creditor":"b"}`,
			400, "ERROR_CODE_INVALID_AMOUNT", "amount=0",
		},
		{
			"conflict", "PostObligation", "application/json",
			`{"ledger":1,"debtor":"alice","id":"invoice-1","creditor":"bob","amount":6}`,
			409, "ERROR_CODE_ID_CONFLICT", "invoice-1",
		},
		{
			"overflow", "PostObligation", "application/json", `{"amount":"9223372036854775808"}`, 400, "",
			"9223372036854775808",
		},
		{"fraction", "PostObligation", "application/json", `{"amount":12.5}`, 400, "", "12.5"},
		{"misspelled filter", "ListObligations", "application/json", `{"debter":"alice"}`, 400, "", "debter"},
		{"million JSON items", "WriteBatch", "application/json", `{"writes":[` + strings.Repeat("{},", 1e6) +
			`{}]}`, 400, "", "10000 items"},
		{
			"million binary items", "WriteBatch", "application/proto", strings.Repeat("\x0a\x00", 1e6),
			400, "", "10000 items",
		},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			status, header, content := c.sendRequest(t, http.MethodPost, "/cervane.v1.ClearingService/"+testCase.method,
				testCase.contentType, testCase.body)
			code := header.Get("Cervane-Error-Code")
			if status != testCase.expectedStatus || code != testCase.expectedHeader ||
				!bytes.Contains(content, []byte(testCase.expectedText)) {
				t.Errorf("response has status=%d code=%q body=%s, expected %d, %q and %q",
					status, code, content, testCase.expectedStatus, testCase.expectedHeader, testCase.expectedText)
			}
		})
	}
}

func testGRPC(t *testing.T, c plainClient) {
	ctx := newTestContext(t)
	connection, err := grpc.NewClient(c.address, grpc.WithTransportCredentials(credentials.NewTLS(c.tlsConfig)))
	requireNoError(t, err)
	defer connection.Close()

	var network pb.Network
	authorizedCtx := metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+c.token)
	err = connection.Invoke(authorizedCtx, cervanev1connect.ClearingServiceGetNetworkProcedure,
		&pb.GetNetworkRequest{}, &network)
	if err != nil || len(network.Ledgers) != 3 {
		t.Errorf("GetNetwork returned {%v}, %v, expected 3 ledgers", &network, err)
	}
	health, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	if health.GetStatus() != grpc_health_v1.HealthCheckResponse_SERVING {
		t.Errorf("Check returned {%v}, %v, expected SERVING", health, err)
	}
	reflection, err := grpc_reflection_v1.NewServerReflectionClient(connection).ServerReflectionInfo(ctx)
	requireNoError(t, err)
	requireNoError(t, reflection.Send(&grpc_reflection_v1.ServerReflectionRequest{
		MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_FileContainingSymbol{
			FileContainingSymbol: cervanev1connect.ClearingServiceName,
		},
	}))
	response, err := reflection.Recv()
	files := response.GetFileDescriptorResponse().GetFileDescriptorProto()
	if !slices.ContainsFunc(files, func(file []byte) bool { return bytes.Contains(file, []byte("PostObligation")) }) {
		t.Errorf("reflection returned %d files, %v, expected api.proto", len(files), err)
	}
}

func testOpenAPI(t *testing.T, c plainClient) {
	_, _, content := c.sendRequest(t, http.MethodGet, "/openapi.json", "", "")
	var document struct {
		Paths      map[string]struct{ Post struct{ Description string } }
		Components map[string]map[string]json.RawMessage
	}
	requireNoError(t, json.Unmarshal(content, &document))
	methods := pb.File_cervane_v1_api_proto.Services().Get(0).Methods()
	for index := range methods.Len() {
		name := string(methods.Get(index).Name())
		if document.Paths["/cervane.v1.ClearingService/"+name].Post.Description == "" {
			t.Errorf("method %s has no description", name)
		}
	}
	for _, match := range regexp.MustCompile(`"#/components/(\w+)/(\w+)"`).FindAllSubmatch(content, -1) {
		if document.Components[string(match[1])][string(match[2])] == nil {
			t.Errorf("reference %s has no target", match[0])
		}
	}
	schema := document.Components["schemas"]["PostObligationRequest"]
	if !bytes.Contains(schema, []byte("unique for the debtor")) {
		t.Errorf("schema is %s, expected the comment of the field id", schema)
	}
}
