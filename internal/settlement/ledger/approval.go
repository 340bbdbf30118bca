package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// An operator's write above the approval threshold is stored instead of being executed, and its ID stays unused. A second
// operator's decision then executes it or rejects it under that ID. See journal/decisions/permissions-and-approvals.md.

const (
	// maxPendingApprovals bounds a ledger's memory (S10).
	maxPendingApprovals = 10_000
	approvalIDBytes     = 8

	// keyApproval, ID: a pb.Approval that is approved or rejected.
	keyApproval = 'P'
)

// errApprovalNeeded is the result of a write whose ID is unused. It is retryable, so that the ID stays so.
var errApprovalNeeded = pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, "the write needs an approval")

func (l *Ledger) setApprovalThreshold(command *pb.SetApprovalThresholdRequest) *pb.LedgerResult {
	if err := swap.ValidateAmount("amount", cmp.Or(command.Amount, 1)); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	l.approvalThreshold = command.Amount
	l.emitEvent(compact.None, compact.None,
		&pb.LedgerEvent{Kind: &pb.LedgerEvent_ApprovalThreshold{ApprovalThreshold: command.Amount}})
	return &pb.LedgerResult{}
}

// applyOperatorWrite applies a write of the current actor, an operator, or stores it for its approval.
func (l *Ledger) applyOperatorWrite(command *pb.LedgerCommand, header *wire.BatchHeader, undecided undecidedWrites) (result *pb.LedgerResult) {
	if rejection := l.checkVaultFence(command); rejection != nil {
		return rejection
	}
	l.adoptPendingID(command.GetTransfer())
	defer func() {
		if result.Error.GetCode() == pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING {
			l.addUndecidedWrite(undecided, command)
		}
	}()
	approval, isOvertaking := l.describeLargeWrite(command), l.overtakesUndecidedWrite(undecided, command)
	if rejection := cmp.Or(command.Rejection, command.GetPost().GetRejection()); rejection != nil {
		approval = nil
		// The gateway marks a write that names the member that an earlier deposit's approval will add.
		if l.version >= machine.VersionAwaitedMembers && rejection.Code == pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING {
			isOvertaking = true
		}
	}
	if approval == nil && !isOvertaking && !l.isAwaitingApproval(command) {
		result = l.applyCommand(machine.RoleGateway, command)
		if decision := command.GetDecideWithdrawal(); decision != nil && result.Error == nil {
			l.rejectVoidApproval(decision)
		}
		return result
	}
	if result := l.applyStoredWrite(command, errApprovalNeeded); result.Error != errApprovalNeeded {
		return result
	}
	switch stored, earlierVoid := l.approvals.FindItem(l.getApprovalID(command)), l.findVoidApproval(command.GetDecideWithdrawal()); {
	case stored != nil && l.computeWriteDigest(stored.Command) != l.computeWriteDigest(command):
		return newRejection(getConflictCode(stored, command),
			"a write with that ID and other fields awaits approval_id=%s on ledger=%d", stored.Approval.Id, l.config.ID)
	case stored != nil && l.hasPaidFlag(command) && !l.hasPaidFlag(stored.Command) && !isOvertaking:
		if l.isActorDelegated {
			return &pb.LedgerResult{Error: swap.NewDelegationError("replace a write that awaits an approval")}
		}
		// The stored withdrawal would be paid again. Its request ID stays unused for command.
		replaced := proto.CloneOf(stored.Approval)
		replaced.State, replaced.Operator = pb.ApprovalRejected, l.describeActor().Subject
		replaced.Error = pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
			"operator=%q has replaced the write of approval_id=%s with one that has is_already_paid", replaced.Operator, replaced.Id)
		l.endApproval(replaced)
		approval, _ = l.describeWrite(command)
	case stored != nil:
		return l.reportPendingApproval(stored.Approval)
	case earlierVoid != nil && command.GetDecideWithdrawal().State == pb.WithdrawalVoided:
		// The refusal uses up the request ID, whose repetition would otherwise store a new approval after a rejection of earlierVoid.
		return l.applyStoredWrite(command, pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
			"another void of the withdrawal awaits a second operator as approval_id=%s on ledger=%d; decide that approval", earlierVoid.Id, l.config.ID))
	case isOvertaking:
		return newRejection(pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING,
			"this write on ledger=%d depends on an earlier one of the batch that awaits a second operator, so repeat it after the decision", l.config.ID)
	}
	if rejection := l.checkNewApproval(l.isActorDelegated); rejection.GetRetryable() {
		return &pb.LedgerResult{Error: rejection}
	} else if rejection != nil {
		// A final error becomes the verdict of command.
		return l.applyStoredWrite(command, rejection)
	}
	approval.Id = l.getApprovalID(command)
	approval.Ledger, approval.State, approval.Requester, approval.RequestedAtMs =
		l.config.ID, pb.ApprovalPending, l.describeActor(), l.timeMS
	// The strings of a post alias its batch.
	stored := &pb.PendingApproval{}
	requireReadable(stored.UnmarshalVT(pb.Encode(
		&pb.PendingApproval{Approval: approval, Command: command, RevocationSequence: header.RevocationSequence})))
	l.addApproval(stored)
	l.emitApproval(stored.Approval)
	return l.reportPendingApproval(stored.Approval)
}

