package closing_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

func TestKnownIssueHistoryIsBoundedWhileLedgerIsDown(t *testing.T) {
	f := newFixture(t)
	f.closeDay(monday)
	f.timeMS += 30 * swap.DayMS
	f.advanceClosesInOutage()
	var err error
	if dayCount := (f.timeMS - f.getRetainedFromMS()) / swap.DayMS; dayCount > 8 {
		err = fmt.Errorf("ledger=1 retains %d days of history, expected at most 8", dayCount)
	}
	knownissue.ExpectFailure(t, "retains 30 days", err)
}

// getRetainedFromMS returns the start of the history that ledger 1 retains if no cycle is unfinished.
func (f *fixture) getRetainedFromMS() int64 {
	retain := &pb.RetainCommand{Shard: 1, ShardCount: 1, FirstTimeoutMs: f.timeMS}
	f.applyPayload(1, machine.RoleCoordinator, pb.Encode(&pb.LedgerRequest{Commands: []*pb.LedgerCommand{
		{Kind: &pb.LedgerCommand_Retain{Retain: retain}},
	}}))
	return f.ledgers[0].GetRetainedFromMS()
}

// In each case, one ledger begins monday and fails before its cut-off. See journal/decisions/close-without-a-ledger.md.
func TestKnownIssueLostProposalGivesNoSecondClose(t *testing.T) {
	beginMonday := func(outage *outageEnvironment) {
		calendar, err := closing.ReadPartialCalendar(outage.t.Context(), outage, monday)
		if err == nil {
			_, err = calendar.BeginClose(outage.t.Context(), outage, &pb.LedgerDay{Date: monday})
		}
		if err != nil {
			outage.t.Fatal(err)
		}
	}
	testCases := map[string]func(outage *outageEnvironment){
		"ledger 2 loses the proposal": func(outage *outageEnvironment) {
			beginMonday(outage)
			outage.rollBackLedger(2)
		},
		"shard 1 loses the decision": func(outage *outageEnvironment) {
			outage.downLedger = 2
			beginMonday(outage)
			outage.closeProposal = nil
		},
		"only shard 1 keeps an earlier decision": func(outage *outageEnvironment) {
			outage.closeProposal = &pb.CloseProposal{Date: monday + 1, LedgerCount: 2, PayDue: true}
			beginMonday(outage)
		},
	}
	for name, prepareLoss := range testCases {
		t.Run(name, func(t *testing.T) {
			outage := newFixture(t).startStandbyOutage(0)
			prepareLoss(outage)
			outage.downLedger = 1
			// A refusal is a correct result.
			_ = outage.closeReachableLedgers(monday + 1)
			outage.downLedger = 0
			var err error
			if closeErr := outage.advanceBeyondLedgerWait(); closeErr != nil {
				err = fmt.Errorf("the closes fail with every ledger reachable: %s", closeErr.Message)
			}
			knownissue.ExpectFailure(t, "date=2027-01-04, expected a date after 2027-01-05", err)
		})
	}
}

// See journal/decisions/close-without-a-ledger.md.
func TestKnownIssueFirstDayClosesWithoutALedgerOfItsCurrency(t *testing.T) {
	f := newFixture(t)
	outage := f.startOutage(2)
	f.closer = closing.NewCloser(singleCurrencyEnvironment{outage}, "gateway-1")
	if err := outage.closeReachableLedgers(monday); err != nil {
		t.Fatal(err)
	}
	var err error
	if phase := f.readCalendar().States[0].FindDay(monday).Phase; phase != pb.DayClosed {
		err = fmt.Errorf("ledger=1 has phase=%s, expected %s", phase, pb.DayClosed)
	}
	knownissue.ExpectFailure(t, "FENCED", err)
}

// See journal/decisions/close-drains-legs.md.
func TestKnownIssueLedgerInDoubtSharesCyclesWithAClosedOne(t *testing.T) {
	f := newFixture(t)
	outage := f.startOutage(0)
	f.applyText(2, `set_paused {request_id: "pause" paused: true}`)
	f.lockLeg(1, "in doubt", 0, 30)
	if err := outage.closeReachableLedgers(monday); err != nil {
		t.Fatal(err)
	}
	f.applyText(2, `set_paused {request_id: "resume" paused: false}`)
	var err error
	if state := f.lockLeg(2, "shared", slices.Min(outage.ledgerBusinessDates), 1); state != pb.LegLocked {
		err = fmt.Errorf("a funded leg on ledger=2 has state=%s, expected %s", state, pb.LegLocked)
	}
	knownissue.ExpectFailure(t, "REFUSED", err)
}
