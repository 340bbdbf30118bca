package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/backup"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	maxConcurrentRecords = 8
	recordTimeout        = time.Minute
)

// MovedDay is one ledger's day whose statements have moved to a backup's location.
type MovedDay struct {
	Ledger uint32
	Seal   *pb.DaySeal
}

var dayStateQuery = &pb.LedgerQuery{Kind: &pb.LedgerQuery_Day{Day: &pb.DayQuery{}}}

// selectMovedDays takes a ledger's answer to dayStateQuery.
func selectMovedDays(ledger uint32, result *pb.LedgerQueryResult) (moved []MovedDay) {
	for _, day := range result.Day.GetState().GetDays() {
		if day.Seal.GetIsMoved() {
			moved = append(moved, MovedDay{Ledger: ledger, Seal: day.Seal})
		}
	}
	return moved
}

// fetchMovedDays returns the moved days of each ledger, and an error unless all answer within timeout.
func fetchMovedDays(ctx context.Context, access *cluster.Access, timeout time.Duration) ([][]MovedDay, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	daysByLedger := make([][]MovedDay, access.Config.Settings.LedgerCount)
	var queries errgroup.Group
	for index := range daysByLedger {
		queries.Go(func() error {
			number, result := uint32(index+1), &pb.LedgerQueryResult{}
			ledger := access.NewLedgerClient(number)
			defer ledger.Close()
			if err := ledger.FetchResult(ctx, dayStateQuery, result); err != nil {
				return fmt.Errorf("list the moved days of ledger=%d: %w", number, err)
			}
			daysByLedger[index] = selectMovedDays(number, result)
			return nil
		})
	}
	return daysByLedger, queries.Wait()
}

// ListMovedDayBounds returns the first and the last moved day of each ledger that answers.
func ListMovedDayBounds(ctx context.Context, access *cluster.Access) (bounds []MovedDay) {
	daysByLedger, _ := fetchMovedDays(ctx, access, statusTimeout)
	for _, days := range daysByLedger {
		if len(days) > 2 {
			days = []MovedDay{days[0], days[len(days)-1]}
		}
		bounds = append(bounds, days...)
	}
	return bounds
}

// recordReader takes a pb.DayRecord.name, and runs concurrently.
type recordReader func(ctx context.Context, name string) ([]byte, error)

// checkDayRecords compares each record of days with their seals, and ends at the first error.
func checkDayRecords(ctx context.Context, days []MovedDay, getRecord recordReader) error {
	return visitDayRecords(ctx, days, getRecord, func(err error) error { return err })
}

// copyDayRecords is checkDayRecords that continues after an unreadable record.
func copyDayRecords(ctx context.Context, days []MovedDay, copyRecord recordReader) error {
	var skipped skippedRecords
	return skipped.joinErrors(visitDayRecords(ctx, days, copyRecord, skipped.skipUnreadable))
}

// visitDayRecords passes each error to handleError, which runs concurrently, and continues if that returns nil.
func visitDayRecords(ctx context.Context, days []MovedDay, getRecord recordReader, handleError func(error) error) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxConcurrentRecords)
	for _, day := range days {
		checks.Go(func() error {
			var stopError error
			handleDayError := func(err error) error {
				stopError = handleError(fmt.Errorf("the moved day with date=%s of ledger=%d: %w", swap.FormatDate(day.Seal.Date), day.Ledger, err))
				return stopError
			}
			err := archive.CheckEachRecord(day.Seal, func(last *pb.ArchiveLocation) ([]byte, error) {
				ctx, cancel := context.WithTimeout(ctx, recordTimeout)
				defer cancel()
				if err := ctx.Err(); err != nil {
					return nil, err
				}
				return getRecord(ctx, archive.FormatRecordName(day.Seal, day.Ledger, last.Cursor))
			}, handleDayError)
			if err != nil && stopError == nil {
				// The day's index is unreadable.
				return handleDayError(err)
			}
			return stopError
		})
	}
	return checks.Wait()
}

// AddMovedDays follows CreateBackup, and copies the moved days from the continuous backup's location into directory.
func AddMovedDays(ctx context.Context, access *cluster.Access, directory string) error {
	daysByLedger, err := fetchMovedDays(ctx, access, recordTimeout)
	if err != nil {
		return err
	}
	repository, err := Source{Location: objectstore.Location{Address: directory}}.openDayRepository(ctx)
	if err != nil {
		return err
	}
	return copyDayRecords(ctx, slices.Concat(daysByLedger...), func(ctx context.Context, name string) ([]byte, error) {
		record, err := connectToDayStore(access).GetDayRecord(ctx, &pb.GetDayRecordRequest{Name: name, AllowsLocalCopy: true})
		if err != nil {
			return nil, err
		}
		return record.Content, wrapWriteError(repository.PutDayRecord(ctx, name, record.Content))
	})
}

