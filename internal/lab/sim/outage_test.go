package sim

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var isSweepEnabled = flag.Bool("sweep", false, "run TestSweepOutages, which takes several CPU minutes")

// documentedOutage is the longest outage of one ledger that docs/guarantees.md promises to tolerate.
const documentedOutage = 54 * time.Second

// outageCase is an outage of one ledger during a cycle of two self-locking payers whose shard is dead.
// Leg 0 is on ledger 2.
type outageCase struct {
	ledger    uint32
	isKill    bool
	slowClock uint32
	// unlockedLedger is that of a payer that never locks, or 0.
	unlockedLedger uint32
	// start is relative to the final timeout on the ledger's clock.
	start, length time.Duration
}

// measureLateness returns the time by which the last release and the outcome miss their bound, or 0.
func (c outageCase) measureLateness(t *testing.T) (release, outcome time.Duration) {
	overrides := []string{
		fmt.Sprintf("ledger.%d.clock_skew=-2s", c.slowClock), fmt.Sprintf("ledger.%d.clock_skew=2s", 3-c.slowClock),
		"ledger.2.commit_delay=250ms",
	}
	runPair(t, overrides, func(p *pairRun) {
		flaggedLedgers, recordLeg := map[uint32]bool{}, p.onLegEvent
		p.onLegEvent = func(ledger uint32, event *pb.LegEvent) {
			flaggedLedgers[ledger] = flaggedLedgers[ledger] || len(event.GetStatus().GetAwaitedLedgers()) > 0
			recordLeg(ledger, event)
		}
		reported, terms := p.lockWithoutShard(c.unlockedLedger)
		target := p.ledgers[c.ledger-1]
		finalTimeout := time.Duration(swap.GetFinalTimeoutMS(terms))*time.Millisecond - target.config.ClockSkew
		p.runFor(max(finalTimeout+c.start-p.getWallTime(), 0))
		startMS := p.getWallTime().Milliseconds()
		endMS := startMS + c.length.Milliseconds()
		p.auditor.ObserveOutage(audit.Outage{Ledger: c.ledger, StartMS: startMS, EndMS: endMS})
		var endOutage func()
		if c.isKill {
			endOutage = p.killMembers(target.members, false)
		} else {
			endOutage = p.isolateMembers(target.members)
		}
		p.runFor(c.length)
		endOutage()
		if c.unlockedLedger == 0 {
			p.requireOutcome(reported, time.Minute, refunded, noReason)
		} else {
			p.requireOutcome(reported, time.Minute, refused, swap.ReasonAbandoned)
		}
		p.runUntilDone(recoveryTimeout, p.findUnreadyMember)
		p.runUntilDone(time.Minute, p.findOpenWork)
		report := p.finishAudit()
		for _, missed := range report.Overdue {
			releasedAtMS := p.legs[missed.Ledger].GetStatus().GetReleasedAtMs()
			if !flaggedLedgers[missed.Ledger] || releasedAtMS != missed.ObservedAtMS {
				p.failRun("script", "%s, released_at_ms=%d, is_flagged=%t; expected the commit time and OVERDUE",
					missed.Describe(), releasedAtMS, flaggedLedgers[missed.Ledger])
			}
		}
		release, outcome = getMaxLateness(report.Overdue), getMaxLateness(report.LateOutcomes)
	})
	return release, outcome
}

func getMaxLateness(missedBounds []audit.MissedBound) (lateness time.Duration) {
	for _, missed := range missedBounds {
		lateness = max(lateness, time.Duration(missed.ObservedAtMS-missed.BoundMS)*time.Millisecond)
	}
	return lateness
}

func (p *pairRun) lockWithoutShard(unlockedLedger uint32) (reported *pb.Cycle, terms *pb.SwapTerms) {
	for _, leg := range p.submission.Legs {
		configure := &pb.ConfigureAccountCommand{RequestId: "mandate", Participant: leg.Payer, SelfLocking: new(true)}
		kind := &pb.LedgerCommand_ConfigureAccount{ConfigureAccount: configure}
		p.executeCommand(leg.Ledger, &pb.LedgerCommand{Kind: kind})
	}
	reported = p.submitPair(p.gateways[0])
	p.runUntil("the ordered attempt", 5*time.Second, func() bool { return p.legs[1].GetTerms().GetAttempt() == 1 })
	p.runUntilLegs(pb.LegState_LEG_STATE_RESERVED)
	p.loseCoordinators()
	terms = p.legs[1].GetTerms()
	for index, leg := range p.submission.Legs {
		if leg.Ledger != unlockedLedger {
			lock := &pb.LockCommand{Hashlock: terms.GetHashlock(), LegIndex: uint32(index), Payer: leg.Payer}
			p.executeCommand(leg.Ledger, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Lock{Lock: lock}})
		}
	}
	return reported, terms
}

