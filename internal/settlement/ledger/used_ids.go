package ledger

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The kinds of used ID. Their values are stored. debts.ComputeKey has a further one.
const (

	// idRequest, owner, request ID: the first result of any other write. Its detail is that of encodeDecision.
	idRequest = 'r'
	// idSubmission, submission ID: a client's cycle that this ledger took part in, or with a verdict a gateway's
	// refusal marker; see machine.VersionDurableRefusals. It has a cursor if the journal alone holds the submission.
	// Its detail is that of buildUsedID, or 0.
	idSubmission = 's'
	// idRestoreHold, debtor, ID: the digest of Reapplication.awaited_request_id while the debtor's hold is for that
	// write, and otherwise 0.
	idRestoreHold = 'h'
	// idPadding, debtor, a number without leading zeros: its detail is the count of those zeros in the number's latest
	// padded post with is_id_resolved.
	idPadding = '0'
)

// A verdict is the pb.ErrorCode of the first result, or one of these for a closed obligation.
const (
	verdictSettled   = 0x100
	verdictCancelled = 0x101
)

// verdictDelegated replaces PERMISSION_DENIED for a post whose rejection was a swap.NewDelegationError.
const verdictDelegated = 0x102

func computeCommandDigest(command pb.Marshaler) uint64 {
	digest := sha256.Sum256(pb.Encode(command))
	return binary.LittleEndian.Uint64(digest[:])
}

// computeRequestDigest covers the client's fields, and not who sent them.
func computeRequestDigest(command *pb.LedgerCommand) uint64 {
	operator := new(string)
	switch kind := command.Kind.(type) {
	case *pb.LedgerCommand_Amend:
		operator = &kind.Amend.Operator
		defer func(isLacking bool) { kind.Amend.LacksFundsPermission = isLacking }(kind.Amend.LacksFundsPermission)
		kind.Amend.LacksFundsPermission = false
	case *pb.LedgerCommand_Transfer:
		defer func(isPaid bool) { kind.Transfer.IsAlreadyPaid = isPaid }(kind.Transfer.IsAlreadyPaid)
		kind.Transfer.IsAlreadyPaid = false
	case *pb.LedgerCommand_CancelObligation:
		operator = &kind.CancelObligation.Operator
	case *pb.LedgerCommand_PayObligation:
		operator = &kind.PayObligation.Operator
	case *pb.LedgerCommand_HoldObligation:
		operator = &kind.HoldObligation.Operator
		defer func(isLacking bool) { kind.HoldObligation.LacksFundsPermission = isLacking }(kind.HoldObligation.LacksFundsPermission)
		kind.HoldObligation.LacksFundsPermission = false
	case *pb.LedgerCommand_ConfirmObligation:
		operator = &kind.ConfirmObligation.Operator
	}
	defer func(name string, needsApproval bool) { *operator, command.NeedsApproval = name, needsApproval }(*operator, command.NeedsApproval)
	*operator, command.NeedsApproval = "", false
	return computeCommandDigest(command)
}

// buildClosedRecord returns the record that keeps the ID of a closed obligation
// from being posted again. cursor is that of the entry that closed it.
func buildClosedRecord(debtDigest uint64, state pb.ObligationState, cursor uint64) machine.IDRecord {
	record := machine.IDRecord{Digest: debtDigest, Cursor: cursor, Verdict: verdictSettled}
	if state == pb.ObligationState_OBLIGATION_STATE_CANCELLED {
		record.Verdict = verdictCancelled
	}
	return record
}

// recordSubmissionID keeps a repetition of the submission from being abandoned after its history has expired.
func recordSubmissionID(history machine.History, record *pb.SubmissionRecord, used machine.IDRecord) {
	if len(record.Swaps) > 0 && record.Refusal == noRefusal && !swaps.IsFinderID(record.SubmissionId) {
		history.PutID(machine.NewIDKey(idSubmission, "", record.SubmissionId), used)
	}
}

// hasJoinedSubmission reports whether recordSubmissionID has recorded id.
func (l *Ledger) hasJoinedSubmission(id string) bool {
	_, isUsed := l.history.GetID(machine.NewIDKey(idSubmission, "", id))
	return isUsed
}

// getClosedState returns UNSPECIFIED unless record is that of a closed obligation.
func getClosedState(record machine.IDRecord) pb.ObligationState {
	switch record.Verdict {
	case verdictSettled:
		return pb.ObligationState_OBLIGATION_STATE_SETTLED
	case verdictCancelled:
		return pb.ObligationState_OBLIGATION_STATE_CANCELLED
	}
	return pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED
}

