// Package recovery takes, verifies and restores the backups of a cluster, in every format.
package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/server/backup"
)

// Source says where a backup and its key are.
type Source struct {
	Location objectstore.Location
	// KeyFile, unless it is empty, has priority over a key in the backup's directory, and that over DefaultKeyFile.
	KeyFile, DefaultKeyFile string
	// WorkDirectory receives a private directory for decrypted files until Backup.Close. The default is the system's.
	WorkDirectory string
}

// stateReader is implemented for each format.
type stateReader interface {
	FindState(limit time.Time) (*backup.State, error)
	FindLatestCopy(group string) (latest backup.GroupCopy, isFound bool)
	// VerifyChunks authenticates the stored objects, including those that no replay of the last state reads.
	VerifyChunks() (chunkCount int, err error)
}

// Backup is an open backup.
type Backup struct {
	backup.Descriptor
	stateReader
	// SkipsMovedDays makes Verify accept a backup without the days that have moved.
	SkipsMovedDays bool

	objects objectstore.Store
	// repository is nil for an earlier format, which has no moved days.
	repository    *backup.Repository
	workDirectory string
}

// Open checks the backup's format and key. The result reads from the backup while ctx is live. The caller closes it.
func Open(ctx context.Context, source Source) (_ *Backup, err error) {
	opened := new(Backup)
	if opened.objects, err = objectstore.Open(source.Location); err != nil {
		return nil, err
	}
	if opened.Descriptor, err = backup.FindDescriptor(ctx, opened.objects, source.loadKey); err != nil {
		return nil, err
	}
	if opened.Version < 1 || opened.Version > backup.FormatVersion {
		return nil, fmt.Errorf("%s has version=%d, expected 1 to %d", backup.DescriptorName, opened.Version, backup.FormatVersion)
	}
	if opened.workDirectory, err = os.MkdirTemp(source.WorkDirectory, atomicfile.StagingPrefix); err != nil {
		return nil, err
	}
	if opened.Version < backup.FormatVersion {
		opened.stateReader, err = openSnapshotDirectory(source.Location)
	} else {
		opened.stateReader, err = opened.openRepository(ctx, source)
	}
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return opened, nil
}

func (s Source) loadKey() (backup.Key, error) {
	includedKeyFile := filepath.Join(s.Location.Address, backup.KeyFileName)
	if _, err := os.Stat(includedKeyFile); err != nil || s.Location.IsBucket() {
		includedKeyFile = ""
	}
	key, err := backup.LoadKey(cmp.Or(s.KeyFile, includedKeyFile, s.DefaultKeyFile))
	if err != nil {
		return key, fmt.Errorf("%w; name the backup's key with --key", err)
	}
	return key, nil
}

func (b *Backup) openRepository(ctx context.Context, source Source) (*backup.Reader, error) {
	key, err := source.loadKey()
	if err != nil {
		return nil, err
	}
	b.repository = backup.NewRepository(b.objects, key, b.ClusterID)
	return b.repository.NewReader(ctx, b.workDirectory)
}

// Close removes the decrypted files.
func (b *Backup) Close() error { return os.RemoveAll(b.workDirectory) }
