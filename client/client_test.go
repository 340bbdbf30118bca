package client_test

import (
	"context"
	"encoding/pem"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/contract"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

const (
	codeOK          = pb.ErrorCode_ERROR_CODE_UNSPECIFIED
	codeUnavailable = pb.ErrorCode_ERROR_CODE_UNAVAILABLE
	codeOverloaded  = pb.ErrorCode_ERROR_CODE_OVERLOADED
	codeConflict    = pb.ErrorCode_ERROR_CODE_ID_CONFLICT
)

// scriptedGateway fails its nth attempt with failures[n], and accepts later ones.
// In a stream, UNAVAILABLE ends the stream, and any other code fails the item.
type scriptedGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
	failures []pb.ErrorCode

	mutex        sync.Mutex
	attemptedIDs []string
}

func (g *scriptedGateway) recordAttempt(id string) *pb.Error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.attemptedIDs = append(g.attemptedIDs, id)
	if len(g.attemptedIDs) > len(g.failures) {
		return nil
	}
	return pb.NewError(g.failures[len(g.attemptedIDs)-1], "scripted failure")
}

func (g *scriptedGateway) expectAttempts(t *testing.T, id string, expectedCount int) {
	t.Helper()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if expected := slices.Repeat([]string{id}, expectedCount); !slices.Equal(g.attemptedIDs, expected) {
		t.Errorf("the gateway got IDs %q, expected %q", g.attemptedIDs, expected)
	}
}

func (g *scriptedGateway) PostObligation(
	_ context.Context, request *pb.PostObligationRequest,
) (*pb.WriteResult, error) {
	if err := g.recordAttempt(request.Id); err != nil {
		return nil, contract.EncodeError(err)
	}
	return &pb.WriteResult{}, nil
}

func (g *scriptedGateway) IssueToken(_ context.Context, request *pb.IssueTokenRequest) (*pb.IssueTokenResponse, error) {
	return nil, contract.EncodeError(g.recordAttempt(request.Subject))
}

func (g *scriptedGateway) WriteStream(
	_ context.Context, stream *connect.BidiStream[pb.WriteBatchRequest, pb.WriteBatchResponse],
) error {
	for index := uint64(0); ; index++ {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		failure := g.recordAttempt(request.Writes[0].GetPost().Id)
		if failure.GetCode() == codeUnavailable {
			return contract.EncodeError(failure)
		}
		if err := stream.Send(&pb.WriteBatchResponse{
			Results: []*pb.WriteResult{{Index: index, Error: failure}},
		}); err != nil {
			return err
		}
	}
}

// SubmitCycleStream never answers.
func (g *scriptedGateway) SubmitCycleStream(
	ctx context.Context, _ *connect.BidiStream[pb.SubmitCyclesRequest, pb.SubmitCyclesResponse],
) error {
	<-ctx.Done()
	return ctx.Err()
}

func startServer(t *testing.T, gateway cervanev1connect.ClearingServiceHandler) (*httptest.Server, client.Config) {
	mux := http.NewServeMux()
	mux.Handle(cervanev1connect.NewClearingServiceHandler(gateway))
	server := httptest.NewUnstartedServer(mux)
	return server, startTLSServer(t, server)
}

