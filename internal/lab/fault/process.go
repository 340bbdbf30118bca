package fault

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/config"
)

const (
	logSegmentPattern = "current/log/*.log"
	// tornByteCount is less than any log record, so the last one stays partly written.
	tornByteCount = 7
)

// disruptProcess applies a fault that acts from outside. release is never nil.
func disruptProcess(
	ctx context.Context, processes Processes, id config.NodeID, fault Fault,
) (release func(), err error) {
	switch fault.Action {
	case ActionPause:
		return processes.PauseProcess(id), nil
	case ActionRollback:
		return rollBackDisk(ctx, processes, id, fault)
	}
	release = processes.StopProcess(id, fault.Action == ActionStop)
	directory := processes.GetDataDirectory(id)
	switch fault.Action {
	case ActionWipe:
		err = os.RemoveAll(directory)
	case ActionDestroy:
		err = errors.Join(os.RemoveAll(filepath.Dir(directory)), os.RemoveAll(processes.GetRecordPath(id)))
	case ActionTornLog:
		err = tearLogTail(directory)
	case ActionCorrupt:
		err = corruptFiles(directory)
	}
	return release, err
}

func rollBackDisk(ctx context.Context, processes Processes, id config.NodeID, fault Fault) (release func(), err error) {
	directory := processes.GetDataDirectory(id)
	// A finder or gateway has no data, so its old disk is an empty one.
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return func() {}, err
	}
	// The copy is outside the files that a concurrent ActionDestroy deletes.
	copyDirectory, err := os.MkdirTemp(filepath.Dir(filepath.Dir(directory)), "rollback-")
	if err != nil {
		return func() {}, err
	}
	defer os.RemoveAll(copyDirectory)

	// The copy of a suspended process's files equals what a crash leaves.
	resume := processes.PauseProcess(id)
	err = os.CopyFS(copyDirectory, os.DirFS(directory))
	resume()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return func() {}, fmt.Errorf("copy %s: %w", directory, err)
	}
	if !wait.SleepUnlessDone(ctx, fault.getPreparationTime()) {
		return func() {}, ctx.Err()
	}
	release = processes.StopProcess(id, false)
	if err := errors.Join(os.RemoveAll(directory), os.MkdirAll(filepath.Dir(directory), 0o700)); err != nil {
		return release, err
	}
	return release, os.Rename(copyDirectory, directory)
}

// tearLogTail zeroes the last written bytes of the log. Segments are
// preallocated with zeros, so the end of a file is not the end of its records.
func tearLogTail(directory string) error {
	segmentPaths, err := fs.Glob(os.DirFS(directory), logSegmentPattern)
	if err != nil {
		return err
	}
	for _, segmentPath := range slices.Backward(segmentPaths) {
		isEdited, err := editWrittenBytes(filepath.Join(directory, segmentPath), func(written []byte) {
			clear(written[max(len(written)-tornByteCount, 0):])
		})
		if isEdited || err != nil {
			return err
		}
	}
	return nil
}

func corruptFiles(directory string) error {
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			_, err = editWrittenBytes(path, func(written []byte) { written[len(written)/2] ^= 0xFF })
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// editWrittenBytes lets edit modify a file up to its last non-zero byte, if it has one.
func editWrittenBytes(path string, edit func(written []byte)) (isEdited bool, err error) {
	content, err := os.ReadFile(path)
	written := bytes.TrimRight(content, "\x00")
	if err != nil || len(written) == 0 {
		return false, err
	}
	edit(written)
	return true, os.WriteFile(path, content, 0o600)
}
