package gateway

import (
	"context"
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ledgerViews holds the answer of each reachable ledger about one submission.
type ledgerViews = map[uint32]swap.LedgerView

// readSubmissions returns one element for each submission ID of query, then one
// for its hashlock if that is set.
func readSubmissions(ctx context.Context, ledgers []*ledgerGroup, query *pb.SubmissionsQuery) []ledgerViews {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	views := make([]ledgerViews, len(query.SubmissionIds)+min(len(query.Hashlock), 1))
	results := mapConcurrently(ledgers, func(ledger *ledgerGroup) *pb.LedgerQueryResult {
		// The result of a ledger that does not answer has no submissions.
		result, _ := ledger.executeQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: query}})
		return result
	})
	for index := range views {
		views[index] = make(ledgerViews, len(ledgers))
		for ledgerIndex, result := range results {
			if len(result.Submissions) == len(views) {
				views[index][ledgers[ledgerIndex].number] = swap.LedgerView{TimeMS: result.TimeMs, Record: result.Submissions[index]}
			}
		}
	}
	return views
}

// listLedgers returns the distinct ledgers of the legs of a cycle or submission, in ascending order.
func listLedgers(cycle interface{ GetLegs() []*pb.Leg }) []uint32 {
	var ledgers []uint32
	for _, leg := range cycle.GetLegs() {
		ledgers = append(ledgers, leg.Ledger)
	}
	slices.Sort(ledgers)
	return slices.Compact(ledgers)
}

// listSilentLedgers returns those of ledgers that have no view.
func listSilentLedgers(ledgers []uint32, views ledgerViews) []uint32 {
	return slices.DeleteFunc(ledgers, func(ledger uint32) bool {
		_, hasAnswered := views[ledger]
		return hasAnswered
	})
}

// isKnownByMarkerOnly reports whether a derived cycle rests on an Abandon
// command alone, which does not tell the ledgers of the cycle that it was for.
func isKnownByMarkerOnly(cycle *pb.Cycle) bool { return cycle != nil && len(cycle.Legs) == 0 }

// deriveSubmittedCycle is swap.DeriveCycle for a submission whose content is
// known. It describes a cycle that no ledger has a leg of by that content.
func deriveSubmittedCycle(submission *pb.CycleSubmission, views ledgerViews) *pb.Cycle {
	cycle := swap.DeriveCycle(submission.SubmissionId, views)
	if isKnownByMarkerOnly(cycle) {
		// A marker on another ledger is of a different cycle that reused the ID, and does not stop this one.
		ownLedgers, ownViews := listLedgers(submission), maps.Clone(views)
		maps.DeleteFunc(ownViews, func(ledger uint32, _ swap.LedgerView) bool { return !slices.Contains(ownLedgers, ledger) })
		cycle = swap.DeriveCycle(submission.SubmissionId, ownViews)
	}
	if cycle == nil {
		cycle = &pb.Cycle{
			SubmissionId:   submission.SubmissionId,
			Status:         pb.CycleStatus_CYCLE_STATUS_PENDING,
			AwaitedLedgers: listSilentLedgers(listLedgers(submission), views),
		}
	}
	if len(cycle.Legs) == 0 {
		cycle.Amount, cycle.Legs, cycle.HopCount = submission.Amount, submission.Legs, uint32(len(submission.Legs))
	}
	return cycle
}

// matchesSubmission reports whether cycle, of which some legs may be unknown,
// can be a rotation of submission.
func matchesSubmission(cycle *pb.Cycle, submission *pb.CycleSubmission) bool {
	legCount := len(submission.Legs)
	if len(cycle.Legs) == 0 {
		return true
	}
	if cycle.Amount != submission.Amount || len(cycle.Legs) != legCount {
		return false
	}
	for rotation := range legCount {
		matchCount := 0
		for matchCount < legCount && matchesLeg(cycle.Legs[matchCount], submission.Legs[(matchCount+rotation)%legCount]) {
			matchCount++
		}
		if matchCount == legCount {
			return true
		}
	}
	return false
}

func matchesLeg(known, submitted *pb.Leg) bool {
	if known.Ledger != submitted.Ledger {
		return false
	}
	return known.Payer == "" || known.Payer == submitted.Payer && known.Payee == submitted.Payee &&
		slices.EqualFunc(known.Allocations, submitted.Allocations, func(left, right *pb.Allocation) bool {
			return left.ObligationId == right.ObligationId && left.Amount == right.Amount
		})
}
