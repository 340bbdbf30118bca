package disk

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadMonitor tells whether a read of a file hangs. It is safe for concurrent use, and its zero value is ready.
type ReadMonitor struct {
	// pendingCounts counts the running reads by the parity of the period in which they have begun.
	pendingCounts [2]atomic.Int64
	period        atomic.Uint32

	mutex           sync.Mutex
	periodStartedAt time.Time
}

// HasStalledRead reports whether a read has lasted for timeout since an earlier call that has seen it run.
func (m *ReadMonitor) HasStalledRead(timeout time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.pendingCounts[(m.period.Load()+1)%2].Load() > 0 {
		return time.Since(m.periodStartedAt) >= timeout
	}
	m.period.Add(1)
	m.periodStartedAt = time.Now()
	return false
}

// WrapFileSystem returns a file system whose positioned reads the monitor observes.
func (m *ReadMonitor) WrapFileSystem(fileSystem vfs.FS) vfs.FS { return monitoredFS{fileSystem, m} }

type monitoredFS struct {
	vfs.FS
	monitor *ReadMonitor
}

func (f monitoredFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &monitoredFile{file, f.monitor}, nil
}

func (f monitoredFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.Create(name, category))
}

func (f monitoredFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return f.wrapFile(f.FS.Open(name, options...))
}

func (f monitoredFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.wrapFile(f.FS.OpenReadWrite(name, category, options...))
}

type monitoredFile struct {
	vfs.File
	monitor *ReadMonitor
}

func (f *monitoredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	pendingCount := &f.monitor.pendingCounts[f.monitor.period.Load()%2]
	pendingCount.Add(1)
	defer pendingCount.Add(-1)
	return f.File.ReadAt(buffer, offset)
}
