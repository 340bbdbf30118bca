package history

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestLoadedTableHasTheKindsThatWereWritten(t *testing.T) {
	history := createFlushingHistory(t, vfs.NewMem())
	var expected kindSet
	history.BeginEntry(1, 1000, 0)
	for _, key := range []string{"", "\x00a", "a", "ab", "b\xff", "s1", "t", "\xff", "\xff\xff"} {
		history.Put([]byte(key), bytes.Repeat([]byte{1}, tableBlockBytes/3))
		expected.addKey([]byte(key))
	}
	requireNoError(t, history.EndEntry())
	written := history.tables[0]
	loaded, err := loadTable(written.file, written.stored)
	requireNoError(t, err)
	if written.kinds != expected || loaded.kinds != expected {
		t.Errorf("written_kinds=%x and loaded_kinds=%x, expected %x", written.kinds, loaded.kinds, expected)
	}
	if expected.mayContain([]byte("r")) {
		t.Errorf("kinds=%x may contain a key of another kind", expected)
	}
}
