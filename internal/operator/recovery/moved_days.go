package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/concurrent"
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

// MovedDay is one ledger's day whose statements are only in a backup's location.
type MovedDay struct {
	Ledger uint32
	Seal   *pb.DaySeal
}

// ListMovedDayBounds returns the first and the last moved day of each ledger that answers.
func ListMovedDayBounds(ctx context.Context, access *cluster.Access) []MovedDay {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var numbers []uint32
	for index := range uint32(access.Config.Settings.LedgerCount) {
		numbers = append(numbers, index+1)
	}
	return slices.Concat(concurrent.MapItems(numbers, func(number uint32) (bounds []MovedDay) {
		ledger, result := access.NewLedgerClient(number), &pb.LedgerQueryResult{}
		defer ledger.Close()
		if ledger.FetchResult(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Day{Day: &pb.DayQuery{}}}, result) != nil {
			return nil
		}
		for _, day := range result.Day.GetState().GetDays() {
			if day.Seal.GetIsMoved() {
				bounds = append(bounds[:min(len(bounds), 1)], MovedDay{Ledger: number, Seal: day.Seal})
			}
		}
		return bounds
	})...)
}

func connectToDayStore(access *cluster.Access) pb.DayStoreServiceClient {
	return pb.NewDayStoreServiceClient(access.GetConnection(config.BackupArchiveID))
}

// CheckMovedDays fails unless the location of the continuous backup has the index of each of ListMovedDayBounds.
func CheckMovedDays(ctx context.Context, access *cluster.Access) error {
	for _, day := range ListMovedDayBounds(ctx, access) {
		name := archive.FormatRecordName(day.Seal, day.Ledger, archive.ListIndexParts(day.Seal)[0].Cursor)
		ctx, cancel := context.WithTimeout(ctx, recordTimeout)
		_, err := connectToDayStore(access).GetDayRecord(ctx, &pb.GetDayRecordRequest{Name: name})
		if cancel(); err != nil {
			return fmt.Errorf("date=%s of ledger=%d has moved, and cannot be read: %w", swap.FormatDate(day.Seal.Date), day.Ledger, err)
		}
	}
	return nil
}

// CopyMovedDays copies every moved day in source, which may be another cluster's, to the location of the continuous backup.
// It changes nothing in source, and may be repeated.
func CopyMovedDays(ctx context.Context, access *cluster.Access, source Source) (recordCount int, err error) {
	if access.Config.Settings.ArchiveCount == 0 {
		return 0, errNoArchive
	}
	objects, err := objectstore.Open(source.Location)
	if err != nil {
		return 0, err
	}
	descriptor, err := backup.ReadDescriptor(ctx, objects)
	if err != nil {
		return 0, err
	}
	key, err := source.loadKey()
	if err != nil {
		return 0, err
	}
	repository := backup.NewRepository(objects, key, descriptor.ClusterID)
	if err := repository.CheckDescriptor(ctx); err != nil {
		return 0, err
	}
	names, err := repository.ListDayRecords(ctx)
	if err != nil {
		return 0, err
	}
	copies, copyCtx := errgroup.WithContext(ctx)
	copies.SetLimit(maxConcurrentRecords)
	for _, name := range names {
		copies.Go(func() error {
			ctx, cancel := context.WithTimeout(copyCtx, recordTimeout)
			defer cancel()
			content, err := repository.GetDayRecord(ctx, name)
			if err != nil {
				return err
			}
			return backup.StoreDayRecord(ctx, connectToDayStore(access), &pb.DayRecord{Name: name, Content: content})
		})
	}
	return len(names), copies.Wait()
}
