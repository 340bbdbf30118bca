package outcome

import (
	"context"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A marker on a ledger without a leg of its content is the copy of a final refusal. A gateway that reports a refusal ahead
// of the shard first writes such copies, so that a reader without the marked ledgers gives the same outcome (S6).

// refusalSearch asks for the copies of one cycle's refusal.
type refusalSearch struct {
	cycle *pb.Cycle
	// digests holds each digest that the cycle's content may have. It is only 0 for a found cycle.
	digests []uint64
	// hasCopy has an entry for each ledger without a leg that has answered.
	hasCopy map[uint32]bool
}

// newRefusalSearch takes the shard's or the derived cycle of d. Its digests are empty if the content is unknown.
func (d *derivation) newRefusalSearch(cycle *pb.Cycle) *refusalSearch {
	search := &refusalSearch{cycle: cycle, hasCopy: map[uint32]bool{}}
	if strings.HasPrefix(d.submissionID, swap.FinderPrefix) {
		search.digests = []uint64{0}
		return search
	}
	digests := []uint64{d.digest}
	for _, ledger := range listLedgers(cycle) {
		if record := d.views[ledger].Record; getFirstTimeoutMS(record) == cycle.FirstTimeoutMs {
			digests = append(digests, record.GetSubmissionDigest())
		}
	}
	// Contents that differ only in no_wait have the same ledgers, so the refusal of one bars the other too.
	if !slices.ContainsFunc(cycle.Legs, swap.IsUnknownLeg) {
		for _, submission := range listPossibleSubmissions(cycle) {
			digests = append(digests, submission.ComputeRequestDigest(), submission.ComputeMarkerDigest())
		}
	}
	for _, digest := range digests {
		if digest != 0 && !slices.Contains(search.digests, digest) {
			search.digests = append(search.digests, digest)
		}
	}
	return search
}

// readRefusalCopies fills hasCopy of each of searches from the ledgers of round.
func (r *Resolver) readRefusalCopies(ctx context.Context, round *ledgerRound, searches []*refusalSearch) {
	const maxDigestCount = 5
	for chunk := range slices.Chunk(searches, maxIDsPerQuery/maxDigestCount) {
		query := &pb.SubmissionsQuery{}
		var owners []*refusalSearch
		for _, search := range chunk {
			for _, digest := range search.digests {
				query.SubmissionIds, query.Digests = append(query.SubmissionIds, search.cycle.SubmissionId), append(query.Digests, digest)
				owners = append(owners, search)
			}
		}
		for index, views := range r.readSubmissions(ctx, round, query) {
			search, ownLedgers := owners[index], listLedgers(owners[index].cycle)
			for ledger, view := range views {
				if !slices.Contains(ownLedgers, ledger) {
					search.hasCopy[ledger] = search.hasCopy[ledger] || len(view.Record.GetSwaps()) == 0 &&
						view.Record.GetRefusal() != pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED && view.Record.RefusalDigest == query.Digests[index]
				}
			}
		}
	}
}

// copyRefusals makes one attempt, on the ledgers of round that lack the copy. deriveCycles has copied a refusal without attempts.
func (r *Resolver) copyRefusals(ctx context.Context, round *ledgerRound, derivations []*derivation) {
	var searches []*refusalSearch
	for _, derived := range derivations {
		if derived.cycle.GetStatus() == statusRefused && !isKnownByMarkerOnly(derived.cycle) {
			if search := derived.newRefusalSearch(derived.cycle); len(search.digests) > 0 {
				searches = append(searches, search)
			}
		}
	}
	r.readRefusalCopies(ctx, round, searches)
	commands := map[uint32][]*pb.LedgerCommand{}
	for _, search := range searches {
		abandon := &pb.AbandonCommand{
			SubmissionId: search.cycle.SubmissionId, Digest: search.digests[0], Reason: swap.ReasonAbandoned,
			FirstTimeoutMs: search.cycle.FirstTimeoutMs,
		}
		for ledger, hasCopy := range search.hasCopy {
			if !hasCopy {
				commands[ledger] = append(commands[ledger], &pb.LedgerCommand{Kind: &pb.LedgerCommand_Abandon{Abandon: abandon}})
			}
		}
	}
	r.sendMarkers(ctx, commands)
}

// adoptCopiedRefusals makes each of cycles REFUSED that is in flight, has a ledger without a view in the derivation
// at its index, and has a copy on a ledger of round. An element of cycles may be nil.
func (r *Resolver) adoptCopiedRefusals(ctx context.Context, round *ledgerRound, cycles []*pb.Cycle, derivations []*derivation) {
	var searches []*refusalSearch
	for index, cycle := range cycles {
		derived := derivations[index]
		hasClaim := hasRecord(derived.views, func(record *pb.SubmissionRecord) bool { return swap.HasLegInState(record, pb.LegClaimed) })
		if isInFlight(cycle) && !hasClaim && len(listSilentLedgers(listLedgers(cycle), derived.views)) > 0 {
			searches = append(searches, derived.newRefusalSearch(cycle))
		}
	}
	r.readRefusalCopies(ctx, round, searches)
	for _, search := range searches {
		for _, hasCopy := range search.hasCopy {
			if hasCopy {
				adoptOutcome(search.cycle, &pb.Cycle{Status: statusRefused})
			}
		}
	}
}
