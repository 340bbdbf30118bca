package gateway_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

func TestProtocols(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	c := f.NewPlainClient(t)
	f.ApplyWrites(t, apitest.NewPost(1, "alice", "invoice-1", "bob", 5))

	t.Run("JSON errors", func(t *testing.T) { testJSONErrors(t, c) })
	t.Run("gRPC", func(t *testing.T) { testGRPC(t, c) })
	t.Run("OpenAPI", func(t *testing.T) { testOpenAPI(t, c) })
	t.Run("framed", func(t *testing.T) { testFramedProtocol(t, f, c) })
	t.Run("JSON outcome", func(t *testing.T) {
		request := protojson.Format(&pb.SubmitCyclesRequest{
			Submissions: []*pb.CycleSubmission{f.PrepareCycle(t, "ring", 5, 2, 3)},
		})
		_, _, content := c.SendRequest(t, http.MethodPost, cervanev1connect.ClearingServiceSubmitCyclesProcedure,
			"application/json", request)
		if !bytes.Contains(content, []byte("CYCLE_STATUS_SETTLED")) {
			t.Errorf("the response is %s, expected a settled cycle", content)
		}
	})
	t.Run("JSON stream of stored records", func(t *testing.T) {
		const request = `{"ledger":1}`
		body := string(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(request)))) + request
		_, _, content := c.SendRequest(t, http.MethodPost, cervanev1connect.ClearingServiceStreamLedgerEventsProcedure,
			"application/connect+json", body)
		var batch pb.LedgerEventBatch
		if err := protojson.Unmarshal(content, &batch); err != nil || len(batch.Events) != 1 ||
			!bytes.Contains(content, []byte("invoice-1")) {
			t.Errorf("the first message is %s (%v), expected the posted obligation", content, err)
		}
	})
}

