package ledger

import (
	"crypto/sha256"
	"math/bits"
	"sort"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxRelayedReveals is the size at which a RevealsQuery ends its range, at the next change of time.
// Nothing bounds the reveals of one millisecond, so the watcher applies a large range in parts.
const maxRelayedReveals = 100_000

// peer is what this ledger keeps about another ledger.
type peer struct {
	// watermarkMS is exclusive and on the peer's clock: each earlier reveal there has been applied here.
	watermarkMS int64
	// lossMS is the latest relayed time before which a loss of the peer's data was accepted. It is the only field
	// that is used at the index of this ledger.
	lossMS int64
	// reveals happened here, concern the peer and lack its acknowledgement (S5).
	// They are in time order and never modified, so a query may share them.
	reveals []wire.Reveal
}

// findReveal returns the index of the first reveal at or after timeMS.
func (p *peer) findReveal(timeMS int64) int {
	return sort.Search(len(p.reveals), func(index int) bool { return p.reveals[index].TimeMS >= timeMS })
}

// recordReveal keeps a secret for the watcher of each other ledger of its cycle.
func (l *Ledger) recordReveal(state *swaps.Swap, secret *wire.Hash) {
	l.queueForPeers(state, secret, l.timeMS, false)
}

// reportLocks runs at a swap's first timeout. If every leg on this ledger is locked
// and no marker exists, it tells the other ledgers, which can then prove the outcome
// without this one. The report's time puts it before the watermark that the guard awaits.
func (l *Ledger) reportLocks(state *swaps.Swap) {
	if !state.RefundGuard || l.swaps.GetSubmission(state).Refusal != noRefusal ||
		state.LegsByState[pb.LegLocked] != state.SelectLedgerLegs(l.config.ID) {
		return
	}
	l.addLockReport(state, l.config.ID)
	l.queueForPeers(state, &state.Hashlock, state.FirstTimeoutMS-1, true)
}

func (l *Ledger) addLockReport(state *swaps.Swap, reportingLedger uint32) {
	state.LockedLegs |= state.SelectLedgerLegs(reportingLedger)
	l.swaps.GetSubmission(state).IsChanged = true
}

// keepLockReports precedes the shard's cancellation of state, which may overtake the other ledgers' reports.
// hasAllLocks, of wire.Command, replaces them.
func (l *Ledger) keepLockReports(state *swaps.Swap, hasAllLocks bool) {
	if l.version < machine.VersionLateLockReports || !l.hasReportedLocks(state) {
		return
	}
	l.indexHashlock(state)
	if hasAllLocks {
		state.LockedLegs = 1<<state.HopCount - 1
		l.swaps.GetSubmission(state).IsChanged = true
	}
}

func (l *Ledger) hasReportedLocks(state *swaps.Swap) bool {
	return state.LockedLegs&state.SelectLedgerLegs(l.config.ID) != 0
}

// addLateLockReport adds a report to a swap in history, if the shard has cancelled it after its first timeout.
func (l *Ledger) addLateLockReport(hashlock *wire.Hash, reportingLedger uint32) {
	state := l.findSwap(hashlock, string(l.history.Get(l.buildKey(keyHashlock, string(hashlock[:])))))
	if state != nil && state.IsCancelled && l.hasReportedLocks(state) && !state.HasAllLockReports {
		l.addLockReport(state, reportingLedger)
	}
}

func (l *Ledger) queueForPeers(state *swaps.Swap, secret *wire.Hash, timeMS int64, isLockReport bool) {
	ledgers := wire.NewLedgerSet(state.GetLedgers()...) &^ wire.NewLedgerSet(l.config.ID)
	for ; ledgers != 0; ledgers &= ledgers - 1 {
		destination := &l.peers[bits.TrailingZeros64(uint64(ledgers))+1]
		if count := len(destination.reveals); count == cap(destination.reveals) {
			// Acknowledgements cut off the front, so append's smaller steps would copy each reveal several times.
			destination.reveals = append(make([]wire.Reveal, 0, 3*count+1), destination.reveals...)
		}
		compact.PrefetchTail(&l.prefetcher, destination.reveals)
		queued := compact.ExtendList(&destination.reveals)
		queued.Secret, queued.TimeMS, queued.IsLockReport = *secret, timeMS, isLockReport
		queued.HashlockPrefix = wire.GetHashlockPrefix(&state.Hashlock)
	}
}

func (l *Ledger) validatePeer(ledger uint32) *pb.Error {
	if ledger == l.config.ID {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "ledger=%d cannot relay to itself", ledger)
	}
	return swap.ValidateLedger(ledger, wire.MaxLedgers)
}

