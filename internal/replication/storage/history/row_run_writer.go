package history

import (
	"encoding/binary"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// rowWriteBytes are written between two pauses of a merge.
	rowWriteBytes = 1 << 20
	// A run keeps between this number and twice as many expiry times, evenly spaced among its rows.
	minSampleCount = 64
)

// rowRunJob describes a flush or a merge of rows.
type rowRunJob struct {
	source rowMerger
	// indexedCount sizes the filter. A lower number than the run has only adds false positives.
	indexedCount int
	// horizonMS drops the rows that expire earlier.
	horizonMS int64
	// dropsDeletions is true if no older run exists.
	dropsDeletions bool
	appendBlock    blockEncoder
	// afterWrite, if not nil, runs after each write and can abort the job.
	afterWrite func() error
}

type rowRunWriter struct {
	*rowRun
	job            *rowRunJob
	codec          rowCodec
	block, pending []byte
	// sampleMask selects the rows whose expiry time is kept.
	sampleMask uint64
}

// writeRowRun returns no run if it would have no row, and otherwise one whose file the caller has to release.
// The file is not synced.
func writeRowRun(files *disk.FileSet, job *rowRunJob) ([]*rowRun, error) {
	file, err := files.Create(rowRunFormat)
	if err != nil {
		return nil, err
	}
	run := &rowRun{file: file, stored: &pb.StoredRowRun{}, filter: newSizedFilter(job.indexedCount * rowFilterBits)}
	if err := (&rowRunWriter{rowRun: run, job: job}).writeAll(); err != nil || run.stored.RowCount == 0 {
		file.Release()
		return nil, err
	}
	return []*rowRun{run}, nil
}

func (w *rowRunWriter) writeAll() (err error) {
	readError := w.job.source.visitRows(func(row *machine.Row) bool {
		if row.ExpiryMS >= w.job.horizonMS && (len(row.Value) > 0 || !w.job.dropsDeletions) {
			err = w.addRow(row)
		}
		return err == nil
	})
	if readError != nil {
		return readError
	}
	if err != nil {
		return err
	}
	w.finishBlock()
	w.stored.IndexOffset, w.stored.BlockCount = w.getBlockOffset(w.getBlockCount()), uint32(w.getBlockCount())
	index := make([]byte, 0, 8*(len(w.fences)+len(w.filter)))
	for _, words := range [][]uint64{w.fences, w.filter} {
		index, _ = binary.Append(index, binary.LittleEndian, words) // It fails only for other types.
	}
	err = w.file.AppendWithWriteback(disk.AppendFrames(w.pending, index))
	w.stored.File = w.file.Describe()
	return err
}

func (w *rowRunWriter) addRow(row *machine.Row) error {
	w.block = w.codec.appendRow(w.block, row)
	if row.Key.IsIndexed() {
		w.filter.addKey(getRowProbe(row.Key))
		w.stored.IndexedCount++
	}
	if w.stored.RowCount&w.sampleMask == 0 {
		w.addSample(row.ExpiryMS)
	}
	w.stored.RowCount++
	if len(w.block) < rowBlockBytes {
		return nil
	}
	if w.finishBlock(); len(w.pending) < rowWriteBytes {
		return nil
	}
	err := w.file.AppendWithWriteback(w.pending)
	w.pending = w.pending[:0]
	if err != nil || w.job.afterWrite == nil {
		return err
	}
	return w.job.afterWrite()
}

func (w *rowRunWriter) addSample(expiryMS int64) {
	samples := append(w.stored.SampledExpiriesMs, expiryMS)
	if len(samples) == 2*minSampleCount {
		for index := range minSampleCount {
			samples[index] = samples[2*index]
		}
		samples, w.sampleMask = samples[:minSampleCount], 2*w.sampleMask+1
	}
	w.stored.SampledExpiriesMs = samples
}

func (w *rowRunWriter) finishBlock() {
	if len(w.block) == 0 {
		return
	}
	w.pending = w.job.appendBlock(w.pending, w.block)
	lastKey := w.codec.current.Key
	w.fences = append(w.fences, lastKey.High, lastKey.Low, uint64(w.file.GetSize())+uint64(len(w.pending)))
	w.block, w.codec = w.block[:0], rowCodec{}
}
