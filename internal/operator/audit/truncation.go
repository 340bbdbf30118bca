package audit

import (
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A ledger keeps its events for a limited time, so the audit of an old cluster
// starts in the middle of history. It then takes each account, obligation and
// leg as the first event about it reports it, and checks every change after that.

// ObserveSkippedHistory declares that the batches of ledger up to cursor are not
// read. Call it before the ledger's first batch, and set Config.SinceMS.
func (a *Auditor) ObserveSkippedHistory(ledger uint32, cursor uint64) {
	a.withLedger(ledger, func(l *ledgerAudit) { l.skippedCursor = cursor })
}

func (l *ledgerAudit) isTruncated() bool {
	return l.skippedCursor != 0
}

// beginsBeforeAudit reports whether a cycle may have events or an outcome that are not read.
func (c *Config) beginsBeforeAudit(firstTimeoutMS int64) bool {
	return firstTimeoutMS != 0 && firstTimeoutMS < c.SinceMS
}

// adoptUnknownFunds fills in the figures that no event has reported yet.
func (a *account) adoptUnknownFunds(balance int64, reserved *int64) {
	if !a.isBalanceKnown {
		a.balance, a.isBalanceKnown = balance, true
	}
	if !a.isReservedKnown && reserved != nil {
		a.reserved, a.isReservedKnown = *reserved, true
	}
}

func adoptObligation(creditor string, reported *pb.ObligationProgress) obligation {
	return obligation{
		creditor: hashText(creditor), amount: reported.Amount, pending: reported.Pending, settled: reported.Settled,
	}
}
