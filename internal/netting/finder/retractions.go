package finder

// A payer can also make a cycle fail after the other legs are locked, by
// cancelling its debt or withdrawing its funds just after the cycle is planned.
// Honest payers do that by chance, but not repeatedly with most of the funds of
// one other payer. A payer that does is excluded as if it had missed a lock.
const (
	// wholeShare is the share of a leg that takes all the cash of its account.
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

// getShare returns amount in units of cash/wholeShare. amount is at most cash.
func getShare(amount, cash int64) uint16 {
	return uint16(wholeShare * float64(amount) / float64(cash))
}

// countRetraction notes that the leg of retractor made a flight stale.
func (f *Finder) countRetraction(refused *flight, retractor int32) {
	table := &f.backOffs.retractions
	if table.shares == nil || f.nowMS >= table.periodEndMS {
		*table = retractionTable{shares: map[retractionKey]int{}, periodEndMS: f.nowMS + retractionPeriodMS}
	}
	for _, leg := range refused.legs {
		if leg.payer.Participant == retractor || leg.cashShare == 0 {
			continue
		}
		pair := retractionKey{retractor: retractor, affected: leg.payer.Participant}
		if table.shares[pair] += int(leg.cashShare); table.shares[pair] > maxRetractedShare {
			f.queueLockReport(retractor, lockReport{missCount: 1})
		}
	}
}
