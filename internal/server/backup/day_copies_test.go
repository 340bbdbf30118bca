package backup_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/backup"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const dayRecordName, dayRecordContent = "2027-01-01-ledger-1-0123456789abcdef-1", "statements"

func newDayCopies(dataDirectory string, freePercent int) backup.DayCopies {
	copies := backup.NewDayCopies(dataDirectory)
	copies.GetFreePercent = func() (int, error) { return freePercent, nil }
	return copies
}

func (f *fixture) newDayService(runner *backup.Runner) *backup.DayService {
	return &backup.DayService{Runner: runner, Copies: newDayCopies(f.TempDir(), 50), Authorize: func(context.Context) error { return nil }}
}

func putDayRecord(ctx context.Context, service *backup.DayService) error {
	_, err := service.PutDayRecord(ctx, &pb.DayRecord{Name: dayRecordName, Content: []byte(dayRecordContent)})
	return err
}

func (f *fixture) readDayRecord(service *backup.DayService, allowsLocalCopy bool) error {
	f.Helper()
	record, err := service.GetDayRecord(f.Context(), &pb.GetDayRecordRequest{Name: dayRecordName, AllowsLocalCopy: allowsLocalCopy})
	if err == nil && string(record.Content) != dayRecordContent {
		f.Errorf("content=%q, expected %q", record.Content, dayRecordContent)
	}
	return err
}

// startDayStore returns a service with one record, and the path of its local copy.
func (f *fixture) startDayStore() (service *backup.DayService, copyPath string) {
	f.claimLocation()
	service, dataDirectory := f.newDayService(f.newRunner()), f.TempDir()
	service.Copies = newDayCopies(dataDirectory, 50)
	require.NoError(f, putDayRecord(f.Context(), service))
	return service, filepath.Join(dataDirectory, "moved", "days", dayRecordName)
}

func (f *fixture) requireRecordWithoutItsLocation(service *backup.DayService) {
	f.Helper()
	require.NoError(f, os.RemoveAll(filepath.Join(f.directory, "days")))
	require.NoError(f, f.readDayRecord(service, true))
	requireErrorText(f.T, f.readDayRecord(service, false), "stores the log archive's copy")
}

func TestDamagedLocalCopyIsNotServedAndIsReplaced(t *testing.T) {
	f := newFixture(t, 1)
	service, copyPath := f.startDayStore()
	stored, err := os.ReadFile(copyPath)
	require.NoError(t, err)
	stored[len(stored)-1]++
	require.NoError(t, os.WriteFile(copyPath, stored, 0o600))
	require.NoError(t, f.readDayRecord(service, true))
	require.NoError(t, f.readDayRecord(service, false))
	f.requireRecordWithoutItsLocation(service)
}

func TestEmptyDiskIsRefilledWithTheMovedDays(t *testing.T) {
	f := newFixture(t, 1)
	service, copyPath := f.startDayStore()
	require.NoError(t, os.Remove(copyPath))
	var refill sync.WaitGroup
	refill.Go(func() { _ = service.RefillCopies(t.Context()) })
	t.Cleanup(refill.Wait)
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if _, err := os.Stat(copyPath); err == nil {
			break
		}
	}
	f.requireRecordWithoutItsLocation(service)
}

func TestNearlyFullDiskTakesNoLocalCopy(t *testing.T) {
	f := newFixture(t, 1)
	service, _ := f.startDayStore()
	service.Copies = newDayCopies(f.TempDir(), 9)
	requireErrorText(t, f.readDayRecord(service, false), "has no second copy")
	require.NoError(t, f.readDayRecord(service, true))
	service.Copies = newDayCopies(f.TempDir(), 0)
	requireErrorText(t, putDayRecord(t.Context(), service), "has no second copy")
}
