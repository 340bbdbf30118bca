package cluster_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// writeID starts with a character that a spreadsheet reads as a formula.
const writeID = "-id"

// writeRow is one kind of write or control. Each scenario of write_matrix_test.go runs every row.
type writeRow struct {
	name string
	// kinds lists the results of listWriteKinds that the row covers.
	kinds []string
	// prepare, which may be nil, follows the common state of prepareState.
	prepare func(*writeSubject) error
	// write uses the same IDs at each call.
	write func(*writeSubject) error
	// revert undoes a write whose second execution would otherwise be invisible. It may be nil.
	revert func(*writeSubject) error
	// describe, which may be nil, returns the last part of describeState.
	describe func(*writeSubject) string
	// expected is the result of describeState after the write.
	expected string
	// control is the result of describeControls on a ledger that is added later, or empty.
	control string
}

var writeRows = []writeRow{
	{
		name: "post",
		kinds: []string{
			"PostObligation", "Write.post", "LedgerCommand.post", "PostCommand.debtor", "PostCommand.id",
			"PostCommand.creditor", "PostCommand.amount", "PostCommand.value_date", "PostCommand.due_at_ms",
			"PostCommand.reference", "PostCommand.counterparty_id",
		},
		write: func(s *writeSubject) error {
			request := s.buildPost(writeID, 70)
			request.ValueDate, request.Reference, request.CounterpartyId = "2099-01-02", "=1+1", "+7"
			return dropResult(s.api.PostObligation(s.ctx, request))
		},
		expected: "1000 0 | debt 0/500 | -id 0/70 2099-01-02 =1+1 +7",
	},
	{
		name:  "post after a rejected attempt",
		kinds: []string{"PostCommand.attempt", "PostCommand.rejection"},
		prepare: func(s *writeSubject) error {
			requireNoError(s.t, s.configureDebtor(&pb.ConfigureParticipantRequest{RequestId: "on",
				Suspended: new(true)}))
			requireErrorCode(s.t, dropResult(s.api.PostObligation(s.ctx, s.buildPost(writeID, 70))),
				pb.ErrorCode_ERROR_CODE_SUSPENDED)
			return s.configureDebtor(&pb.ConfigureParticipantRequest{RequestId: "off", Suspended: new(false)})
		},
		write: func(s *writeSubject) error {
			request := s.buildPost(writeID, 70)
			request.Attempt = 1
			return dropResult(s.api.PostObligation(s.ctx, request))
		},
		expected: "1000 0 | debt 0/500 | -id 0/70",
	},
	{
		name: "amend",
		kinds: []string{
			"AmendObligation", "Write.amend", "LedgerCommand.amend", "AmendObligationRequest.ledger",
			"AmendObligationRequest.debtor", "AmendObligationRequest.id", "AmendObligationRequest.amount",
			"AmendObligationRequest.request_id", "AmendObligationRequest.currency",
		},
		write: func(s *writeSubject) error {
			return s.amendDebt(&pb.AmendObligationRequest{RequestId: writeID, Amount: 600})
		},
		revert: func(s *writeSubject) error {
			return s.amendDebt(&pb.AmendObligationRequest{RequestId: "back", Amount: 500})
		},
		expected: "1000 0 | debt 0/600",
	},
	{
		name:  "amend value date",
		kinds: []string{"AmendObligationRequest.value_date"},
		write: func(s *writeSubject) error {
			return s.amendDebt(&pb.AmendObligationRequest{RequestId: writeID, ValueDate: "2099-01-02"})
		},
		revert: func(s *writeSubject) error {
			return s.amendDebt(&pb.AmendObligationRequest{RequestId: "back", ValueDate: "2099-03-04"})
		},
		expected: "1000 0 | debt 0/500 2099-01-02",
	},
	{
		name:  "cancel",
		kinds: []string{"CancelObligation", "Write.cancel", "LedgerCommand.cancel_obligation"},
		write: func(s *writeSubject) error {
			request := &pb.CancelObligationRequest{Ledger: 1, Debtor: s.debtor, Id: "debt", RequestId: writeID}
			return dropResult(s.api.CancelObligation(s.ctx, request))
		},
		expected: "1000 0",
	},
	{
		name:     "pay",
		kinds:    []string{"PayObligation", "Write.pay", "LedgerCommand.pay_obligation"},
		write:    func(s *writeSubject) error { return s.payDebt(writeID, 200) },
		expected: "800 200 | debt 200/500",
	},
	{name: "pay in full", write: func(s *writeSubject) error { return s.payDebt(writeID, 0) }, expected: "500 500"},
	{
		name:     "hold",
		kinds:    []string{"HoldObligation", "Write.hold", "LedgerCommand.hold_obligation"},
		write:    func(s *writeSubject) error { return s.holdDebt(writeID, s.creditor, true) },
		revert:   func(s *writeSubject) error { return s.holdDebt("back", s.creditor, false) },
		expected: "1000 0 | debt 0/500 held_by_creditor",
	},
	{
		name:     "release",
		prepare:  func(s *writeSubject) error { return s.holdDebt("hold", s.debtor, true) },
		write:    func(s *writeSubject) error { return s.holdDebt(writeID, s.debtor, false) },
		revert:   func(s *writeSubject) error { return s.holdDebt("back", s.debtor, true) },
		expected: "1000 0 | debt 0/500",
	},
	{
		name:     "confirm",
		kinds:    []string{"ConfirmObligation", "Write.confirm", "LedgerCommand.confirm_obligation"},
		write:    func(s *writeSubject) error { return s.confirmDebt(writeID, 500) },
		revert:   func(s *writeSubject) error { return s.confirmDebt("back", 0) },
		expected: "1000 0 | debt 0/500 confirmed",
	},
	{
		name:     "settings",
		kinds:    []string{"UpdateAccountSettings", "Write.settings", "LedgerCommand.update_settings"},
		write:    func(s *writeSubject) error { return s.reserveCash(writeID, 10) },
		revert:   func(s *writeSubject) error { return s.reserveCash("back", 0) },
		expected: "1000 0 cash_reserve | debt 0/500",
	},
	{
		name:  "urgent post",
		kinds: []string{"PostCommand.urgent", "PostCommand.deadline_ms"},
		write: func(s *writeSubject) error {
			request := s.buildPost(writeID, 70)
			request.Urgent, request.DeadlineMs = true, 4_102_444_800_000
			return dropResult(s.api.PostObligation(s.ctx, request))
		},
		expected: "930 70 | debt 0/500",
	},
	{
		name:  "transfer",
		kinds: []string{"Transfer", "Write.transfer", "LedgerCommand.transfer"},
		write: func(s *writeSubject) error {
			request := &pb.TransferRequest{Ledger: 1, Payer: s.debtor, Payee: s.creditor, Amount: 30,
				RequestId: writeID}
			return dropResult(s.api.Transfer(s.ctx, request))
		},
		expected: "970 30 | debt 0/500",
	},
	{
		name:  "deposit",
		kinds: []string{"Deposit", "Write.deposit"},
		write: func(s *writeSubject) error {
			return dropResult(s.api.Deposit(s.ctx, newFundsRequest(s.debtor, writeID, 40)))
		},
		expected: "1040 0 | debt 0/500",
	},
	{
		name:  "withdraw",
		kinds: []string{"Withdraw", "Write.withdraw"},
		write: func(s *writeSubject) error {
			return dropResult(s.api.Withdraw(s.ctx, newFundsRequest(s.debtor, writeID, 50)))
		},
		expected: "950 0 | debt 0/500",
	},
	{
		name:     "request withdrawal",
		kinds:    []string{"RequestWithdrawal", "Write.request_withdrawal"},
		write:    (*writeSubject).requestWithdrawal,
		describe: (*writeSubject).describeWithdrawals,
		expected: "940 0 | debt 0/500 | pending: -id 60 =IBAN +rent",
	},
	{
		name:    "void withdrawal",
		kinds:   []string{"DecideWithdrawal", "Write.decide_withdrawal", "LedgerCommand.decide_withdrawal"},
		prepare: (*writeSubject).requestWithdrawal,
		write: func(s *writeSubject) error {
			return dropResult(s.api.DecideWithdrawal(s.ctx, &pb.DecideWithdrawalRequest{
				Ledger: 1, Participant: s.debtor, Id: writeID, State: pb.WithdrawalVoided, RequestId: "void",
			}))
		},
		describe: (*writeSubject).describeWithdrawals,
		expected: "1000 0 | debt 0/500 | pending:",
	},
	newControlRow("suspended", func(isSet bool) *pb.ConfigureParticipantRequest {
		return &pb.ConfigureParticipantRequest{Suspended: &isSet}
	}, "ConfigureParticipant", "LedgerCommand.configure_account", "ConfigureParticipantRequest.request_id",
		"ConfigureParticipantRequest.participant", "ConfigureParticipantRequest.ledgers",
		"ConfigureParticipantRequest.currency"),
	newControlRow("self_locking", func(isSet bool) *pb.ConfigureParticipantRequest {
		return &pb.ConfigureParticipantRequest{SelfLocking: &isSet}
	}),
	newControlRow("escrow_cap", func(isSet bool) *pb.ConfigureParticipantRequest {
		return &pb.ConfigureParticipantRequest{EscrowCap: new(map[bool]int64{true: 10}[isSet])}
	}),
	{
		name:  "add member",
		kinds: []string{"AddMember", "AddMembers", "RegistryCommand.register_members"},
		write: func(s *writeSubject) error {
			return dropResult(s.api.AddMember(s.ctx, &pb.AddMemberRequest{Participant: s.thirdParty}))
		},
		expected: "1000 0 | debt 0/500 | member",
	},
	{
		name:  "remove member",
		kinds: []string{"RemoveMember", "RegistryCommand.remove_member", "RegistryCommand.confirm_removal"},
		prepare: func(s *writeSubject) error {
			return dropResult(s.api.Deposit(s.ctx, newFundsRequest(s.thirdParty, s.thirdParty, 5)))
		},
		write: func(s *writeSubject) error {
			if s.describeState() == s.initialState {
				requireNoError(s.t, dropResult(s.api.Withdraw(s.ctx, newFundsRequest(s.thirdParty, writeID, 5))))
			}
			return dropResult(s.api.RemoveMember(s.ctx, &pb.RemoveMemberRequest{Participant: s.thirdParty}))
		},
		expected: "1000 0 | debt 0/500",
	},
	{
		name: "close day",
		kinds: []string{
			"CloseDay", "LedgerCommand.day", "DayCommand.advance", "DayCommand.store_blocks", "DayCommand.seal",
			"DayCommand.proposed_after_date",
		},
		write: func(s *writeSubject) error {
			return dropResult(s.api.CloseDay(s.ctx, &pb.CloseDayRequest{Date: closedDate}))
		},
		describe: (*writeSubject).describeClosedDay,
		expected: "1000 0 | debt 0/500 | closed with 1000 and 500 unpaid",
	},
	{
		name:     "close schedule",
		kinds:    []string{"SetCloseSchedule", "DayCommand.set_schedule"},
		write:    func(s *writeSubject) error { return s.scheduleClose(writeID, "17:00") },
		revert:   func(s *writeSubject) error { return s.scheduleClose("back", "18:00") },
		describe: (*writeSubject).describeSchedule,
		expected: "1000 0 | debt 0/500 | closes at 17:00",
	},
}

