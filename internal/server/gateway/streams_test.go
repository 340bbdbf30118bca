package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const maxMessageBytes = 4 << 20

func padName(prefix any) string {
	name := fmt.Sprint(prefix, "-")
	return name + strings.Repeat("x", 128-len(name))
}

func TestReads(t *testing.T) {
	f := startFixture(t, append([]string{"ledger.1.clock_skew=-2s", "lock_timeout=15s"}, singleProcessGroups...)...)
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
		ctx, cancel := context.WithCancel(newTestContext(t))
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

func testLargeBatch(t *testing.T, f *fixture) {
	ctx, debtor, creditor := newTestContext(t), padName("debtor"), padName("creditor")
	f.applyWrites(t, newDeposit(2, debtor, "debtor", 1), newDeposit(2, creditor, "creditor", 1))
	request := &pb.WriteBatchRequest{}
	for index := range 10_000 {
		request.Writes = append(request.Writes, newPost(2, debtor, padName(index), creditor, 1e18))
	}
	response, err := f.operator.WriteBatch(ctx, request)
	requireNoError(t, err)
	cursor, member := response.Results[0].Cursor, f.newParticipantClient(creditor)

	var joined []*pb.LedgerEvent
	errDone := errors.New("done")
	err = f.operator.FollowLedger(ctx, &pb.StreamLedgerEventsRequest{Ledger: 2, AfterCursor: cursor - 1},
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
				return f.operator.StreamLedgerEvents(ctx, &pb.StreamLedgerEventsRequest{Ledger: 2, AfterCursor: after})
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

func testListDuringClosings(t *testing.T, f *fixture) {
	const count = 40
	ctx := newTestContext(t)
	var submissions []*pb.CycleSubmission
	for index := range count {
		submissions = append(submissions, f.prepareCycle(t, fmt.Sprint("closing", index), 5, 1, 3))
	}
	rowCounts := map[string]int{}
	for obligation, err := range f.operator.IterateObligations(ctx, &pb.ListObligationsRequest{Ledger: 3, Limit: 3}) {
		requireNoError(t, err)
		// These settle an obligation that the list has passed, and one that it has not reached.
		if rowCount := len(rowCounts); rowCount%4 == 0 && rowCount < count/2 {
			f.submitAndExpect(t, submissions[rowCount], pb.CycleStatus_CYCLE_STATUS_SETTLED)
			f.submitAndExpect(t, submissions[count-1-rowCount], pb.CycleStatus_CYCLE_STATUS_SETTLED)
		}
		rowCounts[obligation.Id]++
	}
	for _, submission := range submissions {
		if rowCount := rowCounts[submission.SubmissionId]; rowCount != 1 {
			t.Errorf("id=%q is listed %d times, expected once", submission.SubmissionId, rowCount)
		}
	}
}

func testOpenLegPages(t *testing.T, f *fixture) {
	ctx, expected := newTestContext(t), []string{"open-a", "open-b", "open-c"}
	for _, id := range expected {
		submission := f.prepareCycle(t, id, 5, 2, 3)
		f.withdrawMandate(t, id+"-0")
		go func() { _, _ = f.operator.SubmitCycle(ctx, submission) }()
		// The first attempt is cancelled as soon as it meets a payer without a mandate.
		for f.waitForLeg(t, id+"-0", pb.LegState_LEG_STATE_RESERVED).Terms.Attempt == 0 {
		}
	}
	var actual []string
	for request := (&pb.ListOpenLegsRequest{Ledger: 2, Limit: 2}); len(actual) == 0 || request.PageToken != ""; {
		page, err := f.operator.ListOpenLegs(ctx, request)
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
func testFinalStatement(t *testing.T, f *fixture) {
	ctx := newTestContext(t)
	f.applyWrites(t, newDeposit(1, "saver", "first", 100))
	cutMS := time.Now().UnixMilli()
	earlier, err := f.operator.GetStatement(ctx,
		&pb.GetStatementRequest{Ledger: 1, Participant: "saver", UntilMs: cutMS})
	requireNoError(t, err)
	f.applyWrites(t, newDeposit(1, "saver", "second", 25))
	later, err := f.operator.GetStatement(ctx,
		&pb.GetStatementRequest{Ledger: 1, Participant: "saver", FromMs: earlier.UntilMs})
	requireNoError(t, err)
	if earlier.Statement.ClosingBalance != 100 || later.Statement.OpeningBalance != 100 ||
		later.Statement.ClosingBalance != 125 {
		t.Errorf("statements are {%v} and {%v}, expected 100 at the cut and 125 at the end", earlier, later)
	}
	future := &pb.GetStatementRequest{Ledger: 1, Participant: "saver", UntilMs: cutMS + time.Hour.Milliseconds()}
	expectError(t, getError(f.operator.GetStatement(ctx, future)), InvalidArgument, "has not ended")
}
