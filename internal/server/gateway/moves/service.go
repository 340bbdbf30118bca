// Package moves serves the moves of cash between the ledgers of one currency, and makes the automatic ones.
package moves

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/actions"
	"github.com/cervane/cervane/internal/server/gateway/cycles"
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
	digest := sha256.Sum256([]byte(request.Participant + "\x00" + request.RequestId))
	id := fmt.Sprintf("%s%x", swap.MovePrefix, digest[:16])
	// A repetition could choose another provider, which the shard would refuse as a reuse of the ID.
	cycle, _ := s.cycles.FindCycle(ctx, id)
	if cycle == nil {
		var err *pb.Error
		if cycle, err = s.startRequestedMove(ctx, id, request); cycle == nil {
			return nil, err
		}
	}
	if !matchesRequest(cycle, request) {
		return nil, newReuseError(request)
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

// matchesRequest takes a cycle of which some or all legs may be unknown.
func matchesRequest(cycle *pb.Cycle, request *pb.MoveFundsRequest) bool {
	return len(cycle.Legs) == 0 || cycle.Amount == request.Amount && !slices.ContainsFunc(cycle.Legs, func(leg *pb.Leg) bool {
		return leg.Payer == request.Participant && leg.Ledger != request.FromLedger ||
			leg.Payee == request.Participant && leg.Ledger != request.ToLedger
	})
}

func (s *Service) startRequestedMove(ctx context.Context, submissionID string, request *pb.MoveFundsRequest) (*pb.Cycle, *pb.Error) {
	member := members.Reference{Field: "participant", Name: request.Participant, MayRegister: !access.GetCaller(ctx).IsOperator()}
	if err := s.members.ResolveMember(ctx, member); err != nil {
		return nil, err
	}
	ledgers := []*groupclient.Ledger{s.groups.Ledgers[request.FromLedger-1], s.groups.Ledgers[request.ToLedger-1]}
	book, errs := readBook(ctx, ledgers, func(uint32) *pb.LiquidityQuery { return &pb.LiquidityQuery{} })
	if err := apierror.GetFirst(errs...); err != nil {
		return nil, err
	}
	if err := s.quotas.ChargeRequestID(quota.GetUsage(ctx)); err != nil {
		return nil, err
	}
	s.recordOperatorAction(ctx, submissionID, request)
	cycle, err := s.submitRequestedMove(ctx, submissionID, moves.PlanRequestedMove(book, request, access.GetOperatorName(access.GetCaller(ctx))))
	if s.countOutcome("request", cycle); err.GetCode() != apierror.IDConflict {
		return cycle, err
	}
	// A concurrent repetition may have chosen another provider.
	if cycle, err = s.cycles.FindCycle(ctx, submissionID); err.GetCode() == apierror.NotFound {
		return nil, newReuseError(request)
	}
	return cycle, err
}

func newReuseError(request *pb.MoveFundsRequest) *pb.Error {
	return pb.NewError(apierror.IDConflict, "participant=%q has used request_id=%q for another move", request.Participant, request.RequestId)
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
	s.cycles.SubmitCashSwaps(access.DescribeOperator(ctx), []*pb.CycleSubmission{submission}, func(result *pb.SubmitResult) { results <- result })
	select {
	case result := <-results:
		return cycles.DecodeCycle(result), result.Error
	case <-ctx.Done():
		return nil, pb.NewError(apierror.Unavailable, "the call has ended before submission_id=%q had an outcome", submissionID)
	}
}

// readBook returns the answers of those of ledgers that give one, and an error or nil for each.
func readBook(
	ctx context.Context, ledgers []*groupclient.Ledger, buildQuery func(ledger uint32) *pb.LiquidityQuery,
) (book moves.Book, errs []*pb.Error) {
	type answer struct {
		result *pb.LedgerQueryResult
		err    *pb.Error
	}
	book = moves.Book{}
	for index, read := range concurrent.MapItems(ledgers, func(ledger *groupclient.Ledger) (read answer) {
		read.result, read.err = ledger.ReadLiquidity(ctx, buildQuery(ledger.Number))
		return read
	}) {
		if errs = append(errs, read.err); read.err == nil {
			book[ledgers[index].Number] = read.result.Liquidity
		}
	}
	return book, errs
}

// GetLiquidity implements ClearingService.
func (s *Service) GetLiquidity(ctx context.Context, request *pb.GetLiquidityRequest) (*pb.GetLiquidityResponse, error) {
	ledgers, err := s.groups.SelectLedger(request.Ledger)
	if err != nil {
		return nil, err
	}
	readCtx, cancel := context.WithTimeout(ctx, groupclient.ProbeTimeout)
	defer cancel()
	book, errs := readBook(readCtx, ledgers, func(uint32) *pb.LiquidityQuery { return &pb.LiquidityQuery{} })
	response, client := &pb.GetLiquidityResponse{}, access.GetCaller(ctx)
	for index, ledger := range ledgers {
		if err := errs[index]; err.GetRetryable() {
			response.UnreachableLedgers = append(response.UnreachableLedgers, ledger.Number)
			continue
		} else if err != nil {
			return nil, err
		}
		described := describeLiquidity(ledger.Number, book[ledger.Number])
		described.Providers = slices.DeleteFunc(described.Providers,
			func(provider *pb.Provider) bool {
				isRemoved := s.members.Cache.HasRemoval(provider.Participant) && !s.members.Cache.HasNames(provider.Participant)
				return isRemoved || !client.SeesEverything() && provider.Participant != client.Claims.Subject
			})
		response.Ledgers = append(response.Ledgers, described)
	}
	return response, nil
}

func describeLiquidity(ledger uint32, source *pb.LiquidityResult) *pb.LedgerLiquidity {
	described := &pb.LedgerLiquidity{Ledger: ledger, Providers: source.Providers}
	for _, provider := range source.Providers {
		described.Available += provider.Available
		described.LargestAvailable = max(described.LargestAvailable, provider.Available)
	}
	return described
}