// exemptKinds maps the reason for which a kind needs no row to those kinds.
var exemptKinds = map[string][]string{
	"a gateway derives it from the schedule":                        {"DayCommand.store_time_zone", "DayCommand.store_calendar_copy"},
	"it has no request ID; moved_days_test.go restores it":          {"DayCommand.mark_moved"},
	"it concerns one gap in the time of the cluster that logged it": {"ConfirmTime", "DayCommand.confirm_time"},
	"it is a request ID, which the gateway's tests of members repeat": {
		"RegistryCommand.finish_call", "RegistryCommand.call_key",
	},
	"carries the kinds of Write":                   {"PostObligations", "WriteBatch", "WriteStream"},
	"it only sets the pace of a ledger's own work": {"LedgerCommand.release_due"},
	"a restore undoes cycles; growth_test.go and operations_test.go run them under load": {
		"SubmitCycle", "SubmitCycles", "SubmitCycleStream", "LockLeg", "ClaimLeg", "LedgerCommand.abandon",
		"LedgerCommand.lock", "LedgerCommand.claim", "LedgerCommand.completion",
		"LedgerCommand.relay", "LedgerCommand.retain", "LedgerCommand.confirm_refusals",
		"LedgerCommand.record_answers", "LedgerCommand.release_held", "LedgerCommand.record_digests",
	},
	"it only selects the ID's spelling, which the event has; the ledger's id_spellings_test.go repeats it": {
		"PostCommand.is_id_resolved",
	},
	"it is a precondition of a change of members, not a write": {
		"RegistryCommand.known_removal_sequence", "RegistryCommand.lookalike_rules_version",
	},
	"a restored cluster refuses every earlier token": {
		"IssueToken", "RenewToken", "RevokeToken", "LedgerCommand.revoke_token", "RegistryCommand.record_tokens",
	},
	"it is history, which a restore ends at the backup": {
		"RegistryCommand.record_actions", "DayCommand.confirm_actions",
		"DayCommand.stores_action",
		"RegistryCommand.record_action_batches", "RegistryCommand.action",
	},
	"it has no request ID; the CLI's retirement.txtar repeats and restores it": {"RetireLedger", "LedgerCommand.retire"},
	"a restore pauses every ledger":                                            {"PauseLedger", "LedgerCommand.set_paused"},
	"each cluster derives it from its own state": {
		"RegistryCommand.import_members", "RegistryCommand.finish_import",
		"LedgerCommand.announce_ledger", "LedgerCommand.inherit_controls", "LedgerCommand.note_members",
		"DayCommand.end_reapplication", "LedgerCommand.upgrade_markers",
	},
	"it needs two ledgers; the tests of gateway/moves, gateway/trades and the ledger repeat it": {
		"MoveFunds", "PostTrade", "CancelTrade", "Write.post_trade", "Write.cancel_trade",
		"LedgerCommand.post_trade", "LedgerCommand.cancel_trade", "LedgerCommand.lease_job", "LedgerCommand.note_retirement",
		"LedgerCommand.hold_provider", "LedgerCommand.confirm_trade",
	},
	"it logs a pay_obligation for each payment; day_close_test.go restores them":    {"DayCommand.pay_due"},
	"it keeps its command from applying; the gateway's verdicts_test.go repeats it": {"LedgerCommand.rejection"},
	"only the logs of earlier releases have it":                                     {"LedgerCommand.reapplication"},
	"a threshold would stop the other rows; the CLI's approval.txtar repeats them across a restart": {
		"SetApprovalThreshold", "Write.set_approval_threshold", "LedgerCommand.set_approval_threshold",
		"DecideApproval", "Write.decide_approval", "LedgerCommand.decide_approval", "LedgerCommand.needs_approval",
	},
	"a vault would stop the other rows; the tests of the module evm repeat them under faults": {
		"BindVault", "AttestEvents", "LedgerCommand.bind_vault", "LedgerCommand.attest",
		"LedgerCommand.fence_vault", "LedgerCommand.vault_checked_cursor",
	},
	"it only selects the ledgers of a control; the tests of gateway/controls repeat it": {"ConfigureParticipantRequest.excluded_ledgers"},
	"changes no stored state": {"CheckObligations", "InjectFault"},
}

