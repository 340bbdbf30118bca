package journal

import (
	"crypto/sha256"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ListPayments returns an obligation's payments, newest first, from the batch at
// cursor, which paid or closed it. It ends at the batch that reaches maxCount, or
// when the view's budget is spent. nextCursor is 0 if no earlier payment is retained.
func (v *View) ListPayments(
	cursor uint64, debtor uint32, id string, maxCount int,
) (payments []*pb.ObligationPayment, nextCursor uint64, err error) {
	var reader Reader
	// transfer precedes the record of a direct payment.
	var transfer Transfer
	for ; cursor != 0 && len(payments) < maxCount && !v.IsBudgetSpent(); cursor = nextCursor {
		batch, _, err := v.readAccountBatch(debtor, cursor)
		if err != nil {
			return nil, 0, err
		}
		firstIndex := len(payments)
		nextCursor = 0
		addPayment := func(o *Obligation, paid int64) {
			if o.ID != id {
				return
			}
			if o.PreviousPaymentCursor < cursor {
				nextCursor = max(nextCursor, o.PreviousPaymentCursor)
			}
			if paid > 0 {
				payments = append(payments, v.renderer.buildPayment(&reader, o, paid, &transfer))
			}
		}
		for reader.Reset(batch); reader.ReadRecord(); {
			if reader.Payer == debtor && reader.Kind == KindTransfer {
				reader.DecodeTransfer(&transfer)
			} else if reader.Payer == debtor {
				v.renderer.visitObligations(&reader, addPayment)
			}
		}
		if err := reader.GetError(); err != nil {
			return nil, 0, err
		}
		slices.Reverse(payments[firstIndex:])
	}
	return payments, cursor, nil
}

func (r *Renderer) buildPayment(reader *Reader, o *Obligation, paid int64, transfer *Transfer) *pb.ObligationPayment {
	payment := &pb.ObligationPayment{TimeMs: reader.TimeMS, Amount: paid, Unsettled: o.Amount - o.Settled}
	if reader.Kind != KindLeg {
		payment.RequestId, payment.Operator = strings.Clone(transfer.RequestID), strings.Clone(r.change.Operator)
		payment.SetOff = transfer.SetOff
		return payment
	}
	hashlock := sha256.Sum256(r.leg.Secret[:])
	payment.CycleId, payment.SubmissionId = swap.FormatCycleID(hashlock[:]), string(r.leg.Submission.appendText(nil))
	return payment
}
