package audit

import (
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// addFundingBatch adds a batch to ledger 1, and applies each of its transfers.
func (h *testHistory) addFundingBatch(events ...*pb.LedgerEvent) {
	for _, event := range events {
		if transfer := event.GetTransfer(); transfer != nil {
			payer, payee := h.ledgers[1].getAccount(transfer.Payer), h.ledgers[1].getAccount(transfer.Payee)
			payer.Balance, payee.Balance = payer.Balance-transfer.Amount, payee.Balance+transfer.Amount
			transfer.PayerBalance, transfer.PayeeBalance = payer.Balance, payee.Balance
		}
	}
	h.addBatch(1, events...)
}

func newOperatorActor(name string) *pb.Actor {
	return &pb.Actor{Subject: name, TokenId: "token", Role: pb.ActorRole_ACTOR_ROLE_OPERATOR}
}

func TestWithdrawalsAndApprovalsAreChecked(t *testing.T) {
	t.Parallel()
	type batch = []*pb.LedgerEvent
	newTransfer := func(payer, payee string, amount int64, isReturn bool) *pb.LedgerEvent {
		transfer := &pb.TransferEvent{RequestId: "w", Payer: payer, Payee: payee, Amount: amount, IsReturn: isReturn}
		return &pb.LedgerEvent{Actor: newOperatorActor("olga"), Kind: &pb.LedgerEvent_Transfer{Transfer: transfer}}
	}
	newWithdrawal := func(state pb.WithdrawalState, amount int64) *pb.LedgerEvent {
		withdrawal := &pb.Withdrawal{Participant: "alice", Id: "w", Amount: amount, State: state}
		return &pb.LedgerEvent{Kind: &pb.LedgerEvent_Withdrawal{Withdrawal: withdrawal}}
	}
	request := func() batch {
		return batch{newTransfer("alice", issuer, 5, false), newWithdrawal(pb.WithdrawalPending, 5)}
	}
	void := func(amount int64) batch {
		return batch{newTransfer(issuer, "alice", amount, true), newWithdrawal(pb.WithdrawalVoided, amount)}
	}
	confirmation := batch{newWithdrawal(pb.WithdrawalConfirmed, 5)}
	setThreshold := func(amount int64) *pb.LedgerEvent {
		return &pb.LedgerEvent{Actor: newOperatorActor("olga"), Kind: &pb.LedgerEvent_ApprovalThreshold{ApprovalThreshold: amount}}
	}
	approveAs := func(name string) *pb.LedgerEvent {
		approval := &pb.Approval{State: pb.ApprovalApproved}
		return &pb.LedgerEvent{Actor: newOperatorActor(name), Kind: &pb.LedgerEvent_Approval{Approval: approval}}
	}
	bind := batch{{Kind: &pb.LedgerEvent_VaultId{VaultId: "vault"}}}
	credit := func(sequence uint64, amount, deposit int64) batch {
		event := &pb.ChainEvent{Sequence: sequence, Participant: "bob", Deposit: deposit}
		return batch{newTransfer(issuer, "bob", amount, false), {Kind: &pb.LedgerEvent_Chain{Chain: event}}}
	}
	// The final state has no threshold.
	withThreshold := func(events ...*pb.LedgerEvent) []batch {
		return []batch{{setThreshold(3)}, events, {setThreshold(0), approveAs("pavel")}}
	}
	for name, testCase := range map[string]struct {
		batches       []batch
		expectedCheck string
	}{
		"voided":                   {[]batch{request(), void(5)}, ""},
		"confirmed":                {[]batch{request(), confirmation}, ""},
		"returned after a payout":  {[]batch{request(), confirmation, void(5)}, "balances"},
		"returned with more":       {[]batch{request(), void(6)}, "balances"},
		"returned, not voided":     {[]batch{request(), void(5)[:1], confirmation}, "balances"},
		"voided, not returned":     {[]batch{request(), void(5)[1:]}, "balances"},
		"pending without funds":    {[]batch{request()[1:], confirmation}, "balances"},
		"backed credits":           {[]batch{bind, credit(1, 4, 4), credit(2, 6, 6)}, ""},
		"unbacked credit":          {[]batch{bind, credit(1, 4, 4)[:1]}, "balances"},
		"credit above its deposit": {[]batch{bind, credit(1, 6, 4)}, "balances"},
		"repeated chain event":     {[]batch{bind, credit(1, 4, 4), credit(1, 6, 6)}, "balances"},
		"approved deposit":         {withThreshold(newTransfer(issuer, "bob", 4, false), approveAs("pavel")), ""},
		"unapproved deposit":       {withThreshold(newTransfer(issuer, "bob", 4, false)), "balances"},
		"self-approved deposit":    {withThreshold(newTransfer(issuer, "bob", 4, false), approveAs("olga")), "balances"},
		"unapproved threshold":     {withThreshold(setThreshold(4)), "balances"},
	} {
		h := newTestHistory()
		// A deposit may have the ID and the amount of a return.
		h.addTransfer(1, "w", issuer, "alice", 5)
		for _, events := range testCase.batches {
			h.addFundingBatch(events...)
		}
		t.Run(name, func(t *testing.T) { h.assertVerdict(t, testCase.expectedCheck) })
	}
}