// getRequestID returns the scope and the value of the ID of a client's write, which are empty if it has no request ID.
func getRequestID(command *pb.LedgerCommand) (owner, requestID string) {
	switch kind := command.Kind.(type) {
	case *pb.LedgerCommand_Amend:
		return kind.Amend.Debtor, kind.Amend.RequestId
	case *pb.LedgerCommand_CancelObligation:
		return kind.CancelObligation.Debtor, kind.CancelObligation.RequestId
	case *pb.LedgerCommand_PayObligation:
		return kind.PayObligation.Debtor, kind.PayObligation.RequestId
	case *pb.LedgerCommand_HoldObligation:
		return kind.HoldObligation.Party, kind.HoldObligation.RequestId
	case *pb.LedgerCommand_ConfirmObligation:
		return kind.ConfirmObligation.Creditor, kind.ConfirmObligation.RequestId
	case *pb.LedgerCommand_UpdateSettings:
		return kind.UpdateSettings.Participant, kind.UpdateSettings.RequestId
	case *pb.LedgerCommand_Transfer:
		return kind.Transfer.Payer, kind.Transfer.RequestId
	case *pb.LedgerCommand_CancelTrade:
		return kind.CancelTrade.Key.GetParty(), kind.CancelTrade.RequestId
	case *pb.LedgerCommand_DecideWithdrawal:
		return swap.Issuer, kind.DecideWithdrawal.RequestId
	case *pb.LedgerCommand_DecideApproval:
		return swap.Issuer, kind.DecideApproval.RequestId
	case *pb.LedgerCommand_BindVault:
		return swap.Issuer, kind.BindVault.RequestId
	case *pb.LedgerCommand_SetApprovalThreshold:
		return swap.Issuer, kind.SetApprovalThreshold.RequestId
	case *pb.LedgerCommand_SetPaused:
		return swap.Issuer, kind.SetPaused.RequestId
	case *pb.LedgerCommand_ConfigureAccount:
		return kind.ConfigureAccount.Participant, kind.ConfigureAccount.RequestId
	case *pb.LedgerCommand_Day:
		return swap.CloseOperator, kind.Day.GetSetSchedule().GetRequestId()
	}
	return "", ""
}

// applyOnce runs the guards and applyRule for the first command with its request ID, and
// repeats that result afterwards (S7). Rejections are repeated too; otherwise a
// delayed duplicate could succeed after its client was told that it had failed.
func (l *Ledger) applyOnce(command *pb.LedgerCommand, applyRule func() *pb.LedgerResult) *pb.LedgerResult {
	owner, requestID := getRequestID(command)
	if err := swap.ValidateID("participant", owner); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	if err := swap.ValidateID("request_id", requestID); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	execute := func() *pb.LedgerResult {
		if rejection := l.checkGuards(command); rejection != nil {
			return rejection
		}
		return applyRule()
	}
	if rejection := command.Rejection; rejection != nil && l.version >= machine.VersionStoredRejections {
		command.Rejection = nil
		execute = func() *pb.LedgerResult { return l.getAttachedResult(rejection) }
	}
	if l.getReapplication(command).GetHasNoEffect() {
		execute = func() *pb.LedgerResult {
			return l.rebuildResult(requestID, command, machine.IDRecord{})
		}
	}
	key, digest := machine.NewIDKey(idRequest, owner, requestID), computeRequestDigest(l.getClientCommand(command))
	record, isUsed := l.history.GetID(key)
	if !isUsed {
		result := execute()
		if !result.Error.GetRetryable() {
			l.history.PutID(key, machine.IDRecord{
				Digest: digest, Cursor: l.cursor, Verdict: uint16(result.Error.GetCode()), Detail: l.encodeDecision(result.Approval),
			})
			l.storeMessage(l.buildKey(keyRequest, owner, requestID), &pb.RequestRecord{Result: result})
		}
		if result.Error == nil && l.version >= machine.VersionActors {
			l.emitRequest(command)
		}
		if result.Duplicate && l.version >= machine.VersionStoredRejections {
			result.StoresId = true
		}
		return result
	}
	if record.Digest != digest {
		return rejectConflict(l.config.ID, owner, requestID)
	}
	result := loadMessage[pb.RequestRecord](l, l.buildKey(keyRequest, owner, requestID)).GetResult()
	if result == nil {
		result = l.rebuildResult(requestID, command, record)
	}
	result.Duplicate = true
	return result
}

func rejectConflict(ledgerID uint32, owner, id string) *pb.LedgerResult {
	return newRejection(pb.ErrorCode_ERROR_CODE_ID_CONFLICT,
		"%q has used the ID %q with other fields on ledger=%d", owner, id, ledgerID)
}

