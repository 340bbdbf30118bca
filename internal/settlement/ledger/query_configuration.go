package ledger

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// checkConfiguration reports whether change would be a duplicate or a conflict, and the present account.
// change has no ledger_count.
func (l *Ledger) checkConfiguration(change *pb.ConfigureAccountCommand, result *pb.LedgerQueryResult) historyStep {
	ledgerID := l.config.ID
	var account *pb.Account
	if number := l.accounts.FindNumber(change.Participant); number != compact.None {
		account = l.describeAccount(number)
	}
	return func(history machine.HistoryReader) error {
		record, isUsed, err := history.GetID(machine.NewIDKey(idRequest, change.Participant, change.RequestId))
		command := &pb.LedgerCommand{Kind: &pb.LedgerCommand_ConfigureAccount{ConfigureAccount: change}}
		answer := &pb.LedgerResult{Duplicate: isUsed, FirstLedgerCount: record.Detail, Account: account}
		if isUsed && record.Digest != computeRequestDigest(command) {
			answer = rejectConflict(ledgerID, change.Participant, change.RequestId)
		}
		result.PostResults = []*pb.LedgerResult{answer}
		return err
	}
}
