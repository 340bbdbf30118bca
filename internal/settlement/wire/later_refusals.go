package wire

import (
	"maps"
	"math"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// OmitLaterRefusals returns views, which it does not modify, without the records of a second cycle with the same ID.
// A shard that has lost the first cycle cancels the second on the ledgers that the first never reached,
// and those markers must not replace the first reason. A marker with a digest is not a cancellation's.
func OmitLaterRefusals(views map[uint32]swap.LedgerView) map[uint32]swap.LedgerView {
	firstTimeoutMS := int64(math.MaxInt64)
	for _, view := range views {
		if attempts := view.Record.GetSwaps(); len(attempts) > 0 {
			firstTimeoutMS = min(firstTimeoutMS, attempts[0].Terms.FirstTimeoutMs)
		}
	}
	filtered := views
	for ledger, view := range views {
		if record := view.Record; len(record.GetSwaps()) > 0 && record.Swaps[0].Terms.FirstTimeoutMs > firstTimeoutMS &&
			record.Refusal != pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED && record.RefusalDigest == 0 {
			view.Record, filtered = &pb.SubmissionRecord{}, maps.Clone(filtered)
			filtered[ledger] = view
		}
	}
	return filtered
}
