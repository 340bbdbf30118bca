package ledger

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// IDImporter records the IDs that a ledger used before it had a store for them.
type IDImporter struct {
	History machine.History
}

// ImportClosedObligation needs the debtor, ID, creditor, posted amount and state of closed, and its closing cursor.
func (i IDImporter) ImportClosedObligation(closed *pb.Obligation, cursor uint64) {
	i.History.PutID(debts.ComputeKey(closed.Debtor, closed.Id),
		buildClosedRecord(debts.ComputeDigest(closed.Creditor, closed.PostedAmount, wire.Attributes{}),
			closed.State, cursor))
}

// ImportRequest takes the first 8 bytes, little-endian, of the SHA-256 of the encoded LedgerCommand.
func (i IDImporter) ImportRequest(owner, requestID string, digest uint64, code pb.ErrorCode) {
	i.History.PutID(machine.NewIDKey(idRequest, owner, requestID),
		machine.IDRecord{Digest: digest, Verdict: uint16(code)})
}

// ImportRejectedPost records attempt 0, with the digest of the encoded PostCommand.
func (i IDImporter) ImportRejectedPost(debtor, id string, digest uint64, code pb.ErrorCode) {
	i.History.PutID(debts.ComputeKey(debtor, id), machine.IDRecord{Digest: digest, Verdict: uint16(code)})
}

// ImportSubmission records a submission that has no open leg.
func (i IDImporter) ImportSubmission(record *pb.SubmissionRecord) {
	recordSubmissionID(i.History, record, machine.IDRecord{})
}
