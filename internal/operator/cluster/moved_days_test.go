package cluster_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/base/objectstore/s3test"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/audit/days"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/recovery"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var movedDates = []string{"2026-03-02", "2026-03-03"}

func readMovedStatement(t *testing.T, api *client.Client) (string, error) {
	var file bytes.Buffer
	err := api.WriteDayStatement(t.Context(), &pb.GetDayStatementRequest{
		Participant: "alice", FromDate: movedDates[0], ThroughDate: movedDates[1], Format: pb.StatementFormat_STATEMENT_FORMAT_CSV,
	}, &file)
	return file.String(), err
}

func TestMovedDaysStayReadableAlsoAfterARestore(t *testing.T) {
	t.Parallel()
	checkMovedDays(t, objectstore.Location{Address: t.TempDir()}, objectstore.Location{Address: t.TempDir()})
}

func TestMovedDaysInABucketStayReadableAlsoAfterARestore(t *testing.T) {
	t.Parallel()
	location := s3test.StartServer(t)
	newLocation := location
	newLocation.Address += "-restored"
	checkMovedDays(t, location, newLocation)
}

func TestMovedDaySurvivesTheLossOfItsLocation(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=2", "finder_count=0", "replica_count=1")
	api, location := started.NewOperatorClient(), objectstore.Location{Address: t.TempDir()}
	closeMovedDates(t, api)
	moveDays(t, started, location)
	requireNoError(t, os.RemoveAll(filepath.Join(location.Address, "days")))
	requireNoError(t, dropResult(readMovedStatement(t, api)))
	requireErrorContaining(t, recovery.CheckMovedDays(t.Context(), started.Access), "copy-days")
	if recordCount, err := recovery.RepairMovedDays(t.Context(), started.Access); recordCount != 8 || err != nil {
		t.Errorf("RepairMovedDays returned record_count=%d and error=%v, expected 8", recordCount, err)
	}
	requireNoError(t, recovery.CheckMovedDays(t.Context(), started.Access))
}

func TestCheckOfMovedDaysReadsEachRecord(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=2", "finder_count=0", "replica_count=1")
	location := objectstore.Location{Address: t.TempDir()}
	closeMovedDates(t, started.NewOperatorClient())
	moveDays(t, started, location)
	store, names := listDayRecords(t, location)
	for _, name := range names {
		content, err := store.GetObject(t.Context(), name)
		requireNoError(t, errors.Join(err, store.DeleteObject(t.Context(), name)))
		requireErrorContaining(t, recovery.CheckMovedDays(t.Context(), started.Access), "lacks "+name)
		requireNoError(t, store.PutObject(t.Context(), name, content[1:]))
		requireErrorContaining(t, recovery.CheckMovedDays(t.Context(), started.Access), name+" is damaged")
		requireNoError(t, store.PutObject(t.Context(), name, content))
	}
	requireNoError(t, recovery.CheckMovedDays(t.Context(), started.Access))
	started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "ledger/2"})
	requireErrorContaining(t, recovery.CheckMovedDays(t.Context(), started.Access), "list the moved days of ledger=2")
}

func TestUnreadableDayRecordStopsNoCopyOfAnother(t *testing.T) {
	t.Parallel()
	clusterDirectory := t.TempDir()
	started := clustertest.StartInDirectory(t, clusterDirectory, "ledger_count=2", "finder_count=0", "replica_count=1")
	api, location := started.NewOperatorClient(), objectstore.Location{Address: t.TempDir()}
	// More days than concurrent copies.
	const dayCount, recordsPerDate = 12, 4
	for day := range dayCount {
		requireNoError(t, dropResult(api.Deposit(t.Context(), &pb.FundsRequest{Ledger: 2, Participant: "alice", RequestId: fmt.Sprint(day), Amount: 5})))
		requireNoError(t, dropResult(api.CloseDayAndWait(t.Context(), &pb.CloseDayRequest{Date: fmt.Sprintf("2026-03-%02d", day+1)})))
	}
	moveDays(t, started, location)
	clustertest.WaitUntil(t, func() error {
		bounds := recovery.ListMovedDayBounds(t.Context(), started.Access)
		if len(bounds) != 4 || bounds[1].Seal.Date+bounds[3].Seal.Date != 2*(bounds[0].Seal.Date+dayCount-1) {
			return fmt.Errorf("moved days=%v, expected %d of each ledger", bounds, dayCount)
		}
		return nil
	})
	listRecordPaths := func(directory string) []string {
		paths, err := filepath.Glob(filepath.Join(directory, "days", "*"))
		requireNoError(t, err)
		return paths
	}
	// The first ledger's first day has two records, and each of the copies below lacks one or both.
	damagedPath := listRecordPaths(location.Address)[0]
	damagedName := filepath.Base(damagedPath)
	requireOtherDays := func(directory string, err error) {
		t.Helper()
		requireErrorContaining(t, err, damagedName)
		if actual, expected := len(listRecordPaths(directory)), dayCount*recordsPerDate-2; actual < expected {
			t.Errorf("directory=%s has record_count=%d after error=%v, expected at least %d", directory, actual, err, expected)
		}
	}
	requireNoError(t, os.Truncate(damagedPath, 20))
	requireNoError(t, filepath.WalkDir(clusterDirectory, func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Base(path) == damagedName {
			return os.Remove(path)
		}
		return nil
	}))

	_, single := createBackup(t, started)
	requireOtherDays(single, recovery.AddMovedDays(t.Context(), started.Access, single))

	repaired := objectstore.Location{Address: t.TempDir()}
	enableBackup(t, started.Access, repaired)
	requireOtherDays(repaired.Address, dropResult(recovery.RepairMovedDays(t.Context(), started.Access)))

	copied := objectstore.Location{Address: t.TempDir()}
	enableBackup(t, started.Access, copied)
	_, err := recovery.CopyMovedDays(t.Context(), started.Access, recovery.Source{Location: location, KeyFile: recovery.GetKeyFile(started.Access)})
	requireOtherDays(copied.Address, err)
	requireErrorContaining(t, err, "copy-days OTHER_BACKUP")
}

