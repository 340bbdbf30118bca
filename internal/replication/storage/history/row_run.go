package history

import (
	"encoding/binary"
	"math/bits"
	"sort"
	"unsafe"

	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var rowRunFormat = disk.Format{Name: "cervane-rows", Version: 1}

const (
	// rowBlockBytes trades the cost of a GetRow that hits against compression and the size of the fences.
	rowBlockBytes = 4 << 10
	// rowFilterBits for each indexed key give about 0.03% false positives in each run.
	rowFilterBits = 20
	// A block's fence has the High and the Low of its last key, and the offset of its end.
	fenceWordCount = 3
	// maxReadAheadBlocks bounds a read of a long scan.
	maxReadAheadBlocks = 64
	// expirySlotBits sizes the table of a block's recent expiry times. A row has the number of its slot, and with
	// newExpiryFlag the slot's new time.
	expirySlotBits = 7
	newExpiryFlag  = 1 << expirySlotBits
)

var rowBlocksOffset = int64(len(rowRunFormat.EncodeHeader()))

// rowRun is an immutable file of rows in order, with those that delete a row of an older run. The fences and the
// filter stay in memory.
type rowRun struct {
	file   *disk.File
	stored *pb.StoredRowRun
	fences []uint64
	filter filter
}

// getRowProbe is stored through the filters, so unlike hashRowKey it is equal in every process.
func getRowProbe(key machine.RowKey) probe {
	high, low := bits.Mul64(key.High^0xa0761d6478bd642f, key.Low^0xe7037ed1a0b428db)
	high, low = bits.Mul64(high^0x8ebc6af09c88c6e3, low^0x589965cc75374cc3)
	return probe{blockHash: high ^ low, bitHash: ((high ^ low) * 0x9e3779b97f4a7c15) >> 16}
}

func loadRowRun(file *disk.File, stored *pb.StoredRowRun) (*rowRun, error) {
	if err := file.CheckFormat(rowRunFormat); err != nil {
		return nil, err
	}
	// The index has hundreds of megabytes, so it is decoded in the memory into which it is read.
	words := make([]uint64, max(file.GetSize()-max(stored.IndexOffset, 0), 0)/wordBytes+1)
	buffer := unsafe.Slice((*byte)(unsafe.Pointer(&words[0])), wordBytes*len(words))
	frames, err := file.ReadRange(buffer, stored.IndexOffset, file.GetSize())
	if err != nil {
		return nil, err
	}
	encoded, err := disk.JoinFrames(frames)
	if err != nil {
		return nil, file.WrapError(err)
	}
	words, fenceEnd := words[:len(encoded)/wordBytes], fenceWordCount*int(stored.BlockCount)
	if _, err := binary.Decode(encoded, binary.LittleEndian, words); err != nil || len(words)-fenceEnd < filterBlockWords {
		return nil, disk.NewDecodingError("%s has block_count=%d and index_word_count=%d",
			file.GetPath(), stored.BlockCount, len(words))
	}
	return &rowRun{file: file, stored: stored, fences: words[:fenceEnd], filter: words[fenceEnd:]}, nil
}

func (r *rowRun) getBlockCount() int { return len(r.fences) / fenceWordCount }

// getBlockOffset also takes the number of blocks.
func (r *rowRun) getBlockOffset(blockIndex int) int64 {
	if blockIndex == 0 {
		return rowBlocksOffset
	}
	return int64(r.fences[blockIndex*fenceWordCount-1])
}

// estimateLiveFraction returns the share of the rows that do not expire before horizonMS.
func (r *rowRun) estimateLiveFraction(horizonMS int64) float64 {
	liveCount := 0
	for _, expiryMS := range r.stored.SampledExpiriesMs {
		if expiryMS >= horizonMS {
			liveCount++
		}
	}
	return float64(liveCount) / float64(max(len(r.stored.SampledExpiriesMs), 1))
}

// rowCodec is the state that the rows of one block share. A row has the increase of its key's High; its Low, less the
// previous one if High is equal; its expiry time; and its value with the size.
type rowCodec struct {
	current    machine.Row
	expiriesMS [1 << expirySlotBits]int64
}

func (c *rowCodec) appendRow(block []byte, row *machine.Row) []byte {
	low := row.Key.Low
	if row.Key.High == c.current.Key.High {
		low -= c.current.Key.Low
	}
	block = binary.AppendUvarint(binary.AppendUvarint(block, row.Key.High-c.current.Key.High), low)
	c.current.Key = row.Key
	if slot := byte(uint64(row.ExpiryMS) * 0x9e3779b97f4a7c15 >> (64 - expirySlotBits)); c.expiriesMS[slot] == row.ExpiryMS {
		block = append(block, slot)
	} else {
		block, c.expiriesMS[slot] = binary.AppendUvarint(append(block, slot|newExpiryFlag), uint64(row.ExpiryMS)), row.ExpiryMS
	}
	return append(binary.AppendUvarint(block, uint64(len(row.Value))), row.Value...)
}

// readRow sets c.current.
func (c *rowCodec) readRow(block *flat.Decoder) {
	key := &c.current.Key
	if increase := block.ReadUint(); increase != 0 {
		key.High, key.Low = key.High+increase, 0
	}
	key.Low += block.ReadUint()
	slot := block.ReadUint8()
	if slot&newExpiryFlag != 0 {
		c.expiriesMS[slot&^newExpiryFlag] = block.ReadInt()
	}
	c.current.ExpiryMS, c.current.Value = c.expiriesMS[slot&^newExpiryFlag], block.ReadBytes()
}

// rowRunIterator visits the rows of a run from a key on. Its reads double in size, so a short scan reads one block.
type rowRunIterator struct {
	run            *rowRun
	first          machine.RowKey
	nextBlockIndex int
	// buffers.frame has readBlockCount blocks from readBlockIndex on, and buffers.items the current one, decompressed.
	buffers                        *blockReader
	readBlockIndex, readBlockCount int
	block                          flat.Decoder
	codec                          rowCodec
}

func (r *rowRun) newIterator(first machine.RowKey) *rowRunIterator {
	blockIndex := sort.Search(r.getBlockCount(), func(index int) bool {
		fence := r.fences[index*fenceWordCount:]
		return machine.RowKey{High: fence[0], Low: fence[1]}.CompareTo(first) >= 0
	})
	return &rowRunIterator{run: r, first: first, nextBlockIndex: blockIndex, buffers: blockReaderPool.Get().(*blockReader)}
}

func (i *rowRunIterator) readNext() (*machine.Row, error) {
	for i.block.HasMore() || i.nextBlockIndex < i.run.getBlockCount() {
		if !i.block.HasMore() {
			if err := i.readBlock(); err != nil {
				return nil, err
			}
		}
		if i.codec.readRow(&i.block); i.block.IsMalformed() {
			return nil, disk.NewDecodingError("%s has a truncated row in block_index=%d", i.run.file.GetPath(), i.nextBlockIndex-1)
		}
		if i.codec.current.Key.CompareTo(i.first) >= 0 {
			return &i.codec.current, nil
		}
	}
	return nil, nil
}

func (i *rowRunIterator) readBlock() (err error) {
	run, buffers, offset := i.run, i.buffers, i.run.getBlockOffset(i.nextBlockIndex)
	if i.nextBlockIndex >= i.readBlockIndex+i.readBlockCount {
		i.readBlockIndex = i.nextBlockIndex
		i.readBlockCount = min(max(2*i.readBlockCount, 1), maxReadAheadBlocks, run.getBlockCount()-i.nextBlockIndex)
		buffers.frame, err = run.file.ReadRange(buffers.frame, offset, run.getBlockOffset(i.readBlockIndex+i.readBlockCount))
		if err != nil {
			return err
		}
	}
	i.nextBlockIndex++
	start := run.getBlockOffset(i.readBlockIndex)
	buffers.items, err = disk.DecodeBlocks(buffers.items, buffers.frame[offset-start:run.getBlockOffset(i.nextBlockIndex)-start])
	i.block, i.codec = flat.Decoder{Data: buffers.items}, rowCodec{}
	return run.file.WrapErrorAt(offset, err)
}
