//go:build !amd64

package pairgraph

func copyLines(lines []neighborLine, visits []visit, arcs, arcEnds []int32, arcCount int) int {
	return copyLinesPortably(lines, visits, arcs, arcEnds, arcCount)
}

func findMember(neighbors []int32, members []uint64, direction Direction) int {
	return findMemberPortably(neighbors, members, direction)
}
