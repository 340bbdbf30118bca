package cluster

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A rejected write often needs the funds of an undone cycle, so the ledger is resumed before the next run. If it keeps
// a cancellation, an amendment or a hold from being sent, the finder would then net the debt. So that debt is held in
// the debtor's name, until a run applies the last such write. The ledger tells that hold from the debtor's own.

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

// restriction is the last write of a ledger's file that can keep a cycle from paying an obligation, or a part of it.
type restriction struct {
	requestID string
	// lineNumber is the write's. rejectedLine is the obligation's first rejected line up to it, or 0.
	lineNumber, rejectedLine int
}

// getRestrictionID returns the request ID of a client's cancellation, amendment or hold, and otherwise "".
func getRestrictionID(command *pb.LedgerCommand) string {
	if hold := command.GetHoldObligation(); hold.GetHeld() && command.Reapplication.GetAwaitedRequestId() == "" {
		return hold.RequestId
	}
	return cmp.Or(command.GetCancelObligation().GetRequestId(), command.GetAmend().GetRequestId())
}

// planHolds applies to state, and returns, the holds for the rejected restrictions and the releases for the others.
func (r *ledgerReapplication) planHolds(
	state ledgerCopy, restrictions map[obligationKey]restriction,
) (commands []*pb.LedgerCommand, err error) {
	compareLines := func(left, right obligationKey) int {
		return restrictions[left].lineNumber - restrictions[right].lineNumber
	}
	for _, key := range slices.SortedFunc(maps.Keys(restrictions), compareLines) {
		last := restrictions[key]
		isHeld := last.rejectedLine != 0
		present, err := state.findObligation(key)
		if err != nil {
			return nil, err
		}
		if present.GetState() != pb.ObligationState_OBLIGATION_STATE_OPEN || present.HeldByDebtor == isHeld {
			continue
		}
		holdID := ""
		if isHeld {
			// A hold that somebody has released is not placed again, until a further write of its debt applies.
			holdID = fmt.Sprintf("reapply-hold-%s-%d-%x", r.config.ClusterID, last.rejectedLine,
				xxhash.Sum64String(last.requestID))
		}
		command := buildHoldChange(key, holdID, last.requestID)
		result, err := state.execute(command)
		if err != nil {
			return nil, err
		}
		if result.Error == nil && !result.Duplicate && result.Obligation.HeldByDebtor == isHeld {
			commands = append(commands, command)
		}
	}
	return commands, nil
}

// buildHoldChange returns the debtor's hold for awaitedID, or its release if holdID is empty.
func buildHoldChange(key obligationKey, holdID, awaitedID string) *pb.LedgerCommand {
	hold := &pb.HoldObligationCommand{
		RequestId: cmp.Or(holdID, "reapply-"+rand.Text()), Debtor: key.debtor, Id: key.id, Party: key.debtor,
		Held: holdID != "", Operator: reapplyActor.Subject,
	}
	return &pb.LedgerCommand{
		Kind:          &pb.LedgerCommand_HoldObligation{HoldObligation: hold},
		Reapplication: &pb.Reapplication{AwaitedRequestId: awaitedID},
	}
}
