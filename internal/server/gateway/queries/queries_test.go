package queries_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const maxMessageBytes = 4 << 20

func padName(prefix any) string {
	name := fmt.Sprint(prefix, "-")
	return name + strings.Repeat("x", 128-len(name))
}

func TestReads(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append([]string{"ledger.1.clock_skew=-2s", "lock_timeout=15s"}, apitest.SingleProcessGroups...)...)
	t.Run("large batch", func(t *testing.T) { testLargeBatch(t, f) })
	t.Run("list during closings", func(t *testing.T) { testListDuringClosings(t, f) })
	t.Run("open legs", func(t *testing.T) { testOpenLegPages(t, f) })
	t.Run("final statement", func(t *testing.T) { testFinalStatement(t, f) })
}

// readWithReconnects opens a new stream after every message, and returns the events up to the last cursor.
func readWithReconnects(
	t *testing.T,
	cursor, lastCursor uint64,
	open func(context.Context, uint64) (*connect.ServerStreamForClient[pb.LedgerEventBatch], error),
) (events []*pb.LedgerEvent) {
	t.Helper()
	for cursor != lastCursor {
		ctx, cancel := context.WithCancel(apitest.NewTestContext(t))
		stream, err := open(ctx, cursor)
		if err != nil || !stream.Receive() {
			t.Fatalf("the stream after cursor=%d failed: %v", cursor, errors.Join(err, stream.Err()))
		}
		cancel()
		if size := stream.Msg().SizeVT(); size > maxMessageBytes {
			t.Errorf("a message has %d bytes, expected at most %d", size, maxMessageBytes)
		}
		events, cursor = append(events, stream.Msg().Events...), stream.Msg().Cursor
	}
	return events
}

func testLargeBatch(t *testing.T, f *apitest.Fixture) {
	ctx, debtor, creditor := apitest.NewTestContext(t), padName("debtor"), padName("creditor")
	f.ApplyWrites(t, apitest.NewDeposit(2, debtor, "debtor", 1), apitest.NewDeposit(2, creditor, "creditor", 1))
	request := &pb.WriteBatchRequest{}
	for index := range 10_000 {
		request.Writes = append(request.Writes, apitest.NewPost(2, debtor, padName(index), creditor, 1e18))
	}
	response, err := f.Operator.WriteBatch(ctx, request)
	require.NoError(t, err)
	cursor, member := response.Results[0].Cursor, f.NewParticipantClient(creditor)

	var joined []*pb.LedgerEvent
	errDone := errors.New("done")
	err = f.Operator.FollowLedger(ctx, &pb.StreamLedgerEventsRequest{Ledger: 2, AfterCursor: cursor - 1},
		func(batch *pb.LedgerEventBatch) error {
			joined = batch.Events
			if batch.Cursor != cursor || batch.SizeVT() <= maxMessageBytes {
				t.Errorf("FollowLedger gave %d bytes at cursor=%d, expected one oversized batch at %d",
					batch.SizeVT(), batch.Cursor, cursor)
			}
			return errDone
		})
	if !errors.Is(err, errDone) {
		t.Fatal(err)
	}
	type eventStream = *connect.ServerStreamForClient[pb.LedgerEventBatch]
	for name, events := range map[string][]*pb.LedgerEvent{
		"FollowLedger": joined,
		"StreamLedgerEvents": readWithReconnects(t, cursor-1, cursor,
			func(ctx context.Context, after uint64) (eventStream, error) {
				return f.Operator.StreamLedgerEvents(ctx, &pb.StreamLedgerEventsRequest{Ledger: 2, AfterCursor: after})
			}),
		"StreamParticipantEvents": readWithReconnects(t, cursor-1, cursor,
			func(ctx context.Context, after uint64) (eventStream, error) {
				request := &pb.StreamParticipantEventsRequest{
					Ledgers: []uint32{2}, AfterCursors: map[uint32]uint64{2: after},
				}
				return member.StreamParticipantEvents(ctx, request)
			}),
	} {
		if len(events) != len(request.Writes) {
			t.Fatalf("%s gave %d events, expected %d", name, len(events), len(request.Writes))
		}
		for index, event := range events {
			if id := event.GetObligation().GetObligation().GetId(); id != padName(index) {
				t.Fatalf("event %d of %s has id=%q", index, name, id)
			}
		}
	}
}

