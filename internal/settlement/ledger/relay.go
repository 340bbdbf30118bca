package ledger

import (
	"crypto/sha256"
	"slices"
	"sort"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxRelayedReveals is the size at which a RevealsQuery ends its range, at the next change of time.
const maxRelayedReveals = 20_000

// peer is what this ledger keeps about another ledger.
type peer struct {
	// watermarkMS is exclusive and on the peer's clock: each earlier reveal there has been applied here.
	watermarkMS int64
	// reveals happened here, concern the peer and lack its acknowledgement (S5). They are in time order.
	reveals []reveal
}

// reveal is the in-memory form of pb.Reveal.
type reveal struct {
	secret       [swap.SecretSize]byte
	timeMS       int64
	isLockReport bool
}

// findReveal returns the index of the first reveal at or after timeMS.
func (p *peer) findReveal(timeMS int64) int {
	return sort.Search(len(p.reveals), func(index int) bool { return p.reveals[index].timeMS >= timeMS })
}

// recordReveal keeps a secret for the watcher of each other ledger of its cycle.
func (l *Ledger) recordReveal(terms *pb.SwapTerms, secret []byte) {
	l.queueForPeers(terms, reveal{secret: [swap.SecretSize]byte(secret), timeMS: l.timeMS})
}

// reportLocks runs at a swap's first timeout. If every leg on this ledger is locked
// and no marker exists, it tells the other ledgers, which can then prove the outcome
// without this one. The report's time puts it before the watermark that the guard awaits.
func (l *Ledger) reportLocks(state *swapState) {
	terms := state.terms
	if !terms.RefundGuard || state.submission.refusal != noRefusal {
		return
	}
	for index, ledger := range terms.Ledgers {
		if own := state.findLeg(index); ledger == l.config.ID && (own == nil || own.state != stateLocked) {
			return
		}
	}
	state.addLockReport(l.config.ID)
	l.queueForPeers(terms, reveal{secret: hashlock(terms.Hashlock), timeMS: terms.FirstTimeoutMs - 1, isLockReport: true})
}

func (s *swapState) addLockReport(reportingLedger uint32) {
	for index, ledger := range s.terms.Ledgers {
		if ledger == reportingLedger {
			s.lockedLegs |= 1 << index
		}
	}
	s.submission.changed = true
}

func (l *Ledger) queueForPeers(terms *pb.SwapTerms, queued reveal) {
	for index, ledger := range terms.Ledgers {
		if ledger != l.config.ID && !slices.Contains(terms.Ledgers[:index], ledger) {
			destination := &l.peers[ledger]
			destination.reveals = append(destination.reveals, queued)
		}
	}
}

func (l *Ledger) validatePeer(ledger uint32) *pb.Error {
	if ledger == l.config.ID {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "ledger=%d cannot relay to itself", ledger)
	}
	return swap.ValidateLedger(ledger, l.config.LedgerCount)
}

// readReveals returns the Relay command for another ledger. Its range ends
// before the current time, at which a later entry may still reveal.
func (l *Ledger) readReveals(query *pb.RevealsQuery) (*pb.RelayCommand, *pb.Error) {
	if err := l.validatePeer(query.DestinationLedger); err != nil {
		return nil, err
	}
	destination := &l.peers[query.DestinationLedger]
	command := &pb.RelayCommand{
		SourceLedger:   l.config.ID,
		FromMs:         query.FromMs,
		ToMs:           max(query.FromMs, l.timeMS-max(query.MinAgeMs, 0)),
		AcknowledgedMs: destination.watermarkMS,
	}
	first := destination.findReveal(command.FromMs)
	if limit := first + maxRelayedReveals; limit < len(destination.reveals) {
		command.ToMs = min(command.ToMs, destination.reveals[limit].timeMS+1)
	}
	command.Reveals = encodeReveals(destination.reveals[first:destination.findReveal(command.ToMs)])
	return command, nil
}

func encodeReveals(reveals []reveal) []*pb.Reveal {
	messages := make([]*pb.Reveal, len(reveals))
	for index, source := range reveals {
		messages[index] = &pb.Reveal{Secret: source.secret[:], TimeMs: source.timeMS, IsLockReport: source.isLockReport}
	}
	return messages
}

// relayReveals claims the escrows whose secrets were revealed in time on the source,
// and only then advances the source's watermark (S5).
func (l *Ledger) relayReveals(command *pb.RelayCommand) *pb.LedgerResult {
	if err := l.validatePeer(command.SourceLedger); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	source := &l.peers[command.SourceLedger]
	if command.FromMs > source.watermarkMS {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "from_ms=%d leaves a gap after watermark_ms=%d of ledger=%d",
			command.FromMs, source.watermarkMS, command.SourceLedger)
	}
	for _, relayed := range command.Reveals {
		l.applyReveal(command.SourceLedger, relayed)
	}
	source.reveals = source.reveals[source.findReveal(command.AcknowledgedMs):]
	if command.ToMs > source.watermarkMS {
		source.watermarkMS = command.ToMs
		l.refundHeldSwaps()
	}
	return accepted
}

func (l *Ledger) applyReveal(sourceLedger uint32, relayed *pb.Reveal) {
	if relayed.IsLockReport && len(relayed.Secret) == swap.SecretSize {
		if state := l.swaps[hashlock(relayed.Secret)]; state != nil {
			state.addLockReport(sourceLedger)
		}
		return
	}
	state := l.swaps[sha256.Sum256(relayed.Secret)]
	if state != nil && l.claimLegs(state, relayed.Secret, relayed.TimeMs, pb.ReleaseCause_RELEASE_CAUSE_RELAY) {
		l.indexHashlock(state)
	}
}

// GetWatermarkMS returns the committed watermark of sourceLedger.
func (l *Ledger) GetWatermarkMS(sourceLedger uint32) int64 {
	return l.peers[sourceLedger].watermarkMS
}
