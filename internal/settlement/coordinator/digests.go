package coordinator

import (
	"fmt"

	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A ledger sees only its own legs of a cycle, and never no_wait. So the shard sends the digest of a client's submission
// ahead of its swap commands, and a gateway without the shard can tell a repetition from a reuse of the ID.

// digestBatch is a command with one task for each of its digests.
type digestBatch struct {
	command pb.RecordDigestsCommand
	tasks   []task
}

// sendDigests sends the digest of a client's cycle to each available ledger of legs that has not answered
// it, and repeats it after pollIntervalMS. It reports whether all those ledgers have answered.
func (d *Driver) sendDigests(c *cycle, legs legSet) (isConfirmed bool) {
	missing := legs &^ c.confirmedDigestLegs
	if missing == 0 || isFinderID(c.record.terms.SubmissionID) {
		return true
	}
	if d.nowMS >= c.digestRetryMS {
		c.sentDigestLegs = 0
	}
	for unsent := missing &^ c.sentDigestLegs &^ d.selectUnavailableLegs(c); unsent != 0; unsent &^= c.sentDigestLegs {
		target := &d.links[c.record.terms.Ledgers[unsent.getFirst()]]
		if len(target.digests) == 0 || len(target.digests[len(target.digests)-1].tasks) == maxCopiesPerCall {
			target.digests = append(target.digests, &digestBatch{})
		}
		batch, ledgerLegs := target.digests[len(target.digests)-1], c.selectLegsOnLedgers(wire.NewLedgerSet(target.ledger))
		batch.command.SubmissionIds = append(batch.command.SubmissionIds, c.record.terms.SubmissionID)
		batch.command.Digests = append(batch.command.Digests, d.getSubmission(&c.record).ComputeMarkerDigest())
		batch.tasks = append(batch.tasks, task{cycle: c, sequence: c.sequence, attempt: c.attempt, legs: ledgerLegs})
		c.sentDigestLegs, c.digestRetryMS = c.sentDigestLegs|ledgerLegs, d.nowMS+pollIntervalMS+target.commitDelayMS
	}
	return false
}

// takeDigestCalls returns the calls for the link's digests.
func (l *link) takeDigestCalls() (calls []*Call) {
	for _, batch := range l.digests {
		command := &pb.LedgerCommand{Kind: &pb.LedgerCommand_RecordDigests{RecordDigests: &batch.command}}
		payload := pb.Encode(&pb.LedgerRequest{Commands: []*pb.LedgerCommand{command}})
		calls = append(calls, &Call{Ledger: l.ledger, Kind: CallHighPriority, Payload: payload, digests: batch.tasks})
	}
	l.digests = nil
	return calls
}

// confirmDigests takes any result for an answer, because a ledger before version 5 rejects the command.
// After a failed call, whose response has no result, each cycle's next check sends its digest again.
func (d *Driver) confirmDigests(call *Call, encoded []byte) error {
	var response pb.LedgerResponse
	if err := response.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("response of ledger=%d to digests: %w", call.Ledger, err)
	}
	for _, sent := range call.digests {
		switch c := sent.cycle; {
		case !sent.isCurrent():
		case len(response.Results) == 0:
			c.sentDigestLegs &^= sent.legs
		default:
			c.confirmedDigestLegs |= sent.legs
			if c.confirmedDigestLegs == c.allLegs {
				d.advanceCycle(c)
			}
		}
	}
	return nil
}
