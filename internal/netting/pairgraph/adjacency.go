package pairgraph

import (
	"sync/atomic"

	"github.com/cervane/cervane/internal/base/compact"
)

// inlineArcCount fills a cache line, so that a search reads one line for most participants.
const inlineArcCount = 15

type neighborLine struct {
	length int32
	// neighbors is unused if length exceeds inlineArcCount.
	neighbors [inlineArcCount]int32
}

// copyNeighbors copies the whole line, so that no branch depends on its length.
func (l *neighborLine) copyNeighbors(target *[inlineArcCount]int32) {
	for start := 0; start < inlineArcCount-2; start += 3 {
		target[start] = atomic.LoadInt32(&l.neighbors[start])
		target[start+1] = atomic.LoadInt32(&l.neighbors[start+1])
		target[start+2] = atomic.LoadInt32(&l.neighbors[start+2])
	}
}

// adjacency holds the arcs of one direction. The neighbors are apart from the ledgers,
// which few scans read. The arc of an emptied pair leads back to its owner.
type adjacency struct {
	lines []neighborLine
	// traits is a bit table.
	traits []uint64
	// lists holds the ledgers of each participant's arcs, and the neighbors that do not fit in its line.
	lists     []arcLists
	neighbors compact.Arena[int32]
	ledgers   compact.Arena[uint64]
}

type arcLists struct {
	neighbors, ledgers compact.List
}

func (a *adjacency) addParticipant() {
	if len(a.lines)%participantsPerWord == 0 {
		a.traits = append(a.traits, 0)
	}
	a.lines, a.lists = append(a.lines, neighborLine{}), append(a.lists, arcLists{})
}

func (a *adjacency) getNeighbors(owner int32) []int32 {
	if line := &a.lines[owner]; line.length <= inlineArcCount {
		return line.neighbors[:line.length]
	}
	return a.neighbors.Get(a.lists[owner].neighbors)
}

func (a *adjacency) getLedgers(owner int32) []uint64 {
	return a.ledgers.Get(a.lists[owner].ledgers)
}

// resizeArcs changes the number of the arcs of owner. Added arcs have arbitrary values.
func (a *adjacency) resizeArcs(owner int32, length int) {
	line, lists := &a.lines[owner], &a.lists[owner]
	a.ledgers.Resize(&lists.ledgers, length)
	switch wasInline := line.length <= inlineArcCount; {
	case length > inlineArcCount && wasInline:
		copy(a.neighbors.Resize(&lists.neighbors, length), line.neighbors[:])
	case length > inlineArcCount:
		a.neighbors.Resize(&lists.neighbors, length)
	case !wasInline:
		copy(line.neighbors[:], a.neighbors.Get(lists.neighbors))
		a.neighbors.Resize(&lists.neighbors, 0)
	}
	// A needless write would remove the word from every worker's cache.
	if wordIndex, shift := getBitPosition(owner); (length > 0) != (line.length > 0) {
		a.traits[wordIndex] ^= traitHasArcs << shift
	}
	line.length = int32(length)
}
