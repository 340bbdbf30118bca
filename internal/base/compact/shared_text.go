package compact

import (
	"math/bits"
	"sync/atomic"
	"unsafe"
	"weak"
)

const (
	// A text occupies consecutive cells within one chunk.
	cellBytes     = 16
	cellsPerChunk = 8192
	// A text of more than maxExactCellCount cells is rounded up to a power of two, so that few sizes of block exist.
	maxExactCellCount = 8
	// MaxTextBytes is the length of the longest text.
	MaxTextBytes = 1024 * cellBytes
	// Each reclaimInterval removals free up to maxReclaimedCount texts that no view can read any more.
	reclaimInterval   = 16
	maxReclaimedCount = 1024
)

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

func (t Text) getCellCount() uint32 {
	cellCount := (uint32(t.length) + cellBytes - 1) / cellBytes
	if cellCount > maxExactCellCount {
		return 1 << bits.Len32(cellCount-1)
	}
	return cellCount
}

// textChunks has the first byte of each chunk. It is only appended to, so views share it.
type textChunks []*byte

func (c textChunks) getContent(text Text) []byte {
	if text.length == 0 {
		return nil
	}
	cell := text.getCell()
	start := unsafe.Add(unsafe.Pointer(c[cell/cellsPerChunk]), cell%cellsPerChunk*cellBytes)
	return unsafe.Slice((*byte)(start), text.length)
}

// SharedText stores immutable byte strings without a pointer for each, and can be captured in constant time. Blocks
// are recycled by size, once every view that can read them has been released. The zero value is empty.
type SharedText struct {
	chunks textChunks
	// freeCells is indexed by a block's cell count.
	freeCells [][]uint32
	nextCell  uint32
	// captures starts with the oldest view that may be open.
	captures Queue[textCapture]
	// retired has the texts that were removed while a view may have been open. It has had retiredCount in all.
	retired      Queue[Text]
	retiredCount int
}

type textCapture struct {
	// token is weak so that a view that is dropped without Release ends at the next garbage collection.
	token weak.Pointer[viewToken]
	// retiredCount texts had been removed before the capture.
	retiredCount int
}

// viewToken is too large to share its allocation with other objects, which would keep it reachable.
type viewToken struct {
	isReleased atomic.Bool
	_          [16]byte
}

// Allocate returns a text of length bytes, from 1 to MaxTextBytes, and its
// content, which the caller fills before the next Capture.
func (s *SharedText) Allocate(length int) (Text, []byte) {
	text := newText(s.allocateBlock(newText(0, length).getCellCount()), length)
	return text, s.Get(text)
}

func (s *SharedText) allocateBlock(cellCount uint32) (cell uint32) {
	if s.freeCells == nil {
		s.freeCells = make([][]uint32, MaxTextBytes/cellBytes+1)
	}
	if free := s.freeCells[cellCount]; len(free) > 0 {
		s.freeCells[cellCount] = free[:len(free)-1]
		return free[len(free)-1]
	}
	if end := uint32(len(s.chunks)) * cellsPerChunk; s.nextCell+cellCount > end {
		s.chunks = append(s.chunks, &make([]byte, cellsPerChunk*cellBytes)[0])
		s.nextCell = end
	}
	s.nextCell += cellCount
	return s.nextCell - cellCount
}

// PrefetchReused is SharedSlab.PrefetchReused for texts of length bytes, from 1 to MaxTextBytes.
func (s *SharedText) PrefetchReused(prefetcher *Prefetcher, length, skippedCount int) {
	if s.freeCells == nil {
		return
	}
	cellCount := newText(0, length).getCellCount()
	if free := s.freeCells[cellCount]; len(free) > skippedCount {
		PrefetchEnds(prefetcher, s.Get(newText(free[len(free)-1-skippedCount], length)))
	} else if cell := s.nextCell + uint32(skippedCount)*cellCount; cell < uint32(len(s.chunks))*cellsPerChunk {
		Prefetch(prefetcher, &s.Get(newText(cell, 1))[0])
	}
}

// AddString stores a copy of a non-empty value.
func (s *SharedText) AddString(value string) Text {
	text, content := s.Allocate(len(value))
	copy(content, value)
	return text
}

// Get returns the content of text for reading. It is valid until Remove.
func (s *SharedText) Get(text Text) []byte { return s.chunks.getContent(text) }

// Remove frees text, which may be empty.
func (s *SharedText) Remove(text Text) {
	if s.captures.GetLength() == 0 && s.retired.GetLength() == 0 {
		s.freeBlock(text)
		return
	}
	s.retired.Push(text)
	s.retiredCount++
	if s.retiredCount%reclaimInterval == 0 {
		s.reclaimBlocks()
	}
}

func (s *SharedText) freeBlock(text Text) {
	if cellCount := text.getCellCount(); cellCount > 0 {
		s.freeCells[cellCount] = append(s.freeCells[cellCount], text.getCell())
	}
}

// reclaimBlocks frees the texts that were removed before the capture of the oldest open view.
func (s *SharedText) reclaimBlocks() {
	keptCount := 0
	for ; s.captures.GetLength() > 0; s.captures.Pop() {
		oldest := s.captures.Peek()
		if token := oldest.token.Value(); token != nil && !token.isReleased.Load() {
			keptCount = s.retiredCount - oldest.retiredCount
			break
		}
	}
	for range min(s.retired.GetLength()-keptCount, maxReclaimedCount) {
		s.freeBlock(s.retired.Pop())
	}
}

// Capture returns the present texts.
func (s *SharedText) Capture() TextView {
	s.reclaimBlocks()
	token := new(viewToken)
	s.captures.Push(textCapture{token: weak.Make(token), retiredCount: s.retiredCount})
	return TextView{chunks: s.chunks, token: token}
}

// TextView is the immutable state of a SharedText at one moment.
type TextView struct {
	chunks textChunks
	token  *viewToken
}

// Get returns the content of text. It is valid until Release, which the caller must then call.
func (v TextView) Get(text Text) []byte { return v.chunks.getContent(text) }

// Release ends the view. Later calls do nothing.
func (v TextView) Release() { v.token.isReleased.Store(true) }

// AliasString returns content as a string, which is valid while content does not change.
func AliasString(content []byte) string {
	return unsafe.String(unsafe.SliceData(content), len(content))
}
