package driver

import (
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxDigestsPerCall keeps a request far below the replica's payload limit.
const maxDigestsPerCall = 5_000

// attachDigest returns the wire.Command.Digest of a reservation or a cancellation of c, a client's cycle.
// Until an upgrade is finished, the ledger takes the digest only in a command of its own, which is sent once.
func (l *link) attachDigest(c *cycle) uint64 {
	if l.version >= machine.VersionContentKeys {
		return c.digest
	}
	l.digests.SubmissionIds = append(l.digests.SubmissionIds, c.record.Terms.SubmissionID)
	l.digests.Digests = append(l.digests.Digests, c.digest)
	return 0
}

// appendDigestCalls appends the calls that attachDigest has queued. Their responses are ignored.
func (l *link) appendDigestCalls(calls []*Call) []*Call {
	digests := l.digests.Digests
	for ids := range slices.Chunk(l.digests.SubmissionIds, maxDigestsPerCall) {
		kind := &pb.LedgerCommand_RecordDigests{
			RecordDigests: &pb.RecordDigestsCommand{SubmissionIds: ids, Digests: digests[:len(ids)]},
		}
		payload := pb.Encode(&pb.LedgerRequest{Commands: []*pb.LedgerCommand{{Kind: kind}}})
		calls = append(calls, &Call{Ledger: l.ledger, Kind: CallHighPriority, Payload: payload, isFinished: true})
		digests = digests[len(ids):]
	}
	l.digests.SubmissionIds, l.digests.Digests = nil, nil
	return calls
}
