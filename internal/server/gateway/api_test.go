package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestAPI(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "shard_count=2")...)
	t.Run("submitter and cycle streams", func(t *testing.T) { testSubmitter(t, f) })
	t.Run("paging", func(t *testing.T) { testPaging(t, f) })
	t.Run("statement", func(t *testing.T) { testStatement(t, f) })
	t.Run("watches", func(t *testing.T) { testWatches(t, f) })
	t.Run("membership and risk", func(t *testing.T) { testMembership(t, f) })
	t.Run("stream reports errors by item", func(t *testing.T) { testStreamErrors(t, f) })
}

func testSubmitter(t *testing.T, f *apitest.Fixture) {
	const cycleCount = 20
	ctx, submitter := apitest.NewTestContext(t), f.Operator.NewSubmitter(client.PipelineOptions{})
	defer submitter.Close()
	for index := range cycleCount {
		submission := f.PrepareCycle(t, fmt.Sprint("piped", index), 9, 1, 2, 3)
		for range 2 {
			require.NoError(t, submitter.Send(ctx, submission, func(result *pb.SubmitResult) {
				if result.Cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED ||
					result.Cycle.SubmissionId != submission.SubmissionId {
					t.Errorf("submission_id=%q has result {%v}, expected SETTLED", submission.SubmissionId, result)
				}
			}))
		}
	}
	require.NoError(t, submitter.Flush(ctx))

	listedCount := 0
	for _, err := range f.Operator.IterateCycles(ctx,
		&pb.ListCyclesRequest{Limit: 3, Status: pb.CycleStatus_CYCLE_STATUS_SETTLED}) {
		require.NoError(t, err)
		listedCount++
	}
	streamedCount, errCaughtUp := 0, errors.New("caught up")
	status, err := f.Operator.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})
	require.NoError(t, err)
	for _, shard := range status.Shards {
		err := f.Operator.FollowCycles(ctx, &pb.StreamCyclesRequest{Shard: shard.Shard},
			func(batch *pb.StreamCyclesResponse) error {
				streamedCount += len(batch.Cycles)
				if batch.Cursor >= shard.Status.EventCursor {
					return errCaughtUp
				}
				return nil
			})
		if !errors.Is(err, errCaughtUp) {
			t.Fatal(err)
		}
	}
	recent, err := f.Operator.ListCycles(ctx,
		&pb.ListCyclesRequest{Selection: pb.CycleSelection_CYCLE_SELECTION_RECENT, Limit: 5})
	if listedCount != cycleCount || streamedCount != cycleCount || len(recent.GetCycles()) != 5 {
		t.Errorf("listed=%d streamed=%d recent=%d (%v), expected %d, %[5]d and 5",
			listedCount, streamedCount, len(recent.GetCycles()), err, cycleCount)
	}
}

func testPaging(t *testing.T, f *apitest.Fixture) {
	const obligationCount = 25
	ctx := apitest.NewTestContext(t)
	var writes []*pb.Write
	for index := range obligationCount {
		writes = append(writes, apitest.NewPost(uint32(index%3+1), "pager", fmt.Sprint(index), "other", 1),
			apitest.NewPost(1, "noise", fmt.Sprint(index), "other", 1))
	}
	f.ApplyWrites(t, writes...)
	for _, limit := range []uint32{1, 4, 9, 100} {
		seen := map[string]bool{}
		for request := (&pb.ListObligationsRequest{Debtor: "pager", Limit: limit}); request != nil; {
			page, err := f.Operator.ListObligations(ctx, request)
			if err != nil || len(page.Obligations) > int(limit) {
				t.Fatalf("ListObligations returned {%v}, %v, expected at most %d items", page, err, limit)
			}
			for _, obligation := range page.Obligations {
				if obligation.Debtor != "pager" || seen[obligation.Id] {
					t.Errorf("obligation {%v} is repeated or does not match the first page's filter", obligation)
				}
				seen[obligation.Id] = true
			}
			request = nil
			if page.NextPageToken != "" {
				request = &pb.ListObligationsRequest{PageToken: page.NextPageToken}
			}
		}
		if len(seen) != obligationCount {
			t.Errorf("limit=%d listed %d obligations, expected %d", limit, len(seen), obligationCount)
		}
	}
	page, err := f.Operator.ListObligations(ctx, &pb.ListObligationsRequest{Debtor: "pager", Limit: 1})
	require.NoError(t, err)
	token := page.NextPageToken
	otherDebtor := &pb.ListObligationsRequest{Debtor: "noise", PageToken: token}
	apitest.ExpectError(t, apitest.GetError(f.Operator.ListObligations(ctx, otherDebtor)), apierror.InvalidArgument, `debtor="noise"`)
	apitest.ExpectError(t, apitest.GetError(f.Operator.ListObligations(ctx, &pb.ListObligationsRequest{PageToken: token[1:]})),
		apierror.InvalidArgument, "page_token")
	apitest.ExpectError(t, apitest.GetError(f.Operator.ListAccounts(ctx, &pb.ListAccountsRequest{PageToken: token})),
		apierror.InvalidArgument, "page_token")
}

