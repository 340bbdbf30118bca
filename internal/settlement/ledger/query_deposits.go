package ledger

import (
	"cmp"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// checkDeposits gives each of an operator's deposits the error that it would have after the earlier ones, or Duplicate.
func (l *Ledger) checkDeposits(query *pb.DepositsQuery, result *pb.LedgerQueryResult) historyStep {
	ledgerID, version, supply := l.config.ID, l.version, l.getFreeSupply()
	// guardErrors has the result of each deposit if its ID is unused.
	commands, guardErrors := make([]*pb.LedgerCommand, len(query.Deposits)), make([]*pb.Error, len(query.Deposits))
	for index, deposit := range query.Deposits {
		l.adoptPendingID(deposit)
		commands[index] = &pb.LedgerCommand{Kind: &pb.LedgerCommand_Transfer{Transfer: deposit}}
		guardErrors[index] = l.checkGuards(commands[index]).GetError()
		if guardErrors[index] == nil && version >= machine.VersionGuardTable && l.needsApproval(commands[index]) {
			guardErrors[index] = pb.NewError(pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING, "the deposit would await a second operator")
		}
	}
	return func(history machine.HistoryReader) (err error) {
		earlierDigests := map[machine.IDKey]uint64{}
		findDigest := func(key machine.IDKey) (digest uint64, isUsed bool) {
			record, isUsed, readError := history.GetID(key)
			if err = cmp.Or(err, readError); !isUsed {
				record.Digest, isUsed = earlierDigests[key]
			}
			return record.Digest, isUsed
		}
		for index, deposit := range query.Deposits {
			adoptPaddedID(deposit, version, func(key machine.IDKey) bool {
				_, isUsed := findDigest(key)
				return isUsed
			})
			key, digest, answer := machine.NewIDKey(idRequest, swap.Issuer, deposit.RequestId), computeRequestDigest(commands[index]), &pb.LedgerResult{}
			usedDigest, isUsed := findDigest(key)
			switch {
			case err != nil:
				return err
			case isUsed && usedDigest == digest:
				answer.Duplicate = true
			case isUsed:
				answer = rejectConflict(ledgerID, swap.Issuer, deposit.RequestId)
			case guardErrors[index] != nil:
				answer.Error = guardErrors[index]
			case deposit.Amount > supply:
				answer = rejectLargeDeposit(ledgerID, deposit.Amount, supply)
			default:
				supply -= deposit.Amount
			}
			if !isUsed && !answer.Error.GetRetryable() && answer.Error.GetCode() != pb.ErrorCode_ERROR_CODE_APPROVAL_PENDING {
				earlierDigests[key] = digest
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
