package audit

import (
	"bytes"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// These comparisons run for every leg event, where the reflection in
// proto.Equal would cost more than all other checks together.

func areTermsEqual(a, b *pb.SwapTerms) bool {
	return bytes.Equal(a.Hashlock, b.Hashlock) && a.SubmissionId == b.SubmissionId && a.Attempt == b.Attempt &&
		a.Amount == b.Amount && slices.Equal(a.Ledgers, b.Ledgers) && a.FirstTimeoutMs == b.FirstTimeoutMs &&
		a.StaggerMs == b.StaggerMs && a.LeaseUntilMs == b.LeaseUntilMs && a.RefundGuard == b.RefundGuard
}

func areLegsEqual(a, b *pb.Leg) bool {
	return a.Ledger == b.Ledger && a.Payer == b.Payer && a.Payee == b.Payee && a.SetOff == b.SetOff &&
		slices.EqualFunc(a.Allocations, b.Allocations, func(a, b *pb.Allocation) bool {
			return a.ObligationId == b.ObligationId && a.Amount == b.Amount
		})
}
