package compact

import (
	"math/bits"
	"unsafe"
)

const (
	// A text occupies consecutive cells within one chunk of a SharedArray of lines.
	cellBytes     = 16
	cellsPerLine  = 8
	cellsPerChunk = cellsPerLine * sharedChunkSize
	// MaxTextBytes is the length of the longest text.
	MaxTextBytes = cellsPerChunk * cellBytes
)

type textLine = [cellsPerLine * cellBytes]byte

// Text is a handle to a byte string in a SharedText. The zero value is the empty string.
type Text struct {
	// The halves of the first cell's number keep the handle at 6 bytes.
	cellLow, cellHigh, length uint16
}

func newText(cell uint32, length int) Text {
	return Text{cellLow: uint16(cell), cellHigh: uint16(cell >> 16), length: uint16(length)}
}

// GetLength returns the number of bytes.
func (t Text) GetLength() int { return int(t.length) }

func (t Text) getCell() uint32 { return uint32(t.cellHigh)<<16 | uint32(t.cellLow) }

func (t Text) getLineIndex() int32 { return int32(t.getCell() / cellsPerLine) }

// sliceLine avoids indexing line, whose nil check would be a cache miss.
func (t Text) sliceLine(line *textLine) []byte {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(line), t.getCell()%cellsPerLine*cellBytes)), t.length)
}

// getCellCount rounds a long text up to a power of two, so that few sizes of block exist.
func (t Text) getCellCount() uint32 {
	cellCount := (uint32(t.length) + cellBytes - 1) / cellBytes
	if cellCount > cellsPerLine {
		return 1 << bits.Len32(cellCount-1)
	}
	return cellCount
}

// SharedText stores byte strings without a pointer for each, and can be captured
// as a SharedArray can. Blocks are recycled by size. The zero value is empty.
type SharedText struct {
	lines SharedArray[textLine]
	// freeCells is indexed by a block's cell count.
	freeCells [][]uint32
	nextCell  uint32
}

// Allocate returns a text of length bytes, from 1 to MaxTextBytes, and its
// content, which the caller fills before the next Capture.
func (s *SharedText) Allocate(length int) (Text, []byte) {
	text := newText(s.allocateBlock(newText(0, length).getCellCount()), length)
	return text, text.sliceLine(s.lines.Modify(text.getLineIndex()))
}

func (s *SharedText) allocateBlock(cellCount uint32) (cell uint32) {
	if s.freeCells == nil {
		s.freeCells = make([][]uint32, cellsPerChunk+1)
	}
	if free := s.freeCells[cellCount]; len(free) > 0 {
		s.freeCells[cellCount] = free[:len(free)-1]
		return free[len(free)-1]
	}
	if end := uint32(s.lines.length) * cellsPerLine; s.nextCell+cellCount > end {
		s.lines.appendChunk()
		s.nextCell = end
	}
	s.nextCell += cellCount
	return s.nextCell - cellCount
}

// PrefetchFree is SharedSlab.PrefetchFree for texts of length bytes.
func (s *SharedText) PrefetchFree(prefetcher *Prefetcher, length, count int) {
	if length > 0 && length <= MaxTextBytes && s.freeCells != nil {
		for _, cell := range getReused(s.freeCells[newText(0, length).getCellCount()], count) {
			PrefetchEnds(prefetcher, s.Get(newText(cell, length)))
		}
	}
}

// AddString stores a copy of a non-empty value.
func (s *SharedText) AddString(value string) Text {
	text, content := s.Allocate(len(value))
	copy(content, value)
	return text
}

// Get returns the content of text for reading. It is valid until Remove.
func (s *SharedText) Get(text Text) []byte {
	if text.length == 0 {
		return nil
	}
	return text.sliceLine(s.lines.Get(text.getLineIndex()))
}

// Remove frees text, which may be empty.
func (s *SharedText) Remove(text Text) {
	if cellCount := text.getCellCount(); cellCount > 0 {
		s.freeCells[cellCount] = append(s.freeCells[cellCount], text.getCell())
	}
}

// Capture returns the present texts.
func (s *SharedText) Capture() TextView { return TextView{s.lines.Capture()} }

// TextView is the immutable state of a SharedText at one moment.
type TextView struct{ lines *View[textLine] }

// Get returns the content of text. It is valid until Release.
func (v TextView) Get(text Text) []byte {
	if text.length == 0 {
		return nil
	}
	return text.sliceLine(v.lines.Get(text.getLineIndex()))
}

// Release is View.Release.
func (v TextView) Release() { v.lines.Release() }

// AliasString returns content as a string, which is valid while content does not change.
func AliasString(content []byte) string {
	return unsafe.String(unsafe.SliceData(content), len(content))
}
