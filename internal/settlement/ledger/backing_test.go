package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

const (
	codeInvalid           = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	codePaymentsSuspended = pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED
	// unknownName is no member's.
	unknownName = "dave"
)

var lossEntries = map[string]machine.Entry{"restore": {FollowsRestore: true}, "accepted loss": {FollowsLoss: true}}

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
	s.attestEvents([]*pb.ChainEvent{event}, expected)
}

func (s writeSender) attestEvents(events []*pb.ChainEvent, expected pb.ErrorCode) {
	s.t.Helper()
	for _, event := range events {
		event.BlockHash, event.Address = "hash", "0xab"
	}
	command := &pb.AttestCommand{Events: events, UnknownNames: []string{unknownName}}
	s.expectWrite(&pb.LedgerCommand{Kind: &pb.LedgerCommand_Attest{Attest: command}}, expected)
}

func (f *fixture) readBacking(limit uint32) *pb.LedgerQueryResult {
	return f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Backing{Backing: &pb.PendingQuery{Limit: limit}}})
}

func (f *fixture) applyChainEvent(event *pb.ChainEvent) {
	f.t.Helper()
	f.applyChainEvents(event)
}

// applyChainEvents lets two attestors report events as the vault's next ones, and restarts the ledger.
func (f *fixture) applyChainEvents(events ...*pb.ChainEvent) {
	f.t.Helper()
	for index, event := range events {
		event.Sequence = f.readBacking(0).Backing.LastEvent.GetSequence() + 1 + uint64(index)
	}
	f.asMember("a").attestEvents(events, codeSuccess)
	f.asMember("b").attestEvents(events, codeSuccess)
	f.restartLedger()
}

func (f *fixture) startIncarnation() {
	f.t.Helper()
	f.applyChainEvent(&pb.ChainEvent{IncarnationId: f.readBacking(0).Backing.IncarnationId})
}

func (f *fixture) requestPayout(payer, address string, amount int64, expected pb.ErrorCode) {
	f.t.Helper()
	f.expectCode(&pb.TransferCommand{RequestId: f.newRequestID(), Payer: payer, Payee: swap.Issuer, Amount: amount, Beneficiary: address}, expected)
}

func buildPaidWithdrawal(id, payer, address string, amount int64) *pb.TransferCommand {
	return &pb.TransferCommand{RequestId: id, Payer: payer, Payee: swap.Issuer, Amount: amount, Beneficiary: address, IsAlreadyPaid: true}
}

func (f *fixture) repeatPayout(payer, address string, amount int64, expected pb.ErrorCode) {
	f.t.Helper()
	f.asOperator("olga").expectWrite(buildPaidWithdrawal(f.newRequestID(), payer, address, amount), expected)
}

func (f *fixture) requestResumption(expected pb.ErrorCode) {
	f.t.Helper()
	f.expectCode(&pb.SetPausedCommand{RequestId: f.newRequestID()}, expected)
}

// applyLossEntry applies the first entry after a restore or an accepted loss.
func (f *fixture) applyLossEntry(entry machine.Entry) {
	f.index++
	entry.Version, entry.Index, entry.TimeMS = f.version, f.index, f.timeMS
	f.history.Apply(f.ledger, &entry)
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
	f.startIncarnation()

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
		f.asMember(attestor).attestEvent(&pb.ChainEvent{Sequence: 3, PaidTotal: 10}, codeSuccess)
	}
	f.restartLedger()
	payouts := f.readBacking(9).Payouts
	pending := f.listWithdrawals(&pb.PendingQuery{}).Withdrawals
	if len(payouts) != 1 || payouts[0].OrderedTotal != 30 || payouts[0].PaidTotal != 10 || len(pending) != 1 || pending[0].Id != "second" {
		t.Errorf("payouts=%v and pending=%v, expected 10 of 30 to be paid, and the second withdrawal pending", payouts, pending)
	}

	f.requireAccepted(&pb.RevokedToken{TokenId: "removal", ExpiresAtMs: math.MaxInt64, RemovedMember: "carol"})
	f.asMember("a").attestEvent(&pb.ChainEvent{Sequence: 4, Participant: "carol", Deposit: 1}, pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
}

