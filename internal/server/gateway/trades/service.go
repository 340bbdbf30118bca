// Package trades serves the reads of trades, and submits the swaps that settle them. Package writes posts and cancels them.
package trades

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/cycles"
	"github.com/cervane/cervane/internal/server/gateway/joblease"
	"github.com/cervane/cervane/internal/server/gateway/paging"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Service implements GetTrade and ListTrades of ClearingService.
type Service struct {
	// name is that of the gateway.
	name       string
	groups     *groupclient.Cluster
	cycles     *cycles.Service
	pageTokens *paging.TokenCodec
	// settlers is indexed like groups.Ledgers.
	settlers []*settler
	reader   joblease.Reader

	outcomes   *prometheus.CounterVec
	openTrades *prometheus.GaugeVec
}

// NewService returns a service that settles no trade until SettleTrades is called.
func NewService(
	name string, groups *groupclient.Cluster, cycleService *cycles.Service, pageTokens *paging.TokenCodec, registerer prometheus.Registerer,
) *Service {
	factory := promauto.With(registerer)
	s := &Service{
		name: name, groups: groups, cycles: cycleService, pageTokens: pageTokens,
		outcomes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "trade_swaps_total", Help: "Swaps that settle slices of a trade, by outcome.",
		}, []string{"status"}),
		openTrades: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "open_trades", Help: "The trades that a ledger keeps, by state.",
		}, []string{"ledger", "state"}),
	}
	for _, ledger := range groups.Ledgers {
		s.settlers = append(s.settlers, newSettler(s, ledger))
	}
	return s
}

func newTradesQuery(query *pb.TradesQuery) *pb.LedgerQuery {
	return &pb.LedgerQuery{Kind: &pb.LedgerQuery_Trades{Trades: query}}
}

// GetTrade implements ClearingService.
func (s *Service) GetTrade(ctx context.Context, key *pb.TradeKey) (*pb.Trade, error) {
	ledger, err := s.groups.GetLedger(key.Ledger)
	scopeError := access.GetCaller(ctx).ResolveFilter("party", &key.Party)
	if err := apierror.GetFirst(scopeError, err, swap.ValidateTradeKey(key)); err != nil {
		return nil, err
	}
	query := newTradesQuery(&pb.TradesQuery{Key: key})
	result, err := ledger.ExecuteQuery(ctx, query)
	if err == nil && result.Trades[0].UnconfirmedSwap != nil {
		// The caller may already have seen both payments, or the outcome of their swap.
		probeCtx, cancel := context.WithTimeout(ctx, groupclient.ProbeTimeout)
		defer cancel()
		select {
		case <-s.settlers[ledger.Number-1].confirmSwaps(probeCtx, result.Trades):
		case <-ctx.Done():
		}
		result, err = ledger.ExecuteQuery(ctx, query)
	}
	if err != nil {
		return nil, err
	}
	return result.Trades[0], nil
}

// ListTrades implements ClearingService.
func (s *Service) ListTrades(ctx context.Context, request *pb.ListTradesRequest) (*pb.ListTradesResponse, error) {
	position, tokenError := s.pageTokens.OpenToken(request)
	ledgers, err := s.groups.SelectLedger(request.Ledger)
	if request.State > pb.TradeMatched {
		err = pb.NewError(apierror.InvalidArgument, "state=%s, expected that of an open trade; GetTrade and the events have closed ones", request.State)
	}
	if err := apierror.GetFirst(tokenError, err, access.GetCaller(ctx).ResolveFilter("participant", &request.Participant),
		apierror.ValidateEnum("state", request.State)); err != nil {
		return nil, err
	}
	pageSize := pb.GetPageSize(request.Limit)
	sources := paging.NewLedgerSources(ledgers, func(token []byte) *pb.LedgerQuery {
		return newTradesQuery(&pb.TradesQuery{Participant: request.Participant, State: request.State, Limit: uint32(pageSize), PageToken: token})
	}, (*pb.LedgerQueryResult).GetTrades)
	page, err := paging.ReadPage(ctx, sources, position, pageSize, request.AllowPartial)
	if err != nil {
		return nil, err
	}
	return &pb.ListTradesResponse{
		Trades: page.Items, NextPageToken: s.pageTokens.SealToken(request, page.Next), UnreachableLedgers: page.UnreachableGroups,
	}, nil
}
