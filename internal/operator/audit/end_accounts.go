package audit

import (
	"maps"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// AdvanceAccounts returns the accounts of ObserveFinalState as of the last batch of their ledger, which is
// also the state of its leg rows. Events can follow the reading of the accounts.
func (a *Auditor) AdvanceAccounts(ledger uint32, accounts []*pb.Account) []*pb.Account {
	a.withLedger(ledger, func(l *ledgerAudit) {
		if l.cursor <= l.statusCursor {
			return
		}
		changedNames := indexNames(l.names)
		maps.DeleteFunc(changedNames, func(key fingerprint, _ string) bool {
			return l.accounts.findValue(key).changedCursor <= l.statusCursor
		})
		for _, listed := range accounts {
			if key := hashText(listed.Participant); changedNames[key] != "" {
				l.copyFunds(listed)
				delete(changedNames, key)
			}
		}
		for _, name := range changedNames {
			opened := &pb.Account{Ledger: ledger, Participant: name}
			l.copyFunds(opened)
			accounts = append(accounts, opened)
		}
	})
	return accounts
}

// copyFunds sets those funds of target that the events have shown.
func (l *ledgerAudit) copyFunds(target *pb.Account) {
	state := l.accounts.findValue(hashText(target.Participant))
	target.Balance = state.balance
	if !l.isTruncated() || state.isReservedKnown {
		target.Reserved = state.reserved
	}
	if !l.isTruncated() {
		target.Escrowed = state.escrowed
	}
}
