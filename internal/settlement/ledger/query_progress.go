package ledger

import (
	"math/bits"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// reportLegProgress answers a pb.LegProgressQuery.
func (l *Ledger) reportLegProgress(hashlocks []byte) (notices []byte, err *pb.Error) {
	if len(hashlocks)%swap.SecretSize != 0 {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"hashlocks has %d bytes, expected a multiple of %d", len(hashlocks), swap.SecretSize)
	}
	for hashlock := range slices.Chunk(hashlocks, swap.SecretSize) {
		notice := wire.Notice{Hashlock: wire.Hash(hashlock)}
		state := l.swaps.FindSwap(&notice.Hashlock)
		if state == nil {
			for legs := l.tombstones.FindClaimedLegs(&notice.Hashlock); legs != 0; legs &= legs - 1 {
				notice.Status = wire.LegStatus{State: pb.LegClaimed, LegIndex: uint8(bits.TrailingZeros8(legs))}
				notices = wire.AppendNotice(notices, &notice)
			}
			continue
		}
		for reported := range l.swaps.ReadLegs(state) {
			if legState := reported.GetState(); legState == pb.LegLocked || legState == pb.LegClaimed {
				l.fillFlatStatus(&notice.Status, reported)
				notices = wire.AppendNotice(notices, &notice)
			}
		}
	}
	return notices, nil
}
