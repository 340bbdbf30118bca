package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cervane/cervane/internal/base/objectstore"
)

// BackupFileName is the name of the backup file in the credentials directory of the operator and of BackupArchiveID.
const BackupFileName = "backup.toml"

// minBackupInterval bounds the rate at which the log archives start segments.
const minBackupInterval = time.Second

// BackupArchiveID is the log archive that runs the continuous backup of all archives.
var BackupArchiveID = NodeID{Role: RoleArchive, Member: 1}

// Backup describes the continuous backup.
type Backup struct {
	Location objectstore.Location
	// Interval is the time between two copies. Retention is the period within which the cluster can be restored.
	Interval, Retention time.Duration
	// MoveDaysAfter its cut-off, a closed day moves from the replicas to Location. That frees 200 bytes of each replica
	// for each payment. It is 0, for never, unless the operator knows Location to be as durable as the replicas, because
	// it then has the only copy (journal/decisions/moved-days.md).
	MoveDaysAfter time.Duration
	// HasUnrecordedRetention is true if release 0.5.0 has claimed Location, which then records no retention.
	HasUnrecordedRetention bool
}

// recordedRetentionComment is backupFile.IsRetentionRecorded. It is a comment, because 0.5.0 refuses unknown keys.
const recordedRetentionComment = "# is_retention_recorded = true"

type backupFile struct {
	Version             int                  `toml:"version"`
	IsRetentionRecorded bool                 `toml:"is_retention_recorded,commented,omitempty"`
	Interval            string               `toml:"interval"`
	Retention           string               `toml:"retention"`
	MoveDaysAfter       string               `toml:"move_days_after"`
	Location            objectstore.Location `toml:"location"`
}

// Validate checks every field, and performs no I/O.
func (b Backup) Validate() error {
	switch {
	case b.Interval < minBackupInterval:
		return fmt.Errorf("interval=%s: expected at least %s", b.Interval, minBackupInterval)
	case b.MoveDaysAfter < 0:
		return fmt.Errorf("move_days_after=%s: expected 0 or more", b.MoveDaysAfter)
	case b.Retention < b.Interval:
		return fmt.Errorf("retention=%s: expected at least interval=%s", b.Retention, b.Interval)
	}
	_, err := objectstore.Open(b.Location)
	return err
}

// LoadBackup reads the backup file in credentialsDirectory. It returns fs.ErrNotExist if there is none.
func LoadBackup(credentialsDirectory string) (Backup, error) {
	var file backupFile
	path := filepath.Join(credentialsDirectory, BackupFileName)
	content, err := os.ReadFile(path)
	if err == nil {
		err = decodeContent(path, content, &file)
	}
	if err != nil {
		return Backup{}, err
	}
	interval, intervalErr := time.ParseDuration(file.Interval)
	retention, retentionErr := time.ParseDuration(file.Retention)
	moveAfter, moveErr := time.ParseDuration(cmp.Or(file.MoveDaysAfter, "0"))
	backup := Backup{Location: file.Location, Interval: interval, Retention: retention, MoveDaysAfter: moveAfter}
	backup.HasUnrecordedRetention = !bytes.Contains(content, []byte(recordedRetentionComment))
	if err := errors.Join(intervalErr, retentionErr, moveErr, backup.Validate()); err != nil {
		return Backup{}, fmt.Errorf("%s: %w", path, err)
	}
	return backup, nil
}

// Save replaces the backup file in credentialsDirectory.
func (b Backup) Save(credentialsDirectory string) error {
	return encodeFile(filepath.Join(credentialsDirectory, BackupFileName), backupFile{
		Version: formatVersion, Interval: b.Interval.String(), Retention: b.Retention.String(), Location: b.Location,
		MoveDaysAfter: b.MoveDaysAfter.String(), IsRetentionRecorded: !b.HasUnrecordedRetention,
	})
}
