package cli

import (
	"bytes"
	"context"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// answeringGateway serves the participant alice, whose debt "1001" is open on ledger 2 and has expired on ledger 1.
// It loses the reply to the first write, and gives later ones laterError or, without one, a duplicate.
type answeringGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
	laterError  *pb.Error
	writeCount  atomic.Int64
	lastLedger  atomic.Uint32
	onWatchSent func()
	isOperator  bool
}

var openDebt = &pb.Obligation{Ledger: 2, Debtor: "alice", Id: "1001", Creditor: "bob", Amount: 400}

func (g *answeringGateway) answerWrite(ledger uint32) (*pb.WriteResult, error) {
	g.lastLedger.Store(ledger)
	if g.writeCount.Add(1) == 1 {
		return nil, contract.EncodeError(pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the reply was lost"))
	}
	if g.laterError != nil {
		return nil, contract.EncodeError(g.laterError)
	}
	return &pb.WriteResult{Duplicate: true, Account: &pb.Account{Ledger: ledger}, Obligation: openDebt}, nil
}

func (g *answeringGateway) GetNetwork(context.Context, *pb.GetNetworkRequest) (*pb.Network, error) {
	network := &pb.Network{}
	for index := range uint32(10) {
		network.Ledgers = append(network.Ledgers,
			&pb.LedgerDescription{Ledger: index + 1, Currency: "USD", DecimalPlaces: 2})
	}
	return network, nil
}

func (g *answeringGateway) GetIdentity(context.Context, *pb.GetIdentityRequest) (*pb.Identity, error) {
	if g.isOperator {
		return &pb.Identity{Role: pb.TokenRole_TOKEN_ROLE_OPERATOR}, nil
	}
	return &pb.Identity{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: "alice"}, nil
}

func (g *answeringGateway) GetAccount(_ context.Context, key *pb.GetAccountRequest) (*pb.Account, error) {
	return &pb.Account{Ledger: key.Ledger}, nil
}

func (g *answeringGateway) GetObligation(context.Context, *pb.GetObligationRequest) (*pb.Obligation, error) {
	return openDebt, nil
}

func (g *answeringGateway) ListObligations(
	context.Context, *pb.ListObligationsRequest,
) (*pb.ListObligationsResponse, error) {
	return &pb.ListObligationsResponse{Obligations: []*pb.Obligation{openDebt}}, nil
}

func (g *answeringGateway) CheckObligations(
	_ context.Context, request *pb.PostObligationsRequest,
) (*pb.WriteBatchResponse, error) {
	response := &pb.WriteBatchResponse{}
	for _, post := range request.Obligations {
		result := &pb.WriteResult{Duplicate: post.Ledger == openDebt.Ledger}
		if post.Ledger == 1 {
			result.Error = pb.NewError(pb.ErrorCode_ERROR_CODE_ID_CONFLICT, "the ID has closed with other fields")
		}
		response.Results = append(response.Results, result)
	}
	return response, nil
}

func (g *answeringGateway) Transfer(_ context.Context, request *pb.TransferRequest) (*pb.WriteResult, error) {
	return g.answerWrite(request.Ledger)
}

func (g *answeringGateway) PostObligation(
	_ context.Context, request *pb.PostObligationRequest,
) (*pb.WriteResult, error) {
	return g.answerWrite(request.Ledger)
}

func (g *answeringGateway) PayObligation(_ context.Context, request *pb.PayObligationRequest) (*pb.WriteResult, error) {
	return g.answerWrite(request.Ledger)
}

func (g *answeringGateway) WriteStream(
	_ context.Context, stream *connect.BidiStream[pb.WriteBatchRequest, pb.WriteBatchResponse],
) error {
	for {
		if _, err := stream.Receive(); err != nil {
			return err
		}
		result, err := g.answerWrite(0)
		if err != nil {
			return err
		}
		if err := stream.Send(&pb.WriteBatchResponse{Results: []*pb.WriteResult{result}}); err != nil {
			return err
		}
	}
}

func (g *answeringGateway) WatchObligation(
	ctx context.Context, _ *pb.GetObligationRequest, stream *connect.ServerStream[pb.Obligation],
) error {
	if err := stream.Send(openDebt); err != nil {
		return err
	}
	g.onWatchSent()
	<-ctx.Done()
	return ctx.Err()
}

func (g *answeringGateway) StreamLedgerEvents(
	context.Context, *pb.StreamLedgerEventsRequest, *connect.ServerStream[pb.LedgerEventBatch],
) error {
	return contract.EncodeError(pb.NewError(pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED, "cursor=0 has expired"))
}

func (g *answeringGateway) StreamParticipantEvents(
	ctx context.Context, _ *pb.StreamParticipantEventsRequest, _ *connect.ServerStream[pb.LedgerEventBatch],
) error {
	return g.StreamLedgerEvents(ctx, nil, nil)
}

// ListCycles has two pages, except for a selection that has only one.
func (g *answeringGateway) ListCycles(
	_ context.Context, request *pb.ListCyclesRequest,
) (*pb.ListCyclesResponse, error) {
	response := &pb.ListCyclesResponse{Cycles: []*pb.Cycle{{SubmissionId: "page-" + request.PageToken}}}
	if request.PageToken == "" && request.Selection != pb.CycleSelection_CYCLE_SELECTION_RECENT {
		response.NextPageToken = "last"
	}
	return response, nil
}

func startGateway(t *testing.T, gateway cervanev1connect.ClearingServiceHandler) client.Config {
	mux := http.NewServeMux()
	mux.Handle(cervanev1connect.NewClearingServiceHandler(gateway))
	server := httptest.NewUnstartedServer(mux)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	caFile := filepath.Join(t.TempDir(), "ca.pem")
	require.NoError(t, os.WriteFile(caFile,
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	return client.Config{Addresses: []string{server.Listener.Addr().String()}, CAFile: caFile}
}

// runAgainstGateway returns the command's output, followed by its error.
func runAgainstGateway(
	ctx context.Context, t *testing.T, gateway cervanev1connect.ClearingServiceHandler, commandLine string,
) string {
	config, debtsFile := startGateway(t, gateway), filepath.Join(t.TempDir(), "debts.csv")
	require.NoError(t, os.WriteFile(debtsFile, []byte("id,creditor,ledger,amount\nI-1,bob,2,4.00\n"), 0o600))

	var output bytes.Buffer
	root := newRootCommand(Extension{})
	root.SetArgs(append(strings.Fields(strings.Replace(commandLine, "FILE", debtsFile, 1)),
		"--address", config.Addresses[0], "--ca-file", config.CAFile, "--token", "token"))
	root.SetOut(&output)
	root.SetErr(&output)
	if err := root.ExecuteContext(ctx); err != nil {
		output.WriteString("error: " + err.Error())
	}
	return output.String()
}

func TestAnswersAfterALostReply(t *testing.T) {
	const (
		transfer = "account transfer --payee bob --ledger 2 --amount 1"
		post     = "obligation post 1001 --creditor bob --ledger 2 --amount 9"
	)
	expiry := pb.NewError(pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "the token has expired")
	testCases := []struct {
		name, commandLine     string
		laterError            *pb.Error
		expected, notExpected string
	}{
		{"random ID", transfer, nil, "BALANCE", "pplied"},
		{"given ID", transfer + " --request-id wire", nil, "Applied once", "changed nothing"},
		{"post with its present amount", post, nil, " 4.00 ", "Already posted"},
		{"import", "obligation import FILE --json", nil, `"already_posted_count": 0`, "error:"},
		{"expired transfer", transfer, expiry, "repeat the command with --request-id cli-", "BALANCE"},
		{"expired post", post, expiry, "may have taken effect", "Posted"},
		{"expired payment", "obligation pay 1001 --in-full", expiry, `--ledger 2 --debtor "alice"`, "STATE"},
		{"expired import", "obligation import FILE", expiry, "unconfirmed_row_count=1", "rejected_row_count"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			gateway := &answeringGateway{laterError: testCase.laterError}
			output := runAgainstGateway(t.Context(), t, gateway, testCase.commandLine)
			if !strings.Contains(output, testCase.expected) || strings.Contains(output, testCase.notExpected) {
				t.Errorf("output=%q, expected %q and not %q", output, testCase.expected, testCase.notExpected)
			}
		})
	}
}

func TestRequestIDCannotReachAnotherDebt(t *testing.T) {
	expectedErrors := map[string]string{
		"obligation pay 1001 --in-full":        "is ambiguous",
		"obligation cancel 1001":               "is ambiguous",
		"obligation amend 1001 --amount 1":     "is ambiguous",
		"obligation hold 1001 --ledger 2":      "needs --ledger and --debtor",
		"obligation release 1001 --debtor bob": "needs --ledger and --debtor",
	}
	for commandLine, expected := range expectedErrors {
		output := runAgainstGateway(t.Context(), t, &answeringGateway{}, commandLine+" --request-id run-1")
		if !strings.Contains(output, expected) {
			t.Errorf("%s: output=%q, expected %q", commandLine, output, expected)
		}
	}
	output := runAgainstGateway(t.Context(), t, &answeringGateway{isOperator: true},
		"obligation pay 1001 --in-full --ledger 2 --request-id run-1")
	if !strings.Contains(output, "needs --ledger and --debtor") {
		t.Errorf("as an operator: output=%q, expected a refusal", output)
	}
}

func TestLedgerFlagIsDecimal(t *testing.T) {
	gateway := &answeringGateway{}
	runAgainstGateway(t.Context(), t, gateway, "account transfer --payee bob --ledger 010 --amount 1")
	if ledger := gateway.lastLedger.Load(); ledger != 10 {
		t.Errorf("the transfer had ledger=%d, expected 10", ledger)
	}
}

func TestListOfRecentCyclesHasEveryPage(t *testing.T) {
	output := runAgainstGateway(t.Context(), t, &answeringGateway{}, "cycle list --select recent --limit 0 --json")
	if !strings.Contains(output, "page-last") {
		t.Errorf("output=%q, expected the last page", output)
	}
}

func TestInterruptedWatchFails(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	output := runAgainstGateway(ctx, t, &answeringGateway{onWatchSent: interrupt}, "obligation watch 1001")
	if !strings.Contains(output, "error: the watch was interrupted") {
		t.Errorf("output=%q, expected an error", output)
	}
}
