package ledger

import (
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// dayActionBatchBase keeps the batch IDs of closes and schedules apart from those of the registry's other sources.
const dayActionBatchBase = 1 << 63

func (l *Ledger) addCloseAction(day *pb.LedgerDay) {
	if l.config.ID == 1 && day.Actor != nil {
		l.addDayAction(swap.DescribeClose(day), day.Actor)
	}
}

// addOperatorAction is addDayAction for the actor of the current batch.
func (l *Ledger) addOperatorAction(action *pb.OperatorAction) {
	role, tokenID := l.actor.GetToken()
	// The actor's strings alias the log entry.
	actor := &pb.Actor{Subject: strings.Clone(l.actor.Subject), TokenId: strings.Clone(tokenID), Role: role}
	l.addDayAction(action, actor)
}

// addDayAction commits action together with its command, so that no failure of a gateway or a shard separates them.
func (l *Ledger) addDayAction(action *pb.OperatorAction, actor *pb.Actor) {
	if l.version < machine.VersionDayActions {
		return
	}
	action.TimeMs, action.Actor = l.timeMS, actor
	state := l.replaceDayState()
	state.LastActionBatchId = max(state.LastActionBatchId, dayActionBatchBase) + 1
	batch := &pb.ActionBatch{BatchId: state.LastActionBatchId, Actions: []*pb.OperatorAction{action}}
	state.UnrecordedActions = append(slices.Clip(state.UnrecordedActions), batch)
}

func (l *Ledger) confirmDayActions(lastBatchID uint64) *pb.LedgerResult {
	state := l.replaceDayState()
	for len(state.UnrecordedActions) > 0 && state.UnrecordedActions[0].BatchId <= lastBatchID {
		state.UnrecordedActions = state.UnrecordedActions[1:]
	}
	return accepted
}
