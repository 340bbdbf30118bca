package extsort_test

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/extsort"
	"github.com/cervane/cervane/internal/base/require"
)

func newSorter(t *testing.T, maxRunBytes int, directory string) *extsort.Sorter {
	sorter := extsort.NewSorter(maxRunBytes, func() (extsort.File, error) { return extsort.CreateFile(directory) })
	t.Cleanup(sorter.Close)
	return sorter
}

func TestSortIsStableForEveryRunSize(t *testing.T) {
	t.Parallel()
	type record struct {
		key  extsort.Key
		text string
	}
	for _, maxRunBytes := range []int{1, 1000, 1 << 20} {
		sorter, random := newSorter(t, maxRunBytes, t.TempDir()), rand.New(rand.NewPCG(1, 2))
		var expected, actual []record
		for index := range 500 {
			added := record{extsort.Key{High: random.Uint64N(5), Low: random.Uint64N(5)}, fmt.Sprint(index)}
			sorter.AddRecord(added.key, []byte(added.text))
			expected = append(expected, added)
		}
		slices.SortStableFunc(expected, func(left, right record) int {
			return cmp.Or(cmp.Compare(left.key.High, right.key.High), cmp.Compare(left.key.Low, right.key.Low))
		})
		require.NoError(t, sorter.VisitSorted(func(key extsort.Key, content []byte) error {
			actual = append(actual, record{key, string(content)})
			return nil
		}))
		if !slices.Equal(actual, expected) {
			t.Errorf("maxRunBytes=%d: records=%v, expected %v", maxRunBytes, actual, expected)
		}
	}
}

func TestFailedRunFailsTheSort(t *testing.T) {
	t.Parallel()
	sorter := newSorter(t, 1, filepath.Join(t.TempDir(), "missing"))
	sorter.AddRecord(extsort.Key{}, []byte("record"))
	if err := sorter.VisitSorted(func(extsort.Key, []byte) error { return nil }); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("VisitSorted returned %v, expected %v", err, fs.ErrNotExist)
	}
}
