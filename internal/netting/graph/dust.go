package graph

// A little cash can circulate among a few large debts without end, because each
// cycle's receipts fund the next one. A cycle is dust if cash limits it to less
// than 1/DustRatio of its smallest debt. After maxDustCount such cycles, an
// account's cash counts only from that size on.
const (
	DustRatio    = 64
	maxDustCount = 16
)

// DustRecord counts the dust cycles that one account has limited. The zero value has none.
type DustRecord struct {
	cycleCount int
	minCash    int64
}

// IsDust reports whether a cycle of amount, whose smallest debt is debtLimit, is dust.
func IsDust(amount, debtLimit int64) bool {
	return amount < debtLimit/DustRatio
}

// AddCycle returns the record after one more dust cycle, whose smallest debt is debtLimit.
func (r DustRecord) AddCycle(debtLimit int64) DustRecord {
	r.cycleCount = min(r.cycleCount+1, maxDustCount)
	if r.cycleCount == maxDustCount {
		r.minCash = max(r.minCash, debtLimit/DustRatio)
	}
	return r
}

// CountRounds returns about how many cycles of cash, which is positive, pay the debts that have restricted the account.
func (r DustRecord) CountRounds(cash int64) int64 { return r.minCash * DustRatio / cash }

// LimitCash returns the part of the account's cash that cycles may use.
func (r DustRecord) LimitCash(cash int64) int64 {
	if cash < r.minCash {
		return 0
	}
	return cash
}
