package pairgraph

import "golang.org/x/sys/cpu"

func copyLines(lines []neighborLine, visits []visit, arcs, arcEnds []int32, arcCount int) int {
	if cpu.X86.HasAVX2 {
		return copyLinesAVX2(lines, visits, arcs, arcEnds, arcCount)
	}
	return copyLinesPortably(lines, visits, arcs, arcEnds, arcCount)
}

func findMember(neighbors []int32, members []uint64, direction Direction) int {
	if cpu.X86.HasAVX2 {
		return findMemberAVX2(neighbors, members, direction)
	}
	return findMemberPortably(neighbors, members, direction)
}

// copyLinesAVX2 also prefetches the line that is lookAheadCount visits ahead. ClearLedger may store a neighbor
// meanwhile. Each lies within one aligned word, so the copy has its old or its new value.
//
//go:noescape
func copyLinesAVX2(lines []neighborLine, visits []visit, arcs, arcEnds []int32, arcCount int) int

//go:noescape
func findMemberAVX2(neighbors []int32, members []uint64, direction Direction) int
