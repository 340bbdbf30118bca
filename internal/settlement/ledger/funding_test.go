package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	codeSuccess         = pb.ErrorCode_ERROR_CODE_UNSPECIFIED
	codeApprovalPending = pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING
	codeAlreadyDecided  = pb.ErrorCode_ERROR_CODE_ALREADY_DECIDED
	codeForbidden       = pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED
)

// writeSender sends batches of writes with one token.
type writeSender struct {
	*fixture
	actor  wire.Actor
	header wire.BatchHeader
}

func (f *fixture) asOperator(name string) writeSender {
	return writeSender{fixture: f, actor: wire.NewActor(pb.ActorRole_ACTOR_ROLE_OPERATOR, name, "token")}
}

func (f *fixture) asMember(name string) writeSender {
	return writeSender{fixture: f, actor: wire.NewActor(pb.ActorRole_ACTOR_ROLE_PARTICIPANT, name, "token")}
}

func (s writeSender) sendWrite(message any) *pb.LedgerResult {
	s.t.Helper()
	batch := wire.StartClientWrites(nil, s.header, s.actor)
	switch message := message.(type) {
	case *pb.PostCommand:
		batch = wire.AppendPost(batch, new(wire.ConvertPost(message)))
	case *pb.LedgerCommand:
		batch = wire.AppendLedgerCommand(batch, message)
	default:
		command, _ := wrapCommand(message)
		batch = wire.AppendLedgerCommand(batch, command)
	}
	response := &pb.LedgerResponse{}
	s.decodeMessage(s.applyEntry(machine.Request{Caller: machine.RoleGateway, Payload: batch})[0], response)
	return append(response.Results, &pb.LedgerResult{})[0]
}

func (s writeSender) expectWrite(message any, expected pb.ErrorCode) *pb.LedgerResult {
	s.t.Helper()
	result := s.sendWrite(message)
	if result.Error.GetCode() != expected {
		s.t.Fatalf("%T{%v} has error=%v, expected %s", message, message, result.Error, expected)
	}
	return result
}

func (s writeSender) decideWithdrawal(id string, state pb.WithdrawalState, expected pb.ErrorCode) *pb.LedgerResult {
	s.t.Helper()
	command := &pb.DecideWithdrawalRequest{Participant: "alice", Id: id, State: state, RequestId: s.newRequestID()}
	return s.expectWrite(&pb.LedgerCommand{Kind: &pb.LedgerCommand_DecideWithdrawal{DecideWithdrawal: command}}, expected)
}

func (s writeSender) decideApproval(id string, state pb.ApprovalState, expected pb.ErrorCode) *pb.LedgerResult {
	s.t.Helper()
	command := &pb.DecideApprovalRequest{Id: id, State: state, RequestId: s.newRequestID()}
	return s.expectWrite(&pb.LedgerCommand{Kind: &pb.LedgerCommand_DecideApproval{DecideApproval: command}}, expected)
}

func buildThreshold(amount int64) *pb.LedgerCommand {
	command := &pb.SetApprovalThresholdRequest{Amount: amount, RequestId: fmt.Sprint("threshold-", amount)}
	return &pb.LedgerCommand{Kind: &pb.LedgerCommand_SetApprovalThreshold{SetApprovalThreshold: command}}
}

func buildWithdrawal(id string, amount int64) *pb.TransferCommand {
	return &pb.TransferCommand{RequestId: id, Payer: "alice", Payee: swap.Issuer, Amount: amount, Beneficiary: "iban"}
}

func (f *fixture) listWithdrawals(query *pb.PendingQuery) *pb.LedgerQueryResult {
	return f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Withdrawals{Withdrawals: query}})
}

