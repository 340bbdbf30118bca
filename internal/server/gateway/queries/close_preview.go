package queries

import (
	"cmp"
	"context"
	"slices"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/preview"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The default and the maximum of pb.GetClosePreviewRequest.limit.
const defaultShortfallCount, maxShortfallCount = 10, 1000

// GetClosePreview implements ClearingService.
func (s *Service) GetClosePreview(ctx context.Context, request *pb.GetClosePreviewRequest) (*pb.GetClosePreviewResponse, error) {
	ledgers := slices.DeleteFunc(slices.Clone(s.groups.ListLedgers()), func(ledger *groupclient.Ledger) bool {
		return swap.ValidateCurrency(request.Currency, ledger.Number, ledger.Currency) != nil
	})
	if len(ledgers) == 0 {
		return nil, pb.NewError(apierror.InvalidArgument, "currency=%.16q is that of no ledger", request.Currency)
	}
	if request.Limit > maxShortfallCount {
		return nil, pb.NewError(apierror.InvalidArgument, "limit=%d, expected at most %d", request.Limit, maxShortfallCount)
	}
	limit := cmp.Or(request.Limit, defaultShortfallCount)
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_ClosePreview{ClosePreview: &pb.ClosePreviewQuery{
		WithoutParticipant: request.WithoutParticipant, Limit: limit, AcceptsRemainder: true,
	}}}
	results := concurrent.MapItems(ledgers, func(ledger *groupclient.Ledger) *pb.LedgerQueryResult {
		result, err := ledger.ExecuteQuery(ctx, query)
		if versionError := ledger.CheckVersion(machine.VersionClosePaymentRounds); !versionError.GetRetryable() {
			err = cmp.Or(versionError, err)
		}
		result.Error = err
		return result
	})
	response, hasExcluded := &pb.GetClosePreviewResponse{}, false
	remaindersByCurrency := map[string][]*pb.LedgerQueryResult{}
	for index, result := range results {
		switch {
		case result.Error == nil:
			response.Ledgers, hasExcluded = append(response.Ledgers, result.ClosePreview), hasExcluded || len(result.Accounts) > 0
			if currency := ledgers[index].Currency; result.PreviewRemainder != nil {
				remaindersByCurrency[currency] = append(remaindersByCurrency[currency], result)
			}
		case request.AllowPartial && result.Error.Retryable:
			response.UnreachableLedgers = append(response.UnreachableLedgers, ledgers[index].Number)
		default:
			return nil, result.Error
		}
	}
	// With a mistyped name, the member's failure would seem to have no effect.
	if request.WithoutParticipant != "" && !hasExcluded {
		return nil, pb.NewError(apierror.NotFound,
			"without_participant=%.64q has no account on a selected ledger that has answered", request.WithoutParticipant)
	}
	for _, remainders := range remaindersByCurrency {
		if err := preview.RunMoves(ctx, remainders, int(limit)); err != nil {
			return nil, err
		}
	}
	return response, nil
}
