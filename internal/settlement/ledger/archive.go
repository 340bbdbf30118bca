package ledger

import (
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// archiveObligation records an obligation that has just closed.
func (l *Ledger) archiveObligation(closed *obligation) {
	text := l.obligations.texts.Get(closed.text)
	l.history.PutID(machine.IDKey(text), buildClosedRecord(
		computeDebtDigest(l.accounts.getName(closed.creditor), closed.postedAmount), closed.getClosedState(), l.cursor))
	message := l.fillObligation(closed, text, &l.output.obligation)
	l.storeMessage(l.buildKey(keyObligation, message.Id, message.Debtor), message)
	l.indexClosing(message)
}

// findClosedObligation returns nil unless history has the obligation.
func (l *Ledger) findClosedObligation(debtor, id string) *pb.Obligation {
	return loadMessage[pb.Obligation](l, l.buildKey(keyObligation, id, debtor))
}

// archiveClaimedSubmission records a submission with one attempt, no marker and
// no lock report, all of whose legs the current entry has claimed.
func (l *Ledger) archiveClaimedSubmission(state *swapState) {
	reader := l.newSwapReader()
	l.archiveSubmission(reader.buildRecord(l.swaps.getSubmission(state)))
}

// archiveSubmission records any other submission that has no open leg.
func (l *Ledger) archiveSubmission(record *pb.SubmissionRecord) {
	l.storeMessage(l.buildKey(keySubmission, record.SubmissionId), record)
	recordSubmissionID(l.history, record)
}

// loadSubmission returns nil unless history has the submission.
func (l *Ledger) loadSubmission(id string) *pb.SubmissionRecord {
	return loadMessage[pb.SubmissionRecord](l, l.buildKey(keySubmission, id))
}

// indexHashlock lets a swap that ends without its coordinator be found by its cycle ID.
func (l *Ledger) indexHashlock(state *swapState) {
	l.history.Put(l.buildKey(keyHashlock, string(state.hashlock[:])), []byte(l.swaps.getSubmissionID(state)))
}
