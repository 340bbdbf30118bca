package recovery

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/backup"
	"github.com/cervane/cervane/internal/server/config"
)

const (
	pollInterval = 250 * time.Millisecond
	// statusTimeout bounds one call to an archive, which may be paused.
	statusTimeout = 3 * time.Second
)

var errNoArchive = errors.New(`a backup needs a log archive; add one with "cervane cluster add archive"`)

// CreateBackup writes a backup with every write that was confirmed before the call into a directory that is empty or
// absent, and returns the time of its state. The directory also holds the backup's key. AddMovedDays makes it self-contained.
// attachTimeout bounds the wait for groups that are detached, and for archives that do not answer.
func CreateBackup(ctx context.Context, access *cluster.Access, directory string, attachTimeout time.Duration) (capturedAt time.Time, err error) {
	if access.Config.Settings.ArchiveCount == 0 {
		return capturedAt, errNoArchive
	}
	err = atomicfile.CreateDirectory(directory, backup.DescriptorName, func(staging string) error {
		key, keyErr := backup.GenerateKey()
		objects, storeErr := objectstore.Open(objectstore.Location{Address: staging})
		if err := errors.Join(keyErr, storeErr); err != nil {
			return err
		}
		repository := backup.NewRepository(objects, key, access.Config.ID)
		if _, err := repository.ClaimLocation(ctx, nil); err != nil {
			return err
		}
		copier := backup.NewCopier(backup.CopierConfig{
			Repository: repository, GetConnection: access.GetConnection,
			GetSettings: func() config.Settings { return access.Config.Settings }, Retention: time.Hour,
		})
		defer copier.Close()
		err := copier.CopyArchives(ctx)
		for deadline := time.Now().Add(attachTimeout); err != nil && time.Now().Before(deadline) && wait.SleepUnlessDone(ctx, pollInterval); {
			err = copier.CopyArchives(ctx)
		}
		capturedAt = time.UnixMilli(copier.GetCutTimeMS()).UTC()
		return errors.Join(err, key.Save(filepath.Join(staging, backup.KeyFileName)))
	})
	if err != nil {
		return capturedAt, err
	}
	if err := checkStateTime(capturedAt, time.Now()); err != nil {
		return capturedAt, fmt.Errorf("%s is written, but a restore here would refuse it: %w", directory, err)
	}
	return capturedAt, nil
}
