package ledger

import (
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A released obligation takes up to releasedBaseBytes of memory, and releasedBytesPerStoredByte for each byte of its row.
const releasedBaseBytes, releasedBytesPerStoredByte = 200, 2

// errShortage is retryable, so that the write's ID stays unused.
var errShortage = pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED,
	"the ledger takes no new debts, trades or accounts during a shortage, but still settles, pays and cancels")

// checkShortage returns the rejection of a write that would add a record to the ledger's memory, or nil. The log carries
// the shortage in wire.BatchHeader, so every replica decides alike. See journal/decisions/resource-shortage.md.
func (l *Ledger) checkShortage() *pb.LedgerResult {
	if !l.hasShortage {
		return nil
	}
	return &pb.LedgerResult{Error: errShortage}
}

// CountRecords returns about the number of accounts and obligations in memory.
func (l *Ledger) CountRecords() int64 {
	return int64(l.accounts.GetCount() + l.debts.GetMaxOpenCount())
}

// EstimateRelease returns how many deferred obligations can enter the memory, and what they would take there. That differs
// between replicas.
func (l *Ledger) EstimateRelease() (obligationCount, byteCount int64) {
	obligationCount = int64(min(l.deferred.GetCount(), max(maxReleasedCount-l.debts.GetMaxOpenCount(), 0)))
	return obligationCount, obligationCount * (releasedBaseBytes + releasedBytesPerStoredByte*l.deferred.GetMeanStoredBytes())
}
