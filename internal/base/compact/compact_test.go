package compact_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/compact"
)

func TestSlabReusesRemovedIndexes(t *testing.T) {
	var slab compact.Slab[int]
	for value := range 3000 {
		slab.Add(value)
	}
	slab.Remove(1500)
	if removed, count := *slab.Get(1500), slab.GetCount(); removed != 0 || count != 2999 {
		t.Errorf("after Remove: element=%d count=%d, expected 0 and 2999", removed, count)
	}
	if index := slab.Add(-1); index != 1500 || *slab.Get(2999) != 2999 {
		t.Errorf("Add returned index=%d with element 2999=%d, expected 1500 and 2999", index, *slab.Get(2999))
	}
}

func TestArenaListsMatchSlices(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var arena compact.Arena[int]
	lists, models := make([]compact.List, 50), make([][]int, 50)
	for step := range 5000 {
		// The lengths range from 0 to beyond a shared chunk.
		index, length := random.IntN(len(lists)), random.IntN(1<<random.IntN(17))
		elements := arena.Resize(&lists[index], length)
		models[index] = models[index][:min(length, len(models[index]))]
		for position := len(models[index]); position < length; position++ {
			elements[position] = step
			models[index] = append(models[index], step)
		}
		if other := random.IntN(len(lists)); !slices.Equal(arena.Get(lists[other]), models[other]) {
			t.Fatalf("step=%d: list %d differs from its model", step, other)
		}
	}
}

func TestHashIndexOrderIsIndependentOfHash(t *testing.T) {
	const keyCount, elementCount = 40, 2000
	hashes := [2]func(int32) uint64{
		func(index int32) uint64 { return uint64(index % keyCount) },
		func(index int32) uint64 { return ^uint64(index % keyCount * 23) },
	}
	random := rand.New(rand.NewPCG(3, 4))
	var indexes [2]compact.HashIndex
	isPresent := make([]bool, elementCount)
	for step := range 10_000 {
		element := random.Int32N(elementCount)
		var found [2][]int32
		for variant, hash := range hashes {
			if isPresent[element] {
				indexes[variant].Remove(hash(element), element)
			} else {
				indexes[variant].Insert(hash(element), element)
			}
			found[variant] = slices.Collect(indexes[variant].Find(hash(element)))
		}
		isPresent[element] = !isPresent[element]
		var expected []int32
		for candidate := element % keyCount; candidate < elementCount; candidate += keyCount {
			if isPresent[candidate] {
				expected = append(expected, candidate)
			}
		}
		if !slices.Equal(found[0], found[1]) || !slices.Equal(slices.Sorted(slices.Values(found[0])), expected) {
			t.Fatalf("step=%d: Find returned %v and %v, expected one order of %v", step, found[0], found[1], expected)
		}
	}
}

func TestQueueKeepsOrderWhileItGrows(t *testing.T) {
	var queue compact.Queue[int]
	expected := 0
	for value := range 1000 {
		queue.Push(value)
		if value%3 == 0 {
			if actual := queue.Pop(); actual != expected {
				t.Fatalf("Pop() = %d, expected %d", actual, expected)
			}
			expected++
		}
	}
	if queue.Peek() != expected || queue.GetLength() != 1000-expected {
		t.Errorf("front=%d length=%d, expected %d and %d", queue.Peek(), queue.GetLength(), expected, 1000-expected)
	}
}
