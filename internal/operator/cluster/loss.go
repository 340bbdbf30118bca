package cluster

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/journal"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var (
	errEndOfRead     = errors.New("reached the last record to read")
	errEventsExpired = errors.New("older than history_retention")
)

// Loss is what the previous cluster did after a backup, and a restore would undo.
type Loss struct {
	ClaimedLegCount int `json:"claimed_leg_count"`
	// OtherChangeCount counts the writes of every kind.
	OtherChangeCount int `json:"other_change_count"`
	// UnreadLedgers maps each ledger whose loss is not fully known to the cause.
	UnreadLedgers map[uint32]string `json:"unread_ledgers"`
	// UnreadRegistry is the cause if changes of members without a lost account may be missing.
	UnreadRegistry string `json:"unread_registry,omitempty"`

	// UnreadLegCount counts the further legs on UnreadLedgers that the shards have settled.
	UnreadLegCount int `json:"unread_leg_count,omitempty"`
	// UnreadShards maps each shard to the cause if its settled legs on UnreadLedgers are not fully known.
	UnreadShards map[uint32]string `json:"unread_shards,omitempty"`
	// openedNames lists the accounts that were opened after the backup.
	openedNames []string
	// inheritedControls becomes lossReport.InheritedControls.
	inheritedControls map[uint32][]controlValue
}

// LostEvent is either a claimed leg or a write that a restore would undo.
type LostEvent struct {
	Ledger uint32
	Leg    *pb.LegEvent
	Write  *LostWrite
}

// MeasureLoss reads the journal that followed a backup from each ledger that
// survives, and passes its claimed legs and its writes to visit, each in order.
// A later restore of backup starts its logs above theirs.
func (a *Access) MeasureLoss(ctx context.Context, backup *Backup, visit func(LostEvent)) (Loss, error) {
	// A restored cluster continues the journals of its backup.
	_, originErr := a.checkOrigin(backup.ClusterID, backup.CapturedAt)
	if backup.ClusterID != a.Config.ID && originErr != nil {
		return Loss{}, fmt.Errorf("the backup has cluster_id=%s, but %s has cluster_id=%s",
			backup.ClusterID, a.ClusterFile, a.Config.ID)
	}
	loss := Loss{
		UnreadLedgers: map[uint32]string{}, UnreadShards: map[uint32]string{},
		inheritedControls: map[uint32][]controlValue{},
	}
	for _, ledger := range a.Config.Settings.GetLedgers() {
		position, err := backup.readGroupPosition(config.NodeID{Role: config.RoleLedger, Group: ledger.ID})
		if err != nil {
			return loss, err
		}
		collector := newWriteCollector(position.cursor, func(event LostEvent) {
			if event.Leg != nil {
				loss.ClaimedLegCount++
			} else {
				loss.OtherChangeCount++
			}
			visit(event)
		})
		read := func(ctx context.Context, group *replica.Client) error {
			status, err := getLedgerStatus(ctx, group)
			if err != nil {
				return err
			}
			backup.usedIndex = max(backup.usedIndex, estimateUsedIndex(status))
			err = readJournal(ctx, group, status, position, collector)
			if err == nil {
				err = position.checkAcceptedLoss(ctx, group)
			}
			if err != nil || position.cursor != 0 || status.AwaitsControls {
				return err
			}
			loss.inheritedControls[ledger.ID] = append([]controlValue{}, collector.inheritedControls...)
			return readControlScopes(ctx, group, loss.inheritedControls[ledger.ID])
		}
		if err := a.readWhileAnswering(ctx, config.RoleLedger, ledger.ID, read); err != nil {
			loss.UnreadLedgers[ledger.ID] = err.Error()
		}
		collector.finishWrites()
		loss.openedNames = append(loss.openedNames, collector.openedNames...)
	}
	return loss, ctx.Err()
}

// groupPosition is the end of a group's snapshot. A group that was added after the backup has only wallTimeMS.
type groupPosition struct {
	// cursor divides the events in the snapshot from the later ones, and timeMS is the group's time at it.
	cursor uint64
	timeMS int64
	// eventCursor is a ledger's GroupSnapshot.EventCursor, or the cursor of a shard's last outcome. It is 0 if unknown.
	eventCursor uint64
	term        uint64
	// wallTimeMS is the earlier of timeMS and the backup's captured_at, because either clock may be ahead.
	wallTimeMS int64
}

