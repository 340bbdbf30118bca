package history

import (
	"encoding/binary"
	"errors"
	"slices"
	"sort"
	"sync"

	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A block of packedIDRunFormat starts with its idLayout, and the index has the offsets of the blocks.
var (
	plainIDRunFormat  = disk.Format{Name: "cervane-ids", Version: 1}
	packedIDRunFormat = disk.Format{Name: "cervane-ids", Version: 2}
)

const (
	// idBlockEntries of plainIDRunFormat fit one page with their frame.
	idBlockEntries = 102
	// idFilterBits for each ID give about 0.03% false positives in each run.
	idFilterBits = 20
	// idChunkBlocks are read by a merge at a time.
	idChunkBlocks = 64
	// wordsPerFrame bounds the buffer through which an index is written and read.
	wordsPerFrame = 32 << 10
)

var idBlocksOffset = int64(len(plainIDRunFormat.EncodeHeader()))

// idRun is an immutable file of used IDs in key order. Every block but the last is full. The other fields stay in memory.
type idRun struct {
	file     *disk.File
	stored   *pb.StoredIDRun
	isPacked bool
	// fences holds key.high of the last entry of each block.
	fences []uint64
	// blockEnds holds the offset that follows each block, if isPacked.
	blockEnds []uint64
	filter    filter
}

func getIDBlockCount(idCount uint64) int {
	return int((idCount + idBlockEntries - 1) / idBlockEntries)
}

// getBlockOffset returns the offset of a block, or that of the index if blockIndex is past the last block.
func (r *idRun) getBlockOffset(blockIndex int) int64 {
	blockCount := int64(min(blockIndex, len(r.fences)))
	if r.isPacked && blockCount > 0 {
		return int64(r.blockEnds[blockCount-1])
	}
	idCount := min(blockCount*idBlockEntries, int64(r.stored.IdCount))
	return idBlocksOffset + blockCount*disk.FrameOverhead + idCount*idEntryBytes
}

// parseBlock takes the payload of the block at blockIndex.
func (r *idRun) parseBlock(block *idBlock, payload []byte, blockIndex int) error {
	entryCount := min(int(r.stored.IdCount)-blockIndex*idBlockEntries, idBlockEntries)
	return r.file.WrapError(block.parsePayload(payload, entryCount, r.isPacked))
}

func loadIDRun(file *disk.File, stored *pb.StoredIDRun) (*idRun, error) {
	run := &idRun{file: file, stored: stored}
	err := file.CheckFormat(plainIDRunFormat)
	if errors.Is(err, disk.ErrUnsupportedVersion) {
		run.isPacked, err = true, file.CheckFormat(packedIDRunFormat)
	}
	if err != nil {
		return nil, err
	}
	size := uint64(file.GetSize())
	if stored.IdCount > size || stored.FilterWordCount > size/wordBytes || stored.FilterWordCount < filterBlockWords {
		return nil, disk.NewDecodingError("%s has size=%d, id_count=%d and filter_word_count=%d",
			file.GetPath(), size, stored.IdCount, stored.FilterWordCount)
	}
	run.fences, run.filter = make([]uint64, getIDBlockCount(stored.IdCount)), make(filter, stored.FilterWordCount)
	if run.isPacked {
		run.blockEnds = make([]uint64, len(run.fences))
	}
	return run, run.readIndex()
}

// readIndex fills the fences, the filter and the ends of the blocks from the end of the file.
func (r *idRun) readIndex() (err error) {
	end := r.file.GetSize()
	var frame []byte
	for _, words := range slices.Backward(r.listIndexFrames()) {
		offset := max(end-disk.FrameOverhead-wordBytes*int64(len(words)), 0)
		frame, err = r.file.ReadFrameAt(frame, offset, end)
		if err != nil {
			return err
		}
		if _, err := binary.Decode(frame[disk.FrameOverhead:], binary.LittleEndian, words); err != nil {
			return disk.NewDecodingError("decode the index of %s at offset=%d: %v", r.file.GetPath(), offset, err)
		}
		end = offset
	}
	if actual := r.getBlockOffset(len(r.fences)); actual != end || !slices.IsSorted(r.blockEnds) {
		return disk.NewDecodingError("the blocks of %s end at offset=%d, expected %d in order", r.file.GetPath(), actual, end)
	}
	return nil
}

// listIndexFrames returns the parts of the index that are stored as one frame each.
func (r *idRun) listIndexFrames() (frames [][]uint64) {
	for _, words := range [][]uint64{r.fences, r.filter, r.blockEnds} {
		frames = slices.AppendSeq(frames, slices.Chunk(words, wordsPerFrame))
	}
	return frames
}

var idBlockPool = sync.Pool{New: func() any { return new([maxIDBlockBytes]byte) }}

func (r *idRun) findEntry(key idKey) (found idEntry, isFound bool, err error) {
	buffer := idBlockPool.Get().(*[maxIDBlockBytes]byte)
	defer idBlockPool.Put(buffer)
	var block idBlock
	// Keys with equal high bits may span blocks.
	for blockIndex, _ := slices.BinarySearch(r.fences, key.high); blockIndex < len(r.fences); blockIndex++ {
		frame, err := r.file.ReadFrameAt(buffer[:], r.getBlockOffset(blockIndex), r.getBlockOffset(blockIndex+1))
		if err == nil {
			err = r.parseBlock(&block, frame[disk.FrameOverhead:], blockIndex)
		}
		if err != nil {
			return idEntry{}, false, err
		}
		compareAt := func(index int) int {
			block.decodeEntry(index, &found)
			return key.compareTo(found.key)
		}
		if index, _ := sort.Find(block.entryCount, compareAt); index < block.entryCount {
			isFound = compareAt(index) == 0
			return found, isFound, nil
		}
	}
	return idEntry{}, false, nil
}

// idRunIterator visits the entries of a run in key order.
type idRunIterator struct {
	run     *idRun
	current idEntry
	// block has the entries from nextIndex on, and frames the blocks from nextBlockIndex on that are in buffer.
	block                     idBlock
	nextIndex, nextBlockIndex int
	buffer, frames            []byte
}

// readNext sets current, and returns false at the end of the run.
func (i *idRunIterator) readNext() (isValid bool, err error) {
	if i.nextIndex == i.block.entryCount {
		if i.nextBlockIndex == len(i.run.fences) {
			return false, nil
		}
		if err := i.readBlock(); err != nil {
			return false, err
		}
	}
	i.block.decodeEntry(i.nextIndex, &i.current)
	i.nextIndex++
	return true, nil
}

func (i *idRunIterator) readBlock() (err error) {
	run, blockIndex := i.run, i.nextBlockIndex
	if len(i.frames) == 0 {
		i.buffer, err = run.file.ReadRange(i.buffer, run.getBlockOffset(blockIndex), run.getBlockOffset(blockIndex+idChunkBlocks))
		if err != nil {
			return err
		}
		i.frames = i.buffer
	}
	var payload []byte
	if payload, i.frames, err = disk.ParseFrame(i.frames); err != nil {
		return run.file.WrapError(err)
	}
	i.nextIndex, i.nextBlockIndex = 0, blockIndex+1
	return run.parseBlock(&i.block, payload, blockIndex)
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
