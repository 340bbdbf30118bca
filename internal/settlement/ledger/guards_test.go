package ledger_test

import (
	"reflect"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	codeRecovering = pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED

	tradeText     = `post_trade {id: "fx" party: "alice" counterparty: "bob" pay_ledger: 1 pay_amount: 1 receive_ledger: 2 receive_amount: 900}`
	bindVaultText = `bind_vault {request_id: "r" vault {id: "v" attestors: ["a", "b", "c"] address_pattern: "0x[0-9A-F]+" ` +
		`excluded_addresses: "0xAB" min_payout: 1}}`
)

// guardedWrites has a large write of each kind that a guard applies to, for the state of newGuardFixture.
var guardedWrites = []string{
	`post {debtor: "alice" id: "new" creditor: "bob" amount: 100}`,
	`amend {request_id: "r" debtor: "alice" id: "urgent" amount: 90}`,
	`cancel_obligation {request_id: "r" debtor: "alice" id: "x"}`,
	`pay_obligation {request_id: "r" debtor: "alice" id: "x" amount: 20}`,
	`hold_obligation {request_id: "r" debtor: "alice" party: "alice" id: "urgent"}`,
	`confirm_obligation {request_id: "r" debtor: "alice" creditor: "bob" id: "y" amount: 100}`,
	`update_settings {request_id: "r" participant: "alice" settings {intraday_payments: true}}`,
	`transfer {request_id: "r" payer: "$issuer" payee: "bob" amount: 20}`,
	`decide_withdrawal {request_id: "r" participant: "alice" id: "w" state: WITHDRAWAL_STATE_VOIDED}`,
	tradeText,
	`cancel_trade {request_id: "r" key {party: "alice" counterparty: "bob" id: "fx"}}`,
	`set_approval_threshold {request_id: "r" amount: 20}`,
	bindVaultText,
	`retire {}`,
}

func parseCommand(t testingT, text string) *pb.LedgerCommand {
	command := &pb.LedgerCommand{}
	if err := prototext.Unmarshal([]byte(text), command); err != nil {
		t.Fatalf("parse %s: %v", text, err)
	}
	return command
}

// newGuardFixture has a held urgent debt, a confirmed debt and a pending withdrawal.
func newGuardFixture(t *testing.T, version uint8) *fixture {
	f := newFundedFixtureInVersion(t, version)
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "urgent", Creditor: "bob", Amount: 100, Urgent: true, ValueDate: 50_000})
	f.requireAccepted(&pb.HoldObligationCommand{RequestId: "hold", Debtor: "alice", Party: "alice", Id: "urgent", Held: true})
	f.requireAccepted(parseCommand(t, `confirm_obligation {request_id: "c" debtor: "alice" creditor: "bob" id: "y" amount: 100 min_amount: 100}`))
	f.requireAccepted(buildWithdrawal("w", 30))
	return f
}

func (f *fixture) applyRestore() {
	f.index++
	f.history.Apply(f.ledger, &machine.Entry{Version: f.version, Index: f.index, TimeMS: f.timeMS, FollowsRestore: true})
}

