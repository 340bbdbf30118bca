package outcome

import (
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A content is a submission ID with one digest. Its status follows from its own ledgers, whatever else has used the ID.

// contentQuery is the part of a derivation that only a waiter has.
type contentQuery struct {
	submission *pb.CycleSubmission
	// digest and shard are those of its markers.
	digest uint64
	shard  uint32
	// attemptDigest is what a shard would send to the ledgers. It differs from digest only for a requested move.
	attemptDigest uint64
	// binding is what the shard has said about the ID.
	binding binding

	// isUsed is true if one of the submission's ledgers has or has had an attempt that may be of this content.
	isUsed bool
	// hasRival is true if a ledger has an attempt of other content, which proves that the shard has bound the ID to that.
	hasRival bool
	// hasConflictRecord is true once a ledger has shown a pb.ConflictRecord of this content.
	hasConflictRecord bool
	// lacksConflictRecords is that of the ledgerRound.
	lacksConflictRecords bool
}

// deriveContent returns the state of the waiter's submission, or nil, and views without the attempts of other content.
func (d *derivation) deriveContent(views ledgerViews) (*pb.Cycle, ledgerViews) {
	hasMarker := hasRecord(views, func(record *pb.SubmissionRecord) bool { return record.RefusalDigest == d.digest })
	d.hasConflictRecord = d.hasConflictRecord || hasRecord(views, (*pb.SubmissionRecord).GetHasConflict)
	views = d.removeRivals(views)
	ownViews := selectViews(views, d.ledgers)
	cycle := d.joinViews(ownViews)
	if d.binding == bindingLost {
		swap.ResolveLostLegs(cycle, ownViews)
	}
	d.isUsed = hasRecord(ownViews, hasShardCommand)
	// An expired move may be another request's, and so may a marker beside it.
	mayHaveOtherMarker := swap.IsRequestedMove(d.submission) && isKnownByMarkerOnly(cycle) && !hasMarker
	switch {
	case d.isUsed && (!cycle.GetStatus().IsFinal() || mayHaveOtherMarker) && hasRecord(ownViews, isExpired):
		return d.deriveExpiredCycle(ownViews), views
	case d.isUsed && cycle.GetStatus().IsFinal() && cycle.Status != statusRefused && d.mayBeOtherContent(ownViews):
		return nil, views
	case d.isUsed:
		return cycle, views
	case hasMarker:
		return &pb.Cycle{SubmissionId: d.submissionID, Status: statusRefused, Reason: swap.ReasonAbandoned}, views
	case d.hasRival || d.binding.isConflict():
		return nil, views
	}
	// The marker of other content on one of its ledgers refuses this one too.
	return cycle, views
}

// mayBeOtherContent reports whether only the shard can tell whose attempts ownViews have. A ledger before
// machine.VersionContentKeys may lack their digest, and its legs omit no_wait. A requested move is identified by any leg.
func (d *derivation) mayBeOtherContent(ownViews ledgerViews) bool {
	return d.binding == bindingUnknown && !swap.IsRequestedMove(d.submission) &&
		!hasRecord(ownViews, func(record *pb.SubmissionRecord) bool {
			return record.SubmissionDigest != 0 || len(record.SettledDigests) == 1
		})
}

// removeRivals sets hasRival, and returns a copy of views in which the records of other content are empty.
func (d *derivation) removeRivals(views ledgerViews) ledgerViews {
	// A ledger before machine.VersionContentKeys may lack the digest that another ledger has for the same cycle.
	var rivalTimeoutsMS []int64
	for ledger, view := range views {
		if len(view.Record.GetSwaps()) > 0 && d.isRivalRecord(ledger, view) {
			rivalTimeoutsMS = append(rivalTimeoutsMS, getFirstTimeoutMS(view.Record))
		}
	}
	views, d.hasRival = maps.Clone(views), false
	for ledger, view := range views {
		if slices.Contains(rivalTimeoutsMS, getFirstTimeoutMS(view.Record)) ||
			isExpired(view.Record) && d.isRivalRecord(ledger, view) {
			// A shard that has accepted this content has lost the other, which stops it only on a common ledger.
			d.hasRival = d.hasRival || d.binding != bindingAccepted || slices.Contains(d.ledgers, ledger)
			view.Record = &pb.SubmissionRecord{}
			views[ledger] = view
		}
	}
	return views
}

// isRivalRecord requires that the record of view passes hasShardCommand.
func (d *derivation) isRivalRecord(ledger uint32, view swap.LedgerView) bool {
	record := view.Record
	switch {
	case !slices.Contains(d.ledgers, ledger):
		return true
	case swap.IsRequestedMove(d.submission) && record.Expired:
		// The same request may have had another provider, which only the shard or an earlier conflict can tell.
		return (d.binding == bindingOther || d.hasConflictRecord) && record.SubmissionDigest != d.attemptDigest
	case swap.IsRequestedMove(d.submission):
		return !swap.MatchesSubmission(swap.DeriveCycle(d.submissionID, ledgerViews{ledger: view}), d.submission)
	case len(record.SettledDigests) == 1:
		return record.SettledDigests[0] != d.digest
	case record.SubmissionDigest != 0:
		return record.SubmissionDigest != d.digest
	// The other cases are those of an attempt that a ledger before machine.VersionContentKeys has taken.
	case d.binding == bindingOther || d.binding == bindingOtherInFlight:
		return true
	case len(record.SettledDigests) > 0:
		return !slices.Contains(record.SettledDigests, d.digest)
	}
	return !record.Expired && !swap.MatchesSubmission(swap.DeriveCycle(d.submissionID, ledgerViews{ledger: view}), d.submission)
}

// deriveExpiredCycle returns the outcome of a submission whose history has expired on one of ownViews, or nil.
// A ledger keeps the final state of its legs for as long as the used ID.
func (d *derivation) deriveExpiredCycle(ownViews ledgerViews) *pb.Cycle {
	if !hasRecord(ownViews, func(record *pb.SubmissionRecord) bool { return record.SubmissionDigest == d.attemptDigest }) {
		return nil
	}
	ledgerCounts := map[pb.CycleStatus]int{}
	for ledger, view := range ownViews {
		ledgerCounts[summarizeView(ledger, view)]++
	}
	cycle := &pb.Cycle{SubmissionId: d.submissionID}
	switch claimedCount := ledgerCounts[statusSettled] + ledgerCounts[pb.CycleStatus_CYCLE_STATUS_PARTIAL]; {
	case ledgerCounts[statusSettled] == len(d.ledgers):
		cycle.Status = statusSettled
	case ledgerCounts[statusRefunded] == len(d.ledgers):
		cycle.Status = statusRefunded
	case ledgerCounts[statusRefused] > 0 && claimedCount == 0:
		cycle.Status, cycle.Reason = statusRefused, swap.ReasonAbandoned
	default:
		return nil
	}
	return cycle
}

// summarizeView is swap.SummarizeLegs for a cycle that is past its first timeout, and whose record may have expired.
func summarizeView(ledger uint32, view swap.LedgerView) pb.CycleStatus {
	switch record := view.Record; {
	case record.GetHasExpiredClaim():
		return statusSettled
	case record.GetExpired():
		return record.ExpiredStatus
	case swap.HasAcceptedLoss(view) && !swap.HasLegInState(record, pb.LegClaimed):
		return pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED
	}
	return swap.SummarizeLegs(view.Record, ledger)
}

// hasShardCommand reports whether a shard has started a cycle with the ID of record, and reached its ledger.
func hasShardCommand(record *pb.SubmissionRecord) bool {
	return len(record.GetSwaps()) > 0 || isExpired(record)
}

func isExpired(record *pb.SubmissionRecord) bool { return record.GetExpired() }

// getFirstTimeoutMS returns the time that identifies the cycle of record, or 0 if it has no attempt.
func getFirstTimeoutMS(record *pb.SubmissionRecord) int64 {
	if len(record.GetSwaps()) == 0 {
		return 0
	}
	return record.Swaps[0].Terms.FirstTimeoutMs
}
