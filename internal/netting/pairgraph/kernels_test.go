package pairgraph

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestFindMemberAgreesWithThePortableVersion(t *testing.T) {
	const participantCount = 5 * participantsPerWord
	random := rand.New(rand.NewPCG(1, 0))
	for range 5000 {
		members := make([]uint64, participantCount/participantsPerWord)
		for range random.IntN(20) {
			members[random.IntN(len(members))] |= 1 << random.IntN(64)
		}
		// The elements beyond the length must not be used as indexes.
		neighbors := slices.Repeat([]int32{1 << 30}, 50)[:random.IntN(40)]
		for position := range neighbors {
			neighbors[position] = random.Int32N(participantCount)
		}
		direction := Direction(random.IntN(2))
		actual, expected := findMember(neighbors, members, direction), findMemberPortably(neighbors, members, direction)
		if actual != expected {
			t.Fatalf("position=%d in neighbors=%v with members=%x, expected %d", actual, neighbors, members, expected)
		}
	}
}

func TestCopyLinesAgreesWithThePortableVersion(t *testing.T) {
	random, lines := rand.New(rand.NewPCG(1, 0)), make([]neighborLine, 100)
	for index := range lines {
		lines[index].length = random.Int32N(inlineArcCount + 2)
		for position := range lines[index].neighbors {
			lines[index].neighbors[position] = random.Int32()
		}
	}
	for range 5000 {
		visits := make([]visit, 1+random.IntN(2*lookAheadCount))
		for index := range visits {
			visits[index] = visit{participant: random.Int32N(int32(len(lines))), arcNumber: random.Int32()}
		}
		visitCount, arcCount := random.IntN(len(visits)+1), random.IntN(9)
		// Both results have a further element, which must stay 0.
		var arcs, arcEnds [2][]int32
		for index := range arcs {
			arcs[index], arcEnds[index] = make([]int32, arcCount+visitCount*inlineArcCount+1), make([]int32, visitCount+1)
		}
		actual := copyLines(lines, visits, arcs[0], arcEnds[0][:visitCount], arcCount)
		expected := copyLinesPortably(lines, visits, arcs[1], arcEnds[1][:visitCount], arcCount)
		if actual != expected || !slices.Equal(arcs[0], arcs[1]) || !slices.Equal(arcEnds[0], arcEnds[1]) {
			t.Fatalf("copied_count=%d with arcs=%v and arc_ends=%v, expected %d with %v and %v",
				actual, arcs[0], arcEnds[0], expected, arcs[1], arcEnds[1])
		}
	}
}
