package journal

import (
	"iter"

	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// LegChange is the part of a Leg that a finder reads.
type LegChange struct {
	Submission             SubmissionID
	State, PreviousState   pb.LegState
	SetOff, IsCredited     bool
	Amount, NettableChange int64
}

// DecodeLegChange returns a record of KindLeg or KindLegChange.
func (r *Reader) DecodeLegChange() LegChange {
	d := &r.body
	if r.Kind == KindLeg {
		var leg Leg
		r.DecodeLeg(&leg)
		return LegChange{
			leg.Submission, leg.State, leg.PreviousState, leg.SetOff, leg.IsCredited,
			leg.Terms.Amount, leg.NettableChange,
		}
	}
	change := LegChange{Submission: SubmissionID{Prefix: r.prefix, Number: d.ReadInt() - 1}}
	states := d.ReadUint8()
	change.State = pb.LegState(states & stateMask)
	change.PreviousState = pb.LegState(states >> previousStateShift & stateMask)
	change.SetOff, change.IsCredited = states&flagSetOff != 0, states&flagCredited != 0
	change.Amount = d.ReadInt()
	if change.State != pb.LegClaimed {
		change.NettableChange = d.ReadSigned() - change.Amount
	}
	return change
}

// ListEndedIDs follows the DecodeLegChange that has returned change. It yields the obligations that the leg has
// returned or, if it is claimed, those with a hold that it has closed.
func (r *Reader) ListEndedIDs(change LegChange) iter.Seq[string] {
	return func(yield func(string) bool) {
		if r.Kind == KindLegChange {
			for r.body.HasMore() && yield(r.body.ReadString()) {
			}
			return
		}
		var allocation Allocation
		for index := 0; index < r.allocationCount && !swap.IsOpen(change.State); index++ {
			change.Amount -= r.readAllocation(&allocation, index, change.Amount)
			// The record has the holds only of a closed obligation.
			o := &allocation.Obligation
			isListed := change.State != pb.LegClaimed || o.IsHeldByDebtor || o.IsHeldByCreditor
			if isListed && !yield(o.ID) {
				return
			}
		}
	}
}

// releaseMarker ends a record of KindPost that stands for a release.
const releaseMarker = 1

// IsPost reports whether the change posts a debt, which has no hold then.
func (c *ObligationChange) IsPost() bool {
	return c.Action == pb.ObligationAction_OBLIGATION_ACTION_POSTED
}

// IsRelease reports whether the change only marks a debt without holds as due, and lowers no nettable amount.
func (c *ObligationChange) IsRelease() bool {
	return c.Action == pb.ObligationAction_OBLIGATION_ACTION_UNSPECIFIED && c.NettableChange >= 0 &&
		!c.Obligation.IsHeldByDebtor && !c.Obligation.IsHeldByCreditor
}

// DecodePost returns a record of KindPost.
func (r *Reader) DecodePost() (nettableChange int64, isRelease bool) {
	nettableChange = r.body.ReadInt()
	return nettableChange, r.body.HasMore()
}

// ReduceBatch returns a batch for finders, of about a sixth of the size. It has KindLegChange in place of KindLeg,
// and KindPost in place of each post and release. It omits those of them that change no nettable amount, such as the
// post of a debt that is not due. It returns a malformed batch as it is, so that its reader reports that.
func ReduceBatch(batch []byte) []byte {
	var reader Reader
	var change ObligationChange
	reader.Reset(batch)
	if len(batch) == 0 || reader.GetError() != nil {
		return batch
	}
	records, body := &reader.records, &reader.body
	reduced := append(make([]byte, 0, len(batch)/4), batch[:records.Offset]...)
	for records.HasMore() {
		recordStart := records.Offset
		reader.Kind = Kind(records.ReadUint8())
		*body = (flat.Decoder{Data: records.ReadFixed(records.ReadUint())})
		if records.IsMalformed() {
			return batch
		}
		if reader.Kind != KindLeg && reader.Kind != KindObligation {
			reduced = append(reduced, batch[recordStart:records.Offset]...)
			continue
		}
		reader.Payer, reader.Payee = uint32(body.ReadUint()), uint32(body.ReadUint())
		parties := body.Data[:min(body.Offset, len(body.Data))]
		if start := len(reduced) + 2; reader.Kind == KindLeg {
			reduced = append(append(reduced, byte(KindLegChange), 0), parties...)
			leg := reader.DecodeLegChange()
			reduced = appendLegChange(reduced, leg)
			for id := range reader.ListEndedIDs(leg) {
				reduced = appendString(reduced, id)
			}
			reduced = flat.FinishSized(reduced, start)
		} else if reader.DecodeObligation(&change); !change.IsPost() && !change.IsRelease() {
			reduced = append(reduced, batch[recordStart:records.Offset]...)
		} else if change.NettableChange != 0 {
			reduced = appendUint(append(append(reduced, byte(KindPost), 0), parties...), change.NettableChange)
			if change.IsRelease() {
				reduced = append(reduced, releaseMarker)
			}
			reduced = flat.FinishSized(reduced, start)
		}
		if body.IsMalformed() {
			return batch
		}
	}
	return reduced
}

func appendLegChange(buffer []byte, change LegChange) []byte {
	states := byte(change.State) | byte(change.PreviousState)<<previousStateShift |
		flat.SelectFlag(change.SetOff, flagSetOff) | flat.SelectFlag(change.IsCredited, flagCredited)
	buffer = appendUint(append(appendUint(buffer, change.Submission.Number+1), states), change.Amount)
	if change.State == pb.LegClaimed {
		return buffer
	}
	return appendSigned(buffer, change.NettableChange+change.Amount)
}
