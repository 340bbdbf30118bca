package recovery

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/backup"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	pollInterval = 250 * time.Millisecond
	// statusTimeout bounds one call to an archive, which may be paused.
	statusTimeout = 3 * time.Second
)

var errNoArchive = errors.New(`a backup needs a log archive; add one with "cervane cluster add archive"`)

// CreateBackup writes a backup with every write that was confirmed before the call into a directory that is empty or
// absent, and returns the time of its state. The directory also holds the backup's key, so it is self-contained.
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
		copier := backup.NewCopier(backup.CopierConfig{
			Repository: backup.NewRepository(objects, key, access.Config.ID), GetConnection: access.GetConnection,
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
	return capturedAt, err
}

// GetKeyFile returns the path of the key of the cluster's continuous backup.
func GetKeyFile(access *cluster.Access) string {
	return filepath.Join(access.GetCredentialsDirectory(), backup.KeyFileName)
}

// EnableBackup makes the first archive run a continuous backup, and creates the cluster's key unless it has one.
func EnableBackup(ctx context.Context, access *cluster.Access, settings config.Backup) (err error) {
	if access.Config.Settings.ArchiveCount == 0 {
		return errNoArchive
	}
	if err := settings.Validate(); err != nil {
		return err
	}
	if settings.MoveDaysAfter > 0 {
		if err := access.GetUpgradeState(ctx).CheckFinished(); err != nil {
			return fmt.Errorf("move_days_after=%s: %w", settings.MoveDaysAfter, err)
		}
	}
	// On separate machines, a directory is one of the archive's host.
	location := &settings.Location
	isReachable := location.IsBucket() || access.IsLocal()
	if !isReachable && !filepath.IsAbs(location.Address) {
		return fmt.Errorf("location=%q: expected an absolute path on the host of %s", location.Address, config.BackupArchiveID)
	} else if !location.IsBucket() {
		if location.Address, err = filepath.Abs(location.Address); err != nil {
			return err
		}
	}
	key, err := backup.LoadKey(GetKeyFile(access))
	if errors.Is(err, fs.ErrNotExist) {
		if key, err = backup.GenerateKey(); err == nil {
			err = key.Save(GetKeyFile(access))
		}
	}
	if err != nil {
		return err
	}
	if isReachable {
		objects, err := objectstore.Open(*location)
		if err == nil {
			_, err = backup.NewRepository(objects, key, access.Config.ID).ClaimLocation(ctx)
		}
		if err != nil {
			return err
		}
	}
	if err := settings.Save(access.GetCredentialsDirectory()); err != nil {
		return err
	}
	return access.PublishBackupFiles(ctx)
}

// DisableBackup ends the continuous backup. The stored objects and the operator's key stay.
func DisableBackup(ctx context.Context, access *cluster.Access) error {
	if err := atomicfile.Remove(filepath.Join(access.GetCredentialsDirectory(), config.BackupFileName)); err != nil {
		return err
	}
	return access.PublishBackupFiles(ctx)
}

// WaitForBackup returns the status of the continuous backup once it is up to date, or with an error after timeout.
func WaitForBackup(ctx context.Context, access *cluster.Access, timeout time.Duration) (*pb.BackupStatus, error) {
	if access.Config.Settings.ArchiveCount == 0 {
		return nil, errNoArchive
	}
	for deadline := time.Now().Add(timeout); ; {
		status, err := fetchBackupStatus(ctx, access)
		if err == nil || time.Now().After(deadline) || !wait.SleepUnlessDone(ctx, pollInterval) {
			return status, err
		}
	}
}

func fetchBackupStatus(ctx context.Context, access *cluster.Access) (*pb.BackupStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := pb.NewBackupServiceClient(access.GetConnection(config.BackupArchiveID)).GetBackupStatus(ctx, &pb.GetBackupStatusRequest{})
	if err != nil {
		return nil, fmt.Errorf("%s does not answer, so no backup is running: %w", config.BackupArchiveID, err)
	}
	switch settings, err := config.LoadBackup(access.GetCredentialsDirectory()); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return status, err
	case status.Problem != "":
		return status, fmt.Errorf("the backup is falling behind: %s", status.Problem)
	case status.Location != settings.Location.Address:
		return status, fmt.Errorf("%s has location=%q, expected %q; see \"cervane machine list\"", config.BackupArchiveID, status.Location, settings.Location.Address)
	case status.Location == "":
		return status, errors.New(`the cluster has no continuous backup; start one with "cervane backup enable"`)
	case status.CutTimeMs == 0:
		return status, errors.New("the first copy is not complete yet")
	}
	return status, nil
}
