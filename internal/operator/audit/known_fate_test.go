package audit

import (
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestOutageExplainsNoEscrowWhoseFateAnotherLedgerKnows(t *testing.T) {
	const boundMS, releasedAtMS = testStartMS + 120_000, testStartMS + 300_000
	testCases := map[string]struct {
		// endedAtMS is the time of the refund of leg 1, or 0 if that is never locked.
		endedAtMS     int64
		secondOutage  uint32
		expectedCheck string
	}{
		"never locked":           {0, 0, "escrow_bound"},
		"refunded in time":       {boundMS, 0, "escrow_bound"},
		"refunded late":          {releasedAtMS - recoveryMS - 1, 0, "escrow_bound"},
		"refunded shortly ahead": {releasedAtMS - recoveryMS, 0, ""},
		"informed ledger down":   {boundMS, 2, ""},
		"own ledger down":        {boundMS, 1, ""},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			history := newTestHistory()
			history.addOutage(Outage{Ledger: 3, StartMS: testStartMS, EndMS: releasedAtMS})
			if testCase.secondOutage != 0 {
				history.addOutage(Outage{Ledger: testCase.secondOutage, StartMS: boundMS, EndMS: releasedAtMS})
			}
			cycle := history.prepareCycle("c", 1, 2, 3)
			history.moveLegs(cycle, locked, 0)
			history.addOutcome(cycle, statusRefused)
			if testCase.endedAtMS != 0 {
				history.moveLegs(cycle, locked, 1)
				history.nowMS = testCase.endedAtMS
				history.moveLegs(cycle, refunded, 1)
			}
			history.nowMS = releasedAtMS
			history.moveLegs(cycle, refunded, 0)
			history.assertVerdict(t, testCase.expectedCheck)
		})
	}
}

func TestRelayNeedsATimelyFirstClaim(t *testing.T) {
	const direct, relay = pb.ReleaseCause_RELEASE_CAUSE_CLAIM, pb.ReleaseCause_RELEASE_CAUSE_RELAY
	testCases := map[string]struct {
		// firstOffsetMS is relative to the first timeout. Leg 1 is claimed at its own timeout.
		firstOffsetMS          int64
		firstCause, laterCause pb.ReleaseCause
		leavesEscrow           bool
		expectedCheck          string
	}{
		"timely":                  {-1, direct, relay, false, ""},
		"timely, one escrow left": {-1, direct, relay, true, ""},
		"late direct claim":       {-1, direct, direct, false, "timeout"},
		"only relays":             {-1, relay, relay, false, "timeout"},
		"only late relays":        {0, relay, relay, false, "timeout"},
		"relays, one escrow left": {-1, relay, relay, true, "timeout"},
		"late first claim":        {0, direct, relay, false, "timeout"},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			history := newTestHistory()
			cycle := history.prepareCycle("c", 1, 2, 3)
			history.moveAllLegs(cycle, locked)
			history.nowMS = cycle.terms.FirstTimeoutMs + testCase.firstOffsetMS
			history.moveLegs(cycle, claimed, 0)[0].Cause = testCase.firstCause
			history.nowMS = getLegTimeoutMS(cycle.terms, 1)
			history.moveLegs(cycle, claimed, 1)[0].Cause = testCase.laterCause
			if !testCase.leavesEscrow {
				history.moveLegs(cycle, claimed, 2)[0].Cause = relay
				history.addOutcome(cycle, statusSettled)
			}
			history.assertVerdict(t, testCase.expectedCheck)
		})
	}
}

func TestLegRowHasTheTimeoutOfASetOffLeg(t *testing.T) {
	history := newTestHistory()
	cycle := history.settleCycle("c", 1, 1, 2)
	timeoutsMS := map[uint32]int64{}
	history.config.OnLegRow = func(row LegRow) { timeoutsMS[row.LegIndex] = row.TimeoutMS }
	history.runAudit(false)
	if expectedMS := getFinalTimeoutMS(cycle.terms); timeoutsMS[1] != expectedMS {
		t.Errorf("timeouts_ms=%v, expected %d for leg_index=1", timeoutsMS, expectedMS)
	}
}