// readReveals sets the Relay command for another ledger. Its range ends
// before the current time, at which a later entry may still reveal.
func (l *Ledger) readReveals(query *pb.RevealsQuery, result *pb.LedgerQueryResult) (historyStep, *pb.Error) {
	if err := l.validatePeer(query.DestinationLedger); err != nil {
		return nil, err
	}
	destination := &l.peers[query.DestinationLedger]
	command := &pb.RelayCommand{
		SourceLedger:   l.config.ID,
		FromMs:         query.FromMs,
		ToMs:           max(query.FromMs, l.timeMS-max(query.MinAgeMs, 0)),
		AcknowledgedMs: destination.watermarkMS,
		SourceLossMs:   l.lossAcceptedBeforeMS,
	}
	first := destination.findReveal(command.FromMs)
	if limit := first + maxRelayedReveals; limit < len(destination.reveals) {
		command.ToMs = min(command.ToMs, destination.reveals[limit].TimeMS+1)
	}
	reveals := destination.reveals[first:destination.findReveal(command.ToMs)]
	result.Relay = command
	return func(machine.HistoryReader) error {
		command.Reveals = wire.EncodeReveals(reveals...)
		return nil
	}, nil
}

// relayReveals claims the escrows whose secrets were revealed in time on the source,
// and only then advances the source's watermark (S5).
func (l *Ledger) relayReveals(command *pb.RelayCommand) *pb.LedgerResult {
	if err := l.validatePeer(command.SourceLedger); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	source := &l.peers[command.SourceLedger]
	if command.FromMs > source.watermarkMS {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"from_ms=%d leaves a gap after watermark_ms=%d of ledger=%d",
			command.FromMs, source.watermarkMS, command.SourceLedger)
	}
	reveals, err := wire.DecodeReveals(l.reveals[:0], command.Reveals)
	l.reveals = reveals
	if err != nil {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "decode reveals: %v", err)
	}
	l.runPrefetched(len(reveals), func(first, end int) { l.startReveals(reveals, first, end) }, func(index int) {
		l.applyReveal(command.SourceLedger, &reveals[index])
		if (index+1)%commandsPerCleanup == 0 || index+1 == len(reveals) {
			l.finishBatch()
		}
	})
	source.reveals = source.reveals[source.findReveal(command.AcknowledgedMs):]
	l.recordLossTimes(command)
	if command.ToMs > source.watermarkMS {
		source.watermarkMS = command.ToMs
		l.refundHeldSwaps()
	}
	return accepted
}

func (l *Ledger) applyReveal(sourceLedger uint32, relayed *wire.Reveal) {
	if relayed.IsLockReport && l.version >= machine.VersionLateLockReports && l.swaps.FindSwap(&relayed.Secret) == nil {
		l.addLateLockReport(&relayed.Secret, sourceLedger)
		return
	}
	// Most swaps have ended by now, which the prefix shows without hashing the secret.
	if !l.MayHaveSwap(relayed.HashlockPrefix) {
		return
	}
	if relayed.IsLockReport {
		if state := l.swaps.FindSwap(&relayed.Secret); state != nil {
			l.addLockReport(state, sourceLedger)
		}
		return
	}
	hashlock := sha256.Sum256(relayed.Secret[:])
	if state := l.swaps.FindSwap(&hashlock); state != nil {
		l.claimLegs(state, &relayed.Secret, relayed.TimeMS, pb.ReleaseCause_RELEASE_CAUSE_RELAY)
	}
}

// GetWatermarkMS returns the committed watermark of sourceLedger.
func (l *Ledger) GetWatermarkMS(sourceLedger uint32) int64 {
	return l.peers[sourceLedger].watermarkMS
}
