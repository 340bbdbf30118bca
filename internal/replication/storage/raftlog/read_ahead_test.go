package raftlog

import (
	"errors"
	"math"
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
)

func TestReadAheadCachesOnlyItsWindow(t *testing.T) {
	log, model := openLog(t, createDirectory(t), 0, 0), raft.NewMemoryStorage()
	const entryBytes = cacheBytes / 8
	for index := uint64(1); index < 20; index += 2 {
		entries := createEntries(index, 2, 1, entryBytes)
		requireNoError(t, errors.Join(log.Save(nil, entries), model.Append(entries)))
	}
	steps := []struct {
		afterIndex uint64
		expected   []int
	}{
		{afterIndex: 0, expected: []int{1, 2, 3}},
		{afterIndex: 2, expected: []int{3, 4, 5}},
		{afterIndex: 19, expected: []int{3, 4, 5}},
		{afterIndex: 5, expected: []int{6, 7, 8}},
	}
	for _, step := range steps {
		requireNoError(t, log.ReadAhead(step.afterIndex, 3*entryBytes))
		var cachedIndexes []int
		for position := range log.index.uncachedCount {
			if log.index.cached[uint64(position+1)] != nil {
				cachedIndexes = append(cachedIndexes, position+1)
			}
		}
		if !slices.Equal(cachedIndexes, step.expected) {
			t.Errorf("after_index=%d left %v cached, expected %v", step.afterIndex, cachedIndexes, step.expected)
		}
		requireSameEntries(t, log, model, math.MaxUint64)
	}

	replacements := createEntries(7, 1, 2, 10)
	requireNoError(t, errors.Join(log.Save(nil, replacements), model.Append(replacements)))
	requireSameEntries(t, log, model, math.MaxUint64)
}
