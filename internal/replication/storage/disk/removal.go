package disk

import (
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Freeing a gigabyte at once takes the caller 300 ms, and delays the syncs of every log on the device by 60 ms. A
// larger file than shrinkStepBytes is therefore freed in steps, at up to 1.6 GB/s (journal/measurements/snapshot-stalls.md).
const (
	shrinkStepBytes = 16 << 20
	shrinkPause     = 10 * time.Millisecond
)

// removeFile closes the file and removes its name. It does not wait for the blocks of a large file to be freed.
func (f *File) removeFile() {
	var remainder *os.File
	if f.GetSize() > shrinkStepBytes && f.handle.Fd() != vfs.InvalidFd {
		remainder, _ = os.OpenFile(f.GetPath(), os.O_WRONLY, 0)
	}
	_ = f.handle.Close()
	_ = f.set.directory.FS.Remove(f.GetPath())
	if remainder != nil {
		go shrinkAndClose(remainder)
	}
}

// RemoveGradually removes the names at once, and frees the blocks of the large files in the background, one file at a
// time. If mayTruncate is set, the files must have no reader, and each is freed in steps.
func (d Directory) RemoveGradually(names []string, mayTruncate bool) (err error) {
	var remainders []*os.File
	var sizes []int64
	for _, name := range names {
		if info, err := d.FS.Stat(d.GetPath(name)); err == nil && info.Size() > shrinkStepBytes && isSystemFile(info) {
			if remainder, err := os.OpenFile(d.GetPath(name), os.O_WRONLY, 0); err == nil {
				remainders, sizes = append(remainders, remainder), append(sizes, info.Size())
			}
		}
		err = errors.Join(err, d.FS.Remove(d.GetPath(name)))
	}
	if len(remainders) > 0 {
		go func() {
			for index, remainder := range remainders {
				if mayTruncate {
					shrinkAndClose(remainder)
				} else {
					_ = remainder.Close()
					time.Sleep(time.Duration(sizes[index]/shrinkStepBytes) * shrinkPause)
				}
			}
		}()
	}
	return err
}

func isSystemFile(info os.FileInfo) bool {
	_, hasStatus := info.Sys().(*syscall.Stat_t)
	return hasStatus
}

// shrinkAndClose leaves the contents of a file that still has a name, such as an operator's hard link.
func shrinkAndClose(file *os.File) {
	defer file.Close()
	var status syscall.Stat_t
	if syscall.Fstat(int(file.Fd()), &status) != nil || status.Nlink > 0 {
		return
	}
	for size := status.Size - shrinkStepBytes; size > 0 && file.Truncate(size) == nil; size -= shrinkStepBytes {
		time.Sleep(shrinkPause)
	}
}
