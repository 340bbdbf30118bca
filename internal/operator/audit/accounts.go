package audit

import (
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

type account struct {
	balance, reserved, escrowed int64
	// changedCursor is the cursor of the last batch that touched the account.
	changedCursor uint64
	// These matter only in a truncated history, where escrowed is never known.
	isBalanceKnown, isReservedKnown bool
}

// accountChange is what one event does to one account, and what it reports.
type accountChange struct {
	participant                 string
	balance, reserved, escrowed int64
	reportedBalance             int64
	// reportedReserved is nil if the event does not carry it.
	reportedReserved *int64
}

func (l *ledgerAudit) applyAccountChange(change accountChange) {
	key := hashText(change.participant)
	state := l.accounts[key]
	state.balance += change.balance
	state.reserved += change.reserved
	state.escrowed += change.escrowed
	state.changedCursor = l.cursor
	if l.isTruncated() {
		state.adoptUnknownFunds(change.reportedBalance, change.reportedReserved)
	}
	if change.reportedBalance != state.balance {
		l.addViolation(checkBalances, "participant=%q has balance=%d, expected %d",
			change.participant, change.reportedBalance, state.balance)
		state.balance = change.reportedBalance
	}
	if change.reportedReserved != nil && *change.reportedReserved != state.reserved {
		l.addViolation(checkBalances, "participant=%q has reserved=%d, expected %d",
			change.participant, *change.reportedReserved, state.reserved)
		state.reserved = *change.reportedReserved
	}
	if state.reserved < 0 || state.reserved > state.balance {
		l.addViolation(checkReserved, "participant=%q has reserved=%d and balance=%d",
			change.participant, state.reserved, state.balance)
	}
	l.accounts[key] = state
}

func (l *ledgerAudit) observeTransfer(event *pb.TransferEvent) {
	applied := write{kind: writeTransfer, actor: event.Payer, id: event.RequestId, counterparty: event.Payee, amount: event.Amount}
	if event.Amount <= 0 {
		l.addViolation(checkBalances, "the %s is not positive", applied)
	}
	l.applyAccountChange(accountChange{participant: event.Payer, balance: -event.Amount, reportedBalance: event.PayerBalance})
	l.applyAccountChange(accountChange{participant: event.Payee, balance: event.Amount, reportedBalance: event.PayeeBalance})
	if l.writes.observeEvent(applied) {
		l.addViolation(checkAcknowledgedWrite, "the %s was applied twice", applied)
	}
}

func (l *ledgerAudit) compareAccount(reported *pb.Account, failed check) {
	expected := l.accounts[hashText(reported.Participant)]
	if l.isTruncated() {
		expected.adoptUnknownFunds(reported.Balance, &reported.Reserved)
		expected.escrowed = reported.Escrowed
	}
	if reported.Balance != expected.balance || reported.Reserved != expected.reserved || reported.Escrowed != expected.escrowed {
		l.addViolation(failed, "participant=%q has balance=%d reserved=%d escrowed=%d, expected %d, %d and %d",
			reported.Participant, reported.Balance, reported.Reserved, reported.Escrowed,
			expected.balance, expected.reserved, expected.escrowed)
	}
}

// compareFinalAccounts checks accounts, which were read at or after readCursor.
// Those that changed later cannot be compared, because the moment of their
// reading is unknown.
func (l *ledgerAudit) compareFinalAccounts(accounts []*pb.Account, readCursor uint64) {
	listed := make(map[fingerprint]bool, len(accounts))
	for _, reported := range accounts {
		key := hashText(reported.Participant)
		listed[key] = true
		if l.accounts[key].changedCursor <= readCursor {
			l.compareAccount(reported, checkFinalState)
		}
	}
	missingCount := 0
	for key, state := range l.accounts {
		if !listed[key] && state.changedCursor <= readCursor && (state.balance != 0 || state.escrowed != 0) {
			missingCount++
		}
	}
	if missingCount > 0 {
		l.addViolation(checkFinalState, "missing_count=%d accounts with funds are not listed", missingCount)
	}
}
