package journal

import (
	"github.com/cervane/cervane/internal/base/flat"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// CopyWithoutPosts returns batch without the records of its posts. A malformed part stays, for its reader to report.
func CopyWithoutPosts(batch []byte) (copied []byte) {
	var reader Reader
	reader.Reset(batch)
	keptStart := 0
	for d := &reader.records; d.HasMore(); {
		start := d.Offset
		kind, body := Kind(d.ReadUint8()), flat.Decoder{Data: d.ReadBytes()}
		// The parties precede the action.
		_, _ = body.ReadUint(), body.ReadUint()
		if kind == KindObligation && pb.ObligationAction(body.ReadUint8()&actionMask) == pb.ObligationAction_OBLIGATION_ACTION_POSTED {
			copied, keptStart = append(copied, batch[keptStart:start]...), d.Offset
		}
	}
	return append(copied, batch[keptStart:]...)
}