func TestBackedLedgerThatHasLostDataMovesNothingUntilItKnowsEveryPayout(t *testing.T) {
	t.Parallel()
	for name, entry := range lossEntries {
		for _, hasBinding := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s with has_binding=%t", name, hasBinding), func(t *testing.T) {
				t.Parallel()
				f, lostID := newFixture(t), uint64(1)
				f.requestResumption(codeSuccess)
				if !hasBinding {
					f.applyLossEntry(entry)
				}
				f.asOperator("olga").bindVault("vault", codeSuccess)
				f.applyChainEvent(&pb.ChainEvent{Participant: "alice", Deposit: 100})
				if hasBinding {
					lostID = f.readBacking(0).Backing.IncarnationId
					f.applyLossEntry(entry)
				}
				f.requireAccepted(&pb.CompletionCommand{Kind: &pb.CompletionCommand_Finish{Finish: true}})
				f.applyChainEvent(&pb.ChainEvent{IncarnationId: lostID})
				f.expectRecoveryOfLostPayout()
			})
		}
	}
}

// expectRecoveryOfLostPayout takes a ledger on which alice has 100, and that has yet to read a lost payout of 61.
func (f *fixture) expectRecoveryOfLostPayout() {
	f.t.Helper()
	f.requestPayout("alice", "0xcd", 100, codePaymentsSuspended)
	f.expectCode(&pb.TransferCommand{RequestId: "transfer", Payer: "alice", Payee: "bob", Amount: 100}, codePaymentsSuspended)
	f.requestResumption(codeInvalid)

	f.applyChainEvent(&pb.ChainEvent{Participant: unknownName, Deposit: 1})
	f.applyChainEvent(&pb.ChainEvent{PaidTotal: 61})
	f.startIncarnation()
	f.requestResumption(codeInvalid)
	f.repeatPayout("alice", "0xab", 62, codePaymentsSuspended)
	f.repeatPayout("alice", "0xAB", 60, codeSuccess)
	f.repeatPayout(unknownName, "0xab", 1, codeSuccess)
	f.applyChainEvent(&pb.ChainEvent{Participant: "bob", Deposit: 1})
	f.requestPayout("alice", "0xcd", 40, codePaymentsSuspended)
	f.requestResumption(codeSuccess)
	f.requestPayout("alice", "0xcd", 40, codeSuccess)
	if payouts := f.readBacking(9).Payouts; len(payouts) != 1 || payouts[0].Address != "0xcd" || payouts[0].OrderedTotal != 40 {
		f.t.Fatalf("payouts=%v, expected only the new withdrawal of 40", payouts)
	}
}

// Such a ledger was resumed before its binding was repeated, or is of a new cluster.
func TestLedgerThatBindsAUsedVaultMovesNothingUntilItKnowsEveryPayout(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.asOperator("olga").bindVault("vault", codeSuccess)
	f.applyChainEvent(&pb.ChainEvent{Participant: "alice", Deposit: 100})
	f.expectRecoveryOfLostPayout()
}

func TestFirstIncarnationEndsOnlyItsOwnSuspension(t *testing.T) {
	t.Parallel()
	pauseLedger := func(f *fixture) { f.requireAccepted(&pb.SetPausedCommand{RequestId: f.newRequestID(), Paused: true}) }
	for name, testCase := range map[string]struct {
		beforeDeposit, afterDeposit func(*fixture)
		expected                    pb.ErrorCode
	}{
		"no pause":      {func(*fixture) {}, func(*fixture) {}, codeSuccess},
		"earlier pause": {pauseLedger, func(*fixture) {}, codePaymentsSuspended},
		"later pause":   {func(*fixture) {}, pauseLedger, codePaymentsSuspended},
		"later restore": {func(*fixture) {}, func(f *fixture) { f.applyLossEntry(lossEntries["restore"]) }, codePaymentsSuspended},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			f.asOperator("olga").bindVault("vault", codeSuccess)
			testCase.beforeDeposit(f)
			f.applyChainEvent(&pb.ChainEvent{Participant: "alice", Deposit: 100})
			testCase.afterDeposit(f)
			f.startIncarnation()
			f.requestPayout("alice", "0xcd", 100, testCase.expected)
		})
	}
}

