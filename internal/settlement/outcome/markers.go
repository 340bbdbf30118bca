package outcome

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A gateway that refuses a submission first marks the cycle's own ledgers, which keeps it from settling, and then every
// other reachable one. It reports the refusal only after that, so a reuse of the ID meets a marker or is seen.

// markerSummary is what the ledgers say about the ID of a waiter's submission if none has an attempt of it.
type markerSummary struct {
	// same is a marker of the submission, and rival one of other content.
	same, rival *pb.SubmissionRecord
	// isBlocked is true if one of the submission's ledgers has a marker.
	isBlocked bool
	// These tell where a cycle with the ID has expired from history.
	hasExpiredOnOwnLedger, hasExpiredOnOtherLedger bool
}

func (d *derivation) summarizeMarkers(views ledgerViews) (summary markerSummary) {
	isSameOnOwnLedger := false
	for _, ledger := range slices.Sorted(maps.Keys(views)) {
		record, isOwn := views[ledger].Record, slices.Contains(d.ledgers, ledger)
		summary.hasExpiredOnOwnLedger = summary.hasExpiredOnOwnLedger || isOwn && record.GetExpired()
		summary.hasExpiredOnOtherLedger = summary.hasExpiredOnOtherLedger || !isOwn && record.GetExpired()
		if !isMarked(record) {
			continue
		}
		summary.isBlocked = summary.isBlocked || isOwn
		switch {
		case record.RefusalDigest == d.digest:
			// The shard marks other ledgers before it has read a gateway's reason on the submission's own.
			if isOwn || !isSameOnOwnLedger {
				summary.same, isSameOnOwnLedger = record, isOwn
			}
		case record.RefusalDigest != 0:
			summary.rival = record
		}
	}
	return summary
}

// takeAbortReason removes the reason from a cycle in flight, which the shard has described with_abort_reasons. It returns
// that reason if it is a ledger's outage. The shard has then done its part, and new markers have that reason too.
func takeAbortReason(cycle *pb.Cycle) (reason pb.RefusalReason) {
	if cycle.Status.IsFinal() {
		return reason
	}
	if cycle.Reason == pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE {
		reason = cycle.Reason
	}
	cycle.Reason = pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED
	return reason
}

// readAbortReasons leaves derivations unchanged if shard does not answer.
func (r *Resolver) readAbortReasons(ctx context.Context, shard int, derivations []*derivation) {
	query := &pb.CyclesQuery{WithAbortReasons: true}
	for _, next := range derivations {
		query.SubmissionIds = append(query.SubmissionIds, next.submissionID)
	}
	for index, cycle := range r.queryCycles(ctx, shard, query, probeTimeout) {
		derivations[index].abortReason = takeAbortReason(cycle)
	}
}

func isMarked(record *pb.SubmissionRecord) bool {
	return record.GetRefusal() != pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED
}

// hasRivalMarker reports whether the waiter's own ledgers have a marker of other content, and none of its own.
// The shard withdraws such a cycle if it has admitted it.
func (d *derivation) hasRivalMarker(views ledgerViews) (hasRival bool) {
	for _, ledger := range d.ledgers {
		digest := views[ledger].Record.GetRefusalDigest()
		if digest == d.digest {
			return false
		}
		hasRival = hasRival || digest != 0
	}
	return hasRival
}

// hasWithdrawnAttempt reports whether the attempts in views, from which cycle is derived, say nothing about the ID:
// a marker has stopped them, and they may be of other content than that marker.
func (d *derivation) hasWithdrawnAttempt(cycle *pb.Cycle, views ledgerViews) bool {
	isStopped, isAnyAdmitted := false, false
	for _, ledger := range listLedgers(cycle) {
		record := views[ledger].Record
		isStopped = isStopped || record.GetRefusalDigest() != 0
		isAnyAdmitted = isAnyAdmitted || record.GetRefusalDigest() == 0 && len(record.GetSwaps()) > 0
	}
	if d.submission == nil {
		// The caller of a look-up by ID knows no content. It needs the legs if some ledger may hold an escrow.
		return isStopped && d.ledgers == nil && !isAnyAdmitted
	}
	// After a loss, the shard also withdraws a cycle for the waiter's marker on another ledger.
	isStopped = isStopped || d.withdrawnDigest != 0 && cycle.GetStatus() == pb.CycleStatus_CYCLE_STATUS_REFUSED &&
		d.summarizeMarkers(views).same != nil
	return isStopped &&
		(d.hasRivalMarker(views) || d.hasOtherContent(views) || !swap.MatchesSubmission(cycle, d.submission))
}

