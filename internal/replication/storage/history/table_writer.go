package history

import (
	"bytes"
	"math"

	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// tableBlockBytes trades the cost of a Get that hits against compression and
	// the size of the block index.
	tableBlockBytes = 8 << 10
	// tableWriteBytes amortizes a system call over many blocks.
	tableWriteBytes = 256 << 10
)

// tableJob describes a flush or a merge.
type tableJob struct {
	source      iterator
	maxKeyCount int
	level       uint32
	appendBlock blockEncoder
	// horizonMS drops the items that were written earlier.
	horizonMS int64
	// afterWrite, if not nil, runs after each write and can abort the job.
	afterWrite func() error
}

type tableWriter struct {
	table
	job            tableJob
	items, pending []byte
	lastKey        []byte
}

// writeTable returns a table whose file the caller has to release. The file is
// not synced: most tables are merged before a snapshot needs them.
func writeTable(files *disk.FileSet, job tableJob) (*table, error) {
	file, err := files.Create(tableFormat)
	if err != nil {
		return nil, err
	}
	written := table{
		file:   file,
		stored: &pb.StoredTable{Level: job.level, NewestTimeMs: math.MinInt64},
		index:  &pb.StoredTableIndex{Filter: newFilter(job.maxKeyCount)},
	}
	writer := &tableWriter{table: written, job: job}
	if err := writer.writeAll(); err != nil {
		file.Release()
		return nil, err
	}
	written.kinds = writer.kinds
	return &written, nil
}

func (w *tableWriter) writeAll() error {
	for {
		next, isValid, err := w.job.source.readNext()
		if err != nil {
			return err
		}
		if !isValid {
			break
		}
		if next.timeMS >= w.job.horizonMS {
			if err := w.addItem(next); err != nil {
				return err
			}
		}
	}
	w.finishBlock()
	w.stored.IndexOffset = w.getOffset()
	err := w.file.AppendWithWriteback(disk.AppendFrame(w.pending, pb.Encode(w.index)))
	w.stored.File = w.file.Describe()
	return err
}

func (w *tableWriter) getOffset() int64 {
	return w.file.GetSize() + int64(len(w.pending))
}

func (w *tableWriter) addItem(next item) error {
	w.items = appendItem(w.items, next)
	keyEnd := len(w.items) - len(next.value)
	w.lastKey = w.items[keyEnd-len(next.key) : keyEnd]
	filter(w.index.Filter).addKey(newProbe(next.key))
	w.kinds.addKey(next.key)
	w.stored.KeyCount++
	w.stored.NewestTimeMs = max(w.stored.NewestTimeMs, next.timeMS)
	if len(w.items) >= tableBlockBytes {
		w.finishBlock()
	}
	if len(w.pending) < tableWriteBytes {
		return nil
	}
	err := w.file.AppendWithWriteback(w.pending)
	w.pending = w.pending[:0]
	if err != nil || w.job.afterWrite == nil {
		return err
	}
	return w.job.afterWrite()
}

func (w *tableWriter) finishBlock() {
	if len(w.items) == 0 {
		return
	}
	w.index.LastKeys = append(w.index.LastKeys, bytes.Clone(w.lastKey))
	w.index.Offsets = append(w.index.Offsets, w.getOffset())
	w.pending = w.job.appendBlock(w.pending, w.items)
	w.items = w.items[:0]
}
