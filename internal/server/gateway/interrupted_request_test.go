package gateway_test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// newPlainRequest returns an operator's call of procedure, and a transport of HTTP/1.1 for it.
func (f *fixture) newPlainRequest(t *testing.T, procedure string, body io.Reader) (*http.Request, *http.Transport) {
	t.Helper()
	clientConfig, err := f.NewClientConfig()
	requireNoError(t, err)
	authority, err := os.ReadFile(clientConfig.CAFile)
	requireNoError(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	url := "https://" + clientConfig.Addresses[0] + procedure
	request, err := http.NewRequestWithContext(newTestContext(t), http.MethodPost, url, body)
	requireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+clientConfig.Token)
	return request, &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ExpectContinueTimeout: time.Hour}
}

func TestShutdownDuringUploadIsUnavailable(t *testing.T) {
	f := startFixture(t, singleProcessGroups...)
	body, upload := io.Pipe()
	defer upload.Close()
	request, transport := f.newPlainRequest(t, cervanev1connect.ClearingServiceWriteBatchProcedure, body)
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
	if code := <-codes; code != unavailableCode.String() {
		t.Errorf("code=%q, expected %s", code, unavailableCode)
	}
}

func TestCompressedStreamRequestIsNotDrained(t *testing.T) {
	f := startFixture(t, singleProcessGroups...)
	var compressed bytes.Buffer
	compressor := contract.NewStreamCompressor()
	compressor.Reset(&compressed)
	requireNoError(t, getError(compressor.Write(make([]byte, 4<<20))))
	requireNoError(t, compressor.Close())
	body := append(binary.BigEndian.AppendUint32([]byte{1}, uint32(compressed.Len())), compressed.Bytes()...)
	request, transport := f.newPlainRequest(t, cervanev1connect.ClearingServiceStreamCyclesProcedure,
		bytes.NewReader(body))
	request.Header.Set("Content-Type", "application/connect+proto")
	request.Header.Set("Connect-Content-Encoding", contract.StreamCompression)
	request.Header.Set("Connect-Accept-Encoding", contract.StreamCompression)
	response, err := transport.RoundTrip(request)
	requireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	if !strings.Contains(string(content), "decompresses to more than") {
		t.Errorf("response=%q, expected the decompression to stop at the limit", content)
	}
}

func TestActionsContinueAcrossAddedLedger(t *testing.T) {
	f, ctx := startFixture(t, "ledger_count=1", "replica_count=1", "finder_count=0"), newTestContext(t)
	f.addMembers(t, "alice", "bob")
	request := &pb.ListOperatorActionsRequest{Kind: pb.ActionKind_ACTION_KIND_ADD_MEMBER, Limit: 1}
	first, err := f.operator.ListOperatorActions(ctx, request)
	requireNoError(t, err)
	f.addGroup(t, config.RoleLedger, nil)
	request.PageToken = first.NextPageToken
	actions := first.Actions
	for action, err := range f.operator.IterateOperatorActions(ctx, request) {
		requireNoError(t, err)
		actions = append(actions, action)
	}
	if len(actions) != 2 {
		t.Errorf("actions=%v, expected one for each of 2 members", actions)
	}
}

func TestConnectionServesCallsAfterARevokedStream(t *testing.T) {
	f := startFixture(t, singleProcessGroups...)
	token := f.IssueParticipantToken("alice")
	request, transport := f.newPlainRequest(t, cervanev1connect.ClearingServiceStreamParticipantEventsProcedure,
		bytes.NewReader(make([]byte, 5)))
	request.Header.Set("Content-Type", "application/connect+proto")
	request.Header.Set("Authorization", "Bearer "+token)
	transport.MaxConnsPerHost = 1
	stream, err := transport.RoundTrip(request)
	requireNoError(t, err)
	requireNoError(t, getError(f.operator.RevokeToken(newTestContext(t), &pb.RevokeTokenRequest{Token: token})))
	content, err := io.ReadAll(stream.Body)
	requireNoError(t, errors.Join(err, stream.Body.Close()))
	if !strings.Contains(string(content), "unauthenticated") {
		t.Fatalf("the stream has content=%q, expected it to end with its token", content)
	}
	request, _ = f.newPlainRequest(t, cervanev1connect.ClearingServiceGetClusterStatusProcedure, strings.NewReader("{}"))
	request.Header.Set("Content-Type", "application/json")
	response, err := transport.RoundTrip(request)
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Errorf("the next call on the connection has status=%d, expected 200", response.StatusCode)
	}
}
