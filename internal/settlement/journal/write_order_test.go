package journal_test

import (
	"slices"
	"strconv"
	"testing"

	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/journal"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// orderedHistory lists the keys in the order of their writes.
type orderedHistory struct {
	*memory.History
	keys []string
}

func (h *orderedHistory) Put(key, value []byte) {
	h.keys = append(h.keys, string(key))
	h.History.Put(key, value)
}

// listWrittenKeys closes enough obligations to fill chunks of the activity and the ID index in the same entries.
func listWrittenKeys(indexesEarly bool) []string {
	const entryCount, recordCount, accountCount = 50, 4000, 6000
	history, writer, sequence := &orderedHistory{History: memory.NewHistory()}, journal.NewWriter(1), uint64(0)
	for cursor := uint64(1); cursor <= entryCount; cursor++ {
		history.BeginEntry(cursor, 0, 0)
		writer.BeginEntry(history, cursor, 0)
		writer.SetVersion(3, 3)
		for range recordCount {
			sequence++
			writer.AddObligation(&journal.ObligationChange{
				Debtor: uint32(2 * sequence % accountCount), Creditor: uint32((2*sequence + 1) % accountCount),
				Action: pb.ObligationAction_OBLIGATION_ACTION_CANCELLED,
				Obligation: journal.Obligation{
					ID: strconv.FormatUint(sequence, 10), Sequence: sequence, IsClosed: true,
				},
			})
			if indexesEarly && sequence%500 == 0 {
				writer.IndexActivity()
			}
		}
		history.Put([]byte("a write of the ledger"), []byte{1})
		writer.FinishEntry(0, 0)
	}
	return history.keys
}

func TestEarlyIndexingKeepsTheOrderOfHistoryWrites(t *testing.T) {
	expected, actual := listWrittenKeys(false), listWrittenKeys(true)
	if len(expected) < 1000 || !slices.Equal(actual, expected) {
		t.Errorf("wrote %d keys with IndexActivity and %d without, expected over 1000 in the same order",
			len(actual), len(expected))
	}
}
