package storage

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/storage/disk"
)

const (
	// DefaultScrubPeriod is the usual period of RunScrub.
	DefaultScrubPeriod = 24 * time.Hour
	// The first pass begins after 1/scrubDelayDivisor of the period.
	scrubDelayDivisor = 24
	// A scrub pauses for scrubPause after each scrubStepBytes, which gives at most 8 MiB/s.
	scrubStepBytes, scrubPause = 1 << 20, 125 * time.Millisecond
)

// scrubPacer is a writer that only takes time.
type scrubPacer struct {
	ctx          context.Context
	pendingBytes int
}

func (p *scrubPacer) Write(frame []byte) (int, error) {
	for p.pendingBytes += len(frame); p.pendingBytes >= scrubStepBytes; p.pendingBytes -= scrubStepBytes {
		wait.SleepUnlessDone(p.ctx, scrubPause)
	}
	return len(frame), p.ctx.Err()
}

// RunScrub passes each result of listFiles to verifyFile once in each period, until ctx ends. verifyFile writes what it reads
// to pacer. Each pass has a random order, because a restart would otherwise always omit the same files.
func RunScrub[File any](ctx context.Context, period time.Duration, listFiles func() []File, verifyFile func(file File, pacer io.Writer)) {
	pacer := &scrubPacer{ctx: ctx}
	for wait.SleepUnlessDone(ctx, period/scrubDelayDivisor) {
		files := listFiles()
		for _, index := range rand.Perm(len(files)) {
			verifyFile(files[index], pacer)
			if !wait.SleepUnlessDone(ctx, period/time.Duration(len(files))) {
				return
			}
		}
	}
}

// ListSnapshotFiles returns the numbers of the latest snapshot's files, in ascending order.
func (s *Store) ListSnapshotFiles() (numbers []uint64) {
	// A store without a snapshot has none.
	_ = s.useSnapshot(func(latest *snapshot) error {
		for _, file := range latest.files {
			numbers = append(numbers, file.GetNumber())
		}
		return nil
	})
	slices.Sort(numbers)
	return numbers
}

// VerifyFile passes the verified frames of a file to writer, unless it has left the latest snapshot. Unlike
// ExportSnapshot, it keeps no other file from being removed meanwhile.
func (s *Store) VerifyFile(number uint64, writer io.Writer) error {
	var file *disk.File
	var size int64
	err := s.useSnapshot(func(latest *snapshot) error {
		if index := slices.IndexFunc(latest.files, func(file *disk.File) bool { return file.GetNumber() == number }); index >= 0 {
			file, size = latest.files[index], listStoredFiles(latest.manifest)[index].Size
			file.Retain()
		}
		return nil
	})
	if file == nil {
		return err
	}
	defer file.Release()
	return file.Export(writer, size)
}
