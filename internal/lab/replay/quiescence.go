package replay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	quiescencePollInterval = 100 * time.Millisecond
	// silenceTimeout is how long a group that no fault affects may fail to answer.
	silenceTimeout = 2 * time.Minute
	// violationTimeout replaces the other timeouts once a promise is broken: the
	// verdict is known, and the cluster may never become quiescent.
	violationTimeout = 10 * time.Second
	// backOffTimeout is how long a run waits for the finder to retry a participant that has returned.
	backOffTimeout = 10 * time.Second
)

var (
	// errNoAnswer marks a wait reason that is a failure to answer.
	errNoAnswer     = errors.New("does not answer")
	errFirstReading = errors.New("the ledgers were read only once")
)

// waitForQuiescence returns when no escrow and no clearable cycle is left, as
// far as the parts of the cluster that are not permanently down can bring that about.
func (r *run) waitForQuiescence(ctx context.Context) error {
	var previous *pb.ClusterStatus
	wasQuiescent := false
	progressAt, answeredAt, claimedLegCount := time.Now(), time.Now(), int64(0)
	backOffDeadline := time.Now().Add(backOffTimeout)
	for {
		auditedCursors := r.getAuditedCursors()
		status, waitReason := r.client.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})
		if err := findLostHistory(status, auditedCursors); err != nil {
			return err
		}
		if waitReason != nil {
			waitReason = fmt.Errorf("the gateway %w: %w", errNoAnswer, waitReason)
		} else {
			waitReason, previous = checkQuiescence(previous, status, r.faults, r.agents.isVanished), status
		}
		// One reading can fall between the end of a participant's back-off and the finder's search for its probe.
		if waitReason == nil && wasQuiescent {
			return nil
		}
		if wasQuiescent = waitReason == nil; wasQuiescent {
			waitReason = errFirstReading
		}
		if time.Now().After(backOffDeadline) {
			r.agents.endBackOffs(ctx, status)
			backOffDeadline = time.Now().Add(backOffTimeout)
		}
		if !errors.Is(waitReason, errFirstReading) {
			r.options.Observer.ObserveWait(waitReason.Error())
		}
		if count := r.auditor.GetCounts().ClaimedLegs; count != claimedLegCount {
			progressAt, claimedLegCount = time.Now(), count
		}
		if !errors.Is(waitReason, errNoAnswer) {
			answeredAt = time.Now()
		}
		timeout := r.getStallTimeout()
		if r.auditor.GetViolationCount() > 0 {
			timeout = violationTimeout
		}
		if stall := time.Since(progressAt); stall > timeout || time.Since(answeredAt) > silenceTimeout {
			return fmt.Errorf("no leg was claimed for %s, and the cluster is not quiescent: %w",
				stall.Round(time.Second), waitReason)
		}
		if err := wait.SleepFor(ctx, quiescencePollInterval); err != nil {
			return err
		}
	}
}

func (r *run) getAuditedCursors() []uint64 {
	cursors := make([]uint64, r.settings.LedgerCount)
	for index := range cursors {
		cursors[index] = r.auditor.GetCursor(uint32(index + 1))
	}
	return cursors
}

// findLostHistory reports a ledger that is behind the events that it has already
// published, as after a fault that destroys the disks of a whole group.
func findLostHistory(status *pb.ClusterStatus, auditedCursors []uint64) error {
	for index, ledger := range status.GetLedgers() {
		if index < len(auditedCursors) && ledger.Status != nil && ledger.Status.EventCursor < auditedCursors[index] {
			return fmt.Errorf("ledger %d has lost history: event_cursor=%d, after it published cursor=%d",
				index+1, ledger.Status.EventCursor, auditedCursors[index])
		}
	}
	return nil
}

// getStallTimeout exceeds the longest time for which a correct cluster can hold an escrow.
func (r *run) getStallTimeout() time.Duration {
	timeout := r.settings.FirstTimeout + (swap.MaxHops-1)*r.settings.MaxStagger +
		2*time.Duration(swap.ReleaseBoundMS)*time.Millisecond
	for _, injected := range r.day.Faults {
		timeout += time.Duration(max(injected.ValueMS, -injected.ValueMS)) * time.Millisecond
	}
	return timeout
}

