package gateway

import (
	"context"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/quota"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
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
func (g *Gateway) PostObligations(
	ctx context.Context, request *pb.PostObligationsRequest,
) (*pb.WriteBatchResponse, error) {
	writes := make([]*pb.Write, len(request.Obligations))
	// executeBatch refuses a longer batch without reading it.
	for index, obligation := range request.Obligations[:min(len(writes), contract.MaxBatchItems)] {
		writes[index] = &pb.Write{Kind: &pb.Write_Post{Post: obligation}}
	}
	return g.executeBatch(ctx, "obligations", writes)
}

// WriteBatch implements ClearingService.
func (g *Gateway) WriteBatch(ctx context.Context, request *pb.WriteBatchRequest) (*pb.WriteBatchResponse, error) {
	return g.executeBatch(ctx, "writes", request.Writes)
}

// WriteStream implements ClearingService.
func (g *Gateway) WriteStream(
	ctx context.Context, stream *connect.BidiStream[pb.WriteBatchRequest, pb.WriteBatchResponse],
) error {
	deferredWrites := semaphore.NewWeighted(maxDeferredWrites)
	start := func(
		request *pb.WriteBatchRequest, firstIndex uint64, gateError *pb.Error, queue *resultQueue[*pb.WriteResult],
	) (int, *pb.Error) {
		if err := apierror.ValidateBatchSize("writes", len(request.Writes)); err != nil {
			return 0, err
		}
		refusal := apierror.GetFirst(g.quotas.ChargeItems(quota.GetUsage(ctx), len(request.Writes)), gateError)
		plan := g.newWritePlan(ctx)
		plan.prepareWrites(request.Writes)
		for offset, write := range request.Writes {
			index, err := firstIndex+uint64(offset), refusal
			if err == nil {
				err = plan.addWrite(index, write)
			}
			if err != nil {
				queue.addResults(&pb.WriteResult{Index: index, Error: err})
			}
		}
		plan.submitWrites(queue)
		plan.submitDeferredWrites(ctx, deferredWrites, queue)
		return len(request.Writes), nil
	}
	return serveItemStream(ctx, stream, g.tokens, start, func(results []*pb.WriteResult) *pb.WriteBatchResponse {
		return &pb.WriteBatchResponse{Results: results}
	})
}

func (g *Gateway) executeWrite(ctx context.Context, write *pb.Write) (*pb.WriteResult, error) {
	plan := g.newWritePlan(ctx)
	if err := plan.addWrite(0, write); err != nil {
		return nil, err
	}
	return getOnlyResult(plan.executeWrites(ctx, 1))
}

func (g *Gateway) executeBatch(ctx context.Context, field string, writes []*pb.Write) (*pb.WriteBatchResponse, error) {
	plan := g.newWritePlan(ctx)
	plan.isOrdered = true
	if err := g.admitBatch(ctx, field, len(writes)); err != nil {
		return nil, err
	}
	plan.prepareWrites(writes)
	for index, write := range writes {
		if err := plan.addWrite(uint64(index), write); err != nil {
			return nil, apierror.AddItemContext(err, field, index)
		}
	}
	results, err := plan.executeWrites(ctx, len(writes))
	if err != nil {
		return nil, err
	}
	return &pb.WriteBatchResponse{Results: results}, nil
}

// admitBatch charges a batch to the rate limit, also one that is too large, which has cost as much to decode.
func (g *Gateway) admitBatch(ctx context.Context, field string, itemCount int) *pb.Error {
	quotaError := g.quotas.ChargeItems(quota.GetUsage(ctx), min(itemCount, contract.MaxBatchItems))
	return apierror.GetFirst(apierror.ValidateBatchSize(field, itemCount), quotaError)
}

// writePlan splits the writes of one message by ledger. Each part is one request,
// answered by itself, so a slow or dead ledger delays no other ledger's results.
type writePlan struct {
	gateway *Gateway
	client  *access.Caller
	// usage is nil for an operator.
	usage *quota.Usage
	// parts is indexed by ledger - 1.
	parts []writePart
	// deferred holds the writes that wait for the member registry.
	deferred []deferredWrite
	// isOrdered makes every write after a deferred one wait too, and lets none overtake a retryable error.
	isOrdered bool
}

type writePart struct {
	// batch is a batch of writes, or empty.
	batch []byte
	// indexes holds each write's position in its message or stream.
	indexes []uint64
	// idClasses holds each write's class, unless the client has no quota.
	idClasses []quota.IDClass
	// deposits holds the deposits that have been added to the batch of the same message.
	deposits []*pb.TransferCommand
	// revocationSequence is wire.BatchHeader.RevocationSequence.
	revocationSequence uint64
	// expectedCount sizes the buffers.
	expectedCount int
}

func (g *Gateway) newWritePlan(ctx context.Context) *writePlan {
	plan := &writePlan{gateway: g, client: access.GetCaller(ctx), usage: quota.GetUsage(ctx), parts: make([]writePart, len(g.groups.Ledgers))}
	for index, ledger := range g.groups.Ledgers {
		plan.parts[index].revocationSequence = g.tokens.ledgers[ledger.Number-1].revocationSequence.Load()
	}
	return plan
}

// prepareWrites makes adding the posts among writes cheaper. It changes no result.
func (p *writePlan) prepareWrites(writes []*pb.Write) {
	const prefetchBatchSize = 64
	var prefetcher compact.Prefetcher
	for batch := range slices.Chunk(writes, prefetchBatchSize) {
		p.gateway.members.cache.prefetchPosts(&prefetcher, batch)
		for _, write := range batch {
			if index := write.GetPost().GetLedger() - 1; index < uint32(len(p.parts)) {
				p.parts[index].expectedCount++
			}
		}
	}
}

func (p *writePlan) addWrite(index uint64, write *pb.Write) *pb.Error {
	routed, err := p.gateway.routeWrite(p.client, write)
	if err != nil {
		return err
	}
	references := getMemberReferences(p.client, &routed)
	if (p.isOrdered && len(p.deferred) > 0) ||
		!p.gateway.members.cache.hasNames(references[0].name, references[1].name) {
		p.deferred = append(p.deferred, deferredWrite{routedCommand: routed, index: index, references: references})
	} else {
		p.addCommand(index, &routed)
	}
	return nil
}

func (p *writePlan) addCommand(index uint64, routed *routedCommand) {
	const usualPostBytes = 64
	part := &p.parts[routed.ledger-1]
	if part.batch == nil {
		header := wire.BatchHeader{IsOrdered: p.isOrdered, RevocationSequence: part.revocationSequence}
		buffer := make([]byte, usualPostBytes*(part.expectedCount+2))
		part.batch = wire.StartClientWrites(buffer, header, p.client.GetActor())
		part.indexes = make([]uint64, 0, part.expectedCount)
	}
	if p.usage != nil {
		part.idClasses = append(part.idClasses, classifyID(routed))
	}
	part.indexes = append(part.indexes, index)
	if routed.command == nil {
		part.batch = wire.AppendPost(part.batch, &routed.post)
	} else {
		part.batch = wire.AppendLedgerCommand(part.batch, routed.command)
		if transfer := routed.command.GetTransfer(); transfer.GetPayer() == swap.Issuer {
			part.deposits = append(part.deposits, transfer)
		}
	}
}

// submitWrites sends the plan's writes, each of which later adds one result to queue.
func (p *writePlan) submitWrites(queue *resultQueue[*pb.WriteResult]) {
	metrics := p.gateway.metrics
	for ledgerIndex, part := range p.parts {
		indexes := part.indexes
		if len(indexes) == 0 {
			continue
		}
		ledger := p.gateway.groups.Ledgers[ledgerIndex]
		p.submitPart(ledger, part, func(response *pb.LedgerResponse) {
			storage, results := make([]pb.WriteResult, len(indexes)), make([]*pb.WriteResult, len(indexes))
			for offset, source := range response.Results {
				result := &storage[offset]
				result.Index, result.Cursor, result.TimeMs = indexes[offset], response.Cursor, response.TimeMs
				results[offset] = result
				if source != groupclient.EmptyResult {
					result.Error, result.Duplicate, result.Account = source.Error, source.Duplicate, source.Account
					result.Obligation, result.ObligationState = source.Obligation, source.ObligationState
					result.Resent = source.Resent
				}
			}
			metrics.countWrites(results...)
			queue.addResults(results...)
		})
	}
}

func (p *writePlan) executeWrites(ctx context.Context, writeCount int) ([]*pb.WriteResult, error) {
	queue := newResultQueue[*pb.WriteResult]()
	p.resolveDeferredWrites(ctx, queue)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	p.submitWrites(queue)
	return collectResults(ctx, queue, writeCount)
}

func classifyID(write *routedCommand) quota.IDClass {
	switch write.command.GetKind().(type) {
	case nil, *pb.LedgerCommand_Post, *pb.LedgerCommand_PayObligation, *pb.LedgerCommand_CancelObligation:
		return quota.IDClassDebt
	}
	return quota.IDClassRequest
}

// submitPart sends part to ledger. handle gets one result for each write.
func (p *writePlan) submitPart(ledger *groupclient.Ledger, part writePart, handle func(*pb.LedgerResponse)) {
	settle := p.gateway.quotas.ChargeBatch(p.usage, part.batch, part.idClasses)
	ledger.SubmitBatch(part.batch, len(part.indexes), replica.PriorityNormal, func(response *pb.LedgerResponse) {
		settle(response.Results)
		handle(response)
	})
}