// Bob has withdrawn 60 that alice had paid him, and the ledger has lost both.
func TestOperatorRepeatsThePaymentsThatFundedALostPayout(t *testing.T) {
	t.Parallel()
	for name, entry := range lossEntries {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			olga := f.asOperator("olga")
			buildTransfer := func(payer, payee string, amount int64, beneficiary string) *pb.TransferCommand {
				return &pb.TransferCommand{RequestId: f.newRequestID(), Payer: payer, Payee: payee, Amount: amount, Beneficiary: beneficiary}
			}
			olga.bindVault("vault", codeSuccess)
			f.startIncarnation()
			f.applyChainEvent(&pb.ChainEvent{Participant: "alice", Deposit: 100})
			f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "x", Creditor: "bob", Amount: 10})
			olga.expectWrite(buildThreshold(40), codeSuccess)
			f.applyLossEntry(entry)
			f.applyChainEvent(&pb.ChainEvent{PaidTotal: 60})
			olga.expectWrite(buildTransfer("alice", "bob", 1, ""), codePaymentsSuspended)
			f.startIncarnation()

			f.asMember("alice").expectWrite(buildTransfer("alice", "bob", 1, ""), codePaymentsSuspended)
			olga.expectWrite(buildTransfer("alice", swap.Issuer, 10, "0xcd"), codePaymentsSuspended)
			unfunded := buildPaidWithdrawal("unfunded", "bob", "0xab", 30)
			olga.expectWrite(unfunded, codePaymentsSuspended)
			approval := olga.expectWrite(buildTransfer("alice", "bob", 50, ""), codeApprovalPending).Approval
			f.asOperator("omar").decideApproval(approval.Id, pb.ApprovalApproved, codeSuccess)
			olga.expectWrite(unfunded, codeSuccess)
			f.requireAccepted(&pb.CompletionCommand{Kind: &pb.CompletionCommand_Finish{Finish: true}})
			olga.expectWrite(&pb.PayObligationCommand{RequestId: "payment", Debtor: "alice", Id: "x", Operator: "olga"}, codeSuccess)
			f.repeatPayout("bob", "0xab", 30, codeSuccess)
			olga.expectWrite(buildTransfer("alice", "bob", 1, ""), codePaymentsSuspended)
			f.requestResumption(codeSuccess)
			f.expectFunds("alice", 40, 0, 0)
			f.expectFunds("bob", 0, 0, 0)
		})
	}
}

// newFixtureWithLostPayout returns a restored ledger on which alice and bob have 100, and whose vault has paid 60 to 0xab.
func newFixtureWithLostPayout(t *testing.T, version uint8) *fixture {
	f := newFixture(t)
	f.version = version
	f.asOperator("olga").bindVault("vault", codeSuccess)
	f.startIncarnation()
	f.applyChainEvent(&pb.ChainEvent{Participant: "alice", Deposit: 100})
	f.applyChainEvent(&pb.ChainEvent{Participant: "bob", Deposit: 100})
	f.applyLossEntry(lossEntries["restore"])
	f.applyChainEvent(&pb.ChainEvent{PaidTotal: 60})
	f.startIncarnation()
	return f
}

func (f *fixture) expectUnpaidAmount(expected int64) {
	f.t.Helper()
	if payouts := f.readBacking(9).Payouts; len(payouts) != 1 || payouts[0].OrderedTotal-payouts[0].PaidTotal != expected {
		f.t.Fatalf("payouts=%v, expected one with %d to pay", payouts, expected)
	}
}

func TestOnlyAnOperatorsStatementSetsOffALostPayout(t *testing.T) {
	t.Parallel()
	newFixtureWithLostPayout(t, machine.VersionStatedPayouts-1).requestPayout("bob", "0xab", 60, codeSuccess)

	f := newFixtureWithLostPayout(t, machine.VersionStatedPayouts)
	olga, stated := f.asOperator("olga"), buildPaidWithdrawal("lost", "alice", "0xab", 60)
	newRequest := &pb.TransferCommand{RequestId: "new", Payer: "bob", Payee: swap.Issuer, Amount: 60, Beneficiary: "0xab"}
	f.asMember("bob").expectWrite(newRequest, codePaymentsSuspended)
	olga.expectWrite(newRequest, codePaymentsSuspended)
	f.asMember("alice").expectWrite(stated, codePaymentsSuspended)
	f.requireAccepted(&pb.ConfigureAccountCommand{RequestId: "suspension", Participant: "alice", Suspended: new(true)})
	if withdrawal := olga.expectWrite(stated, codeSuccess).Withdrawal; withdrawal.State != pb.WithdrawalConfirmed {
		t.Errorf("withdrawal={%v}, expected a confirmed one", withdrawal)
	}
	f.requestResumption(codeSuccess)
	if stated.IsAlreadyPaid = false; !f.asMember("alice").expectWrite(stated, codeSuccess).Duplicate {
		t.Error("the member's repetition is no duplicate")
	}
	f.asMember("bob").expectWrite(newRequest, codeSuccess)
	f.repeatPayout("bob", "0xab", 10, codeInvalid)
	f.expectUnpaidAmount(60)
}

