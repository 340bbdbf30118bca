package coordinator

import (
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
)

func TestFirstSecretsEqualThoseDrawnAlone(t *testing.T) {
	m, sequence := NewMachine(1), uint64(0)
	for entryIndex, cycleCount := range []int{1, 3 * secretBlockSize, 5, 5} {
		entry := &machine.Entry{Index: uint64(entryIndex + 1), Entropy: [32]byte{byte(entryIndex)}}
		m.Apply(entry, nil)
		m.entry = entry
		for range cycleCount {
			sequence++
			actual, expected := Record{sequence: sequence}, Record{sequence: sequence}
			m.drawFirstSecret(&actual)
			m.drawSecret(&expected)
			if actual.secret != expected.secret || actual.terms != expected.terms {
				t.Fatalf("sequence=%d has secret=%x, expected %x", sequence, actual.secret, expected.secret)
			}
		}
	}
}
