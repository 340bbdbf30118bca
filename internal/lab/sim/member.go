package sim

import (
	"bytes"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/replication/storage"
)

const (
	dataDirectory   = "data"
	electionTimeout = 600 * time.Millisecond
	restartDelay    = 100 * time.Millisecond
)

// role is what runs beside a member's state machine in one incarnation.
type role interface {
	getStateMachine() machine.StateMachine
	onApplied()
	onLeadership(isLeader bool)
}

// member is the simulated counterpart of replica.Node: the production Core,
// Applier and storage, driven by events instead of goroutines.
type member struct {
	*process
	group *group
	id    uint64
	disk  *vfs.MemFS
	// oldDisk is a copy from an earlier crash, for a rollback.
	oldDisk        *vfs.MemFS
	wallClockError time.Duration
	// monotonicOffset is the lead of the monotonic clock over simulated time.
	monotonicOffset time.Duration
	// extraWriteLatency is that of a slow disk.
	extraWriteLatency time.Duration
	// killCount is the number of faults that keep the member down.
	killCount int
	// hasServed is true once an incarnation has caught up.
	hasServed bool
	// votingRecord survives everything but a power loss. formerRecord is the last one that was lost, which a rollback
	// brings back as if the member had returned to a former machine.
	votingRecord, formerRecord core.VotingRecord
	// hasServedWithRecord is true if an incarnation has caught up with votingRecord.
	hasServedWithRecord bool
	// isDestroyed is true from the loss of a majority's disks until the member has caught up.
	isDestroyed bool

	// incarnationState is nil while the member is down.
	*incarnationState
}

// incarnationState is the memory of one incarnation.
type incarnationState struct {
	store   *storage.Store
	core    *core.Core
	applier *core.Applier
	role    role
	// startIndex is the group's last applied index when the incarnation started.
	startIndex  uint64
	isCaughtUp  bool
	hintStreams []*hintStream

	timerDeadline                         time.Duration
	writes                                []core.Write
	tasks                                 []core.Task
	isWriting, isApplying, isSnapshotting bool
}

func (m *member) getStorageOptions() storage.Options {
	return storage.Options{
		FS: m.disk, Directory: dataDirectory, Group: m.group.name, Member: m.id,
		Schedule: m.scheduleStorageWork, SegmentBytes: 16 << 10,
		MemtableBytes: m.world.memtableBytes, BufferBytes: m.world.memtableBytes,
	}
}

func (m *member) readClocks() core.Instant {
	return core.Instant{
		Monotonic: m.world.now + m.monotonicOffset,
		Wall:      m.world.getWallTime() + m.group.clockOffset - m.group.timeShift + m.wallClockError,
	}
}

func (m *member) startIncarnation() {
	w := m.world
	m.isUp = true
	m.incarnationState = &incarnationState{role: m.group.newRole(m), startIndex: m.group.reference.index}
	var err error
	m.store, err = storage.Open(m.getStorageOptions())
	if m.checkStorage(err) {
		return
	}
	m.applier, err = core.NewApplier(core.ApplierConfig{
		StateMachine:  m.role.getStateMachine(),
		MaxVersion:    machine.NewestVersion,
		OnApplied:     m.onApplied,
		OnLeadership:  m.role.onLeadership,
		SnapshotBytes: w.snapshotBytes,
	}, m.store)
	if m.checkStorage(err) {
		return
	}
	config := m.group.config
	config.MemberID, config.Entropy, config.Logger = m.id, w.entropy, w.logger.With("process", m.name)
	config.MaxVersion, config.VotingRecord = w.maxVersion, new(m.votingRecord)
	config.HasArchive, config.GetTimeShift = w.archive != nil, func() time.Duration { return m.group.timeShift }
	m.core, err = core.New(config, m.store, m.applier.GetPosition(), m.readClocks())
	if m.checkStorage(err) {
		return
	}
	if config.HasArchive {
		m.runEvery(copyPollInterval, m.pollArchiveCopy)
	}
	m.wakeCore()
}

func (m *member) onApplied(entry *machine.Entry) {
	m.group.reference.observeEntry(m, entry)
	m.role.onApplied()
}

// stopIncarnation ends the incarnation. A power loss drops what was not synchronized.
func (m *member) stopIncarnation(isPowerLoss bool) {
	keptPercent := 100
	if isPowerLoss {
		keptPercent, m.hasServedWithRecord = 0, false
		m.formerRecord, m.votingRecord = m.votingRecord, core.VotingRecord{}
	}
	m.disk = cloneDisk(m.disk, keptPercent)
	m.crashIncarnation()
	m.incarnationState = nil
	for _, peer := range m.group.members {
		if peer != m && !isPowerLoss {
			m.reportDisconnect(peer)
		}
	}
}

// reportDisconnect ends the stream from m to receiver.
func (m *member) reportDisconnect(receiver *member) {
	m.world.sendMessage(m.process, receiver.process, func() {
		receiver.driveCore(func(now core.Instant) { receiver.core.ReportDisconnect(now, m.id) })
	})
}