// mayHaveWithdrawnRival reports whether the waiter has a marker, whose copy on a silent ledger may have stopped cycle,
// an attempt of other content. Only that ledger or the shard can then tell which of the two has the ID.
func (d *derivation) mayHaveWithdrawnRival(cycle *pb.Cycle, views ledgerViews) bool {
	isClaimed := func(status *pb.LegStatus) bool { return status.State == pb.LegClaimed }
	return d.submission != nil && (d.hasOtherContent(views) || !swap.MatchesSubmission(cycle, d.submission)) &&
		d.summarizeMarkers(views).same != nil && len(listSilentLedgers(listLedgers(cycle), views)) > 0 &&
		!slices.ContainsFunc(cycle.LegStatuses, isClaimed)
}

// removeAttempts returns a copy of views with only their markers.
func removeAttempts(views ledgerViews) ledgerViews {
	views = maps.Clone(views)
	for ledger, view := range views {
		if len(view.Record.GetSwaps()) > 0 {
			view.Record = &pb.SubmissionRecord{Refusal: view.Record.Refusal, RefusalDigest: view.Record.RefusalDigest}
			views[ledger] = view
		}
	}
	return views
}

// observeMarkers is observeViews for a waiter of whose ID no ledger has an attempt. It
// returns false if no marker has a digest and nothing has expired, so that the content plays no part.
func (d *derivation) observeMarkers(views ledgerViews) (isObserved bool) {
	summary := d.summarizeMarkers(views)
	switch {
	case summary.hasExpiredOnOtherLedger:
		d.cycle, d.marker, d.isConflict = nil, nil, true
	case summary.hasExpiredOnOwnLedger, summary.same != nil && summary.rival != nil:
		// Only the shard knows the outcome, or can tell which of two concurrent uses is the first.
		d.cycle, d.marker, d.isConflict = nil, nil, false
	case summary.rival != nil:
		// The shard may yet admit this submission, so the conflict is final only once it cannot settle.
		d.cycle, d.marker, d.isConflict = nil, summary.rival, summary.isBlocked
	case summary.same != nil:
		d.marker = summary.same
		d.cycle = swap.DeriveCycle(d.submissionID, map[uint32]swap.LedgerView{0: {Record: summary.same}})
	default:
		return false
	}
	d.views, d.isUsed = views, true
	return true
}

// addMarkerCommands adds the markers that the ledgers lack, and reports whether there is one.
// On a ledger that has not seen the cycle, a marker makes REFUSED final even if the shard returns.
func (d *derivation) addMarkerCommands(commands map[uint32][]*pb.LedgerCommand) (hasAdded bool) {
	abandon, ledgers := &pb.AbandonCommand{SubmissionId: d.submissionID, Reason: d.abortReason}, d.ledgers
	switch status := d.cycle.GetStatus(); {
	case d.deadlineMS != 0 && (d.cycle != nil || d.mayHaveExpired()):
		return false
	case d.deadlineMS != 0:
		// A ledger looks for the marker of a found cycle only from the end of its lease on, which the deadline bounds.
		abandon.Reason = cmp.Or(d.abortReason, swap.ReasonAbandoned)
		ledgers = slices.DeleteFunc(slices.Clone(ledgers),
			func(ledger uint32) bool { return d.views[ledger].TimeMS < d.deadlineMS })
	case d.marker != nil:
		abandon.Reason, abandon.Digest = d.marker.Refusal, d.marker.RefusalDigest
		ledgers = slices.Sorted(maps.Keys(d.views))
	case status == pb.CycleStatus_CYCLE_STATUS_REFUSED:
		if !slices.ContainsFunc(ledgers, func(ledger uint32) bool { return isMarked(d.views[ledger].Record) }) {
			d.cycle.Reason = cmp.Or(d.abortReason, d.cycle.Reason)
		}
		abandon.Reason, abandon.FirstTimeoutMs = d.cycle.Reason, d.cycle.FirstTimeoutMs
		if !isKnownByMarkerOnly(d.cycle) {
			ledgers = listLedgers(d.cycle)
		}
	case d.submission == nil || d.isUsed || d.isContested || status.IsFinal():
		return false
	case d.cycle == nil:
		abandon.Digest, abandon.Submission, abandon.Shard = d.digest, d.submission, d.shard
		ledgers = slices.DeleteFunc(slices.Clone(ledgers), d.mayHaveLostCycle)
	case isKnown(d.cycle) && swap.MatchesSubmission(d.cycle, d.submission):
		abandon.Digest = d.digest
		ledgers = slices.DeleteFunc(slices.Clone(ledgers), d.mayHaveLostCycle)
	default:
		return false
	}
	for _, ledger := range ledgers {
		view, hasAnswered := d.views[ledger]
		if hasAnswered && !isMarked(view.Record) && (d.cycle.GetStatus().IsFinal() || len(view.Record.GetSwaps()) == 0) {
			command := &pb.LedgerCommand{Kind: &pb.LedgerCommand_Abandon{Abandon: abandon}}
			commands[ledger] = append(commands[ledger], command)
			hasAdded = true
		}
	}
	return hasAdded
}
