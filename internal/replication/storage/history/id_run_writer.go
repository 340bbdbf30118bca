package history

import (
	"encoding/binary"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// idRunJob describes a flush or a merge of used IDs.
type idRunJob struct {
	// visitSource visits at most maxIDCount entries in key order.
	visitSource func(visit func(entry *idEntry) error) error
	maxIDCount  int
	isPacked    bool
	// horizonMS drops the entries that were written earlier.
	horizonMS int64
	// afterWrite, if not nil, runs after each write and can abort the job.
	afterWrite func() error
}

type idRunWriter struct {
	*idRun
	job idRunJob
	// entries belong to the next block.
	entries          []idFields
	payload, pending []byte
}

// writeIDRun returns a run whose file the caller has to release. The file is not synced.
func writeIDRun(files *disk.FileSet, job idRunJob) (*idRun, error) {
	format := plainIDRunFormat
	if job.isPacked {
		format = packedIDRunFormat
	}
	file, err := files.Create(format)
	if err != nil {
		return nil, err
	}
	run := &idRun{
		file: file, stored: &pb.StoredIDRun{}, isPacked: job.isPacked,
		fences: make([]uint64, 0, getIDBlockCount(uint64(job.maxIDCount))),
		filter: newSizedFilter(job.maxIDCount * idFilterBits),
	}
	if err := (&idRunWriter{idRun: run, job: job}).writeAll(); err != nil {
		file.Release()
		return nil, err
	}
	return run, nil
}

func (w *idRunWriter) writeAll() error {
	if err := w.job.visitSource(w.addEntry); err != nil {
		return err
	}
	if err := w.finishBlock(); err != nil {
		return err
	}
	var payload []byte
	for _, words := range w.listIndexFrames() {
		payload, _ = binary.Append(payload[:0], binary.LittleEndian, words) // It fails only for other types.
		if err := w.addFrame(payload); err != nil {
			return err
		}
	}
	err := w.file.AppendWithWriteback(w.pending)
	w.stored.File, w.stored.FilterWordCount = w.file.Describe(), uint64(len(w.filter))
	return err
}

func (w *idRunWriter) addEntry(entry *idEntry) error {
	if machine.IsIDExpired(entry.second, w.job.horizonMS) {
		return nil
	}
	w.entries = append(w.entries, entry.listFields())
	w.filter.addKey(entry.key.getProbe())
	w.stored.IdCount++
	w.stored.NewestSecond = max(w.stored.NewestSecond, entry.second)
	if len(w.entries) < idBlockEntries {
		return nil
	}
	return w.finishBlock()
}

func (w *idRunWriter) finishBlock() error {
	if len(w.entries) == 0 {
		return nil
	}
	layout, payload := fullIDLayout, w.payload[:0]
	if w.isPacked {
		layout = computeIDLayout(w.entries)
		payload = layout.appendHeader(payload)
	}
	w.payload = layout.appendEntries(payload, w.entries)
	if w.isPacked {
		w.blockEnds = append(w.blockEnds, uint64(w.getBlockOffset(len(w.fences)))+uint64(disk.FrameOverhead+len(w.payload)))
	}
	w.fences, w.entries = append(w.fences, w.entries[len(w.entries)-1][0]), w.entries[:0]
	return w.addFrame(w.payload)
}

func (w *idRunWriter) addFrame(payload []byte) error {
	w.pending = disk.AppendFrame(w.pending, payload)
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
