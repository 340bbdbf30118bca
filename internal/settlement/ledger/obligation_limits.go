package ledger

import (
	"cmp"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxOpenObligations bounds the obligations in a ledger's memory (S10), at about 250 bytes each.
	maxOpenObligations = 25_000_000
	// maxOpenObligationsVersion2 is that bound for entries of version 2.
	maxOpenObligationsVersion2 = 10_000_000
	// maxTotalObligations also counts the deferred ones.
	maxTotalObligations = 150_000_000
	// maxOpenDebts keeps one debtor from using up either limit.
	maxOpenDebts = 1_000_000
	// From machine.VersionDebtShare on, a debtor also has at most 1/debtShareDivisor of each limit's free capacity.
	debtShareDivisor = 5
	// From machine.VersionGuaranteedDebts on, the accounts have equal shares of spareObligationCount beyond those limits, so
	// no members can exclude another. A share is at least 1, and at most maxGuaranteedDebts.
	spareObligationCount, maxGuaranteedDebts = maxAccounts, 1000
)

// rejectAtLimit returns the rejection of a write for which a table is full. A repetition within seconds would fail too.
func (l *Ledger) rejectAtLimit(format string, arguments ...any) *pb.LedgerResult {
	if l.version < machine.VersionFinalLimits {
		return newRejection(pb.ErrorCode_ERROR_CODE_OVERLOADED, format, arguments...)
	}
	return newRejection(pb.ErrorCode_ERROR_CODE_LIMIT_REACHED, format, arguments...)
}

// isDue reports whether an obligation that is posted now with attributes is due.
func (l *Ledger) isDue(attributes *wire.Attributes) bool {
	return attributes.ValueDate == 0 || cmp.Or(attributes.DueAtMS, l.getDueTimeMS(attributes.ValueDate)) <= l.timeMS
}

// needsMemory reports whether maxOpenObligations applies to post.
func (l *Ledger) needsMemory(post *wire.Post) bool {
	return l.version < machine.VersionDeferredDebts || l.isDue(&post.Attributes)
}

// getFreeCounts returns what is left of maxOpenObligations and of maxTotalObligations. The obligations that the current
// entry has closed still count, and those that it has posted count as in memory.
func (l *Ledger) getFreeCounts() (inMemory, total int) {
	openCount := l.debts.GetMaxOpenCount()
	return maxOpenObligations - openCount, maxTotalObligations - openCount - l.deferred.GetCount()
}

// getDebtorLimit shrinks as the ledger fills, so that a few debtors cannot take what is left from the others.
func (l *Ledger) getDebtorLimit(freeCount int) int {
	if l.version < machine.VersionDebtShare {
		return maxOpenDebts
	}
	return min(max(freeCount/debtShareDivisor, 1), maxOpenDebts)
}

// getGuaranteedCount returns each debtor's share of spareObligationCount.
func (l *Ledger) getGuaranteedCount() int {
	if l.version < machine.VersionGuaranteedDebts {
		return 0
	}
	return min(spareObligationCount/l.accounts.GetCount(), maxGuaranteedDebts)
}

// applyGuarantee returns rejection, which is nil or that of a limit, unless debtor has less than its guaranteed share.
func (l *Ledger) applyGuarantee(debtor string, rejection *pb.LedgerResult) *pb.LedgerResult {
	if rejection == nil || l.getGuaranteedCount() == 0 {
		return rejection
	}
	number := l.accounts.FindNumber(debtor)
	if number == compact.None || !l.getDebts(number).HasOpenDebts(number, int32(l.getGuaranteedCount()-l.deferred.GetDebtCount(number))) {
		return nil
	}
	return rejection
}

// checkLedgerCapacity returns nil if the ledger can take post.
func (l *Ledger) checkLedgerCapacity(post *wire.Post) *pb.LedgerResult {
	maxCount := maxOpenObligations
	if l.version < machine.VersionLargeObligationLimit {
		maxCount = maxOpenObligationsVersion2
	}
	if l.hasOpenObligations(maxCount) && l.needsMemory(post) {
		if l.version < machine.VersionDeferredDebts {
			return l.rejectAtLimit("ledger=%d has its maximum of %d open obligations", l.config.ID, maxCount)
		}
		return l.rejectAtLimit("ledger=%d has its maximum of %d open obligations that are due", l.config.ID, maxCount)
	}
	if _, freeCount := l.getFreeCounts(); freeCount <= 0 {
		return l.rejectAtLimit("ledger=%d has its maximum of %d open obligations, due or not", l.config.ID, maxTotalObligations)
	}
	return nil
}

// rejectNewDebt returns nil if the debtor of post, which has the account with number, may post it.
func (l *Ledger) rejectNewDebt(post *wire.Post, number int32) *pb.LedgerResult {
	if l.accounts.GetAccount(number).IsSuspended() {
		return l.rejectSuspended(post.Debtor)
	}
	return l.applyGuarantee(post.Debtor, l.checkDebtorLimits(post, number))
}

func (l *Ledger) checkDebtorLimits(post *wire.Post, number int32) *pb.LedgerResult {
	partition := l.getDebts(number)
	if l.hasAmpleCapacity(number, partition.GetDebtCountBound(number), 0) {
		return nil
	}
	freeInMemory, freeTotal := l.getFreeCounts()
	if limit := l.getDebtorLimit(freeInMemory); partition.HasOpenDebts(number, int32(limit)) && l.needsMemory(post) {
		return l.rejectDebtor(post.Debtor, limit, "open obligations that are due", freeInMemory, maxOpenObligations)
	}
	if limit := l.getDebtorLimit(freeTotal); partition.HasOpenDebts(number, int32(limit-l.deferred.GetDebtCount(number))) {
		return l.rejectDebtor(post.Debtor, limit, "open obligations", freeTotal, maxTotalObligations)
	}
	return nil
}

// rejectDebtor takes the debtor's limit for the obligations that subject describes, of which the ledger can take
// freeCount more, and maxCount in all.
func (l *Ledger) rejectDebtor(debtor string, limit int, subject string, freeCount, maxCount int) *pb.LedgerResult {
	switch {
	case limit == maxOpenDebts:
		return l.rejectAtLimit("debtor=%q has its maximum of %d open obligations on ledger=%d", debtor, limit, l.config.ID)
	case l.version < machine.VersionDeferredDebts:
		subject = "open obligations"
	}
	return l.rejectAtLimit("ledger=%d is nearly full: it can take %d more of its maximum of %d %s, and takes them only from "+
		"a debtor that has fewer than %d, which debtor=%q has not", l.config.ID, max(freeCount, 0), maxCount, subject, max(limit, l.getGuaranteedCount()), debtor)
}

// hasAmpleCapacity is true only if a post of debtor passes every limit, while the debtor has at most debtCount
// obligations in memory and the ledger takes reservedCount others first.
func (l *Ledger) hasAmpleCapacity(debtor int32, debtCount, reservedCount int) bool {
	freeInMemory, freeTotal := l.getFreeCounts()
	freeInMemory, freeTotal = freeInMemory-reservedCount, freeTotal-reservedCount
	return min(freeInMemory, freeTotal) > 0 && debtCount < l.getDebtorLimit(freeInMemory) &&
		!l.deferred.HasDebts(debtor, l.getDebtorLimit(freeTotal)-debtCount)
}
