package journal

import "hash/crc32"

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// NameTable holds the names of a ledger's accounts by number. It only grows, so
// a copy can be read while the original changes. The zero value is empty.
type NameTable struct {
	text []byte
	// ends holds the offset in text after each name.
	ends []uint32
	// checksums covers, for each name, the names up to it.
	checksums []uint32
}

// GetCount returns the number of names.
func (t *NameTable) GetCount() uint32 { return uint32(len(t.ends)) }

// AddName gives name the next number.
func (t *NameTable) AddName(name string) {
	start, checksum := len(t.text), t.getChecksum(t.GetCount())
	t.text = append(t.text, name...)
	t.ends = append(t.ends, uint32(len(t.text)))
	t.checksums = append(t.checksums, crc32.Update(checksum+1, checksumTable, t.text[start:]))
}

// GetName returns the name of an account, or "" if the table lacks its number.
func (t *NameTable) GetName(number uint32) string {
	if number >= t.GetCount() {
		return ""
	}
	var start uint32
	if number > 0 {
		start = t.ends[number-1]
	}
	return aliasString(t.text[start:t.ends[number]])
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
