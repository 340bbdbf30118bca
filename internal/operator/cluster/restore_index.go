package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxClockError is how far the clock of a restore may be behind that of its backup or of the previous cluster.
	maxClockError = time.Minute
	// usedIndexFileName is in the directory of a backup, of a loss report and of a restored cluster.
	usedIndexFileName = "used-index.json"
)

// usedIndexRecord is the content of usedIndexFileName.
type usedIndexRecord struct {
	// UsedIndex is a log index that a right clock has passed, unless an earlier restore had a fast one.
	UsedIndex uint64 `json:"used_index"`
}

// ReadUsedIndex makes Restore start its logs above those that directory records, if it has such a record.
// directory is that of a loss report, of a backup or of a restored cluster.
func (b *Backup) ReadUsedIndex(directory string) error {
	var record usedIndexRecord
	err := loadJSON(filepath.Join(directory, usedIndexFileName), &record)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	b.usedIndex = max(b.usedIndex, record.UsedIndex)
	return nil
}

// saveUsedIndex stores the record in directory, and in the backup for its later restores.
func (b *Backup) saveUsedIndex(directory string) error {
	record := usedIndexRecord{UsedIndex: b.usedIndex}
	// A backup may be read-only.
	_ = saveJSON(filepath.Join(b.directory, usedIndexFileName), record)
	return saveJSON(filepath.Join(directory, usedIndexFileName), record)
}

// chooseFirstIndex returns a log index above those of the original cluster and of every earlier restore, which may be
// unreachable. It derives from the time, which no log can outrun. If the backup or a record shows that
// this clock or an earlier one is wrong, it continues after the highest known index instead.
func (b *Backup) chooseFirstIndex(now time.Time) (uint64, error) {
	if now.Before(b.CapturedAt.Add(-maxClockError)) {
		return 0, fmt.Errorf("this machine's time=%s precedes the backup's captured_at=%s; correct its clock",
			now.UTC().Format(time.RFC3339), b.CapturedAt.Format(time.RFC3339))
	}
	firstIndex, usedIndex := storage.ConvertTimeToCursor(now), b.usedIndex
	for _, entry := range b.Groups {
		usedIndex = max(usedIndex, entry.Cursor)
	}
	if firstIndex <= usedIndex {
		firstIndex = usedIndex + storage.MaxLogLength
	}
	if firstIndex > storage.MaxFirstCursor {
		return 0, fmt.Errorf("first_index=%d, expected at most %d; check this machine's time=%s and used_index=%d",
			firstIndex, uint64(storage.MaxFirstCursor), now.UTC().Format(time.RFC3339), usedIndex)
	}
	return firstIndex, nil
}

// reserveFirstIndex is chooseFirstIndex for a restore into directory, and records the result.
func (b *Backup) reserveFirstIndex(directory string, now time.Time) (uint64, error) {
	firstIndex, err := b.chooseFirstIndex(now)
	if err != nil {
		return 0, err
	}
	b.usedIndex = firstIndex
	return firstIndex, b.saveUsedIndex(directory)
}

// estimateUsedIndex returns usedIndexRecord.UsedIndex for the status of a ledger of the previous cluster.
func estimateUsedIndex(status *pb.LedgerStatus) uint64 {
	// The ledger's time covers the longer log of a lost group, but may itself be far ahead.
	timeIndex := storage.ConvertTimeToCursor(time.UnixMilli(status.TimeMs).Add(-maxClockError))
	return min(max(status.Cursor, timeIndex), status.Cursor+storage.MaxLogLength)
}
