package ledger

import "github.com/cervane/cervane/internal/base/compact"

// MayHaveSwap is false only if a relayed secret with this wire.Reveal.HashlockPrefix would change nothing now.
func (l *Ledger) MayHaveSwap(hashlockPrefix uint32) bool {
	return l.swaps.FindCandidate(uint64(hashlockPrefix)) != compact.None
}
