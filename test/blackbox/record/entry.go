// Package record defines the file in which a run stores every request and reply.
package record

import (
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Label says why a call was made, and therefore which reply it expects.
type Label string

// The labels of a record. Each comment names the entry's Request and Response where they are fixed.
const (
	Run               Label = "run"                // The first entry: Caller is the run's ID prefix, Response the Network.
	Write             Label = "write"              // Write and WriteResult; the first use of an ID, or an identical retry.
	ConflictingWrite  Label = "conflicting-write"  // An acknowledged write's ID with other fields.
	Submit            Label = "submit"             // CycleSubmission and Cycle; the first use, or an identical retry.
	ConflictingSubmit Label = "conflicting-submit" // A finished submission's ID with other fields.
	Call              Label = "call"               // Any other permitted call while the cluster is under load.
	FinalRead         Label = "final-read"         // A read after the cluster became quiescent.
	LateOutcome       Label = "late-outcome"       // GetCycle of a found cycle that its shard has streamed late.
	LedgerStream      Label = "ledger-stream"      // One LedgerEventBatch, received during the run.
	LedgerReread      Label = "ledger-reread"      // One LedgerEventBatch, read from genesis after the last restart.
	CycleStream       Label = "cycle-stream"       // One StreamCyclesResponse.
	ParticipantStream Label = "participant-stream" // One LedgerEventBatch of the Caller's own stream.
	WrongSecret       Label = "wrong-secret"       // A claim with a secret that matches no hashlock.
	Forbidden         Label = "forbidden"          // A call on something that the Caller does not own.
	InvalidToken      Label = "invalid-token"      // A call with an expired, revoked, altered or absent token.
	InvalidInput      Label = "invalid-input"      // A malformed request.
	Fault             Label = "fault"              // An InjectFaultRequest, which also describes the run's own signals.
	Recovery          Label = "recovery"           // A step that must succeed once the faults have ended.
)

// FinderPrefix starts the submission ID of each cycle of the finder.
const FinderPrefix = "finder/"

// RestartAction is that of a Fault which kills and restarts every process.
const RestartAction = "sigkill_everything"

// ManualMarker is in the name of each participant that has no mandate and whose LockLeg calls are all recorded.
const ManualMarker = "manual-"

// Entry is one request with its reply, or one message of a stream.
type Entry struct {
	Label  Label
	Method string
	// Caller is the participant whose token was used; it is empty for the operator.
	Caller string
	// Start and End are offsets on the recording process's monotonic clock. They span the SDK's retries.
	Start, End time.Duration
	Request    proto.Message
	Response   proto.Message
	Error      *pb.Error
}

// IsDefinite reports whether the call has a final answer. Otherwise it may or may not have taken effect.
func (e *Entry) IsDefinite() bool {
	return !e.Error.GetRetryable()
}

// Source calls handle with each entry whose label selectLabel accepts, in the order of recording.
type Source func(selectLabel func(Label) bool, handle func(*Entry)) error
