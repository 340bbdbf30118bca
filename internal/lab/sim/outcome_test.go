package sim

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	settled  = pb.CycleStatus_CYCLE_STATUS_SETTLED
	refused  = pb.CycleStatus_CYCLE_STATUS_REFUSED
	refunded = pb.CycleStatus_CYCLE_STATUS_REFUNDED
	noReason = pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED
)

var shortRetention = []string{"first_timeout=4s", "stagger=1s", "max_stagger=1s", "history_retention=20s"}

func (p *pairRun) listLedgerMembers() []*member {
	return append(append([]*member{}, p.ledgers[0].members...), p.ledgers[1].members...)
}

func TestClaimedCycleSettlesAfterAnOutageLongerThanTheRetention(t *testing.T) {
	for _, stopsLedgers := range []bool{false, true} {
		runPair(t, shortRetention, func(p *pairRun) {
			reported := p.submitPair(p.gateways[0])
			p.runUntilLegs(pb.LegState_LEG_STATE_CLAIMED)
			restartShard, restartLedgers := p.killMembers(p.listCoordinators(), false), func() {}
			p.requireOutcome(reported, 10*time.Second, settled, noReason)
			if stopsLedgers {
				restartLedgers = p.killMembers(p.listLedgerMembers(), false)
			}
			p.runFor(3 * p.settings.HistoryRetention)
			restartLedgers()
			p.runFor(5 * time.Second)
			p.requireOutcome(p.lookUpPair(), 0, settled, noReason)
			restartShard()
			p.finishRun()
			p.requireOutcome(p.lookUpPair(), 0, settled, noReason)
			// The finished cycle no longer keeps the history from expiring.
			p.runUntil("expiry", 10*time.Second, func() bool {
				horizonMS := p.ledgers[0].reference.history.GetReader().GetHorizonMS()
				return horizonMS > p.legs[1].GetStatus().GetReleasedAtMs()
			})
		})
	}
}

func TestPartlyExpiredCycleHasNoOtherOutcome(t *testing.T) {
	runPair(t, shortRetention, func(p *pairRun) {
		p.requireOutcome(p.submitPair(p.gateways[0]), 5*time.Second, settled, noReason)
		// Ledger 2 hears no shard from now on, so only ledger 1 expires its leg.
		p.addLinkFault(&linkFault{
			sources: listProcesses(p.listCoordinators()), destinations: listProcesses(p.ledgers[1].members),
			lossPercent: 100,
		})
		p.runFor(2 * p.settings.HistoryRetention)
		p.loseCoordinators()
		if cycle := p.lookUpPair(); cycle != nil {
			p.failRun("script", "the look-up returned {%v}, expected no cycle", cycle)
		}
		// The checks fail the run if the repetition is refused.
		p.submitPair(p.gateways[1])
		p.runFor(30 * time.Second)
	})
}

func TestSubmissionDuringALongShardOutageIsRefusedWithoutAnotherTimeout(t *testing.T) {
	runPair(t, nil, func(p *pairRun) {
		p.loseCoordinators()
		p.runFor(6 * time.Second)
		p.requireOutcome(p.submitPair(p.gateways[0]), 4*time.Second, refused, noReason)
	})
}

func TestGatewayThatNeverHeardItsShardRefusesWithoutAnotherTimeout(t *testing.T) {
	runPair(t, nil, func(p *pairRun) {
		p.loseCoordinators()
		p.startGateway("late-gateway")
		p.runFor(6 * time.Second)
		p.requireOutcome(p.submitPair(p.gateways[len(p.gateways)-1]), 4*time.Second, refused, noReason)
	})
}

func TestDerivedRefusalIsLoggedWithItsCause(t *testing.T) {
	runPair(t, nil, func(p *pairRun) {
		restartShard := p.killMembers(p.listCoordinators(), false)
		p.requireOutcome(p.submitPair(p.gateways[0]), 10*time.Second, refused, noReason)

		// While no gateway can tell the shard, only the paused ledgers hold the refusal.
		for _, g := range p.gateways {
			g.pauseCount++
		}
		restartShard()
		p.runFor(5 * time.Second)
		p.pauseMembers(p.listLedgerMembers())
		p.startGateway("late-gateway")
		p.gateways[1], p.gateways[len(p.gateways)-1] = p.gateways[len(p.gateways)-1], p.gateways[1]
		p.runFor(5 * time.Second)
		if cycle := p.lookUpPair(); cycle != nil {
			p.failRun("script", "the look-up returned {%v}, expected no answer", cycle)
		}

		// The shard would now refuse the cycle for its unavailable ledgers.
		p.gateways[0].endPause()
		p.runFor(2 * time.Second)
		p.requireOutcome(p.lookUpPair(), 0, refused, swap.ReasonAbandoned)
		p.requireOutcome(p.submitPair(p.gateways[1]), time.Second, refused, swap.ReasonAbandoned)
	})
}

// The shard logs the cycle and reserves on one ledger. The gateway's marker is first on the other.
func TestReturningShardPublishesTheReasonOfADerivedRefusal(t *testing.T) {
	for _, isMarkedLedgerDown := range []bool{false, true} {
		runPair(t, nil, func(p *pairRun) {
			heal := p.addLinkFault(&linkFault{
				sources: listProcesses(p.listCoordinators()), destinations: listProcesses(p.ledgers[1].members),
				lossPercent: 100,
			})
			reported := p.submitPair(p.gateways[0])
			p.runUntil("one leg", time.Second, func() bool { return p.legs[1] != nil })
			restartShard := p.killMembers(p.listCoordinators(), false)
			heal()
			p.requireOutcome(reported, 10*time.Second, refused, noReason)
			if isMarkedLedgerDown {
				p.killMembers(p.ledgers[1].members, false)
			}
			// The shard returns after its decision deadline, and before the first timeout.
			p.runFor(23*time.Second - (p.now - p.rules.startedAt[pairID]))
			restartShard()
			p.runFor(10 * time.Second)
			p.requireOutcome(p.lookUpPair(), 0, refused, swap.ReasonAbandoned)
		})
	}
}
