package closing

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// arbiterShard decides the next close unless ledgers 1 and 2 both store the same proposal.
const arbiterShard = 1

// decideClose returns the close that follows proposal.PreviousDate, which may be another caller's. isNew is true if
// proposal was the first that the lead ledger has got.
//
// Ledger 1, ledger 2 and the arbiter each keep the first proposal for a previous date, and the arbiter gets only a
// proposal that one of the two ledgers has stored. So if the ledgers agree, the arbiter cannot differ from them.
// An accepted loss breaks both arguments, so the first close after one needs every group that may have kept a decision.
func (c *Calendar) decideClose(
	ctx context.Context, environment Environment, proposal *pb.CloseProposal,
) (decided *pb.CloseProposal, isNew bool, err *pb.Error) {
	stored, isNew, err := proposeClose(ctx, environment, c.leadLedger, proposal)
	if err != nil || stored.isDecided || stored.LedgerCount < pb.StandbyLedger {
		return stored.CloseProposal, isNew, err
	}
	hasBothLedgers := false
	if c.leadLedger != pb.StandbyLedger && len(c.States) >= pb.StandbyLedger && c.isReachable(pb.StandbyLedger) {
		// After an error, the arbiter decides.
		second, _, err := proposeClose(ctx, environment, pb.StandbyLedger, stored.CloseProposal)
		isAgreed := err == nil && proto.Equal(second.CloseProposal, stored.CloseProposal)
		if err == nil && second.isDecided || isAgreed && !c.followsLastCutOff(c.lossTimeMS) {
			return second.CloseProposal, isNew, nil
		}
		if hasBothLedgers = err == nil; isAgreed {
			decided, err = findEarlierDecision(ctx, environment, stored.CloseProposal)
			return decided, isNew && proto.Equal(decided, stored.CloseProposal), err
		}
	}
	decided, err = c.arbitrateClose(ctx, environment, stored.CloseProposal, hasBothLedgers)
	return decided, isNew && proto.Equal(decided, stored.CloseProposal), err
}

// followsLastCutOff reports whether a group with lossTimeMS may have lost its part in the decision on the next close.
func (c *Calendar) followsLastCutOff(lossTimeMS int64) bool {
	for _, state := range c.States {
		if day := state.FindDay(c.getLastDate()); day.GetCutOffAtMs() != 0 && day.CutOffAtMs < lossTimeMS {
			return true
		}
	}
	return c.getLastDate() == 0 && swap.HasAcceptedLoss(swap.LedgerView{TimeMS: c.timeMS, LossAcceptedBeforeMS: lossTimeMS})
}

// findEarlierDecision returns agreed, unless the arbiter has decided on a proposal that a ledger has lost since.
func findEarlierDecision(ctx context.Context, environment Environment, agreed *pb.CloseProposal) (*pb.CloseProposal, *pb.Error) {
	status, err := readArbiter(ctx, environment)
	if err != nil {
		return nil, newLossError(agreed)
	}
	if decided := status.GetCloseProposal(); decided != nil && decided.PreviousDate == agreed.PreviousDate {
		return decided, nil
	}
	return agreed, nil
}

func newLossError(proposal *pb.CloseProposal) *pb.Error {
	return newUnavailableError("the close of date=%s is the first since an accepted loss, so it needs ledgers 1 and 2 and shard 1",
		swap.FormatDate(proposal.Date))
}

// storedProposal isDecided if the ledger has begun its day. A ledger of version 6 does that with every proposal.
type storedProposal struct {
	*pb.CloseProposal
	isDecided bool
}

func proposeClose(
	ctx context.Context, environment Environment, ledger uint32, proposal *pb.CloseProposal,
) (stored storedProposal, isNew bool, err *pb.Error) {
	command := buildBeginCommand(proposal)
	command.GetDay().ProposedAfterDate = &proposal.PreviousDate
	result, err := environment.ExecuteOnLedger(ctx, ledger, command)
	if err != nil {
		return stored, false, err
	}
	if day := result.GetDay().GetDay(); day != nil {
		return storedProposal{pb.NewCloseProposal(proposal.PreviousDate, day), true}, !result.Duplicate, nil
	}
	return storedProposal{CloseProposal: result.GetDay().GetProposal()}, !result.Duplicate, nil
}

func (c *Calendar) arbitrateClose(
	ctx context.Context, environment Environment, proposal *pb.CloseProposal, hasBothLedgers bool,
) (*pb.CloseProposal, *pb.Error) {
	status, err := readArbiter(ctx, environment)
	if !hasBothLedgers && c.followsLastCutOff(max(c.lossTimeMS, status.GetLossAcceptedBeforeMs())) {
		return nil, newLossError(proposal)
	}
	// A later business date proves a cut-off after PreviousDate, whose proposal the lead ledger may have lost.
	if err == nil && status.GetBusinessDate() <= proposal.PreviousDate+1 {
		if err = environment.ExecuteOnShard(ctx, arbiterShard, &pb.CoordinatorRequest{CloseProposal: proposal}); err == nil {
			status, err = readArbiter(ctx, environment)
		}
	}
	if err != nil {
		return nil, newUnavailableError("the close of date=%s needs two of ledger 1, ledger 2 and shard 1: %s",
			swap.FormatDate(proposal.Date), err.Message)
	}
	if decided := status.GetCloseProposal(); decided != nil && decided.PreviousDate == proposal.PreviousDate {
		return decided, nil
	}
	return nil, newUnavailableError("shard 1 has no decision on date=%s, so its close needs ledgers 1 and 2",
		swap.FormatDate(proposal.Date))
}

func readArbiter(ctx context.Context, environment Environment) (*pb.ShardDayStatus, *pb.Error) {
	query := &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_UndecidedUntilDate{}}
	result, err := environment.QueryShard(ctx, arbiterShard, query)
	return result.GetDay(), err
}

func buildBeginCommand(proposal *pb.CloseProposal) *pb.LedgerCommand {
	command := pb.NewAdvanceCommand(&pb.LedgerDay{
		Date: proposal.Date, Phase: pb.DayBegun, PayDue: proposal.PayDue, Actor: proposal.Actor, LedgerCount: proposal.LedgerCount,
	})
	command.GetDay().StoresAction = true
	return command
}

// beginProposedClose returns the first ledger's record of the day that follows proposal.PreviousDate.
func (c *Calendar) beginProposedClose(
	ctx context.Context, environment Environment, proposal *pb.CloseProposal,
) (day *pb.LedgerDay, isNew bool, err *pb.Error) {
	decided, isNew, err := c.decideClose(ctx, environment, proposal)
	if err != nil {
		return nil, false, err
	}
	result, err := environment.ExecuteOnLedger(ctx, c.findFirstLedger(decided.Date, decided.LedgerCount), buildBeginCommand(decided))
	if err != nil {
		// Any Closer continues from the stored proposal, so no error may say that the call had no effect.
		return nil, false, newUnavailableError("the close of date=%s is decided, and has yet to begin: %v", swap.FormatDate(decided.Date), err)
	}
	return result.GetDay().GetDay(), isNew, nil
}

// findPendingProposal returns a proposal whose caller has not begun a day, or nil.
func (c *Calendar) findPendingProposal() *pb.CloseProposal {
	for _, state := range c.States {
		if proposal := state.GetCloseProposal(); proposal != nil && proposal.PreviousDate == c.getLastDate() {
			return proposal
		}
	}
	return nil
}
