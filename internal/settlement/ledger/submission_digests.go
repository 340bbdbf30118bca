package ledger

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// idSubmissionDigest, submission ID: a used ID with the digest of that command.
const idSubmissionDigest = 'd'

func (l *Ledger) recordDigests(command *pb.RecordDigestsCommand) *pb.LedgerResult {
	if l.version < machine.VersionSubmissionDigests || len(command.GetDigests()) != len(command.GetSubmissionIds()) {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "command has no known kind")
	}
	for index, id := range command.GetSubmissionIds() {
		if used, _ := l.history.GetID(getSubmissionIDKey(id)); used.Cursor != 0 {
			// The ID's cycle is claimed, so this digest may be that of a reuse after a shard's loss.
			continue
		}
		l.history.PutID(machine.NewIDKey(idSubmissionDigest, "", id), machine.IDRecord{Digest: command.Digests[index]})
	}
	return accepted
}

// addSubmissionDigests sets SubmissionDigest in the record of each of ids that is a client's and has an attempt
// or an expired claim.
func addSubmissionDigests(source journal.Source, ids []string, records []*pb.SubmissionRecord) error {
	for index, id := range ids {
		if isFinderID(id) || len(records[index].Swaps) == 0 && !records[index].HasExpiredClaim {
			continue
		}
		used, _, err := source.GetID(machine.NewIDKey(idSubmissionDigest, "", id))
		if err != nil {
			return err
		}
		records[index].SubmissionDigest = used.Digest
	}
	return nil
}
