package columnar

import "math/bits"

// The symbols of a dictionary's index column. A number from firstIndexSymbol on is a distance from the newest entry.
const (
	symbolNewText = iota
	// symbolSuccessor is the text that followed the last one when that occurred before.
	symbolSuccessor
	symbolLastText
	firstIndexSymbol

	// These are not part of the stored format. A slot has the low slotIndexBits of an entry's index, and a tag above them.
	dictionarySlotBits, slotIndexBits = 13, 20
)

// dictionary holds the texts of one kind that a block has had so far. Entry 0 is no text.
type dictionary struct {
	indexField, sizeField column
	entries               []dictionaryEntry
	lastIndex             uint32
	lastNewText           span
	// slots lead the encoder from a hash to an entry. The tag rules out most new texts without a second cache miss, and
	// one that an earlier block has left fails the comparison.
	slots [1 << dictionarySlotBits]uint32
}

// dictionaryEntry locates a text, with the byte for its size, in the data.
type dictionaryEntry struct {
	// low and high are its first wordPair, which only the encoder sets.
	low, high              uint64
	start, size, successor uint32
}

func (d *dictionary) resetDictionary(indexField, sizeField column) {
	d.indexField, d.sizeField = indexField, sizeField
	d.entries, d.lastIndex, d.lastNewText = append(d.entries[:0], dictionaryEntry{}), 0, span{}
}

func (e *dictionaryEntry) getSpan() span { return span{start: int(e.start), size: int(e.size)} }

// codeName is codeText for a text that is likely to be repeated.
func (c *messageCodec) codeName(d *dictionary) {
	if c.isAtEnd() {
		return
	}
	var index uint32
	var low, high uint64
	if c.isDecoding {
		index = c.decodeNameIndex(d)
	} else {
		index, low, high = c.encodeNameIndex(d)
	}
	if index == 0 {
		start := c.offset
		c.codeText(d.sizeField, &d.lastNewText)
		index = uint32(len(d.entries))
		d.entries = append(d.entries, dictionaryEntry{low: low, high: high, start: uint32(start), size: uint32(c.offset - start)})
	}
	if index != d.lastIndex {
		d.entries[d.lastIndex].successor, d.lastIndex = index, index
	}
}

// encodeNameIndex returns the first wordPair of the text at the offset, and 0 if it is new. Otherwise it returns its
// entry and skips it.
func (c *messageCodec) encodeNameIndex(d *dictionary) (index uint32, low, high uint64) {
	const multiplier = 0x9e3779b97f4a7c15
	head := getPair(c.data, c.offset)
	text := span{start: c.offset, size: min(1+int(head[0]), c.size-c.offset)}
	low, high = head.loadPrefix(text.size)
	sum := low*multiplier + high*(multiplier>>1|1)
	for offset := pairBytes; offset < text.size; offset += pairBytes {
		nextLow, nextHigh := getPair(c.data, text.start+offset).loadPrefix(text.size - offset)
		sum = ((sum^nextLow)*multiplier ^ nextHigh) * multiplier
	}
	slot, entries := &d.slots[sum>>(64-dictionarySlotBits)], d.entries
	tag := uint32(sum>>32) << slotIndexBits
	if index = *slot ^ tag; index >= min(uint32(len(entries)), 1<<slotIndexBits) || entries[index].low != low ||
		entries[index].high != high || int(entries[index].size) != text.size ||
		text.size > pairBytes && getPrefixSize(c.data, text, entries[index].getSpan()) < text.size {
		*slot = tag | uint32(len(entries))%(1<<slotIndexBits)
		c.writeSymbol(d.indexField, symbolNewText)
		return 0, low, high
	}
	distance := uint64(len(entries)) - uint64(index)
	symbol := firstIndexSymbol + bits.Len64(distance)
	if index == d.lastIndex {
		symbol, distance = symbolLastText, 0
	}
	if index == entries[d.lastIndex].successor {
		symbol, distance = symbolSuccessor, 0
	}
	c.writeSymbol(d.indexField, byte(symbol))
	c.writeMantissa(distance)
	c.offset += text.size
	return index, low, high
}

// decodeNameIndex is the inverse of encodeNameIndex, and copies the entry's text to the offset.
func (c *messageCodec) decodeNameIndex(d *dictionary) uint32 {
	symbol, count := c.readSymbol(d.indexField), uint64(len(d.entries))
	if symbol == symbolNewText {
		return 0
	}
	index := count - c.readMantissa(byte(max(int(symbol)-firstIndexSymbol, 0)))
	successor, lastIndex := uint64(d.entries[d.lastIndex].successor), uint64(d.lastIndex)
	if symbol == symbolSuccessor {
		index = successor
	}
	if symbol == symbolLastText {
		index = lastIndex
	}
	if index >= count || c.offset+int(d.entries[index].size) > c.size {
		c.hasFailed = true
		return 0
	}
	text := d.entries[index].getSpan()
	c.copyEarlier(text)
	c.offset += text.size
	return uint32(index)
}
