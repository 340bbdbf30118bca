package ledger

import (
	"cmp"

	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A released obligation takes up to releasedBaseBytes of memory, and releasedBytesPerStoredByte for each byte of its row.
const releasedBaseBytes, releasedBytesPerStoredByte = 200, 2

// errShortage is retryable, so that the write's ID stays unused.
var errShortage = pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
	"the ledger takes no new debts, trades or accounts during a shortage, but still settles, pays and cancels")

var errFutureShortage = pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
	"the ledger takes no further forward-dated debts for this value date, because memory could not hold them once they are due")

// checkShortage returns the rejection of a write that would add a record to the ledger's memory, or nil. The log carries
// the shortage in wire.BatchHeader, so every replica decides alike. See journal/decisions/resource-shortage.md.
func (l *Ledger) checkShortage() *pb.LedgerResult {
	if !l.hasShortage {
		return nil
	}
	return &pb.LedgerResult{Error: errShortage}
}

// checkPostShortage is checkShortage for a new debt. A future shortage refuses only one that is not due, and whose day has
// at least half as many deferred obligations as the day with the most.
func (l *Ledger) checkPostShortage(post *wire.Post) *pb.LedgerResult {
	if l.hasShortage || !l.hasFutureShortage || l.isDue(&post.Attributes) {
		return l.checkShortage()
	}
	dayCount := l.deferred.GetDayCount(cmp.Or(post.Attributes.DueAtMS, l.getDueTimeMS(post.Attributes.ValueDate)))
	if dayCount == 0 || 2*dayCount < l.deferred.GetPeakDayCount() {
		return nil
	}
	return &pb.LedgerResult{Error: errFutureShortage}
}

// CountRecords returns about the number of accounts and obligations in memory.
func (l *Ledger) CountRecords() int64 {
	return int64(l.accounts.GetCount() + l.debts.GetMaxOpenCount())
}

// EstimateRelease returns how many deferred obligations can enter the memory on one day, and what they would take there.
// That differs between replicas.
func (l *Ledger) EstimateRelease() (obligationCount, byteCount int64) {
	obligationCount = int64(min(l.deferred.GetPeakDayCount(), max(maxReleasedCount-l.debts.GetMaxOpenCount(), 0)))
	return obligationCount, obligationCount * (releasedBaseBytes + releasedBytesPerStoredByte*l.deferred.GetMeanStoredBytes())
}