func listOutageCases(starts []time.Duration, unlockedLedgers []uint32, length time.Duration) (cases []outageCase) {
	for variant := range uint32(8) {
		for _, unlockedLedger := range unlockedLedgers {
			for _, start := range starts {
				cases = append(cases, outageCase{
					ledger: 1 + variant&1, isKill: variant&2 != 0, slowClock: 1 + variant>>2,
					unlockedLedger: unlockedLedger, start: start, length: length,
				})
			}
		}
	}
	return cases
}

func TestBoundsHoldThroughTheDocumentedOutage(t *testing.T) {
	starts := []time.Duration{-30 * time.Second, -300 * time.Millisecond}
	for _, testCase := range listOutageCases(starts, []uint32{0}, documentedOutage) {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			t.Parallel()
			if release, outcome := testCase.measureLateness(t); release > 0 || outcome > 0 {
				t.Errorf("the release is %s late and the outcome %s, expected neither to be late", release, outcome)
			}
		})
	}
}

func TestReachableLedgerProvesTheOutcome(t *testing.T) {
	for _, testCase := range []outageCase{
		{ledger: 2, slowClock: 1, start: -time.Second, length: 35 * time.Second},
		{ledger: 2, slowClock: 1, start: -time.Second, length: 35 * time.Second, unlockedLedger: 1},
		{ledger: 2, slowClock: 1, start: -20 * time.Second, length: time.Minute, unlockedLedger: 2},
		{ledger: 1, slowClock: 1, start: -20 * time.Second, length: time.Minute},
	} {
		if release, outcome := testCase.measureLateness(t); release > 0 || outcome > 0 {
			t.Errorf("%+v: the release is %s late and the outcome %s, expected neither to be late",
				testCase, release, outcome)
		}
	}
}

func TestAuditSeesTheRefundOfADeadLedgerAsLate(t *testing.T) {
	// Ledger 2 dies after its own first timeout, and before the slower ledger 1 lets it refund.
	testCase := outageCase{ledger: 2, isKill: true, slowClock: 1, start: -28 * time.Second, length: 77 * time.Second}
	if release, outcome := testCase.measureLateness(t); release < 19*time.Second || outcome > 0 {
		t.Errorf("the release is %s late and the outcome %s, expected at least 19s and 0s", release, outcome)
	}
}

// TestSweepOutages finds the longest outage that misses no bound. A longer outage
// delays by as much, so one long outage for each start gives that length.
func TestSweepOutages(t *testing.T) {
	if !*isSweepEnabled {
		t.Skip("run with -sweep")
	}
	const length = 100 * time.Second
	var starts []time.Duration
	for start := -52 * time.Second; start <= 8*time.Second; start += 4 * time.Second {
		starts = append(starts, start)
	}
	for offset := -600 * time.Millisecond; offset <= 200*time.Millisecond; offset += 100 * time.Millisecond {
		starts = append(starts, offset, offset-30*time.Second)
	}
	var mutex sync.Mutex
	// tolerated holds each case with the longest length that it tolerates.
	tolerated := map[string][]outageCase{}
	t.Run("cases", func(t *testing.T) {
		for _, testCase := range listOutageCases(starts, []uint32{0, 1, 2}, length) {
			t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
				t.Parallel()
				release, outcome := testCase.measureLateness(t)
				mutex.Lock()
				defer mutex.Unlock()
				for name, lateness := range map[string]time.Duration{"release": release, "outcome": outcome} {
					key := fmt.Sprintf("%s, kill=%t", name, testCase.isKill)
					testCase.length = length - lateness
					tolerated[key] = append(tolerated[key], testCase)
				}
			})
		}
	})
	for key, cases := range tolerated {
		worst := slices.MinFunc(cases, func(left, right outageCase) int {
			return cmp.Compare(left.length, right.length)
		})
		t.Logf("%s: the worst of %d cases tolerates %s from start=%s", key, len(cases), worst.length, worst.start)
		if worst.length < documentedOutage {
			t.Errorf("%s: expected at least %s", key, documentedOutage)
		}
	}
}
