package finders

import (
	"context"
	"sync"

	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// completeRemainders raises the remainder of each of hops to its ledger's figure, because a finder knows only the
// debts of a pair that one leg can pay. A hop whose ledger does not answer within ProbeTimeout stays as it is.
func (s *Service) completeRemainders(ctx context.Context, hops []*pb.ExplainedHop) {
	ctx, cancel := context.WithTimeout(ctx, groupclient.ProbeTimeout)
	defer cancel()
	var queries sync.WaitGroup
	for _, hop := range hops {
		queries.Go(func() { hop.Remainder = max(hop.Remainder, s.readPairRemainder(ctx, hop)) })
	}
	queries.Wait()
}

// readPairRemainder returns the due debts of hop less those that are held or reserved, or 0 without an answer.
func (s *Service) readPairRemainder(ctx context.Context, hop *pb.ExplainedHop) int64 {
	ledger, err := s.groups.GetLedger(hop.Ledger)
	if err != nil {
		return 0
	}
	query := &pb.PositionsQuery{Participant: hop.Payer, ByCounterparty: true, PageToken: []byte(hop.Payee), Limit: 1}
	result, err := ledger.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Positions{Positions: query}})
	if err != nil || len(result.CounterpartyPositions) == 0 ||
		result.CounterpartyPositions[0].Counterparty != hop.Payee {
		return 0
	}
	payable := result.CounterpartyPositions[0].Payable
	return payable.GetDue() - payable.GetHeldDue() - payable.GetPending()
}
