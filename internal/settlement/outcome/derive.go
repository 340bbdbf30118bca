package outcome

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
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
	// contentQuery is zero for a look-up.
	contentQuery
	// These are set only for the finder's own cycle.
	deadlineMS, minFirstTimeoutMS int64
	// bounds is nil if the shard has given the status.
	bounds *SettlementBounds

	// cycle is nil if no reachable ledger has a trace of the submission.
	cycle *pb.Cycle
	views ledgerViews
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
// each reachable ledger of its cycle, so that a later reader of any one of them finds it.
func (r *Resolver) deriveCycles(ctx context.Context, ledgers *ledgerRound, pending []*derivation) {
	pending = slices.Clone(pending)
	for round := 0; len(pending) > 0; round++ {
		// Only a look-up, which is alone, reports the time of an answer.
		query := &pb.SubmissionsQuery{SubmissionIds: make([]string, len(pending)), WithAnswerTimes: len(pending) == 1}
		for index, next := range pending {
			query.SubmissionIds[index], query.Digests = next.submissionID, append(query.Digests, next.digest)
		}
		for index, views := range r.readSubmissions(ctx, ledgers, query) {
			pending[index].bounds = r.bounds
			pending[index].observeViews(views)
		}
		if round == maxMarkerRounds {
			return
		}
		commands := map[uint32][]*pb.LedgerCommand{}
		pending = slices.DeleteFunc(pending, func(next *derivation) bool { return !next.addMarkerCommands(commands) })
		r.sendMarkers(ctx, commands)
	}
}

// sendMarkers makes one attempt to commit each ledger's commands.
func (r *Resolver) sendMarkers(ctx context.Context, commands map[uint32][]*pb.LedgerCommand) {
	targets := slices.Sorted(maps.Keys(commands))
	r.environment.RunConcurrently(len(targets), len(targets), func(index int) {
		for unsent := commands[targets[index]]; len(unsent) > 0; {
			count := max(pb.CountFittingItems(unsent, maxMarkerBytes), 1)
			r.environment.ExecuteOnLedger(ctx, targets[index], unsent[:count], probeTimeout)
			unsent = unsent[count:]
		}
	})
}

func (d *derivation) observeViews(views ledgerViews) {
	var cycle *pb.Cycle
	if d.submission != nil {
		cycle, views = d.deriveContent(views)
	} else {
		cycle, views = d.deriveFirstUse(views)
	}
	// An earlier round may have had more ledgers.
	if !d.cycle.GetStatus().IsFinal() || cycle.GetStatus().IsFinal() && len(cycle.Legs) >= len(d.cycle.Legs) {
		d.cycle, d.views = cycle, views
	}
}

// deriveFirstUse is deriveContent for a caller that knows only the ID, and perhaps the ledgers.
func (d *derivation) deriveFirstUse(views ledgerViews) (*pb.Cycle, ledgerViews) {
	views = selectEarliestCycle(views)
	switch cycle := d.joinViews(views); {
	case !isKnownByMarkerOnly(cycle):
		return cycle, views
	case d.ledgers != nil:
		// A marker on another ledger may be that of other content, and does not stop this cycle.
		return d.joinViews(selectViews(views, d.ledgers)), views
	case hasRecord(views, isExpired):
		// That cycle may have settled before the marker's submission reused its ID.
		return nil, views
	default:
		return cycle, views
	}
}

// selectEarliestCycle returns views, which it does not modify, without the attempts of a
// second cycle with the same ID. Only a shard that has lost the first one starts such a cycle.
func selectEarliestCycle(views ledgerViews) ledgerViews {
	earliestMS := int64(math.MaxInt64)
	for _, view := range views {
		earliestMS = min(earliestMS, cmp.Or(getFirstTimeoutMS(view.Record), earliestMS))
	}
	selected := maps.Clone(views)
	for ledger, view := range views {
		if getFirstTimeoutMS(view.Record) > earliestMS {
			view.Record = &pb.SubmissionRecord{}
			selected[ledger] = view
		}
	}
	return selected
}

// joinViews requires that views have the attempts of at most one cycle.
func (d *derivation) joinViews(views ledgerViews) *pb.Cycle {
	cycle := swap.DeriveCycle(d.submissionID, views)
	d.applyRecordedSettlement(cycle, views)
	return cycle
}

// selectViews returns those of views that are from one of ledgers.
func selectViews(views ledgerViews, ledgers []uint32) ledgerViews {
	selected := maps.Clone(views)
	maps.DeleteFunc(selected, func(ledger uint32, _ swap.LedgerView) bool { return !slices.Contains(ledgers, ledger) })
	return selected
}

func hasRecord(views ledgerViews, isMatch func(record *pb.SubmissionRecord) bool) bool {
	for _, view := range views {
		if view.Record != nil && isMatch(view.Record) {
			return true
		}
	}
	return false
}

// MarkDerived prepares a cycle for its publication, if its status is a final one from the ledgers.
// Another reader may reach other ledgers, so only the shard publishes a refusal's reason and cycle IDs.
func MarkDerived(cycle *pb.Cycle) {
	cycle.IsDerived = cycle.Status.IsFinal()
	if cycle.Status == statusRefused {
		cycle.Reason, cycle.BlockingLegIndex = pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED, nil
		cycle.CycleId, cycle.SupersededCycleIds = "", nil
	}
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
