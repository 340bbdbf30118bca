package history

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var tableFormat = disk.Format{Name: "cervane-table", Version: 1}

// table is an immutable file of items in key order. Its block index and its
// filter stay in memory; blocks come from the operating system's page cache.
type table struct {
	file   *disk.File
	stored *pb.StoredTable
	index  *pb.StoredTableIndex
	kinds  kindSet
}

func loadTable(file *disk.File, stored *pb.StoredTable) (*table, error) {
	if err := file.CheckFormat(tableFormat); err != nil {
		return nil, err
	}
	frame, err := file.ReadFrameAt(nil, stored.IndexOffset, file.GetSize())
	if err != nil {
		return nil, err
	}
	index := new(pb.StoredTableIndex)
	if err := disk.Unmarshal(frame[disk.FrameOverhead:], index); err != nil {
		return nil, file.WrapError(err)
	}
	if len(index.Offsets) != len(index.LastKeys) || len(index.Filter) < filterBlockWords {
		return nil, disk.NewDecodingError("%s has key_count=%d, offset_count=%d and filter_size=%d in its index",
			file.GetPath(), len(index.LastKeys), len(index.Offsets), len(index.Filter))
	}
	loaded := &table{file: file, stored: stored, index: index}
	return loaded, loaded.readKinds()
}

// retainTables returns a copy of tables that holds a reference to each file.
func retainTables(tables []*table) []*table {
	for _, retained := range tables {
		retained.file.Retain()
	}
	return slices.Clone(tables)
}

func releaseTables(tables []*table) {
	for _, released := range tables {
		released.file.Release()
	}
}

var blockReaderPool = sync.Pool{New: func() any { return new(blockReader) }}

// findItem returns the item of key, with a value that the caller owns.
func (t *table) findItem(key []byte) (found item, isFound bool, err error) {
	reader := blockReaderPool.Get().(*blockReader)
	defer blockReaderPool.Put(reader)
	iterator := t.newIterator(key, reader)
	found, isValid, err := iterator.readNext()
	if !isValid || !bytes.Equal(found.key, key) {
		return item{}, false, err
	}
	return item{key: key, value: bytes.Clone(found.value), timeMS: found.timeMS}, true, nil
}

// tableIterator visits the items of a table from a start key on.
type tableIterator struct {
	table          *table
	reader         *blockReader
	start          []byte
	nextBlockIndex int
	rest           []byte
}

func (t *table) newIterator(start []byte, reader *blockReader) *tableIterator {
	blockIndex, _ := slices.BinarySearchFunc(t.index.LastKeys, start, bytes.Compare)
	return &tableIterator{table: t, reader: reader, start: start, nextBlockIndex: blockIndex}
}

func (i *tableIterator) readNext() (next item, isValid bool, err error) {
	for offsets := i.table.index.Offsets; len(i.rest) > 0 || i.nextBlockIndex < len(offsets); {
		if len(i.rest) == 0 {
			end := getBlockEnd(offsets, i.nextBlockIndex, i.table.stored.IndexOffset)
			i.rest, err = i.reader.readBlock(i.table.file, offsets[i.nextBlockIndex], end)
			if err != nil {
				return item{}, false, err
			}
			i.nextBlockIndex++
		}
		next, i.rest, err = parseItem(i.rest)
		if err != nil {
			return item{}, false, i.table.file.WrapError(err)
		}
		if i.start == nil || bytes.Compare(next.key, i.start) >= 0 {
			i.start = nil
			return next, true, nil
		}
	}
	return item{}, false, nil
}
