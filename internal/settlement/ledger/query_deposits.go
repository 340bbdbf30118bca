package ledger

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// checkDeposits gives each deposit the error that it would have after the earlier ones, or Duplicate.
func (l *Ledger) checkDeposits(query *pb.DepositsQuery, result *pb.LedgerQueryResult) historyStep {
	ledgerID, pauseError := l.config.ID, l.checkPaymentsAllowed().GetError()
	supply := l.getFreeSupply()
	if l.backing != nil {
		pauseError = l.checkBackedTransfer(&pb.TransferCommand{Payer: swap.Issuer}).Error
	}
	return func(history machine.HistoryReader) error {
		earlierDigests := map[string]uint64{}
		for _, deposit := range query.Deposits {
			record, isUsed, err := history.GetID(machine.NewIDKey(idRequest, swap.Issuer, deposit.RequestId))
			if err != nil {
				return err
			}
			if !isUsed {
				record.Digest, isUsed = earlierDigests[deposit.RequestId]
			}
			digest := computeRequestDigest(&pb.LedgerCommand{Kind: &pb.LedgerCommand_Transfer{Transfer: deposit}})
			answer := &pb.LedgerResult{}
			switch {
			case isUsed && record.Digest == digest:
				answer.Duplicate = true
			case isUsed:
				answer = rejectConflict(ledgerID, swap.Issuer, deposit.RequestId)
			case pauseError != nil:
				answer.Error = pauseError
			case deposit.Amount > supply:
				answer = rejectLargeDeposit(ledgerID, deposit.Amount, supply)
			default:
				supply -= deposit.Amount
			}
			if !isUsed && !answer.Error.GetRetryable() {
				earlierDigests[deposit.RequestId] = digest
			}
			result.PostResults = append(result.PostResults, answer)
		}
		return nil
	}
}

func rejectLargeDeposit(ledgerID uint32, amount, supply int64) *pb.LedgerResult {
	return newRejection(pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS,
		"amount=%d exceeds the supply of %d that ledger=%d has left", amount, supply, ledgerID)
}
