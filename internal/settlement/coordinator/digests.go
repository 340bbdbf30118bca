package coordinator

import (
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A ledger sees only its own legs of a cycle, and never no_wait. So the shard sends the digest of a client's submission
// ahead of its swap commands, and a gateway without the shard can tell a repetition from a reuse of the ID.

// addDigest precedes each sending of a task's command. An optimistic attempt reserves
// all legs at once and settles only with all ledgers, so that of leg 0 suffices.
func (d *Driver) addDigest(t task) {
	record := &t.cycle.record
	isNeeded := t.kind == taskCancel || t.kind == taskReserve && (t.legs.getFirst() == 0 || !t.cycle.isOptimistic())
	if !isNeeded || isFinderID(record.terms.SubmissionID) {
		return
	}
	target := &d.links[record.terms.Ledgers[t.legs.getFirst()]]
	if len(target.digests) == 0 || len(target.digests[len(target.digests)-1].Digests) == maxCopiesPerCall {
		target.digests = append(target.digests, &pb.RecordDigestsCommand{})
	}
	command := target.digests[len(target.digests)-1]
	command.SubmissionIds = append(command.SubmissionIds, record.terms.SubmissionID)
	command.Digests = append(command.Digests, d.getSubmission(record).ComputeMarkerDigest())
}

// takeDigestCalls returns the calls for the link's digests. Their responses are ignored.
func (l *link) takeDigestCalls() (calls []*Call) {
	for _, digests := range l.digests {
		command := &pb.LedgerCommand{Kind: &pb.LedgerCommand_RecordDigests{RecordDigests: digests}}
		payload := pb.Encode(&pb.LedgerRequest{Commands: []*pb.LedgerCommand{command}})
		calls = append(calls, &Call{Ledger: l.ledger, Kind: CallHighPriority, Payload: payload, isFinished: true})
	}
	l.digests = nil
	return calls
}
