package cluster

import (
	"cmp"
	"fmt"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A rejected write often needs the funds of an undone cycle, so the ledger is resumed before the next run. If it keeps
// a cancellation, an amendment or a hold from being sent, the finder would then net the debt. So that debt is held in
// the debtor's name, until a run applies the write. The hold's ID names the line, and tells it from a member's hold.

// ledgerCopy runs commands and queries on a copy of a ledger.
type ledgerCopy struct {
	execute      func(*pb.LedgerCommand) (*pb.LedgerResult, error)
	executeQuery func(*pb.LedgerQuery) (*pb.LedgerQueryResult, *pb.Error)
}

// findObligation returns nil for an unknown obligation.
func (c ledgerCopy) findObligation(key obligationKey) (*pb.Obligation, error) {
	keys := &pb.ObligationKeysQuery{Keys: []*pb.ObligationKey{{Debtor: key.debtor, Id: key.id}}}
	result, err := c.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_ObligationKeys{ObligationKeys: keys}})
	if err != nil {
		return nil, err
	}
	return cmp.Or(result.Obligations...), nil
}

// canRestrictNetting reports whether command can keep a cycle from paying its obligation, or a part of it.
func canRestrictNetting(command *pb.LedgerCommand) bool {
	return command.GetCancelObligation() != nil || command.GetAmend() != nil || command.GetHoldObligation().GetHeld()
}

func (r *ledgerReapplication) buildHold(key obligationKey, lineNumber int, isHeld bool) *pb.LedgerCommand {
	return &pb.LedgerCommand{Kind: &pb.LedgerCommand_HoldObligation{HoldObligation: &pb.HoldObligationCommand{
		RequestId: fmt.Sprintf("reapply-%s-%d-%t", r.config.ClusterID, lineNumber, isHeld),
		Debtor:    key.debtor, Id: key.id, Party: key.debtor, Held: isHeld, Operator: reapplyActor.Subject,
	}}}
}

// updateHold follows the line of command with result. It plans the hold for a rejected write, or its release for an
// applied one, and applies that to state.
func (r *ledgerReapplication) updateHold(
	state ledgerCopy, lineNumber int, command *pb.LedgerCommand, result *pb.LedgerResult,
) error {
	key, isRejected := getObligationKey(command), result.Error != nil
	// The debtor's own hold replaces the planned one.
	isReplaced := command.GetHoldObligation().GetParty() == key.debtor
	if !canRestrictNetting(command) || !isRejected && (isReplaced || !result.Obligation.GetHeldByDebtor()) {
		return nil
	}
	present, err := state.findObligation(key)
	if err != nil || present.GetState() != pb.ObligationState_OBLIGATION_STATE_OPEN ||
		present.HeldByDebtor == isRejected {
		return err
	}
	if !isRejected {
		// The debt is held, so this changes nothing. It is a duplicate if an earlier run has placed that hold.
		if probe, err := state.execute(r.buildHold(key, lineNumber, true)); err != nil || !probe.Duplicate {
			return err
		}
	}
	change := r.buildHold(key, lineNumber, isRejected)
	changed, err := state.execute(change)
	if err == nil && changed.Error == nil && !changed.Duplicate {
		r.holdChanges[lineNumber] = change
	}
	return err
}
