// Package replica runs one member of a replicated group, and is the client of
// such a group. Ledgers and coordinator shards both use it.
//
// Package core makes every decision and performs no I/O. This package supplies
// its goroutines, timers, disk and gRPC streams. See docs/internals/replication.md.
package replica

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/replication/succession"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// MaxPayloadBytes bounds one command or query. It covers a client's batch of 8 MiB, to each of whose 10,000 writes
	// a gateway adds up to two names.
	MaxPayloadBytes = 12 << 20
	// MaxMessageBytes bounds one gRPC message. The server that a Node registers
	// with must accept messages of this size.
	MaxMessageBytes = 64 << 20

	defaultBatchWindow     = 4 * time.Millisecond
	defaultElectionTimeout = 600 * time.Millisecond
	defaultRetention       = 24 * time.Hour
	defaultSnapshotBytes   = 32 << 20
	defaultSubmitTimeout   = 3 * time.Second
)

// Caller is the authenticated sender of an RPC.
type Caller struct {
	Role machine.Role
	// Group is the Config.Group of a ledger or coordinator process, else empty.
	Group string
	// Generation is the number of times that the caller's predecessors have been replaced.
	Generation uint32
}

// Witness asks one node outside the group. Its duration is bounded.
type Witness func(ctx context.Context, query *pb.WitnessQuery) (*pb.WitnessReport, error)

// Permit states how the operator has created a group that has not served yet.
type Permit uint8

const (
	// PermitNone is for a group that may have served. It never starts from an empty log.
	PermitNone Permit = iota
	// PermitGenesis lets a new group start from an empty log.
	PermitGenesis
	// PermitRestore lets a restored group start from a snapshot that is older than what other groups know of it.
	PermitRestore
)

// Hooks connect a role to its state machine. Each may be nil. They run under
// the state lock, so they may read the state machine and call Node.Submit or
// Client.Submit, and must not block or call Node.WithState.
type Hooks struct {
	// OnApplied follows each entry, on every member and during replay. It must
	// not retain entry.
	OnApplied func(entry *machine.Entry)
	// OnLeadership reports that the member has become a leader that has applied
	// every entry of earlier terms and one with the present time, or has ceased
	// to be one. Values alternate, starting with true.
	OnLeadership func(isLeader bool)
	// OnElected precedes OnLeadership(true), as soon as the member admits commands.
	// Unlike the other hooks, it must use neither the state machine nor the Node.
	OnElected func()
	// OnApplyBacklog is called repeatedly while the member applies entries that have been due for
	// minReportedApplyWait. It has the restrictions of OnElected.
	OnApplyBacklog func()
	// OnCaughtUp is called once the fence has lifted. It runs concurrently, like ReduceRecord, and may block.
	OnCaughtUp func()
	// OnSettings receives each revision of the group's settings that the member
	// applies or restores, and must not modify it. An error stops the member.
	OnSettings func(settings *pb.GroupSettings) error
	// ReduceRecord returns the non-empty form of a record for Client.SubscribeReduced. Unlike
	// the other hooks, it runs concurrently, and must not use the state machine or modify record.
	ReduceRecord func(record []byte) []byte
	// NewPredictor returns the source of one stream of Client.SubscribeHints. It runs concurrently, like ReduceRecord.
	NewPredictor func() machine.Predictor
	// GetOwner returns the core.Command.Owner of a request. It runs concurrently, like ReduceRecord.
	GetOwner func(request machine.Request) uint64
	// Driver measures the work that only a leader performs. It has the restrictions of OnElected.
	Driver succession.DriverMeter
}

// Faults inject failures in tests. Each may be nil, and must be safe for
// concurrent use.
type Faults struct {
	// GetClockOffset is added to this process's wall clock.
	GetClockOffset func() time.Duration
	// GetTimeShift is core.Config.GetTimeShift.
	GetTimeShift func() time.Duration
	// GetCopyCount is called for each outgoing message: 0 loses it, 1 sends it
	// and 2 duplicates it.
	GetCopyCount func() int
}

func (f Faults) getCopyCount() int {
	if f.GetCopyCount == nil {
		return 1
	}
	return f.GetCopyCount()
}

