package cycles

import (
	"cmp"
	"context"
	"slices"

	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// submissionSlackMS covers the skew between a ledger's clock and a shard's, and the age of the finder's view.
const submissionSlackMS = 3000

// listCandidateDebts returns Cycle.candidate_debts of a redacted cycle. It leaves out a ledger
// that does not answer within ProbeTimeout, because the cycle's outcome does not depend on it.
func (s *Service) listCandidateDebts(ctx context.Context, cycle *pb.Cycle) []*pb.Obligation {
	timeMS := cmp.Or(cycle.SubmittedAtMs, cycle.FinishedAtMs)
	if cycle.Status != pb.CycleStatus_CYCLE_STATUS_REFUSED || timeMS == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, groupclient.ProbeTimeout)
	defer cancel()
	return slices.Concat(concurrent.MapItems(cycle.Legs, func(leg *pb.Leg) []*pb.Obligation {
		// A redacted leg has no ledger.
		ledger, err := s.groups.GetLedger(leg.Ledger)
		if err != nil || len(leg.Allocations) > 0 || slices.Contains(cycle.UnconfirmedLedgers, leg.Ledger) ||
			mayHaveReserved(cycle, slices.Index(cycle.Legs, leg)) {
			return nil
		}
		query := &pb.ObligationsQuery{
			Debtor: leg.Payer, Counterparty: leg.Payee, Limit: 2,
			DueFromMs: timeMS - submissionSlackMS, DueUntilMs: timeMS + submissionSlackMS,
		}
		result, err := ledger.ExecuteQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Obligations{Obligations: query}})
		// The ledger chooses among several debts only when it reserves the leg.
		if err != nil || len(result.Obligations) != 1 || len(result.NextPageToken) > 0 {
			return nil
		}
		return result.Obligations
	})...)
}

// mayHaveReserved reports whether a ledger has accepted the leg at legIndex, and so may have chosen its debts.
func mayHaveReserved(cycle *pb.Cycle, legIndex int) bool {
	return slices.ContainsFunc(cycle.LegStatuses, func(status *pb.LegStatus) bool {
		return int(status.LegIndex) == legIndex && status.State != pb.LegState_LEG_STATE_UNSPECIFIED &&
			status.State != pb.LegState_LEG_STATE_REFUSED
	})
}