func TestPendingDepositIsRepeatedWithAndWithoutIgnoresLeadingZeros(t *testing.T) {
	t.Parallel()
	for version, expectedCode := range map[uint8]pb.ErrorCode{
		machine.VersionIDSpellings - 1: pb.ErrorCode_ERROR_CODE_ID_CONFLICT, machine.VersionIDSpellings: codeApprovalPending,
	} {
		for _, isImportFirst := range []bool{true, false} {
			olga := newFundedFixtureInVersion(t, version).asOperator("olga")
			newDeposit := func(isImport bool, amount int64) *pb.TransferCommand {
				return &pb.TransferCommand{RequestId: "wire", Payer: swap.Issuer, Payee: "bob", Amount: amount, IgnoresLeadingZeros: isImport}
			}
			olga.expectWrite(buildThreshold(10), codeSuccess)
			olga.expectWrite(newDeposit(isImportFirst, 50), codeApprovalPending)
			olga.expectWrite(newDeposit(!isImportFirst, 50), expectedCode)
			olga.expectWrite(newDeposit(!isImportFirst, 51), pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
		}
	}
}

func TestGuardTableHasNoEmptyCell(t *testing.T) {
	t.Parallel()
	sampled := map[reflect.Type]bool{}
	for _, text := range guardedWrites {
		sampled[reflect.TypeOf(parseCommand(t, text).Kind)] = true
	}
	message := (&pb.LedgerCommand{}).ProtoReflect()
	kinds := message.Descriptor().Oneofs().ByName("kind").Fields()
	for index := range kinds.Len() {
		message.Set(kinds.Get(index), message.NewField(kinds.Get(index)))
		command := message.Interface().(*pb.LedgerCommand)
		for guard, cell := range ledger.GetGuardCells(command) {
			if cell == nil || *cell && !sampled[reflect.TypeOf(command.Kind)] {
				t.Errorf("kind=%s has no cell for guard=%s, or no entry in guardedWrites", kinds.Get(index).Name(), guard)
			}
		}
	}
}

func TestEachGuardAppliesAsItsCellSays(t *testing.T) {
	t.Parallel()
	guards := map[string]struct {
		code    pb.ErrorCode
		prepare func(*pb.LedgerCommand) *fixture
	}{
		"retirement": {pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER, func(*pb.LedgerCommand) *fixture {
			f := newFixture(t)
			f.requireAccepted(&pb.RetireCommand{})
			return f
		}},
		"recovery": {codeRecovering, func(*pb.LedgerCommand) *fixture {
			f := newGuardFixture(t, machine.NewestVersion)
			f.applyRestore()
			return f
		}},
		"approval": {codeApprovalPending, func(*pb.LedgerCommand) *fixture {
			f := newGuardFixture(t, machine.NewestVersion)
			f.asOperator("olga").expectWrite(buildThreshold(10), codeSuccess)
			return f
		}},
		"urgency": {codeForbidden, func(command *pb.LedgerCommand) *fixture {
			if amendment := command.GetAmend(); amendment != nil {
				amendment.LacksFundsPermission = true
			} else if hold := command.GetHoldObligation(); hold != nil {
				hold.LacksFundsPermission = true
			}
			return newGuardFixture(t, machine.NewestVersion)
		}},
	}
	for _, text := range guardedWrites {
		for name, guard := range guards {
			command := parseCommand(t, text)
			result := guard.prepare(command).asOperator("olga").sendWrite(command)
			if isGuarded := *ledger.GetGuardCells(command)[name]; (result.Error.GetCode() == guard.code) != isGuarded {
				t.Errorf("%s has error=%v under guard=%s, expected is_guarded=%t", text, result.Error, name, isGuarded)
			}
		}
	}
}

func TestVersion7KeepsItsGuards(t *testing.T) {
	t.Parallel()
	for _, index := range []int{4, 5, 6} {
		olga := newGuardFixture(t, machine.VersionGuardTable-1).asOperator("olga")
		olga.expectWrite(buildThreshold(10), codeSuccess)
		olga.expectWrite(parseCommand(t, guardedWrites[index]), codeSuccess)
	}
	f := newFixture(t)
	f.version = machine.VersionGuardTable - 1
	f.applyEntry()
	f.applyRestore()
	f.requireAccepted(&pb.RetireCommand{})
}

func TestIDThatAwaitsAnApprovalTakesNoOtherWrite(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	olga, pavel := f.asOperator("olga"), f.asOperator("pavel")
	olga.expectWrite(buildThreshold(50), codeSuccess)
	deposit := &pb.TransferCommand{RequestId: "bank-1", Payer: swap.Issuer, Payee: "bob", Amount: 500}
	post := &pb.PostCommand{Debtor: "alice", Id: "z", Creditor: "bob", Amount: 500}
	payment := &pb.PayObligationCommand{RequestId: "pay", Debtor: "alice", Id: "x"}
	depositID := olga.expectWrite(deposit, codeApprovalPending).Approval.Id
	olga.expectWrite(post, codeApprovalPending)
	paymentID := olga.expectWrite(payment, codeApprovalPending).Approval.Id

	const conflict = pb.ErrorCode_ERROR_CODE_ID_CONFLICT
	olga.expectWrite(&pb.TransferCommand{RequestId: "bank-1", Payer: swap.Issuer, Payee: "bob", Amount: 5}, conflict)
	olga.expectWrite(&pb.PostCommand{Debtor: "alice", Id: "z", Creditor: "bob", Amount: 5}, conflict)
	olga.expectWrite(&pb.HoldObligationCommand{RequestId: "pay", Debtor: "alice", Party: "alice", Id: "x", Held: true}, conflict)
	olga.expectWrite(&pb.LedgerCommand{
		Kind: &pb.LedgerCommand_Transfer{Transfer: deposit}, Rejection: pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "no member"),
	}, codeApprovalPending)
	f.requireAccepted(&pb.PayObligationCommand{RequestId: "part", Debtor: "alice", Id: "x", Amount: 60})
	olga.expectWrite(payment, codeApprovalPending)
	pavel.decideApproval(olga.expectWrite(buildThreshold(0), codeApprovalPending).Approval.Id, pb.ApprovalApproved, codeSuccess)
	olga.expectWrite(post, codeApprovalPending)

	pavel.decideApproval(paymentID, pb.ApprovalRejected, codeSuccess)
	pavel.decideApproval(depositID, pb.ApprovalApproved, codeSuccess)
	f.expectFunds("bob", 560, 0, 0)
}

