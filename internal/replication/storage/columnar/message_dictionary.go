package columnar

import "encoding/binary"

// The symbols of a dictionary's index column. A number from firstIndexSymbol on is a distance from the newest entry.
const (
	symbolNewText = iota
	// symbolSuccessor is the text that followed the last one when that occurred before.
	symbolSuccessor
	symbolLastText
	firstIndexSymbol

	// dictionarySlotBits is not part of the stored format.
	dictionarySlotBits = 13
)

// dictionary holds the texts of one kind that a block has had so far. Entry 0 is no text.
type dictionary struct {
	indexField, sizeField column
	entries               []dictionaryEntry
	lastIndex             uint32
	lastNewText           []byte
	// slots lead the encoder from a hash to an entry. One that an earlier block has left fails the comparison.
	slots [1 << dictionarySlotBits]uint32
}

// dictionaryEntry locates a text, with the byte for its size, in the data.
type dictionaryEntry struct {
	start, end, successor uint32
}

func (d *dictionary) resetDictionary(indexField, sizeField column) {
	d.indexField, d.sizeField = indexField, sizeField
	d.entries, d.lastIndex, d.lastNewText = append(d.entries[:0], dictionaryEntry{}), 0, nil
}

func (d *dictionary) getSlot(text []byte) *uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	var hash uint64
	for ; len(text) > wordBytes; text = text[wordBytes:] {
		hash = (hash ^ binary.LittleEndian.Uint64(text)) * multiplier
	}
	var word uint64
	if cap(text) >= wordBytes {
		word = binary.LittleEndian.Uint64(text[:wordBytes]) & (1<<uint(8*len(text)) - 1)
	}
	return &d.slots[(hash^word)*multiplier>>(64-dictionarySlotBits)]
}

// codeName is codeText for a text that is likely to be repeated.
func (c *messageCodec) codeName(d *dictionary) {
	if c.offset >= c.size {
		return
	}
	var index uint32
	if c.isDecoding {
		index = c.decodeNameIndex(d)
	} else {
		index = c.encodeNameIndex(d)
	}
	if index == 0 {
		start := c.offset
		c.codeText(d.sizeField, &d.lastNewText)
		index = uint32(len(d.entries))
		d.entries = append(d.entries, dictionaryEntry{start: uint32(start), end: uint32(c.offset)})
	} else {
		c.offset += int(d.entries[index].end - d.entries[index].start)
	}
	if index != d.lastIndex {
		d.entries[d.lastIndex].successor, d.lastIndex = index, index
	}
}

// encodeNameIndex returns the entry of the text at the offset, or 0 if it is new.
func (c *messageCodec) encodeNameIndex(d *dictionary) uint32 {
	text := c.data[c.offset:c.getEnd(1+uint64(c.data[c.offset]))]
	slot, count := d.getSlot(text), uint32(len(d.entries))
	switch index := *slot; {
	case index >= count || string(c.data[d.entries[index].start:d.entries[index].end]) != string(text):
		*slot = count
		c.writeSymbol(d.indexField, symbolNewText)
		return 0
	case index == d.entries[d.lastIndex].successor:
		c.writeSymbol(d.indexField, symbolSuccessor)
	case index == d.lastIndex:
		c.writeSymbol(d.indexField, symbolLastText)
	default:
		c.writeNumber(d.indexField, uint64(count-index), firstIndexSymbol)
	}
	return *slot
}

// decodeNameIndex is the inverse of encodeNameIndex, and copies the entry's text to the offset.
func (c *messageCodec) decodeNameIndex(d *dictionary) uint32 {
	index, count := uint64(d.lastIndex), uint64(len(d.entries))
	switch symbol := c.readSymbol(d.indexField); symbol {
	case symbolNewText:
		return 0
	case symbolSuccessor:
		index = uint64(d.entries[d.lastIndex].successor)
	case symbolLastText:
	default:
		index = count - c.readNumber(symbol-firstIndexSymbol)
	}
	if index < count {
		text := c.data[d.entries[index].start:d.entries[index].end]
		if copy(c.data[c.offset:c.size], text) == len(text) {
			return uint32(index)
		}
	}
	c.hasFailed = true
	return 0
}
