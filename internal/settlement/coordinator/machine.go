// Package coordinator implements the replicated state of one coordinator shard. It performs no I/O.
//
// Machine admits submissions, binds each ID to its first content, draws the secrets, and holds each
// attempt's single REVEAL or ABORT decision and each outcome. Package driver proposes those decisions.
package coordinator

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// MaxSubmissions is the maximum number of submissions in one request.
const MaxSubmissions = 10_000

// Machine is the state machine of one shard. It implements machine.StateMachine.
//
// A stored policy, admission or lease is never modified, only replaced, so
// snapshots, queries and the Driver share them without copying or locking.
type Machine struct {
	shard int
	state
	// changes collects new versions of records between BeginChanges and EndChanges.
	// takenChanges is the previous result of TakeChanges, whose memory is reused.
	changes, takenChanges []Record
	// standby is zeroed memory for those two.
	standby    [2][]Record
	isFollowed bool
	inspect    func(cycle *pb.Cycle)
	applyContext
}

// state is everything that a snapshot holds or that is derived from it.
type state struct {
	cursor, eventCursor uint64
	timeMS              int64
	policy              *pb.CoordinatorPolicy
	admission           *pb.AdmissionConditions
	conditions          conditions
	finderLease         *pb.FinderLease
	// These date new cycles, as in pb.CoordinatorRequest. The slice is replaced, never modified.
	businessDate        uint32
	ledgerBusinessDates []uint32
	// openDayStartMS is 0 until the first close.
	openDayStartMS int64
	// Only shard 1 has these two, as in pb.CoordinatorRequest.
	closeProposal   *pb.CloseProposal
	scheduleSetAtMS int64
	// admissionHeldUntilMS is the end of a backup's hold.
	admissionHeldUntilMS int64
	// submittedCount is also the sequence of the latest submission.
	submittedCount, supersededAttemptCount uint64
	outcomeCounts                          outcomeCounts
	records                                recordTable
	load                                   load
	index                                  outcomeIndex
}

// applyContext holds the inputs of one Apply call, and the memory that calls reuse.
type applyContext struct {
	entry   *machine.Entry
	history machine.History
	// lossAcceptedBeforeMS and version are those of the latest entry. No rule uses them.
	lossAcceptedBeforeMS int64
	version              uint8
	// events and notices are the entry's records under construction.
	events, notices []byte
	// arena is the block to which the submissions of new records are appended.
	arena      []byte
	submission wire.Submission
	outcome    wire.Outcome
	renderer   wire.Renderer
	idKeys     []machine.IDKey
	idHashes   []uint32
	repeats    repeatReader
	// deferredIDs is empty except in an entry of groupedIDsVersion.
	deferredIDs []usedID
}

// NewMachine returns the genesis state of shard, which is numbered from 1.
func NewMachine(shard int) *Machine {
	return &Machine{shard: shard}
}

// Apply implements machine.StateMachine.
func (m *Machine) Apply(entry *machine.Entry, history machine.History) [][]byte {
	m.cursor, m.timeMS, m.entry, m.history = entry.Index, entry.TimeMS, entry, history
	m.lossAcceptedBeforeMS, m.version = entry.LossAcceptedBeforeMS, entry.Version
	var responses [][]byte
	for _, request := range entry.Requests {
		// An outcome may be decided by a later request of this very entry.
		response := &pb.CoordinatorResponse{TimeMs: entry.TimeMS, Cursor: entry.Index - 1}
		response.Error = m.applyRequest(request, response)
		if entry.NeedsResponses {
			responses = append(responses, pb.Encode(response))
		}
	}
	m.appendOutcomes()
	m.entry, m.history, m.repeats = nil, nil, repeatReader{}
	return responses
}

func (m *Machine) applyRequest(encoded machine.Request, response *pb.CoordinatorResponse) *pb.Error {
	request := &pb.CoordinatorRequest{}
	if err := request.UnmarshalVT(encoded.Payload); err != nil {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "decode CoordinatorRequest: %v", err)
	}
	if err := authorizeRequest(request, encoded.Caller); err != nil {
		return err
	}
	if err := m.inspectBatch(request.SubmissionBatch, encoded.Caller); err != nil {
		return err
	}
	m.raiseBusinessDates(request, encoded.Caller)
	m.raiseOpenDayStart(request.OpenDayStartMs, encoded.Caller)
	m.arbitrateClose(request, encoded.Caller)
	m.holdAdmission(request.AdmissionHoldMs, encoded.Caller, response)
	if request.DriverUpdate != nil {
		m.applyUpdate(request.DriverUpdate)
	}
	if request.FinderLease != nil {
		response.FinderLease = m.applyFinderLease(request.FinderLease)
	}
	firstSequence := m.submittedCount + 1
	for _, refusal := range request.Refusals {
		m.applyRefusal(refusal, encoded.Caller, response)
	}
	response.Results = m.applyBatch(request.SubmissionBatch, encoded.Caller)
	m.recordSubmitter(request.Actor, firstSequence)
	return nil
}

func authorizeRequest(request *pb.CoordinatorRequest, caller machine.Role) *pb.Error {
	var deniedField string
	switch {
	case request.DriverUpdate != nil && caller != machine.RoleSelf:
		deniedField = "driver_update"
	case request.FinderLease != nil && caller != machine.RoleFinder:
		deniedField = "finder_lease"
	case len(request.SubmissionBatch) > 0 && caller != machine.RoleFinder && caller != machine.RoleGateway:
		deniedField = "submission_batch"
	default:
		return nil
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED, "role=%d may not set %s", caller, deniedField)
}

// applyFinderLease returns the answer to request.
func (m *Machine) applyFinderLease(request *pb.FinderLeaseRequest) *pb.FinderLease {
	epoch := m.finderLease.GetEpoch()
	if request.Holder != m.finderLease.GetHolder() {
		if m.timeMS < m.finderLease.GetExpiresAtMs() || request.DurationMs <= 0 {
			return m.describeFinderLease()
		}
		epoch++
	}
	m.finderLease = &pb.FinderLease{
		Holder: request.Holder, ExpiresAtMs: m.timeMS + request.DurationMs, Epoch: epoch,
		Checkpoint: m.finderLease.GetCheckpoint(), CheckpointAtMs: m.finderLease.GetCheckpointAtMs(),
	}
	if request.KnownEpoch != epoch {
		// The holder must merge the stored checkpoint before it replaces it.
		return m.finderLease
	}
	if request.Checkpoint != nil && m.entry.Version >= machine.VersionMissCheckpoints {
		m.finderLease.Checkpoint, m.finderLease.CheckpointAtMs = request.Checkpoint, m.timeMS
	}
	return m.describeFinderLease()
}