// newControlRow returns the row that sets one field of ConfigureParticipantRequest on all ledgers.
func newControlRow(field string, build func(isSet bool) *pb.ConfigureParticipantRequest, kinds ...string) writeRow {
	configure := func(requestID string, isSet bool) func(*writeSubject) error {
		return func(s *writeSubject) error {
			request := build(isSet)
			request.RequestId = requestID
			return s.configureDebtor(request)
		}
	}
	return writeRow{
		name: field, kinds: append(kinds, "ConfigureParticipantRequest."+field),
		write: configure(writeID, true), revert: configure("back", false),
		expected: "1000 0 " + field + " | debt 0/500", control: field,
	}
}

// writeSubject holds the members that one row has to itself.
type writeSubject struct {
	row                          writeRow
	debtor, creditor, thirdParty string
	initialState                 string

	t   *testing.T
	ctx context.Context
	api *client.Client
}

func newWriteSubject(row writeRow) *writeSubject {
	prefix := strings.ReplaceAll(row.name, " ", "-")
	return &writeSubject{row: row, debtor: prefix + "-debtor", creditor: prefix + "-creditor",
		thirdParty: prefix + "-third"}
}

func dropResult(_ any, err error) error { return err }

// prepareState gives the debtor a balance of 1000 and a debt of 500 to the creditor.
func (s *writeSubject) prepareState() {
	depositFunds(s.t, s.api, s.debtor, s.debtor)
	requireNoError(s.t, dropResult(s.api.AddMember(s.ctx, &pb.AddMemberRequest{Participant: s.creditor})))
	requireNoError(s.t, dropResult(s.api.PostObligation(s.ctx, s.buildPost("debt", 500))))
	if s.row.prepare != nil {
		requireNoError(s.t, s.row.prepare(s))
	}
	s.initialState = s.describeState()
}

