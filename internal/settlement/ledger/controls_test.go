package ledger_test

import (
	"bytes"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var addedLedgerConfig = ledger.Config{ID: 1, LedgerCount: ledgerCount, IsAdded: true}

func newGatewayRequest(command *pb.LedgerCommand) machine.Request {
	request := &pb.LedgerRequest{Commands: []*pb.LedgerCommand{command}}
	return machine.Request{Caller: machine.RoleGateway, Payload: pb.Encode(request)}
}

// applyAndReload applies command, and replaces the ledger with one that is loaded from its snapshot.
func (f *fixture) applyAndReload(config ledger.Config, command *pb.LedgerCommand) {
	f.applyEntry(newGatewayRequest(command))
	snapshot := f.takeSnapshot()
	f.ledger = ledger.New(config)
	if err := f.ledger.Restore(bytes.NewReader(snapshot)); err != nil {
		f.t.Fatalf("Restore: %v", err)
	}
}

func newInheritance(isLast bool, accounts ...*pb.Account) *pb.LedgerCommand {
	command := &pb.InheritControlsCommand{Accounts: accounts, IsLast: isLast}
	return &pb.LedgerCommand{Kind: &pb.LedgerCommand_InheritControls{InheritControls: command}}
}

func TestAddedLedgerRefusesWritesUntilItHasAllControls(t *testing.T) {
	f := newFixture(t)
	f.ledger = ledger.New(addedLedgerConfig)
	post := &pb.PostCommand{Debtor: "bob", Id: "x", Creditor: "carol", Amount: 5}
	f.expectCode(post, pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
	f.applyAndReload(addedLedgerConfig, newInheritance(false, &pb.Account{Participant: "alice", SelfLocking: true}))
	f.expectCode(post, pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
	bob := &pb.Account{Participant: "bob", Suspended: true, SuspendedOnAllLedgers: true}
	f.applyAndReload(addedLedgerConfig, newInheritance(true, bob))
	f.expectCode(post, pb.ErrorCode_ERROR_CODE_SUSPENDED)
	account := f.requireAccepted(&pb.ConfigureAccountCommand{RequestId: "read", Participant: "bob"}).Account
	if !account.SuspendedOnAllLedgers {
		t.Errorf("account={%v}, expected suspended_on_all_ledgers", account)
	}

	// A delayed command of another gateway changes nothing.
	f.applyAndReload(addedLedgerConfig, newInheritance(false, &pb.Account{Participant: "carol", Suspended: true}))
	f.requireAccepted(&pb.PostCommand{Debtor: "carol", Id: "x", Creditor: "dave", Amount: 5})
}

func TestLedgerAddedByVersion2StaysOpen(t *testing.T) {
	f := newFixture(t)
	f.ledger = ledger.New(addedLedgerConfig)
	deposit := &pb.TransferCommand{RequestId: "wire", Payer: swap.Issuer, Payee: "alice", Amount: 5}
	request := newGatewayRequest(&pb.LedgerCommand{Kind: &pb.LedgerCommand_Transfer{Transfer: deposit}})
	f.index++
	f.history.Apply(f.ledger,
		&machine.Entry{Version: 2, Index: f.index, TimeMS: f.timeMS, Requests: []machine.Request{request}})
	f.expectFunds("alice", 5, 0, 0)
	f.depositFunds("bob", 5)
}

func TestChangeForAllLedgersMustIncludeAnAnnouncedOne(t *testing.T) {
	f := newFixture(t)
	newSuspension := func(requestID string, count uint32) *pb.ConfigureAccountCommand {
		return &pb.ConfigureAccountCommand{
			RequestId: requestID, Participant: "alice", Suspended: new(true), LedgerCount: count,
		}
	}
	f.requireAccepted(newSuspension("before", 3))
	f.applyAndReload(ledger.Config{ID: 1, LedgerCount: ledgerCount},
		&pb.LedgerCommand{Kind: &pb.LedgerCommand_AnnounceLedger{AnnounceLedger: 4}})
	f.expectCode(newSuspension("after", 3), pb.ErrorCode_ERROR_CODE_UNAVAILABLE)
	f.requireAccepted(newSuspension("after", 4))
	if result := f.requireAccepted(newSuspension("before", 4)); !result.Duplicate {
		t.Errorf("the repetition with another ledger_count returned {%v}, expected a duplicate", result)
	}
}

func TestRefusedLegKeepsThePartyThatWasSuspended(t *testing.T) {
	for suspended, other := range map[string]string{"alice": "bob", "bob": "alice"} {
		f := newFundedFixture(t)
		f.setSuspended(suspended, true)
		reserve := buildLastLeg("cycle", "x", 100)
		f.requireAccepted(reserve)
		f.setSuspended(suspended, false)
		f.setSuspended(other, true)
		f.restartLedger()
		// The cancellation loads the submission from history, and stores it again.
		f.requireAccepted(buildCancel(reserve))
		status := f.expectLeg("cycle", pb.LegRefused)
		if status.Reason != pb.RefusalReason_REFUSAL_REASON_PARTICIPANT_SUSPENDED ||
			status.PayerSuspended != (suspended == "alice") || status.PayeeSuspended != (suspended == "bob") {
			t.Errorf("the leg from alice to bob has status={%v}, expected only %s to be suspended", status, suspended)
		}
	}
}

func TestAddedLedgerAppliesNoDepositBeforeItsControls(t *testing.T) {
	for version, expected := range map[uint8]pb.ErrorCode{
		machine.VersionFirstDeposits - 1: codeSuccess, machine.VersionFirstDeposits: pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
	} {
		f := newFixture(t)
		f.ledger, f.version = ledger.New(addedLedgerConfig), version
		f.asOperator("olga").bindVault("vault", codeSuccess)
		deposit := &pb.ChainEvent{Sequence: 1, Participant: "alice", Deposit: 100}
		f.asMember("a").attestEvent(deposit, codeSuccess)
		f.asMember("b").attestEvent(deposit, expected)
		f.applyAndReload(addedLedgerConfig, newInheritance(true))
		f.asMember("b").attestEvent(deposit, codeSuccess)
		if isReturned := f.readBacking(0).Backing.OrderedTotal != 0; isReturned != (expected == codeSuccess) {
			t.Errorf("version=%d: is_returned=%t, expected a return only in the earlier version", version, isReturned)
		}
	}
}
