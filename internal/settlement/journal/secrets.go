package journal

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// FindSecrets returns, by hashlock, the secrets of the swaps in claimTimesMS, which has the ledger time of a claim of
// each. It omits one whose batch has expired. It reads each second of the journal at most once.
func (v *View) FindSecrets(claimTimesMS map[wire.Hash]int64) (map[wire.Hash][]byte, error) {
	secrets := make(map[wire.Hash][]byte, len(claimTimesMS))
	timesMS := slices.Compact(slices.Sorted(maps.Values(claimTimesMS)))
	for len(timesMS) > 0 {
		count := 1
		for count < len(timesMS) && bytes.Equal(buildTimeKey(timesMS[count]), buildTimeKey(timesMS[0])) {
			count++
		}
		err := v.visitSecrets(timesMS[:count], func(secret wire.Hash) {
			if hashlock := sha256.Sum256(secret[:]); claimTimesMS[hashlock] != 0 {
				secrets[hashlock] = bytes.Clone(secret[:])
			}
		})
		if err != nil && !errors.Is(err, machine.ErrCursorExpired) {
			return nil, err
		}
		timesMS = timesMS[count:]
	}
	return secrets, nil
}

// visitSecrets visits the secret of each leg that was claimed at one of timesMS, which is in ascending order.
func (v *View) visitSecrets(timesMS []int64, visit func(secret wire.Hash)) error {
	afterCursor, err := v.FindCursor(timesMS[0], 0)
	if err != nil {
		return err
	}
	var reader Reader
	leg := &v.renderer.leg
	err = v.history.ReadRecords(machine.StreamEvents, afterCursor, func(_ uint64, batch []byte) bool {
		reader.Reset(batch)
		position, isSelected := slices.BinarySearch(timesMS, reader.Header.TimeMS)
		for isSelected && reader.ReadRecord() {
			if reader.Kind != KindLeg {
				continue
			}
			if reader.DecodeLeg(leg); leg.State == pb.LegClaimed {
				visit(leg.Secret)
			}
		}
		return position < len(timesMS) && reader.GetError() == nil
	})
	return cmp.Or(err, reader.GetError())
}
