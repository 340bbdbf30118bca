package disk

import (
	"bufio"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/base/stage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const readBufferBytes = 256 << 10

// File is a member of a FileSet. One goroutine may append while others read.
type File struct {
	set            *FileSet
	number         uint64
	handle         vfs.File
	size           atomic.Int64
	referenceCount atomic.Int32
	// writtenBackSize is the end of the last writeback. Changing it takes syncMutex.
	writtenBackSize atomic.Int64
	// meter is nil in a file that is only read.
	meter *stage.Meter

	// syncMutex serializes writebacks and syncs, and guards the fields below. The kernel reports a failed
	// writeback to one call only and marks the pages clean, so syncError must fail every later sync.
	syncMutex  sync.Mutex
	syncedSize int64
	syncError  error
}

func newFile(set *FileSet, number uint64, handle vfs.File, size int64) *File {
	file := &File{set: set, number: number, handle: handle, syncedSize: size}
	file.size.Store(size)
	file.writtenBackSize.Store(size)
	file.referenceCount.Store(1)
	return file
}

// GetPath returns the path of the file.
func (f *File) GetPath() string {
	return f.set.directory.GetPath(formatFileName(f.number))
}

// GetNumber returns a number that no other file of the set has had since it was opened.
func (f *File) GetNumber() uint64 { return f.number }

// GetSize returns the offset of the next Append.
func (f *File) GetSize() int64 {
	return f.size.Load()
}

// Describe returns a description of the current contents for a manifest.
func (f *File) Describe() *pb.StoredFile {
	return &pb.StoredFile{Number: f.number, Size: f.GetSize()}
}

// Retain adds a reference.
func (f *File) Retain() {
	f.referenceCount.Add(1)
}

// Release drops a reference. Errors are ignored: the contents are either synced
// or unused, and OpenFileSet removes a file that remains.
func (f *File) Release() {
	if f.referenceCount.Add(-1) > 0 {
		return
	}
	if f.set.isRemovalDisabled.Load() {
		_ = f.handle.Close()
	} else {
		f.removeFile()
	}
}

// RetainAll adds a reference to each of files.
func RetainAll(files []*File) {
	for _, file := range files {
		file.Retain()
	}
}

// ReleaseAll drops a reference to each of files.
func ReleaseAll(files []*File) {
	for _, file := range files {
		file.Release()
	}
}

// Append writes frames at the end of the file, and may modify them.
func (f *File) Append(frames []byte) error {
	defer f.meter.FinishStep(time.Now())
	f.meter.AddWrittenBytes(int64(len(frames)))
	f.set.writtenBytes.Add(int64(len(frames)))
	if _, err := f.handle.Write(frames); err != nil {
		return fmt.Errorf("append to %s: %w", f.GetPath(), err)
	}
	f.size.Add(int64(len(frames)))
	return nil
}

// AppendWithWriteback is Append for background work: it also waits for the
// device, so that a large file is written at an even rate.
func (f *File) AppendWithWriteback(frames []byte) error {
	previousSize := f.GetSize()
	if err := f.Append(frames); err != nil || !f.IsWritebackDue(previousSize) {
		return err
	}
	return f.WriteBack()
}

// IsWritebackDue reports whether WriteBack should follow the Append that began at previousSize.
func (f *File) IsWritebackDue(previousSize int64) bool {
	return previousSize/f.set.writebackBytes != f.GetSize()/f.set.writebackBytes
}

// WriteBack waits for the earlier writebacks, and starts one of further dirty pages. It gives no durability.
// It does nothing while the device is congested, and later catches up by one interval in each call.
func (f *File) WriteBack() error {
	if f.set.Congestion.isActive() {
		return nil
	}
	return f.writeBackBytes(2 * f.set.writebackBytes)
}

func (f *File) writeBackBytes(byteCount int64) error {
	f.syncMutex.Lock()
	defer f.syncMutex.Unlock()
	if f.syncError == nil {
		defer f.meter.FinishStep(time.Now())
		end := min(f.writtenBackSize.Load()+byteCount, f.GetSize())
		_, f.syncError = f.handle.SyncTo(end)
		f.writtenBackSize.Store(end)
	}
	return f.WrapError(f.syncError)
}

// writeBackDeferred writes in steps what WriteBack has left of the present contents, so that a sync has little to do.
func (f *File) writeBackDeferred(pause func()) error {
	for size := f.GetSize(); size-f.writtenBackSize.Load() > f.set.writebackBytes; pause() {
		if err := f.writeBackBytes(max(f.set.writebackBytes/2, 1)); err != nil {
			return err
		}
	}
	return nil
}

func (f *File) syncData() error {
	f.syncMutex.Lock()
	defer f.syncMutex.Unlock()
	if size := f.GetSize(); f.syncError == nil && f.syncedSize != size {
		defer f.meter.FinishStep(time.Now())
		f.syncedSize, f.syncError = size, f.handle.Sync()
		f.writtenBackSize.Store(size)
	}
	return f.WrapError(f.syncError)
}

// WrapError adds the path of the file to a non-nil err.
func (f *File) WrapError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", f.GetPath(), err)
}

// CheckFormat verifies the header of the file.
func (f *File) CheckFormat(format Format) error {
	return f.WrapError(format.ReadHeader(io.NewSectionReader(f.handle, 0, f.GetSize())))
}

// ReadRange returns the unverified bytes in [offset, end), in the storage of buffer.
func (f *File) ReadRange(buffer []byte, offset, end int64) ([]byte, error) {
	data, err := ReadAt(f.handle, buffer, offset, end-offset)
	return data, f.WrapError(err)
}

// ReadFrameAt returns the verified frame in [offset, end), in the storage of buffer.
func (f *File) ReadFrameAt(buffer []byte, offset, end int64) ([]byte, error) {
	frame, err := ReadAt(f.handle, buffer, offset, end-offset)
	var payload []byte
	if err == nil {
		payload, _, err = ParseFrame(frame)
	}
	if err != nil {
		return nil, f.WrapErrorAt(offset, err)
	}
	return frame[:FrameOverhead+len(payload)], nil
}

// WrapErrorAt is WrapError for the frames at offset.
func (f *File) WrapErrorAt(offset int64, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("read %s at offset=%d: %w", f.GetPath(), offset, err)
}

// NewReader returns a sequential reader of the first size bytes.
func (f *File) NewReader(size int64) *bufio.Reader {
	return bufio.NewReaderSize(io.NewSectionReader(f.handle, 0, size), int(min(size, readBufferBytes)))
}
