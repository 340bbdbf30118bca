package ledger

// MaxOpenObligations is the ledger's limit.
const MaxOpenObligations = maxOpenObligations

// RaiseOpenCount counts count more open obligations, without their memory.
func (l *Ledger) RaiseOpenCount(count int) { l.debts.partitions[0].obligations.openCount += count }
