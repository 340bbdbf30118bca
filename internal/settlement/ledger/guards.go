package ledger

import (
	"cmp"
	"reflect"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// guardRule says whether one guard applies to one kind of command. The zero value is an empty cell.
type guardRule uint8

const (
	guarded guardRule = iota + 1
	exempt
)

// guardRow has every guard of one kind of command. See journal/decisions/guard-table.md.
type guardRow struct {
	// retirement: a retired ledger refuses it. A command that needs a debt, a trade or a withdrawal finds none there.
	retirement guardRule
	// recovery: it waits after a restore or an accepted loss; see checkRecovery.
	recovery guardRule
	// approval: an operator's can await a second operator; see describeWrite.
	approval guardRule
	// urgency: for an urgent debt it needs the permission funds. The gateway checks every other permission.
	urgency guardRule
}

// unguarded is the row of a command that spends no member's funds and changes no debt at a client's request.
var unguarded = guardRow{exempt, exempt, exempt, exempt}

// guardTable is keyed by the type of pb.LedgerCommand.Kind. applyOnce and the previews apply it. Posts of debts and of trades
// have IDs of their own, and call the same checks.
var guardTable = map[reflect.Type]guardRow{
	// The columns are retirement, recovery, approval and urgency.
	reflect.TypeFor[*pb.LedgerCommand_Post]():                 {guarded, exempt, guarded, exempt},
	reflect.TypeFor[*pb.LedgerCommand_Amend]():                {exempt, exempt, guarded, guarded},
	reflect.TypeFor[*pb.LedgerCommand_CancelObligation]():     {exempt, exempt, guarded, exempt},
	reflect.TypeFor[*pb.LedgerCommand_PayObligation]():        {exempt, guarded, guarded, exempt},
	reflect.TypeFor[*pb.LedgerCommand_HoldObligation]():       {exempt, exempt, guarded, guarded},
	reflect.TypeFor[*pb.LedgerCommand_ConfirmObligation]():    {exempt, exempt, guarded, exempt},
	reflect.TypeFor[*pb.LedgerCommand_UpdateSettings]():       {guarded, exempt, guarded, exempt},
	reflect.TypeFor[*pb.LedgerCommand_Transfer]():             {guarded, guarded, guarded, exempt},
	reflect.TypeFor[*pb.LedgerCommand_DecideWithdrawal]():     {exempt, guarded, guarded, exempt},
	reflect.TypeFor[*pb.LedgerCommand_PostTrade]():            {guarded, guarded, guarded, exempt},
	reflect.TypeFor[*pb.LedgerCommand_CancelTrade]():          {exempt, guarded, guarded, exempt},
	reflect.TypeFor[*pb.LedgerCommand_SetApprovalThreshold](): {exempt, exempt, guarded, exempt},
	// The lost data may include the binding.
	reflect.TypeFor[*pb.LedgerCommand_BindVault](): {guarded, exempt, guarded, exempt},
	// A restored ledger may look empty only because it has lost its deposits.
	reflect.TypeFor[*pb.LedgerCommand_Retire](): {exempt, guarded, exempt, exempt},
	// The approved write passes its own guards.
	reflect.TypeFor[*pb.LedgerCommand_DecideApproval](): unguarded,

	// These need the permission admin, whose holder can act as any member.
	reflect.TypeFor[*pb.LedgerCommand_ConfigureAccount](): unguarded,
	reflect.TypeFor[*pb.LedgerCommand_SetPaused]():        unguarded,
	reflect.TypeFor[*pb.LedgerCommand_RevokeToken]():      unguarded,
	reflect.TypeFor[*pb.LedgerCommand_Day]():              unguarded,
	reflect.TypeFor[*pb.LedgerCommand_Completion]():       unguarded,

	// These continue what a guard has admitted, or record what another group or a chain has decided.
	reflect.TypeFor[*pb.LedgerCommand_Lock]():            unguarded,
	reflect.TypeFor[*pb.LedgerCommand_Claim]():           unguarded,
	reflect.TypeFor[*pb.LedgerCommand_Abandon]():         unguarded,
	reflect.TypeFor[*pb.LedgerCommand_Relay]():           unguarded,
	reflect.TypeFor[*pb.LedgerCommand_ReleaseHeld]():     unguarded,
	reflect.TypeFor[*pb.LedgerCommand_ReleaseDue]():      unguarded,
	reflect.TypeFor[*pb.LedgerCommand_Retain]():          unguarded,
	reflect.TypeFor[*pb.LedgerCommand_RecordDigests]():   unguarded,
	reflect.TypeFor[*pb.LedgerCommand_RecordAnswers]():   unguarded,
	reflect.TypeFor[*pb.LedgerCommand_ConfirmRefusals](): unguarded,
	reflect.TypeFor[*pb.LedgerCommand_UpgradeMarkers]():  unguarded,
	reflect.TypeFor[*pb.LedgerCommand_Attest]():          unguarded,
	reflect.TypeFor[*pb.LedgerCommand_FenceVault]():      unguarded,
	reflect.TypeFor[*pb.LedgerCommand_LeaseJob]():        unguarded,
	reflect.TypeFor[*pb.LedgerCommand_HoldProvider]():    unguarded,
	reflect.TypeFor[*pb.LedgerCommand_ConfirmTrade]():    unguarded,
	reflect.TypeFor[*pb.LedgerCommand_NoteRetirement]():  unguarded,
	reflect.TypeFor[*pb.LedgerCommand_NoteMembers]():     unguarded,
	reflect.TypeFor[*pb.LedgerCommand_AnnounceLedger]():  unguarded,
	reflect.TypeFor[*pb.LedgerCommand_InheritControls](): unguarded,
}

func getGuards(command *pb.LedgerCommand) guardRow { return guardTable[reflect.TypeOf(command.Kind)] }

// checkGuards returns the rejection of a command whose ID is unused, or nil. It changes nothing.
func (l *Ledger) checkGuards(command *pb.LedgerCommand) *pb.LedgerResult {
	row, rejection := getGuards(command), l.checkFundingRules(command)
	if row.retirement == guarded {
		rejection = cmp.Or(rejection, l.checkNotRetired())
	}
	if row.recovery == guarded {
		rejection = cmp.Or(rejection, l.checkRecovery(command))
	}
	if row.urgency == guarded && l.version >= machine.VersionGuardTable {
		rejection = cmp.Or(rejection, l.checkUrgency(command))
	}
	return rejection
}

// checkRecovery makes a command wait after a restore or an accepted loss, unless the recovery needs it.
func (l *Ledger) checkRecovery(command *pb.LedgerCommand) *pb.LedgerResult {
	switch kind := command.Kind.(type) {
	case *pb.LedgerCommand_Transfer:
		return l.checkTransferAllowed(kind.Transfer)
	case *pb.LedgerCommand_PayObligation:
		return l.checkDebtPaymentAllowed(kind.PayObligation.Debtor)
	case *pb.LedgerCommand_DecideWithdrawal:
		return l.checkDecisionAllowed(kind.DecideWithdrawal)
	}
	return cmp.Or(l.checkPaymentsAllowed(), l.checkCompleted(""))
}

func (l *Ledger) checkUrgency(command *pb.LedgerCommand) *pb.LedgerResult {
	amendment, hold := command.GetAmend(), command.GetHoldObligation()
	if !amendment.GetLacksFundsPermission() && !hold.GetLacksFundsPermission() {
		return nil
	}
	id := cmp.Or(amendment.GetId(), hold.GetId())
	if l.isUrgentDebt(cmp.Or(amendment.GetDebtor(), hold.GetDebtor()), id) {
		return newRejection(pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
			"id=%q is urgent, so the ledger pays it at once, and its amendment or release needs the permission funds", id)
	}
	return nil
}

// getAttachedResult returns the result of a command whose ID is unused, and to which rejection is attached. A gateway's
// rejection may rest on lost data, so it is not final before the ledger resumes.
func (l *Ledger) getAttachedResult(rejection *pb.Error) *pb.LedgerResult {
	if l.isApprovalStep(rejection) {
		return &pb.LedgerResult{Error: rejection}
	}
	return cmp.Or(l.checkPaymentsAllowed(), &pb.LedgerResult{Error: rejection})
}

// isApprovalStep reports whether an attached rejection stores a write for its approval or refuses that. Neither moves money.
func (l *Ledger) isApprovalStep(rejection *pb.Error) bool {
	if l.version < machine.VersionGuardTable {
		return rejection == errApprovalNeeded && l.isOperatorRecoveringPayouts()
	}
	return rejection == errApprovalNeeded || rejection.GetCode() == pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED
}