func testJSONErrors(t *testing.T, c apitest.PlainClient) {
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
			status, header, content := c.SendRequest(t, http.MethodPost, "/cervane.v1.ClearingService/"+testCase.method,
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

func testGRPC(t *testing.T, c apitest.PlainClient) {
	ctx := apitest.NewTestContext(t)
	connection, err := grpc.NewClient(c.Address, grpc.WithTransportCredentials(credentials.NewTLS(c.TlsConfig)))
	require.NoError(t, err)
	defer connection.Close()

	var network pb.Network
	authorizedCtx := metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+c.Token)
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
	require.NoError(t, err)
	require.NoError(t, reflection.Send(&grpc_reflection_v1.ServerReflectionRequest{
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

func testOpenAPI(t *testing.T, c apitest.PlainClient) {
	_, _, content := c.SendRequest(t, http.MethodGet, "/openapi.json", "", "")
	var document struct {
		Paths      map[string]struct{ Post struct{ Description string } }
		Components map[string]map[string]json.RawMessage
	}
	require.NoError(t, json.Unmarshal(content, &document))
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

// A frame of 16 KiB arrives within the SDK's liveness timeout on any link above 0.1 Mbit/s.
func TestGatewayAcceptsOnlySmallFrames(t *testing.T) {
	t.Parallel()
	config, err := clustertest.Start(t, "ledger_count=1", "replica_count=1", "finder_count=0").NewClientConfig()
	require.NoError(t, err)
	certificates, err := os.ReadFile(config.CAFile)
	require.NoError(t, err)
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(certificates)
	connection, err := tls.Dial("tcp", config.Addresses[0],
		&tls.Config{RootCAs: authorities, NextProtos: []string{"h2"}})
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, http2.ClientPreface)
	require.NoError(t, err)
	frame, err := http2.NewFramer(connection, connection).ReadFrame()
	require.NoError(t, err)
	if size, _ := frame.(*http2.SettingsFrame).Value(http2.SettingMaxFrameSize); size != 16<<10 {
		t.Errorf("max_frame_size=%d, expected %d", size, 16<<10)
	}
}

func TestShutdownDuringUploadIsUnavailable(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	body, upload := io.Pipe()
	defer upload.Close()
	request, transport := f.NewPlainRequest(t, cervanev1connect.ClearingServiceWriteBatchProcedure, body)
	request.Header.Set("Content-Type", "application/json")
	// The gateway sends 100 Continue when it begins to read the body.
	request.Header.Set("Expect", "100-continue")
	isReading, codes := make(chan struct{}), make(chan string, 1)
	trace := &httptrace.ClientTrace{Got100Continue: func() { close(isReading) }}
	go func() {
		response, err := transport.RoundTrip(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
		if err != nil {
			codes <- err.Error()
			return
		}
		defer response.Body.Close()
		codes <- response.Header.Get(contract.ErrorCodeHeader)
	}()
	select {
	case <-isReading:
	case code := <-codes:
		t.Fatalf("the call has ended early, with code=%q", code)
	}
	f.InjectFault(fault.Fault{Action: fault.ActionStop, Target: "gateway"})
	if code := <-codes; code != apierror.Unavailable.String() {
		t.Errorf("code=%q, expected %s", code, apierror.Unavailable)
	}
}

func TestCompressedStreamRequestIsNotDrained(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	var compressed bytes.Buffer
	compressor := contract.NewStreamCompressor()
	compressor.Reset(&compressed)
	require.NoError(t, apitest.GetError(compressor.Write(make([]byte, 4<<20))))
	require.NoError(t, compressor.Close())
	body := append(binary.BigEndian.AppendUint32([]byte{1}, uint32(compressed.Len())), compressed.Bytes()...)
	request, transport := f.NewPlainRequest(t, cervanev1connect.ClearingServiceStreamCyclesProcedure,
		bytes.NewReader(body))
	request.Header.Set("Content-Type", "application/connect+proto")
	request.Header.Set("Connect-Content-Encoding", contract.StreamCompression)
	request.Header.Set("Connect-Accept-Encoding", contract.StreamCompression)
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	if !strings.Contains(string(content), "decompresses to more than") {
		t.Errorf("response=%q, expected the decompression to stop at the limit", content)
	}
}

func TestActionsContinueAcrossAddedLedger(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, "ledger_count=1", "replica_count=1", "finder_count=0"), apitest.NewTestContext(t)
	f.AddMembers(t, "alice", "bob")
	request := &pb.ListOperatorActionsRequest{Kind: pb.ActionKind_ACTION_KIND_ADD_MEMBER, Limit: 1}
	first, err := f.Operator.ListOperatorActions(ctx, request)
	require.NoError(t, err)
	f.AddGroup(t, config.RoleLedger, nil)
	request.PageToken = first.NextPageToken
	actions := first.Actions
	for action, err := range f.Operator.IterateOperatorActions(ctx, request) {
		require.NoError(t, err)
		actions = append(actions, action)
	}
	if len(actions) != 2 {
		t.Errorf("actions=%v, expected one for each of 2 members", actions)
	}
}

func TestConnectionServesCallsAfterARevokedStream(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.SingleProcessGroups...)
	token := f.IssueParticipantToken("alice")
	request, transport := f.NewPlainRequest(t, cervanev1connect.ClearingServiceStreamParticipantEventsProcedure,
		bytes.NewReader(make([]byte, 5)))
	request.Header.Set("Content-Type", "application/connect+proto")
	request.Header.Set("Authorization", "Bearer "+token)
	transport.MaxConnsPerHost = 1
	stream, err := transport.RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, apitest.GetError(f.Operator.RevokeToken(apitest.NewTestContext(t), &pb.RevokeTokenRequest{Token: token})))
	content, err := io.ReadAll(stream.Body)
	require.NoError(t, errors.Join(err, stream.Body.Close()))
	if !strings.Contains(string(content), "unauthenticated") {
		t.Fatalf("the stream has content=%q, expected it to end with its token", content)
	}
	request, _ = f.NewPlainRequest(t, cervanev1connect.ClearingServiceGetClusterStatusProcedure, strings.NewReader("{}"))
	request.Header.Set("Content-Type", "application/json")
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Errorf("the next call on the connection has status=%d, expected 200", response.StatusCode)
	}
}

func TestStalledWriteStreamsDoNotBlockTheirConnection(t *testing.T) {
	t.Parallel()
	const streamCount, callTimeout = 4, 10 * time.Second
	c := apitest.StartFixture(t, apitest.SingleProcessGroups...).NewPlainClient(t)
	connection, err := grpc.NewClient(c.Address, grpc.WithTransportCredentials(credentials.NewTLS(c.TlsConfig)),
		grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	defer connection.Close()
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+c.Token)
	// The gateway refuses these writes by itself, and stops receiving because their results are not read.
	request := &pb.WriteBatchRequest{
		Writes: slices.Repeat([]*pb.Write{apitest.NewPost(99, "alice", "invoice-1", "bob", 5)}, contract.MaxBatchItems),
	}
	var endedCount atomic.Int64
	for range streamCount {
		stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true},
			cervanev1connect.ClearingServiceWriteStreamProcedure)
		require.NoError(t, err)
		go func() {
			for err := error(nil); err == nil; {
				err = stream.SendMsg(request)
			}
			endedCount.Add(1)
		}()
	}
	deposit := &pb.WriteBatchRequest{Writes: []*pb.Write{apitest.NewDeposit(1, "alice", "deposit", 5)}}
	// The calls continue until all streams but one have ended, and then for a whole callTimeout.
	for start, end := time.Now(), time.Now().Add(callTimeout); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if endedCount.Load() < streamCount-1 && time.Since(start) < clustertest.WaitTimeout {
			end = time.Now().Add(callTimeout)
		}
		callCtx, cancel := context.WithTimeout(ctx, callTimeout)
		err = connection.Invoke(callCtx, cervanev1connect.ClearingServiceWriteBatchProcedure, deposit,
			&pb.WriteBatchResponse{})
		cancel()
		require.NoError(t, err)
	}
	if count := endedCount.Load(); count != streamCount-1 {
		t.Errorf("ended_stream_count=%d, expected %d", count, streamCount-1)
	}
}
