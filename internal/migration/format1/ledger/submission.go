package ledger

import (
	"google.golang.org/protobuf/proto"

	"bytes"
	"slices"

	"github.com/cervane/cervane/internal/migration/format1/pb"
	"github.com/cervane/cervane/internal/migration/format1/swap"
)

type hashlock = [swap.SecretSize]byte

// submission is this ledger's part of every attempt to settle one cycle. It is
// in memory while a leg is open, and in history otherwise. A late command loads
// it again, so the history record is also the tombstone of a cancelled swap.
type submission struct {
	id    string
	swaps []*swapState
	// refusal is the marker that makes the outcome REFUSED.
	refusal      pb.RefusalReason
	openLegCount int
	// touched is true while the submission is in Ledger.touchedSubmissions.
	touched bool
	// changed is true if history lacks the current state.
	changed bool
}

// swapState is this ledger's part of one attempt.
type swapState struct {
	submission *submission
	terms      *pb.SwapTerms
	// legs is in leg index order.
	legs      []*leg
	cancelled bool
	// deadlineMS and timerIndex place the swap in Ledger.timers; timerIndex is -1 outside it.
	deadlineMS int64
	timerIndex int
}

func (s *swapState) findLeg(index int) *leg {
	for _, candidate := range s.legs {
		if candidate.index == index {
			return candidate
		}
	}
	return nil
}

func (s *swapState) hasClaimedLeg() bool {
	return slices.ContainsFunc(s.legs, func(candidate *leg) bool { return candidate.state == stateClaimed })
}

// compareSwaps is a total order that does not depend on how the swaps came into memory.
func compareSwaps(left, right *swapState) int {
	return bytes.Compare(left.terms.Hashlock, right.terms.Hashlock)
}

// findSubmission returns a submission from memory or history, or nil.
func (l *Ledger) findSubmission(id string) *submission {
	if found := l.submissions[id]; found != nil {
		return found
	}
	record := loadMessage[pb.SubmissionRecord](l, l.buildKey(keySubmission, id))
	if record == nil {
		return nil
	}
	loaded := l.addSubmissionRecord(record)
	l.markForArchiving(loaded)
	return loaded
}

// openSubmission is findSubmission, but creates a submission that is unknown.
func (l *Ledger) openSubmission(id string) *submission {
	if found := l.findSubmission(id); found != nil {
		return found
	}
	created := &submission{id: id}
	l.submissions[id] = created
	l.markForArchiving(created)
	return created
}

// findSwap returns the swap of key, or nil. A swap that has ended is found
// only with its submissionID.
func (l *Ledger) findSwap(key hashlock, submissionID string) *swapState {
	if l.swaps[key] == nil && submissionID != "" {
		l.findSubmission(submissionID)
	}
	return l.swaps[key]
}

// openSwap returns the swap of terms, and creates it if it is unknown.
func (l *Ledger) openSwap(terms *pb.SwapTerms) (*swapState, *pb.LedgerResult) {
	owner := l.openSubmission(terms.SubmissionId)
	existing := l.swaps[hashlock(terms.Hashlock)]
	if existing == nil {
		owner.changed = true
		return l.addSwap(owner, terms), nil
	}
	if !haveEqualEncoding(existing.terms, terms) {
		return nil, newRejection(pb.ErrorCode_ERROR_CODE_ID_CONFLICT, "cycle_id=%x is known with other terms", terms.Hashlock)
	}
	return existing, nil
}

func haveEqualEncoding(left, right proto.Message) bool {
	return bytes.Equal(pb.Encode(left), pb.Encode(right))
}

func (l *Ledger) addSwap(owner *submission, terms *pb.SwapTerms) *swapState {
	added := &swapState{submission: owner, terms: terms, timerIndex: -1}
	owner.swaps = append(owner.swaps, added)
	l.swaps[hashlock(terms.Hashlock)] = added
	return added
}

// addSubmissionRecord puts record in memory. It leaves the accounts, queues,
// timers and totals of open legs to the caller.
func (l *Ledger) addSubmissionRecord(record *pb.SubmissionRecord) *submission {
	added := &submission{id: record.SubmissionId, refusal: record.Refusal}
	l.submissions[added.id] = added
	for _, swapRecord := range record.Swaps {
		state := l.addSwap(added, swapRecord.Terms)
		state.cancelled = swapRecord.Cancelled
		for _, legRecord := range swapRecord.Legs {
			state.legs = append(state.legs, newLegFromRecord(state, legRecord))
		}
	}
	return added
}

// buildRecord returns a record that shares only immutable messages with the ledger.
func (s *submission) buildRecord() *pb.SubmissionRecord {
	return s.fillRecord(&pb.SubmissionRecord{})
}

// fillRecord overwrites record, and reuses the messages in it.
func (s *submission) fillRecord(record *pb.SubmissionRecord) *pb.SubmissionRecord {
	record.SubmissionId, record.Refusal, record.Swaps = s.id, s.refusal, resizeMessages(record.Swaps, len(s.swaps))
	for swapIndex, state := range s.swaps {
		swapRecord := record.Swaps[swapIndex]
		swapRecord.Terms, swapRecord.Cancelled, swapRecord.Legs = state.terms, state.cancelled, resizeMessages(swapRecord.Legs, len(state.legs))
		for legIndex, source := range state.legs {
			source.fillRecord(swapRecord.Legs[legIndex])
		}
	}
	return record
}

// markForArchiving has archiveSubmissions consider target.
func (l *Ledger) markForArchiving(target *submission) {
	if !target.touched {
		target.touched = true
		l.touchedSubmissions = append(l.touchedSubmissions, target)
	}
}

// archiveSubmissions moves each touched submission with no open leg to history.
func (l *Ledger) archiveSubmissions() {
	for _, target := range l.touchedSubmissions {
		target.touched = false
		if target.openLegCount > 0 {
			continue
		}
		if target.changed {
			l.storeMessage(l.buildKey(keySubmission, target.id), target.fillRecord(&l.output.submission))
		}
		for _, state := range target.swaps {
			delete(l.swaps, hashlock(state.terms.Hashlock))
		}
		delete(l.submissions, target.id)
	}
	clear(l.touchedSubmissions)
	l.touchedSubmissions = l.touchedSubmissions[:0]
}

// abandonSubmission guarantees that a submission that this ledger has never seen cannot
// lock every leg, and so cannot settle.
func (l *Ledger) abandonSubmission(command *pb.AbandonCommand) *pb.LedgerResult {
	if err := swap.ValidateID("submission_id", command.SubmissionId); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	target := l.openSubmission(command.SubmissionId)
	if len(target.swaps) == 0 {
		target.setRefusal(pb.RefusalReason_REFUSAL_REASON_COORDINATOR_UNAVAILABLE)
	}
	return &pb.LedgerResult{Refusal: target.refusal}
}

// setRefusal records the refusal marker unless there is one.
func (s *submission) setRefusal(reason pb.RefusalReason) {
	if s.refusal == noRefusal {
		s.refusal, s.changed = reason, true
	}
}
