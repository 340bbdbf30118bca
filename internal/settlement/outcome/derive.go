package outcome

import (
	"context"
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxMarkerRounds lets one derivation write a marker, and then copy it to the other ledgers.
	maxMarkerRounds = 2
	// maxMarkerBytes keeps a request of markers, each with up to 72 KiB, below a replica's payload limit.
	maxMarkerBytes = 2 << 20
)

// ledgerViews holds the answer of each reachable ledger about one submission.
type ledgerViews = map[uint32]swap.LedgerView

// derivation is the search for one submission's state on the ledgers.
type derivation struct {
	submissionID string
	// ledgers holds the cycle's ledgers, if the caller knows them.
	ledgers []uint32
	// submission is nil for a look-up. A waiter's is refused if one of ledgers has not seen it. digest and shard
	// are those of its markers. isAccepted and isContested are those of the waiter. The first makes any marker on
	// ledgers its own, except one with another digest. The second keeps it from starting a refusal.
	submission              *pb.CycleSubmission
	digest                  uint64
	shard                   uint32
	isAccepted, isContested bool
	// abortReason is a result of takeAbortReason.
	abortReason pb.RefusalReason
	// withdrawnDigest is that of the waiter.
	withdrawnDigest uint64
	// These are set only for the finder's own cycle.
	deadlineMS, minFirstTimeoutMS int64

	// cycle is nil if no reachable ledger has a trace of the submission.
	cycle *pb.Cycle
	views ledgerViews
	// The other fields are set only by observeMarkers. isUsed is true if a ledger remembers the ID, and
	// isConflict if submission must be answered with ID_CONFLICT. marker belongs on every ledger.
	isUsed, isConflict bool
	marker             *pb.SubmissionRecord
}

// readSubmissions returns one element for each submission ID of query, then one
// for its hashlock if that is set.
func (r *Resolver) readSubmissions(ctx context.Context, round *ledgerRound, query *pb.SubmissionsQuery) []ledgerViews {
	ledgers, results := r.querySubmissions(ctx, round, query)
	views := make([]ledgerViews, len(query.SubmissionIds)+min(len(query.Hashlock), 1))
	for index := range views {
		views[index] = make(ledgerViews, len(ledgers))
		for ledgerIndex, result := range results {
			if len(result.GetSubmissions()) == len(views) {
				views[index][ledgers[ledgerIndex]] = swap.LedgerView{
					TimeMS: result.TimeMs, Record: result.Submissions[index], CompleteFromMS: result.CompleteFromMs,
					LossAcceptedBeforeMS: result.LossAcceptedBeforeMs,
				}
			}
		}
	}
	return views
}

// deriveCycles fills each of pending from ledgers (S6). It first copies a refusal to
// each reachable ledger of its cycle, so that a later reader of any one of them, the
// shard included, finds the same reason.
func (r *Resolver) deriveCycles(ctx context.Context, ledgers *ledgerRound, pending []*derivation) {
	pending = slices.Clone(pending)
	for round := 0; len(pending) > 0; round++ {
		// Only a look-up, which is alone, reports the time of an answer.
		query := &pb.SubmissionsQuery{SubmissionIds: make([]string, len(pending)), WithAnswerTimes: len(pending) == 1}
		for index, next := range pending {
			query.SubmissionIds[index] = next.submissionID
		}
		for index, views := range r.readSubmissions(ctx, ledgers, query) {
			pending[index].observeViews(views)
		}
		if round == maxMarkerRounds {
			return
		}
		commands := map[uint32][]*pb.LedgerCommand{}
		pending = slices.DeleteFunc(pending, func(next *derivation) bool { return !next.addMarkerCommands(commands) })
		targets := slices.Sorted(maps.Keys(commands))
		r.environment.RunConcurrently(len(targets), len(targets), func(index int) {
			for unsent := commands[targets[index]]; len(unsent) > 0; {
				count := max(pb.CountFittingItems(unsent, maxMarkerBytes), 1)
				r.environment.ExecuteOnLedger(ctx, targets[index], unsent[:count], probeTimeout)
				unsent = unsent[count:]
			}
		})
	}
}

