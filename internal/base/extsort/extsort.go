// Package extsort sorts more records than fit into memory, by an external merge sort.
package extsort

import (
	"bufio"
	"cmp"
	"container/heap"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

const (
	// runBufferBytes of each run are in memory during the merge.
	runBufferBytes = 64 << 10
	// entryBytes is the size of an entry.
	entryBytes = 24
	// headerBytes precede each record of a run: its key and its size.
	headerBytes = 20
)

// File is temporary storage, whose content Close deletes.
type File interface {
	io.WriteCloser
	io.ReaderAt
}

// Key orders the records by High, and then by Low.
type Key struct{ High, Low uint64 }

func compareKeys(left, right Key) int {
	if left.High != right.High {
		return cmp.Compare(left.High, right.High)
	}
	return cmp.Compare(left.Low, right.Low)
}

// entry locates one record in Sorter.records.
type entry struct {
	key          Key
	offset, size uint32
}

// Sorter collects records, and then returns them once, in order. Records with equal keys keep the order of AddRecord.
type Sorter struct {
	maxRunBytes int
	createFile  func() (File, error)
	entries     []entry
	records     []byte
	// file is nil until the first run is written. runEnds has the offset after each run.
	file    File
	runEnds []int64
	err     error
}

// NewSorter returns a sorter that calls createFile once its records exceed maxRunBytes. The caller calls Close.
func NewSorter(maxRunBytes int, createFile func() (File, error)) *Sorter {
	return &Sorter{maxRunBytes: maxRunBytes, createFile: createFile}
}

// Close releases the sorter's memory and file.
func (s *Sorter) Close() {
	if s.file != nil {
		s.file.Close()
	}
	*s = Sorter{}
}

// AddRecord adds a copy of record. VisitSorted reports any error.
func (s *Sorter) AddRecord(key Key, record []byte) {
	s.entries = append(s.entries, entry{key: key, offset: uint32(len(s.records)), size: uint32(len(record))})
	s.records = append(s.records, record...)
	if len(s.records)+entryBytes*len(s.entries) >= s.maxRunBytes {
		s.flushRun()
	}
}

func (s *Sorter) visitEntries(visit func(Key, []byte) error) error {
	slices.SortFunc(s.entries, func(left, right entry) int {
		if order := compareKeys(left.key, right.key); order != 0 {
			return order
		}
		return cmp.Compare(left.offset, right.offset)
	})
	for _, next := range s.entries {
		if err := visit(next.key, s.records[next.offset:][:next.size]); err != nil {
			return err
		}
	}
	return nil
}

func (s *Sorter) flushRun() {
	if s.err == nil {
		s.err = s.writeRun()
	}
	s.entries, s.records = s.entries[:0], s.records[:0]
}

func (s *Sorter) writeRun() error {
	end := int64(len(s.records) + headerBytes*len(s.entries))
	if s.file != nil {
		end += s.runEnds[len(s.runEnds)-1]
	} else if file, err := s.createFile(); err != nil {
		return err
	} else {
		s.file = file
	}
	s.runEnds = append(s.runEnds, end)
	writer, header := bufio.NewWriterSize(s.file, runBufferBytes), make([]byte, headerBytes)
	// The writer keeps its first error for Flush.
	_ = s.visitEntries(func(key Key, record []byte) error {
		binary.LittleEndian.PutUint64(header, key.High)
		binary.LittleEndian.PutUint64(header[8:], key.Low)
		binary.LittleEndian.PutUint32(header[16:], uint32(len(record)))
		_, _ = writer.Write(header)
		_, err := writer.Write(record)
		return err
	})
	return writer.Flush()
}

// VisitSorted calls visit for each record until that fails. A record, which must not be empty, is valid during its call.
func (s *Sorter) VisitSorted(visit func(key Key, record []byte) error) error {
	if s.file == nil && s.err == nil {
		return s.visitEntries(visit)
	}
	if s.flushRun(); s.err != nil {
		return fmt.Errorf("write a sorted run: %w", s.err)
	}
	s.entries, s.records = nil, nil
	var runs runHeap
	var start int64
	for number, end := range s.runEnds {
		source := &runReader{number: number, unreadBytes: end - start}
		source.reader, start = bufio.NewReaderSize(io.NewSectionReader(s.file, start, end-start), runBufferBytes), end
		if source.unreadBytes == 0 {
			continue
		}
		if err := source.readRecord(); err != nil {
			return err
		}
		heap.Push(&runs, source)
	}
	for len(runs) > 0 {
		first := runs[0]
		if err := visit(first.key, first.record); err != nil {
			return err
		}
		if first.unreadBytes == 0 {
			heap.Pop(&runs)
		} else if err := first.readRecord(); err != nil {
			return err
		} else {
			heap.Fix(&runs, 0)
		}
	}
	return nil
}

// runReader has the current record of one run.
type runReader struct {
	key         Key
	record      []byte
	number      int
	reader      *bufio.Reader
	unreadBytes int64
	header      [headerBytes]byte
}

func (r *runReader) readRecord() error {
	_, err := io.ReadFull(r.reader, r.header[:])
	if err == nil {
		r.key = Key{High: binary.LittleEndian.Uint64(r.header[:]), Low: binary.LittleEndian.Uint64(r.header[8:])}
		size := int(binary.LittleEndian.Uint32(r.header[16:]))
		r.record, r.unreadBytes = slices.Grow(r.record[:0], size)[:size], r.unreadBytes-int64(headerBytes+size)
		_, err = io.ReadFull(r.reader, r.record)
	}
	if err != nil {
		return fmt.Errorf("read sorted run=%d: %w", r.number, err)
	}
	return nil
}

// runHeap implements heap.Interface.
type runHeap []*runReader

func (h runHeap) Len() int      { return len(h) }
func (h runHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *runHeap) Push(run any) { *h = append(*h, run.(*runReader)) }

func (h runHeap) Less(i, j int) bool {
	order := compareKeys(h[i].key, h[j].key)
	return order < 0 || order == 0 && h[i].number < h[j].number
}

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
