package compact_test

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/cervane/cervane/internal/base/compact"
)

func TestViewsKeepTheCapturedElements(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var array compact.SharedArray[int]
	var model []int
	var readers sync.WaitGroup
	for step := range 50_000 {
		switch choice := random.IntN(1000); {
		case choice < 5:
			view, expected := array.Capture(), slices.Clone(model)
			readers.Go(func() {
				defer view.Release()
				actual := make([]int, view.GetLength())
				for index, element := range view.ListElements() {
					actual[index] = *element
					if index%7 == 0 {
						actual[index] = *view.Get(index)
					}
				}
				if !slices.Equal(actual, expected) {
					t.Errorf("the view from step=%d differs from the array at that step", step)
				}
			})
		case choice < 6:
			model = model[:random.IntN(len(model)+1)]
			array.Truncate(int32(len(model)))
		case choice < 600 || len(model) == 0:
			model = append(model, step)
			array.Append(step)
		default:
			index := random.IntN(len(model))
			*array.Modify(int32(index)) += step
			model[index] += step
		}
	}
	readers.Wait()
}

func TestOverlappingViewsKeepTheirOwnValues(t *testing.T) {
	var slab compact.SharedSlab[int]
	index := slab.Add(1)
	first := slab.Capture()
	slab.Remove(index)
	second, third := slab.Capture(), slab.Capture()
	third.Release()
	reused := slab.Add(2)
	actual := [...]int{*first.Get(index), *second.Get(index), *slab.Get(index)}
	if expected := [...]int{1, 0, 2}; reused != index || actual != expected {
		t.Errorf("index=%d values=%v, expected %d and %v", reused, actual, index, expected)
	}
}

func measureAllocatedBytes(action func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	action()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestViewCostsOneCopyOfEachModifiedElement(t *testing.T) {
	const elementCount, stride, elementBytes = 1 << 18, 128, 64
	var array compact.SharedArray[[elementBytes]byte]
	for range elementCount {
		array.Append([elementBytes]byte{})
	}
	modifyElements := func() {
		for step := range int32(4 * elementCount / stride) {
			array.Modify(step * stride % elementCount)[0]++
		}
	}
	const modifiedBytes = elementCount / stride * elementBytes
	view := array.Capture()
	if allocatedBytes := measureAllocatedBytes(modifyElements); allocatedBytes > 2*modifiedBytes {
		t.Errorf("allocated_bytes=%d with an open view, expected at most %d", allocatedBytes, 2*modifiedBytes)
	}
	view.Release()
	array.Capture().Release()
	if allocatedBytes := measureAllocatedBytes(modifyElements); allocatedBytes > modifiedBytes/2 {
		t.Errorf("allocated_bytes=%d without an open view, expected at most %d", allocatedBytes, modifiedBytes/2)
	}
}
