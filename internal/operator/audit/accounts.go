package audit

import (
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

type account struct {
	balance, reserved, escrowed int64
	// changedCursor is the cursor of the last batch that touched the account.
	changedCursor uint64
	// These matter only in a truncated history, where escrowed is never known.
	isBalanceKnown, isReservedKnown bool
}

// FundsChange is a change of an account's available funds: its balance less what is reserved.
type FundsChange struct {
	Ledger      uint32
	TimeMS      int64
	Participant string
	// Added is negative for a decrease. Available includes it.
	Added, Available int64
	// SubmissionID names the cycle whose leg the participant pays, or is "".
	SubmissionID string
}

// accountChange is what one event does to one account, and what it reports.
type accountChange struct {
	participant string
	// key is the fingerprint of participant.
	key                         fingerprint
	balance, reserved, escrowed int64
	reportedBalance             int64
	// reportedReserved is nil if the event does not carry it.
	reportedReserved *int64
	submissionID     string
}

func (l *ledgerAudit) openAccount(key fingerprint, participant string) *account {
	state, isNew := l.accounts.findOrAddValue(key)
	if isNew {
		l.names = protowire.AppendString(l.names, participant)
	}
	return state
}

func indexNames(encodedNames []byte) map[fingerprint]string {
	names := map[fingerprint]string{}
	for rest := encodedNames; len(rest) > 0; {
		name, size := protowire.ConsumeString(rest)
		names[hashText(name)], rest = name, rest[size:]
	}
	return names
}

func (l *ledgerAudit) applyAccountChange(change accountChange) {
	state := l.openAccount(change.key, change.participant)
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
	if added := change.balance - change.reserved; added != 0 && l.config.OnFunds != nil {
		l.config.OnFunds(FundsChange{
			Ledger: l.ledger, TimeMS: l.timeMS, Participant: change.participant,
			Added: added, Available: state.balance - state.reserved, SubmissionID: change.submissionID,
		})
	}
}

func getTransferWrite(event *pb.TransferEvent) write {
	kind := writeTransfer
	if event.IsReturn {
		kind = writeReturn
	}
	return write{
		kind: kind, actor: event.Payer, id: event.RequestId, counterparty: event.Payee, amount: event.Amount,
	}
}

// observeTransfer keeps the request IDs of the ledger's own payments apart from the payer's.
func (l *ledgerAudit) observeTransfer(event *pb.TransferEvent, actor string) {
	applied, cash := getTransferWrite(event), event.Amount
	isByLedger := actor == closeOperator || actor == intradayOperator
	if isByLedger {
		applied.actor = actor
	}
	if event.SetOff {
		cash = 0
		l.addCloseSetOff(event, isByLedger)
	}
	if event.Amount <= 0 {
		l.addViolation(checkBalances, "the %s is not positive", applied)
	}
	l.applyAccountChange(accountChange{
		participant: event.Payer, key: hashText(event.Payer), balance: -cash,
		reportedBalance: event.PayerBalance,
	})
	l.applyAccountChange(accountChange{
		participant: event.Payee, key: hashText(event.Payee), balance: cash,
		reportedBalance: event.PayeeBalance,
	})
	if event.ObligationId != "" {
		l.openPayment(event)
	}
	if l.writes.observeEvent(applied, l.timeMS) {
		l.addViolation(checkAcknowledgedWrite, "the %s was applied twice", applied)
	}
}

func (l *ledgerAudit) compareAccount(reported *pb.Account, failed check) {
	expected, _ := l.accounts.getValue(hashText(reported.Participant))
	if l.isTruncated() {
		expected.adoptUnknownFunds(reported.Balance, &reported.Reserved)
		expected.escrowed = reported.Escrowed
	}
	if reported.Balance != expected.balance || reported.Reserved != expected.reserved ||
		reported.Escrowed != expected.escrowed {
		l.addViolation(failed, "participant=%q has balance=%d reserved=%d escrowed=%d, expected %d, %d and %d",
			reported.Participant, reported.Balance, reported.Reserved, reported.Escrowed,
			expected.balance, expected.reserved, expected.escrowed)
	}
}

// compareFinalAccounts checks accounts, which were read at or after readCursor.
// Those that changed later cannot be compared, because the moment of their
// reading is unknown.
func (l *ledgerAudit) compareFinalAccounts(accounts []*pb.Account, readCursor uint64) {
	var listed table[struct{}]
	for _, reported := range accounts {
		key := hashText(reported.Participant)
		listed.putValue(key, struct{}{})
		if state, _ := l.accounts.getValue(key); state.changedCursor <= readCursor {
			l.compareAccount(reported, checkFinalState)
		}
	}
	missingCount := 0
	for key, state := range l.accounts.iterateEntries() {
		if listed.findValue(key) == nil && state.changedCursor <= readCursor &&
			(state.balance != 0 || state.escrowed != 0) {
			missingCount++
		}
	}
	if missingCount > 0 {
		l.addViolation(checkFinalState, "missing_count=%d accounts with funds are not listed", missingCount)
	}
}
