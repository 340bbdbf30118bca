package wire

import (
	"encoding/hex"
	"slices"

	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

// AppendCycleField appends the encoding of Renderer.RenderCycle(outcome) as a field whose number is below 16.
// It builds no message, which takes a third of the time.
func AppendCycleField(buffer []byte, number byte, outcome *Outcome) []byte {
	buffer, start := flat.StartLongField(buffer, number)
	buffer = flat.AppendStringField(buffer, field.CycleSubmissionID, outcome.ID)
	buffer = appendCycleIDField(buffer, field.CycleCycleID, outcome.Hashlock[:])
	buffer = flat.AppendIntField(buffer, field.CycleStatus, outcome.Status)
	buffer = flat.AppendIntField(buffer, field.CycleReason, outcome.Reason)
	buffer = flat.AppendIntField(buffer, field.CycleAmount, outcome.Amount)
	for index := range int(outcome.HopCount) {
		buffer = appendLegField(buffer, outcome, index)
	}
	buffer = flat.AppendIntField(buffer, field.CycleFirstTimeoutMS, outcome.FirstTimeoutMS)
	buffer = flat.AppendIntField(buffer, field.CycleStaggerMS, outcome.StaggerMS)
	buffer = flat.AppendIntField(buffer, field.CycleSubmittedAtMS, outcome.SubmittedAtMS)
	buffer = flat.AppendIntField(buffer, field.CycleFinishedAtMS, outcome.FinishedAtMS)
	for hashlock := range slices.Chunk(outcome.SupersededHashlocks, swap.SecretSize) {
		buffer = appendCycleIDField(buffer, field.CycleSupersededCycleIds, hashlock)
	}
	if outcome.BlockingLeg != NoLeg {
		// The field is optional, so 0 is encoded too.
		buffer = appendInt(append(buffer, field.CycleBlockingLegIndex<<3), int64(uint32(outcome.BlockingLeg)))
	}
	return flat.FinishLongField(flat.AppendIntField(buffer, field.CycleHopCount, uint32(outcome.HopCount)), start)
}

func appendCycleIDField(buffer []byte, number byte, hashlock []byte) []byte {
	return hex.AppendEncode(append(buffer, number<<3|flat.BytesType, byte(hex.EncodedLen(len(hashlock)))), hashlock)
}

func appendLegField(buffer []byte, outcome *Outcome, index int) []byte {
	leg := &outcome.Legs[index]
	buffer, legStart := flat.StartField(buffer, field.CycleLegs)
	buffer = flat.AppendIntField(buffer, field.LegLedger, uint32(leg.Ledger))
	buffer = flat.AppendStringField(buffer, field.LegPayer, leg.Payer)
	buffer = flat.AppendStringField(buffer, field.LegPayee, outcome.GetPayee(index))
	for d := (flat.Decoder{Data: leg.Allocations}); d.HasMore(); {
		var start int
		buffer, start = flat.StartField(buffer, field.LegAllocations)
		if id, amount := d.ReadString(), d.ReadInt(); swap.IsPurposeID(id) {
			buffer, _ = pb.AppendMessage(buffer, swap.SetAllocation(&pb.Allocation{}, id, amount))
		} else {
			buffer = flat.AppendIntField(flat.AppendStringField(buffer, field.AllocationObligationID, id), field.AllocationAmount, amount)
		}
		buffer = flat.FinishSized(buffer, start)
	}
	return flat.FinishSized(flat.AppendBoolField(buffer, field.LegSetOff, outcome.SetOffLegs&(1<<index) != 0), legStart)
}
