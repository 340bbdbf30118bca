package finders

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// GetFundingAdvice implements ClearingService.
func (s *Service) GetFundingAdvice(
	ctx context.Context, request *pb.GetFundingAdviceRequest,
) (*pb.FundingAdvice, error) {
	if err := access.GetCaller(ctx).ResolveOwner("participant", &request.Participant); err != nil {
		return nil, err
	}
	var advice *pb.FundingAdvice
	err := s.queryFinder(ctx, s.adviceLimits, request,
		func(ctx context.Context, finder pb.FinderServiceClient) (err error) {
			advice, err = finder.GetFundingAdvice(ctx, request)
			return err
		})
	if err != nil {
		return nil, err
	}
	deposits, unreachable, err := s.listDueDeposits(ctx, request.Participant)
	if err != nil {
		return nil, err
	}
	unreachable = slices.Concat(advice.UnreachableLedgers, unreachable)
	slices.Sort(unreachable)
	advice.DueDeposits, advice.UnreachableLedgers = deposits, slices.Compact(unreachable)
	return advice, nil
}

// requestExplanation returns a finder's explanation, which is not yet redacted.
func (s *Service) requestExplanation(
	ctx context.Context, request *pb.FinderExplainRequest,
) (*pb.ObligationExplanation, *pb.Error) {
	var explanation *pb.ObligationExplanation
	err := s.queryFinder(ctx, s.explanationLimits, request,
		func(ctx context.Context, finder pb.FinderServiceClient) (err error) {
			explanation, err = finder.ExplainObligation(ctx, request)
			if status.Code(err) == codes.NotFound {
				return nil
			}
			return err
		})
	if err == nil && explanation == nil {
		err = pb.NewError(apierror.Unavailable, "the finder's view of ledger=%d has not yet reached id=%q",
			request.Ledger, request.Id)
	}
	return explanation, err
}

// describeShortfall adds the shortfall, if explanation has one, to its message.
func (s *Service) describeShortfall(explanation *pb.ObligationExplanation) {
	if explanation.Shortfall > 0 {
		ledger := s.getSettings().GetLedger(explanation.BlockingLedger)
		explanation.Message += fmt.Sprintf(" The shortfall is %s %s on ledger %d.",
			money.Format(explanation.Shortfall, ledger.Decimals), ledger.Currency, explanation.BlockingLedger)
	}
}

// queryFinder prefers the active finder, since only it knows what is in flight or backed off.
func (s *Service) queryFinder(
	ctx context.Context, limits groupclient.ReadLimits, request pb.Marshaler,
	sendQuery func(context.Context, pb.FinderServiceClient) error,
) *pb.Error {
	ctx, cancel := context.WithTimeout(ctx, groupclient.QueryTimeout)
	defer cancel()
	release, err := limits.AdmitQuery(ctx, request)
	if err != nil {
		return pb.NewError(apierror.Unavailable, "the caller's earlier queries of a finder did not finish within %s",
			groupclient.QueryTimeout)
	}
	defer release()
	statuses := s.GetStatuses(ctx)
	index := slices.IndexFunc(statuses, (*pb.FinderStatus).GetActive)
	if index < 0 {
		index = slices.IndexFunc(statuses, func(status *pb.FinderStatus) bool { return status != nil })
	}
	if index < 0 {
		return pb.NewError(apierror.Unavailable, "none of the %d finders answered", len(statuses))
	}
	if sendQuery(ctx, s.finders[index]) != nil {
		return pb.NewError(apierror.Unavailable, "finder-%d did not answer", index+1)
	}
	return nil
}

// GetStatuses returns nil for each finder that does not answer.
func (s *Service) GetStatuses(ctx context.Context) []*pb.FinderStatus {
	ctx, cancel := context.WithTimeout(ctx, groupclient.ProbeTimeout)
	defer cancel()
	return concurrent.MapItems(s.finders, func(finder pb.FinderServiceClient) *pb.FinderStatus {
		status, _ := finder.GetStatus(ctx, &pb.GetFinderStatusRequest{})
		return status
	})
}
