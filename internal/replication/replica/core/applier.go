package core

import (
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// entryOverheadBytes stands for the fixed cost of replaying an entry, so that an
// idle group also takes snapshots.
const entryOverheadBytes = 512

// baseStateBytes is half of the default SnapshotBytes. A member then writes at most
// one byte of snapshot for two of log, whatever the size of its state.
const baseStateBytes = 16 << 20

// minDecodedAheadBytes of an entry take about half a millisecond to decompress.
const minDecodedAheadBytes = 64 << 10

type taskKind uint8

const (
	taskApply taskKind = iota
	taskRead
	taskFail
	taskGainLeadership
	taskLoseLeadership
)

// Task is one step of an Applier.
type Task struct {
	kind     taskKind
	entry    *raftpb.Entry
	commands []Command
	reads    []ReadBarrier
	// decodeEntry decodes the data of entry at its first call.
	decodeEntry func() (*pb.LogEntry, error)
}

// newApplyTask takes the requests of entry if this member has proposed it, and nil otherwise.
func newApplyTask(entry *raftpb.Entry, requests []*pb.LoggedRequest) Task {
	return Task{kind: taskApply, entry: entry, decodeEntry: sync.OnceValues(func() (*pb.LogEntry, error) {
		return decodeEntryWith(entry.GetData(), requests)
	})}
}

// IsWorthDecodingAhead reports whether DecodeAhead saves the Applier more time than a goroutine costs.
func (t Task) IsWorthDecodingAhead() bool {
	return t.kind == taskApply && len(t.commands) == 0 && len(t.entry.GetData()) >= minDecodedAheadBytes
}

// DecodeAhead may run concurrently with the Applier, which reports a failure.
func (t Task) DecodeAhead() { _, _ = t.decodeEntry() }

// ApplierConfig connects an Applier to its state machine. replica.Hooks
// documents the hooks, which may be nil.
type ApplierConfig struct {
	StateMachine machine.StateMachine
	// Migration may be nil.
	Migration machine.Migration
	// MaxVersion is that of the Config.
	MaxVersion   uint8
	OnApplied    func(entry *machine.Entry)
	OnLeadership func(isLeader bool)
	OnSettings   func(settings *pb.GroupSettings) error
	// OnWitnessed receives the results of Config.ListWitnessedCommits in the log, and must not retain their strings.
	OnWitnessed func(commits []*pb.GroupCommit)
	// GetTime reads a monotonic clock, by which a leader measures its commands. It may be nil.
	GetTime func() time.Duration
	// SnapshotBytes is the size of the entries after which a snapshot of a state
	// of up to baseStateBytes is due. It is scaled with a larger state.
	SnapshotBytes int64
}

// Applier owns the state machine and the history. It is not safe for concurrent
// use, but may run concurrently with its Core.
type Applier struct {
	config             ApplierConfig
	store              *storage.Store
	position           Position
	bytesSinceSnapshot int64
	digesting          digestingHistory
	// stateBytes is the size of the last snapshot that the Applier has written.
	stateBytes atomic.Int64
}

// NewApplier restores the state machine from store's snapshot, if it has one.
func NewApplier(config ApplierConfig, store *storage.Store) (*Applier, error) {
	applier := &Applier{config: config, store: store}
	if user, usesRows := config.StateMachine.(machine.RowUser); usesRows {
		user.AttachRows(store.History.GetRows())
	}
	if store.GetSnapshotMetadata() == nil {
		return applier, nil
	}
	return applier, applier.restoreSnapshot()
}

// GetPosition describes the last applied entry.
func (a *Applier) GetPosition() Position { return a.position }

// Run executes task. The caller then calls complete, without any lock that a
// callback may need. After an error the member must stop.
func (a *Applier) Run(task Task) (complete func(), err error) {
	switch task.kind {
	case taskApply:
		// A snapshot that was installed meanwhile includes the entry.
		if task.entry.GetIndex() <= a.position.Index {
			return task.Fail, nil
		}
		responses, err := a.applyEntry(task)
		if err != nil {
			return task.Fail, fmt.Errorf("apply entry at index=%d: %w", task.entry.GetIndex(), err)
		}
		return func() {
			for index, command := range task.commands {
				command.Done(responses[index], nil)
			}
		}, nil
	case taskRead:
		return func() {
			for _, barrier := range task.reads {
				barrier(nil)
			}
		}, nil
	case taskGainLeadership, taskLoseLeadership:
		if a.config.OnLeadership != nil {
			a.config.OnLeadership(task.kind == taskGainLeadership)
		}
	}
	return task.Fail, nil
}

// Fail answers the task's commands and reads with ErrNotLeader. A member that
// stops calls it in place of Applier.Run.
func (t Task) Fail() {
	for _, command := range t.commands {
		command.Done(nil, ErrNotLeader)
	}
	for _, barrier := range t.reads {
		barrier(ErrNotLeader)
	}
}

func (a *Applier) applyEntry(task Task) ([][]byte, error) {
	raftEntry := task.entry
	a.position.Index, a.position.Term = raftEntry.GetIndex(), raftEntry.GetTerm()
	a.bytesSinceSnapshot += int64(countEntryBytes(raftEntry))
	history := a.store.History
	exclusion, isExclusion := decodeExclusion(raftEntry.GetData())
	if isExclusion {
		a.position.Exclusion = exclusion
	}
	if isExclusion || len(raftEntry.GetData()) == 0 {
		// An exclusion, like Raft's first entry of a term, has no time and is hidden from the state machine.
		history.BeginEntry(a.position.GetCursor(), a.position.TimeMS, 0)
		return nil, history.EndEntry()
	}
	version := raftEntry.GetData()[0]
	if err := a.checkVersion(version); err != nil {
		return nil, err
	}
	logEntry, err := task.decodeEntry()
	if err != nil {
		return nil, err
	}
	if commits := logEntry.GetWitnessedCommits(); len(commits) > 0 && a.config.OnWitnessed != nil {
		a.config.OnWitnessed(commits)
	}
	a.recordTermStart(raftEntry)
	skipped := a.position.advanceCursor(version)
	previousTimeMS := a.position.TimeMS
	// Successive leaders' estimates differ, so monotonicity is enforced here.
	a.position.TimeMS = max(a.position.TimeMS, logEntry.GetTimeMs())
	if a.position.OriginMS == 0 {
		a.position.OriginMS = a.position.TimeMS
	}
	entry := &machine.Entry{
		Index:          a.position.GetCursor(),
		Version:        version,
		TimeMS:         a.position.TimeMS,
		Entropy:        [entropyBytes]byte(logEntry.GetEntropy()),
		Requests:       make([]machine.Request, len(logEntry.GetRequests())),
		NeedsResponses: len(task.commands) > 0,
		FollowsLoss:    a.position.followsLoss(version),

		LossAcceptedBeforeMS: getLossAcceptedBeforeMS(a.position.Term),
	}
	for index, request := range logEntry.GetRequests() {
		entry.Requests[index] = machine.Request{
			Caller: machine.Role(request.GetCaller()), Payload: request.GetPayload(),
		}
	}
	if !isMigrated(version) {
		return nil, a.applyOldEntry(entry, logEntry.GetHorizonMs())
	}
	horizonMS := logEntry.GetHorizonMs()
	if version >= machine.VersionRetentionSkipsGaps {
		horizonMS -= a.position.Gaps.History.advance(previousTimeMS, entry.TimeMS, logEntry.GetTimeMs()-horizonMS)
		a.position.Gaps.IDs.advance(previousTimeMS, entry.TimeMS, a.position.Settings.GetIdRetentionMs())
	}
	if a.config.GetTime != nil && len(task.commands) > 0 {
		timer := &applyTimer{getTime: a.config.GetTime, commands: task.commands, stepAt: a.config.GetTime()}
		entry.OnStep = timer.finishStep
		defer timer.finishEntry()
	}
	responses, err := a.runStateMachine(entry, horizonMS, skipped)
	if err != nil {
		return nil, err
	}
	if err := a.applySettings(logEntry.GetSettings()); err != nil {
		return nil, err
	}
	if a.config.OnApplied != nil {
		a.config.OnApplied(entry)
	}
	return responses, nil
}

func (a *Applier) applyOldEntry(entry *machine.Entry, horizonMS int64) error {
	if err := a.raiseVersion(entry.Version); err != nil {
		return err
	}
	a.store.History.BeginEntry(entry.Index, entry.TimeMS, horizonMS)
	a.config.Migration.Apply(entry, a.store.History)
	return a.store.History.EndEntry()
}

func (a *Applier) runStateMachine(entry *machine.Entry, horizonMS int64, skipped skippedCursors) ([][]byte, error) {
	history := a.store.History
	history.BeginEntry(entry.Index, entry.TimeMS, machine.LimitHorizonMS(a.config.StateMachine, horizonMS))
	if retentionMS := a.position.Settings.GetIdRetentionMs(); retentionMS > 0 {
		history.ExpireIDs(entry.TimeMS - retentionMS - a.position.Gaps.IDs.SkippedMS)
	}
	if releaser, isReleaser := a.config.StateMachine.(machine.ArchiveReleaser); isReleaser {
		history.ReleaseRecords(machine.StreamArchive, releaser.GetReleasedArchiveCursor())
	}
	if err := a.raiseVersion(entry.Version); err != nil {
		return nil, err
	}
	entry.FollowsRestore = history.CompleteRestore()
	if skipped.first != 0 {
		history.SkipLostCursors(skipped.kept, skipped.first)
	}
	a.digesting.beginEntry(history, a.position.Digest, entry.Version)
	responses := a.config.StateMachine.Apply(entry, &a.digesting)
	a.position.Digest = a.digesting.getDigest()
	if a.position.Index%checkpointInterval == 0 {
		a.position.Checkpoint = Checkpoint{Index: a.position.Index, Digest: a.position.Digest}
	}
	return responses, history.EndEntry()
}

// Install replaces the state, the history and the log with the Snapshot of a Write.
func (a *Applier) Install(staged *storage.StagedSnapshot) error {
	if err := a.store.InstallSnapshot(staged); err != nil {
		return fmt.Errorf("install snapshot at index=%d: %w", staged.Metadata.GetIndex(), err)
	}
	return a.restoreSnapshot()
}

func (a *Applier) restoreSnapshot() error {
	metadata := a.store.GetSnapshotMetadata()
	err := a.store.ReadSnapshotState(func(reader io.Reader) error {
		a.position, a.bytesSinceSnapshot = Position{Index: metadata.GetIndex(), Term: metadata.GetTerm()}, 0
		cursor, _, _ := a.store.History.GetPosition()
		a.position.CursorOffset = cursor - a.position.Index
		a.position.Exclusion = decodeConfState(metadata.GetConfState())
		if err := a.restoreHeader(reader); err != nil {
			return err
		}
		if !isMigrated(a.position.Version) {
			return a.config.Migration.Restore(reader)
		}
		return a.config.StateMachine.Restore(reader)
	})
	if err != nil {
		return fmt.Errorf("restore snapshot at index=%d: %w", metadata.GetIndex(), err)
	}
	return nil
}

// IsSnapshotDue reports whether the log has grown enough since the last snapshot.
func (a *Applier) IsSnapshotDue() bool {
	logBytes, dueBytes := a.GetSnapshotProgress()
	return a.CanSnapshot() && logBytes >= dueBytes
}

// GetSnapshotProgress returns the size of the entries since the last snapshot, and the size at which the next is due.
func (a *Applier) GetSnapshotProgress() (logBytes, dueBytes int64) {
	scale := max(float64(a.stateBytes.Load())/baseStateBytes, 1)
	return a.bytesSinceSnapshot, int64(scale * float64(a.config.SnapshotBytes))
}

// CanSnapshot is false before the first entry, and while a Migration holds the state.
func (a *Applier) CanSnapshot() bool { return isMigrated(a.position.Version) }

// BeginSnapshot captures the state. The caller must call commit, which may run
// concurrently with later tasks, before it begins another snapshot.
func (a *Applier) BeginSnapshot() (commit func() error) {
	position := a.position
	a.bytesSinceSnapshot = 0
	writeState := a.config.StateMachine.Snapshot()
	pending := a.store.BeginSnapshot(&raftpb.SnapshotMetadata{
		Index: new(position.Index), Term: new(position.Term), ConfState: position.Exclusion.encodeConfState(),
	})
	return func() error {
		return pending.Commit(func(writer io.Writer) error {
			if err := writeSnapshotHeader(writer, position); err != nil {
				return err
			}
			counter := &countingWriter{writer: writer}
			err := writeState(counter)
			a.stateBytes.Store(counter.byteCount)
			return err
		})
	}
}

type countingWriter struct {
	writer    io.Writer
	byteCount int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.byteCount += int64(len(data))
	return w.writer.Write(data)
}