// Config describes one member. A zero duration or size selects its default,
// except for CommitDelay, MinRetention, IDRetention and ClockSkew.
//
// CommitDelay, the retention periods, ClockSkew, ClockDriftPPM and
// SettingValues are only the member's initial settings. A group logs those that
// a majority of its members has, and from then on every member uses the logged
// ones; see Node.ProposeSettings.
type Config struct {
	// Group names the group, such as "ledger-3".
	Group string
	// MemberID is in 1..len(Members).
	MemberID uint64
	// Members holds a connection to each member, by member ID - 1. The element
	// of this member is not used.
	Members []grpc.ClientConnInterface
	// Directory holds the member's data, on FS or, if FS is nil, on the
	// operating system's file system. The member also creates a file
	// beside it, with the suffix ".initialized".
	Directory    string
	FS           vfs.FS
	StateMachine machine.StateMachine
	// Migration, which may be nil, opens the data of the version before machine.OldestVersion.
	Migration machine.Migration
	Hooks     Hooks
	// Identify authenticates the sender of an incoming RPC.
	Identify func(ctx context.Context) (Caller, error)
	// Permit is ignored once the member has served. The file of WritePermit or Node.Bootstrap replaces it and FirstIndex.
	Permit Permit
	// FirstIndex, with PermitGenesis, is the index at which the log starts, or 0. It is equal on every member.
	FirstIndex uint64
	// RecordPath, unless empty, is where the member keeps its core.VotingRecord. It must be in memory, so that it cannot
	// be rolled back with a disk.
	RecordPath string
	// IsMachineShuttingDown, which may be nil, reports during Stop whether the file at RecordPath is about to be lost.
	IsMachineShuttingDown func() bool
	// Successors may be nil if no member is ever replaced.
	Successors Successors
	// HasServed is true if Hooks.OnCaughtUp has been called in an earlier run of the member's generation.
	HasServed bool
	// QueryWitnesses, which may be nil, returns what nodes outside the group know of it. Its duration is bounded.
	// The member keeps asking the silent ones.
	QueryWitnesses func(ctx context.Context) (report *pb.WitnessReport, silent []Witness)
	// ListWitnesses returns a new list of every witness. It is set if QueryWitnesses is.
	ListWitnesses func() []Witness
	// ListGatewayWitnesses returns the gateways among them. It is set if Archive is.
	ListGatewayWitnesses func() []Witness
	// Archive is the connection to the group's log archive, or nil. See also Node.SetArchive.
	Archive grpc.ClientConnInterface
	// DialArchive, which may be nil, returns a new connection to that archive for the transfer of one snapshot.
	DialArchive func() *grpc.ClientConn
	// GetPreference, which may be nil, says where the member runs. It must not block.
	GetPreference func() succession.Preference
	// ListWitnessedCommits, which may be nil, returns the other groups' commits that the process knows. A leader logs them
	// with its commands, and each replica passes them to OnWitnessedCommits, which must not retain their strings.
	ListWitnessedCommits func() []*pb.GroupCommit
	OnWitnessedCommits   func(commits []*pb.GroupCommit)
	// OnSenderTime, which may be nil, precedes the commands of another group. It receives a time that that group has
	// committed.
	OnSenderTime func(group string, timeMS int64)

	// CommitDelay is the minimum time from a command's arrival to its effect.
	CommitDelay time.Duration
	// BatchWindow is the minimum interval between entries.
	BatchWindow time.Duration
	// ElectionTimeout is the silence after which a leader is replaced. It falls to half while messages are regular.
	ElectionTimeout time.Duration
	// Retention is how long history is kept, in group time.
	Retention time.Duration
	// MinRetention is how long work that starts now needs its history. A later,
	// shorter Retention is deferred by this duration.
	MinRetention time.Duration
	// IDRetention is how long used IDs are kept, if that is longer than Retention. 0 means for ever.
	IDRetention time.Duration
	// SnapshotBytes is the growth of the log that triggers a snapshot.
	SnapshotBytes int64
	// ScrubPeriod is the sum of the pauses between the files of one pass over the stored history.
	ScrubPeriod time.Duration
	// FastHistory is that of storage.Options.
	FastHistory bool
	// ClockSkew is added to the median of the members' wall clocks.
	ClockSkew time.Duration
	// ClockDriftPPM is the rate error of the group's clock, in parts per
	// million, counted from the group's first entry.
	ClockDriftPPM int64
	// SettingValues are stored with the group's settings, and not interpreted.
	SettingValues []string

	Faults Faults
	// Logger and Registerer may be nil.
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// validateAndFillDefaults validates the configuration and fills in its defaults.
func (c *Config) validateAndFillDefaults() error {
	if c.MemberID < 1 || c.MemberID > uint64(len(c.Members)) {
		return fmt.Errorf("configure %s: member_id=%d, expected 1 to %d", c.Group, c.MemberID, len(c.Members))
	}
	if min(c.CommitDelay, c.BatchWindow, c.ElectionTimeout, c.Retention) < 0 {
		return fmt.Errorf("configure %s: commit_delay=%s, batch_window=%s, election_timeout=%s, retention=%s, "+
			"expected none to be negative",
			c.Group, c.CommitDelay, c.BatchWindow, c.ElectionTimeout, c.Retention)
	}
	c.BatchWindow = cmp.Or(c.BatchWindow, defaultBatchWindow)
	c.ElectionTimeout = cmp.Or(c.ElectionTimeout, defaultElectionTimeout)
	c.Retention = cmp.Or(c.Retention, defaultRetention)
	c.SnapshotBytes = cmp.Or(c.SnapshotBytes, defaultSnapshotBytes)
	c.ScrubPeriod = cmp.Or(c.ScrubPeriod, storage.DefaultScrubPeriod)
	c.Successors = cmp.Or[Successors](c.Successors, noSuccessors{})
	c.FS = cmp.Or(c.FS, vfs.Default)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	return nil
}

func (c *Config) getStorageOptions() storage.Options {
	return storage.Options{
		FS: c.FS, Directory: c.Directory, Group: c.Group, Member: c.MemberID, FastHistory: c.FastHistory,
	}
}

// ClientConfig describes a connection to a group.
type ClientConfig struct {
	// Group names the group in errors.
	Group string
	// Members holds a connection to each member, by member ID - 1.
	Members []grpc.ClientConnInterface
	// SubmitTimeout bounds the wait for a command's reply, over any number of
	// failovers. It must exceed the commit delay. The default is 3 s.
	SubmitTimeout time.Duration
	// ResendDelay precedes the commands after each failover, so that those of other clients are logged first.
	ResendDelay time.Duration
	// OnCommitted, which may be nil, precedes replies, answers and records. It receives what the group has committed with them.
	OnCommitted func(committed core.CommitBound)
	// OnTermID, which may be nil, precedes replies. It receives the group's last core.TermStart.
	OnTermID func(term, termID uint64)
	// GetSenderTimeMS, which may be nil, returns the time of the last entry that the process has applied.
	GetSenderTimeMS func() int64
	// Faults.GetCopyCount applies to batches of submitted commands.
	Faults Faults
}

// Priority decides what is refused first under overload.
type Priority uint8

const (
	// PriorityNormal is for new work.
	PriorityNormal Priority = iota
	// PriorityHigh is for commands that finish work: claims, relays, cancels and
	// decisions. They go first in their entry, and bypass the bound on new work.
	PriorityHigh
	// PriorityTransfer is PriorityHigh for bulk data. Its timeout also covers the payload's transfer on a slow link.
	PriorityTransfer
)

// Consistency selects who answers a query.
type Consistency uint8

const (
	// Linearizable queries are answered by the leader after a quorum round.
	Linearizable Consistency = iota
	// Stale queries are answered by any member that has caught up since it started.
	Stale
	// LinearizableOnFollower is Linearizable for a costly query. A follower answers it, or else the leader.
	LinearizableOnFollower
)

// Callback receives the response to a command, or one of this package's errors.
// It is called once, never from inside Submit and never under the state lock.
// It may call Submit, and must not block: later replies wait for it.
type Callback func(response []byte, err error)

// RecordHandler receives the records of a subscription in cursor order. An empty
// record is a heartbeat: every record up to cursor has been delivered, and the
// group's clock has reached timeMS. A heartbeat may repeat the previous cursor.
// The handler may retain record and must not modify it.
type RecordHandler func(cursor uint64, timeMS int64, record []byte) error

// CursorTip starts a subscription at the leader's last applied entry. The first
// record is then a heartbeat with that cursor.
const CursorTip = ^uint64(0)