// rebuildResult replaces a result that has expired from history. It has the
// first verdict, and the present state of the command's account or obligation.
func (l *Ledger) rebuildResult(requestID string, command *pb.LedgerCommand, record machine.IDRecord) *pb.LedgerResult {
	if code := pb.ErrorCode(record.Verdict); code != pb.ErrorCode_ERROR_CODE_UNSPECIFIED {
		return newRejection(code, "request_id=%q was rejected with %s on ledger=%d; use a new ID to try again",
			requestID, formatCode(code), l.config.ID)
	}
	result := &pb.LedgerResult{}
	reported := compact.None
	switch kind := command.Kind.(type) {
	case *pb.LedgerCommand_Amend:
		result.Obligation, result.ObligationState = l.findObligation(kind.Amend.Debtor, kind.Amend.Id)
	case *pb.LedgerCommand_CancelObligation:
		result.Obligation, result.ObligationState = l.findObligation(kind.CancelObligation.Debtor,
			kind.CancelObligation.Id)
	case *pb.LedgerCommand_PayObligation:
		result.Obligation, result.ObligationState = l.findObligation(kind.PayObligation.Debtor, kind.PayObligation.Id)
		reported = l.accounts.FindNumber(kind.PayObligation.Debtor)
	case *pb.LedgerCommand_HoldObligation:
		result.Obligation, result.ObligationState = l.findObligation(kind.HoldObligation.Debtor, kind.HoldObligation.Id)
	case *pb.LedgerCommand_ConfirmObligation:
		if change := kind.ConfirmObligation; l.isCreditor(change.Creditor, change.Debtor, change.Id) {
			result.Obligation, result.ObligationState = l.findObligation(change.Debtor, change.Id)
		}
	case *pb.LedgerCommand_DecideApproval:
		result.Approval = l.rebuildDecision(kind.DecideApproval, record.Detail)
	case *pb.LedgerCommand_CancelTrade:
		result.Trade = l.findRetainedTrade(kind.CancelTrade.Key)
	case *pb.LedgerCommand_UpdateSettings:
		reported = l.accounts.FindNumber(kind.UpdateSettings.Participant)
	case *pb.LedgerCommand_ConfigureAccount:
		reported = l.accounts.FindNumber(kind.ConfigureAccount.Participant)
	case *pb.LedgerCommand_DecideWithdrawal:
		reported = l.accounts.FindNumber(kind.DecideWithdrawal.Participant)
	case *pb.LedgerCommand_Transfer:
		reported = l.accounts.FindNumber(kind.Transfer.Payer)
		if kind.Transfer.Beneficiary != "" {
			result.Withdrawal = l.findWithdrawal(kind.Transfer.Payer, requestID)
		}
		if kind.Transfer.Payer == swap.Issuer {
			reported = l.accounts.FindNumber(kind.Transfer.Payee)
		}
	}
	if reported != compact.None {
		result.Account = l.describeAccount(reported)
	}
	return result
}

func formatCode(code pb.ErrorCode) string {
	return strings.TrimPrefix(code.String(), "ERROR_CODE_")
}

// repeatPost returns the answer to a post whose ID has record, or nil if the post is a new attempt.
func (l *Ledger) repeatPost(command *wire.Post, record machine.IDRecord) *pb.LedgerResult {
	if state := getClosedState(record); state != pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED {
		if record.Digest == debts.ComputeDigest(command.Creditor, command.Amount, command.Attributes) {
			return &pb.LedgerResult{Duplicate: true, ObligationState: state}
		}
		if closed, _ := l.findObligation(command.Debtor, command.ID); closed != nil {
			return rejectOtherDebt(command, closed)
		}
		return rejectConflict(l.config.ID, command.Debtor, command.ID)
	}
	return repeatRejectedPost(l.config.ID, command, record)
}

// repeatRejectedPost is repeatPost for the record of a rejected attempt.
func repeatRejectedPost(ledgerID uint32, command *wire.Post, record machine.IDRecord) *pb.LedgerResult {
	if command.Attempt > record.Detail {
		return nil
	}
	result := rejectConflict(ledgerID, command.Debtor, command.ID)
	if code := pb.ErrorCode(record.Verdict); record.Digest == computeAttemptDigest(command) {
		result = newRejection(code, "attempt=%d of id=%q of debtor=%q was rejected with %s on ledger=%d",
			record.Detail, command.ID, command.Debtor, formatCode(code), ledgerID)
		if record.Verdict == verdictDelegated {
			result.Error = swap.NewDelegationError("send a write above the approval threshold")
		}
		result.Duplicate = true
	}
	return addNextAttempt(result, record.Detail)
}

