package moves

import (
	"context"
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/netting/advice"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/moves"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// GetLiquidity implements ClearingService.
func (s *Service) GetLiquidity(ctx context.Context, request *pb.GetLiquidityRequest) (*pb.GetLiquidityResponse, error) {
	selected, err := s.groups.SelectLedger(request.Ledger)
	if err != nil {
		return nil, err
	}
	// A move also needs the provider's limit on its source.
	ledgers := slices.DeleteFunc(slices.Clone(s.groups.ListLedgers()), func(ledger *groupclient.Ledger) bool {
		return request.Ledger != 0 && ledger.Currency != selected[0].Currency
	})
	readCtx, cancel := context.WithTimeout(ctx, groupclient.ProbeTimeout)
	defer cancel()
	book, errs := readSummaries(readCtx, ledgers)
	response, client := &pb.GetLiquidityResponse{}, access.GetCaller(ctx)
	offeredLedgers := map[string][]uint32{}
	for _, ledger := range slices.Sorted(maps.Keys(book)) {
		book[ledger].Providers = slices.DeleteFunc(book[ledger].Providers, func(provider *pb.Provider) bool {
			return s.members.Cache.HasRemoval(provider.Participant) && !s.members.Cache.HasNames(provider.Participant)
		})
		for _, provider := range book[ledger].Providers {
			offeredLedgers[provider.Participant] = append(offeredLedgers[provider.Participant], ledger)
		}
	}
	for index, ledger := range ledgers {
		switch err := errs[index]; {
		case !slices.Contains(selected, ledger):
		case err.GetRetryable():
			response.UnreachableLedgers = append(response.UnreachableLedgers, ledger.Number)
		case err != nil:
			return nil, err
		default:
			response.Ledgers = append(response.Ledgers, s.describeLiquidity(client, ledger, book[ledger.Number].Providers, offeredLedgers))
		}
	}
	return response, nil
}

// describeLiquidity takes the ledgers on which each provider has a limit.
func (s *Service) describeLiquidity(
	client *access.Caller, ledger *groupclient.Ledger, providers []*pb.Provider, offeredLedgers map[string][]uint32,
) *pb.LedgerLiquidity {
	described := &pb.LedgerLiquidity{Ledger: ledger.Number}
	for _, provider := range providers {
		available, isOwn := provider.Available, !client.SeesEverything() && provider.Participant == client.Claims.Subject
		if isOwn || client.SeesEverything() {
			described.Providers = append(described.Providers, provider)
		} else {
			available = advice.ConcealFunds(available)
		}
		described.Available = moves.AddAmount(described.Available, available)
		if isOwn || available <= described.LargestAvailable {
			continue
		}
		sources := slices.DeleteFunc(slices.Clone(offeredLedgers[provider.Participant]), func(source uint32) bool {
			return source == ledger.Number || s.groups.Ledgers[source-1].Currency != ledger.Currency
		})
		if len(sources) > 0 {
			described.LargestAvailable, described.LargestFromLedgers = available, sources
		}
	}
	return described
}
