package pairgraph

// The two innermost loops of a search have versions with vector instructions. These are the portable ones.

// copyLinesPortably expands up to len(arcEnds) of visits, and stops at one whose neighbors do not fit in its line. It
// appends the neighbors at arcs[arcCount:], which has room for whole lines, and returns the number of expanded visits.
func copyLinesPortably(lines []neighborLine, visits []visit, arcs, arcEnds []int32, arcCount int) int {
	for index := range arcEnds {
		line := &lines[visits[index].participant]
		if line.length > inlineArcCount {
			return index
		}
		line.copyNeighbors((*[inlineArcCount]int32)(arcs[arcCount:]))
		arcCount += int(line.length)
		arcEnds[index] = int32(arcCount)
	}
	return len(arcEnds)
}

// findMemberPortably returns the position of the first of neighbors that is in the tree of direction, or their count.
func findMemberPortably(neighbors []int32, members []uint64, direction Direction) int {
	bit := uint64(1) << (direction & 1)
	for position, neighbor := range neighbors {
		if wordIndex, shift := getBitPosition(neighbor); members[wordIndex]>>(shift&63)&bit != 0 {
			return position
		}
	}
	return len(neighbors)
}
