// Package core holds every decision of a replica: Raft, the restart fence, the
// group clock, batching, the commit delay and admission.
//
// It starts no goroutine, reads no clock and draws no global randomness, so the
// simulation replays it from a seed. A driver gives a Core its inputs, calls
// Advance, and carries out the Output: messages go to peers in any order, Writes
// go to Persist in order, and Tasks go to an Applier in order. The three may
// overlap; the driver reports back with FinishWrites and FinishTasks.
package core

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/replication/succession"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var (
	// ErrNotLeader reports that the member does not lead. A command that it had
	// already proposed may still take effect.
	ErrNotLeader = errors.New("member is not the leader")
	// ErrOverloaded reports a command or read barrier that was not admitted.
	ErrOverloaded = errors.New("group is overloaded")
	// ErrThrottled is the ErrOverloaded that a majority of slow followers has requested.
	ErrThrottled = fmt.Errorf("the followers are falling behind: %w", ErrOverloaded)
)

// Config has no defaults. replica.Config documents the fields that it shares.
type Config struct {
	MemberID    uint64
	MemberCount int
	// CampaignOffset rotates the order in which members campaign, which is by ID.
	// It is equal on all members of a group.
	CampaignOffset  uint64
	CommitDelay     time.Duration
	BatchWindow     time.Duration
	ElectionTimeout time.Duration
	Retention       time.Duration
	MinRetention    time.Duration
	IDRetention     time.Duration
	ClockSkew       time.Duration
	ClockDriftPPM   int64
	SettingValues   []string
	// MaxVersion is the newest state-machine version that the member supports.
	MaxVersion uint8
	// HasServedBefore is false only if the group is known to be new. Otherwise it never starts from an empty log.
	HasServedBefore bool
	// Committed is what the group is known, from outside the store, to have committed.
	Committed CommitBound
	// AcceptedTimeMS is the result of GetAcceptedTimeMS that the driver has stored with GetAcceptanceBound, or 0.
	AcceptedTimeMS int64
	// SavedCommit is the latest commit that an earlier run knew from the witnesses' files, or nil.
	SavedCommit *pb.SavedCommit
	// VotingRecord is the last result of GetVotingRecord in an earlier run, or the zero value if that is lost. It is nil
	// if the driver keeps no record.
	VotingRecord *VotingRecord
	// ServedTermStart is the last result of GetServedTermStart that the driver has kept with VotingRecord.
	ServedTermStart TermStart
	// SteadyTime continues the GetSteadyOffset of an earlier run at the time of New. If it is 0, the wall clock does.
	SteadyTime time.Duration
	// BootedAt is the monotonic time of the machine's boot. It counts only with IsClockUnsynchronized, which may be nil,
	// and reports whether the kernel awaits the first correction of its wall clock.
	BootedAt              time.Duration
	IsClockUnsynchronized func() bool
	// ListWitnessedCommits, which may be nil, returns the other groups' commits that the process knows.
	ListWitnessedCommits func() []*pb.GroupCommit
	// GetTimeShift is nil except in tests and benchmarks that let days pass. It is added to the group's clock at once.
	GetTimeShift func() time.Duration
	// IsUnservedSuccessor is true if the replica has replaced another one, and has never caught up.
	IsUnservedSuccessor bool
	// HasWitnesses is true if the driver answers Output.NeedsWitnessReport.
	HasWitnesses bool
	// HasArchive is true if the driver carries out Output.ArchiveRequests and Output.NeedsArchiveSnapshot.
	HasArchive bool
	// GetPreference, which may be nil, is called about once a second.
	GetPreference func() succession.Preference
	// Driver is nil unless the group is a shard.
	Driver succession.DriverMeter
	// Entropy supplies the entries' entropy, the incarnation and election jitter.
	// It must not fail.
	Entropy io.Reader
	Logger  *slog.Logger
}

