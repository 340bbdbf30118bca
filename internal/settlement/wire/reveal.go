package wire

import (
	"encoding/binary"

	"github.com/cervane/cervane/internal/base/flat"
)

// Reveal is a secret that one ledger relays to another.
type Reveal struct {
	// Secret is a hashlock if IsLockReport.
	Secret Hash
	// TimeMS is on the source ledger's clock.
	TimeMS int64
	// HashlockPrefix lets the destination skip a swap that has ended without hashing its secret.
	HashlockPrefix uint32
	// IsLockReport tells that a swap reached its first timeout on the source
	// with every leg there locked and no refusal marker.
	IsLockReport bool
}

// GetHashlockPrefix returns the value of Reveal.HashlockPrefix.
func GetHashlockPrefix(hashlock *Hash) uint32 { return binary.LittleEndian.Uint32(hashlock[:]) }

// EncodeReveals returns the content of pb.RelayCommand.reveals. It is shortest if reveals are in time order.
func EncodeReveals(reveals ...Reveal) []byte {
	const usualBytes = len(Hash{}) + 4 + 2
	encoded, previousMS := make([]byte, 0, usualBytes*len(reveals)), int64(0)
	for index := range reveals {
		source := &reveals[index]
		encoded = binary.LittleEndian.AppendUint32(append(encoded, source.Secret[:]...), source.HashlockPrefix)
		encoded = appendInt(encoded, (source.TimeMS-previousMS)<<1|int64(flat.SelectFlag(source.IsLockReport, 1)))
		previousMS = source.TimeMS
	}
	return encoded
}

// DecodeReveals appends to reveals what EncodeReveals has encoded.
func DecodeReveals(reveals []Reveal, encoded []byte) ([]Reveal, error) {
	d := newFieldDecoder(encoded)
	for decoded := (Reveal{}); d.HasMore(); reveals = append(reveals, decoded) {
		d.readHash(&decoded.Secret)
		if prefix := d.ReadFixed(4); prefix != nil {
			decoded.HashlockPrefix = binary.LittleEndian.Uint32(prefix)
		}
		packed := d.ReadInt()
		decoded.TimeMS, decoded.IsLockReport = decoded.TimeMS+packed>>1, packed&1 != 0
	}
	return reveals, d.GetError()
}
