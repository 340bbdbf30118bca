package history

import (
	"sync"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
)

func TestScreenPassesEveryEarlierIDDuringFlushesAndMerges(t *testing.T) {
	const entryCount, idsPerEntry = 40, 301
	history, _ := openIDHistory(t, 250, false)
	keys := make([]machine.IDKey, (entryCount+1)*idsPerEntry)
	for number := range keys {
		keys[number] = getNumberedIDKey(number)
	}
	mayBeUsed, wrongCount := make([]bool, len(keys)), 0
	for entry := range entryCount {
		history.BeginEntry(uint64(entry+1), 1, 0)
		var screening sync.WaitGroup
		screening.Go(func() { history.ScreenIDs(keys, mayBeUsed) })
		for _, key := range keys[entry*idsPerEntry:][:idsPerEntry] {
			history.PutID(key, machine.IDRecord{})
		}
		screening.Wait()
		if err := history.EndEntry(); err != nil {
			t.Fatal(err)
		}
		for number, isPassed := range mayBeUsed {
			if number < entry*idsPerEntry && !isPassed {
				t.Fatalf("entry=%d misses number=%d, which an earlier entry has stored", entry, number)
			} else if number >= (entry+1)*idsPerEntry && isPassed {
				wrongCount++
			}
		}
	}
	if limit := entryCount * len(keys) / 200; wrongCount > limit {
		t.Errorf("%d unused IDs passed, expected at most %d", wrongCount, limit)
	}
}