func TestMemberCannotReuseAnIDThatAwaitsAnApproval(t *testing.T) {
	t.Parallel()
	for version, expected := range map[uint8]pb.ErrorCode{
		machine.VersionPendingIDs - 1: codeSuccess, machine.VersionPendingIDs: pb.ErrorCode_ERROR_CODE_ID_CONFLICT,
	} {
		f := newFundedFixtureInVersion(t, version)
		olga, alice := f.asOperator("olga"), f.asMember("alice")
		olga.expectWrite(buildThreshold(10), codeSuccess)
		for _, buildWrite := range []func(id string, amount int64) any{
			func(id string, amount int64) any {
				return &pb.TransferCommand{RequestId: id, Payer: "alice", Payee: "bob", Amount: amount}
			},
			func(id string, amount int64) any {
				return &pb.PostCommand{Debtor: "alice", Id: id, Creditor: "bob", Amount: amount}
			},
		} {
			olga.expectWrite(buildWrite("changed", 20), codeApprovalPending)
			alice.expectWrite(buildWrite("changed", 5), expected)
			olga.expectWrite(buildWrite("changed", 5), expected)
			olga.expectWrite(buildWrite("same", 20), codeApprovalPending)
			alice.expectWrite(buildWrite("same", 20), codeSuccess)
		}
	}
}

func TestSameTermsDoNotConflictWithAPendingTrade(t *testing.T) {
	t.Parallel()
	for version, expected := range map[uint8]pb.ErrorCode{
		machine.VersionPendingIDs - 1: pb.ErrorCode_ERROR_CODE_ID_CONFLICT, machine.VersionPendingIDs: codeApprovalPending,
	} {
		f := newFundedFixtureInVersion(t, version)
		buildTrade := func(sliceCount uint32) *pb.LedgerCommand {
			return &pb.LedgerCommand{Kind: &pb.LedgerCommand_PostTrade{PostTrade: &pb.PostTradeRequest{
				Id: "trade", Party: "alice", Counterparty: "bob", PayLedger: 1, PayAmount: 20, ReceiveLedger: 2, ReceiveAmount: 20, SliceCount: sliceCount,
			}}}
		}
		olga := f.asOperator("olga")
		olga.expectWrite(buildThreshold(10), codeSuccess)
		olga.expectWrite(buildTrade(0), codeApprovalPending)
		olga.expectWrite(buildTrade(1), expected)
		f.asMember("alice").expectWrite(buildTrade(1), codeSuccess)
	}
}

