package coordinator

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// submissionKeyPrefix starts the history key of a FinishedCycle.
	submissionKeyPrefix = 's'
	digestSize          = 16
)

func appendSubmissionKey(key []byte, submissionID string) []byte {
	return append(append(key, submissionKeyPrefix), submissionID...)
}

// storeFinishedCycle makes the submission's outcome the answer to every repetition (S7).
func (a *application) storeFinishedCycle(record *pb.CycleRecord, cycle *pb.Cycle, encoded []byte, location eventLocation) {
	a.digest = sha256.Sum256(encoded)
	finished := &a.finished
	finished.Summary, finished.Hashlock, finished.NoWait = cycle, record.Terms.Hashlock, record.NoWait
	finished.FirstPayer, finished.SetOffLegs, finished.Digest = record.Legs[0].Payer, 0, a.digest[:digestSize]
	finished.Cursor, finished.Offset = location.cursor, location.offset
	for index, leg := range record.Legs {
		if leg.SetOff {
			finished.SetOffLegs |= 1 << index
		}
	}
	submissionID, cycleID := cycle.SubmissionId, cycle.CycleId
	cycle.SubmissionId, cycle.CycleId, cycle.Legs = "", "", nil
	a.value, _ = pb.AppendMessage(a.value[:0], finished)
	cycle.SubmissionId, cycle.CycleId, cycle.Legs = submissionID, cycleID, record.Legs

	a.key = appendSubmissionKey(a.key[:0], submissionID)
	a.history.Put(a.key, a.value)
	RecordSubmissionID(a.history, cycle, record.NoWait, location.cursor, location.offset)
}

func decodeFinishedCycle(submissionID string, value []byte) (*pb.FinishedCycle, error) {
	finished := &pb.FinishedCycle{Summary: &pb.Cycle{}}
	if err := finished.UnmarshalVT(value); err != nil {
		return nil, fmt.Errorf("decode the FinishedCycle of submission_id=%q: %w", submissionID, err)
	}
	return finished, nil
}

// findFinishedCycle returns nil if the history has no outcome of submissionID.
func findFinishedCycle(events *eventReader, submissionID string) (*pb.Cycle, error) {
	value, err := events.history.Get(appendSubmissionKey(nil, submissionID))
	if err != nil || value == nil {
		return nil, err
	}
	finished, err := decodeFinishedCycle(submissionID, value)
	if err != nil {
		return nil, err
	}
	return events.readCycle(eventLocation{cursor: finished.Cursor, offset: finished.Offset})
}

// answerFinishedSubmission rebuilds the stored outcome with the legs of
// submission. The result has the stored digest only if the legs are the same.
func answerFinishedSubmission(submission *pb.CycleSubmission, value []byte) (*pb.Cycle, *pb.Error) {
	finished, err := decodeFinishedCycle(submission.SubmissionId, value)
	if err != nil {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INTERNAL, "%v", err)
	}
	cycle := finished.Summary
	cycle.SubmissionId, cycle.CycleId = submission.SubmissionId, swap.FormatCycleID(finished.Hashlock)
	cycle.Legs = rotateLegs(submission.Legs, finished.FirstPayer)
	for index, leg := range cycle.Legs {
		leg.SetOff = finished.SetOffLegs&(1<<index) != 0
	}
	digest := sha256.Sum256(pb.Encode(cycle))
	hasSameLegs := bytes.Equal(digest[:digestSize], finished.Digest)
	if conflict := checkRepetition(submission, cycle.Amount, finished.NoWait, hasSameLegs); conflict != nil {
		return nil, conflict
	}
	return cycle, nil
}

func checkRepeatsRecord(submission *pb.CycleSubmission, record *pb.CycleRecord) *pb.Error {
	hasSameLegs := slices.EqualFunc(rotateLegs(submission.Legs, record.Legs[0].Payer), record.Legs, isSameLeg)
	return checkRepetition(submission, record.Terms.Amount, record.NoWait, hasSameLegs)
}

// checkRepetition reports a conflict unless submission repeats the first use of its ID.
func checkRepetition(submission *pb.CycleSubmission, amount int64, noWait, hasSameLegs bool) *pb.Error {
	const format = "submission_id=%q was used with %s=%v, and now has %v"
	code, submissionID := pb.ErrorCode_ERROR_CODE_ID_CONFLICT, submission.SubmissionId
	switch {
	case submission.Amount != amount:
		return pb.NewError(code, format, submissionID, "amount", amount, submission.Amount)
	case submission.NoWait != noWait:
		return pb.NewError(code, format, submissionID, "no_wait", noWait, submission.NoWait)
	case !hasSameLegs:
		return pb.NewError(code, "submission_id=%q was used with other legs", submissionID)
	}
	return nil
}

// rotateLegs returns legs starting with that of firstPayer, if it has one.
func rotateLegs(legs []*pb.Leg, firstPayer string) []*pb.Leg {
	firstIndex := max(slices.IndexFunc(legs, func(leg *pb.Leg) bool { return leg.Payer == firstPayer }), 0)
	return slices.Concat(legs[firstIndex:], legs[:firstIndex])
}

func isSameLeg(left, right *pb.Leg) bool {
	return left.Ledger == right.Ledger && left.Payer == right.Payer && left.Payee == right.Payee &&
		slices.EqualFunc(left.Allocations, right.Allocations, func(first, second *pb.Allocation) bool {
			return first.ObligationId == second.ObligationId && first.Amount == second.Amount
		})
}
