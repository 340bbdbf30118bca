package wire

import (
	"encoding/hex"
	"fmt"
	"slices"
	"unsafe"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Renderer turns outcomes into public messages, which it reuses. A result is
// valid until the next call, and aliases the outcome. The zero value is ready.
type Renderer struct {
	cycle       pb.Cycle
	legs        [swap.MaxHops]pb.Leg
	legPointers [swap.MaxHops]*pb.Leg
	allocations []*pb.Allocation
	cycleID     [2 * swap.SecretSize]byte
}

// RenderLegs returns the legs of submission.
func (r *Renderer) RenderLegs(submission *Submission, setOffLegs uint8) []*pb.Leg {
	usedCount := 0
	for index := range int(submission.HopCount) {
		source, leg, firstIndex := &submission.Legs[index], &r.legs[index], usedCount
		for obligationID, amount := range source.Allocations.Iterate() {
			if usedCount == len(r.allocations) {
				r.allocations = append(r.allocations, &pb.Allocation{})
			}
			swap.SetAllocation(r.allocations[usedCount], obligationID, amount)
			usedCount++
		}
		leg.Ledger, leg.Payer, leg.Payee = uint32(source.Ledger), source.Payer, submission.GetPayee(index)
		leg.Allocations, leg.SetOff = r.allocations[firstIndex:usedCount], setOffLegs&(1<<index) != 0
		r.legPointers[index] = leg
	}
	return r.legPointers[:submission.HopCount]
}

// RenderCycle returns the public form of outcome.
func (r *Renderer) RenderCycle(outcome *Outcome) *pb.Cycle {
	hex.Encode(r.cycleID[:], outcome.Hashlock[:])
	cycle := &r.cycle
	cycle.SubmissionId, cycle.CycleId = outcome.ID, unsafe.String(&r.cycleID[0], len(r.cycleID))
	cycle.Status, cycle.Reason, cycle.Amount = outcome.Status, outcome.Reason, outcome.Amount
	cycle.Legs, cycle.HopCount = r.RenderLegs(&outcome.Submission, outcome.SetOffLegs), uint32(outcome.HopCount)
	cycle.FirstTimeoutMs, cycle.StaggerMs = outcome.FirstTimeoutMS, outcome.StaggerMS
	cycle.SubmittedAtMs, cycle.FinishedAtMs = outcome.SubmittedAtMS, outcome.FinishedAtMS
	cycle.BlockingLegIndex, cycle.SupersededCycleIds = BuildLegIndex(outcome.BlockingLeg), nil
	for hashlock := range slices.Chunk(outcome.SupersededHashlocks, swap.SecretSize) {
		cycle.SupersededCycleIds = append(cycle.SupersededCycleIds, swap.FormatCycleID(hashlock))
	}
	return cycle
}

// BuildCycle returns a message that shares no memory with outcome or the Renderer.
func (r *Renderer) BuildCycle(outcome *Outcome) *pb.Cycle {
	cycle := &pb.Cycle{}
	if err := cycle.UnmarshalVT(pb.Encode(r.RenderCycle(outcome))); err != nil {
		panic(fmt.Sprintf("decode the rendered cycle of submission_id=%q: %v", outcome.ID, err))
	}
	return cycle
}

// DecodeCycles returns the cycles of a record of a shard's streams.
func DecodeCycles(record []byte) (cycles []*pb.Cycle, err error) {
	if len(record) == 0 {
		return nil, nil
	}
	var outcome Outcome
	var renderer Renderer
	reader := NewOutcomeReader(record)
	for reader.ReadOutcome(&outcome) {
		cycles = append(cycles, renderer.BuildCycle(&outcome))
	}
	return cycles, reader.GetError()
}
