package storage_test

import (
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/test/longtest"
)

type byteState uint8

const (
	byteClean byteState = iota
	byteDirty
	// byteLost is readable from the page cache, but is not on the device and is never written again.
	byteLost
)

// pageCacheFS behaves like Linux after a failed writeback: the dirty pages become
// clean, one call reports the error, and later syncs succeed.
type pageCacheFS struct {
	*vfs.MemFS
	// getSyncError decides whether a sync or a writeback of a file fails.
	getSyncError func(path string, isWriteback bool) error
	mutex        sync.Mutex
	files        map[string]*cachedFileState
}

type cachedFileState struct {
	path  string
	bytes []byteState
}

func newPageCacheFS(getSyncError func(path string, isWriteback bool) error) *pageCacheFS {
	return &pageCacheFS{MemFS: vfs.NewCrashableMem(), getSyncError: getSyncError, files: map[string]*cachedFileState{}}
}

func (p *pageCacheFS) OpenReadWrite(
	path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption,
) (vfs.File, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, err := p.Stat(path); err != nil {
		p.files[path] = &cachedFileState{path: path}
	}
	file, err := p.MemFS.OpenReadWrite(path, category)
	return &cachedFile{File: file, cache: p, state: p.files[path]}, err
}

func (p *pageCacheFS) Rename(oldPath, newPath string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.files[newPath] = p.files[oldPath]
	p.files[newPath].path = newPath
	delete(p.files, oldPath)
	return p.MemFS.Rename(oldPath, newPath)
}

// cloneDevice returns what a power loss leaves.
func (p *pageCacheFS) cloneDevice() vfs.FS {
	device := p.CrashClone(vfs.CrashCloneCfg{})
	for path, state := range p.files {
		content, _ := device.UnsafeGetFileDataBuffer(path) // A removed file has no content.
		for offset := range min(len(content), len(state.bytes)) {
			if state.bytes[offset] == byteLost {
				content[offset] = 0
			}
		}
	}
	return device
}

type cachedFile struct {
	vfs.File
	cache       *pageCacheFS
	state       *cachedFileState
	writeOffset int
}

func (f *cachedFile) markDirty(offset, size int) {
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	f.state.bytes = append(f.state.bytes, make([]byteState, max(offset+size-len(f.state.bytes), 0))...)
	for index := range size {
		f.state.bytes[offset+index] = byteDirty
	}
}

func (f *cachedFile) Write(data []byte) (int, error) {
	f.markDirty(f.writeOffset, len(data))
	f.writeOffset += len(data)
	return f.File.Write(data)
}

func (f *cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.markDirty(int(offset), len(data))
	return f.File.WriteAt(data, offset)
}

func (f *cachedFile) writeDirtyBytes(isWriteback bool) error {
	err, result := f.cache.getSyncError(f.state.path, isWriteback), byteClean
	if err != nil {
		result = byteLost
	}
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	for offset, state := range f.state.bytes {
		if state == byteDirty {
			f.state.bytes[offset] = result
		}
	}
	return err
}

func (f *cachedFile) Sync() error                { return errors.Join(f.writeDirtyBytes(false), f.File.Sync()) }
func (f *cachedFile) SyncData() error            { return f.Sync() }
func (f *cachedFile) SyncTo(int64) (bool, error) { return false, f.writeDirtyBytes(true) }

// TestPowerLossAfterEachFailedSync restarts on the page cache, which confirms
// all that the restart has read, and then loses power.
func TestPowerLossAfterEachFailedSync(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	exported := exportSnapshotAt(t, installedIndex)
	for failingNumber := 1; ; failingNumber++ {
		syncCount, failedPath := 0, ""
		fileSystem := newPageCacheFS(func(path string, _ bool) error {
			syncCount++
			if syncCount != failingNumber {
				return nil
			}
			failedPath = path
			return syscall.EIO
		})
		var confirmed progress
		err := runLifecycle(fileSystem, exported, &confirmed)
		if failedPath == "" {
			requireNoError(t, err)
			return
		}
		requireError(t, err, syscall.EIO)
		restarted := startReplica(t, createOptions(fileSystem))
		confirmed.lastIndex = max(confirmed.lastIndex, restarted.appliedIndex)
		requireNoError(t, restarted.Close())
		if err := checkRecovery(fileSystem.cloneDevice(), confirmed); err != nil {
			t.Fatalf("sync %d of %s failed: %v", failingNumber, failedPath, err)
		}
	}
}

// TestSnapshotFailsAfterConcurrentWritebackError lets a background writeback take
// the kernel's only report of an error, and return it late.
func TestSnapshotFailsAfterConcurrentWritebackError(t *testing.T) {
	t.Parallel()
	const recordBytes, returnDelay = 3 << 20, 200 * time.Millisecond
	started, committed := make(chan struct{}), make(chan struct{})
	options := createOptions(newPageCacheFS(func(path string, isWriteback bool) error {
		if !isWriteback || !strings.HasSuffix(path, ".data") {
			return nil
		}
		close(started)
		select {
		case <-committed:
		case <-time.After(returnDelay):
		}
		return syscall.EIO
	}))
	options.Synchronous = false
	store, err := storage.Open(options)
	requireNoError(t, err)
	defer store.Close()
	record := make([]byte, recordBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(record) // ChaCha8 never fails.
	store.History.BeginEntry(1, 1, 0)
	store.History.Append(machine.StreamEvents, record)
	requireNoError(t, store.History.EndEntry())
	pending := store.BeginSnapshot(&raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1))})
	err = pending.Commit(func(io.Writer) error {
		<-started
		return nil
	})
	close(committed)
	requireError(t, err, syscall.EIO)
	if metadata := store.GetSnapshotMetadata(); metadata != nil {
		t.Errorf("snapshot={%v}, expected none", metadata)
	}
}
