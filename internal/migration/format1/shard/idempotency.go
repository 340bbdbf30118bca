package shard

import (
	"crypto/sha256"

	"github.com/cervane/cervane/internal/migration/format1/pb"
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
func (a *applyContext) storeFinishedCycle(record *pb.CycleRecord, cycle *pb.Cycle, encoded []byte, location eventLocation) {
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
	value := pb.Encode(finished)
	cycle.SubmissionId, cycle.CycleId, cycle.Legs = submissionID, cycleID, record.Legs

	a.key = appendSubmissionKey(a.key[:0], submissionID)
	a.history.Put(a.key, value)
}
