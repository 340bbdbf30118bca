package coordinator

import (
	"math/bits"

	"github.com/cervane/cervane/internal/base/compact"
)

// maxStandbyCycles bounds a follower's standby memory to about 70 MiB.
const maxStandbyCycles = 1 << 16

// standbyMemory is zeroed memory for a future Driver. Page faults were most of the time that it takes to build one.
// See journal/decisions/shard-takeover.md.
type standbyMemory struct {
	slots   compact.Table[cycle]
	changes [2][]Record
}

// PrepareTakeover keeps memory ready for the cycles in flight, and for as many that arrive during an election.
// A follower calls it between entries. It changes no replicated state.
func (m *Machine) PrepareTakeover() {
	standby := &m.standby
	readyCount := cap(standby.changes[0])
	requiredCount := min(2*m.records.slab.GetCount(), maxStandbyCycles)
	if requiredCount <= readyCount {
		return
	}
	count := 1 << bits.Len(uint(requiredCount-1))
	// The kernel maps a page at its first write.
	for slot := readyCount; slot < count; slot++ {
		standby.slots.Extend(int32(slot)).sequence = 0
	}
	for index := range standby.changes {
		records := make([]Record, count)
		for position := range records {
			records[position].sequence = 0
		}
		standby.changes[index] = records[:0]
	}
}