func TestOtherAttemptDoesNotOvertakeAPendingPost(t *testing.T) {
	t.Parallel()
	buildPost := func(amount int64, attempt uint32) *pb.PostCommand {
		return &pb.PostCommand{Debtor: "alice", Id: "debt", Creditor: "bob", Amount: amount, Attempt: attempt}
	}
	for version, expected := range map[uint8]pb.ErrorCode{machine.VersionPendingIDs - 1: codeSuccess, machine.VersionPendingIDs: codeApprovalPending} {
		f := newFundedFixtureInVersion(t, version)
		olga := f.asOperator("olga")
		olga.expectWrite(buildThreshold(10), codeSuccess)
		olga.expectWrite(buildPost(20, 0), codeApprovalPending)
		f.asMember("alice").expectWrite(buildPost(5, 1), expected)
	}
	for state, expected := range map[pb.ApprovalState]pb.ErrorCode{
		pb.ApprovalApproved: pb.ErrorCode_ERROR_CODE_ID_CONFLICT, pb.ApprovalRejected: codeSuccess,
	} {
		f := newFundedFixture(t)
		olga, alice := f.asOperator("olga"), f.asMember("alice")
		olga.expectWrite(buildThreshold(10), codeSuccess)
		approvalID := olga.expectWrite(buildPost(20, 1), codeApprovalPending).Approval.Id
		f.restartLedger()
		if otherID := olga.expectWrite(buildPost(20, 2), codeApprovalPending).Approval.Id; otherID != approvalID {
			t.Errorf("attempt=2 awaits approval_id=%s, expected %s", otherID, approvalID)
		}
		alice.expectWrite(buildPost(6, 0), pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
		olga.expectWrite(buildPost(5, 2), codeApprovalPending)
		f.asOperator("otto").decideApproval(approvalID, state, codeSuccess)
		alice.expectWrite(buildPost(6, 0), pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
		alice.expectWrite(buildPost(5, 2), expected)
	}
}

func TestBatchDoesNotOvertakeAWriteThatAwaitsAnApproval(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	olga := f.asOperator("olga")
	olga.expectWrite(buildThreshold(100), codeSuccess)
	batch := wire.StartClientWrites(nil, wire.BatchHeader{IsOrdered: true}, olga.actor)
	for _, text := range []string{
		`amend {request_id: "raise" debtor: "alice" id: "x" amount: 5000}`, `amend {request_id: "lower" debtor: "alice" id: "x" amount: 60}`,
		`transfer {request_id: "in" payer: "$issuer" payee: "bob" amount: 500}`, `transfer {request_id: "out" payer: "bob" payee: "alice" amount: 5}`,
		`transfer {request_id: "more" payer: "$issuer" payee: "bob" amount: 600}`, `amend {request_id: "other" debtor: "alice" id: "y" amount: 7}`,
	} {
		batch = wire.AppendLedgerCommand(batch, parseCommand(t, text))
	}
	for _, expectedPendingCount := range []int{3, 1, 0} {
		f.applyEntry(machine.Request{Caller: machine.RoleGateway, Payload: batch})
		approvals := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Approvals{Approvals: &pb.PendingQuery{}}}).Approvals
		if len(approvals) != expectedPendingCount || f.getObligation("alice", "y").Amount != 7 {
			t.Fatalf("approvals=%v, expected %d, and the independent amendment applied", approvals, expectedPendingCount)
		}
		for _, approval := range approvals {
			f.asOperator("pavel").decideApproval(approval.Id, pb.ApprovalApproved, codeSuccess)
		}
	}
	f.expectFunds("bob", 1095, 0, 0)
	if debt := f.getObligation("alice", "x"); debt.Amount != 60 {
		t.Errorf("debt={%v}, expected the amount of the later amendment", debt)
	}
}