// readGroupPosition takes the ID of a ledger's or a shard's group.
func (b *Backup) readGroupPosition(id config.NodeID) (position groupPosition, err error) {
	index := slices.IndexFunc(b.Groups, func(entry GroupSnapshot) bool { return entry.Group == id.GetGroupName() })
	if index < 0 {
		return groupPosition{wallTimeMS: b.CapturedAt.UnixMilli()}, nil
	}
	entry := b.Groups[index]
	file, err := os.Open(entry.getPath(b.directory))
	if err != nil {
		return position, err
	}
	defer file.Close()
	exported, err := storage.ReadExportedPosition(bufio.NewReader(file))
	if err != nil {
		return position, fmt.Errorf("%s: %w", file.Name(), err)
	}
	position = groupPosition{
		cursor: exported.Cursor, timeMS: exported.TimeMS, eventCursor: entry.EventCursor, term: exported.Term,
		wallTimeMS: min(exported.TimeMS, b.CapturedAt.UnixMilli()),
	}
	if id.Role == config.RoleCoordinator && b.Version > 1 {
		position.eventCursor = exported.EventCursor
	}
	return position, nil
}

// checkHistory fails if group has lost the history of the snapshot, and has since logged as many entries again.
// The snapshot must have an event, as a ledger's has that of its pause. Every record of a log that began again is younger.
func (p groupPosition) checkHistory(ctx context.Context, group *replica.Client) error {
	if p.cursor == 0 {
		return nil
	}
	err := group.Subscribe(ctx, machine.StreamEvents, max(p.eventCursor, 1)-1,
		func(cursor uint64, timeMS int64, _ []byte) error {
			if timeMS > p.timeMS {
				return fmt.Errorf("the group's record at cursor=%d has time_ms=%d, expected an event up to the "+
					"backup's time_ms=%d: it has lost its data", cursor, timeMS, p.timeMS)
			}
			return errEndOfRead
		})
	if errors.Is(err, errEndOfRead) || errors.Is(err, machine.ErrCursorExpired) {
		return nil
	}
	return err
}

// readJournal passes a ledger's batches from the backup's cursor to that of status to collector.
// If the oldest of them have expired, it passes the others before it reports that.
func readJournal(
	ctx context.Context, ledger *replica.Client, status *pb.LedgerStatus, position groupPosition,
	collector *writeCollector,
) error {
	afterCursor := collector.backupCursor
	// The snapshot's index may be that of a new leader's first entry, which a ledger does not see.
	if status.Cursor+1 < afterCursor {
		return fmt.Errorf("the ledger is at cursor=%d, before the backup's cursor=%d: it has lost its data",
			status.Cursor, afterCursor)
	}
	if err := position.checkHistory(ctx, ledger); err != nil {
		return err
	}
	names := journal.NewNameCache(status.Ledger, ledger.QueryLinearizable)
	var expiryErr error
	for {
		err := ledger.Subscribe(ctx, machine.StreamEvents, afterCursor,
			func(cursor uint64, _ int64, record []byte) error {
				if err := names.PrepareRenderer(ctx, &collector.renderer, record); err != nil {
					return err
				}
				if err := collector.collectBatch(cursor, record); err != nil {
					return err
				}
				afterCursor = cursor
				if cursor >= status.Cursor {
					return errEndOfRead
				}
				return nil
			})
		if errors.Is(err, errEndOfRead) {
			return expiryErr
		} else if !errors.Is(err, machine.ErrCursorExpired) || afterCursor >= status.Cursor {
			return err
		}
		afterCursor = findRetainedCursor(ctx, ledger, afterCursor+1, status.Cursor)
		expiryErr = fmt.Errorf("its events up to cursor=%d are %w", afterCursor, errEventsExpired)
	}
}

// findRetainedCursor returns the lowest cursor from low to high after which no record has expired.
func findRetainedCursor(ctx context.Context, ledger *replica.Client, low, high uint64) uint64 {
	for low < high {
		probe := low + (high-low)/2
		err := ledger.Subscribe(ctx, machine.StreamEvents, probe,
			func(uint64, int64, []byte) error { return errEndOfRead })
		if errors.Is(err, machine.ErrCursorExpired) {
			low = probe + 1
		} else {
			high = probe
		}
	}
	return low
}