func startTLSServer(t *testing.T, server *httptest.Server) client.Config {
	server.EnableHTTP2, server.Config.ErrorLog = true, log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	caFile := filepath.Join(t.TempDir(), "ca.pem")
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	err := os.WriteFile(caFile, certificate, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	return client.Config{
		Addresses: []string{server.Listener.Addr().String()}, CAFile: caFile, RetryTimeout: time.Minute,
		KeepAddressOrder: true,
	}
}

func newClient(t *testing.T, config client.Config) *client.Client {
	created, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(created.Close)
	return created
}

func postThroughWriter(ctx context.Context, c *client.Client, request *pb.PostObligationRequest) error {
	return postWithOptions(ctx, c, request, client.PipelineOptions{})
}

func postWithOptions(
	ctx context.Context, c *client.Client, request *pb.PostObligationRequest, options client.PipelineOptions,
) error {
	writer := c.NewWriter(options)
	defer writer.Close()
	var results []*pb.WriteResult
	if err := writer.Send(ctx, &pb.Write{Kind: &pb.Write_Post{Post: request}}, func(result *pb.WriteResult) {
		results = append(results, result)
	}); err != nil {
		return err
	}
	if err := writer.Flush(ctx); err != nil || len(results) != 1 {
		return errors.Join(err, pb.NewError(pb.ErrorCode_ERROR_CODE_INTERNAL, "got %d results, expected 1",
			len(results)))
	}
	if results[0].Error != nil {
		return results[0].Error
	}
	return nil
}

var postMethods = map[string]func(context.Context, *client.Client, *pb.PostObligationRequest) error{
	"writer": postThroughWriter,
	"unary": func(ctx context.Context, c *client.Client, request *pb.PostObligationRequest) error {
		_, err := c.PostObligation(ctx, request)
		return err
	},
}

func TestRetries(t *testing.T) {
	testCases := []struct {
		name             string
		failures         []pb.ErrorCode
		modifyConfig     func(*client.Config)
		expectedCode     pb.ErrorCode
		expectedAttempts int
	}{
		{
			name: "retryable errors", failures: []pb.ErrorCode{codeUnavailable, codeOverloaded},
			expectedCode: codeOK, expectedAttempts: 3,
		},
		{
			name: "final error", failures: []pb.ErrorCode{codeOverloaded, codeConflict},
			expectedCode: codeConflict, expectedAttempts: 2,
		},
		{
			name: "retries disabled", failures: []pb.ErrorCode{codeOverloaded},
			expectedCode: codeOverloaded, expectedAttempts: 1,
			modifyConfig: func(config *client.Config) { config.RetryTimeout = -1 },
		},
		{
			name: "untrusted certificate", expectedCode: pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED,
			modifyConfig: func(config *client.Config) { config.CAFile = "" },
		},
		{
			name: "first gateway is down", expectedCode: codeOK, expectedAttempts: 1,
			modifyConfig: func(config *client.Config) {
				// The server stays open, so that no other process can take its port.
				server, _ := startServer(t, &scriptedGateway{})
				server.Config.Handler = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
					panic(http.ErrAbortHandler)
				})
				config.Addresses = slices.Insert(config.Addresses, 0, server.Listener.Addr().String())
			},
		},
	}
	for _, testCase := range testCases {
		for methodName, post := range postMethods {
			t.Run(testCase.name+"/"+methodName, func(t *testing.T) {
				gateway := &scriptedGateway{failures: testCase.failures}
				_, config := startServer(t, gateway)
				if testCase.modifyConfig != nil {
					testCase.modifyConfig(&config)
				}
				err := post(t.Context(), newClient(t, config), &pb.PostObligationRequest{Id: "debt"})
				if client.GetError(err).GetCode() != testCase.expectedCode {
					t.Errorf("error is %v, expected code=%s", err, testCase.expectedCode)
				}
				gateway.expectAttempts(t, "debt", testCase.expectedAttempts)
			})
		}
	}
}

// An item that may have been applied is resent, because OVERLOADED would claim that it had no effect.
func TestOverloadIsReportedOnlyForAFirstAttempt(t *testing.T) {
	testCases := []struct {
		failures         []pb.ErrorCode
		expectedCode     pb.ErrorCode
		expectedAttempts int
	}{
		{failures: []pb.ErrorCode{codeOverloaded}, expectedCode: codeOverloaded, expectedAttempts: 1},
		{failures: []pb.ErrorCode{codeUnavailable, codeOverloaded}, expectedCode: codeOK, expectedAttempts: 3},
	}
	for _, testCase := range testCases {
		gateway := &scriptedGateway{failures: testCase.failures}
		_, config := startServer(t, gateway)
		err := postWithOptions(t.Context(), newClient(t, config), &pb.PostObligationRequest{Id: "debt"},
			client.PipelineOptions{ReportOverload: true})
		if client.GetError(err).GetCode() != testCase.expectedCode {
			t.Errorf("after failures=%v the error is %v, expected code=%s",
				testCase.failures, err, testCase.expectedCode)
		}
		gateway.expectAttempts(t, "debt", testCase.expectedAttempts)
	}
}

func TestCallThatIsNotIdempotentIsSentOnce(t *testing.T) {
	gateway := &scriptedGateway{failures: []pb.ErrorCode{codeUnavailable, codeConflict}}
	_, config := startServer(t, gateway)
	_, err := newClient(t, config).IssueToken(t.Context(), &pb.IssueTokenRequest{Subject: "alice"})
	if client.GetError(err).GetCode() != codeUnavailable {
		t.Errorf("error is %v, expected code=%s", err, codeUnavailable)
	}
	gateway.expectAttempts(t, "alice", 1)
}

func TestPipelineIsBoundedAndAnswersEveryItemAtClose(t *testing.T) {
	// 20 MiB exceed the flow-control window, so the sender is blocked at Close.
	const itemCount = 200
	_, config := startServer(t, &scriptedGateway{})
	submitter := newClient(t, config).NewSubmitter(client.PipelineOptions{MaxInFlight: itemCount})
	submission, unavailableCount := &pb.CycleSubmission{SubmissionId: string(make([]byte, 100<<10))}, 0
	handle := func(result *pb.SubmitResult) {
		if result.Error.GetCode() == codeUnavailable {
			unavailableCount++
		}
	}
	for range itemCount {
		if err := submitter.Send(t.Context(), submission, handle); err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if err := submitter.Send(ctx, submission, handle); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("Send beyond MaxInFlight returned %v, expected it to block until the deadline", err)
	}
	submitter.Close()
	if err := submitter.Send(t.Context(), submission, handle); !errors.Is(err, client.ErrClosed) ||
		unavailableCount != itemCount {
		t.Errorf("after Close, %d items are UNAVAILABLE and Send returned %v, expected %d and ErrClosed",
			unavailableCount, err, itemCount)
	}
}