// checkPendingID returns the result of a member's command if an operator's write with its ID and other fields awaits an
// approval, or else nil. An operator has got ID_CONFLICT for those fields, or would, and that is a verdict.
func (l *Ledger) checkPendingID(command *pb.LedgerCommand) *pb.LedgerResult {
	if l.version < machine.VersionPendingIDs || command.Reapplication != nil || !l.isAwaitingApproval(command) {
		return nil
	}
	stored := l.approvals.FindItem(l.getApprovalID(command))
	if l.computeWriteDigest(stored.Command) == l.computeWriteDigest(command) {
		return nil
	}
	if result := l.applyStoredWrite(command, errApprovalNeeded); result.Error != errApprovalNeeded {
		return result
	}
	return newRejection(getConflictCode(stored, command), "an operator's write with that ID and other fields awaits an approval on ledger=%d", l.config.ID)
}

// getConflictCode takes a command with the ID of stored and other fields. A later attempt of a post has no verdict yet, because
// it applies if stored is rejected.
func getConflictCode(stored *pb.PendingApproval, command *pb.LedgerCommand) pb.ErrorCode {
	if command.GetPost().GetAttempt() > stored.Command.GetPost().GetAttempt() {
		return pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING
	}
	return pb.ErrorCode_ERROR_CODE_ID_CONFLICT
}

// checkNewApproval returns nil if the ledger would store a write that needs an approval.
func (l *Ledger) checkNewApproval(isDelegated bool) *pb.Error {
	const format = "ledger=%d has its maximum of %d writes that await an approval"
	switch {
	case isDelegated:
		return swap.NewDelegationError("send a write above the approval threshold")
	case l.approvals.GetCount() < maxPendingApprovals:
		return nil
	case l.version < machine.VersionFinalApprovalLimit:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_OVERLOADED, format, l.config.ID, maxPendingApprovals)
	}
	return pb.NewError(pb.ErrorCode_ERROR_CODE_LIMIT_REACHED,
		format+"; decide some, and then send this one as a new write", l.config.ID, maxPendingApprovals)
}

// findVoidApproval returns the pending approval of a void of the withdrawal that decision names, or nil. decision may be nil.
func (l *Ledger) findVoidApproval(decision *pb.DecideWithdrawalRequest) *pb.Approval {
	if decision == nil || l.version < machine.VersionVoidApprovals {
		return nil
	}
	for _, stored := range l.approvals.IterateItems("") {
		if approval := stored.Approval; approval.Kind == pb.ActionKind_ACTION_KIND_VOID_WITHDRAWAL &&
			approval.WriteId == decision.Id && approval.Participant == decision.Participant {
			return approval
		}
	}
	return nil
}

