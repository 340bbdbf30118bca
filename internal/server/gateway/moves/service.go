// Package moves serves the moves of cash between the ledgers of one currency, and makes the automatic ones.
package moves

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/actions"
	"github.com/cervane/cervane/internal/server/gateway/cycles"
	"github.com/cervane/cervane/internal/server/gateway/joblease"
	"github.com/cervane/cervane/internal/server/gateway/members"
	"github.com/cervane/cervane/internal/server/gateway/quota"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	"github.com/cervane/cervane/internal/settlement/moves"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Service implements MoveFunds and GetLiquidity of ClearingService.
type Service struct {
	// name is that of the gateway.
	name    string
	groups  *groupclient.Cluster
	cycles  *cycles.Service
	members *members.Directory
	actions *actions.Service
	quotas  *quota.Table
	logger  *slog.Logger

	jobReader joblease.Reader
	// closeMovers is keyed by currency.
	closeMovers map[string]*closeMover

	outcomes  *prometheus.CounterVec
	available *prometheus.GaugeVec
}

// NewService returns a service that makes no automatic move until MoveFundsPeriodically or MoveFundsForClose is called.
func NewService(
	name string, groups *groupclient.Cluster, cycleService *cycles.Service, directory *members.Directory,
	actionService *actions.Service, quotas *quota.Table, logger *slog.Logger, registerer prometheus.Registerer,
) *Service {
	factory := promauto.With(registerer)
	return &Service{
		name: name, groups: groups, cycles: cycleService, members: directory, actions: actionService, quotas: quotas, logger: logger,
		closeMovers: map[string]*closeMover{},
		outcomes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "moves_total", Help: "Swaps that move cash, by cause (request, automatic or close) and outcome.",
		}, []string{"cause", "status"}),
		available: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "provider_available", Help: "What the providers can still pay on a ledger, in minor units.",
		}, []string{"ledger"}),
	}
}

func (s *Service) countOutcome(cause string, cycle *pb.Cycle) {
	s.outcomes.WithLabelValues(cause, strings.TrimPrefix(cycle.GetStatus().String(), "CYCLE_STATUS_")).Inc()
}

// MoveFunds implements ClearingService.
func (s *Service) MoveFunds(ctx context.Context, request *pb.MoveFundsRequest) (*pb.Cycle, error) {
	if err := s.validateRequest(access.GetCaller(ctx), request); err != nil {
		return nil, err
	}
	if err := access.GetCaller(ctx).Session.AdmitChanges(ctx); err != nil {
		return nil, err
	}
	digest := sha256.Sum256([]byte(request.Participant + "\x00" + request.RequestId))
	id := fmt.Sprintf("%s%x", swap.MovePrefix, digest[:16])
	// Any other request with this ID may have a refusal of its own, which only a submission finds.
	cycle, _ := s.cycles.FindCycle(ctx, id)
	if matchesRequest(cycle, request) {
		cycle.Duplicate = new(true)
	} else {
		var err *pb.Error
		if cycle, err = s.startRequestedMove(ctx, id, request, cycle == nil); err != nil {
			return nil, err
		}
	}
	if cycle.Status == pb.CycleStatus_CYCLE_STATUS_PENDING {
		return nil, pb.NewError(apierror.Unavailable, "the move with request_id=%q is in flight as submission_id=%q", request.RequestId, id)
	}
	return cycle, nil
}

func (s *Service) validateRequest(client *access.Caller, request *pb.MoveFundsRequest) *pb.Error {
	err := client.ResolveOwner("participant", &request.Participant)
	err = apierror.GetFirst(err, swap.ValidateParticipant("participant", request.Participant),
		swap.ValidateAmount("amount", request.Amount), lookalike.ValidateNewID("request_id", request.RequestId),
		s.groups.CheckWritable(request.FromLedger), s.groups.CheckWritable(request.ToLedger))
	if err != nil {
		return err
	}
	switch from, to := s.groups.Ledgers[request.FromLedger-1], s.groups.Ledgers[request.ToLedger-1]; {
	case from == to:
		return pb.NewError(apierror.InvalidArgument, "from_ledger and to_ledger are both %d, expected two ledgers", from.Number)
	case from.Currency != to.Currency:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_CURRENCY_MISMATCH,
			"from_ledger=%d is in %s and to_ledger=%d in %s, expected one currency", from.Number, from.Currency, to.Number, to.Currency)
	}
	return s.groups.CheckCurrency(request.FromLedger, request.Currency)
}

// matchesRequest is false for a cycle that is nil, or of which no leg is known.
func matchesRequest(cycle *pb.Cycle, request *pb.MoveFundsRequest) bool {
	return swap.IsRequestedMove(cycle) && swap.MatchesSubmission(cycle, moves.BuildRequestedMove(request, "", ""))
}

