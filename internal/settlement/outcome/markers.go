package outcome

import (
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A gateway that refuses a submission first marks the cycle's own ledgers, which keeps it from settling. It then copies
// the marker to every other reachable ledger, so a marker on any ledger proves that its content is REFUSED.

// addMarkerCommands adds the markers that the ledgers lack, and reports whether there is one.
func (d *derivation) addMarkerCommands(commands map[uint32][]*pb.LedgerCommand) (hasAdded bool) {
	if d.isConflict() && !d.hasConflictRecord {
		return d.addConflictCommands(commands)
	}
	abandon, ledgers := d.planMarkers()
	for _, ledger := range ledgers {
		if view, hasAnswered := d.views[ledger]; hasAnswered && d.needsMarker(view.Record) {
			// A marker alone would read as REFUSED, and a ledger takes the record only before it.
			if d.hasConflictRecord && !d.isUsed && !view.Record.GetHasConflict() {
				commands[ledger] = append(commands[ledger], d.buildConflictCommand())
			}
			command := &pb.LedgerCommand{Kind: &pb.LedgerCommand_Abandon{Abandon: abandon}}
			commands[ledger], hasAdded = append(commands[ledger], command), true
		}
	}
	return hasAdded
}

// addConflictCommands adds a pb.ConflictRecord for each reachable ledger of the content, and reports whether there is one.
func (d *derivation) addConflictCommands(commands map[uint32][]*pb.LedgerCommand) (hasAdded bool) {
	for ledger := range selectViews(d.views, d.ledgers) {
		commands[ledger], hasAdded = append(commands[ledger], d.buildConflictCommand()), true
	}
	return hasAdded
}

func (d *derivation) buildConflictCommand() *pb.LedgerCommand {
	record := &pb.RecordAnswersCommand{Conflicts: []*pb.ConflictRecord{{SubmissionId: d.submissionID, Digest: d.digest}}}
	return &pb.LedgerCommand{Kind: &pb.LedgerCommand_RecordAnswers{RecordAnswers: record}}
}

// planMarkers returns the next marker of the derivation, and the ledgers that should have it.
// On a ledger that has not seen the cycle, a marker makes REFUSED final even if the shard returns.
func (d *derivation) planMarkers() (abandon *pb.AbandonCommand, ledgers []uint32) {
	abandon = &pb.AbandonCommand{SubmissionId: d.submissionID, Digest: d.digest}
	switch status := d.cycle.GetStatus(); {
	case d.deadlineMS != 0 && (d.cycle != nil || d.mayHaveExpired()):
		return nil, nil
	case d.deadlineMS != 0:
		// A ledger looks for the marker of a found cycle only from the end of its lease on, which the deadline bounds.
		abandon.Reason = swap.ReasonAbandoned
		return abandon, slices.DeleteFunc(slices.Clone(d.ledgers),
			func(ledger uint32) bool { return d.views[ledger].TimeMS < d.deadlineMS })
	case status == statusRefused:
		abandon.Reason, abandon.FirstTimeoutMs = d.cycle.Reason, d.cycle.FirstTimeoutMs
		return abandon, d.listRefusalLedgers()
	case d.submission == nil || status.IsFinal():
		return nil, nil
	case d.cycle == nil && !d.isUsed && !d.hasRival && !d.binding.isConflict():
		// The shard may never have got the submission.
		abandon.Submission, abandon.Shard = d.submission, d.shard
	case !isKnown(d.cycle):
		return nil, nil
	}
	return abandon, slices.DeleteFunc(slices.Clone(d.ledgers), d.mayHaveLostCycle)
}

// listRefusalLedgers returns the ledgers to which a final refusal is copied, so that each proves it alone.
func (d *derivation) listRefusalLedgers() []uint32 {
	switch {
	case !isKnownByMarkerOnly(d.cycle):
		return listLedgers(d.cycle)
	case d.submission == nil:
		return d.ledgers
	case d.isUsed:
		// The cycle has expired, and its used IDs prove the refusal.
		return nil
	}
	return slices.Sorted(maps.Keys(d.views))
}

func (d *derivation) needsMarker(record *pb.SubmissionRecord) bool {
	isMarked := record.GetRefusal() != pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED
	if len(record.GetSwaps()) > 0 {
		return !isMarked && d.cycle.GetStatus().IsFinal()
	}
	return !isMarked || d.digest != 0 && record.RefusalDigest != d.digest
}

// mayHaveLostCycle reports whether ledger, which has no trace of the submission, may have lost it with an accepted loss
// of its data while another ledger holds it. A marker there would then be no proof of a refusal.
func (d *derivation) mayHaveLostCycle(ledger uint32) bool {
	view := d.views[ledger]
	return swap.MayPrecedeLoss(view.TimeMS, view.LossAcceptedBeforeMS) &&
		(d.cycle != nil || len(listSilentLedgers(slices.Clone(d.ledgers), d.views)) > 0)
}