// rejectVoidApproval ends the approval that decision has made obsolete, if there is one.
func (l *Ledger) rejectVoidApproval(decision *pb.DecideWithdrawalRequest) {
	if approval := l.findVoidApproval(decision); approval != nil {
		l.decideApproval(&pb.DecideApprovalRequest{Id: approval.Id, State: pb.ApprovalRejected})
	}
}

// applyStoredWrite applies a copy of command. If its ID is unused, a rejection that is not nil replaces its execution.
func (l *Ledger) applyStoredWrite(command *pb.LedgerCommand, rejection *pb.Error) *pb.LedgerResult {
	command = proto.CloneOf(command)
	if post := command.GetPost(); post != nil {
		post.Rejection = rejection
	} else {
		command.Rejection = rejection
	}
	return l.applyCommand(machine.RoleGateway, command)
}

// computeWriteDigest covers the fields that are compared once the ID of command is used.
func (l *Ledger) computeWriteDigest(command *pb.LedgerCommand) uint64 {
	switch post, request := command.GetPost(), command.GetPostTrade(); {
	case l.version < machine.VersionPendingIDs:
	case post != nil:
		return computePostDigest(new(wire.ConvertPost(post)))
	case request != nil:
		if trade, err := swap.BuildTrade(request); err == nil {
			return computeTradeDigest(trade)
		}
	}
	command = proto.CloneOf(command)
	if command.Rejection = nil; command.GetPost() != nil {
		command.GetPost().Rejection = nil
	}
	if transfer := command.GetTransfer(); transfer != nil && l.version >= machine.VersionIDSpellings {
		transfer.IgnoresLeadingZeros = false
	}
	return computeRequestDigest(command)
}

func (l *Ledger) reportPendingApproval(approval *pb.Approval) *pb.LedgerResult {
	result := newRejection(pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING,
		"the write awaits a second operator as approval_id=%s on ledger=%d", approval.Id, l.config.ID)
	result.Approval = approval
	return result
}

func (l *Ledger) decideApproval(command *pb.DecideApprovalRequest) *pb.LedgerResult {
	if command.State != pb.ApprovalApproved && command.State != pb.ApprovalRejected {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "state=%s, expected %s or %s",
			command.State, pb.ApprovalApproved, pb.ApprovalRejected)
	}
	stored := l.approvals.FindItem(command.Id)
	if stored == nil {
		return l.repeatApprovalDecision(command)
	}
	decided, decider := proto.CloneOf(stored.Approval), l.actor
	decided.State, decided.Operator = command.State, l.describeActor().Subject
	var rejection *pb.Error
	switch isRemoved := func(name string) bool { return l.revocations.IsRemovedAfter(name, stored.RevocationSequence) }; {
	case command.State == pb.ApprovalRejected:
		rejection = pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
			"operator=%q has rejected the write as approval_id=%s", decided.Operator, decided.Id)
	case decided.Operator == decided.Requester.Subject:
		return newRejection(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
			"operator=%q has sent the write of approval_id=%s, so another operator must approve it", decided.Operator, decided.Id)
	case l.isActorDelegated:
		return &pb.LedgerResult{Error: swap.NewDelegationError("approve a write")}
	case isRemoved(decided.Participant) || isRemoved(decided.Counterparty):
		rejection = pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "a party has been removed since the write was sent")
	case l.describeIfAboveThreshold(stored.Command).GetAmount() > decided.Amount:
		rejection = pb.NewError(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
			"the obligation has grown beyond amount=%d of approval_id=%s; send the write again", decided.Amount, decided.Id)
	}
	l.setActor(wire.NewActor(decided.Requester.Role, decided.Requester.Subject, decided.Requester.TokenId))
	l.executeDecidedWrite(stored.Command, rejection, decided)
	l.setActor(decider)
	if decided.Error.GetRetryable() {
		return &pb.LedgerResult{Error: decided.Error}
	}
	l.endApproval(decided)
	return &pb.LedgerResult{Approval: decided}
}