func TestReturnedDepositIsNotSetOffAgainstALostPayout(t *testing.T) {
	t.Parallel()
	earlier := newFixtureWithLostPayout(t, machine.VersionStatedPayouts-1)
	earlier.applyChainEvent(&pb.ChainEvent{Participant: unknownName, Deposit: 60})
	earlier.requestResumption(codeSuccess)

	for _, amount := range []int64{10, 60, 70} {
		f := newFixtureWithLostPayout(t, machine.VersionStatedPayouts)
		f.applyChainEvent(&pb.ChainEvent{Participant: unknownName, Deposit: amount})
		f.requestResumption(codeInvalid)
		f.repeatPayout("alice", "0xab", 60, codeSuccess)
		f.requestResumption(codeSuccess)
		f.expectUnpaidAmount(amount)
	}
}

func TestLedgerThatAnotherClusterHasFencedTakesANewIncarnation(t *testing.T) {
	t.Parallel()
	for _, version := range []uint8{machine.VersionFencedIncarnations - 1, machine.VersionFencedIncarnations} {
		f := newFixture(t)
		f.version = version
		f.asOperator("olga").bindVault("vault", codeSuccess)
		f.startIncarnation()
		f.applyChainEvent(&pb.ChainEvent{Participant: "alice", Deposit: 100})
		fencedID := f.readBacking(0).Backing.IncarnationId
		f.applyChainEvent(&pb.ChainEvent{IncarnationId: 1})
		if isReplaced := f.readBacking(0).Backing.IncarnationId != fencedID; isReplaced != (version >= machine.VersionFencedIncarnations) {
			t.Fatalf("version=%d has is_replaced=%t", version, isReplaced)
		} else if isReplaced {
			f.startIncarnation()
			f.requestPayout("alice", "0xcd", 100, codePaymentsSuspended)
			f.requestResumption(codeSuccess)
			f.requestPayout("alice", "0xcd", 100, codeSuccess)
		}
	}
}

func TestBackedLedgerAdmitsTheTransferThatFundsALostLeg(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.asOperator("olga").bindVault("vault", codeSuccess)
	f.startIncarnation()
	f.applyChainEvent(&pb.ChainEvent{Participant: "carol", Deposit: 30})
	f.acceptLoss(firstTimeoutMS)
	f.startIncarnation()
	f.requireAccepted(buildRestoreDebt("alice", "x", "bob", 30))
	f.requireAccepted(buildWaitingLegs(&pb.WaitingLegs_Pair{Payer: "alice", Payee: "bob", Cash: 30}))
	f.requestResumption(codeInvalid)
	f.asMember("carol").expectWrite(&pb.TransferCommand{RequestId: "lost", Payer: "carol", Payee: "alice", Amount: 30}, codeSuccess)
	f.expectCompletion(buildLostLegs(buildLastLeg("s", "x", 30)), unrefused, false)
	f.requireAccepted(finishCompletion)
	f.requestResumption(codeSuccess)
}

func TestOperatorRecordsTheBanksPayoutsBeforeMembersCanSpend(t *testing.T) {
	t.Parallel()
	for name, entry := range lossEntries {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFundedFixture(t)
			olga := f.asOperator("olga")
			f.requireAccepted(buildWithdrawal("pending", 10))
			f.applyLossEntry(entry)
			olga.decideWithdrawal("pending", pb.WithdrawalVoided, codePaymentsSuspended)
			olga.decideWithdrawal("pending", pb.WithdrawalConfirmed, codeSuccess)
			f.repeatPayout("alice", "iban", 20, codeSuccess)
			f.expectFunds("alice", 70, 0, 0)
			if pending := f.listWithdrawals(&pb.PendingQuery{}).Withdrawals; len(pending) > 0 {
				t.Errorf("pending=%v, expected none", pending)
			}
		})
	}
}

