package wire

import (
	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// NoLeg is the index of no leg.
const NoLeg int8 = -1

// Outcome is the flat form of a pb.Cycle. A record of a shard's event stream has
// those that one log entry finished, and its notice stream those that are not SETTLED.
type Outcome struct {
	// Submission has the legs in leg index order, and no deadline.
	Submission
	Hashlock Hash
	// SupersededHashlocks is the concatenation of the earlier attempts' hashlocks.
	SupersededHashlocks                                    []byte
	FirstTimeoutMS, StaggerMS, SubmittedAtMS, FinishedAtMS int64
	Status                                                 pb.CycleStatus
	Reason                                                 pb.RefusalReason
	BusinessDate                                           uint32
	// BlockingLeg is a leg index or NoLeg.
	BlockingLeg int8
	// SetOffLegs has bit i set if leg i is set off.
	SetOffLegs uint8
}

// AppendOutcome adds outcome to record, which is empty or a result of this function.
func AppendOutcome(record []byte, outcome *Outcome) []byte {
	return outcome.AppendFields(AppendOutcomeHeader(record, outcome))
}

// AppendOutcomeHeader is AppendOutcome for a caller that then appends the encoded submission itself.
func AppendOutcomeHeader(record []byte, outcome *Outcome) []byte {
	record = append(startBatch(record, formatOutcomes),
		byte(outcome.Status), byte(outcome.Reason), byte(outcome.BlockingLeg), outcome.SetOffLegs)
	record = appendBytes(append(record, outcome.Hashlock[:]...), outcome.SupersededHashlocks)
	record = appendInt(appendInt(record, outcome.SubmittedAtMS), outcome.FinishedAtMS-outcome.SubmittedAtMS)
	record = appendInt(appendInt(record, outcome.FirstTimeoutMS-outcome.SubmittedAtMS), outcome.StaggerMS)
	return appendInt(record, int64(outcome.BusinessDate))
}

// OutcomeReader decodes a record of a shard's streams.
type OutcomeReader struct{ decoder }

// NewOutcomeReader returns a reader at the first outcome of record.
func NewOutcomeReader(record []byte) OutcomeReader {
	return OutcomeReader{newDecoder(record, formatOutcomes)}
}

// GetOffset returns the position of the next outcome.
func (r *OutcomeReader) GetOffset() uint32 { return uint32(r.Offset) }

// SetOffset moves the reader to a position that GetOffset has returned for the same record.
// An expired record is empty, and has no outcome at any offset.
func (r *OutcomeReader) SetOffset(offset uint32) {
	if !r.IsMalformed() {
		r.Offset = min(int(offset), len(r.Data))
	}
}

// ReadOutcome overwrites outcome with the next one. It returns false at the end or after an error.
func (r *OutcomeReader) ReadOutcome(outcome *Outcome) bool {
	if !r.HasMore() {
		return false
	}
	outcome.Status, outcome.Reason = pb.CycleStatus(r.ReadUint8()), pb.RefusalReason(r.ReadUint8())
	outcome.BlockingLeg, outcome.SetOffLegs = int8(r.ReadUint8()), r.ReadUint8()
	r.readHash(&outcome.Hashlock)
	outcome.SupersededHashlocks, outcome.SubmittedAtMS = r.ReadBytes(), r.ReadInt()
	outcome.FinishedAtMS = outcome.SubmittedAtMS + r.ReadInt()
	outcome.FirstTimeoutMS = outcome.SubmittedAtMS + r.ReadInt()
	outcome.StaggerMS, outcome.BusinessDate = r.ReadInt(), uint32(r.ReadUint())
	r.readSubmission(&outcome.Submission)
	return !r.IsMalformed()
}

// ConvertCycle returns the flat form of a cycle that a shard has described.
func ConvertCycle(cycle *pb.Cycle) Outcome {
	outcome := Outcome{
		FirstTimeoutMS: cycle.FirstTimeoutMs, StaggerMS: cycle.StaggerMs, SubmittedAtMS: cycle.SubmittedAtMs,
		FinishedAtMS: cycle.FinishedAtMs, Status: cycle.Status, Reason: cycle.Reason,
		BlockingLeg: ConvertLegIndex(cycle.BlockingLegIndex), SetOffLegs: ListSetOffLegs(cycle.Legs),
	}
	outcome.SetMessage(&pb.CycleSubmission{SubmissionId: cycle.SubmissionId, Amount: cycle.Amount, Legs: cycle.Legs},
		nil)
	hashlock, _ := swap.ParseCycleID(cycle.CycleId)
	copy(outcome.Hashlock[:], hashlock)
	for _, cycleID := range cycle.SupersededCycleIds {
		hashlock, _ := swap.ParseCycleID(cycleID)
		outcome.SupersededHashlocks = append(outcome.SupersededHashlocks, hashlock...)
	}
	return outcome
}

// ListSetOffLegs returns the value of Outcome.SetOffLegs for legs.
func ListSetOffLegs(legs []*pb.Leg) (setOffLegs uint8) {
	for index, leg := range legs {
		setOffLegs |= flat.SelectFlag(leg.SetOff, 1<<index)
	}
	return setOffLegs
}

// ConvertLegIndex returns NoLeg for an absent index.
func ConvertLegIndex(index *uint32) int8 {
	if index == nil || *index >= swap.MaxHops {
		return NoLeg
	}
	return int8(*index)
}

// BuildLegIndex is the inverse of ConvertLegIndex.
func BuildLegIndex(index int8) *uint32 {
	if index == NoLeg {
		return nil
	}
	return new(uint32(index))
}

// GetNextOutcomeOffset returns the position that the next AppendOutcome to record will have for a reader.
func GetNextOutcomeOffset(record []byte) uint32 { return uint32(max(len(record), 1)) }