func testStatement(t *testing.T, f *apitest.Fixture) {
	ctx, holder := apitest.NewTestContext(t), f.NewParticipantClient("books-0")
	cycle := f.SubmitAndExpect(t, f.PrepareCycle(t, "books", 40, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED)
	f.ApplyWrites(t, apitest.NewDeposit(1, "books-0", "more", 30))
	require.NoError(t, apitest.GetError(holder.Withdraw(ctx, &pb.FundsRequest{Ledger: 1, Amount: 7, RequestId: "out"})))
	apitest.ExpectError(t, apitest.GetError(holder.Withdraw(ctx, &pb.FundsRequest{Ledger: 1, Amount: 24, RequestId: "too-much"})),
		pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS)

	var balance int64
	hasCycleEntry := false
	for request := (&pb.GetStatementRequest{Ledger: 1, Limit: 1}); request != nil; {
		page, err := holder.GetStatement(ctx, request)
		if err != nil || page.Statement.OpeningBalance != balance {
			t.Fatalf("GetStatement returned {%v}, %v, expected opening_balance=%d", page, err, balance)
		}
		for _, entry := range page.Statement.Entries {
			balance += entry.BalanceChange
			hasCycleEntry = hasCycleEntry || entry.CycleId == cycle.CycleId && entry.ObligationId == "books"
		}
		if page.Statement.ClosingBalance != balance {
			t.Errorf("page {%v} does not close at %d", page, balance)
		}
		request = nil
		if page.NextPageToken != "" {
			request = &pb.GetStatementRequest{PageToken: page.NextPageToken}
		}
	}
	if balance != 23 || !hasCycleEntry {
		t.Errorf("the statement ends at balance=%d with hasCycleEntry=%t, expected 23 and true", balance, hasCycleEntry)
	}
}

// receiveUntil reads stream until a message satisfies isExpected.
func receiveUntil[Message any](
	t *testing.T, stream *connect.ServerStreamForClient[Message], isExpected func(*Message) bool,
) {
	t.Helper()
	for stream.Receive() {
		if isExpected(stream.Msg()) {
			return
		}
	}
	t.Fatalf("the stream of %T ended with %v before the expected message", stream.Msg(), stream.Err())
}

func testWatches(t *testing.T, f *apitest.Fixture) {
	ctx, holder := apitest.NewTestContext(t), f.NewParticipantClient("watch-0")
	submission := f.PrepareCycle(t, "watch", 8, 1, 2)
	obligations, err := holder.WatchObligation(ctx, &pb.GetObligationRequest{Ledger: 1, Id: "watch"})
	require.NoError(t, err)
	accounts, err := holder.WatchAccount(ctx, &pb.GetAccountRequest{Ledger: 2})
	require.NoError(t, err)
	receiveUntil(t, obligations, func(obligation *pb.Obligation) bool { return obligation.Amount == 8 })
	receiveUntil(t, accounts, func(account *pb.Account) bool { return account.Balance == 0 })

	require.NoError(t, apitest.GetError(holder.AmendObligation(ctx, &pb.AmendObligationRequest{
		Ledger: 1, Id: "watch", Amount: 10, RequestId: "raise",
	})))
	receiveUntil(t, obligations, func(obligation *pb.Obligation) bool { return obligation.Amount == 10 })
	f.SubmitAndExpect(t, submission, pb.CycleStatus_CYCLE_STATUS_SETTLED)
	receiveUntil(t, accounts, func(account *pb.Account) bool { return account.Balance == 8 })
	require.NoError(t,
		apitest.GetError(holder.CancelObligation(ctx, &pb.CancelObligationRequest{Ledger: 1, Id: "watch", RequestId: "drop"})))
	receiveUntil(t, obligations, func(obligation *pb.Obligation) bool {
		return obligation.State != pb.ObligationState_OBLIGATION_STATE_OPEN
	})
	require.NoError(t, getStreamError(obligations, nil))

	cycles, err := holder.WatchCycle(ctx, &pb.GetCycleRequest{SubmissionId: "watch"})
	require.NoError(t, err)
	receiveUntil(t, cycles, func(cycle *pb.Cycle) bool {
		return cycle.LegStatuses[0].State == pb.LegState_LEG_STATE_CLAIMED
	})
	require.NoError(t, getStreamError(cycles, nil))
}

func testMembership(t *testing.T, f *apitest.Fixture) {
	ctx := apitest.NewTestContext(t)
	submission := f.PrepareCycle(t, "risk", 8, 1, 2)
	expectOutcome := func(id string, expectedStatus pb.CycleStatus, expectedReason pb.RefusalReason) {
		t.Helper()
		submission.SubmissionId = id
		if cycle := f.SubmitAndExpect(t, submission, expectedStatus); cycle.Reason != expectedReason {
			t.Errorf("submission_id=%q has reason=%s, expected %s", id, cycle.Reason, expectedReason)
		}
	}
	configure := func(id string, isSuspended bool, escrowCap int64) {
		t.Helper()
		request := &pb.ConfigureParticipantRequest{
			RequestId: id, Participant: "risk-0", Suspended: &isSuspended, EscrowCap: &escrowCap,
		}
		if response, err := f.Operator.ConfigureParticipant(ctx, request); len(response.GetAccounts()) != 3 {
			t.Fatalf("ConfigureParticipant returned {%v}, %v, expected an account on each of 3 ledgers", response, err)
		}
	}
	const refused = pb.CycleStatus_CYCLE_STATUS_REFUSED
	configure("suspend", true, 0)
	expectOutcome("suspended", refused, pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_SUSPENDED)
	configure("cap", false, 7)
	expectOutcome("capped", refused, pb.RefusalReason_REFUSAL_REASON_ESCROW_CAP)
	configure("restore", false, 0)
	require.NoError(t,
		apitest.GetError(f.Operator.PauseLedger(ctx, &pb.PauseLedgerRequest{RequestId: "pause", Ledger: 2, Paused: true})))
	expectOutcome("paused", refused, pb.RefusalReason_REFUSAL_REASON_LEDGER_PAUSED)
	require.NoError(t, apitest.GetError(f.Operator.PauseLedger(ctx, &pb.PauseLedgerRequest{RequestId: "resume", Ledger: 2})))
	expectOutcome("allowed", pb.CycleStatus_CYCLE_STATUS_SETTLED, pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED)
}

func testStreamErrors(t *testing.T, f *apitest.Fixture) {
	f.AddMembers(t, "bob")
	ctx, writer := apitest.NewTestContext(t), f.NewParticipantClient("streamer").NewWriter(client.PipelineOptions{})
	defer writer.Close()
	expectedCodes := map[*pb.Write]pb.ErrorCode{
		apitest.NewPost(1, "", "valid", "bob", 1):       pb.ErrorCode_ERROR_CODE_UNSPECIFIED,
		apitest.NewPost(1, "", "zero", "bob", 0):        pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT,
		apitest.NewPost(1, "bob", "foreign", "carl", 1): apierror.PermissionDenied,
	}
	actualCodes := map[*pb.Write]pb.ErrorCode{}
	for write := range expectedCodes {
		require.NoError(t, writer.Send(ctx, write, func(result *pb.WriteResult) {
			actualCodes[write] = result.Error.GetCode()
		}))
	}
	require.NoError(t, writer.Flush(ctx))
	for write, expected := range expectedCodes {
		if actual, found := actualCodes[write]; !found || actual != expected {
			t.Errorf("write {%v} has code=%s (answered: %t), expected %s", write, actual, found, expected)
		}
	}
}

func TestExplainObligation(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "replica_count=1")
	ctx := apitest.NewTestContext(t)
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "a", 5), apitest.NewDeposit(2, "bob", "b", 5),
		apitest.NewPost(1, "alice", "debt", "bob", 5), apitest.NewPost(2, "bob", "debt", "unfunded", 5), apitest.NewPost(3, "unfunded",
			"debt", "dora", 5),
		apitest.NewDeposit(2, "dora", "d", 5), apitest.NewPost(2, "dora", "debt", "alice", 5))
	request := &pb.GetObligationRequest{Ledger: 1, Debtor: "alice", Id: "debt"}
	explain := func(ctx context.Context, c *client.Client, expectedBlocker string) error {
		response, err := c.ExplainObligation(ctx, request)
		explanation := response.GetExplanation()
		if explanation.GetCause() != pb.OpenCause_OPEN_CAUSE_INSUFFICIENT_FUNDS ||
			explanation.BlockingParticipant != expectedBlocker ||
			expectedBlocker == "" &&
				(len(explanation.Cycle) > 0 || explanation.Message != "Another party lacks funds.") {
			return fmt.Errorf("ExplainObligation returned {%v}, %w, expected insufficient funds of %q",
				response, err, expectedBlocker)
		}
		return nil
	}
	clustertest.WaitUntil(t, func() error { return explain(ctx, f.Operator, "unfunded") })
	require.NoError(t, explain(ctx, f.NewParticipantClient("alice"), ""))
}
