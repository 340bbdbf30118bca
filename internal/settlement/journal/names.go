package journal

import (
	"hash/crc32"

	"github.com/cervane/cervane/internal/base/compact"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// NameTable holds the names of a ledger's accounts by number. It only grows, so
// a copy can be read while the original changes. The zero value is empty.
type NameTable struct {
	list compact.StringList
	// checksums covers, for each name, the names up to it.
	checksums []uint32
}

// GetCount returns the number of names.
func (t *NameTable) GetCount() uint32 { return uint32(t.list.GetCount()) }

// AddName gives name the next number.
func (t *NameTable) AddName(name string) {
	t.checksums = append(t.checksums, crc32.Update(t.getChecksum(t.GetCount())+1, checksumTable, []byte(name)))
	t.list.AppendString(name)
}

// GetName returns the name of an account, or "" if the table lacks its number.
func (t *NameTable) GetName(number uint32) string {
	if number >= t.GetCount() {
		return ""
	}
	return t.list.GetView(int32(number))
}

func (t *NameTable) getChecksum(count uint32) uint32 {
	if count == 0 {
		return 0
	}
	return t.checksums[count-1]
}

// Covers reports whether the table has the names that the batch of header uses.
// A restore from a backup can give a number to another name.
func (t *NameTable) Covers(header *Header) bool {
	return header.AccountCount <= t.GetCount() && t.getChecksum(header.AccountCount) == header.NameChecksum
}
