package ledger_test

import (
	"math"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	codeInvalid = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	// unknownName is no member's.
	unknownName = "dave"
)

func (s writeSender) bindVault(id string, expected pb.ErrorCode) {
	s.t.Helper()
	vault := &pb.Vault{
		Id: id, Attestors: []string{"a", "b", "c"}, AddressPattern: "0x[0-9a-f]{2}", ExcludedAddresses: []string{"0x00"}, MinPayout: 2,
	}
	command := &pb.BindVaultRequest{Vault: vault, RequestId: s.newRequestID()}
	s.expectWrite(&pb.LedgerCommand{Kind: &pb.LedgerCommand_BindVault{BindVault: command}}, expected)
}

func (s writeSender) attestEvent(event *pb.ChainEvent, expected pb.ErrorCode) {
	s.t.Helper()
	event.BlockHash, event.Address = "hash", "0xab"
	command := &pb.AttestCommand{Events: []*pb.ChainEvent{event}, UnknownNames: []string{unknownName}}
	s.expectWrite(&pb.LedgerCommand{Kind: &pb.LedgerCommand_Attest{Attest: command}}, expected)
}

func TestOnlyALedgerWithoutFundsGetsAVaultAndKeepsIt(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	olga := f.asOperator("olga")
	olga.bindVault("vault", codeInvalid)
	f.requireAccepted(buildWithdrawal("all", 100))
	olga.bindVault("vault", codeInvalid)
	olga.decideWithdrawal("all", pb.WithdrawalConfirmed, codeSuccess)
	f.asMember("alice").bindVault("vault", codeForbidden)
	olga.bindVault("vault", codeSuccess)
	f.restartLedger()
	olga.bindVault("vault", codeSuccess)
	olga.bindVault("other", codeAlreadyDecided)

	guarded := newFixture(t).asOperator("olga")
	guarded.expectWrite(buildThreshold(10), codeSuccess)
	guarded.bindVault("vault", codeApprovalPending)
}

func TestBackedLedgerKeepsItsReportsAndTotalsAcrossRestarts(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	olga, deposit := f.asOperator("olga"), &pb.ChainEvent{Sequence: 1, Participant: "alice", Deposit: 100}
	olga.bindVault("vault", codeSuccess)
	f.asMember("stranger").attestEvent(deposit, codeForbidden)
	for _, attestor := range []string{"a", "b", "c", "a"} {
		f.asMember(attestor).attestEvent(deposit, codeSuccess)
		f.restartLedger()
	}
	f.expectFunds("alice", 100, 0, 0)

	withdraw := func(id, beneficiary string, amount int64, expected pb.ErrorCode) {
		t.Helper()
		f.expectCode(&pb.TransferCommand{RequestId: id, Payer: "alice", Payee: swap.Issuer, Amount: amount, Beneficiary: beneficiary}, expected)
		f.restartLedger()
	}
	for _, beneficiary := range []string{"", "iban", "0xabc", "0x00"} {
		withdraw(f.newRequestID(), beneficiary, 10, codeInvalid)
	}
	withdraw("dust", "0xab", 1, pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT)
	withdraw("first", "0xAB", 10, codeSuccess)
	withdraw("second", "0xab", 20, codeSuccess)
	olga.decideWithdrawal("second", pb.WithdrawalVoided, codeInvalid)
	for _, attestor := range []string{"a", "c"} {
		f.asMember(attestor).attestEvent(&pb.ChainEvent{Sequence: 2, PaidTotal: 10}, codeSuccess)
	}
	incarnationID := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Backing{Backing: &pb.PendingQuery{}}}).Backing.IncarnationId
	for _, attestor := range []string{"a", "c"} {
		f.asMember(attestor).attestEvent(&pb.ChainEvent{Sequence: 3, IncarnationId: incarnationID}, codeSuccess)
	}
	f.restartLedger()
	payouts := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Backing{Backing: &pb.PendingQuery{Limit: 9}}}).Payouts
	pending := f.listWithdrawals(&pb.PendingQuery{}).Withdrawals
	if len(payouts) != 1 || payouts[0].OrderedTotal != 30 || payouts[0].PaidTotal != 10 || len(pending) != 1 || pending[0].Id != "second" {
		t.Errorf("payouts=%v and pending=%v, expected 10 of 30 to be paid, and the second withdrawal pending", payouts, pending)
	}

	f.requireAccepted(&pb.RevokedToken{TokenId: "removal", ExpiresAtMs: math.MaxInt64, RemovedMember: "carol"})
	f.asMember("a").attestEvent(&pb.ChainEvent{Sequence: 4, Participant: "carol", Deposit: 1}, pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
}

func TestBackedLedgerThatHasLostDataMovesNothingUntilItKnowsEveryPayout(t *testing.T) {
	t.Parallel()
	const codeSuspended = pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED
	for name, entry := range map[string]*machine.Entry{"restore": {FollowsRestore: true}, "accepted loss": {FollowsLoss: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			getIncarnationID := func() uint64 {
				return f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Backing{Backing: &pb.PendingQuery{}}}).Backing.IncarnationId
			}
			sequence := uint64(0)
			applyEvent := func(event *pb.ChainEvent) {
				t.Helper()
				sequence++
				event.Sequence = sequence
				f.asMember("a").attestEvent(event, codeSuccess)
				f.asMember("b").attestEvent(event, codeSuccess)
				f.restartLedger()
			}
			withdraw := func(payer, address string, amount int64, expected pb.ErrorCode) {
				t.Helper()
				f.expectCode(&pb.TransferCommand{RequestId: f.newRequestID(), Payer: payer, Payee: swap.Issuer, Amount: amount, Beneficiary: address}, expected)
			}
			resume := func(expected pb.ErrorCode) {
				t.Helper()
				f.expectCode(&pb.SetPausedCommand{RequestId: f.newRequestID()}, expected)
			}
			f.asOperator("olga").bindVault("vault", codeSuccess)
			lostID := getIncarnationID()
			applyEvent(&pb.ChainEvent{Participant: "alice", Deposit: 100})

			f.index++
			entry.Version, entry.Index, entry.TimeMS = f.version, f.index, f.timeMS
			f.history.Apply(f.ledger, entry)
			f.requireAccepted(&pb.CompletionCommand{Kind: &pb.CompletionCommand_Finish{Finish: true}})
			applyEvent(&pb.ChainEvent{IncarnationId: lostID})
			withdraw("alice", "0xcd", 100, codeSuspended)
			resume(codeInvalid)

			applyEvent(&pb.ChainEvent{Participant: unknownName, Deposit: 1})
			applyEvent(&pb.ChainEvent{PaidTotal: 61})
			applyEvent(&pb.ChainEvent{IncarnationId: getIncarnationID()})
			resume(codeInvalid)
			withdraw("alice", "0xab", 62, codeSuspended)
			withdraw("alice", "0xAB", 60, codeSuccess)
			withdraw(unknownName, "0xab", 1, codeSuccess)
			resume(codeSuccess)
			withdraw("alice", "0xcd", 40, codeSuccess)
			payouts := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Backing{Backing: &pb.PendingQuery{Limit: 9}}}).Payouts
			if len(payouts) != 1 || payouts[0].Address != "0xcd" || payouts[0].OrderedTotal != 40 {
				t.Errorf("payouts=%v, expected only the new withdrawal of 40", payouts)
			}
		})
	}
}