// checkStorage reports whether err is a failure. Like replica.Node, the member
// then stops, quarantines its data and is restarted.
func (m *member) checkStorage(err error) (hasFailed bool) {
	if err == nil {
		return false
	}
	if !errors.Is(err, storage.ErrCorrupt) || m.group.corrupted != m {
		m.world.failRun("storage", "%s: %v", m.name, err)
	}
	m.world.logger.Info("quarantine", "process", m.name, "error", err)
	m.stopIncarnation(false)
	m.world.requireNoError(storage.Quarantine(m.getStorageOptions()))
	m.killCount++
	m.world.scheduleEvent(restartDelay, m.endDowntime)
	return true
}

// endDowntime ends one of the reasons for which the member is down.
func (m *member) endDowntime() {
	m.killCount--
	if m.killCount == 0 {
		m.startIncarnation()
	}
}

func (m *member) wakeCore() { m.driveCore(func(core.Instant) {}) }

// driveCore gives the Core an input and carries out its output.
func (m *member) driveCore(input func(now core.Instant)) {
	w, now := m.world, m.readClocks()
	input(now)
	output, err := m.core.Advance(now)
	if m.checkStorage(err) {
		return
	}
	m.votingRecord = m.core.GetVotingRecord()
	m.group.reference.checkMember(m)
	for _, message := range output.Messages {
		receiver := m.group.members[message.To-1]
		w.sendMessage(m.process, receiver.process, func() {
			receiver.driveCore(func(now core.Instant) { receiver.core.Receive(now, message) })
		})
	}
	for _, transfer := range output.Transfers {
		m.runAfter(0, func() { m.sendSnapshot(transfer) })
	}
	m.dispatchArchiveOutput(output)
	m.writes, m.tasks = append(m.writes, output.Writes...), append(m.tasks, output.Tasks...)
	if len(m.writes) > 0 && !m.isWriting {
		m.startWrites()
	}
	if len(m.tasks) > 0 && !m.isApplying {
		m.isApplying = true
		m.runAfter(w.drawDuration(0, w.maxApplyLatency), m.runTasks)
	}
	if deadline := m.core.GetDeadline(); deadline < m.timerDeadline || m.timerDeadline <= now.Monotonic {
		m.timerDeadline = deadline
		m.runAfter(deadline-now.Monotonic, func() {
			if m.timerDeadline == deadline {
				m.wakeCore()
			}
		})
	}
}

// startWrites lets the data become durable at a random moment of the write, so
// that a crash can come before it or between it and the acknowledgement.
func (m *member) startWrites() {
	writes, remaining := core.SplitWrites(m.writes)
	m.writes, m.isWriting = remaining, true
	latency := m.world.drawLatency(100*time.Microsecond, m.world.maxWriteLatency) + m.extraWriteLatency
	durableAfter := m.world.drawDuration(0, latency)
	m.runAfter(durableAfter, func() {
		if staged := writes[0].Snapshot; staged != nil {
			if m.checkStorage(m.applier.Install(staged)) {
				return
			}
			m.world.statistics["snapshots installed"]++
		}
		if m.checkStorage(core.Persist(m.store, writes)) {
			return
		}
		m.runAfter(latency-durableAfter, func() {
			m.isWriting = false
			m.driveCore(func(now core.Instant) { m.core.FinishWrites(now, writes) })
		})
	})
}

func (m *member) runTasks() {
	tasks := m.tasks
	m.tasks = nil
	for _, task := range tasks {
		complete, err := m.applier.Run(task)
		if m.checkStorage(err) {
			return
		}
		complete()
	}
	m.isApplying = false
	if m.applier.IsSnapshotDue() && !m.isSnapshotting {
		m.takeSnapshot()
	}
	m.runAfter(0, m.publishRecords)
	m.driveCore(func(now core.Instant) { m.core.FinishTasks(now, tasks, m.applier.GetPosition()) })
}

func (m *member) takeSnapshot() {
	m.isSnapshotting = true
	previousIndex := m.store.GetSnapshotMetadata().GetIndex()
	commit := m.applier.BeginSnapshot()
	m.runAfter(m.world.drawDuration(0, 300*time.Millisecond), func() {
		m.isSnapshotting = false
		if !m.checkStorage(commit()) {
			m.checkStorage(m.store.Log.Compact(m.core.GetCompactionIndex(m.readClocks(), previousIndex)))
		}
	})
}

// sendSnapshot reports a failure if no confirmation arrives in time.
func (m *member) sendSnapshot(transfer core.SnapshotTransfer) {
	w, receiver := m.world, m.group.members[transfer.To-1]
	var stream bytes.Buffer
	if m.checkStorage(m.store.ExportSnapshot(&stream)) {
		return
	}
	sender, isFinished := m.incarnationState, false
	finish := func(isDelivered bool) {
		if m.incarnationState == sender && !isFinished {
			isFinished = true
			m.driveCore(func(now core.Instant) { m.core.FinishSnapshotTransfer(now, transfer, isDelivered) })
		}
	}
	m.runAfter(time.Second, func() { finish(false) })
	m.runAfter(w.drawDuration(0, 300*time.Millisecond), func() {
		w.sendMessage(m.process, receiver.process, func() {
			staged, err := receiver.store.ImportSnapshot(bytes.NewReader(stream.Bytes()))
			w.requireNoError(err)
			receiver.driveCore(func(now core.Instant) {
				if !receiver.core.ReceiveSnapshot(now, m.id, transfer.Term, staged) {
					staged.Discard()
				}
			})
			w.sendMessage(receiver.process, m.process, func() { finish(true) })
		})
	})
}
