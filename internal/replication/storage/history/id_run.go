package history

import (
	"encoding/binary"
	"slices"
	"sort"
	"sync"

	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var idRunFormat = disk.Format{Name: "cervane-ids", Version: 1}

const (
	// idBlockEntries fit one page with their frame.
	idBlockEntries = 102
	idBlockBytes   = disk.FrameOverhead + idBlockEntries*idEntryBytes
	// idFilterBits for each ID give about 0.03% false positives in each run.
	idFilterBits = 20
	// idChunkBlocks are read by a merge at a time.
	idChunkBlocks = 64
	// wordsPerFrame bounds the buffer through which an index is written and read.
	wordsPerFrame = 32 << 10
)

var idBlocksOffset = int64(len(idRunFormat.EncodeHeader()))

// idRun is an immutable file of used IDs in key order. Every block but the last
// is full, so its offset is computed. The other fields stay in memory.
type idRun struct {
	file   *disk.File
	stored *pb.StoredIDRun
	// fences holds key.high of the last entry of each block.
	fences []uint64
	filter filter
}

func getIDBlockCount(idCount uint64) int {
	return int((idCount + idBlockEntries - 1) / idBlockEntries)
}

// getBlockOffset returns the offset of a block, or that of the index if blockIndex is past the last block.
func (r *idRun) getBlockOffset(blockIndex int) int64 {
	blockCount := int64(min(blockIndex, getIDBlockCount(r.stored.IdCount)))
	idCount := min(blockCount*idBlockEntries, int64(r.stored.IdCount))
	return idBlocksOffset + blockCount*disk.FrameOverhead + idCount*idEntryBytes
}

func loadIDRun(file *disk.File, stored *pb.StoredIDRun) (*idRun, error) {
	if err := file.CheckFormat(idRunFormat); err != nil {
		return nil, err
	}
	size := uint64(file.GetSize())
	if stored.IdCount > size/idEntryBytes || stored.FilterWordCount > size/8 ||
		stored.FilterWordCount < filterBlockWords {
		return nil, disk.NewDecodingError("%s has size=%d, id_count=%d and filter_word_count=%d",
			file.GetPath(), size, stored.IdCount, stored.FilterWordCount)
	}
	run := &idRun{
		file: file, stored: stored,
		fences: make([]uint64, getIDBlockCount(stored.IdCount)), filter: make(filter, stored.FilterWordCount),
	}
	offset := run.getBlockOffset(len(run.fences))
	var frame []byte
	for _, words := range run.listIndexFrames() {
		end := offset + disk.FrameOverhead + 8*int64(len(words))
		var err error
		frame, err = file.ReadFrameAt(frame, offset, end)
		if err != nil {
			return nil, err
		}
		if _, err := binary.Decode(frame[disk.FrameOverhead:], binary.LittleEndian, words); err != nil {
			return nil, disk.NewDecodingError("decode the index of %s at offset=%d: %v", file.GetPath(), offset, err)
		}
		offset = end
	}
	return run, nil
}

// listIndexFrames returns the parts of the fences and the filter that are stored as one frame each.
func (r *idRun) listIndexFrames() [][]uint64 {
	frames := slices.Collect(slices.Chunk(r.fences, wordsPerFrame))
	return slices.AppendSeq(frames, slices.Chunk([]uint64(r.filter), wordsPerFrame))
}

var idBlockPool = sync.Pool{New: func() any { return new([idBlockBytes]byte) }}

func (r *idRun) findEntry(key idKey) (found idEntry, isFound bool, err error) {
	buffer := idBlockPool.Get().(*[idBlockBytes]byte)
	defer idBlockPool.Put(buffer)
	// Keys with equal high bits may span blocks.
	for blockIndex, _ := slices.BinarySearch(r.fences, key.high); blockIndex < len(r.fences); blockIndex++ {
		frame, err := r.file.ReadFrameAt(buffer[:], r.getBlockOffset(blockIndex), r.getBlockOffset(blockIndex+1))
		if err != nil {
			return idEntry{}, false, err
		}
		encoded := frame[disk.FrameOverhead:]
		compareAt := func(index int) int {
			found.decodeFrom((*[idEntryBytes]byte)(encoded[index*idEntryBytes:]))
			return key.compareTo(found.key)
		}
		if index, _ := sort.Find(len(encoded)/idEntryBytes, compareAt); index < len(encoded)/idEntryBytes {
			isFound = compareAt(index) == 0
			return found, isFound, nil
		}
	}
	return idEntry{}, false, nil
}

// idRunIterator visits the entries of a run in key order.
type idRunIterator struct {
	run            *idRun
	current        idEntry
	nextBlockIndex int
	// frames is the unparsed part of buffer, and entries the rest of the current block.
	buffer, frames, entries []byte
}

// readNext sets current, and returns false at the end of the run.
func (i *idRunIterator) readNext() (isValid bool, err error) {
	for len(i.entries) < idEntryBytes {
		if len(i.frames) == 0 {
			if i.nextBlockIndex >= len(i.run.fences) {
				return false, nil
			}
			start := i.run.getBlockOffset(i.nextBlockIndex)
			i.nextBlockIndex += idChunkBlocks
			i.buffer, err = i.run.file.ReadRange(i.buffer, start, i.run.getBlockOffset(i.nextBlockIndex))
			if err != nil {
				return false, err
			}
			i.frames = i.buffer
		}
		i.entries, i.frames, err = disk.ParseFrame(i.frames)
		if err != nil {
			return false, i.run.file.WrapError(err)
		}
	}
	i.current.decodeFrom((*[idEntryBytes]byte)(i.entries))
	i.entries = i.entries[idEntryBytes:]
	return true, nil
}

// visitMergedIDs visits the newest version of each key in runs, which are ordered from the oldest.
func visitMergedIDs(runs []*idRun, visit func(entry *idEntry) error) error {
	var sources []*idRunIterator
	for _, run := range slices.Backward(runs) {
		source := &idRunIterator{run: run}
		if isValid, err := source.readNext(); err != nil {
			return err
		} else if isValid {
			sources = append(sources, source)
		}
	}
	var previousKey idKey
	for isFirst := true; len(sources) > 0; isFirst = false {
		// Among equal keys, the first source is the newest.
		lowestIndex, lowest := 0, sources[0]
		for index := 1; index < len(sources); index++ {
			if sources[index].current.key.compareTo(lowest.current.key) < 0 {
				lowestIndex, lowest = index, sources[index]
			}
		}
		if isFirst || lowest.current.key != previousKey {
			previousKey = lowest.current.key
			if err := visit(&lowest.current); err != nil {
				return err
			}
		}
		if isValid, err := lowest.readNext(); err != nil {
			return err
		} else if !isValid {
			sources = slices.Delete(sources, lowestIndex, lowestIndex+1)
		}
	}
	return nil
}
