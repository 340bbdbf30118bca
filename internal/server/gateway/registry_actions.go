package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxUnrecordedBatches bounds the memory while the registry is down. Further actions are only in the gateway's log.
const maxUnrecordedBatches = 10_000

// actionQueue holds the operators' actions on tokens, members and days that the registry has yet to confirm.
type actionQueue struct {
	mutex   sync.Mutex
	batches []*pb.ActionBatch
}

// describeOperator returns the actor of a call that needs an operator's token.
func describeOperator(ctx context.Context) *pb.Actor {
	claims := getCaller(ctx).claims
	return &pb.Actor{Subject: claims.Subject, TokenId: claims.TokenID, Role: pb.ActorRole_ACTOR_ROLE_OPERATOR}
}

// recordActions adds the caller and the time to actions, and stores them. If the registry does not answer, that is
// repeated later, because a token must be revocable during an outage.
func (g *Gateway) recordActions(ctx context.Context, actions ...*pb.OperatorAction) {
	if len(actions) == 0 {
		return
	}
	now, actor := time.Now(), describeOperator(ctx)
	for _, action := range actions {
		action.TimeMs, action.Actor = now.UnixMilli(), actor
	}
	g.actions.mutex.Lock()
	if len(g.actions.batches) < maxUnrecordedBatches {
		g.actions.batches = append(g.actions.batches,
			&pb.ActionBatch{BatchId: uint64(now.UnixNano()), Actions: actions})
	}
	g.actions.mutex.Unlock()
	g.flushActions(ctx)
}

// flushActions stops at the first batch that the registry does not confirm.
func (g *Gateway) flushActions(ctx context.Context) {
	g.actions.mutex.Lock()
	batches := slices.Clone(g.actions.batches)
	g.actions.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	for _, batch := range batches {
		command := &pb.RegistryCommand{Kind: &pb.RegistryCommand_RecordActions{RecordActions: batch}}
		if _, err := g.members.executeCommand(ctx, command); err != nil {
			return
		}
		g.actions.mutex.Lock()
		// A concurrent call may have removed it.
		if len(g.actions.batches) > 0 && g.actions.batches[0] == batch {
			g.actions.batches = slices.Delete(g.actions.batches, 0, 1)
		}
		g.actions.mutex.Unlock()
	}
}

// listNewMemberActions returns an ADD_MEMBER action for each of names that is not known to be a member.
func (g *Gateway) listNewMemberActions(names ...string) (actions []*pb.OperatorAction) {
	for _, name := range names {
		if !g.members.cache.hasNames(name) {
			actions = append(actions, &pb.OperatorAction{Kind: pb.ActionKind_ACTION_KIND_ADD_MEMBER, Participant: name})
		}
	}
	return actions
}

// newRegistryActionSource has group 0, which is no ledger.
func (g *Gateway) newRegistryActionSource(filter *pb.ListOperatorActionsRequest) pageSource[*pb.OperatorAction] {
	read := func(ctx context.Context, token []byte) ([]*pb.OperatorAction, []byte, *pb.Error) {
		query := &pb.OperatorActionsQuery{Filter: filter, PageToken: token}
		release, admissionError := g.members.host.limits.admitQuery(ctx, query)
		if admissionError != nil {
			return nil, nil, g.members.host.convertError(admissionError)
		}
		defer release()
		result, err := g.members.executeQuery(ctx, &pb.RegistryQuery{Kind: &pb.RegistryQuery_Actions{Actions: query}})
		return result.GetActions(), result.GetNextPageToken(), err
	}
	return pageSource[*pb.OperatorAction]{read: read}
}