func TestBatchDoesNotOvertakeAPaymentThatWaitsBehindAnApproval(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	olga := f.asOperator("olga")
	olga.expectWrite(buildThreshold(100), codeSuccess)
	batch := wire.StartClientWrites(nil, wire.BatchHeader{IsOrdered: true}, olga.actor)
	for _, text := range []string{
		`transfer {request_id: "in" payer: "$issuer" payee: "alice" amount: 500}`, `pay_obligation {request_id: "pay" debtor: "alice" id: "x" amount: 9}`,
		`transfer {request_id: "out" payer: "bob" payee: "$issuer" amount: 9}`,
	} {
		batch = wire.AppendLedgerCommand(batch, parseCommand(t, text))
	}
	response := &pb.LedgerResponse{}
	f.decodeMessage(f.applyEntry(machine.Request{Caller: machine.RoleGateway, Payload: batch})[0], response)
	if last := response.Results[2]; last.Error.GetCode() != codeApprovalPending {
		t.Errorf("the creditor's withdrawal has result={%v}, expected %s", last, codeApprovalPending)
	}
}

func TestTradeKeepsItsApprovalAcrossTheUpgrade(t *testing.T) {
	t.Parallel()
	f := newFundedFixtureInVersion(t, machine.VersionGuardTable-1)
	olga := f.asOperator("olga")
	olga.expectWrite(buildThreshold(10), codeSuccess)
	first := olga.expectWrite(parseCommand(t, tradeText), codeApprovalPending).Approval
	f.version = machine.VersionGuardTable
	if repeated := olga.expectWrite(parseCommand(t, tradeText), codeApprovalPending).Approval; repeated.Id != first.Id {
		t.Errorf("the repetition has approval={%v}, expected {%v}", repeated, first)
	}
}

func TestTradeWithOtherTermsGetsAnotherApprovalID(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	olga, trade := f.asOperator("olga"), parseCommand(t, tradeText)
	// Only the trade's other ledger has a threshold.
	trade.NeedsApproval = true
	reviewedID := olga.expectWrite(trade, codeApprovalPending).Approval.Id
	olga.decideApproval(reviewedID, pb.ApprovalRejected, codeSuccess)
	trade.GetPostTrade().PayAmount = 100
	olga.expectWrite(trade, codeApprovalPending)
	f.asOperator("pavel").decideApproval(reviewedID, pb.ApprovalApproved, codeAlreadyDecided)
}

func TestLowerCashReserveAwaitsAnApproval(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.requireAccepted(parseCommand(t, `update_settings {request_id: "on" participant: "alice" settings {intraday_payments: true cash_reserve: 100}}`))
	olga := f.asOperator("olga")
	olga.expectWrite(buildThreshold(10), codeSuccess)
	olga.expectWrite(parseCommand(t, `update_settings {request_id: "much" participant: "alice" settings {cash_reserve: 0}}`), codeApprovalPending)
	olga.expectWrite(parseCommand(t, `update_settings {request_id: "little" participant: "alice" settings {cash_reserve: 90}}`), codeSuccess)
}

func TestSuspendedLedgerStoresAndRejectsApprovals(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	olga, pavel := f.asOperator("olga"), f.asOperator("pavel")
	olga.expectWrite(buildThreshold(10), codeSuccess)
	tradeID := olga.expectWrite(parseCommand(t, tradeText), codeApprovalPending).Approval.Id
	f.applyRestore()
	depositID := olga.expectWrite(parseCommand(t, guardedWrites[7]), codeApprovalPending).Approval.Id
	pavel.decideApproval(depositID, pb.ApprovalApproved, codeRecovering)
	pavel.decideApproval(depositID, pb.ApprovalRejected, codeSuccess)
	pavel.decideApproval(tradeID, pb.ApprovalRejected, codeSuccess)
	binding := parseCommand(t, bindVaultText)
	binding.GetBindVault().RequestId = "bind"
	pavel.decideApproval(olga.expectWrite(binding, codeApprovalPending).Approval.Id, pb.ApprovalApproved, codeSuccess)
}

