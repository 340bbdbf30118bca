package finder

// A payer can also make a cycle fail after the other legs are locked, by
// cancelling its debt or withdrawing its funds just after the cycle is planned.
// Honest payers do that by chance, but not repeatedly with most of the funds of
// one other payer. A payer that does is excluded as if it had missed a lock.
const (
	// wholeShare is the share of a leg that takes all the funds of its account.
	wholeShare = 1024
	// maxRetractedShare is the tolerated sum of shares for one pair in retractionPeriodMS.
	maxRetractedShare  = 2 * wholeShare
	retractionPeriodMS = 300_000
)

type retractionKey struct {
	retractor, affected int32
}

type retractionTable struct {
	shares      map[retractionKey]int
	periodEndMS int64
}

// countRetraction notes that the leg of retractor made a cycle stale.
func (f *Finder) countRetraction(refused *cycleRecord, retractor int32) {
	table := &f.backOffs.retractions
	if table.shares == nil || f.nowMS >= table.periodEndMS {
		*table = retractionTable{shares: map[retractionKey]int{}, periodEndMS: f.nowMS + retractionPeriodMS}
	}
	for hopIndex, payer := range refused.GetPayers() {
		if payer == retractor || refused.cashHops&getHop(hopIndex) == 0 {
			continue
		}
		account := f.getAccount(refused.getDebt(hopIndex).getPayer())
		// With the exact funds, the time of the exclusion would reveal them.
		funds := roundFundsDown(max(account.free+account.committed, refused.amount), 0, mandatedBitCount)
		share := int(wholeShare * float64(refused.amount) / float64(funds))
		if share == 0 {
			continue
		}
		pair := retractionKey{retractor: retractor, affected: payer}
		if table.shares[pair] += share; table.shares[pair] > maxRetractedShare {
			f.queueLockReport(retractor, lockReport{missCount: 1})
		}
	}
}
