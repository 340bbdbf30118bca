package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/backup"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// claimTimeout covers the start of an archive.
	claimTimeout = 30 * time.Second
	// objectCheckTimeout bounds an archive's reading of the last state.
	objectCheckTimeout = time.Hour
)

// OmittedOptions names the settings of a continuous backup that the operator has not given.
type OmittedOptions struct {
	Interval, Retention, MoveDaysAfter bool
}

// GetKeyFile returns the path of the key of the cluster's continuous backup.
func GetKeyFile(access *cluster.Access) string {
	return filepath.Join(access.GetCredentialsDirectory(), backup.KeyFileName)
}

// EnableBackup is ConfigureBackup without omitted options.
func EnableBackup(ctx context.Context, access *cluster.Access, settings config.Backup) error {
	return ConfigureBackup(ctx, access, &settings, OmittedOptions{})
}

// ConfigureBackup makes the first archive run a continuous backup, and creates the cluster's key unless it has one.
// It replaces the defaults of the omitted options in settings with their present values, so a repetition deletes nothing.
func ConfigureBackup(ctx context.Context, access *cluster.Access, settings *config.Backup, omitted OmittedOptions) (err error) {
	if access.Config.Settings.ArchiveCount == 0 {
		return errNoArchive
	}
	// On separate machines, a directory is one of the archive's host.
	location := &settings.Location
	isReachable := location.IsBucket() || access.IsLocal()
	if !isReachable && !filepath.IsAbs(location.Address) {
		return fmt.Errorf("location=%q: expected an absolute path on the host of %s", location.Address, config.BackupArchiveID)
	}
	objects, err := objectstore.Open(*location)
	if err == nil && !location.IsBucket() {
		location.Address, err = filepath.Abs(location.Address)
	}
	if err != nil {
		return err
	}
	// A damaged file is replaced. The location then still has the retention.
	claim := &pb.BackupClaim{KeepsLongerRetention: omitted.Retention}
	if present, err := config.LoadBackup(access.GetCredentialsDirectory()); err == nil {
		omitted.copyValues(settings, present)
		claim.IsPresentRetention = omitted.Retention && location.Address == present.Location.Address
		claim.IsPresentRetentionRecorded = claim.IsPresentRetention && !present.HasUnrecordedRetention
	}
	if err := settings.Validate(); err != nil {
		return err
	}
	if settings.MoveDaysAfter > 0 && !omitted.MoveDaysAfter {
		if err := access.GetUpgradeState(ctx).CheckFinished(); err != nil {
			return fmt.Errorf("move_days_after=%s: %w", settings.MoveDaysAfter, err)
		}
	}
	key, err := loadOrCreateKey(access)
	if err != nil {
		return err
	}
	repository := backup.NewRepository(objects, key, access.Config.ID)
	claim.RetentionNs = int64(settings.Retention)
	var recorded *pb.BackupClaim
	if isReachable {
		recorded, err = repository.ClaimLocation(ctx, claim)
	} else {
		recorded, err = claimRemoteDirectory(ctx, access, repository.NewClaimRequest(location.Address, claim))
	}
	if err != nil {
		return err
	}
	settings.Retention, settings.HasUnrecordedRetention = time.Duration(cmp.Or(recorded, claim).RetentionNs), recorded == nil
	if err := settings.Save(access.GetCredentialsDirectory()); err != nil {
		return err
	}
	return access.PublishBackupFiles(ctx)
}

func (o OmittedOptions) copyValues(settings *config.Backup, present config.Backup) {
	if o.Interval {
		settings.Interval = present.Interval
	}
	if o.Retention {
		settings.Retention = present.Retention
	}
	// Only the operator can say that another location is durable enough for an only copy.
	if o.MoveDaysAfter && settings.Location.Address == present.Location.Address {
		settings.MoveDaysAfter = present.MoveDaysAfter
	}
}

func loadOrCreateKey(access *cluster.Access) (backup.Key, error) {
	key, err := backup.LoadKey(GetKeyFile(access))
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	if access.HasPublishedBackupKey() {
		return key, fmt.Errorf("the cluster has a backup's key, but %s is absent; copy it from the operator's directory that has enabled the backup",
			GetKeyFile(access))
	}
	if key, err = backup.GenerateKey(); err != nil {
		return key, err
	}
	return key, key.Save(GetKeyFile(access))
}

// claimRemoteDirectory returns nil if the archive records no retention.
func claimRemoteDirectory(ctx context.Context, access *cluster.Access, request *pb.ClaimBackupDirectoryRequest) (*pb.BackupClaim, error) {
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	archive := pb.NewBackupServiceClient(access.GetConnection(config.BackupArchiveID))
	claim, err := archive.ClaimBackupDirectory(ctx, request, grpc.WaitForReady(true))
	if status.Code(err) == codes.Unimplemented {
		// An archive of release 0.5.0 claims the directory at its first copy.
		if backup.NeedsStoredRetention(request.Claim) {
			return nil, fmt.Errorf("%s runs release 0.5.0, which cannot report the retention of directory=%s; pass --retention",
				config.BackupArchiveID, request.Directory)
		}
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("%s cannot use directory=%s: %s", config.BackupArchiveID, request.Directory, status.Convert(err).Message())
	}
	return claim, nil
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
		state, err := fetchBackupStatus(ctx, access, false)
		if err == nil {
			state, err = fetchBackupStatus(ctx, access, true)
		}
		if err == nil || time.Now().After(deadline) || !wait.SleepUnlessDone(ctx, pollInterval) {
			return state, err
		}
	}
}

func fetchBackupStatus(ctx context.Context, access *cluster.Access, checksObjects bool) (*pb.BackupStatus, error) {
	timeout := statusTimeout
	if checksObjects {
		timeout = objectCheckTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	archive := pb.NewBackupServiceClient(access.GetConnection(config.BackupArchiveID))
	state, err := archive.GetBackupStatus(ctx, &pb.GetBackupStatusRequest{ChecksObjects: checksObjects})
	if err != nil {
		return nil, fmt.Errorf("%s does not answer, so no backup is running: %w", config.BackupArchiveID, err)
	}
	switch settings, err := config.LoadBackup(access.GetCredentialsDirectory()); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return state, err
	case state.Problem != "":
		return state, fmt.Errorf("the backup is falling behind: %s", state.Problem)
	case state.Location != settings.Location.Address:
		return state, fmt.Errorf("%s has location=%q, expected %q; see \"cervane machine list\"", config.BackupArchiveID, state.Location, settings.Location.Address)
	case state.Location == "":
		return state, errors.New(`the cluster has no continuous backup; start one with "cervane backup enable"`)
	case state.CutTimeMs == 0:
		return state, errors.New("the first copy is not complete yet")
	}
	return state, checkStateTime(time.UnixMilli(state.CutTimeMs), time.Now())
}
