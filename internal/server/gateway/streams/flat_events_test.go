package streams_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var errLastEvent = errors.New("the last event has arrived")

// readFlatEvents returns ledger 1's events up to the deposit "last". onStart runs once the stream is open.
func readFlatEvents(t *testing.T, api *client.Client, isFromTip bool, onStart func()) (events []*pb.FlatEvent) {
	request := &pb.StreamParticipantEventsRequest{Ledgers: []uint32{1}, FromTip: isFromTip}
	err := api.FollowFlatEvents(apitest.NewTestContext(t), request, func(batch *pb.FlatEventBatch) error {
		if onStart != nil {
			onStart()
			onStart = nil
		}
		if events = append(events, batch.Events...); len(events) > 0 && events[len(events)-1].RequestId == "last" {
			return errLastEvent
		}
		return nil
	})
	if !errors.Is(err, errLastEvent) {
		t.Fatalf("FollowFlatEvents: %v", err)
	}
	return events
}

// requireSameEventsInHistory reads the events from a gateway that has restarted since.
func requireSameEventsInHistory(t *testing.T, f *apitest.Fixture, participant string, live []*pb.FlatEvent) {
	f.RestartNodes(t, "gateway")
	replayed := readFlatEvents(t, f.NewParticipantClient(participant), false, nil)
	ids := map[string]bool{}
	for index, event := range replayed {
		if ids[event.Id] || index >= len(live) || event.String() != live[index].String() {
			t.Fatalf("replayed event[%d]={%v} repeats an ID, or differs from the live one of %d", index, event, len(live))
		}
		ids[event.Id] = true
	}
}

func TestFlatEventsHaveEachFinalEffectOnceWithItsReference(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "replica_count=1", "ledger_count=2", "finder_count=0")
	f.AddMembers(t, "alice", "bob")
	ctx, alice := t.Context(), f.NewParticipantClient("alice")
	live := readFlatEvents(t, alice, true, func() {
		post := apitest.NewPost(1, "alice", "invoice", "bob", 700)
		post.GetPost().Reference = "timber"
		f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "wire", 1000), apitest.NewDeposit(2, "bob", "wire", 500), post,
			apitest.NewPost(2, "bob", "bill", "alice", 500))
		require.NoError(t, apitest.GetError(alice.PayObligation(ctx,
			&pb.PayObligationRequest{Ledger: 1, Id: "invoice", Amount: 200, RequestId: "part"})))
		f.SubmitAndExpect(t, &pb.CycleSubmission{SubmissionId: "cycle", Amount: 500, Legs: []*pb.Leg{
			{Ledger: 1, Payer: "alice", Payee: "bob", Allocations: []*pb.Allocation{{ObligationId: "invoice", Amount: 500}}},
			{Ledger: 2, Payer: "bob", Payee: "alice", Allocations: []*pb.Allocation{{ObligationId: "bill", Amount: 500}}},
		}}, pb.CycleStatus_CYCLE_STATUS_SETTLED)
		require.NoError(t, apitest.GetError(alice.RequestWithdrawal(ctx,
			&pb.WithdrawalRequest{Ledger: 1, Amount: 300, RequestId: "payout", Beneficiary: "iban", Reference: "rent"})))
		require.NoError(t, apitest.GetError(f.Operator.DecideWithdrawal(ctx, &pb.DecideWithdrawalRequest{
			Ledger: 1, Participant: "alice", Id: "payout", State: pb.WithdrawalVoided, RequestId: "void",
		})))
		f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "last", 1))
	})
	var actual []string
	for _, event := range live {
		actual = append(actual, strings.TrimSpace(fmt.Sprintln(event.Type, event.DecimalAmount, event.BalanceChange, event.Reference)))
	}
	expected := []string{
		"funds.deposited 10.00 1000", "obligation.posted 7.00 0 timber", "obligation.paid 2.00 -200 timber",
		"obligation.paid 5.00 -500 timber", "obligation.settled 7.00 0 timber", "funds.withdrawn 3.00 -300",
		"withdrawal.pending 3.00 0 rent", "funds.returned 3.00 300", "withdrawal.voided 3.00 0 rent", "funds.deposited 0.01 1",
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("events=%q, expected %q", actual, expected)
	}
	requireSameEventsInHistory(t, f, "alice", live)
}

// History returns such an entry in several pages.
func TestFlatEventsOfALargeEntryKeepTheirIDs(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "replica_count=1", "ledger_count=1", "finder_count=0")
	f.AddMembers(t, "alice", "bob")
	writes := make([]*pb.Write, 9000)
	for index := range writes {
		writes[index] = apitest.NewPost(1, "alice", fmt.Sprint("invoice-", index), "bob", 1)
		writes[index].GetPost().Reference = strings.Repeat("r", 512)
	}
	live := readFlatEvents(t, f.NewParticipantClient("alice"), true, func() {
		f.ApplyWrites(t, append(writes, apitest.NewDeposit(1, "alice", "last", 1))...)
	})
	if len(live) != len(writes)+1 {
		t.Fatalf("event_count=%d, expected %d", len(live), len(writes)+1)
	}
	requireSameEventsInHistory(t, f, "alice", live)
}

