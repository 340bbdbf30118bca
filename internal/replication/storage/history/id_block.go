package history

import (
	"encoding/binary"
	"math/bits"

	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/replication/storage/disk"
)

const (
	idFieldCount = 7
	wordBytes    = 8
	// maxIDBlockBytes covers a frame of either format, and the word that the last field's load reads.
	maxIDBlockBytes = disk.FrameOverhead + idFieldCount*(1+binary.MaxVarintLen64) + idBlockEntries*idEntryBytes + wordBytes
)

// idFields are those of an idEntry, in their stored order.
type idFields [idFieldCount]uint64

func (e *idEntry) listFields() idFields {
	return idFields{
		e.key.high, e.key.low, e.digest, e.cursorAndVerdict & (1<<verdictBits - 1), e.cursorAndVerdict >> verdictBits,
		uint64(e.detail), uint64(e.second),
	}
}

// idLayout describes the entries of one block: each field is its difference from a base, in a fixed number of bytes.
// The entries of a run have close cursors and times, and those of a block close keys, so that 26 bytes usually suffice.
type idLayout struct {
	bases  idFields
	widths [idFieldCount]int
}

// fullIDLayout is that of every block of plainIDRunFormat.
var fullIDLayout = idLayout{widths: [idFieldCount]int{8, 8, 8, 2, 6, 4, 4}}

// computeIDLayout returns the shortest layout for entries, which must not be empty.
func computeIDLayout(entries []idFields) (layout idLayout) {
	for field := range idFieldCount {
		least, greatest := entries[0][field], entries[0][field]
		for index := range entries {
			least, greatest = min(least, entries[index][field]), max(greatest, entries[index][field])
		}
		if layout.widths[field] = (bits.Len64(greatest-least) + 7) / 8; layout.widths[field] < wordBytes {
			layout.bases[field] = least
		}
	}
	return layout
}

func (l *idLayout) getEntryBytes() (byteCount int) {
	for _, width := range &l.widths {
		byteCount += width
	}
	return byteCount
}

// appendHeader starts a block of packedIDRunFormat.
func (l *idLayout) appendHeader(block []byte) []byte {
	for field, width := range &l.widths {
		block = binary.AppendUvarint(append(block, byte(width)), l.bases[field])
	}
	return block
}

func (l *idLayout) appendEntries(block []byte, entries []idFields) []byte {
	for index := range entries {
		for field, value := range &entries[index] {
			block = binary.LittleEndian.AppendUint64(block, value-l.bases[field])[:len(block)+l.widths[field]]
		}
	}
	return block
}

// idBlock is a parsed block of used IDs.
type idBlock struct {
	idLayout
	entryBytes, entryCount int
	// entries has the capacity for a load of one word at any offset.
	entries []byte
}

// parsePayload takes the payload of a frame that holds entryCount entries.
func (b *idBlock) parsePayload(payload []byte, entryCount int, isPacked bool) error {
	b.idLayout, b.entryCount = fullIDLayout, entryCount
	decoder := flat.Decoder{Data: payload}
	for field := 0; isPacked && field < idFieldCount; field++ {
		b.widths[field], b.bases[field] = min(int(decoder.ReadUint8()), wordBytes), decoder.ReadUint()
	}
	b.entryBytes = b.getEntryBytes()
	b.entries = decoder.ReadFixed(uint64(entryCount * b.entryBytes))
	if decoder.IsMalformed() || decoder.HasMore() {
		return disk.NewDecodingError("block of used IDs has size=%d for entry_count=%d and entry_bytes=%d",
			len(payload), entryCount, b.entryBytes)
	}
	b.entries = payload[len(payload)-len(b.entries):]
	if cap(b.entries)-len(b.entries) < wordBytes {
		b.entries = append(make([]byte, 0, len(b.entries)+wordBytes), b.entries...)
	}
	return nil
}

func (b *idBlock) decodeEntry(index int, target *idEntry) {
	var fields idFields
	offset := index * b.entryBytes
	for field, width := range &b.widths {
		word := binary.LittleEndian.Uint64(b.entries[offset : offset+wordBytes])
		fields[field] = b.bases[field] + word&(1<<uint(8*width)-1)
		offset += width
	}
	target.key, target.digest = idKey{high: fields[0], low: fields[1]}, fields[2]
	target.cursorAndVerdict = fields[4]<<verdictBits | fields[3]
	target.detail, target.second = uint32(fields[5]), uint32(fields[6])
}
