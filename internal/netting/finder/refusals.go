package finder

import (
	"math/bits"
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// refusalHoldMS is how long a refused cycle keeps its holds. Meanwhile the event that made it stale arrives, and its
// cancelled legs are released. It also bounds the rate of retries.
const refusalHoldMS = 500

// Refusal describes a cycle that finished without settling, or whose submission failed without an answer.
type Refusal struct {
	Number uint64
	Reason pb.RefusalReason
	// BlockingPayer pays the leg that caused the refusal. It is empty if there is no such leg.
	BlockingPayer string
}

type refusalHold struct {
	number      uint64
	releaseAtMS int64
	// staleHop is the hop whose debt or funds were missing, or an empty set.
	staleHop hopSet
}

// DecodeRefusals returns this finder's cycles in a record of a shard's notice stream. It is safe for concurrent use.
func (f *Finder) DecodeRefusals(record []byte) (refusals []Refusal, err error) {
	var outcome wire.Outcome
	reader := wire.NewOutcomeReader(record)
	for reader.ReadOutcome(&outcome) {
		if id := journal.SplitSubmissionID(outcome.ID); id.Prefix == f.idPrefix {
			refusals = appendRefusal(refusals, uint64(id.Number), &outcome)
		}
	}
	return refusals, reader.GetError()
}

// AppendResultRefusal adds the refusal of the cycle with number, if a shard's answer to its submission is one.
func AppendResultRefusal(refusals []Refusal, number uint64, result *pb.SubmissionResult) []Refusal {
	switch {
	case result.Error != nil:
		return append(refusals, Refusal{Number: number})
	case result.Cycle != nil:
		return appendRefusal(refusals, number, new(wire.ConvertCycle(result.Cycle)))
	}
	return refusals
}

func appendRefusal(refusals []Refusal, number uint64, outcome *wire.Outcome) []Refusal {
	if outcome.Status == pb.CycleStatus_CYCLE_STATUS_SETTLED {
		return refusals
	}
	refusal := Refusal{Number: number, Reason: outcome.Reason}
	if outcome.BlockingLeg != wire.NoLeg && uint8(outcome.BlockingLeg) < outcome.HopCount {
		refusal.BlockingPayer = strings.Clone(outcome.Legs[outcome.BlockingLeg].Payer)
	}
	return append(refusals, refusal)
}

// ApplyRefusals takes note of cycles that will not settle. The finder learns of settlements from the ledgers.
func (f *Finder) ApplyRefusals(refusals []Refusal) {
	for _, refusal := range refusals {
		f.applyRefusal(refusal)
	}
}

func (f *Finder) applyRefusal(refusal Refusal) {
	refused := f.cycles.findCycle(refusal.Number)
	if refused == nil || refused.openHops == 0 || refused.isRefused {
		return
	}
	refused.isRefused = true
	f.cycles.refusedCount++
	f.observeRefusedCycle(refused, refusal.Reason)
	f.dustPass.forgetRoute(&refused.Route)
	hold := refusalHold{number: refusal.Number, releaseAtMS: f.nowMS + refusalHoldMS}
	blocking := graph.Account{Participant: compact.None}
	var blockingDebt debt
	blockingPayer := f.findParticipant(refusal.BlockingPayer)
	for hopIndex, payer := range refused.GetPayers() {
		if payer == blockingPayer {
			blockingDebt = refused.getDebt(hopIndex)
			blocking = blockingDebt.getPayer()
		}
	}
	isStale := refusal.Reason == pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE ||
		refusal.Reason == pb.RefusalReason_REFUSAL_REASON_STALE_OBLIGATION
	if isStale {
		f.cycles.staleCount++
	}
	f.observeProbeRefusal(refusal)
	switch {
	case blocking.Participant == compact.None:
	case isStale:
		hold.staleHop = refused.findHop(blocking.Participant)
	case refusal.Reason == pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_TIMEOUT:
		// The lock record from a slow ledger can arrive after the refusal's hold has ended.
		f.queueLockReport(blocking.Participant, lockReport{isUnresponsive: true})
		f.countMissedDebt(refused, blockingDebt)
	case refusal.Reason == pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE,
		// A ledger that awaits its lost legs has no pause event. One that has it needs no probe at its resumption.
		refusal.Reason == pb.RefusalReason_REFUSAL_REASON_LEDGER_PAUSED && !f.ledgers[blocking.Ledger].isPaused:
		f.refuseLedger(blocking.Ledger)
	}
	f.cycles.refusals.Push(hold)
}

// expireRefusals frees the cycles and the ledgers whose time after a refusal has passed.
func (f *Finder) expireRefusals() {
	for holds := &f.cycles.refusals; holds.GetLength() > 0 && holds.Peek().releaseAtMS <= f.nowMS; {
		hold := holds.Pop()
		if refused := f.cycles.findCycle(hold.number); refused != nil && refused.openHops != 0 {
			if hold.staleHop != 0 {
				f.countRetraction(refused, refused.getDebt(bits.TrailingZeros8(uint8(hold.staleHop))))
			}
			f.finishCycle(hold.number)
		}
	}
	f.expireAvoidedLedgers()
}
