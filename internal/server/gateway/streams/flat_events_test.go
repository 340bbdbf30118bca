package streams_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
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
