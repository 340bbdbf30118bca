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
	"github.com/cervane/cervane/test/longtest"
)

var isSweepEnabled = flag.Bool("sweep", false, "run TestSweepOutages, which takes several CPU minutes")

// documentedOutage is the longest outage of one ledger that docs/concepts/guarantees.md promises to tolerate.
const documentedOutage = 54 * time.Second

// outageCase is an outage of one ledger during a cycle of two self-locking payers whose shard is dead.
// Leg 0 is on ledger 2.
type outageCase struct {
	ledger    uint32
	isKill    bool
	slowClock uint32
	// unlockedLedger is that of a payer that never locks, or 0.
	unlockedLedger uint32
	// start is relative to the first timeout on the slow clock, from which the guard permits a refund.
	start, length time.Duration
	// mayFollowRefunds permits a start at which no escrow is held.
	mayFollowRefunds bool
	// isFromFinalTimeout makes start relative to the final timeout on the clock of ledger.
	isFromFinalTimeout bool
}

func buildOutageOverrides(slowClock uint32) []string {
	return []string{
		fmt.Sprintf("ledger.%d.clock_skew=-2s", slowClock), fmt.Sprintf("ledger.%d.clock_skew=2s", 3-slowClock),
		"ledger.2.commit_delay=250ms",
	}
}

// getFirstTimeout returns the true time at which the clock of ledger reaches the first timeout of terms.
func (p *pairRun) getFirstTimeout(terms *pb.SwapTerms, ledger uint32) time.Duration {
	return time.Duration(terms.GetFirstTimeoutMs())*time.Millisecond - p.ledgers[ledger-1].config.ClockSkew
}

func (p *pairRun) hasHeldEscrow() bool {
	return p.legs[1].GetStatus().GetState() == pb.LegLocked || p.legs[2].GetStatus().GetState() == pb.LegLocked
}

// measureLatestStart returns the start that precedes the last refund of a run without an outage by 100 ms.
// That refund is on ledger 2 if slowClock is 1, and is then within its commit delay.
func measureLatestStart(t *testing.T, slowClock uint32) (start time.Duration) {
	runPair(t, buildOutageOverrides(slowClock), func(p *pairRun) {
		_, terms := p.lockWithoutShard(0)
		p.runUntil("both refunds", time.Minute, func() bool { return !p.hasHeldEscrow() })
		start = p.getWallTime() - p.getFirstTimeout(terms, slowClock) - 100*time.Millisecond
	})
	return start
}

// measureLateness returns the time by which the last release and the outcome miss their bound, or 0.
func (c outageCase) measureLateness(t *testing.T) (release, outcome time.Duration) {
	runPair(t, buildOutageOverrides(c.slowClock), func(p *pairRun) {
		flaggedLedgers, recordLeg := map[uint32]bool{}, p.onLegEvent
		p.onLegEvent = func(ledger uint32, event *pb.LegEvent) {
			flaggedLedgers[ledger] = flaggedLedgers[ledger] || len(event.GetStatus().GetAwaitedLedgers()) > 0
			recordLeg(ledger, event)
		}
		reported, terms := p.lockWithoutShard(c.unlockedLedger)
		target := p.ledgers[c.ledger-1]
		origin := p.getFirstTimeout(terms, c.slowClock)
		if c.isFromFinalTimeout {
			origin = time.Duration(swap.GetFinalTimeoutMS(terms))*time.Millisecond - target.config.ClockSkew
		}
		p.runFor(max(origin+c.start-p.getWallTime(), 0))
		if !p.hasHeldEscrow() && !c.mayFollowRefunds {
			p.failRun("script", "no leg is LOCKED at the start of outage=%+v, expected a held escrow", c)
		}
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
			p.requireOutcome(reported, time.Minute, refused, noReason)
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
	// The starts are the first timeout on each clock, the end of the last escrow, and 300 ms before the final timeout.
	cases := listOutageCases([]time.Duration{-4 * time.Second, 0}, []uint32{0}, documentedOutage)
	latestStarts := map[uint32]time.Duration{1: measureLatestStart(t, 1), 2: measureLatestStart(t, 2)}
	for _, testCase := range listOutageCases([]time.Duration{0}, []uint32{0}, documentedOutage) {
		testCase.start = latestStarts[testCase.slowClock]
		cases = append(cases, testCase)
	}
	for _, testCase := range listOutageCases([]time.Duration{-300 * time.Millisecond}, []uint32{0}, documentedOutage) {
		testCase.isFromFinalTimeout, testCase.mayFollowRefunds = true, true
		cases = append(cases, testCase)
	}
	for _, testCase := range cases {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			t.Parallel()
			if release, outcome := testCase.measureLateness(t); release > 0 || outcome > 0 {
				t.Errorf("the release is %s late and the outcome %s, expected neither to be late", release, outcome)
			}
		})
	}
}