// checkQuiescence says why the cluster is not quiescent, or returns nil. The parts
// of a status are read at different moments, so the ledgers must also not have
// changed since the previous one.
func checkQuiescence(
	previous, status *pb.ClusterStatus, faults faultHistory, isVanished func(participant string) bool,
) error {
	if previous == nil || len(previous.Ledgers) != len(status.Ledgers) {
		return errFirstReading
	}
	isAnyLedgerDown := false
	for index := range status.Ledgers {
		isAnyLedgerDown = isAnyLedgerDown || faults.isPermanentlyDown(config.RoleLedger, uint32(index+1))
	}
	for index, ledger := range status.Ledgers {
		if number := uint32(index + 1); !faults.isPermanentlyDown(config.RoleLedger, number) {
			if waitReason := checkLedgerQuiescence(previous.Ledgers[index].Status, ledger.Status,
				isAnyLedgerDown); waitReason != nil {
				return fmt.Errorf("ledger %d %w", number, waitReason)
			}
		}
	}
	canSettle := !faults.isPermanentlyDown(config.RoleFinder, 0)
	for _, shard := range status.Shards {
		switch {
		case faults.isPermanentlyDown(config.RoleCoordinator, shard.Shard):
			canSettle = false
		case shard.Status == nil:
			return fmt.Errorf("coordinator shard %d %w", shard.Shard, errNoAnswer)
		case shard.Status.InFlightCount > 0 &&
			(!isAnyLedgerDown || shard.Status.InFlightCount > shard.Status.InDoubtCount):
			return fmt.Errorf("coordinator shard %d has %d cycles in flight", shard.Shard, shard.Status.InFlightCount)
		}
	}
	if !canSettle {
		return nil
	}
	return checkFinderQuiescence(status, isAnyLedgerDown, isVanished)
}

func checkLedgerQuiescence(previous, status *pb.LedgerStatus, isAnyLedgerDown bool) error {
	if previous == nil || status == nil {
		return errNoAnswer
	}
	openLegCount := status.QueuedLegCount + status.ReservedLegCount + status.LockedLegCount
	if isAnyLedgerDown {
		// An overdue escrow waits for a ledger that never returns.
		openLegCount -= status.OverdueLegCount
	}
	if openLegCount > 0 {
		return fmt.Errorf("has %d open legs", openLegCount)
	}
	if status.EventCursor != previous.EventCursor {
		return errors.New("is still changing")
	}
	return nil
}

func checkFinderQuiescence(
	status *pb.ClusterStatus, isAnyLedgerDown bool, isVanished func(participant string) bool,
) error {
	index := slices.IndexFunc(status.Finders, func(finder *pb.FinderInfo) bool { return finder.Status.GetActive() })
	if index < 0 {
		return fmt.Errorf("an active finder %w", errNoAnswer)
	}
	finder := status.Finders[index].Status
	for _, view := range finder.Ledgers {
		if int(view.Ledger) > len(status.Ledgers) {
			return fmt.Errorf("the gateway has yet to learn of ledger %d", view.Ledger)
		}
		ledger := status.Ledgers[view.Ledger-1].Status
		if ledger != nil && (!view.Loaded || !view.Reachable || view.Cursor < ledger.EventCursor) {
			return fmt.Errorf("the finder is behind ledger %d", view.Ledger)
		}
	}
	// A finder is never idle while it has a cycle in doubt or a ledger that it could not load.
	isIdle := finder.Idle || (isAnyLedgerDown && finder.PendingSearchCount == 0)
	if !isIdle {
		return fmt.Errorf("the finder has %d searches pending and %d cycles in flight", finder.PendingSearchCount,
			finder.InFlightCycleCount)
	}
	for _, participant := range finder.BackedOffParticipants {
		if !isVanished(participant) {
			return fmt.Errorf("the finder has yet to retry participant %q", participant)
		}
	}
	return nil
}
