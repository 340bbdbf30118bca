package gateway

import (
	"context"
	"sync"

	"github.com/cespare/xxhash/v2"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxFlushedBatches keeps a command below 2 MB.
const maxFlushedBatches = 2000

// actionQueue holds the operators' actions that the registry has yet to confirm.
type actionQueue struct {
	mutex   sync.Mutex
	batches []*pb.ActionBatch
}

func (q *actionQueue) addBatch(batch *pb.ActionBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.batches = append(q.batches, batch)
}

// buildRevocationBatch gives the same result on every gateway, so the registry lists the action once.
func buildRevocationBatch(revocation *pb.RevokedToken) *pb.ActionBatch {
	return &pb.ActionBatch{
		BatchId: xxhash.Sum64String(revocation.TokenId), Actions: []*pb.OperatorAction{revocation.Action},
	}
}

// sendActions is idempotent.
func (g *Gateway) sendActions(ctx context.Context, batches ...*pb.ActionBatch) *pb.Error {
	ctx, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	kind := &pb.RegistryCommand_RecordActionBatches{RecordActionBatches: &pb.ActionBatches{Batches: batches}}
	_, err := g.members.executeCommand(ctx, &pb.RegistryCommand{Kind: kind})
	return err
}

// flushActions sends the queued actions, and queues those again that the registry does not confirm.
func (g *Gateway) flushActions(ctx context.Context) {
	g.actions.mutex.Lock()
	batches := g.actions.batches
	g.actions.batches = nil
	g.actions.mutex.Unlock()
	for len(batches) > 0 {
		count := min(len(batches), maxFlushedBatches)
		if g.sendActions(ctx, batches[:count]...) != nil {
			break
		}
		batches = batches[count:]
	}
	g.actions.mutex.Lock()
	defer g.actions.mutex.Unlock()
	g.actions.batches = append(g.actions.batches, batches...)
}

// newRegistryActionSource has group 0, which is no ledger.
func (g *Gateway) newRegistryActionSource(filter *pb.ListOperatorActionsRequest) pageSource[*pb.OperatorAction] {
	read := func(ctx context.Context, token []byte) ([]*pb.OperatorAction, []byte, *pb.Error) {
		query := &pb.OperatorActionsQuery{Filter: filter, PageToken: token}
		release, admissionError := g.members.host.Limits.AdmitQuery(ctx, query)
		if admissionError != nil {
			return nil, nil, g.members.host.ConvertError(admissionError)
		}
		defer release()
		result, err := g.members.executeQuery(ctx, &pb.RegistryQuery{Kind: &pb.RegistryQuery_Actions{Actions: query}})
		return result.GetActions(), result.GetNextPageToken(), err
	}
	return pageSource[*pb.OperatorAction]{read: read}
}