func testListDuringClosings(t *testing.T, f *apitest.Fixture) {
	const count = 40
	ctx := apitest.NewTestContext(t)
	var submissions []*pb.CycleSubmission
	for index := range count {
		submissions = append(submissions, f.PrepareCycle(t, fmt.Sprint("closing", index), 5, 1, 3))
	}
	rowCounts := map[string]int{}
	for obligation, err := range f.Operator.IterateObligations(ctx, &pb.ListObligationsRequest{Ledger: 3, Limit: 3}) {
		require.NoError(t, err)
		// These settle an obligation that the list has passed, and one that it has not reached.
		if rowCount := len(rowCounts); rowCount%4 == 0 && rowCount < count/2 {
			f.SubmitAndExpect(t, submissions[rowCount], pb.CycleStatus_CYCLE_STATUS_SETTLED)
			f.SubmitAndExpect(t, submissions[count-1-rowCount], pb.CycleStatus_CYCLE_STATUS_SETTLED)
		}
		rowCounts[obligation.Id]++
	}
	for _, submission := range submissions {
		if rowCount := rowCounts[submission.SubmissionId]; rowCount != 1 {
			t.Errorf("id=%q is listed %d times, expected once", submission.SubmissionId, rowCount)
		}
	}
}

func testOpenLegPages(t *testing.T, f *apitest.Fixture) {
	ctx, expected := apitest.NewTestContext(t), []string{"open-a", "open-b", "open-c"}
	for _, id := range expected {
		submission := f.PrepareCycle(t, id, 5, 2, 3)
		f.WithdrawMandate(t, id+"-0")
		go func() { _, _ = f.Operator.SubmitCycle(ctx, submission) }()
		// The first attempt is cancelled as soon as it meets a payer without a mandate.
		for f.WaitForLeg(t, id+"-0", pb.LegState_LEG_STATE_RESERVED).Terms.Attempt == 0 {
		}
	}
	var actual []string
	for request := (&pb.ListOpenLegsRequest{Ledger: 2, Limit: 2}); len(actual) == 0 || request.PageToken != ""; {
		page, err := f.Operator.ListOpenLegs(ctx, request)
		if err != nil || len(page.Legs) == 0 {
			t.Fatalf("ListOpenLegs returned {%v} and %v, expected legs", page, err)
		}
		for _, leg := range page.Legs {
			actual = append(actual, leg.Terms.SubmissionId)
		}
		request.PageToken = page.NextPageToken
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the pages list %v, expected %v", actual, expected)
	}
}

// testFinalStatement uses ledger 1, whose clock is 2 s behind.
func testFinalStatement(t *testing.T, f *apitest.Fixture) {
	ctx := apitest.NewTestContext(t)
	f.ApplyWrites(t, apitest.NewDeposit(1, "saver", "first", 100))
	cutMS := time.Now().UnixMilli()
	earlier, err := f.Operator.GetStatement(ctx,
		&pb.GetStatementRequest{Ledger: 1, Participant: "saver", UntilMs: cutMS})
	require.NoError(t, err)
	f.ApplyWrites(t, apitest.NewDeposit(1, "saver", "second", 25))
	later, err := f.Operator.GetStatement(ctx,
		&pb.GetStatementRequest{Ledger: 1, Participant: "saver", FromMs: earlier.UntilMs})
	require.NoError(t, err)
	if earlier.Statement.ClosingBalance != 100 || later.Statement.OpeningBalance != 100 ||
		later.Statement.ClosingBalance != 125 {
		t.Errorf("statements are {%v} and {%v}, expected 100 at the cut and 125 at the end", earlier, later)
	}
	future := &pb.GetStatementRequest{Ledger: 1, Participant: "saver", UntilMs: cutMS + time.Hour.Milliseconds()}
	apitest.ExpectError(t, apitest.GetError(f.Operator.GetStatement(ctx, future)), apierror.InvalidArgument, "has not ended")
}

func TestPagesOfPaymentsAccountForTheSettledAmount(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.ShortHistory...)
	ctx := apitest.NewTestContext(t)
	payAmount := func(amount int64) {
		_, err := f.Operator.PayObligation(ctx, &pb.PayObligationRequest{
			Ledger: 1, Debtor: "debtor", Id: "loan", Amount: amount, RequestId: fmt.Sprint(amount),
		})
		require.NoError(t, err)
	}
	// Pages of one payment make each token carry the amount that remains unlisted.
	sumPages := func() (listedAmount, expiredAmount int64) {
		request := &pb.ListPaymentsRequest{Ledger: 1, Debtor: "debtor", Id: "loan", Limit: 1}
		for {
			page, err := f.Operator.ListPayments(ctx, request)
			require.NoError(t, err)
			for _, payment := range page.Payments {
				listedAmount += payment.Amount
			}
			expiredAmount += page.ExpiredAmount
			request.PageToken = page.NextPageToken
			if request.PageToken == "" {
				return listedAmount, expiredAmount
			}
		}
	}
	f.ApplyWrites(t, apitest.NewDeposit(1, "debtor", "funds", 1000), apitest.NewDeposit(1, "creditor", "open", 1),
		apitest.NewPost(1, "debtor", "loan", "creditor", 1000))
	payAmount(100)
	clustertest.WaitUntil(t, func() error {
		if listedAmount, expiredAmount := sumPages(); listedAmount != 0 || expiredAmount != 100 {
			return fmt.Errorf("listed_amount=%d and expired_amount=%d, expected 0 and 100", listedAmount, expiredAmount)
		}
		return nil
	})
	payAmount(20)
	payAmount(3)
	// On a slow machine these two may have expired as well.
	if listedAmount, expiredAmount := sumPages(); listedAmount+expiredAmount != 123 || expiredAmount < 100 {
		t.Errorf("listed_amount=%d and expired_amount=%d, expected 23 and 100", listedAmount, expiredAmount)
	}
}