func TestFlatEventsOfAnAddedLedgerComeFromAGatewayThatHasNotRestarted(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.TwoGateways...)
	f.AddGroup(t, config.RoleLedger, func(unrestarted *client.Client) {
		f.LoadWrites(t, apitest.NewDeposit(2, "alice", "wire", 1))
		request := &pb.StreamParticipantEventsRequest{Participant: "alice", Ledgers: []uint32{2}}
		err := unrestarted.FollowFlatEvents(apitest.NewTestContext(t), request, func(batch *pb.FlatEventBatch) error {
			if slices.ContainsFunc(batch.Events, func(event *pb.FlatEvent) bool { return event.RequestId == "wire" }) {
				return errLastEvent
			}
			return nil
		})
		if !errors.Is(err, errLastEvent) {
			t.Fatalf("FollowFlatEvents: %v", err)
		}
	})
}

// readFirstFlatBatch returns the first batch with events that a new follower of ledger 1 gets after cursor.
func readFirstFlatBatch(t *testing.T, api *client.Client, cursor uint64) (first *pb.FlatEventBatch, _ error) {
	request := &pb.StreamParticipantEventsRequest{Ledgers: []uint32{1}, AfterCursors: map[uint32]uint64{1: cursor}}
	err := api.FollowFlatEvents(apitest.NewTestContext(t), request, func(batch *pb.FlatEventBatch) error {
		if first = batch; len(batch.Events) > 0 {
			return errLastEvent
		}
		return nil
	})
	if errors.Is(err, errLastEvent) {
		return first, nil
	}
	return nil, err
}

func TestEachPartOfALargeEntryHasACursorToResumeFrom(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "replica_count=1", "ledger_count=1", "finder_count=0")
	f.AddMembers(t, "alice", "bob")
	writes := make([]*pb.Write, 2000)
	for index := range writes {
		writes[index] = apitest.NewPost(1, "alice", fmt.Sprint("invoice-", index), "bob", 1)
		writes[index].GetPost().Reference = strings.Repeat("r", 400)
	}
	f.ApplyWrites(t, append(writes, apitest.NewDeposit(1, "alice", "last", 1))...)
	alice := f.NewParticipantClient("alice")
	events := readFlatEvents(t, alice, false, nil)
	for cursor := uint64(0); len(events) > 0; {
		batch, err := readFirstFlatBatch(t, alice, cursor)
		require.NoError(t, err)
		if len(batch.Events) > len(writes)/4 || batch.Cursor == cursor {
			t.Fatalf("after cursor=%d, the batch has event_count=%d and cursor=%d, expected a part", cursor, len(batch.Events), batch.Cursor)
		}
		for index, event := range batch.Events {
			if event.String() != events[index].String() {
				t.Fatalf("after cursor=%d, event[%d]={%v}, expected {%v}", cursor, index, event, events[index])
			}
		}
		cursor, events = batch.Cursor, events[len(batch.Events):]
	}
}

func TestFlatEventsOfTwoMembersHaveDifferentIDs(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "replica_count=1", "ledger_count=1", "finder_count=0")
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "first", 1), apitest.NewDeposit(1, "bob", "second", 1))
	alice, aliceError := readFirstFlatBatch(t, f.NewParticipantClient("alice"), 0)
	bob, bobError := readFirstFlatBatch(t, f.NewParticipantClient("bob"), 0)
	require.NoError(t, errors.Join(aliceError, bobError))
	if alice.Events[0].Id == bob.Events[0].Id {
		t.Errorf("both deposits have id=%q", bob.Events[0].Id)
	}
}

func TestFlatEventsHaveTheTotalOfADebtThatIsCancelledDuringARefusedCycle(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "replica_count=1", "ledger_count=2", "finder_count=0")
	submission := f.PrepareCycle(t, "refused", 50, 1, 2)
	payer := submission.Legs[0].Payer
	f.WithdrawMandate(t, payer)
	var cycle sync.WaitGroup
	cycle.Go(func() { _, _ = f.Operator.SubmitCycle(apitest.NewTestContext(t), submission) })
	f.WaitForLeg(t, payer, pb.LegReserved)
	f.ApplyWrites(t, apitest.NewCancellation(1, payer, "refused", "cancel"))
	cycle.Wait()
	clustertest.WaitUntil(t, func() error {
		debt, err := f.Operator.GetObligation(t.Context(), &pb.GetObligationRequest{Ledger: 1, Debtor: payer, Id: "refused"})
		if debt.GetState() != pb.ObligationState_OBLIGATION_STATE_CANCELLED {
			return errors.Join(err, fmt.Errorf("obligation={%v}, expected it to be cancelled", debt))
		}
		return nil
	})
	f.ApplyWrites(t, apitest.NewDeposit(1, payer, "last", 1))
	events := readFlatEvents(t, f.NewParticipantClient(payer), false, nil)
	events = slices.DeleteFunc(events, func(event *pb.FlatEvent) bool { return event.ObligationId == "" })
	if last := events[len(events)-1]; last.Type != "obligation.cancelled" || last.Amount != 0 {
		t.Errorf("the debt has events=%v, expected the last to cancel it with amount=0", events)
	}
}

