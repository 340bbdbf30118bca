package ledger

import (
	"crypto/sha256"
	"slices"
	"sort"

	"github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/migration/format1/swap"
)

// peer is what this ledger keeps about another ledger.
type peer struct {
	// watermarkMS is exclusive and on the peer's clock: each earlier reveal there has been applied here.
	watermarkMS int64
	// reveals happened here, concern the peer and lack its acknowledgement (S5). They are in time order.
	reveals []reveal
}

type reveal struct {
	secret [swap.SecretSize]byte
	timeMS int64
}

// findReveal returns the index of the first reveal at or after timeMS.
func (p *peer) findReveal(timeMS int64) int {
	return sort.Search(len(p.reveals), func(index int) bool { return p.reveals[index].timeMS >= timeMS })
}

// recordReveal keeps a secret for the watcher of each other ledger of its cycle.
func (l *Ledger) recordReveal(terms *pb.SwapTerms, secret []byte) {
	for index, ledger := range terms.Ledgers {
		if ledger != l.config.ID && !slices.Contains(terms.Ledgers[:index], ledger) {
			destination := &l.peers[ledger]
			destination.reveals = append(destination.reveals, reveal{secret: [swap.SecretSize]byte(secret), timeMS: l.timeMS})
		}
	}
}

func (l *Ledger) validatePeer(ledger uint32) *pb.Error {
	if ledger == l.config.ID {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "ledger=%d cannot relay to itself", ledger)
	}
	return swap.ValidateLedger(ledger, l.config.LedgerCount)
}

func encodeReveals(reveals []reveal) []*pb.Reveal {
	messages := make([]*pb.Reveal, len(reveals))
	for index, source := range reveals {
		messages[index] = &pb.Reveal{Secret: source.secret[:], TimeMs: source.timeMS}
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
		state := l.swaps[sha256.Sum256(relayed.Secret)]
		if state != nil && l.claimLegs(state, relayed.Secret, relayed.TimeMs, pb.ReleaseCause_RELEASE_CAUSE_RELAY) {
			l.indexHashlock(state)
		}
	}
	source.reveals = source.reveals[source.findReveal(command.AcknowledgedMs):]
	if command.ToMs > source.watermarkMS {
		source.watermarkMS = command.ToMs
		l.refundHeldSwaps()
	}
	return accepted
}