func rejectOtherDebt(command *wire.Post, existing *pb.Obligation) *pb.LedgerResult {
	result := newRejection(pb.ErrorCode_ERROR_CODE_ID_CONFLICT,
		"id=%q of debtor=%q was posted on ledger=%d with creditor=%q and amount=%d",
		existing.Id, existing.Debtor, existing.Ledger, existing.Creditor, existing.PostedAmount)
	if existing.Creditor == command.Creditor && existing.PostedAmount == command.Amount {
		result.Error.Message += fmt.Sprintf(", but with value_date=%q, reference=%q and counterparty_id=%q",
			existing.ValueDate, existing.Reference, existing.CounterpartyId)
		if existing.Urgent || existing.DeadlineMs != 0 || command.Attributes.Extension != "" {
			result.Error.Message += fmt.Sprintf(", and urgent=%t and deadline_ms=%d", existing.Urgent, existing.DeadlineMs)
		}
	}
	return result
}

// recordRejectedPost makes rejection final for this attempt and the earlier ones, unless it is retryable.
// Otherwise a delayed duplicate could create a debt that its client was told had been rejected.
func (l *Ledger) recordRejectedPost(
	key machine.IDKey, command *wire.Post, rejection *pb.LedgerResult,
) *pb.LedgerResult {
	if rejection.Error.Retryable {
		return rejection
	}
	verdict := uint16(rejection.Error.Code)
	if swap.IsDelegationError(rejection.Error) && l.version >= machine.VersionDelegationVerdicts {
		verdict = verdictDelegated
	}
	l.history.PutID(key, machine.IDRecord{Digest: computeAttemptDigest(command), Detail: command.Attempt, Verdict: verdict})
	return addNextAttempt(rejection, command.Attempt)
}

func computeAttemptDigest(command *wire.Post) uint64 {
	message := command.BuildMessage()
	message.Attempt, message.DueAtMs = 0, 0
	return computeCommandDigest(message)
}

func addNextAttempt(rejection *pb.LedgerResult, rejectedAttempt uint32) *pb.LedgerResult {
	rejection.Error.NextAttempt = rejectedAttempt + 1
	rejection.Error.Message += fmt.Sprintf("; once the cause is removed, post it with attempt=%d", rejectedAttempt+1)
	return rejection
}

// adoptPaddedID gives a command with IgnoresLeadingZeros the spelling of its ID that is already used, if any, so that it
// repeats that write. It clears the flag, which is no part of the write's digest.
func adoptPaddedID(command *pb.TransferCommand, version uint8, isUsed func(machine.IDKey) bool) {
	if !command.IgnoresLeadingZeros || version < machine.VersionPaddedIDs {
		return
	}
	findSpelling := lookalike.FindSpelling
	if version < machine.VersionIDSpellings {
		findSpelling = lookalike.FindPadding
	}
	command.IgnoresLeadingZeros = false
	command.RequestId, _ = findSpelling(command.RequestId, func(id string) bool { return isUsed(machine.NewIDKey(idRequest, command.Payer, id)) })
}

// adoptPendingID gives a command with IgnoresLeadingZeros the spelling of its ID that awaits an approval, if any.
func (l *Ledger) adoptPendingID(command *pb.TransferCommand) {
	if !command.GetIgnoresLeadingZeros() || l.approvals.GetCount() == 0 || l.version < machine.VersionIDSpellings {
		return
	}
	isPending := func(id string) bool { return l.approvals.FindItem(formatApprovalID(command.Payer, id)) != nil }
	if id, isFound := lookalike.FindSpelling(command.RequestId, isPending); isFound {
		command.RequestId = id
	}
}

// adoptConcurrentID gives a post with IsIdResolved the spelling under which another such post has created a debt or an
// approval since its query. The query has covered every earlier spelling, so one record replaces their look-ups here.
func (l *Ledger) adoptConcurrentID(post *pb.PostCommand) {
	if !post.IsIdResolved || l.version < machine.VersionResolvedPosts {
		return
	}
	post.IsIdResolved = false
	number := lookalike.GetShortestSpelling(post.Id)
	if !strings.HasSuffix(post.Id, number) {
		// Only a stored debt has a text formula as its resolved ID.
		return
	}
	key := machine.NewIDKey(idPadding, post.Debtor, number)
	record, isPadded := l.history.GetID(key)
	if !isPadded && post.Id == number || l.hasDebtOrApproval(post.Debtor, post.Id) {
		return
	}
	for _, id := range [...]string{strings.Repeat("0", int(record.Detail)) + number, number} {
		if l.hasDebtOrApproval(post.Debtor, id) {
			post.Id = id
			return
		}
	}
	if post.Id != number && post.Rejection == nil {
		l.history.PutID(key, machine.IDRecord{Detail: uint32(len(post.Id) - len(number))})
	}
}

func (l *Ledger) hasDebtOrApproval(debtor, id string) bool {
	_, state := l.findObligation(debtor, id)
	return state != pb.ObligationState_OBLIGATION_STATE_UNSPECIFIED || l.isPostAwaitingApproval(&wire.Post{Debtor: debtor, ID: id})
}

func (l *Ledger) isUsedID(key machine.IDKey) bool {
	_, isFound := l.history.GetID(key)
	return isFound
}