func TestVoidedWithdrawalReturnsItsFundsOnce(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	alice, olga := f.asMember("alice"), f.asOperator("olga")
	alice.expectWrite(buildWithdrawal("failed", 60), codeSuccess)
	alice.expectWrite(buildWithdrawal("paid", 30), codeSuccess)
	alice.expectWrite(buildWithdrawal("unfunded", 30), pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS)
	f.expectFunds("alice", 10, 0, 0)
	f.restartLedger()
	alice.decideWithdrawal("failed", pb.WithdrawalVoided, codeForbidden)
	olga.decideWithdrawal("unfunded", pb.WithdrawalVoided, pb.ErrorCode_ERROR_CODE_NOT_FOUND)
	olga.decideWithdrawal("failed", pb.WithdrawalVoided, codeSuccess)
	olga.decideWithdrawal("paid", pb.WithdrawalConfirmed, codeSuccess)
	f.restartLedger()
	if result := olga.decideWithdrawal("failed", pb.WithdrawalVoided, codeSuccess); !result.Duplicate {
		t.Errorf("the second voiding has result={%v}, expected a duplicate", result)
	}
	olga.decideWithdrawal("failed", pb.WithdrawalConfirmed, codeAlreadyDecided)
	olga.decideWithdrawal("paid", pb.WithdrawalVoided, codeAlreadyDecided)
	alice.expectWrite(buildWithdrawal("failed", 60), codeSuccess)
	f.expectFunds("alice", 70, 0, 0)

	voided := f.listWithdrawals(&pb.PendingQuery{Participant: "alice", Id: "failed"}).Withdrawals[0]
	if voided.State != pb.WithdrawalVoided || voided.Operator != "olga" || f.ledger.GetStatus().PendingWithdrawalTotal != 0 {
		t.Errorf("withdrawal={%v} and status={%v}, expected one voided by olga, and none pending", voided, f.ledger.GetStatus())
	}
	f.advanceTo(startMS + 1)
	entries := f.getStatement(&pb.StatementQuery{Participant: "alice"}).Statement.Entries
	if last := entries[len(entries)-1]; last.Kind != pb.EntryKind_ENTRY_KIND_WITHDRAWAL_RETURN || last.RequestId != "failed" {
		t.Errorf("last entry={%v}, expected the return of the withdrawal", last)
	}
}

