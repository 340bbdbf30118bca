package ledger

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func isFinderID(submissionID string) bool { return strings.HasPrefix(submissionID, swap.FinderPrefix) }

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
func (l *Ledger) findSubmission(id string, idHash uint64, depth searchDepth) *swapState {
	if found := l.swaps.findSubmission(id, idHash); found != nil || depth == searchMemory {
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
	l.markForArchiving(&loaded.owner)
	return loaded
}

// openSubmission is findSubmission, but creates a submission that is unknown.
func (l *Ledger) openSubmission(id string, idHash uint64, depth searchDepth) *swapState {
	opened := l.findSubmission(id, idHash, depth)
	if opened == nil {
		opened = l.swaps.addSubmission(id, idHash)
		l.markForArchiving(&opened.owner)
	}
	return opened
}

// findSwap returns the swap of hashlock, or nil. A swap that has ended is found only with its submissionID.
func (l *Ledger) findSwap(hashlock *wire.Hash, submissionID string) *swapState {
	if found := l.swaps.findSwap(hashlock); found != nil || submissionID == "" {
		return found
	}
	l.findSubmission(submissionID, compact.HashString(submissionID), searchJournal)
	return l.swaps.findSwap(hashlock)
}

// errClaimedInJournal answers a shard's command for a submission of isClaimedInJournal. It is never modified.
var errClaimedInJournal = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_LEG_STATE,
	"the submission has ended with a claim, whose legs only a query reports")

// openSwap returns the swap of command, and creates it if it is unknown. mayHaveEnded is from tombstoneSet.findSwap.
func (l *Ledger) openSwap(command *wire.Command, idHash uint64, mayHaveEnded bool) (*swapState, *pb.Error) {
	terms, depth := &command.Terms, searchMemory
	switch {
	case l.timeMS >= terms.LeaseUntilMS || mayHaveEnded:
		depth = searchJournal
	case !isFinderID(terms.SubmissionID):
		// Tombstones cover a client's claimed swaps, but not its refusal markers or cancelled attempts.
		depth = searchKeys
	}
	first := l.openSubmission(terms.SubmissionID, idHash, depth)
	if depth == searchJournal && !first.hasAttempt() && l.isClaimedInJournal(terms.SubmissionID) {
		// A new record would hide the claim.
		return nil, errClaimedInJournal
	}
	existing := l.swaps.findSwap(&terms.Hashlock)
	if existing == nil && l.hasEarlierCycle(first, terms) {
		return nil, errEarlierCycle
	}
	if existing == nil {
		if command.Digest != 0 && !first.hasAttempt() {
			l.history.PutID(getDigestKey(terms.SubmissionID), machine.IDRecord{Digest: command.Digest})
		}
		first.owner.isChanged = true
		l.retention.maxLeadMS = max(l.retention.maxLeadMS, terms.FirstTimeoutMS-l.timeMS)
		return l.swaps.addSwap(first, terms), nil
	}
	if existing.submission != first.index || !existing.equalsTerms(terms) {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_ID_CONFLICT, "cycle_id=%x is known with other terms",
			terms.Hashlock)
	}
	return existing, nil
}

// markForArchiving has archiveSubmissions consider target.
func (l *Ledger) markForArchiving(target *submission) {
	if !target.isTouched {
		target.isTouched = true
		l.touchedSubmissions = append(l.touchedSubmissions, target.index)
	}
}

// archiveSubmissions moves each touched submission with no open leg to history.
func (l *Ledger) archiveSubmissions() {
	for _, index := range l.touchedSubmissions {
		first := l.swaps.records.Modify(index)
		first.owner.isTouched = false
		if first.owner.openLegCount > 0 {
			continue
		}
		if first.owner.isChanged {
			l.endSubmission(first)
		}
		l.swaps.removeSubmission(first)
	}
	l.touchedSubmissions = l.touchedSubmissions[:0]
}

// endSubmission writes the submission that first holds to history, and leaves a tombstone. It has no open leg.
func (l *Ledger) endSubmission(first *swapState) {
	id := l.swaps.getSubmissionID(first)
	if first.isClaimedAtOnce && first.next == compact.None && first.lockedLegs == 0 &&
		first.owner.refusal == noRefusal {
		// The journal holds the legs, and indexes a finder's submissions itself.
		l.tombstones.addClaimed(&first.swapTerms, first.legsByState[pb.LegClaimed])
		if !isFinderID(id) {
			l.history.PutID(machine.NewIDKey(idSubmission, "", id), machine.IDRecord{Cursor: l.cursor})
		}
		return
	}
	if first.hasAttempt() {
		l.tombstones.addEnded(id, first.firstTimeoutMS, first.leaseUntilMS)
	}
	reader := l.newSwapReader()
	record := reader.buildRecord(first)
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
	if isFinderID(id) && command.Reason == noRefusal {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"submission_id=%q is a finder's, expected the reason of its refusal", id)
	}
	first := l.openSubmission(id, compact.HashString(id), searchJournal)
	target, isUnseen := &first.owner, !first.hasAttempt()
	if isUnseen && (l.hasJoinedSubmission(id) || l.isClaimedInJournal(id)) {
		// The ID has a marker already, or a cycle that may have settled: in the journal, or expired from it.
		if target.refusal != noRefusal {
			l.storeContentMarker(id, command.Digest)
		}
		return &pb.LedgerResult{Refusal: target.refusal}
	}
	isCopy := command.Reason != noRefusal
	for state := range l.swaps.listSwaps(first) {
		// Another cycle that reuses the ID has another first timeout.
		isCopy = isCopy && state.firstTimeoutMS == command.FirstTimeoutMs &&
			state.legsByState[pb.LegClaimed] == 0
	}
	if isUnseen && target.refusal == noRefusal {
		l.storeMarker(command, cmp.Or(command.Reason, swap.ReasonAbandoned))
	}
	if isUnseen || isCopy {
		target.setRefusal(cmp.Or(command.Reason, swap.ReasonAbandoned))
		l.tombstones.addEnded(id, command.FirstTimeoutMs, command.FirstTimeoutMs)
	}
	return &pb.LedgerResult{Refusal: target.refusal}
}

// setRefusal records the refusal marker unless there is one.
func (s *submission) setRefusal(reason pb.RefusalReason) {
	if s.refusal == noRefusal {
		s.refusal, s.isChanged = reason, true
	}
}
