package ledger

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// These stand for the requests that are no pb.LedgerRequest, as arguments of isAllowed.
type (
	swapCommandBatch struct{}
	writeBatch       struct{}
)

// isAllowed is the only check of what a node may send to a ledger. kind is that of a pb.LedgerCommand, or a batch.
// The commands in a batch of writes are checked as a gateway's.
func (l *Ledger) isAllowed(caller machine.Role, kind any) bool {
	isGateway, isShard := caller == machine.RoleGateway, caller == machine.RoleCoordinator
	isFinder := caller == machine.RoleFinder
	switch kind := kind.(type) {
	case swapCommandBatch, *pb.LedgerCommand_Retain:
		return isShard
	case writeBatch:
		// The admin repeats the writes that a restore has undone.
		return isGateway || caller == machine.RoleAdmin && l.version >= machine.VersionAdminWrites
	case *pb.LedgerCommand_BindVault:
		return l.actor.IsOperator() && l.version >= machine.VersionVaults
	case *pb.LedgerCommand_FenceVault:
		return isGateway && l.version >= machine.VersionVaultFences
	case *pb.LedgerCommand_Attest:
		return isGateway && l.version >= machine.VersionVaults
	case *pb.LedgerCommand_DecideWithdrawal:
		return l.actor.IsOperator() && l.version >= machine.VersionPendingWithdrawals
	case *pb.LedgerCommand_DecideApproval, *pb.LedgerCommand_SetApprovalThreshold:
		return l.actor.IsOperator() && l.version >= machine.VersionApprovals
	case *pb.LedgerCommand_UpdateSettings:
		return isGateway && l.version >= machine.VersionAccountSettings
	case *pb.LedgerCommand_ConfirmObligation:
		return isGateway && l.version >= machine.VersionObligationExtensions
	case *pb.LedgerCommand_Lock:
		return isGateway || isShard
	case *pb.LedgerCommand_Claim:
		return isGateway && !kind.Claim.FollowUp || isShard
	case *pb.LedgerCommand_Relay, *pb.LedgerCommand_ReleaseHeld:
		return caller == machine.RoleSelf
	case *pb.LedgerCommand_ReleaseDue:
		return caller == machine.RoleSelf && l.version >= machine.VersionDeferredDebts
	case *pb.LedgerCommand_Abandon:
		// Without a first timeout, a command can mark only a cycle that this ledger has not seen.
		isUnseenFoundCycle := swaps.IsFinderID(kind.Abandon.SubmissionId) && kind.Abandon.FirstTimeoutMs == 0
		return isGateway || isShard && l.version >= machine.VersionLateRefusals ||
			isFinder && isUnseenFoundCycle && l.version >= machine.VersionFoundDeadlines
	case *pb.LedgerCommand_RecordDigests:
		return isGateway || isShard && l.version >= machine.VersionSubmissionDigests
	case *pb.LedgerCommand_RecordAnswers:
		// Before machine.VersionRefundRecords, a ledger ignores the refunds.
		recordsOutcomes := len(kind.RecordAnswers.Settlements) > 0 ||
			len(kind.RecordAnswers.Conflicts) > 0 && l.version >= machine.VersionConflictRecords ||
			len(kind.RecordAnswers.Refunds) > 0 && l.version >= machine.VersionRefundRecords
		return isGateway || isFinder && !recordsOutcomes && l.version >= machine.VersionAnswerTimes
	default:
		return isGateway
	}
}
