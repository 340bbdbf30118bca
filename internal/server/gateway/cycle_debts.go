package gateway

import (
	"cmp"
	"context"
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// submissionSlackMS covers the skew between a ledger's clock and a shard's, and the age of the finder's view.
	submissionSlackMS = 3000
	// A leg names the oldest maxCandidateDebts of the first maxPairDebts that its ledger lists.
	maxCandidateDebts = 10
	maxPairDebts      = 1000
)

// listCandidateDebts returns Cycle.candidate_debts of a redacted cycle. It leaves out a ledger
// that does not answer within probeTimeout, because the cycle's outcome does not depend on it.
func (g *Gateway) listCandidateDebts(ctx context.Context, cycle *pb.Cycle) []*pb.Obligation {
	timeMS := cmp.Or(cycle.SubmittedAtMs, cycle.FinishedAtMs)
	if cycle.Status != pb.CycleStatus_CYCLE_STATUS_REFUSED || timeMS == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return slices.Concat(mapConcurrently(cycle.Legs, func(leg *pb.Leg) []*pb.Obligation {
		// A redacted leg has no ledger.
		ledger, err := g.getLedger(leg.Ledger)
		if err != nil || len(leg.Allocations) > 0 || slices.Contains(cycle.UnconfirmedLedgers, leg.Ledger) {
			return nil
		}
		query := &pb.ObligationsQuery{
			Debtor: leg.Payer, Counterparty: leg.Payee, Limit: maxPairDebts,
			DueFromMs: timeMS - submissionSlackMS, DueUntilMs: timeMS + submissionSlackMS,
		}
		result, _ := ledger.executeQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Obligations{Obligations: query}})
		debts := result.Obligations
		slices.SortFunc(debts, func(left, right *pb.Obligation) int {
			return cmp.Compare(left.Sequence, right.Sequence)
		})
		return debts[:min(len(debts), maxCandidateDebts)]
	})...)
}
