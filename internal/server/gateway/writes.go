package gateway

import (
	"context"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/cervane/cervane/internal/replication/replica"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// PostObligation implements ClearingService.
func (g *Gateway) PostObligation(ctx context.Context, request *pb.PostObligationRequest) (*pb.WriteResult, error) {
	return g.executeWrite(ctx, &pb.Write{Kind: &pb.Write_Post{Post: request}})
}

// AmendObligation implements ClearingService.
func (g *Gateway) AmendObligation(ctx context.Context, request *pb.AmendObligationRequest) (*pb.WriteResult, error) {
	return g.executeWrite(ctx, &pb.Write{Kind: &pb.Write_Amend{Amend: request}})
}

// CancelObligation implements ClearingService.
func (g *Gateway) CancelObligation(ctx context.Context, request *pb.CancelObligationRequest) (*pb.WriteResult, error) {
	return g.executeWrite(ctx, &pb.Write{Kind: &pb.Write_Cancel{Cancel: request}})
}

// Transfer implements ClearingService.
func (g *Gateway) Transfer(ctx context.Context, request *pb.TransferRequest) (*pb.WriteResult, error) {
	return g.executeWrite(ctx, &pb.Write{Kind: &pb.Write_Transfer{Transfer: request}})
}

// Deposit implements ClearingService.
func (g *Gateway) Deposit(ctx context.Context, request *pb.FundsRequest) (*pb.WriteResult, error) {
	return g.executeWrite(ctx, &pb.Write{Kind: &pb.Write_Deposit{Deposit: request}})
}

// Withdraw implements ClearingService.
func (g *Gateway) Withdraw(ctx context.Context, request *pb.FundsRequest) (*pb.WriteResult, error) {
	return g.executeWrite(ctx, &pb.Write{Kind: &pb.Write_Withdraw{Withdraw: request}})
}

// PostObligations implements ClearingService.
func (g *Gateway) PostObligations(ctx context.Context, request *pb.PostObligationsRequest) (*pb.WriteBatchResponse, error) {
	writes := make([]*pb.Write, len(request.Obligations))
	for index, obligation := range request.Obligations {
		writes[index] = &pb.Write{Kind: &pb.Write_Post{Post: obligation}}
	}
	return g.executeBatch(ctx, "obligations", writes)
}

// WriteBatch implements ClearingService.
func (g *Gateway) WriteBatch(ctx context.Context, request *pb.WriteBatchRequest) (*pb.WriteBatchResponse, error) {
	return g.executeBatch(ctx, "writes", request.Writes)
}

// WriteStream implements ClearingService.
func (g *Gateway) WriteStream(ctx context.Context, stream *connect.BidiStream[pb.WriteBatchRequest, pb.WriteBatchResponse]) error {
	client, deferredWrites := getCaller(ctx), semaphore.NewWeighted(maxDeferredWrites)
	start := func(request *pb.WriteBatchRequest, firstIndex uint64, queue *resultQueue[*pb.WriteResult]) (int, *pb.Error) {
		if err := validateBatchSize("writes", len(request.Writes)); err != nil {
			return 0, err
		}
		quotaError := g.quotas.chargeItems(client.quota, len(request.Writes))
		plan := g.newWritePlan()
		for offset, write := range request.Writes {
			index, err := firstIndex+uint64(offset), quotaError
			if err == nil {
				err = plan.addWrite(client, index, write)
			}
			if err != nil {
				queue.addResults(&pb.WriteResult{Index: index, Error: err})
			}
		}
		plan.submitWrites(queue)
		plan.submitDeferredWrites(ctx, deferredWrites, queue)
		return len(request.Writes), nil
	}
	return serveItemStream(ctx, stream, start, func(results []*pb.WriteResult) *pb.WriteBatchResponse {
		return &pb.WriteBatchResponse{Results: results}
	})
}

func (g *Gateway) executeWrite(ctx context.Context, write *pb.Write) (*pb.WriteResult, error) {
	plan := g.newWritePlan()
	if err := plan.addWrite(getCaller(ctx), 0, write); err != nil {
		return nil, err
	}
	return getOnlyResult(plan.executeWrites(ctx, 1))
}

func (g *Gateway) executeBatch(ctx context.Context, field string, writes []*pb.Write) (*pb.WriteBatchResponse, error) {
	if err := validateBatchSize(field, len(writes)); err != nil {
		return nil, err
	}
	client, plan := getCaller(ctx), g.newWritePlan()
	plan.isOrdered = true
	if err := g.quotas.chargeItems(client.quota, len(writes)); err != nil {
		return nil, err
	}
	for index, write := range writes {
		if err := plan.addWrite(client, uint64(index), write); err != nil {
			return nil, addItemContext(err, field, index)
		}
	}
	results, err := plan.executeWrites(ctx, len(writes))
	if err != nil {
		return nil, err
	}
	return &pb.WriteBatchResponse{Results: results}, nil
}

// writePlan splits the writes of one message by ledger. Each part is one request,
// answered by itself, so a slow or dead ledger delays no other ledger's results.
type writePlan struct {
	gateway *Gateway
	// parts is indexed by ledger - 1.
	parts []writePart
	// deferred holds the writes that wait for the member registry.
	deferred []deferredWrite
	// isOrdered makes every write after a deferred one wait too.
	isOrdered bool
}

type writePart struct {
	commands []*pb.LedgerCommand
	// indexes holds each command's position in its batch or stream.
	indexes []uint64
}

func (g *Gateway) newWritePlan() *writePlan {
	return &writePlan{gateway: g, parts: make([]writePart, len(g.ledgers))}
}

func (p *writePlan) addWrite(client *caller, index uint64, write *pb.Write) *pb.Error {
	routed, err := p.gateway.routeWrite(client, write)
	if err != nil {
		return err
	}
	references := getMemberReferences(client, routed.command)
	if (p.isOrdered && len(p.deferred) > 0) || !p.gateway.members.cache.hasNames(references[0].name, references[1].name) {
		p.deferred = append(p.deferred, deferredWrite{routedCommand: routed, index: index, references: references})
	} else {
		p.addCommand(index, routed)
	}
	return nil
}

func (p *writePlan) addCommand(index uint64, routed routedCommand) {
	part := &p.parts[routed.ledger-1]
	part.commands, part.indexes = append(part.commands, routed.command), append(part.indexes, index)
}

// submitWrites sends the plan's writes, each of which later adds one result to queue.
func (p *writePlan) submitWrites(queue *resultQueue[*pb.WriteResult]) {
	metrics := p.gateway.metrics
	for ledgerIndex, part := range p.parts {
		if len(part.commands) == 0 {
			continue
		}
		indexes := part.indexes
		p.gateway.ledgers[ledgerIndex].submitCommands(part.commands, replica.PriorityNormal, func(response *pb.LedgerResponse) {
			storage, results := make([]pb.WriteResult, len(indexes)), make([]*pb.WriteResult, len(indexes))
			for offset, result := range response.Results {
				metrics.countWrite(result.Error)
				storage[offset] = pb.WriteResult{
					Index: indexes[offset], Error: result.Error, Duplicate: result.Duplicate,
					Obligation: result.Obligation, ObligationState: result.ObligationState, Account: result.Account,
					Cursor: response.Cursor, TimeMs: response.TimeMs,
				}
				results[offset] = &storage[offset]
			}
			queue.addResults(results...)
		})
	}
}

func (p *writePlan) executeWrites(ctx context.Context, writeCount int) ([]*pb.WriteResult, error) {
	queue := newResultQueue[*pb.WriteResult]()
	p.resolveDeferredWrites(ctx, queue)
	p.submitWrites(queue)
	return collectResults(ctx, queue, writeCount)
}
