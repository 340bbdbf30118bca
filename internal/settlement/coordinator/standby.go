package coordinator

import (
	"math/bits"
)

// maxStandbyCycles bounds a follower's standby memory to about 70 MiB.
const maxStandbyCycles = 1 << 16

// PrepareTakeover keeps memory ready for the changes of the cycles in flight, and of as many that arrive during an
// election. It returns that number of cycles. A follower calls it between entries, because page faults were most of the
// time that a takeover needs. It changes no replicated state. See journal/decisions/shard-takeover.md.
func (m *Machine) PrepareTakeover() (cycleCount int) {
	requiredCount := min(2*m.records.slab.GetCount(), maxStandbyCycles)
	if requiredCount <= cap(m.standby[0]) {
		return cap(m.standby[0])
	}
	cycleCount = 1 << bits.Len(uint(requiredCount-1))
	for index := range m.standby {
		records := make([]Record, cycleCount)
		// The kernel maps a page at its first write.
		for position := range records {
			records[position].Sequence = 0
		}
		m.standby[index] = records[:0]
	}
	return cycleCount
}
