// Package shard replays a coordinator shard's log entries of format 1 by the
// rules under which they were acknowledged. Its behaviour never changes.
package shard

import (
	"google.golang.org/protobuf/proto"

	"crypto/sha256"

	"github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/replication/machine"
)

// MaxSubmissions is the maximum number of submissions in one request.
const MaxSubmissions = 10_000

// Machine is the state machine of one shard.
type Machine struct {
	shard, shardCount int
	state
}

// state is everything that a snapshot holds or that is derived from it.
type state struct {
	cursor, eventCursor uint64
	timeMS              int64
	policy              *pb.CoordinatorPolicy
	admission           *pb.AdmissionConditions
	finderLease         *pb.FinderLease
	// submittedCount is also the sequence of the latest submission.
	submittedCount, supersededAttemptCount uint64
	outcomeCounts                          map[outcomeKey]uint64
	records                                map[uint64]*pb.CycleRecord
	// sequences indexes the records that have no outcome by submission ID.
	sequences map[string]uint64
	load      load
	// recentCycles ends with the latest outcomes, encoded.
	recentCycles [][]byte
	// indexBuckets holds the newest entries of the cycle ID index.
	indexBuckets [][]byte
}

// applyContext is the context of one Apply call.
type applyContext struct {
	*Machine
	entry   *machine.Entry
	history machine.History
	// events and notices are encoded CycleBatch messages under construction.
	events, notices []byte
	// The remaining fields are scratch space for history calls.
	key      []byte
	finished pb.FinishedCycle
	digest   [sha256.Size]byte
}

// NewMachine returns the genesis state of shard, which is from 1 to shardCount.
func NewMachine(shard, shardCount int) *Machine {
	return &Machine{shard: shard, shardCount: shardCount, state: newState()}
}

func newState() state {
	return state{
		outcomeCounts: map[outcomeKey]uint64{},
		records:       map[uint64]*pb.CycleRecord{},
		sequences:     map[string]uint64{},
		indexBuckets:  make([][]byte, indexBucketCount),
	}
}

// Apply executes entry.
func (m *Machine) Apply(entry *machine.Entry, history machine.History) {
	m.cursor, m.timeMS = entry.Index, entry.TimeMS
	applying := &applyContext{Machine: m, entry: entry, history: history}
	for _, request := range entry.Requests {
		applying.applyRequest(request)
	}
	applying.appendOutcomes()
}

func (a *applyContext) applyRequest(encoded machine.Request) {
	request := &pb.CoordinatorRequest{}
	if proto.Unmarshal(encoded.Payload, request) != nil || validateRequest(request, encoded.Caller) != nil {
		return
	}
	if request.DriverUpdate != nil {
		a.applyUpdate(request.DriverUpdate)
	}
	if request.FinderLease != nil {
		a.applyFinderLease(request.FinderLease)
	}
	for _, submission := range request.Submissions {
		a.applySubmission(submission, encoded.Caller)
	}
}

func validateRequest(request *pb.CoordinatorRequest, caller machine.Role) *pb.Error {
	var deniedField string
	switch {
	case len(request.Submissions) > MaxSubmissions:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE,
			"submissions has %d entries, expected at most %d", len(request.Submissions), MaxSubmissions)
	case request.DriverUpdate != nil && caller != machine.RoleSelf:
		deniedField = "driver_update"
	case request.FinderLease != nil && caller != machine.RoleFinder:
		deniedField = "finder_lease"
	case len(request.Submissions) > 0 && caller != machine.RoleFinder && caller != machine.RoleGateway:
		deniedField = "submissions"
	default:
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "role=%d may not set %s", caller, deniedField)
}

func (m *Machine) applyFinderLease(request *pb.FinderLeaseRequest) {
	epoch := m.finderLease.GetEpoch()
	if request.Holder != m.finderLease.GetHolder() {
		if m.timeMS < m.finderLease.GetExpiresAtMs() || request.DurationMs <= 0 {
			return
		}
		epoch++
	}
	m.finderLease = &pb.FinderLease{Holder: request.Holder, ExpiresAtMs: m.timeMS + request.DurationMs, Epoch: epoch}
}

// storeRecord replaces previous, which is nil for a new cycle, with record.
func (m *Machine) storeRecord(previous, record *pb.CycleRecord) {
	if previous != nil {
		m.countRecord(previous, -1)
	}
	m.countRecord(record, 1)
	if record.Phase == pb.CyclePhase_CYCLE_PHASE_RETIRED {
		delete(m.records, record.Sequence)
	} else {
		m.records[record.Sequence] = record
	}
}

// copyRecord returns a shallow copy of record, to be modified and then stored.
func copyRecord(record *pb.CycleRecord) *pb.CycleRecord {
	return &pb.CycleRecord{
		Sequence:            record.Sequence,
		Phase:               record.Phase,
		Terms:               record.Terms,
		Secret:              record.Secret,
		Legs:                record.Legs,
		SupersededHashlocks: record.SupersededHashlocks,
		Reservation:         record.Reservation,
		NoWait:              record.NoWait,
		SubmittedAtMs:       record.SubmittedAtMs,
		Reason:              record.Reason,
		BlockingLegIndex:    record.BlockingLegIndex,
		AwaitedLedgers:      record.AwaitedLedgers,
		ContendedLegIndex:   record.ContendedLegIndex,
	}
}

func hasOutcome(record *pb.CycleRecord) bool {
	return record.Phase >= pb.CyclePhase_CYCLE_PHASE_CANCELLING
}
