package days

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/backup"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/closing"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// policyPollInterval is the delay until a new policy takes effect.
	policyPollInterval = 2 * time.Second
	// maxMoveInterval separates two searches for days that are due to move, and two checks of those that have moved.
	maxMoveInterval = 5 * time.Minute
)

// moveDaysPeriodically returns when ctx ends. Every gateway runs it, and each step may be repeated.
func (s *Service) moveDaysPeriodically(ctx context.Context) {
	var lastMoveAt time.Time
	for wait.SleepUnlessDone(ctx, policyPollInterval) {
		mover := &dayMover{environment: s.environment, moved: s.archive.moved, store: s.archive.moved.findStore()}
		if mover.store == nil {
			continue
		}
		policyCtx, cancel := context.WithTimeout(ctx, dayStoreTimeout)
		// Other alerts report an archive that does not answer.
		policy, err := mover.store.GetDayStorePolicy(policyCtx, &pb.GetDayStorePolicyRequest{})
		cancel()
		interval := maxMoveInterval
		if mover.moveAfterMS = policy.GetMoveAfterMs(); mover.moveAfterMS > 0 {
			interval = min(interval, time.Duration(mover.moveAfterMS)*time.Millisecond)
		}
		if err != nil || time.Since(lastMoveAt) < interval {
			continue
		}
		// The gateways take the ledgers in different orders, so that they seldom copy the same day.
		for _, index := range rand.Perm(len(s.environment.ListLedgers())) {
			err = errors.Join(err, mover.moveDueDays(ctx, uint32(index+1)))
		}
		if lastMoveAt = time.Now(); err == nil {
			s.isMoveFailing.Set(0)
		} else if ctx.Err() == nil {
			s.isMoveFailing.Set(1)
			s.logger.Warn("closed days cannot move to the backup's location, or be read there", "error", err)
		}
	}
}

// dayMover copies closed days to the backup's location, and then lets their ledgers delete them.
type dayMover struct {
	environment closing.Environment
	moved       *movedDays
	store       pb.DayStoreServiceClient
	// moveAfterMS is 0 if no further day moves.
	moveAfterMS int64
}

func (m *dayMover) moveDueDays(ctx context.Context, ledger uint32) error {
	for {
		result, _ := m.environment.QueryLedger(ctx, ledger, newStateQuery(0))
		// A ledger that is down has no days here, and an alert of its own.
		days := result.GetDay().GetState().GetDays()
		movedCount := slices.IndexFunc(append(days, nil), func(day *pb.LedgerDay) bool { return !day.GetSeal().GetIsMoved() })
		// A location without the earlier days is a new one, or the empty mount point of the right one.
		for _, index := range []int{0, movedCount - 1}[:min(movedCount, 2)] {
			if err := m.checkStored(ctx, ledger, days[index].Seal); err != nil {
				return err
			}
		}
		if m.moveAfterMS == 0 || movedCount == len(days) || result.Day.Version < machine.VersionMovedDays {
			return nil
		}
		day := days[movedCount]
		if day.Seal == nil || result.TimeMs < day.CutOffAtMs+m.moveAfterMS {
			return nil
		}
		if err := m.moveDay(ctx, ledger, day.Seal); err != nil {
			if rejection, _ := errors.AsType[*pb.Error](err); rejection.GetCode() == pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED {
				// Another gateway has moved the day meanwhile.
				return nil
			}
			return fmt.Errorf("move date=%s of ledger=%d: %w", swap.FormatDate(day.Date), ledger, err)
		}
	}
}

// moveDay checks each record against the digests of seal, and the stored copy against that record.
func (m *dayMover) moveDay(ctx context.Context, ledger uint32, seal *pb.DaySeal) error {
	err := archive.CheckRecords(seal, func(last *pb.ArchiveLocation) ([]byte, error) { return m.copyRecord(ctx, ledger, seal, last) })
	if err != nil {
		return err
	}
	// The operator may have changed the location since the first record.
	if err := m.checkStored(ctx, ledger, seal); err != nil {
		return err
	}
	command := &pb.DayCommand_MarkMoved{MarkMoved: &pb.DaySeal{Date: seal.Date, IndexSha256: seal.IndexSha256}}
	if _, err := m.environment.ExecuteOnLedger(ctx, ledger, pb.NewDayCommand(&pb.DayCommand{Kind: command})); err != nil {
		return err
	}
	return nil
}

// checkStored fails unless the location has the first record that moveDay copies.
func (m *dayMover) checkStored(ctx context.Context, ledger uint32, seal *pb.DaySeal) error {
	if _, err := m.moved.fetchRecord(ctx, seal, ledger, archive.ListIndexParts(seal)[0].Cursor, false); err != nil {
		return err
	}
	return nil
}

// copyRecord returns the record that ends with last.
func (m *dayMover) copyRecord(ctx context.Context, ledger uint32, seal *pb.DaySeal, last *pb.ArchiveLocation) ([]byte, error) {
	content, err := readFromLedger(ctx, m.environment, ledger, &pb.ArchiveLocation{Cursor: last.Cursor, Size: last.Offset + last.Size})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*dayStoreTimeout)
	defer cancel()
	record := &pb.DayRecord{Name: archive.FormatRecordName(seal, ledger, last.Cursor), Content: content}
	return content, backup.StoreDayRecord(ctx, m.store, record)
}
