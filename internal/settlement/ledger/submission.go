package ledger

import (
	"cmp"
	"fmt"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// searchDepth tells where a submission that is not in memory may be.
type searchDepth uint8

const (
	searchMemory searchDepth = iota
	// searchKeys finds every submission that did not end with a claim of all its legs.
	searchKeys
	// searchJournal finds those too, but from machine.VersionKeyedLookups on, only isClaimedInJournal tells of them.
	searchJournal
)

// findSubmission returns the record that holds a submission from memory or history, or nil.
// idHash is compact.HashString(id).
func (l *Ledger) findSubmission(id string, idHash uint64, depth searchDepth) *swaps.Swap {
	if found := l.swaps.FindSubmission(id, idHash); found != nil || depth == searchMemory {
		return found
	}
	record := l.loadSubmission(id, depth)
	if record == nil {
		return nil
	}
	loaded, err := l.addSubmissionRecord(record)
	if err != nil {
		// The record passed its checksum, so this package wrote it. Continuing would let replicas diverge.
		panic(fmt.Sprintf("load submission_id=%q: %v", id, err))
	}
	l.markForArchiving(&loaded.Owner)
	return loaded
}

// openSubmission is findSubmission, but creates a submission that is unknown.
func (l *Ledger) openSubmission(id string, idHash uint64, depth searchDepth) *swaps.Swap {
	opened := l.findSubmission(id, idHash, depth)
	if opened == nil {
		opened = l.swaps.AddSubmission(id, idHash)
		l.markForArchiving(&opened.Owner)
	}
	return opened
}

// findSwap returns the swap of hashlock, or nil. A swap that has ended is found only with its submissionID.
func (l *Ledger) findSwap(hashlock *wire.Hash, submissionID string) *swaps.Swap {
	if found := l.swaps.FindSwap(hashlock); found != nil || submissionID == "" {
		return found
	}
	l.findSubmission(submissionID, compact.HashString(submissionID), searchJournal)
	return l.swaps.FindSwap(hashlock)
}

// errClaimedInJournal answers a shard's command for a submission of isClaimedInJournal. It is never modified.
var errClaimedInJournal = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_LEG_STATE,
	"the submission has ended with a claim, whose legs only a query reports")

// openSwap returns the swap of command, and creates it if it is unknown. mayHaveEnded is from swaps.TombstoneSet.findSwap.
func (l *Ledger) openSwap(command *wire.Command, idHash uint64, mayHaveEnded bool) (*swaps.Swap, *pb.Error) {
	terms, depth := &command.Terms, searchMemory
	switch {
	case l.timeMS >= terms.LeaseUntilMS || mayHaveEnded:
		depth = searchJournal
	case !swaps.IsFinderID(terms.SubmissionID):
		// Tombstones cover a client's claimed swaps, but not its refusal markers or cancelled attempts.
		depth = searchKeys
	}
	first := l.openSubmission(terms.SubmissionID, idHash, depth)
	if depth == searchJournal && !first.HasAttempt() && l.isClaimedInJournal(terms.SubmissionID) {
		// A new record would hide the claim.
		return nil, errClaimedInJournal
	}
	existing := l.swaps.FindSwap(&terms.Hashlock)
	if existing == nil && l.hasEarlierCycle(first, terms) {
		return nil, errEarlierCycle
	}
	if existing == nil {
		if command.Digest != 0 && !first.HasAttempt() {
			l.history.PutID(getDigestKey(terms.SubmissionID), machine.IDRecord{Digest: command.Digest})
		}
		first.Owner.IsChanged = true
		l.retention.maxLeadMS = max(l.retention.maxLeadMS, terms.FirstTimeoutMS-l.timeMS)
		return l.swaps.AddSwap(first, terms), nil
	}
	if !existing.IsAttemptOf(first) || !existing.EqualsTerms(terms) {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_ID_CONFLICT, "cycle_id=%x is known with other terms",
			terms.Hashlock)
	}
	return existing, nil
}

// markForArchiving has archiveSubmissions consider target.
func (l *Ledger) markForArchiving(target *swaps.Submission) {
	if !target.IsTouched {
		target.IsTouched = true
		l.touchedSubmissions = append(l.touchedSubmissions, target.Index)
	}
}

// archiveSubmissions moves each touched submission with no open leg to history.
func (l *Ledger) archiveSubmissions() {
	for _, index := range l.touchedSubmissions {
		first := l.swaps.ModifySwap(index)
		first.Owner.IsTouched = false
		if first.Owner.OpenLegCount > 0 {
			continue
		}
		if first.Owner.IsChanged {
			l.endSubmission(first)
		}
		l.swaps.RemoveSubmission(first)
	}
	l.touchedSubmissions = l.touchedSubmissions[:0]
}

// endSubmission writes the submission that first holds to history, and leaves a tombstone. It has no open leg.
func (l *Ledger) endSubmission(first *swaps.Swap) {
	id := l.swaps.GetSubmissionID(first)
	if first.IsClaimedAtOnce && !first.HasNextAttempt() && first.LockedLegs == 0 &&
		first.Owner.Refusal == noRefusal {
		// The journal holds the legs, and indexes a finder's submissions itself.
		l.tombstones.AddClaimed(&first.Terms, first.LegsByState[pb.LegClaimed])
		if !swaps.IsFinderID(id) {
			l.history.PutID(machine.NewIDKey(idSubmission, "", id), machine.IDRecord{Cursor: l.cursor})
		}
		return
	}
	if first.HasAttempt() {
		l.tombstones.AddEnded(id, first.FirstTimeoutMS, first.LeaseUntilMS)
	}
	reader := l.swaps.NewReader(l.config.ID, &l.accounts)
	record := reader.BuildRecord(first)
	l.archiveSubmission(record)
	l.storeFinalState(record)
}

// abandonSubmission guarantees that a submission that this ledger has never seen cannot
// lock every leg, and so cannot settle. With a reason, it copies a final refusal to this ledger.
func (l *Ledger) abandonSubmission(command *pb.AbandonCommand) *pb.LedgerResult {
	id := command.SubmissionId
	if err := swap.ValidateID("submission_id", id); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	if swaps.IsFinderID(id) && command.Reason == noRefusal {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"submission_id=%q is a finder's, expected the reason of its refusal", id)
	}
	first := l.openSubmission(id, compact.HashString(id), searchJournal)
	target, isUnseen := &first.Owner, !first.HasAttempt()
	if isUnseen && (l.hasJoinedSubmission(id) || l.isClaimedInJournal(id)) {
		// The ID has a marker already, or a cycle that may have settled: in the journal, or expired from it.
		if target.Refusal != noRefusal {
			l.storeContentMarker(id, command.Digest)
		}
		return &pb.LedgerResult{Refusal: target.Refusal}
	}
	isCopy := command.Reason != noRefusal
	for state := range l.swaps.ListSwaps(first) {
		// Another cycle that reuses the ID has another first timeout.
		isCopy = isCopy && state.FirstTimeoutMS == command.FirstTimeoutMs &&
			state.LegsByState[pb.LegClaimed] == 0
	}
	if isUnseen && target.Refusal == noRefusal {
		l.storeMarker(command, cmp.Or(command.Reason, swap.ReasonAbandoned))
	}
	if isUnseen || isCopy {
		target.SetRefusal(cmp.Or(command.Reason, swap.ReasonAbandoned))
		l.tombstones.AddEnded(id, command.FirstTimeoutMs, command.FirstTimeoutMs)
	}
	return &pb.LedgerResult{Refusal: target.Refusal}
}
