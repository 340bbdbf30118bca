package compact_test

import (
	"math/rand/v2"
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
				for index := range view.GetLength() {
					actual[index] = *view.Get(index)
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

func TestChunkIsCopiedOnlyWhileViewIsOpen(t *testing.T) {
	var slab compact.SharedSlab[int]
	index := slab.Add(1)
	original := slab.Get(index)
	slab.Capture().Release()
	if slab.Modify(index) != original {
		t.Error("Modify copied a chunk whose view was released")
	}
	view := slab.Capture()
	slab.Remove(index)
	if reused := slab.Add(2); reused != index || *slab.Get(index) != 2 || *view.Get(index) != 1 {
		t.Errorf("index=%d slab=%d view=%d, expected %d, 2 and 1", reused, *slab.Get(index), *view.Get(index), index)
	}
}
