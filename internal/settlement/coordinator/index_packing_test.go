package coordinator

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func TestPackedIndexValueKeepsItsEntries(t *testing.T) {
	t.Parallel()
	for cursorStep, expectedSize := range map[uint64]int{0: 385, 100: 385, 1 << 40: 1019} {
		var entries []byte
		for index := range uint64(indexValueSize / indexEntrySize) {
			entries = binary.LittleEndian.AppendUint64(entries, indexKey(index*0x9e3779b97f4a7c15).buildEntry(1000+index*cursorStep))
		}
		packed := packEntries(nil, entries)
		if len(packed) > expectedSize+1 || !bytes.Equal(unpackEntries(nil, packed), entries) || !bytes.Equal(unpackEntries(nil, entries), entries) {
			t.Errorf("cursor_step=%d: size=%d, expected about %d and equal entries from both forms", cursorStep, len(packed), expectedSize)
		}
	}
}
