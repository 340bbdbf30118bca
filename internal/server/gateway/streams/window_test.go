package streams

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/settlement/journal"
)

// encodeTransferBatch returns a journal batch with a zero header and one record, whose body ends with paddingBytes.
func encodeTransferBatch(payer, payee, paddingBytes int) []byte {
	body := append([]byte{byte(payer), byte(payee)}, make([]byte, paddingBytes)...)
	batch := []byte{2, 0, 0, 0, 0, 0, 0, 0, byte(journal.KindTransfer)}
	return append(binary.AppendUvarint(batch, uint64(len(body))), body...)
}

func TestWindowFindsEveryRecordOfAParticipantWithinItsSize(t *testing.T) {
	t.Parallel()
	const accountCount, recordCount = 20, 1000
	var names journal.NameTable
	for number := range accountCount {
		names.AddName(fmt.Sprint("member-", number))
	}
	random, window := rand.New(rand.NewPCG(1, 2)), &recordWindow{}
	cursorsByAccount := make([][]uint64, accountCount)
	for cursor := uint64(1); cursor <= recordCount; cursor++ {
		payer := random.IntN(accountCount)
		payee := (payer + 1 + random.IntN(accountCount-1)) % accountCount
		window.addRecord(journalRecord{cursor: cursor, data: encodeTransferBatch(payer, payee, random.IntN(128<<10))}, &names)
		cursorsByAccount[payer], cursorsByAccount[payee] = append(cursorsByAccount[payer], cursor), append(cursorsByAccount[payee], cursor)

		account, afterCursor := random.IntN(accountCount), window.startCursor+random.Uint64N(cursor-window.startCursor)
		var actual []uint64
		for _, record := range window.findRecords(names.GetName(uint32(account)), afterCursor) {
			// Another account may share the bucket.
			if record.cursor <= afterCursor || slices.Contains(cursorsByAccount[account], record.cursor) {
				actual = append(actual, record.cursor)
			}
		}
		firstIndex, _ := slices.BinarySearch(cursorsByAccount[account], afterCursor+1)
		if expected := cursorsByAccount[account][firstIndex:]; !slices.Equal(actual, expected) {
			t.Fatalf("account=%d has cursors=%v after cursor=%d, expected %v", account, actual, afterCursor, expected)
		}
	}
	if !window.hasEvicted || window.byteCount > maxWindowBytes || len(window.links) > 2*len(window.records) {
		t.Errorf("has_evicted=%t with %d bytes and %d links of %d records, expected true, at most %d bytes and two links each",
			window.hasEvicted, window.byteCount, len(window.links), len(window.records), maxWindowBytes)
	}
}
