package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/base/wait"
)

// The ledgers delete a day that has moved, so the log archive keeps a second copy of each record on its own disk. Either
// copy restores the other. See journal/bugs/backup/moved-days.md.
const (
	// A new record needs minFreePercent of the disk, because its day would otherwise stay in the archive's snapshots.
	// The copy of a record that has already moved needs minRefillFreePercent.
	minFreePercent, minRefillFreePercent = 1, 10
	// refillInterval follows a complete refill, and refillRetryInterval a failed one.
	refillInterval, refillRetryInterval = time.Hour, time.Minute
)

// DayCopies holds the local copies. Each is the result of computeCopyDigest and then the content of a pb.DayRecord.
type DayCopies struct {
	objects objectstore.Store
	// GetFreePercent describes their disk.
	GetFreePercent func() (int, error)
}

// NewDayCopies takes the data directory of the node. It performs no I/O.
func NewDayCopies(dataDirectory string) DayCopies {
	// Only a bucket's address can be invalid.
	objects, _ := objectstore.Open(objectstore.Location{Address: filepath.Join(dataDirectory, "moved")})
	return DayCopies{objects: objects, GetFreePercent: func() (int, error) {
		var status syscall.Statfs_t
		err := syscall.Statfs(dataDirectory, &status)
		return int(100 * status.Bavail / max(status.Blocks, 1)), err
	}}
}

func computeCopyDigest(name string, content []byte) []byte {
	digest := sha256.Sum256(slices.Concat([]byte(name), content))
	return digest[:]
}

// findRecord reports false for a copy that is missing, damaged or unreadable.
func (c DayCopies) findRecord(ctx context.Context, name string) (content []byte, isIntact bool) {
	stored, err := c.objects.GetObject(ctx, dayDirectory+"/"+name)
	if err != nil || len(stored) < sha256.Size {
		return nil, false
	}
	return stored[sha256.Size:], bytes.Equal(stored[:sha256.Size], computeCopyDigest(name, stored[sha256.Size:]))
}

// storeRecord writes nothing if the copy already has content.
func (c DayCopies) storeRecord(ctx context.Context, name string, content []byte, minPercent int) error {
	if stored, isIntact := c.findRecord(ctx, name); isIntact && bytes.Equal(stored, content) {
		return nil
	}
	freePercent, err := c.GetFreePercent()
	if err == nil && freePercent < minPercent {
		err = fmt.Errorf("free_percent=%d, expected at least %d", freePercent, minPercent)
	}
	if err == nil {
		err = c.objects.PutObject(ctx, dayDirectory+"/"+name, append(computeCopyDigest(name, content), content...))
	}
	if err != nil {
		return fmt.Errorf("the log archive's disk has no second copy of %s/%s: %w", dayDirectory, name, err)
	}
	return nil
}

// refillFrom copies each record of repository that has no local copy, as after the replacement of the archive's machine.
func (c DayCopies) refillFrom(ctx context.Context, repository *Repository) (damage error) {
	names, err := repository.ListDayRecords(ctx)
	copied, copiedErr := c.objects.ListObjects(ctx, dayDirectory)
	if err := errors.Join(err, copiedErr); err != nil {
		return err
	}
	for _, name := range names {
		if _, isCopied := slices.BinarySearch(copied, dayDirectory+"/"+name); isCopied {
			continue
		}
		content, err := repository.GetDayRecord(ctx, name)
		if errors.Is(err, errDamaged) {
			damage = err
			continue
		}
		if err == nil {
			err = c.storeRecord(ctx, name, content, minRefillFreePercent)
		}
		if err != nil {
			return err
		}
	}
	return damage
}

// RefillCopies returns when ctx ends. A failure is logged, and "cervane backup status" reports the missing copies.
func (s *DayService) RefillCopies(ctx context.Context) error {
	var refilled *target
	var nextRefillAt time.Time
	for wait.SleepUntilMultiple(ctx, filePollInterval) {
		// The Runner reports an error.
		current, _ := s.Runner.loadTarget()
		if current == nil || current == refilled && time.Now().Before(nextRefillAt) {
			continue
		}
		interval := refillInterval
		if err := s.Copies.refillFrom(ctx, current.repository); err != nil && ctx.Err() == nil {
			s.Runner.Logger.Warn("cannot copy the moved days from the backup's location", "error", err)
			interval = refillRetryInterval
		}
		refilled, nextRefillAt = current, time.Now().Add(interval)
	}
	return nil
}