func TestReachableLedgerProvesTheOutcome(t *testing.T) {
	longtest.SkipIfShort(t)
	const length = 71 * time.Second
	latestStart := measureLatestStart(t, 1)
	for _, testCase := range []outageCase{
		{ledger: 2, slowClock: 1, start: latestStart, length: length},
		{ledger: 2, slowClock: 2, start: -time.Second, length: length, unlockedLedger: 1},
		{ledger: 2, slowClock: 1, start: -time.Second, length: length, unlockedLedger: 2},
		// An inquiry refunds on ledger 2 before the relay from ledger 1 commits.
		{ledger: 1, slowClock: 1, start: latestStart, length: length},
		// These begin 1 s and 20 s before the final timeout on the isolated ledger's clock.
		{ledger: 2, slowClock: 1, start: 25 * time.Second, length: 35 * time.Second, mayFollowRefunds: true},
		{ledger: 2, slowClock: 1, start: 25 * time.Second, length: 35 * time.Second, mayFollowRefunds: true, unlockedLedger: 1},
		{ledger: 2, slowClock: 1, start: 6 * time.Second, length: time.Minute, mayFollowRefunds: true, unlockedLedger: 2},
		{ledger: 1, slowClock: 1, start: 10 * time.Second, length: time.Minute, mayFollowRefunds: true},
	} {
		if release, outcome := testCase.measureLateness(t); release > 0 || outcome > 0 {
			t.Errorf("%+v: the release is %s late and the outcome %s, expected neither to be late",
				testCase, release, outcome)
		}
	}
	// The fast ledger is cut off between the two first timeouts. It cannot refund, but has sent its lock report.
	for _, ledger := range []uint32{1, 2} {
		testCase := outageCase{ledger: ledger, slowClock: 3 - ledger, start: -time.Second, length: length}
		if release, outcome := testCase.measureLateness(t); release == 0 || outcome > 0 {
			t.Errorf("%+v: the release is %s late and the outcome %s, expected only the release to be late",
				testCase, release, outcome)
		}
	}
}

func TestAuditSeesTheRefundOfADeadLedgerAsLate(t *testing.T) {
	// Ledger 2 dies after its own first timeout, and before the slower ledger 1 lets it refund.
	testCase := outageCase{ledger: 2, isKill: true, slowClock: 1, start: -2 * time.Second, length: 77 * time.Second}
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
	for start := -26 * time.Second; start <= 38*time.Second; start += 4 * time.Second {
		starts = append(starts, start)
	}
	for offset := -600 * time.Millisecond; offset <= 700*time.Millisecond; offset += 100 * time.Millisecond {
		starts = append(starts, offset, offset-4*time.Second)
	}
	var mutex sync.Mutex
	// tolerated holds each case with the longest length that it tolerates.
	tolerated := map[string][]outageCase{}
	t.Run("cases", func(t *testing.T) {
		for _, testCase := range listOutageCases(starts, []uint32{0, 1, 2}, length) {
			t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
				t.Parallel()
				testCase.mayFollowRefunds = testCase.start > 0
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
