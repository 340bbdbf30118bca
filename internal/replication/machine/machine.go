// Package machine is the contract between a deterministic state machine and
// the replica that runs it. It performs no I/O.
package machine

import "io"

// Role is the authenticated kind of node that sent a request.
type Role uint8

// Roles are stored in Raft logs; their values never change.
const (
	RoleUnknown Role = iota
	// RoleSelf marks a request that a member of the group made to its own group.
	RoleSelf
	RoleLedger
	RoleCoordinator
	RoleFinder
	RoleGateway
	// RoleAdmin is the operator's tooling on the node network.
	RoleAdmin
)

// Request is one batch of encoded commands, or one encoded query.
type Request struct {
	Caller  Role
	Payload []byte
}

// Entry is one committed log entry. A leader commits an entry without requests
// when it has been idle, so that time advances.
type Entry struct {
	// Index is the cursor of the records that the entry emits. It is the Raft log index until an accepted loss makes it jump.
	Index uint64
	// Version is the state-machine version by whose rules the entry is applied.
	Version uint8
	// TimeMS is the group's clock in Unix milliseconds. It never decreases.
	TimeMS int64
	// Entropy is drawn by the leader from a cryptographic source. It is confidential.
	Entropy  [32]byte
	Requests []Request
	// FollowsRestore is true for the first entry after a backup was restored.
	FollowsRestore bool
	// FollowsLoss is true for the first entry after an accepted loss of data, from VersionLostCursors on.
	FollowsLoss bool
	// LossAcceptedBeforeMS is a wall time after which the operator has accepted no loss of the group's data. The state
	// may lack commits from before it. It must not influence state or history.
	LossAcceptedBeforeMS int64
	// NeedsResponses is false if no caller waits at this replica, which lets
	// Apply skip encoding them. It must not influence state or history.
	NeedsResponses bool
	// OnStep is nil unless the replica measures the entry. See FinishStep.
	OnStep func(requestIndex int)
}

// NoRequest is the argument of Entry.FinishStep after work that no single request has caused.
const NoRequest = -1

// FinishStep lets the replica charge the time since the last step to the request at requestIndex. Without any call,
// the requests share the entry's time equally.
func (e *Entry) FinishStep(requestIndex int) {
	if e.OnStep != nil {
		e.OnStep(requestIndex)
	}
}

// Stream identifies one of a group's append-only record streams.
type Stream uint8

const (
	// StreamEvents holds a ledger's journal batches, or a coordinator
	// shard's finished cycles.
	StreamEvents Stream = iota
	// StreamNotices holds a ledger's records of wire.Notice, or a coordinator
	// shard's cycles that finished without settling.
	StreamNotices
	// StreamArchive holds the statements of a ledger's closed days. Its records never expire; see ArchiveReleaser.
	StreamArchive
	// StreamCount is the number of streams.
	StreamCount
)

// GetHorizonMS returns the time before which the stream's records have expired, in a history with horizonMS.
func (s Stream) GetHorizonMS(horizonMS int64) int64 {
	if s == StreamArchive {
		return 0
	}
	return horizonMS
}

// History is the disk-resident part of the replicated state, as seen by Apply.
// Every replica gets the same answers at the same log position, also while it
// replays its log. A value or record expires when the retention period has
// passed since it was written. After an I/O error the implementation returns
// zero values, and the replica stops before it releases the entry's output.
type History interface {
	// Get returns the value of key, or nil. The caller owns the result.
	Get(key []byte) []byte
	// Put stores a copy of a non-empty value under key.
	Put(key, value []byte)
	// Append adds the current entry's record to stream, at most once for each
	// entry and stream. It takes ownership of record.
	Append(stream Stream, record []byte)
	// GetRecord returns the record that an earlier entry added to stream, or nil.
	// It may read a file. The caller must not modify the result.
	GetRecord(stream Stream, cursor uint64) []byte
	// GetID returns the record of a used ID. IDs have their own, longer retention
	// period. A miss seldom reads a file, and neither method allocates.
	GetID(key IDKey) (record IDRecord, isFound bool)
	// PrefetchIDs makes GetID faster for keys, of which a few dozen fit the cache. It changes no answer.
	PrefetchIDs(keys []IDKey)
	// ScreenIDs sets mayBeUsed[i], and clears it only if no earlier entry has left a record for keys[i]. Unlike the
	// other methods, it may run on another goroutine during Apply, one call at a time. Replicas may answer differently.
	ScreenIDs(keys []IDKey, mayBeUsed []bool)
	// PutID stores or replaces the record of a used ID. From version 3 on, replicas may order the calls of one entry
	// for different keys differently.
	PutID(key IDKey, record IDRecord)
	// GetRows returns the store of rows, which stays valid after the entry.
	GetRows() RowStore
}

// HistoryReader reads History concurrently with Apply. It reflects at least
// every entry that was applied before the call.
type HistoryReader interface {
	// Get returns the value of key, or nil.
	Get(key []byte) ([]byte, error)
	// GetRecord returns the record of stream at cursor, or nil. The caller must not modify it.
	GetRecord(stream Stream, cursor uint64) ([]byte, error)
	// GetID returns the record of a used ID.
	GetID(key IDKey) (record IDRecord, isFound bool, err error)
	// Scan visits the keys in [start, end) in ascending order until visit
	// returns false. The arguments of visit are valid only during the call.
	Scan(start, end []byte, visit func(key, value []byte) bool) error
	// ReadRecords visits the records of stream whose cursor is greater than
	// afterCursor, in order, until visit returns false. It returns
	// ErrCursorExpired if such a record has expired. visit must not modify record.
	ReadRecords(stream Stream, afterCursor uint64, visit func(cursor uint64, record []byte) bool) error
	// GetHorizonMS returns the time before which every write has expired. It never decreases.
	GetHorizonMS() int64
}

// Continuation finishes a query without access to the state machine.
type Continuation func(history HistoryReader) (response []byte, err error)

// StateMachine is a deterministic service. The replica never calls two of its
// methods concurrently.
type StateMachine interface {
	// Apply executes entry and, if entry.NeedsResponses, returns one response
	// for each request. It must not modify or retain the payloads.
	Apply(entry *Entry, history History) (responses [][]byte)
	// Query copies what it needs from memory and returns the rest of the work,
	// which runs concurrently with later entries. It changes no state.
	Query(request Request) Continuation
	// Snapshot captures the in-memory state. The result writes that state, and
	// runs concurrently with later entries.
	Snapshot() func(writer io.Writer) error
	// Restore replaces the in-memory state with a snapshot.
	Restore(reader io.Reader) error
}
