package journal

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func getHashlockTerm(hashlock *wire.Hash) uint64 {
	return binary.BigEndian.Uint64(hashlock[:]) >> (64 - hashTermBits)
}

// CaptureRelayed prepares a search for a swap that a relay has claimed, perhaps without its coordinator,
// or whose leg 0 has been claimed on this ledger.
// The result runs on a view of the same moment, and returns the swap's submission ID or "".
func (w *Writer) CaptureRelayed(hashlock wire.Hash) func(*View) (submissionID string, err error) {
	candidates := w.relayed.captureBucket(getHashlockTerm(&hashlock))
	return func(v *View) (submissionID string, readErr error) {
		leg := &v.renderer.leg
		matchRecord := func(reader *Reader) bool {
			if reader.Kind != KindLeg {
				return true
			}
			reader.DecodeLeg(leg)
			if leg.State == pb.LegClaimed && sha256.Sum256(leg.Secret[:]) == hashlock {
				submissionID = string(leg.Submission.appendText(nil))
			}
			return submissionID == ""
		}
		err := candidates.visitCursors(v.history, 0, func(cursor uint64) bool {
			readErr = v.searchBatch(cursor, matchRecord)
			return readErr == nil && submissionID == ""
		})
		return submissionID, cmp.Or(err, readErr)
	}
}
