package client

import (
	"context"
	"iter"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ExpiredPaymentsError ends a list of payments whose oldest ones have expired from history. Its code is CURSOR_EXPIRED.
type ExpiredPaymentsError struct {
	// Amount is the sum of the expired payments, in minor units.
	Amount int64
}

func (e *ExpiredPaymentsError) Error() string { return e.Unwrap().Error() }

// Unwrap returns the error in the API's form.
func (e *ExpiredPaymentsError) Unwrap() error {
	return pb.NewError(pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED,
		"earlier payments with expired_amount=%d have expired from history", e.Amount)
}

// IteratePayments yields the payments of every page of request. An error is the last element: an
// *ExpiredPaymentsError, if the payments before it sum to less than the obligation's settled amount.
func (c *Client) IteratePayments(
	ctx context.Context, request *pb.ListPaymentsRequest,
) iter.Seq2[*pb.ObligationPayment, error] {
	return func(yield func(*pb.ObligationPayment, error) bool) {
		var expiredAmount int64
		getPayments := func(page *pb.ListPaymentsResponse) []*pb.ObligationPayment {
			expiredAmount = page.ExpiredAmount
			return page.Payments
		}
		for payment, err := range iterateList(ctx, request, c.ListPayments, getPayments) {
			if !yield(payment, err) {
				return
			}
		}
		if expiredAmount > 0 {
			yield(nil, &ExpiredPaymentsError{Amount: expiredAmount})
		}
	}
}
