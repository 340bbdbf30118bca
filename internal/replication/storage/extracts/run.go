package extracts

import (
	"encoding/binary"
	"sort"
	"sync"

	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	"github.com/cervane/cervane/internal/settlement/journal"
)

const (
	// blockBytes trades the cost of reading one extract against compression and the size of the index.
	blockBytes = 4 << 10
	// writeBytes amortizes a system call over many blocks.
	writeBytes = 256 << 10
	// maxPooledBytes keeps one large extract from retaining its buffer.
	maxPooledBytes = 1 << 20
)

// runFormat has blocks of items in key order. An item is its account, its cursor less that of the run's start, the size
// of its extract, and the extract. Only the process that has written a file reads it.
var runFormat = disk.Format{Name: "cervane-extracts", Version: 1}

// run is an immutable file with the extracts of the batches after afterCursor up to lastCursor.
type run struct {
	file                    *disk.File
	afterCursor, lastCursor uint64
	// firstTimeMS is the time of the first batch.
	firstTimeMS int64
	// accountBits has the bits of the accounts that have an extract.
	accountBits []uint64
	blocks      []blockIndexEntry
}

// blockIndexEntry has the key of a block's last item.
type blockIndexEntry struct {
	offset      int64
	lastCursor  uint64
	lastAccount uint32
}

type runWriter struct {
	*run
	// items is the current block, which last describes. frames has the blocks that have not been written.
	items, frames []byte
	last          blockIndexEntry
}

// writeRun fills target from splitter. Unless it fails, the caller has to release target.file. It syncs nothing.
func writeRun(files *disk.FileSet, target *run, splitter *journal.Splitter) (err error) {
	target.file, err = files.Create(runFormat)
	if err != nil {
		return err
	}
	writer := &runWriter{run: target}
	if err = splitter.VisitExtracts(writer.addExtract); err == nil {
		writer.finishBlock()
		err = target.file.AppendWithWriteback(writer.frames)
	}
	if err != nil {
		target.file.Release()
	}
	return err
}

func (w *runWriter) addExtract(account uint32, cursor uint64, extract []byte) error {
	// A large extract has a block of its own, so that other accounts never read it.
	if len(w.items)+len(extract) > blockBytes {
		w.finishBlock()
	}
	w.items = binary.AppendUvarint(binary.AppendUvarint(w.items, uint64(account)), cursor-w.afterCursor)
	w.items = append(binary.AppendUvarint(w.items, uint64(len(extract))), extract...)
	w.last.lastAccount, w.last.lastCursor = account, cursor
	for int(account/64) >= len(w.accountBits) {
		w.accountBits = append(w.accountBits, 0)
	}
	w.accountBits[account/64] |= 1 << (account % 64)
	if len(w.frames) < writeBytes {
		return nil
	}
	err := w.file.AppendWithWriteback(w.frames)
	w.frames = w.frames[:0]
	return err
}

func (w *runWriter) finishBlock() {
	if len(w.items) > 0 {
		w.last.offset = w.file.GetSize() + int64(len(w.frames))
		w.blocks, w.frames, w.items = append(w.blocks, w.last), disk.AppendBlock(w.frames, w.items), w.items[:0]
	}
}

type blockBuffers struct{ frame, items []byte }

var bufferPool = sync.Pool{New: func() any { return new(blockBuffers) }}

// visitExtracts visits the extracts of account after afterCursor, until visit returns false.
func (r *run) visitExtracts(account uint32, afterCursor uint64, visit func(cursor uint64, extract []byte) bool) error {
	if int(account/64) >= len(r.accountBits) || r.accountBits[account/64]>>(account%64)&1 == 0 {
		return nil
	}
	buffers := bufferPool.Get().(*blockBuffers)
	defer func() {
		if cap(buffers.items) <= maxPooledBytes {
			bufferPool.Put(buffers)
		}
	}()
	blockIndex := sort.Search(len(r.blocks), func(index int) bool {
		block := &r.blocks[index]
		return block.lastAccount > account || block.lastAccount == account && block.lastCursor > afterCursor
	})
	for ; blockIndex < len(r.blocks); blockIndex++ {
		if err := r.readBlock(blockIndex, buffers); err != nil {
			return err
		}
		for d := (flat.Decoder{Data: buffers.items}); d.HasMore(); {
			owner, cursor, extract := uint32(d.ReadUint()), r.afterCursor+d.ReadUint(), d.ReadBytes()
			if d.IsMalformed() {
				return r.file.WrapError(disk.NewDecodingError("block_index=%d has a truncated item", blockIndex))
			}
			if owner > account || owner == account && cursor > afterCursor && !visit(cursor, extract) {
				return nil
			}
		}
	}
	return nil
}

func (r *run) readBlock(blockIndex int, buffers *blockBuffers) (err error) {
	offset, end := r.blocks[blockIndex].offset, r.file.GetSize()
	if blockIndex+1 < len(r.blocks) {
		end = r.blocks[blockIndex+1].offset
	}
	buffers.frame, err = r.file.ReadRange(buffers.frame, offset, end)
	if err != nil {
		return err
	}
	buffers.items, err = disk.DecodeBlocks(buffers.items, buffers.frame)
	return r.file.WrapErrorAt(offset, err)
}