func TestDecisionKeepsTheVerdictOfItsWriteAfterHistoryHasExpired(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	olga, pavel := f.asOperator("olga"), f.asOperator("pavel")
	olga.expectWrite(buildThreshold(10), codeSuccess)
	pending := olga.expectWrite(&pb.TransferCommand{RequestId: "t", Payer: "alice", Payee: "bob", Amount: 500}, codeApprovalPending)
	decision := parseCommand(t, `decide_approval {request_id: "d" state: APPROVAL_STATE_APPROVED}`)
	decision.GetDecideApproval().Id = pending.Approval.Id
	first := pavel.expectWrite(decision, codeSuccess).Approval
	f.expireAllHistory()
	repeated := pavel.expectWrite(decision, codeSuccess).Approval
	if repeated.GetError().GetCode() != pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS || repeated.State != first.State || repeated.Requester != nil {
		t.Errorf("the repetition has approval={%v}, expected the state and the error code of {%v} without its expired fields", repeated, first)
	}
}

func TestPreviewsApplyTheGuards(t *testing.T) {
	t.Parallel()
	checkDeposit := func(f *fixture, requestID string, amount int64) *pb.LedgerResult {
		deposit := &pb.TransferCommand{RequestId: requestID, Payer: swap.Issuer, Payee: "new", Amount: amount, IgnoresLeadingZeros: true}
		return f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Deposits{Deposits: &pb.DepositsQuery{Deposits: []*pb.TransferCommand{deposit}}}}).PostResults[0]
	}
	retired, f := newFixture(t), newFixture(t)
	retired.requireAccepted(&pb.RetireCommand{})
	posts := &pb.PostsQuery{Posts: []*pb.PostCommand{{Debtor: "alice", Id: "x", Creditor: "bob", Amount: 1}}}
	f.requireAccepted(&pb.TransferCommand{RequestId: "7", Payer: swap.Issuer, Payee: "bob", Amount: 1})
	f.asOperator("olga").expectWrite(buildThreshold(10), codeSuccess)
	for expected, results := range map[pb.ErrorCode][]*pb.LedgerResult{
		pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER: {
			checkDeposit(retired, "1", 1), retired.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Posts{Posts: posts}}).PostResults[0],
		},
		pb.ErrorCode_ERROR_CODE_ID_CONFLICT: {checkDeposit(f, "007", 1)},
		codeApprovalPending:                 {checkDeposit(f, "8", 11)},
		codeSuccess:                         {checkDeposit(f, "8", 10)},
	} {
		for _, result := range results {
			if result.Error.GetCode() != expected {
				t.Errorf("the preview has result={%v}, expected %s", result, expected)
			}
		}
	}
}

func TestRetiredLedgerAnnouncesNoResumption(t *testing.T) {
	t.Parallel()
	for version, isAnnounced := range map[uint8]bool{machine.VersionGuardTable - 1: true, machine.VersionGuardTable: false} {
		f := newFixture(t)
		f.version = version
		f.requireAccepted(&pb.RetireCommand{})
		f.asOperator("olga").expectWrite(&pb.SetPausedCommand{RequestId: "resume"}, codeSuccess)
		query := &pb.OperatorActionsQuery{Filter: &pb.ListOperatorActionsRequest{}}
		if actions := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_OperatorActions{OperatorActions: query}}).OperatorActions; (len(actions) > 0) != isAnnounced {
			t.Errorf("version=%d has actions=%v, expected is_announced=%t", version, actions, isAnnounced)
		}
	}
}

func TestVaultAddressesMatchInAnyLetterCase(t *testing.T) {
	t.Parallel()
	const invalid = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	olga := newFixture(t).asOperator("olga")
	for _, spoil := range []func(*pb.Vault){
		func(vault *pb.Vault) { vault.AddressPattern = `\Qabc` }, func(vault *pb.Vault) { vault.Attestors[1] = " b" },
	} {
		binding := parseCommand(t, bindVaultText)
		binding.GetBindVault().RequestId = olga.newRequestID()
		spoil(binding.GetBindVault().Vault)
		olga.expectWrite(binding, invalid)
	}
	olga.expectWrite(parseCommand(t, bindVaultText), codeSuccess)
	for address, expected := range map[string]pb.ErrorCode{"0xab": invalid, "0xAB": invalid, "0xcd": pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS} {
		olga.expectWrite(&pb.TransferCommand{RequestId: address, Payer: "alice", Payee: swap.Issuer, Amount: 1, Beneficiary: address}, expected)
	}
}