func closeMovedDates(t *testing.T, api *client.Client) {
	for _, date := range movedDates {
		deposit := &pb.FundsRequest{Ledger: 2, Participant: "alice", RequestId: date, Amount: 5}
		requireNoError(t, dropResult(api.Deposit(t.Context(), deposit)))
		requireNoError(t, dropResult(api.CloseDayAndWait(t.Context(), &pb.CloseDayRequest{Date: date})))
	}
}

func moveDays(t *testing.T, started *clustertest.Cluster, location objectstore.Location) {
	settings := config.Backup{Location: location, Interval: time.Second, Retention: time.Hour, MoveDaysAfter: time.Millisecond}
	requireNoError(t, recovery.EnableBackup(t.Context(), started.Access, settings))
	clustertest.WaitUntil(t, func() error {
		if bounds := recovery.ListMovedDayBounds(t.Context(), started.Access); len(bounds) < 4 {
			return fmt.Errorf("moved days=%v, expected two of each ledger", bounds)
		}
		return nil
	})
}

func listDayRecords(t *testing.T, location objectstore.Location) (objectstore.Store, []string) {
	t.Helper()
	store, err := objectstore.Open(location)
	requireNoError(t, err)
	names, err := store.ListObjects(t.Context(), "days")
	requireNoError(t, err)
	if len(names) != 8 {
		t.Fatalf("location=%s has records=%q, expected an index and blocks for each ledger and day", location.Address, names)
	}
	return store, names
}

// checkSingleBackupHasMovedDays also requires that a verification notices each absent, exchanged or damaged record.
func checkSingleBackupHasMovedDays(t *testing.T, started *clustertest.Cluster) {
	single, directory := createBackup(t, started)
	state, err := single.FindState(time.Time{})
	requireNoError(t, err)
	verify := func() error { return dropResult(single.Verify(t.Context(), state)) }
	requireErrorContaining(t, verify(), "--without-moved-days")
	requireNoError(t, recovery.AddMovedDays(t.Context(), started.Access, directory))
	requireNoError(t, verify())
	store, names := listDayRecords(t, objectstore.Location{Address: directory})
	for index, name := range names[6:] {
		content, err := store.GetObject(t.Context(), name)
		requireNoError(t, err)
		other, err := store.GetObject(t.Context(), names[index])
		requireNoError(t, errors.Join(err, store.DeleteObject(t.Context(), name)))
		requireErrorContaining(t, verify(), name)
		requireNoError(t, store.PutObject(t.Context(), name, content[1:]))
		requireErrorContaining(t, verify(), name+" is damaged")
		requireNoError(t, store.PutObject(t.Context(), name, other))
		requireErrorContaining(t, verify(), "the moved day with date=")
		requireNoError(t, store.PutObject(t.Context(), name, content))
	}
}

// checkMovedDays moves the days of a cluster to location, and copies them to newLocation for the restored cluster.
func checkMovedDays(t *testing.T, location, newLocation objectstore.Location) {
	profile := []string{"ledger_count=2", "finder_count=0", "replica_count=1"}
	original := clustertest.Start(t, profile...)
	api := original.NewOperatorClient()
	closeMovedDates(t, api)
	expected, err := readMovedStatement(t, api)
	requireNoError(t, err)
	requireStatement := func(api *client.Client) {
		t.Helper()
		if actual, err := readMovedStatement(t, api); err != nil || actual != expected {
			t.Fatalf("the statement is %q with error=%v, expected %q", actual, err, expected)
		}
		requireNoError(t, dropResult(days.VerifyDays(t.Context(), api.ReadArchive, movedDates)))
	}

	moveDays(t, original, location)
	requireStatement(api)
	waitForCut(t, original.Access)
	source := recovery.Source{Location: location, KeyFile: recovery.GetKeyFile(original.Access)}
	checkSingleBackupHasMovedDays(t, original)
	original.Kill()

	directory := t.TempDir()
	restoreState(t, openBackup(t, source), time.Time{}, directory, cluster.Deployment{})
	restored := clustertest.StartInDirectory(t, directory, profile...)
	enableBackup(t, restored.Access, newLocation)
	waitForCut(t, restored.Access)
	if err := recovery.CheckMovedDays(t.Context(), restored.Access); err == nil || !strings.Contains(err.Error(), "copy-days") {
		t.Errorf("CheckMovedDays returned %v, expected an error that names copy-days", err)
	}
	requireNoError(t, dropResult(recovery.CopyMovedDays(t.Context(), restored.Access, source)))
	store, names := listDayRecords(t, location)
	for _, name := range names {
		requireNoError(t, store.DeleteObject(t.Context(), name))
	}
	requireStatement(restored.NewOperatorClient())
	listDayRecords(t, newLocation)
}