func (l *Ledger) addApproval(stored *pb.PendingApproval) {
	l.approvals.AddItem(stored.Approval.GetId(), stored.Approval.GetRequestedAtMs(), stored)
	if post := stored.Command.GetPost(); post != nil {
		if l.pendingAttempts == nil {
			l.pendingAttempts = map[[2]string][]uint32{}
		}
		key := [2]string{post.Debtor, post.Id}
		l.pendingAttempts[key] = append(l.pendingAttempts[key], post.Attempt)
	}
}

func (l *Ledger) endApproval(decided *pb.Approval) {
	if post := l.approvals.FindItem(decided.Id).Command.GetPost(); post != nil {
		key := [2]string{post.Debtor, post.Id}
		l.pendingAttempts[key] = slices.DeleteFunc(l.pendingAttempts[key], func(attempt uint32) bool { return attempt == post.Attempt })
		if len(l.pendingAttempts[key]) == 0 {
			delete(l.pendingAttempts, key)
		}
	}
	l.approvals.RemoveItem(decided.Id)
	l.storeMessage(l.buildKey(keyApproval, decided.Id), decided)
	l.emitApproval(decided)
}

// executeDecidedWrite is applyStoredWrite, and adds the result to decided. A payment in full pays what is left by now.
func (l *Ledger) executeDecidedWrite(command *pb.LedgerCommand, rejection *pb.Error, decided *pb.Approval) {
	payment := command.GetPayObligation()
	if payment == nil || l.version < machine.VersionActionDetails {
		decided.Error = l.applyStoredWrite(command, rejection).Error
		return
	}
	getUnsettledAmount := func() int64 { return l.describeDebtChange(decided.Kind, payment.Debtor, payment.Id).Amount }
	earlierAmount := getUnsettledAmount()
	result := l.applyStoredWrite(command, rejection)
	if decided.Error = result.Error; result.Error == nil && !result.Duplicate {
		decided.Details = strings.TrimSpace(fmt.Sprint(decided.Details, " paid_amount=", earlierAmount-getUnsettledAmount()))
	}
}

// repeatApprovalDecision answers the decision of a write that is not pending.
func (l *Ledger) repeatApprovalDecision(command *pb.DecideApprovalRequest) *pb.LedgerResult {
	switch decided := loadMessage[pb.Approval](l, l.buildKey(keyApproval, command.Id)); {
	case decided == nil:
		return newRejection(pb.ErrorCode_ERROR_CODE_NOT_FOUND,
			"ledger=%d has no pending or retained approval with id=%q", l.config.ID, command.Id)
	case decided.State != command.State:
		return newRejection(pb.ErrorCode_ERROR_CODE_ALREADY_DECIDED, "operator=%q has set state=%s for approval_id=%s",
			decided.Operator, decided.State, decided.Id)
	default:
		return &pb.LedgerResult{Approval: decided, Duplicate: true}
	}
}

// encodeDecision returns the detail of the used ID of a command whose result has approval: 0, or for a decision the code of
// the write's result plus 1.
func (l *Ledger) encodeDecision(approval *pb.Approval) uint32 {
	if approval == nil || l.version < machine.VersionDecisionVerdicts {
		return 0
	}
	return uint32(approval.Error.GetCode()) + 1
}

// rebuildDecision returns what a result of encodeDecision has kept of the approval that command has decided, or nil.
func (l *Ledger) rebuildDecision(command *pb.DecideApprovalRequest, detail uint32) *pb.Approval {
	if detail == 0 {
		return nil
	}
	approval := &pb.Approval{Ledger: l.config.ID, Id: command.Id, State: command.State}
	if code := pb.ErrorCode(detail - 1); code != pb.ErrorCode_ERROR_CODE_UNSPECIFIED {
		approval.Error = pb.NewError(code, "the write of approval_id=%s was rejected with %s on ledger=%d", command.Id, formatCode(code), l.config.ID)
	}
	return approval
}

func (l *Ledger) emitApproval(approval *pb.Approval) {
	l.emitEvent(compact.None, compact.None, &pb.LedgerEvent{Kind: &pb.LedgerEvent_Approval{Approval: approval}})
}