// verifyMovedDays authenticates every day record of repository, and requires the records of days.
func verifyMovedDays(ctx context.Context, repository *backup.Repository, days []MovedDay) (recordCount int, err error) {
	var isRead sync.Map
	err = checkDayRecords(ctx, days, func(ctx context.Context, name string) ([]byte, error) {
		isRead.Store(name, nil)
		return repository.GetDayRecord(ctx, name)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf(`%w; if another location has it, run "cervane backup copy-days", or pass --without-moved-days`, err)
	} else if err != nil {
		return 0, err
	}
	// The others have moved after the state.
	names, err := repository.ListDayRecords(ctx)
	if err != nil {
		return 0, err
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentRecords)
	for _, name := range names {
		if _, wasRead := isRead.Load(name); !wasRead {
			reads.Go(func() error {
				_, err := repository.GetDayRecord(ctx, name)
				return err
			})
		}
	}
	return len(names), reads.Wait()
}

// openDayRepository checks the key of a backup of any cluster.
func (s Source) openDayRepository(ctx context.Context) (*backup.Repository, error) {
	objects, err := objectstore.Open(s.Location)
	if err != nil {
		return nil, err
	}
	descriptor, err := backup.FindDescriptor(ctx, objects, s.loadKey)
	if err != nil {
		return nil, err
	}
	key, err := s.loadKey()
	if err != nil {
		return nil, err
	}
	repository := backup.NewRepository(objects, key, descriptor.ClusterID)
	_, err = repository.CheckDescriptor(ctx)
	return repository, err
}

func connectToDayStore(access *cluster.Access) pb.DayStoreServiceClient {
	return pb.NewDayStoreServiceClient(access.GetConnection(config.BackupArchiveID))
}

// CheckMovedDays fails unless the location of the continuous backup has each record of each moved day intact. The log
// archive then has its copy too. It also fails if a ledger does not answer.
func CheckMovedDays(ctx context.Context, access *cluster.Access) error {
	daysByLedger, listError := fetchMovedDays(ctx, access, statusTimeout)
	return errors.Join(listError, checkDayRecords(ctx, slices.Concat(daysByLedger...), func(ctx context.Context, name string) ([]byte, error) {
		record, err := connectToDayStore(access).GetDayRecord(ctx, &pb.GetDayRecordRequest{Name: name})
		return record.GetContent(), err
	}))
}

// RepairMovedDays stores the log archive's copy of each record that the location of the continuous backup cannot return.
func RepairMovedDays(ctx context.Context, access *cluster.Access) (recordCount int, err error) {
	if access.Config.Settings.ArchiveCount == 0 {
		return 0, errNoArchive
	}
	daysByLedger, err := fetchMovedDays(ctx, access, recordTimeout)
	if err != nil {
		return 0, err
	}
	var storedCount atomic.Int64
	store := connectToDayStore(access)
	err = copyDayRecords(ctx, slices.Concat(daysByLedger...), func(ctx context.Context, name string) ([]byte, error) {
		record, err := store.GetDayRecord(ctx, &pb.GetDayRecordRequest{Name: name})
		if err == nil {
			return record.Content, nil
		}
		if record, err = store.GetDayRecord(ctx, &pb.GetDayRecordRequest{Name: name, AllowsLocalCopy: true}); err != nil {
			return nil, err
		}
		storedCount.Add(1)
		return record.Content, wrapWriteError(backup.StoreDayRecord(ctx, store, record))
	})
	return int(storedCount.Load()), err
}

// CopyMovedDays copies every moved day in source, which may be another cluster's, to the location of the continuous backup.
// It continues after an unreadable record, changes nothing in source, and may be repeated.
func CopyMovedDays(ctx context.Context, access *cluster.Access, source Source) (recordCount int, err error) {
	if access.Config.Settings.ArchiveCount == 0 {
		return 0, errNoArchive
	}
	repository, err := source.openDayRepository(ctx)
	if err != nil {
		return 0, err
	}
	names, err := repository.ListDayRecords(ctx)
	if err != nil {
		return 0, err
	}
	var skipped skippedRecords
	copies, copyCtx := errgroup.WithContext(ctx)
	copies.SetLimit(maxConcurrentRecords)
	for _, name := range names {
		copies.Go(func() error {
			ctx, cancel := context.WithTimeout(copyCtx, recordTimeout)
			defer cancel()
			content, err := repository.GetDayRecord(ctx, name)
			if err != nil {
				return skipped.skipUnreadable(cmp.Or(ctx.Err(), err))
			}
			return backup.StoreDayRecord(ctx, connectToDayStore(access), &pb.DayRecord{Name: name, Content: content})
		})
	}
	return len(names), skipped.joinErrors(copies.Wait())
}
