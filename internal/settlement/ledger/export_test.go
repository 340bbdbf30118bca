package ledger

// SetOpenObligationCount lets a test reach the ledger's limit without gigabytes of obligations.
func (l *Ledger) SetOpenObligationCount(count int) { l.obligations.openCount = count }
