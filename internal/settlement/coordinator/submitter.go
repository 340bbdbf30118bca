package coordinator

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The actor of a batch is one history value, so that neither a cycle's record nor its outcome grows. The key has the
// entry's time, which is each new cycle's submitted_at_ms, and then the batch's first sequence.
const (
	submitterKeyPrefix = "a"
	// idDigestBytes tells apart the batches of one millisecond.
	idDigestBytes = 8
)

func buildSubmitterKey(timeMS int64) []byte {
	return binary.BigEndian.AppendUint64([]byte(submitterKeyPrefix), uint64(timeMS))
}

// recordSubmitter follows applyBatch. It does nothing unless the request has begun the cycle with firstSequence.
func (m *Machine) recordSubmitter(actor *pb.Actor, firstSequence uint64) {
	if actor == nil || m.entry.Version < machine.VersionActors || m.submittedCount < firstSequence {
		return
	}
	record := &pb.SubmitterRecord{Actor: actor, IdDigests: make([]byte, 0, idDigestBytes*len(m.idKeys))}
	for index := range m.idKeys {
		record.IdDigests = append(record.IdDigests, m.idKeys[index][:idDigestBytes]...)
	}
	m.history.Put(binary.BigEndian.AppendUint64(buildSubmitterKey(m.timeMS), firstSequence), pb.Encode(record))
}

// findSubmitter returns the actor of the first batch with the cycle's ID at the time of its admission, or nil.
func findSubmitter(history machine.HistoryReader, cycle *pb.Cycle) (actor *pb.Actor, err error) {
	if swap.IsFinderID(cycle.SubmissionId) {
		return nil, nil
	}
	idKey, timeMS := getIDKey(cycle.SubmissionId), cycle.SubmittedAtMs
	scanError := history.Scan(buildSubmitterKey(timeMS), buildSubmitterKey(timeMS+1), func(_, value []byte) bool {
		var record pb.SubmitterRecord
		err = record.UnmarshalVT(value)
		for digest := range slices.Chunk(record.IdDigests, idDigestBytes) {
			if bytes.Equal(digest, idKey[:idDigestBytes]) {
				actor = record.Actor
			}
		}
		return err == nil && actor == nil
	})
	return actor, errors.Join(scanError, err)
}