func TestPendingWithdrawalCanAlwaysBeReturned(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.depositFunds("alice", 100)
	f.requireAccepted(buildWithdrawal("all", 100))
	f.expectCode(&pb.RetireCommand{}, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
	executeQuery := func(query *pb.LedgerQuery) (*pb.LedgerQueryResult, *pb.Error) { return f.executeQuery(query), nil }
	if err := swap.CheckUnused("alice", "ledger-1", true, executeQuery); err == nil {
		t.Error("CheckUnused = nil, expected the pending withdrawal to prevent a removal")
	}
	for rest := swap.Supply - 100; rest > 0; rest -= min(rest, swap.MaxAmount) {
		f.depositFunds("bob", min(rest, swap.MaxAmount))
	}
	f.expectCode(&pb.TransferCommand{RequestId: "last", Payer: swap.Issuer, Payee: "bob", Amount: 1},
		pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS)
	f.asOperator("olga").decideWithdrawal("all", pb.WithdrawalVoided, codeSuccess)
	f.expectFunds(swap.Issuer, 0, 0, 0)
}

func TestPendingWithdrawalsComeInPagesOldestFirst(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	for index, id := range []string{"c", "a", "b", "d"} {
		f.advanceTo(startMS + int64(index))
		f.requireAccepted(buildWithdrawal(id, 1))
	}
	first := f.listWithdrawals(&pb.PendingQuery{Limit: 2})
	f.asOperator("olga").decideWithdrawal("b", pb.WithdrawalConfirmed, codeSuccess)
	second := f.listWithdrawals(&pb.PendingQuery{Participant: "alice", Limit: 2, PageToken: first.NextPageToken})
	var ids []string
	for _, withdrawal := range append(first.Withdrawals, second.Withdrawals...) {
		ids = append(ids, withdrawal.Id)
	}
	others := f.listWithdrawals(&pb.PendingQuery{Participant: "bob"}).Withdrawals
	if !slices.Equal(ids, []string{"c", "a", "d"}) || second.NextPageToken != nil || len(others) > 0 {
		t.Errorf("ids=%v, next_page_token=%x and bob's=%v, expected c, a and d alone", ids, second.NextPageToken, others)
	}
}

func TestLargeWriteAppliesOnlyWithASecondOperator(t *testing.T) {
	t.Parallel()
	void := &pb.DecideWithdrawalRequest{Participant: "alice", Id: "payout", State: pb.WithdrawalVoided, RequestId: "large"}
	for name, write := range map[string]any{
		"post":             &pb.PostCommand{Debtor: "alice", Id: "large", Creditor: "bob", Amount: 11},
		"increase":         &pb.AmendCommand{RequestId: "large", Debtor: "alice", Id: "small", Amount: 11},
		"write-off":        &pb.AmendCommand{RequestId: "large", Debtor: "alice", Id: "x", Amount: 1},
		"cancellation":     &pb.CancelObligationCommand{RequestId: "large", Debtor: "alice", Id: "x"},
		"payment in full":  &pb.PayObligationCommand{RequestId: "large", Debtor: "alice", Id: "x"},
		"deposit":          &pb.TransferCommand{RequestId: "large", Payer: swap.Issuer, Payee: "bob", Amount: 11},
		"transfer":         &pb.TransferCommand{RequestId: "large", Payer: "alice", Payee: "bob", Amount: 11},
		"withdrawal":       buildWithdrawal("large", 11),
		"voiding":          &pb.LedgerCommand{Kind: &pb.LedgerCommand_DecideWithdrawal{DecideWithdrawal: void}},
		"higher threshold": buildThreshold(11),
		"no threshold":     buildThreshold(0),
	} {
		for state, verdict := range map[pb.ApprovalState]pb.ErrorCode{pb.ApprovalApproved: codeSuccess, pb.ApprovalRejected: codeForbidden} {
			t.Run(fmt.Sprint(name, "/", state), func(t *testing.T) {
				f := newFundedFixture(t)
				olga, pavel := f.asOperator("olga"), f.asOperator("pavel")
				olga.expectWrite(buildThreshold(10), codeSuccess)
				olga.expectWrite(&pb.PostCommand{Debtor: "alice", Id: "small", Creditor: "bob", Amount: 10}, codeSuccess)
				f.depositFunds("alice", 20)
				f.asMember("alice").expectWrite(buildWithdrawal("payout", 20), codeSuccess)
				describeState := func() string {
					open := f.getOpenState()
					return fmt.Sprint(open.Accounts, open.Obligations, open.Status.ApprovalThreshold)
				}
				initialState := describeState()

				id := olga.expectWrite(write, codeApprovalPending).Approval.Id
				f.restartLedger()
				pavel.expectWrite(write, codeApprovalPending)
				olga.decideApproval(id, pb.ApprovalApproved, codeForbidden)
				if actual, count := describeState(), f.ledger.GetStatus().PendingApprovalCount; actual != initialState || count != 1 {
					t.Fatalf("state=%s with pending_approval_count=%d, expected %s with 1", actual, count, initialState)
				}
				if actual := pavel.decideApproval(id, state, codeSuccess).Approval; actual.Error.GetCode() != verdict {
					t.Fatalf("approval={%v}, expected the result %s", actual, verdict)
				}
				decidedState := describeState()
				if (decidedState == initialState) != (state == pb.ApprovalRejected) {
					t.Fatalf("state=%s, and before the decision %s", decidedState, initialState)
				}
				pavel.decideApproval(id, state, codeSuccess)
				pavel.decideApproval(id, pb.ApprovalApproved+pb.ApprovalRejected-state, codeAlreadyDecided)
				if result := olga.expectWrite(write, verdict); !result.Duplicate || describeState() != decidedState {
					t.Errorf("the repetition has result={%v} and state=%s, expected a duplicate", result, describeState())
				}
			})
		}
	}
}

func TestApprovalCoversOnlyTheWriteThatWasListed(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	olga, pavel, delegated := f.asOperator("olga"), f.asOperator("pavel"), f.asOperator("puppet")
	delegated.header.IsDelegated = true
	buildDeposit := func(id string, amount int64) *pb.TransferCommand {
		return &pb.TransferCommand{RequestId: id, Payer: swap.Issuer, Payee: "carol", Amount: amount}
	}
	f.asMember("alice").expectWrite(buildThreshold(10), codeForbidden)
	olga.expectWrite(buildThreshold(10), codeSuccess)
	id := olga.expectWrite(buildDeposit("wire", 50), codeApprovalPending).Approval.Id
	olga.expectWrite(buildDeposit("wire", 5000), pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
	delegated.decideApproval(id, pb.ApprovalApproved, codeForbidden)
	delegated.expectWrite(buildDeposit("delegated", 50), codeForbidden)
	f.asMember("alice").decideApproval(id, pb.ApprovalApproved, codeForbidden)

	f.requireAccepted(&pb.RevokedToken{TokenId: "removal", ExpiresAtMs: math.MaxInt64, RemovedMember: "carol"})
	if actual := pavel.decideApproval(id, pb.ApprovalApproved, codeSuccess).Approval; actual.Error.GetCode() != pb.ErrorCode_ERROR_CODE_NOT_FOUND {
		t.Errorf("approval={%v}, expected no deposit for a removed member", actual)
	}
}

func TestApprovalFailsIfTheDebtHasGrownBeyondItsAmount(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	olga := f.asOperator("olga")
	olga.expectWrite(buildThreshold(10), codeSuccess)
	f.asMember("alice").expectWrite(&pb.PostCommand{Debtor: "alice", Id: "growing", Creditor: "bob", Amount: 11}, codeSuccess)
	id := olga.expectWrite(&pb.PayObligationCommand{RequestId: "pay", Debtor: "alice", Id: "growing"}, codeApprovalPending).Approval.Id
	f.asMember("alice").expectWrite(&pb.AmendCommand{RequestId: "raise", Debtor: "alice", Id: "growing", Amount: 12}, codeSuccess)
	if approval := f.asOperator("pavel").decideApproval(id, pb.ApprovalApproved, codeSuccess).Approval; approval.Error.GetCode() != codeForbidden {
		t.Errorf("approval={%v}, expected the payment to be refused", approval)
	}
	f.expectFunds("alice", 100, 0, 0)
}

func TestLimitOfPendingApprovalsIsFinal(t *testing.T) {
	t.Parallel()
	const overloaded, limitReached = pb.ErrorCode_ERROR_CODE_OVERLOADED, pb.ErrorCode_ERROR_CODE_LIMIT_REACHED
	const pending = pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING
	for version, expected := range map[uint8][2]pb.ErrorCode{
		machine.VersionFinalApprovalLimit - 1: {overloaded, pending}, machine.VersionFinalApprovalLimit: {limitReached, limitReached},
	} {
		olga := newFundedFixtureInVersion(t, version).asOperator("olga")
		olga.expectWrite(buildThreshold(10), codeSuccess)
		buildDeposit := func(id string) *pb.TransferCommand {
			return &pb.TransferCommand{RequestId: id, Payer: swap.Issuer, Payee: "alice", Amount: 11}
		}
		var last *pb.Approval
		for index := range 10_000 {
			last = olga.expectWrite(buildDeposit(fmt.Sprint("deposit-", index)), pending).Approval
		}
		post := &pb.PostCommand{Debtor: "alice", Id: "large", Creditor: "bob", Amount: 11}
		olga.expectWrite(buildDeposit("excess"), expected[0])
		post.Attempt = olga.expectWrite(post, expected[0]).Error.NextAttempt
		olga.decideApproval(last.Id, pb.ApprovalRejected, codeSuccess)
		olga.expectWrite(post, pending)
		olga.decideApproval(olga.expectWrite(buildDeposit("deposit-0"), pending).Approval.Id, pb.ApprovalRejected, codeSuccess)
		olga.expectWrite(buildDeposit("excess"), expected[1])
	}
}

func TestPostThatAwaitsItsApprovalGetsNoHint(t *testing.T) {
	t.Parallel()
	f := &predictorFixture{fixture: newFundedFixture(t), t: t}
	f.predictor, f.actor = f.ledger.NewPredictor(), f.asOperator("olga").actor
	f.asOperator("olga").expectWrite(buildThreshold(10), codeSuccess)
	f.admitWrites(wire.Post{Debtor: "alice", ID: "large", Creditor: "bob", Amount: 11},
		wire.Post{Debtor: "alice", ID: "small", Creditor: "bob", Amount: 10})
	if amounts := f.takeHintedAmounts(); !slices.Equal(amounts, []int64{10}) {
		t.Errorf("hinted amounts=%v, expected only 10", amounts)
	}
}

func TestWithdrawalHasOneApprovalThatEndsWithIt(t *testing.T) {
	t.Parallel()
	for version, isShared := range map[uint8]bool{machine.VersionVoidApprovals - 1: false, machine.VersionVoidApprovals: true} {
		f := newFundedFixtureInVersion(t, version)
		olga, pavel := f.asOperator("olga"), f.asOperator("pavel")
		f.requireAccepted(buildWithdrawal("w", 60))
		olga.expectWrite(buildThreshold(10), codeSuccess)
		requestVoid := func() string { return olga.decideWithdrawal("w", pb.WithdrawalVoided, codeApprovalPending).Approval.Id }
		firstID := requestVoid()
		secondVoid := &pb.DecideWithdrawalRequest{Participant: "alice", Id: "w", State: pb.WithdrawalVoided, RequestId: "second-void"}
		secondCommand := &pb.LedgerCommand{Kind: &pb.LedgerCommand_DecideWithdrawal{DecideWithdrawal: secondVoid}}
		expectedCode := codeApprovalPending
		if isShared {
			expectedCode = pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED
		}
		if result := pavel.expectWrite(secondCommand, expectedCode); strings.Contains(result.Error.Message, firstID) != isShared {
			t.Errorf("version=%d has result={%v} beside approval_id=%s, expected is_shared=%t", version, result, firstID, isShared)
		}
		if result := olga.decideWithdrawal("w", pb.WithdrawalVoided, expectedCode); strings.Contains(result.Error.Message, firstID) != isShared {
			t.Errorf("version=%d has result={%v} for the first operator's second void, expected is_shared=%t", version, result, isShared)
		}
		pavel.decideApproval(firstID, pb.ApprovalRejected, codeSuccess)
		// The repetition must not store an approval that reopens the rejected void.
		pavel.expectWrite(secondCommand, expectedCode)
		lastID := requestVoid()
		pavel.decideWithdrawal("w", pb.WithdrawalConfirmed, codeSuccess)
		if result := pavel.decideApproval(lastID, pb.ApprovalRejected, codeSuccess); result.Duplicate != isShared {
			t.Errorf("version=%d has result={%v} after the confirmation, expected duplicate=%t", version, result, isShared)
		}
		f.expectFunds("alice", 40, 0, 0)
	}
}

func TestApprovalOfAPaymentInFullHasThePaidAmount(t *testing.T) {
	t.Parallel()
	for version, expected := range map[uint8]string{machine.VersionActionDetails - 1: "", machine.VersionActionDetails: "in_full=true paid_amount=40"} {
		f := newFundedFixtureInVersion(t, version)
		olga := f.asOperator("olga")
		olga.expectWrite(buildThreshold(10), codeSuccess)
		id := olga.expectWrite(&pb.PayObligationCommand{RequestId: "pay", Debtor: "alice", Id: "x"}, codeApprovalPending).Approval.Id
		f.requireAccepted(&pb.PayObligationCommand{RequestId: "part", Debtor: "alice", Id: "x", Amount: 60})
		if details := f.asOperator("pavel").decideApproval(id, pb.ApprovalApproved, codeSuccess).Approval.Details; details != expected {
			t.Errorf("version=%d has details=%q, expected %q", version, details, expected)
		}
	}
}

func TestOperatorActionNamesThePartyThatHasMatchedATrade(t *testing.T) {
	t.Parallel()
	for version, expected := range map[uint8]string{machine.VersionActionDetails - 1: "alice", machine.VersionActionDetails: "bob"} {
		f := newFundedFixtureInVersion(t, version)
		f.requireAccepted(parseCommand(t, tradeText))
		f.asOperator("olga").expectWrite(parseCommand(t,
			`post_trade {id: "fx" party: "bob" counterparty: "alice" pay_ledger: 2 pay_amount: 900 receive_ledger: 1 receive_amount: 1}`), codeSuccess)
		query := &pb.OperatorActionsQuery{Filter: &pb.ListOperatorActionsRequest{Kind: pb.ActionKind_ACTION_KIND_TRADE}}
		actions := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_OperatorActions{OperatorActions: query}}).OperatorActions
		if len(actions) != 1 || actions[0].Participant != expected {
			t.Errorf("version=%d has actions=%v, expected one with participant=%q", version, actions, expected)
		}
	}
}