// Instant is one reading of the member's two clocks.
type Instant struct {
	// Monotonic has an arbitrary origin, and keeps running while the process is paused.
	Monotonic time.Duration
	// Wall is the time since the Unix epoch. It may be wrong, and may step.
	Wall time.Duration
}

// Message travels between members. Exactly one of Raft and Report is set.
type Message struct {
	From, To uint64
	Raft     *raftpb.Message
	Report   *pb.MemberReport
}

// Command is a request to log and apply.
type Command struct {
	Request      machine.Request
	HighPriority bool
	// Owner identifies the client whose share of the apply time the command uses. It is 0 without such a limit.
	Owner uint64
	// Done is called once, by the completion of a Task, if the command was admitted.
	Done func(response []byte, err error)
	// The Applier sets applyTime, and entryOverhead to the time of the entry that belongs to no single command.
	applyTime, entryOverhead time.Duration
}

func (c *Command) countBytes() int { return len(c.Request.Payload) + commandOverheadBytes }

// ReadBarrier is called once, by the completion of a Task. If err is nil, the
// state machine includes every command that was acknowledged before the barrier
// was added, so a query that runs from then on is linearizable.
type ReadBarrier func(err error)

// Write is one update of the Raft log.
type Write struct {
	// Snapshot, if set, goes to Applier.Install before the Write goes to Persist.
	Snapshot  *storage.StagedSnapshot
	hardState *raftpb.HardState
	entries   []*raftpb.Entry
	// responses may be delivered once the write is durable.
	responses []*raftpb.Message
}

// SnapshotTransfer asks the driver to deliver the latest snapshot to the peer's
// ReceiveSnapshot, and then to call FinishSnapshotTransfer. The transfer must
// fail if Core.IsBlocked(To) is true after the snapshot has been opened.
type SnapshotTransfer struct {
	To   uint64
	Term uint64
}

// Output is the work that Advance hands to the driver.
type Output struct {
	Messages  []Message
	Transfers []SnapshotTransfer
	Writes    []Write
	Tasks     []Task
	// NeedsWitnessReport asks the driver to query nodes outside the group, and then to call ReceiveWitnessReport.
	NeedsWitnessReport bool
	// ArchiveRequests go to the log archive in order. Responses go to ReceiveArchiveResponse.
	ArchiveRequests []*pb.ArchiveRequest
	// NeedsArchiveSnapshot asks the driver to send the latest snapshot there, and then to call FinishArchiveSnapshot.
	NeedsArchiveSnapshot bool
	// MinSnapshotIndex, unless it is 0, is applied, and asks the driver for a snapshot at that index or a later one.
	MinSnapshotIndex uint64
	// IsArchiveSilent is true while responses are overdue. The driver may then try another route.
	IsArchiveSilent bool
}

// Position describes the last entry that an Applier has applied.
type Position struct {
	Index, Term uint64
	// CursorOffset is the entry's cursor less its Index. It grows at each accepted loss, and a restore resets it.
	CursorOffset uint64
	// TimedCursor is the cursor of the last entry with a time, or that of a snapshot that has not stored it.
	TimedCursor uint64
	TimeMS      int64
	// OriginMS is the time of the group's first entry, or 0 before it.
	OriginMS int64
	// Version is the state-machine version, or 0 before the first entry.
	Version uint8
	// Digest covers all that the state machine has written. Checkpoint is its latest value for comparison.
	Digest     uint64
	Checkpoint Checkpoint
	Exclusion  Exclusion
	Gaps       TimeGaps
	// TermStarts holds the latest ones, in log order. Its elements are never modified.
	TermStarts []TermStart
	// AcceptedLosses holds the first TermStart of each loss epoch, in the same way.
	AcceptedLosses []TermStart
	// Settings is nil until the group has logged its settings. It is never modified, only replaced.
	Settings *pb.GroupSettings
}

// GetCursor returns the position in the history, which the state machine receives as machine.Entry.Index.
func (p Position) GetCursor() uint64 { return p.Index + p.CursorOffset }