func (s *writeSubject) buildPost(id string, amount int64) *pb.PostObligationRequest {
	return &pb.PostObligationRequest{Ledger: 1, Debtor: s.debtor, Creditor: s.creditor, Id: id, Amount: amount}
}

func (s *writeSubject) amendDebt(request *pb.AmendObligationRequest) error {
	request.Ledger, request.Debtor, request.Id = 1, s.debtor, "debt"
	return dropResult(s.api.AmendObligation(s.ctx, request))
}

// payDebt pays in full if amount is 0.
func (s *writeSubject) payDebt(requestID string, amount int64) error {
	return dropResult(s.api.PayObligation(s.ctx, &pb.PayObligationRequest{
		Ledger: 1, Debtor: s.debtor, Id: "debt", RequestId: requestID, Amount: amount, InFull: amount == 0,
	}))
}

func (s *writeSubject) holdDebt(requestID, party string, isHeld bool) error {
	return dropResult(s.api.HoldObligation(s.ctx, &pb.HoldObligationRequest{
		Ledger: 1, Debtor: s.debtor, Id: "debt", RequestId: requestID, Party: party, Release: !isHeld,
	}))
}

func (s *writeSubject) confirmDebt(requestID string, minAmount int64) error {
	return dropResult(s.api.ConfirmObligation(s.ctx, &pb.ConfirmObligationRequest{
		Ledger: 1, Debtor: s.debtor, Id: "debt", Creditor: s.creditor, Amount: 500, MinAmount: &minAmount, RequestId: requestID,
	}))
}