func TestStatementsOfBothPartiesHaveTheReferences(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	submission := apitest.NewSubmission("ring", 5, 1, 1)
	for index, leg := range submission.Legs {
		// Both debts have one ID. The first stays open, and the second closes.
		post := apitest.NewPost(1, leg.Payer, "ring", leg.Payee, int64(9-4*index))
		post.GetPost().Reference, post.GetPost().CounterpartyId = "from "+leg.Payer, "INV-"+leg.Payee
		f.ApplyWrites(t, apitest.NewDeposit(1, leg.Payer, leg.Payer, 10), post)
	}
	f.SubmitAndExpect(t, submission, pb.CycleStatus_CYCLE_STATUS_SETTLED)
	payment := &pb.PayObligationRequest{Ledger: 1, Debtor: "ring-0", Id: "ring", Amount: 1, RequestId: "wire-7"}
	require.NoError(t, apitest.GetError(f.Operator.PayObligation(ctx, payment)))
	operator := apitest.GetActor(t, f.Operator, pb.ActorRole_ACTOR_ROLE_OPERATOR).Subject

	for _, participant := range []string{"ring-0", "ring-1"} {
		response, err := f.NewParticipantClient(participant).GetStatement(ctx, &pb.GetStatementRequest{Ledger: 1})
		require.NoError(t, err)
		references := map[string]bool{}
		for _, entry := range response.Statement.Entries[1:] {
			isPaymentOfFirst := entry.Amount == 1 || (participant == "ring-0") != slices.Contains(
				[]pb.EntryKind{pb.EntryKind_ENTRY_KIND_RECEIPT, pb.EntryKind_ENTRY_KIND_SET_OFF_RECEIVED}, entry.Kind)
			expected := "from ring-1 INV-ring-0"
			if isPaymentOfFirst {
				expected = "from ring-0 INV-ring-1"
			}
			actual := entry.Reference + " " + entry.CounterpartyId
			references[actual] = true
			if actual != expected || (entry.Operator == operator) != (entry.Amount == 1) {
				t.Errorf("%s has entry={%v}, expected %q, and the operator only on the payment",
					participant, entry, expected)
			}
		}
		if len(references) != 2 {
			t.Errorf("%s has references=%v, expected those of both debts", participant, references)
		}
	}
	listed, err := f.NewParticipantClient("ring-1").ListPayments(ctx,
		&pb.ListPaymentsRequest{Ledger: 1, Debtor: "ring-0", Id: "ring"})
	require.NoError(t, err)
	if payments := listed.Payments; payments[0].RequestId != "wire-7" || payments[0].Operator != operator ||
		payments[1].RequestId != "" {
		t.Errorf("payments=%v, expected request_id=wire-7 and the operator on the first only", payments)
	}
}

