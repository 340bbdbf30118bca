package disk

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/base/require"
)

const testWritebackBytes = 1000

// writebackRecorder records the largest number of bytes that one writeback or sync has passed to the device.
type writebackRecorder struct {
	vfs.File
	size, writtenSize, maxStepBytes int64
}

func (r *writebackRecorder) Write(data []byte) (int, error) {
	r.size += int64(len(data))
	return len(data), nil
}

func (r *writebackRecorder) SyncTo(size int64) (bool, error) {
	r.maxStepBytes, r.writtenSize = max(r.maxStepBytes, size-r.writtenSize), max(r.writtenSize, size)
	return false, nil
}

func (r *writebackRecorder) Sync() error {
	_, err := r.SyncTo(r.size)
	return err
}

func createRecordedFile(t *testing.T) (*FileSet, *File, *writebackRecorder) {
	t.Helper()
	directory, err := CreateDirectory(vfs.NewMem(), "files")
	require.NoError(t, err)
	set, err := OpenFileSet(directory, nil, testWritebackBytes)
	require.NoError(t, err)
	file, err := set.createEmpty("test")
	require.NoError(t, err)
	recorder := &writebackRecorder{File: file.handle}
	file.handle = recorder
	return set, file, recorder
}

func appendIntervals(t *testing.T, file *File, intervalCount int) {
	t.Helper()
	for range intervalCount {
		require.NoError(t, file.AppendWithWriteback(make([]byte, testWritebackBytes)))
	}
}

func TestWritebacksYieldToASlowLogAndCatchUpInSteps(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		set, file, recorder := createRecordedFile(t)
		set.Congestion.ObserveLogWrite(slowWriteDuration - 1)
		appendIntervals(t, file, 3)
		set.Congestion.ObserveLogWrite(slowWriteDuration)
		appendIntervals(t, file, 10)
		if recorder.writtenSize != 3*testWritebackBytes {
			t.Errorf("written_size=%d, expected the %d bytes before the slow write", recorder.writtenSize, 3*testWritebackBytes)
		}
		time.Sleep(congestionDuration)
		appendIntervals(t, file, 10)
		if recorder.writtenSize != recorder.size || recorder.maxStepBytes > 2*testWritebackBytes {
			t.Errorf("%+v, expected every byte in steps of at most %d", *recorder, 2*testWritebackBytes)
		}
	})
}

func TestSyncEndsInBoundedTimeOnADeviceThatStaysCongested(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		set, file, recorder := createRecordedFile(t)
		startTime := time.Now()
		set.Congestion.endsAt.Store(new(startTime.Add(time.Hour)))
		appendIntervals(t, file, 500)
		require.NoError(t, set.Sync([]*File{file}))
		if elapsed := time.Since(startTime); elapsed != maxPauseCount*pauseDuration {
			t.Errorf("Sync took %s, expected %s", elapsed, maxPauseCount*pauseDuration)
		}
		if recorder.writtenSize != recorder.size || recorder.maxStepBytes > testWritebackBytes {
			t.Errorf("%+v, expected every byte in steps of at most %d", *recorder, testWritebackBytes)
		}
	})
}
