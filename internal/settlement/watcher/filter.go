package watcher

import (
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// RelayFilter removes from a relay the secrets that its destination no longer needs. A shard claims nearly every leg
// before its relay arrives, and those secrets would be a quarter of the ledgers' logs.
// See journal/decisions/bytes-for-a-posting.md.
type RelayFilter struct {
	relay   *pb.RelayCommand
	reveals []wire.Reveal
}

// NewRelayFilter takes a result of BuildRelay. It returns nil if that has no reveal.
func NewRelayFilter(request []byte) (*RelayFilter, error) {
	relay, reveals, err := decodeRelay(request)
	if len(reveals) == 0 || err != nil {
		return nil, err
	}
	return &RelayFilter{relay: relay, reveals: reveals}, nil
}

// RemoveEndedSwaps keeps the lock reports, and the secrets for which mayHaveSwap returns true.
//
// mayHaveSwap must read a state of the destination that has passed a read barrier since the source answered. A secret
// is revealed only after every leg is locked, so a swap that this state lacks has ended. An older state may lack the
// lock instead, and the watermark would then let the leg be refunded although its secret was revealed (S5).
func (f *RelayFilter) RemoveEndedSwaps(mayHaveSwap func(hashlockPrefix uint32) bool) {
	f.reveals = slices.DeleteFunc(f.reveals, func(reveal wire.Reveal) bool {
		return !reveal.IsLockReport && !mayHaveSwap(reveal.HashlockPrefix)
	})
}

// EncodeRequest returns the relay with the remaining reveals.
func (f *RelayFilter) EncodeRequest() []byte {
	f.relay.Reveals = wire.EncodeReveals(f.reveals...)
	return encodeRelay(f.relay)
}

// decodeRelay is the inverse of encodeRelay.
func decodeRelay(request []byte) (*pb.RelayCommand, []wire.Reveal, error) {
	var decoded pb.LedgerRequest
	if err := decoded.UnmarshalVT(request); err != nil {
		return nil, nil, fmt.Errorf("decode relay: %w", err)
	}
	relay := decoded.Commands[0].GetRelay()
	reveals, err := wire.DecodeReveals(make([]wire.Reveal, 0, len(relay.Reveals)/minRevealBytes), relay.Reveals)
	if err != nil {
		return nil, nil, fmt.Errorf("decode reveals of ledger=%d: %w", relay.SourceLedger, err)
	}
	return relay, reveals, nil
}