func TestMemberListsOnlyTheOperatorActionsThatConcernIt(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "a", 10), apitest.NewDeposit(2, "bob", "b", 20),
		apitest.NewPost(1, "alice", "debt", "bob", 5))
	alice := f.NewParticipantClient("alice")
	require.NoError(t, apitest.GetError(alice.PostObligation(ctx, apitest.NewPost(1, "", "own", "bob", 6).GetPost())))
	require.NoError(t, apitest.GetError(f.Operator.ConfigureParticipant(ctx, &pb.ConfigureParticipantRequest{
		RequestId: "suspend", Participant: "alice", Ledgers: []uint32{1}, Suspended: new(true),
	})))
	require.NoError(t, apitest.GetError(f.Operator.PayObligation(ctx,
		&pb.PayObligationRequest{Ledger: 1, Debtor: "alice", Id: "own", Amount: 2, RequestId: "pay"})))
	require.NoError(t, apitest.GetError(f.Operator.PauseLedger(ctx,
		&pb.PauseLedgerRequest{RequestId: "p", Ledger: 3, Paused: true})))

	own := []string{"DEPOSIT 1 alice 10", "POST 1 alice 5", "CONFIGURE 1 alice 0", "PAY 1 alice 2"}
	tokenID := apitest.GetActor(t, f.Operator, pb.ActorRole_ACTOR_ROLE_OPERATOR).TokenId
	for isOperator, expected := range map[bool][]string{
		false: own, true: slices.Concat(own, []string{"DEPOSIT 2 bob 20", "PAUSE 3  0"}),
	} {
		api := alice
		if isOperator {
			api = f.Operator
		}
		var actual []string
		for action, err := range api.IterateOperatorActions(ctx, &pb.ListOperatorActionsRequest{Limit: 3}) {
			require.NoError(t, err)
			kind := action.Kind.String()[len("ACTION_KIND_"):]
			actual = append(actual, fmt.Sprintf("%s %d %s %d", kind, action.Ledger, action.Participant, action.Amount))
			if action.Actor.GetTokenId() != tokenID {
				t.Errorf("action={%v}, expected token_id=%s", action, tokenID)
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("actions=%q, expected %q", actual, expected)
		}
	}
	apitest.ExpectError(t, apitest.GetError(alice.ListOperatorActions(ctx, &pb.ListOperatorActionsRequest{Participant: "bob"})),
		pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
	apitest.ExpectError(t, apitest.GetError(alice.ListOperatorActions(ctx, &pb.ListOperatorActionsRequest{FromMs: 2, UntilMs: 1})),
		pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "until_ms=1")
}

func TestReadPassesAnotherCallersBacklog(t *testing.T) {
	f := apitest.StartFixture(t, "replica_count=1")
	var writes []*pb.Write
	for index := range 100_000 {
		writes = append(writes, apitest.NewPost(1, "hub", fmt.Sprint(index), fmt.Sprint("creditor-", index%20_000), 1))
	}
	for batch := range slices.Chunk(append(writes, apitest.NewPost(1, "small", "0", "hub", 1)), client.MaxBatchItems) {
		f.LoadWrites(t, batch...)
	}
	issued := f.IssueThroughGateway(t, &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_AUDITOR, Subject: "auditor"})
	// Each has a connection of its own.
	auditor := f.NewClientWithoutRetries(t).WithToken(issued.Token)
	member := f.NewClientWithoutRetries(t).WithToken(f.IssueParticipantToken("small"))
	explain := func(ctx context.Context, c *client.Client, debtor string) error {
		return apitest.GetError(c.ExplainObligation(ctx, &pb.GetObligationRequest{Ledger: 1, Debtor: debtor, Id: "0"}))
	}
	clustertest.WaitUntil(t, func() error { return explain(t.Context(), member, "small") })

	t.Run("ledger", func(t *testing.T) {
		request := &pb.ListPositionsRequest{Ledger: 1, Participant: "hub", ByCounterparty: true}
		expectReadBeforeBacklog(t, func(ctx context.Context) error {
			return apitest.GetError(auditor.ListPositions(ctx, request))
		},
			func(ctx context.Context) error {
				return apitest.GetError(member.ListPayments(ctx, &pb.ListPaymentsRequest{Ledger: 1, Id: "0"}))
			})
	})
	t.Run("finder", func(t *testing.T) {
		expectReadBeforeBacklog(t, func(ctx context.Context) error { return explain(ctx, auditor, "hub") },
			func(ctx context.Context) error { return explain(ctx, member, "small") })
	})
	t.Run("funding advice", func(t *testing.T) {
		request := &pb.GetFundingAdviceRequest{Participant: "small"}
		expectReadBeforeBacklog(t, func(ctx context.Context) error {
			return apitest.GetError(auditor.GetFundingAdvice(ctx, request))
		},
			func(ctx context.Context) error {
				return apitest.GetError(member.GetFundingAdvice(ctx, &pb.GetFundingAdviceRequest{}))
			})
	})
}

// expectReadBeforeBacklog starts many calls of backlogRead, and then read, which must succeed before most of them.
func expectReadBeforeBacklog(t *testing.T, backlogRead, read func(context.Context) error) {
	const backlogSize, warmUpCount = 800, 20
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(apitest.NewTestContext(t))
	defer cancel()
	results := make(chan error, backlogSize)
	for range backlogSize {
		calls.Go(func() { results <- backlogRead(ctx) })
	}
	for range warmUpCount {
		require.NoError(t, <-results)
	}
	require.NoError(t, read(ctx))
	if count := len(results); count > backlogSize*3/4 {
		t.Errorf("%d calls of the backlog ended before the read, expected at most %d", count, backlogSize*3/4)
	}
}