func TestExpiredPaymentInTheWindowGetsCursorExpired(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append([]string{"replica_count=1"}, apitest.ShortHistory...)...)
	f.AddMembers(t, "alice", "bob", "carol")
	// This follower keeps the gateway's window.
	cursors := make(chan uint64, 1000)
	go func() {
		request := &pb.StreamParticipantEventsRequest{Ledgers: []uint32{1}, FromTip: true}
		_ = f.NewParticipantClient("carol").FollowFlatEvents(t.Context(), request, func(batch *pb.FlatEventBatch) error {
			cursors <- batch.Cursor
			return nil
		})
	}()
	<-cursors
	post := apitest.NewPost(1, "alice", "invoice", "bob", 700)
	post.GetPost().Reference = "timber"
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "wire", 700), post)
	alice := f.NewParticipantClient("alice")
	paid, err := alice.PayObligation(t.Context(), &pb.PayObligationRequest{Ledger: 1, Id: "invoice", Amount: 700, RequestId: "pay"})
	require.NoError(t, err)
	clustertest.WaitUntil(t, func() error {
		f.ApplyWrites(t, apitest.NewDeposit(1, "carol", rand.Text(), 1))
		if _, err := alice.GetObligation(t.Context(), &pb.GetObligationRequest{Ledger: 1, Id: "invoice"}); err == nil {
			return errors.New("the debt has not expired")
		}
		return nil
	})
	_, err = readFirstFlatBatch(t, alice, paid.Cursor-1)
	apitest.ExpectError(t, err, pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED)
}

func TestFollowersFromTheTipStartAtTheirStartTime(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "replica_count=1", "ledger_count=2", "finder_count=0")
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "past", 1))
	f.SubmitAndExpect(t, f.PrepareCycle(t, "past", 5, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED)
	// The shard logs an outcome after the gateway has answered with it.
	_ = f.Operator.FollowCycles(apitest.NewTestContext(t), &pb.StreamCyclesRequest{Shard: 1}, func(batch *pb.StreamCyclesResponse) error {
		if len(batch.Cycles) > 0 {
			return errLastEvent
		}
		return nil
	})
	// A start is only as precise as the delays of its request and of an entry.
	const margin = 5 * time.Second
	time.Sleep(margin)
	startedAt := time.Now()
	time.Sleep(margin)
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "later", 1))
	f.SubmitAndExpect(t, f.PrepareCycle(t, "later", 5, 2, 1), pb.CycleStatus_CYCLE_STATUS_SETTLED)

	var firstIDs []string
	events := &pb.StreamParticipantEventsRequest{FromTip: true, StartAgeMs: time.Since(startedAt).Milliseconds()}
	_ = f.NewParticipantClient("alice").FollowFlatEvents(apitest.NewTestContext(t), events, func(batch *pb.FlatEventBatch) error {
		if len(batch.Events) == 0 {
			return nil
		}
		firstIDs = append(firstIDs, batch.Events[0].RequestId)
		return errLastEvent
	})
	cycles := &pb.StreamCyclesRequest{Shard: 1, FromTip: true, StartAgeMs: time.Since(startedAt).Milliseconds()}
	_ = f.Operator.FollowCycles(apitest.NewTestContext(t), cycles, func(batch *pb.StreamCyclesResponse) error {
		if len(batch.Cycles) == 0 {
			return nil
		}
		firstIDs = append(firstIDs, batch.Cycles[0].SubmissionId)
		return errLastEvent
	})
	if !slices.Equal(firstIDs, []string{"later", "later"}) {
		t.Errorf("the first event and the first cycle have ids=%q, expected those after the start", firstIDs)
	}
}

func TestRecentStartSkipsNoEvent(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "replica_count=1", "ledger_count=1", "finder_count=0")
	alice, ctx := f.NewParticipantClient("alice"), apitest.NewTestContext(t)
	for index := range 3 {
		startedAt, requestID := time.Now(), fmt.Sprint("deposit-", index)
		f.ApplyWrites(t, apitest.NewDeposit(1, "alice", requestID, 1))
		request := &pb.StreamParticipantEventsRequest{FromTip: true, StartAgeMs: time.Since(startedAt).Milliseconds() + 1}
		var receivedIDs []string
		markerID, isMarkerApplied := fmt.Sprint("marker-", index), false
		_ = alice.FollowFlatEvents(ctx, request, func(batch *pb.FlatEventBatch) error {
			if !isMarkerApplied {
				isMarkerApplied = true
				f.ApplyWrites(t, apitest.NewDeposit(1, "alice", markerID, 1))
			}
			for _, event := range batch.Events {
				receivedIDs = append(receivedIDs, event.RequestId)
			}
			if slices.Contains(receivedIDs, markerID) {
				return errLastEvent
			}
			return nil
		})
		if !slices.Contains(receivedIDs, requestID) {
			t.Errorf("the events have request_ids=%q, expected %q among them", receivedIDs, requestID)
		}
	}
}