func TestUnknownNamesDepositBeforeTheFirstIncarnationIsReturned(t *testing.T) {
	t.Parallel()
	const version = machine.VersionFirstIncarnationReturns
	for _, testCase := range []struct {
		version            uint8
		hasLostIncarnation bool
		expectedReturn     int64
	}{{version: version - 1}, {version: version, expectedReturn: 7}, {version: version, hasLostIncarnation: true}} {
		f := newFixture(t)
		f.version = testCase.version
		if testCase.hasLostIncarnation {
			f.requestResumption(codeSuccess)
			f.applyLossEntry(lossEntries["restore"])
		}
		f.asOperator("olga").bindVault("vault", codeSuccess)
		events := []*pb.ChainEvent{{Participant: unknownName, Deposit: 7}, {IncarnationId: f.readBacking(0).Backing.IncarnationId}}
		if testCase.hasLostIncarnation {
			events = slices.Insert(events, 1, &pb.ChainEvent{IncarnationId: 2})
		}
		f.applyChainEvents(events...)
		if backing := f.readBacking(0).Backing; backing.OrderedTotal != testCase.expectedReturn || backing.DepositedTotal != 7 {
			t.Errorf("%+v: backing={%v}", testCase, backing)
		}
	}
}

func TestNewBindingRefusesTheEventsOfAnotherClustersVault(t *testing.T) {
	t.Parallel()
	const version = machine.VersionVaultTakeovers
	for version, expected := range map[uint8]pb.ErrorCode{version - 1: codeSuccess, version: pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED} {
		f := newFixture(t)
		f.version = version
		f.asOperator("olga").bindVault("vault", codeSuccess)
		f.restartLedger()
		f.asMember("a").attestEvent(&pb.ChainEvent{Sequence: 1, IncarnationId: 2}, expected)
	}
}

