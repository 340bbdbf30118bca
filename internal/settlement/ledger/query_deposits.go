package ledger

import (
	"cmp"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// checkDeposits gives each deposit the error that it would have now, or Duplicate. It checks each one by itself.
func (l *Ledger) checkDeposits(query *pb.DepositsQuery, result *pb.LedgerQueryResult) historyStep {
	result.PostResults = make([]*pb.LedgerResult, len(query.Deposits))
	issuer := l.accounts.findNumber(swap.Issuer)
	for index, deposit := range query.Deposits {
		rejection := cmp.Or(l.checkPaymentsAllowed(), l.checkFreeFunds(issuer, swap.Issuer, deposit.Amount))
		result.PostResults[index] = &pb.LedgerResult{Error: rejection.GetError()}
	}
	ledgerID := l.config.ID
	return func(history machine.HistoryReader) error {
		for index, deposit := range query.Deposits {
			record, isUsed, err := history.GetID(machine.NewIDKey(idRequest, swap.Issuer, deposit.RequestId))
			if err != nil {
				return err
			}
			if !isUsed {
				continue
			}
			result.PostResults[index] = rejectConflict(ledgerID, swap.Issuer, deposit.RequestId)
			command := &pb.LedgerCommand{Kind: &pb.LedgerCommand_Transfer{Transfer: deposit}}
			if record.Digest == computeRequestDigest(command) {
				result.PostResults[index] = &pb.LedgerResult{Duplicate: true}
			}
		}
		return nil
	}
}
