package ledger

// MaxOpenObligations is the ledger's limit.
const MaxOpenObligations = maxOpenObligations

// RaiseOpenCount counts count more open obligations, without their memory.
func (l *Ledger) RaiseOpenCount(count int) { l.debts.partitions[0].obligations.openCount += count }

// MaxDueReads is the limit of one command of a close.
var MaxDueReads = &maxDueReads
