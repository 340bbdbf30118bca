package writes

import (
	"context"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/itemstream"
	"github.com/cervane/cervane/internal/server/gateway/members"
	"github.com/cervane/cervane/internal/server/gateway/quota"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// PostObligation implements ClearingService.
func (s *Service) PostObligation(ctx context.Context, request *pb.PostObligationRequest) (*pb.WriteResult, error) {
	return s.executeWrite(ctx, &pb.Write{Kind: &pb.Write_Post{Post: request}})
}

// AmendObligation implements ClearingService.
func (s *Service) AmendObligation(ctx context.Context, request *pb.AmendObligationRequest) (*pb.WriteResult, error) {
	return s.executeWrite(ctx, &pb.Write{Kind: &pb.Write_Amend{Amend: request}})
}

// CancelObligation implements ClearingService.
func (s *Service) CancelObligation(ctx context.Context, request *pb.CancelObligationRequest) (*pb.WriteResult, error) {
	return s.executeWrite(ctx, &pb.Write{Kind: &pb.Write_Cancel{Cancel: request}})
}

// Transfer implements ClearingService.
func (s *Service) Transfer(ctx context.Context, request *pb.TransferRequest) (*pb.WriteResult, error) {
	return s.executeWrite(ctx, &pb.Write{Kind: &pb.Write_Transfer{Transfer: request}})
}

// Deposit implements ClearingService.
func (s *Service) Deposit(ctx context.Context, request *pb.FundsRequest) (*pb.WriteResult, error) {
	return s.executeWrite(ctx, &pb.Write{Kind: &pb.Write_Deposit{Deposit: request}})
}

// Withdraw implements ClearingService.
func (s *Service) Withdraw(ctx context.Context, request *pb.FundsRequest) (*pb.WriteResult, error) {
	return s.executeWrite(ctx, &pb.Write{Kind: &pb.Write_Withdraw{Withdraw: request}})
}

// PostObligations implements ClearingService.
func (s *Service) PostObligations(
	ctx context.Context, request *pb.PostObligationsRequest,
) (*pb.WriteBatchResponse, error) {
	if request.ResolvesIds {
		return nil, pb.NewError(apierror.InvalidArgument, "resolves_ids is set, but only CheckObligations takes it")
	}
	writes := make([]*pb.Write, len(request.Obligations))
	// executeBatch refuses a longer batch without reading it.
	for index, obligation := range request.Obligations[:min(len(writes), contract.MaxBatchItems)] {
		writes[index] = &pb.Write{Kind: &pb.Write_Post{Post: obligation}}
	}
	return s.executeBatch(ctx, "obligations", writes)
}

// WriteBatch implements ClearingService.
func (s *Service) WriteBatch(ctx context.Context, request *pb.WriteBatchRequest) (response *pb.WriteBatchResponse, err error) {
	if refusal := useWrites(request, func(writes []*pb.Write) { response, err = s.executeBatch(ctx, "writes", writes) }); refusal != nil {
		return nil, refusal
	}
	return response, err
}

// WriteStream implements ClearingService.
func (s *Service) WriteStream(
	ctx context.Context, stream *connect.BidiStream[pb.WriteBatchRequest, pb.WriteBatchResponse],
) error {
	deferredWrites := semaphore.NewWeighted(maxDeferredWrites)
	start := func(
		request *pb.WriteBatchRequest, firstIndex uint64, gateError *pb.Error, queue *resultQueue,
	) (writeCount int, sizeError *pb.Error) {
		decodeError := useWrites(request, func(writes []*pb.Write) {
			if sizeError = apierror.ValidateBatchSize("writes", len(writes)); sizeError != nil {
				return
			}
			refusal := apierror.GetFirst(s.quotas.ChargeItems(quota.GetUsage(ctx), len(writes)), gateError)
			plan := s.newWritePlan(ctx)
			plan.setWrites(writes)
			for offset := range writes {
				index, err := firstIndex+uint64(offset), refusal
				if err == nil {
					err = plan.addWrite(index, offset)
				}
				if err != nil {
					queue.AddResults(wrapResult(&pb.WriteResult{Index: index, Error: err}))
				}
			}
			plan.submitWrites(queue)
			plan.submitDeferredWrites(ctx, deferredWrites, queue)
			writeCount = len(writes)
		})
		return writeCount, apierror.GetFirst(decodeError, sizeError)
	}
	return itemstream.ServeStream(ctx, stream, start, encodeResponse)
}

func (s *Service) executeWrite(ctx context.Context, write *pb.Write) (*pb.WriteResult, error) {
	plan := s.newWritePlan(ctx)
	plan.setWrites([]*pb.Write{write})
	if err := plan.addWrite(0, 0); err != nil {
		return nil, err
	}
	return itemstream.GetOnlyResult(plan.executeWrites(ctx, 1))
}

func (s *Service) executeBatch(ctx context.Context, field string, writes []*pb.Write) (*pb.WriteBatchResponse, error) {
	plan := s.newWritePlan(ctx)
	plan.isOrdered = true
	if err := s.admitBatch(ctx, field, len(writes)); err != nil {
		return nil, err
	}
	plan.setWrites(writes)
	for index := range writes {
		if err := plan.addWrite(uint64(index), index); err != nil {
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
func (s *Service) admitBatch(ctx context.Context, field string, itemCount int) *pb.Error {
	quotaError := s.quotas.ChargeItems(quota.GetUsage(ctx), min(itemCount, contract.MaxBatchItems))
	return apierror.GetFirst(apierror.ValidateBatchSize(field, itemCount), quotaError)
}

// writePlan splits the writes of one message by ledger. Each part is one request,
// answered by itself, so a slow or dead ledger delays no other ledger's results.
type writePlan struct {
	service *Service
	client  *access.Caller
	// usage is nil for an operator.
	usage *quota.Usage
	// writes is valid until the last call of addWrite.
	writes []*pb.Write
	// lookup has the result of members.Cache.SelectPostsOfMembers for writes[start:end].
	lookup struct {
		start, end int
		selected   uint64
	}
	// parts is indexed by ledger - 1.
	parts []writePart
	// deferred holds the writes that wait for the member registry, or for checkApprovals.
	deferred []deferredWrite
	// isOrdered makes every write after a deferred one wait too, and lets none overtake a retryable error.
	isOrdered bool
	// admitChanges is access.Session.AdmitChanges, which it calls only once.
	admitChanges func() *pb.Error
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
	postCount          int
	// expectedCount sizes the buffers.
	expectedCount int
}

func (s *Service) newWritePlan(ctx context.Context) *writePlan {
	plan := &writePlan{
		service: s, client: access.GetCaller(ctx), usage: quota.GetUsage(ctx),
		parts: make([]writePart, len(s.groups.Ledgers)),
	}
	plan.admitChanges = sync.OnceValue(func() *pb.Error { return plan.client.Session.AdmitChanges(ctx) })
	for index, ledger := range s.groups.Ledgers {
		plan.parts[index].revocationSequence = plan.client.Session.GetRevocationSequence(ledger.Number)
	}
	return plan
}

// setWrites precedes addWrite.
func (p *writePlan) setWrites(writes []*pb.Write) {
	p.writes = writes
	for _, write := range writes {
		if index := write.GetPost().GetLedger() - 1; index < uint32(len(p.parts)) {
			p.parts[index].expectedCount++
		}
	}
}

// addWrite adds p.writes[offset], whose result has index. The offsets of its calls ascend.
func (p *writePlan) addWrite(index uint64, offset int) *pb.Error {
	var routed routedCommand
	err := p.service.routeWrite(p.client, p.writes[offset], &routed)
	if err == nil {
		err = p.admitChanges()
	}
	if err != nil {
		return err
	}
	mayBeAdded := (!p.isOrdered || len(p.deferred) == 0) && !p.needsApprovalCheck(&routed)
	if mayBeAdded && len(p.writes) > 1 && p.isPostOfMembers(offset) {
		p.addCommand(index, &routed)
		return nil
	}
	// A deferred write must not retain its whole request.
	post := &routed.post
	post.Debtor, post.ID, post.Creditor = strings.Clone(post.Debtor), strings.Clone(post.ID), strings.Clone(post.Creditor)
	references := getMemberReferences(p.client, &routed)
	if mayBeAdded && p.service.members.Cache.HasNames(references[0].Name, references[1].Name) {
		p.addCommand(index, &routed)
	} else {
		p.deferred = append(p.deferred, deferredWrite{routedCommand: routed, index: index, references: references})
	}
	return nil
}

// isPostOfMembers reports whether p.writes[offset] is a post that names two cached members.
func (p *writePlan) isPostOfMembers(offset int) bool {
	if offset >= p.lookup.end {
		p.lookup.start, p.lookup.end = offset, min(offset+members.MaxSelectedWrites, len(p.writes))
		p.lookup.selected = p.service.members.Cache.SelectPostsOfMembers(p.writes[offset:p.lookup.end])
	}
	return p.lookup.selected>>(offset-p.lookup.start)&1 != 0
}

func (p *writePlan) addCommand(index uint64, routed *routedCommand) {
	const usualPostBytes = 64
	part := &p.parts[routed.ledger-1]
	if part.batch == nil {
		header := wire.BatchHeader{
			IsOrdered: p.isOrdered, IsDelegated: p.client.IsDelegated(), RevocationSequence: part.revocationSequence,
		}
		buffer := make([]byte, usualPostBytes*(part.expectedCount+2))
		part.batch = wire.StartClientWrites(buffer, header, p.client.GetActor())
		part.indexes = make([]uint64, 0, part.expectedCount)
	}
	if p.usage != nil {
		part.idClasses = append(part.idClasses, classifyID(routed))
	}
	part.indexes = append(part.indexes, index)
	if routed.command == nil && routed.isIDResolved {
		post := routed.post.BuildMessage()
		post.IsIdResolved = true
		part.batch = wire.AppendLedgerCommand(part.batch, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Post{Post: post}})
		part.postCount++
	} else if routed.command == nil {
		part.batch = wire.AppendPost(part.batch, &routed.post)
		part.postCount++
	} else {
		part.batch = wire.AppendLedgerCommand(part.batch, routed.command)
		if transfer := routed.command.GetTransfer(); transfer.GetPayer() == swap.Issuer {
			part.deposits = append(part.deposits, transfer)
		}
	}
}

// submitWrites sends the plan's writes, each of which later adds one result to queue.
func (p *writePlan) submitWrites(queue *resultQueue) {
	metrics := p.service.metrics
	for ledgerIndex, part := range p.parts {
		indexes := part.indexes
		if len(indexes) == 0 {
			continue
		}
		ledger := p.service.groups.Ledgers[ledgerIndex]
		p.submitPart(ledger, part, func(response *pb.LedgerResponse) {
			results := make([]queuedResult, len(indexes))
			for offset, source := range response.Results {
				result := &results[offset]
				result.index, result.cursor, result.timeMS = indexes[offset], response.Cursor, response.TimeMs
				if source == groupclient.EmptyResult {
					continue
				}
				result.message = &pb.WriteResult{
					Index: result.index, Cursor: result.cursor, TimeMs: result.timeMS, Error: source.Error,
					Duplicate: source.Duplicate, Resent: source.Resent, Account: source.Account,
					Obligation: source.Obligation, ObligationState: source.ObligationState,
					Withdrawal: source.Withdrawal, Approval: source.Approval, Trade: source.Trade,
				}
				if source.Trade != nil && !source.Duplicate {
					p.service.SettleTrade(source.Trade, response.TimeMs)
				}
			}
			metrics.countWrites(results...)
			queue.AddResults(results...)
		})
	}
}

func (p *writePlan) executeWrites(ctx context.Context, writeCount int) ([]*pb.WriteResult, error) {
	queue := itemstream.NewQueue[queuedResult]()
	p.resolveDeferredWrites(ctx, queue)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	p.submitWrites(queue)
	results, err := itemstream.CollectResults(ctx, queue, writeCount)
	if err != nil {
		return nil, err
	}
	return buildMessages(results), nil
}

func classifyID(write *routedCommand) quota.IDClass {
	switch write.command.GetKind().(type) {
	case nil, *pb.LedgerCommand_Post, *pb.LedgerCommand_PayObligation, *pb.LedgerCommand_CancelObligation,
		*pb.LedgerCommand_ConfirmObligation, *pb.LedgerCommand_PostTrade, *pb.LedgerCommand_CancelTrade:
		return quota.IDClassDebt
	}
	return quota.IDClassRequest
}

// submitPart sends part to ledger. handle gets one result for each write.
func (p *writePlan) submitPart(ledger *groupclient.Ledger, part writePart, handle func(*pb.LedgerResponse)) {
	limiter, admittedAt := p.service.limiter, time.Now()
	if err := limiter.AdmitPostings(part.postCount); err != nil {
		handle(groupclient.NewFailedResponse(err, len(part.indexes)))
		return
	}
	settle := p.service.quotas.ChargeBatch(p.usage, part.batch, part.idClasses)
	shortageCause := p.service.groups.GetShortageCause(ledger.Number)
	if shortageCause.Description != "" {
		wire.MarkShortage(part.batch, shortageCause.IsFuture)
	}
	ledger.SubmitBatch(part.batch, len(part.indexes), replica.PriorityNormal, func(response *pb.LedgerResponse) {
		settle(response.Results)
		if shortageCause.Description != "" {
			explainShortage(response.Results, shortageCause.Description)
		}
		if part.postCount > 0 && response.Results[0] == groupclient.EmptyResult {
			limiter.ObserveConfirmation(ledger.Number, response.Cursor, admittedAt)
		}
		handle(response)
	})
}

// explainShortage adds cause, which the ledger does not know, to each OVERLOADED in results.
func explainShortage(results []*pb.LedgerResult, cause string) {
	for index, result := range results {
		if result.Error.GetCode() == apierror.Overloaded {
			results[index] = &pb.LedgerResult{Error: pb.NewError(apierror.Overloaded, "%s: %s", cause, result.Error.Message)}
		}
	}
}

// PayObligation implements ClearingService.
func (s *Service) PayObligation(ctx context.Context, request *pb.PayObligationRequest) (*pb.WriteResult, error) {
	return s.executeWrite(ctx, &pb.Write{Kind: &pb.Write_Pay{Pay: request}})
}

// HoldObligation implements ClearingService.
func (s *Service) HoldObligation(ctx context.Context, request *pb.HoldObligationRequest) (*pb.WriteResult, error) {
	return s.executeWrite(ctx, &pb.Write{Kind: &pb.Write_Hold{Hold: request}})
}

// countWrites counts results by their error code.
func (m *writeMetrics) countWrites(results ...queuedResult) {
	acceptedCount := len(results)
	for _, result := range results {
		if err := result.message.GetError(); err != nil {
			m.writes.WithLabelValues(apierror.FormatCode(err)).Inc()
			acceptedCount--
		}
	}
	m.acceptedWrites.Add(float64(acceptedCount))
}