func (s *writeSubject) reserveCash(requestID string, amount int64) error {
	return dropResult(s.api.UpdateAccountSettings(s.ctx, &pb.UpdateAccountSettingsRequest{
		Ledger: 1, Participant: s.debtor, Settings: &pb.AccountSettings{CashReserve: &amount}, RequestId: requestID,
	}))
}

func (s *writeSubject) requestWithdrawal() error {
	return dropResult(s.api.RequestWithdrawal(s.ctx, &pb.WithdrawalRequest{
		Ledger: 1, Participant: s.debtor, Amount: 60, RequestId: writeID, Beneficiary: "=IBAN", Reference: "+rent",
	}))
}

func (s *writeSubject) describeWithdrawals() string {
	description := "pending:"
	for withdrawal, err := range s.api.IterateWithdrawals(s.ctx, &pb.ListWithdrawalsRequest{Participant: s.debtor}) {
		requireNoError(s.t, err)
		description += fmt.Sprintf(" %s %d %s %s", withdrawal.Id, withdrawal.Amount, withdrawal.Beneficiary, withdrawal.Reference)
	}
	return description
}

func (s *writeSubject) configureDebtor(request *pb.ConfigureParticipantRequest) error {
	request.Participant = s.debtor
	return dropResult(s.api.ConfigureParticipant(s.ctx, request))
}

// joinWords leaves out the empty words.
func joinWords(words ...string) string {
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

func describeFlag(name string, isSet bool) string {
	if isSet {
		return name
	}
	return ""
}

func describeControls(account *pb.Account) string {
	return joinWords(describeFlag("suspended", account.GetSuspended()),
		describeFlag("self_locking", account.GetSelfLocking()),
		describeFlag("cash_reserve", account.GetSettings().GetCashReserve() > 0),
		describeFlag("escrow_cap", account.GetEscrowCap() == 10))
}

// describeState lists, on ledger 1, both balances with the debtor's controls, then each open
// debt as "ID SETTLED/AMOUNT" with its attributes, then "member" if the third party is one.
func (s *writeSubject) describeState() string {
	s.t.Helper()
	debtor, err := s.api.GetAccount(s.ctx, &pb.GetAccountRequest{Ledger: 1, Participant: s.debtor})
	requireNoError(s.t, err)
	creditor, err := s.api.GetAccount(s.ctx, &pb.GetAccountRequest{Ledger: 1, Participant: s.creditor})
	requireNoError(s.t, err)
	parts := []string{joinWords(fmt.Sprint(debtor.Balance, creditor.Balance), describeControls(debtor))}
	request := &pb.ListObligationsRequest{Ledger: 1, Debtor: s.debtor, State: pb.ObligationState_OBLIGATION_STATE_OPEN}
	for debt, err := range s.api.IterateObligations(s.ctx, request) {
		requireNoError(s.t, err)
		parts = append(parts, joinWords(debt.Id, fmt.Sprintf("%d/%d", debt.Settled, debt.Amount), debt.ValueDate,
			debt.Reference, debt.CounterpartyId, describeFlag("confirmed", debt.Confirmation.GetMinAmount() > 0),
			describeFlag("held_by_debtor", debt.HeldByDebtor), describeFlag("held_by_creditor", debt.HeldByCreditor)))
	}
	for member, err := range s.api.IterateMembers(s.ctx, &pb.ListMembersRequest{}) {
		requireNoError(s.t, err)
		if member.Participant == s.thirdParty {
			parts = append(parts, "member")
		}
	}
	if s.row.describe != nil {
		parts = append(parts, s.row.describe(s))
	}
	return strings.Join(parts, " | ")
}

func (s *writeSubject) requireState(expected string) {
	s.t.Helper()
	if actual := s.describeState(); actual != expected {
		s.t.Fatalf("state = %q, expected %q", actual, expected)
	}
}