func TestRestoreLetsANewBindingAcceptOnlyItsOwnEarlierIncarnation(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.asOperator("olga").bindVault("vault", codeSuccess)
	ownID := f.readBacking(0).Backing.IncarnationId
	f.applyLossEntry(lossEntries["restore"])
	f.asMember("a").attestEvent(&pb.ChainEvent{Sequence: 1, IncarnationId: 2}, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
	f.applyChainEvent(&pb.ChainEvent{IncarnationId: ownID})
	f.startIncarnation()
}

func TestSecondRestoreOfANewBindingAcceptsItsOwnVault(t *testing.T) {
	t.Parallel()
	startRestoredLedger := func(boundAtMS, restoredAtMS int64) *fixture {
		f := newFixture(t)
		f.timeMS = boundAtMS
		f.asOperator("olga").bindVault("vault", codeSuccess)
		f.timeMS = restoredAtMS
		f.applyLossEntry(lossEntries["restore"])
		return f
	}
	firstID, second := startRestoredLedger(startMS, startMS+2).readBacking(0).Backing.IncarnationId, startRestoredLedger(startMS, startMS+3)
	otherID := startRestoredLedger(startMS+1, startMS+2).readBacking(0).Backing.IncarnationId
	second.asMember("a").attestEvent(&pb.ChainEvent{Sequence: 1, IncarnationId: otherID}, pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
	second.applyChainEvent(&pb.ChainEvent{IncarnationId: firstID})
	second.requestResumption(codeInvalid)
	second.startIncarnation()
	second.requestResumption(codeSuccess)
}

func TestAddressOfAReturnedDepositIsNotCountedAsAWithdrawals(t *testing.T) {
	t.Parallel()
	for version, expectedCount := range map[uint8]uint64{machine.VersionWithdrawalAddresses - 1: 0, machine.VersionWithdrawalAddresses: 1} {
		f := newFixture(t)
		f.version = version
		f.asOperator("olga").bindVault("vault", codeSuccess)
		f.startIncarnation()
		for range 2 {
			f.applyChainEvent(&pb.ChainEvent{Participant: unknownName, Deposit: 7})
		}
		if count := f.readBacking(0).Backing.ReturnAddressCount; count != expectedCount {
			t.Errorf("version=%d: return_address_count=%d, expected %d", version, count, expectedCount)
		}
	}
}

// replayLostInterval returns a ledger with a deposit of alice's, which after lossEntry has applied one report of events and
// its new incarnation's start.
func replayLostInterval(t *testing.T, version uint8, lossEntry machine.Entry, events ...*pb.ChainEvent) *fixture {
	f := newFixture(t)
	f.version = version
	f.asOperator("olga").bindVault("vault", codeSuccess)
	f.startIncarnation()
	f.applyChainEvent(&pb.ChainEvent{Participant: "alice", Deposit: 100})
	f.applyLossEntry(lossEntry)
	f.applyChainEvents(append(events, &pb.ChainEvent{IncarnationId: f.readBacking(0).Backing.IncarnationId})...)
	return f
}

func TestUnknownNamesDepositThatNoPayoutFollowsIsReturnedAfterARestore(t *testing.T) {
	t.Parallel()
	const version = machine.VersionLostIntervalReturns
	for _, testCase := range []struct {
		version        uint8
		loss, name     string
		expectedReturn int64
	}{
		{version, "restore", unknownName, 7}, {version - 1, "restore", unknownName, 0}, {version, "accepted loss", unknownName, 0},
		{version, "restore", "", 7}, {version - 1, "restore", "", 7}, {version, "accepted loss", "", 7},
	} {
		f := replayLostInterval(t, testCase.version, lossEntries[testCase.loss], &pb.ChainEvent{PaidTotal: 5},
			&pb.ChainEvent{Participant: testCase.name, Deposit: 7}, &pb.ChainEvent{Participant: "alice", Deposit: 1})
		if backing := f.readBacking(0).Backing; backing.OrderedTotal != testCase.expectedReturn {
			t.Errorf("%+v: backing={%v}", testCase, backing)
		}
	}
}

func TestLostMembersDepositIsCreditedAfterTheCompletionOfAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.asOperator("olga").bindVault("vault", codeSuccess)
	f.startIncarnation()
	f.applyLossEntry(lossEntries["accepted loss"])
	f.requireAccepted(finishCompletion)
	f.restartLedger()
	f.applyChainEvents(&pb.ChainEvent{Participant: unknownName, Deposit: 7}, &pb.ChainEvent{IncarnationId: f.readBacking(0).Backing.IncarnationId})
	f.expectFunds(unknownName, 7, 0, 0)
}

// The deposit may be a lost member's, and have funded the payout or a lost leg.
func TestKnownIssueMisspeltDepositOfALostIntervalIsReturned(t *testing.T) {
	t.Parallel()
	for loss, laterEvents := range map[string][]*pb.ChainEvent{"restore": {{PaidTotal: 5}}, "accepted loss": nil} {
		t.Run(loss, func(t *testing.T) {
			events := append([]*pb.ChainEvent{{Participant: unknownName, Deposit: 7}}, laterEvents...)
			expectMissingReturn(t, replayLostInterval(t, machine.VersionLostIntervalReturns, lossEntries[loss], events...))
		})
	}
	// A report ends before the incarnation's start if it has swap.MaxAttestedEvents events, or its attestors run release 0.5.0.
	t.Run("restore with a report that ends before the start", func(t *testing.T) {
		f := newFixture(t)
		f.asOperator("olga").bindVault("vault", codeSuccess)
		f.startIncarnation()
		f.applyLossEntry(lossEntries["restore"])
		f.applyChainEvent(&pb.ChainEvent{Participant: unknownName, Deposit: 7})
		f.startIncarnation()
		expectMissingReturn(t, f)
	})
}

func expectMissingReturn(t *testing.T, f *fixture) {
	t.Helper()
	var err error
	if total := f.readBacking(0).Backing.OrderedTotal; total != 7 {
		err = fmt.Errorf("ordered_total=%d, expected the return of 7", total)
	}
	knownissue.ExpectFailure(t, "expected the return", err)
}

// The chain has only an address's total, so it does not show whether a payment was a return or a withdrawal.
func TestLostPayoutIsNoReturnOfAnInvalidDeposit(t *testing.T) {
	t.Parallel()
	replayInVersion := func(version uint8) *fixture {
		return replayLostInterval(t, version, lossEntries["restore"], &pb.ChainEvent{Deposit: 7}, &pb.ChainEvent{PaidTotal: 5})
	}
	if backing := replayInVersion(machine.VersionLostIntervalReturns - 1).readBacking(0).Backing; len(backing.Overpayments) != 0 {
		t.Errorf("backing={%v}, expected no overpayment in the earlier version", backing)
	}
	f := replayInVersion(machine.VersionLostIntervalReturns)
	if backing := f.readBacking(0).Backing; len(backing.Overpayments) == 0 {
		t.Fatalf("backing={%v}, expected the overpayment of a lost withdrawal of 5", backing)
	}
	f.repeatPayout("alice", "0xab", 5, codeSuccess)
	f.requestResumption(codeSuccess)
	f.requestPayout("0xab", "0xab", 7, codeSuccess)
	if backing := f.readBacking(0).Backing; backing.OrderedTotal != 12 || backing.OutstandingTotal != 95 {
		t.Errorf("backing={%v}, expected ordered_total=12 and outstanding_total=95", backing)
	}
}

func TestPaidWithdrawalPassesASuspensionOnlyDuringARecovery(t *testing.T) {
	t.Parallel()
	f, stated := newFundedFixture(t), buildPaidWithdrawal("lost", "alice", "iban", 100)
	f.requireAccepted(&pb.ConfigureAccountCommand{RequestId: "suspension", Participant: "alice", Suspended: new(true)})
	f.asOperator("olga").expectWrite(stated, codePaymentsSuspended)
	f.expectFunds("alice", 100, 0, 0)
	f.applyLossEntry(lossEntries["restore"])
	f.asOperator("olga").expectWrite(stated, codeSuccess)
}

func TestPaidWithdrawalReplacesThePendingApprovalOfItsRequest(t *testing.T) {
	t.Parallel()
	f, stated, request := newFundedFixture(t), buildPaidWithdrawal("lost", "alice", "iban", 80), buildPaidWithdrawal("lost", "alice", "iban", 80)
	olga, omar := f.asOperator("olga"), f.asOperator("omar")
	request.IsAlreadyPaid = false
	olga.expectWrite(buildThreshold(10), codeSuccess)
	replaced := olga.expectWrite(request, codeApprovalPending).Approval
	f.applyLossEntry(lossEntries["restore"])
	approval := olga.expectWrite(stated, codeApprovalPending).Approval
	if !strings.Contains(approval.Details, "already_paid=true") {
		t.Fatalf("approval={%v}, expected already_paid=true in its details", approval)
	}
	f.restartLedger()
	if repeated := olga.expectWrite(request, codeApprovalPending).Approval; repeated.Id != approval.Id {
		t.Errorf("approval={%v}, expected id=%s", repeated, approval.Id)
	}
	omar.decideApproval(replaced.Id, pb.ApprovalApproved, codeAlreadyDecided)
	omar.decideApproval(approval.Id, pb.ApprovalApproved, codeSuccess)
	if withdrawal := olga.expectWrite(stated, codeSuccess).Withdrawal; withdrawal.State != pb.WithdrawalConfirmed {
		t.Errorf("withdrawal={%v}, expected a confirmed one", withdrawal)
	}
}

func TestOperatorFundsAPaidWithdrawalBeforeTheResumption(t *testing.T) {
	t.Parallel()
	f, stated := newFundedFixture(t), buildPaidWithdrawal("lost", "dave", "iban", 80)
	olga := f.asOperator("olga")
	deposit := &pb.TransferCommand{RequestId: "deposit", Payer: swap.Issuer, Payee: "dave", Amount: 50}
	transfer := &pb.TransferCommand{RequestId: "transfer", Payer: "alice", Payee: "dave", Amount: 30}
	f.applyLossEntry(lossEntries["restore"])
	olga.expectWrite(deposit, codePaymentsSuspended)
	olga.expectWrite(stated, codePaymentsSuspended)
	f.restartLedger()
	f.asMember("alice").expectWrite(transfer, codePaymentsSuspended)
	olga.expectWrite(deposit, codeSuccess)
	olga.expectWrite(transfer, codeSuccess)
	olga.expectWrite(stated, codeSuccess)
	deposit.RequestId = "other"
	olga.expectWrite(deposit, codePaymentsSuspended)
}
