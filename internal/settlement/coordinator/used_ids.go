package coordinator

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// idSubmission is the kind of a submission's used ID. Its value is stored.
	idSubmission = 's'
	// reasonBits is the size of the refusal reason in a verdict. The cycle's status is above it.
	reasonBits = 8
)

// getSubmissionIDKey returns false for an ID of the finder, which repeats none after history has expired.
func getSubmissionIDKey(submissionID string) (key machine.IDKey, hasKey bool) {
	if strings.HasPrefix(submissionID, swap.FinderPrefix) {
		return key, false
	}
	return machine.NewIDKey(idSubmission, "", submissionID), true
}

// computeSubmissionDigest is equal for every rotation of legs. It need not resist
// collisions: a match by one would repeat an outcome, and start nothing.
func computeSubmissionDigest(amount int64, noWait bool, legs []*pb.Leg) uint64 {
	var buffer [1024]byte
	fields := binary.AppendVarint(buffer[:0], amount)
	if noWait {
		fields = binary.AppendVarint(buffer[:0], -amount)
	}
	lowest := slices.MinFunc(legs, func(left, right *pb.Leg) int { return strings.Compare(left.Payer, right.Payer) })
	firstIndex := slices.Index(legs, lowest)
	for offset := range legs {
		leg := legs[(firstIndex+offset)%len(legs)]
		fields = append(append(binary.AppendUvarint(fields, uint64(leg.Ledger)), leg.Payer...), 0)
		fields = binary.AppendUvarint(fields, uint64(len(leg.Allocations)))
		for _, allocation := range leg.Allocations {
			fields = append(append(binary.AppendVarint(fields, allocation.Amount), allocation.ObligationId...), 0)
		}
	}
	return xxhash.Sum64(fields)
}

// RecordSubmissionID keeps the verdict of a client's finished cycle beyond the
// retention of history. cursor and offset locate the cycle in the event stream.
func RecordSubmissionID(history machine.History, cycle *pb.Cycle, noWait bool, cursor uint64, offset uint32) {
	if key, hasKey := getSubmissionIDKey(cycle.SubmissionId); hasKey {
		history.PutID(key, machine.IDRecord{
			Digest: computeSubmissionDigest(cycle.Amount, noWait, cycle.Legs),
			Cursor: cursor, Detail: offset,
			Verdict: uint16(cycle.Status)<<reasonBits | uint16(cycle.Reason),
		})
	}
}

// repeatExpiredSubmission fills result and returns true if the submission's ID
// has an outcome that has expired from history.
func (a *application) repeatExpiredSubmission(submission *pb.CycleSubmission, result *pb.SubmissionResult) bool {
	key, hasKey := getSubmissionIDKey(submission.SubmissionId)
	if !hasKey {
		return false
	}
	record, isUsed := a.history.GetID(key)
	switch {
	case !isUsed:
	case record.Digest != computeSubmissionDigest(submission.Amount, submission.NoWait, submission.Legs):
		result.Error = pb.NewError(pb.ErrorCode_ERROR_CODE_ID_CONFLICT,
			"submission_id=%q was used with other fields", submission.SubmissionId)
	default:
		result.Duplicate, result.Cycle = true, &pb.Cycle{
			SubmissionId: submission.SubmissionId, Amount: submission.Amount,
			Legs: submission.Legs, HopCount: uint32(len(submission.Legs)),
			Status: pb.CycleStatus(record.Verdict >> reasonBits), Reason: pb.RefusalReason(uint8(record.Verdict)),
		}
	}
	return isUsed
}