func (d *derivation) observeViews(views ledgerViews) {
	if d.mayRepeatExpiredSettlement(views) {
		d.observeExpiredSettlement(views)
		return
	}
	views = wire.OmitLaterRefusals(views)
	cycle := swap.DeriveCycle(d.submissionID, views)
	d.applyRecordedSettlement(cycle, views)
	isAccepted := d.isAccepted && !d.hasRivalMarker(views)
	if d.hasWithdrawnAttempt(cycle, views) {
		views = removeAttempts(views)
		cycle, d.cycle = swap.DeriveCycle(d.submissionID, views), nil
	}
	lacksAttempts := cycle == nil || isKnownByMarkerOnly(cycle)
	switch {
	case !lacksAttempts && d.mayHaveWithdrawnRival(cycle, views):
		d.cycle, d.views, d.isUsed, d.isConflict, d.marker = nil, views, true, false, nil
		return
	case !lacksAttempts && d.hasOtherContent(views):
		d.cycle, d.views, d.isUsed, d.isConflict, d.marker = nil, views, true, true, nil
		return
	case !lacksAttempts:
		d.isUsed, d.isConflict, d.marker = false, false, nil
	case len(d.cycle.GetLegs()) > 0 && d.cycle.Status.IsFinal():
		return
	case d.submission != nil && !isAccepted && d.observeMarkers(views):
		return
	case d.ledgers == nil && hasExpiredCycle(views):
		// That cycle may have settled before the marker's submission reused its ID.
		cycle = nil
	case d.ledgers != nil:
		// A marker on another ledger is of a different cycle that reused the ID, and does not stop this one.
		ownViews := maps.Clone(views)
		maps.DeleteFunc(ownViews, func(ledger uint32, _ swap.LedgerView) bool {
			return !slices.Contains(d.ledgers, ledger)
		})
		cycle = swap.DeriveCycle(d.submissionID, ownViews)
	}
	if cycle.GetStatus().IsFinal() || !d.cycle.GetStatus().IsFinal() {
		d.cycle, d.views = cycle, views
	}
}

// hasOtherContent reports whether the attempts in views are known to be of another submission than the waiter's.
// swap.MatchesSubmission cannot tell that from a leg that no view has, or from no_wait.
func (d *derivation) hasOtherContent(views ledgerViews) bool {
	for _, view := range views {
		digests := view.Record.GetSettledDigests()
		// A withdrawn reuse may have replaced the digest of an unclaimed cycle.
		if digest := view.Record.GetSubmissionDigest(); len(digests) == 0 && digest != 0 && digest != d.withdrawnDigest {
			digests = []uint64{digest}
		}
		if d.submission != nil && len(digests) > 0 && !slices.Contains(digests, d.digest) {
			return true
		}
	}
	return false
}

func hasExpiredCycle(views ledgerViews) bool {
	for _, view := range views {
		if view.Record.GetExpired() {
			return true
		}
	}
	return false
}

// describeSubmission returns the derived cycle, completed by the content of submission.
func (d *derivation) describeSubmission(submission *pb.CycleSubmission) *pb.Cycle {
	cycle := d.cycle
	if !isKnown(cycle) {
		cycle = &pb.Cycle{
			SubmissionId:   submission.SubmissionId,
			Status:         pb.CycleStatus_CYCLE_STATUS_PENDING,
			AwaitedLedgers: listSilentLedgers(listLedgers(submission), d.views),
		}
	}
	if len(cycle.Legs) == 0 {
		cycle.Amount, cycle.Legs, cycle.HopCount = submission.Amount, submission.Legs, uint32(len(submission.Legs))
	}
	return cycle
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