// startRequestedMove takes isNew, which is false if a cycle is known to have submissionID.
func (s *Service) startRequestedMove(ctx context.Context, submissionID string, request *pb.MoveFundsRequest, isNew bool) (*pb.Cycle, *pb.Error) {
	caller := access.GetCaller(ctx)
	if err := s.members.ResolveMember(ctx, members.Reference{Field: "participant", Name: request.Participant, MayRegister: !caller.IsOperator()}); err != nil {
		return nil, err
	}
	if isNew {
		if err := s.quotas.ChargeRequestID(quota.GetUsage(ctx)); err != nil {
			return nil, err
		}
	}
	provider, isHeld, err := s.selectProvider(ctx, submissionID, request)
	if err != nil {
		return nil, err
	}
	if isNew {
		s.recordOperatorAction(ctx, submissionID, request)
	}
	cycle, err := s.submitRequestedMove(ctx, submissionID, moves.BuildRequestedMove(request, provider, access.GetOperatorName(caller)))
	if s.countOutcome("request", cycle); isHeld && (cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED || cycle.GetDuplicate()) {
		// No leg may have ended the hold. After an error, it expires.
		releaseCtx, cancel := context.WithTimeout(ctx, groupclient.ProbeTimeout)
		defer cancel()
		s.holdProvider(releaseCtx, request.ToLedger, &pb.HoldProviderCommand{SubmissionId: submissionID})
	}
	if err.GetCode() != apierror.IDConflict {
		return cycle, err
	}
	// A shard of release 0.5.0 also reports a conflict for a repetition in flight with another provider.
	if cycle, _ = s.cycles.FindCycle(ctx, submissionID); matchesRequest(cycle, request) {
		cycle.Duplicate = new(true)
		return cycle, nil
	}
	return nil, pb.NewError(apierror.IDConflict, "participant=%q has used request_id=%q for another move", request.Participant, request.RequestId)
}

// recordOperatorAction precedes the submission, so that a gateway's crash leaves no move unlisted while the registry is up.
func (s *Service) recordOperatorAction(ctx context.Context, submissionID string, request *pb.MoveFundsRequest) {
	action := access.NewActionTemplate(ctx)
	if action == nil {
		return
	}
	action.Kind, action.Participant = pb.ActionKind_ACTION_KIND_MOVE, request.Participant
	action.Details = fmt.Sprintf("amount=%d from_ledger=%d to_ledger=%d submission_id=%s", request.Amount, request.FromLedger, request.ToLedger, submissionID)
	if batch := (&pb.ActionBatch{BatchId: xxhash.Sum64String(submissionID), Actions: []*pb.OperatorAction{action}}); s.actions.SendActions(ctx, batch) != nil {
		s.actions.AddBatch(batch)
	}
}

func (s *Service) submitRequestedMove(ctx context.Context, submissionID string, submission *pb.CycleSubmission) (*pb.Cycle, *pb.Error) {
	submission.SubmissionId = submissionID
	results := make(chan *pb.SubmitResult, 1)
	actor := access.DescribeOperator(ctx)
	actor.Role, _ = access.GetCaller(ctx).GetActor().GetToken()
	s.cycles.SubmitCashSwaps(actor, []*pb.CycleSubmission{submission}, func(result *pb.SubmitResult) { results <- result })
	select {
	case result := <-results:
		cycle := cycles.DecodeCycle(result)
		if cycle == nil {
			return nil, result.Error
		}
		if result.Duplicate {
			cycle.Duplicate, cycle.Resent = new(true), new(result.Resent)
		}
		cycles.RedactCycle(access.GetCaller(ctx), cycle)
		return cycle, nil
	case <-ctx.Done():
		return nil, pb.NewError(apierror.Unavailable, "the call has ended before submission_id=%q had an outcome", submissionID)
	}
}

// liquidityReader is groupclient.Ledger.ReadLiquidity, or a variant of it.
type liquidityReader func(ledger *groupclient.Ledger) (*pb.LedgerQueryResult, *pb.Error)

// readBook returns the answers of those of ledgers that give one, and an error or nil for each.
func readBook(ledgers []*groupclient.Ledger, readLiquidity liquidityReader) (book moves.Book, errs []*pb.Error) {
	type answer struct {
		result *pb.LedgerQueryResult
		err    *pb.Error
	}
	book = moves.Book{}
	for index, read := range concurrent.MapItems(ledgers, func(ledger *groupclient.Ledger) (read answer) {
		read.result, read.err = readLiquidity(ledger)
		return read
	}) {
		if errs = append(errs, read.err); read.err == nil {
			book[ledgers[index].Number] = read.result.Liquidity
		}
	}
	return book, errs
}

func buildSummaryQuery(uint32) *pb.LiquidityQuery { return &pb.LiquidityQuery{} }

// readSummaries is readBook for a client's call, without the positions.
func readSummaries(ctx context.Context, ledgers []*groupclient.Ledger) (moves.Book, []*pb.Error) {
	return readBook(ledgers, func(ledger *groupclient.Ledger) (*pb.LedgerQueryResult, *pb.Error) {
		return ledger.ReadLiquidity(ctx, buildSummaryQuery(ledger.Number))
	})
}

// readJobBook is readBook for the automatic moves, which do not wait again for a ledger that is down.
func (s *Service) readJobBook(
	ctx context.Context, ledgers []*groupclient.Ledger, buildQuery func(ledger uint32) *pb.LiquidityQuery,
) (moves.Book, []*pb.Error) {
	return readBook(ledgers, func(ledger *groupclient.Ledger) (*pb.LedgerQueryResult, *pb.Error) {
		return s.jobReader.ReadLiquidity(ctx, ledger, buildQuery(ledger.Number))
	})
}
