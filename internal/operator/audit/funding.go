package audit

import (
	"strings"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// fundingState is what the checks of withdrawals and approvals keep between batches.
type fundingState struct {
	// PendingWithdrawals has the amounts, by the result of getWithdrawalKey.
	PendingWithdrawals map[string]int64
	// Threshold is 0 without one, and until a truncated history shows it.
	Threshold int64
	// ChainSequence is that of the last event of the ledger's vault.
	IsBacked      bool
	ChainSequence uint64
}

// fundingBatch is what those checks keep within a batch.
type fundingBatch struct {
	// transfer is the last one, unless a withdrawal's event has followed it. Its strings alias the batch.
	transfer write
	isReturn bool
	// credit is the last transfer from the issuer of a backed ledger, until its deposit follows it.
	credit write
	// unapproved describes the last operator's write above the threshold, until an approval follows it.
	unapproved, unapprovedOperator string
}

func getWithdrawalKey(participant, id string) string { return participant + "\x00" + id }

func (s *fundingState) isLarge(amount int64) bool { return s.Threshold != 0 && amount > s.Threshold }

func (l *ledgerAudit) observeFundingTransfer(event *pb.TransferEvent, actor *pb.Actor) {
	l.requireNoOpenReturn()
	l.observeBackedTransfer(event)
	l.fundingBatch.transfer, l.fundingBatch.isReturn = getTransferWrite(event), event.IsReturn
	if l.funding.isLarge(event.Amount) {
		l.requireApproval("the "+getTransferWrite(event).String(), actor)
	}
}

// requireApproval expects an approval in this batch, if actor has an operator's token.
func (l *ledgerAudit) requireApproval(description string, actor *pb.Actor) {
	if actor.GetRole() == pb.ActorRole_ACTOR_ROLE_OPERATOR && actor.TokenId != "" {
		l.requireNoUnapprovedWrite()
		l.fundingBatch.unapproved, l.fundingBatch.unapprovedOperator = description, strings.Clone(actor.Subject)
	}
}

func (l *ledgerAudit) requireNoUnapprovedWrite() {
	if batch := &l.fundingBatch; batch.unapproved != "" {
		l.addViolation(checkBalances, "%s by operator=%q exceeds the approval threshold, but has no second operator's approval",
			batch.unapproved, batch.unapprovedOperator)
		batch.unapproved = ""
	}
}

func (l *ledgerAudit) requireNoOpenReturn() {
	if batch := &l.fundingBatch; batch.isReturn {
		l.addViolation(checkBalances, "the %s returns funds, but no voided withdrawal follows it", batch.transfer)
		batch.isReturn = false
	}
}

func (l *ledgerAudit) finishFundingBatch() {
	l.requireNoOpenReturn()
	l.requireNoUnapprovedWrite()
	l.requireNoUnbackedCredit()
	l.fundingBatch = fundingBatch{}
}

// observeFundingEvent ignores the other kinds of event.
func (l *ledgerAudit) observeFundingEvent(event *pb.LedgerEvent) {
	switch kind := event.Kind.(type) {
	case *pb.LedgerEvent_Withdrawal:
		l.observeWithdrawal(kind.Withdrawal)
	case *pb.LedgerEvent_ApprovalThreshold:
		if old := l.funding.Threshold; old != 0 && (kind.ApprovalThreshold == 0 || kind.ApprovalThreshold > old) {
			l.requireApproval("a higher threshold", event.Actor)
		}
		l.funding.Threshold = kind.ApprovalThreshold
	case *pb.LedgerEvent_VaultId:
		l.funding.IsBacked = true
	case *pb.LedgerEvent_Chain:
		l.observeChainEvent(kind.Chain)
	case *pb.LedgerEvent_Approval:
		if kind.Approval.State == pb.ApprovalApproved && event.Actor.GetSubject() != l.fundingBatch.unapprovedOperator {
			l.fundingBatch.unapproved = ""
		}
	}
}

// observeWithdrawal checks that a withdrawal takes its funds once, and that they return at most once.
func (l *ledgerAudit) observeWithdrawal(event *pb.Withdrawal) {
	key, batch := getWithdrawalKey(event.Participant, event.Id), &l.fundingBatch
	expected := write{kind: writeTransfer, actor: event.Participant, id: event.Id, counterparty: issuer, amount: event.Amount}
	if event.State == pb.WithdrawalVoided {
		expected.kind, expected.actor, expected.counterparty = writeReturn, issuer, event.Participant
	}
	if event.State != pb.WithdrawalConfirmed {
		if batch.transfer != expected {
			l.addViolation(checkBalances, "withdrawal id=%q has state=%s without the %s", event.Id, event.State, expected)
		}
		batch.transfer, batch.isReturn = write{}, false
	}
	amount, isPending := l.funding.PendingWithdrawals[key]
	switch {
	case event.State == pb.WithdrawalPending && !isPending:
		if l.funding.PendingWithdrawals == nil {
			l.funding.PendingWithdrawals = map[string]int64{}
		}
		l.funding.PendingWithdrawals[key] = event.Amount
		return
	case event.State == pb.WithdrawalPending || amount != event.Amount && (isPending || !l.isTruncated()):
		l.addViolation(checkBalances, "withdrawal id=%q of participant=%q has state=%s and amount=%d, after pending_amount=%d",
			event.Id, event.Participant, event.State, event.Amount, amount)
	}
	delete(l.funding.PendingWithdrawals, key)
}

func (s *fundingState) sumPendingWithdrawals() (total int64) {
	for _, amount := range s.PendingWithdrawals {
		total += amount
	}
	return total
}
