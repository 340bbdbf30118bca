package replica

import (
	"fmt"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (n *Node) readClocks() core.Instant {
	now := time.Now()
	wall := time.Duration(now.UnixNano())
	if n.config.Faults.GetClockOffset != nil {
		wall += n.config.Faults.GetClockOffset()
	}
	return core.Instant{Monotonic: now.Sub(n.startedAt), Wall: wall}
}

// driveCore gives the Core an input and dispatches its output. It returns false,
// without running input, if the member has stopped.
func (n *Node) driveCore(input func(now core.Instant)) bool {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	if n.ctx.Err() != nil {
		return false
	}
	now := n.readClocks()
	defer n.stages.raft.FinishStep(n.startedAt.Add(now.Monotonic))
	input(now)
	output, err := n.core.Advance(now)
	if err != nil {
		n.cancel(err)
	}
	if err = n.storeVotingRecord(); err != nil {
		n.cancel(err)
	}
	// A member that has stopped fails its tasks.
	n.tasks.push(output.Tasks...)
	if err != nil {
		return true
	}
	n.writes.push(output.Writes...)
	for _, message := range output.Messages {
		n.peers[message.To].enqueueMessage(message)
	}
	for _, transfer := range output.Transfers {
		n.peers[transfer.To].startTransfer(transfer)
	}
	n.archive.dispatchOutput(output)
	if output.NeedsWitnessReport {
		n.workers.Go(n.queryWitnesses)
	}
	n.observeRestartGap(now)

	// A timer that fires too early is harmless, and cheaper than a reset for each message.
	if deadline := n.core.GetDeadline(); deadline < n.timerDeadline || n.timerDeadline <= now.Monotonic {
		// A follower's distant deadline is usually postponed, so it is checked when the process wakes anyway.
		if aligned := now.AlignDeadline(deadline, wait.SharedPeriod); aligned-now.Monotonic > wait.SharedPeriod/2 {
			deadline = aligned
		}
		n.timerDeadline = deadline
		n.timer.Reset(deadline - now.Monotonic)
	}
	term, isLeader := n.core.GetLeadership()
	version := uint32(n.core.GetLeaderVersion())
	if term != n.leadership.GetTerm() || isLeader != n.leadership.GetIsLeader() || version != n.leadership.GetVersion() {
		if isLeader && !n.leadership.GetIsLeader() && n.config.Hooks.OnElected != nil {
			n.config.Hooks.OnElected()
		}
		n.leadership = &pb.GroupLeadership{Term: term, IsLeader: isLeader, Version: new(version)}
		close(n.leadershipChanged)
		n.leadershipChanged = make(chan struct{})
	}
	if !n.core.IsFenced() && !n.isCaughtUp.Swap(true) {
		n.workers.Go(n.writeMarker)
		if n.config.Hooks.OnCaughtUp != nil {
			n.workers.Go(n.config.Hooks.OnCaughtUp)
		}
	}
	return true
}

func (n *Node) runTimer() {
	for {
		select {
		case <-n.timer.C:
			n.driveCore(func(core.Instant) { n.timerDeadline = 0 })
		case <-n.ctx.Done():
			return
		}
	}
}

// runWrites persists the log. The writes that accumulate during one
// synchronization share the next.
func (n *Node) runWrites() {
	isSurveyOver := false
	for backlog := n.writes.waitForItems(n.ctx); backlog != nil; backlog = n.writes.waitForItems(n.ctx) {
		isSurveyOver = isSurveyOver || n.storeOpenGap()
		for len(backlog) > 0 {
			var writes []core.Write
			writes, backlog = core.SplitWrites(backlog)
			if err := n.persistWrites(writes); err != nil {
				n.cancel(err)
				return
			}
			n.driveCore(func(now core.Instant) { n.core.FinishWrites(now, writes) })
		}
	}
}

func (n *Node) persistWrites(writes []core.Write) error {
	if staged := writes[0].Snapshot; staged != nil {
		if !n.withApplier(func() error {
			n.pacer.resetProgress()
			return n.applier.Install(staged)
		}) {
			return errStopped
		}
		n.metrics.countSnapshot("installed")
		n.config.Logger.Info("installed the leader's snapshot", "index", staged.Metadata.GetIndex())
	}
	startedAt := time.Now()
	if err := core.Persist(n.store, writes); err != nil {
		return fmt.Errorf("write Raft log: %w", err)
	}
	n.stages.log.FinishStep(startedAt)
	n.store.ObserveLogWrite(time.Since(startedAt))
	n.metrics.writeSeconds.Observe(time.Since(startedAt).Seconds())
	return nil
}

// withApplier runs action under the state lock, and reports whether it ran and
// succeeded. A failure stops the member before anyone else sees the state.
func (n *Node) withApplier(action func() error) bool {
	n.stateMutex.Lock()
	defer n.stateMutex.Unlock()
	if n.ctx.Err() != nil {
		return false
	}
	err := action()
	if err != nil {
		n.cancel(err)
	}
	return err == nil
}

// reportInterval keeps the Core's view of a long backlog current, on which admission and throttling depend.
const reportInterval = 5 * time.Millisecond

// minReportedApplyWait exceeds the wait behind a burst of entries, or behind a short stall of the machine.
const minReportedApplyWait = time.Second

func (n *Node) runTasks() {
	for backlog := n.tasks.waitForItems(n.ctx); backlog != nil; backlog = n.tasks.waitForItems(n.ctx) {
		for len(backlog) > 0 {
			n.stages.takenTaskCount.Store(int64(len(backlog)))
			startedAt, count := time.Now(), 0
			var position core.Position
			for ; count < len(backlog) && (count == 0 || time.Since(startedAt) < reportInterval); count++ {
				if next := count + 1; next < len(backlog) && backlog[next].IsWorthDecodingAhead() {
					go backlog[next].DecodeAhead()
				}
				position = n.runTask(backlog[count])
			}
			n.stages.takenTaskCount.Add(int64(-count))
			n.stages.apply.FinishStep(startedAt)
			n.metrics.applySeconds.Add(time.Since(startedAt).Seconds())
			n.driveCore(func(now core.Instant) {
				n.core.FinishTasks(now, backlog[:count], position)
				if n.config.Hooks.OnApplyBacklog != nil && n.core.GetApplyWait(now) >= minReportedApplyWait {
					n.config.Hooks.OnApplyBacklog()
				}
			})
			// The rest of a long backlog would keep the applied entries in memory.
			clear(backlog[:count])
			backlog = backlog[count:]
		}
	}
}

func (n *Node) runTask(task core.Task) (position core.Position) {
	complete := task.Fail
	n.withApplier(func() (err error) {
		startedAt := time.Now()
		complete, err = n.applier.Run(task)
		position = n.applier.GetPosition()
		// getAppliedBound depends on this order.
		n.appliedTerm.Store(position.Term)
		n.appliedIndex.Store(position.Index)
		n.appliedTimeMS.Store(position.TimeMS)
		if count := len(position.TermStarts); count > 0 {
			n.termStart.Store(&position.TermStarts[count-1])
		}
		progress := snapshotProgress{timeMS: position.TimeMS}
		progress.logBytes, progress.dueBytes = n.applier.GetSnapshotProgress()
		progress.writtenBytes, progress.stateFileBytes = n.store.GetWriteVolume()
		if n.pacer.observeTask(startedAt, time.Now(), progress); n.pacer.isAdmitted {
			wait.NotifyWaiter(n.snapshotDue)
		}
		return err
	})
	complete()
	return position
}

// getAppliedBound reads the term last, and so never returns a time or an index with an earlier term.
func (n *Node) getAppliedBound() core.CommitBound {
	return core.CommitBound{TimeMS: n.appliedTimeMS.Load(), Index: n.appliedIndex.Load(), Term: n.appliedTerm.Load()}
}

func (n *Node) runSnapshots() {
	for {
		select {
		case <-n.snapshotDue:
			n.takeSnapshot(false)
		case <-n.ctx.Done():
			return
		}
	}
}

// takeSnapshot writes a snapshot if the pacer has admitted one, the log archive requires one or isForced is set, and
// compacts the log. A failure stops the member.
func (n *Node) takeSnapshot(isForced bool) {
	n.snapshotMutex.Lock()
	defer n.snapshotMutex.Unlock()
	var previousIndex uint64
	var commit func() error
	n.withApplier(func() error {
		previousIndex = n.store.GetSnapshotMetadata().GetIndex()
		isDue := isForced || n.pacer.isAdmitted || previousIndex < n.minSnapshotIndex.Load()
		if isDue && n.applier.CanSnapshot() && n.applier.GetPosition().Index > previousIndex {
			commit = n.applier.BeginSnapshot()
			n.pacer.resetProgress()
		}
		return nil
	})
	if commit == nil {
		return
	}
	startedAt := time.Now()
	defer n.stages.snapshot.FinishStep(startedAt)
	if err := commit(); err != nil {
		n.cancel(fmt.Errorf("write snapshot: %w", err))
		return
	}
	n.WithState(func() { n.pacer.snapshotTime = time.Since(startedAt) })
	n.metrics.countSnapshot("taken")
	var index uint64
	n.driveCore(func(now core.Instant) { index = n.core.GetCompactionIndex(now, previousIndex) })
	if err := n.store.Log.Compact(index); err != nil {
		n.cancel(fmt.Errorf("compact Raft log through index=%d: %w", index, err))
	}
}
