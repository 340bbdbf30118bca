package ledger

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/pending"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// listPendingItems returns a page of the results of selectItem that are not nil. The page token is a position in table.
func listPendingItems[Item any, Message interface {
	comparable
	pb.Sizer
}](table *pending.Table[Item], query *pb.PendingQuery, selectItem func(*Item) Message) (page []Message, nextPageToken []byte) {
	var none Message
	budget := pb.NewPageBudget(query.Limit)
	for position, item := range table.IterateItems(string(query.PageToken)) {
		if message := selectItem(item); message != none {
			if budget.IsSpent() {
				return page, []byte(position)
			}
			page = append(page, message)
			budget.ChargeItem(message)
		}
	}
	return page, nil
}

func (l *Ledger) listApprovals(query *pb.PendingQuery, result *pb.LedgerQueryResult) {
	if query.Id != "" {
		if stored := l.approvals.FindItem(query.Id); stored != nil {
			result.Approvals = []*pb.Approval{stored.Approval}
		}
		return
	}
	result.Approvals, result.NextPageToken = listPendingItems(&l.approvals, query, (*pb.PendingApproval).GetApproval)
}

func (l *Ledger) listWithdrawals(query *pb.PendingQuery, result *pb.LedgerQueryResult) historyStep {
	if query.Id != "" {
		return l.readWithdrawal(query.Participant, query.Id, result)
	}
	if query.Participant != "" && l.withdrawals.counts[query.Participant] == 0 {
		return nil
	}
	selectItem := func(withdrawal *pb.Withdrawal) *pb.Withdrawal {
		if query.Participant != "" && query.Participant != withdrawal.Participant {
			return nil
		}
		return withdrawal
	}
	result.Withdrawals, result.NextPageToken = listPendingItems(&l.withdrawals.Table, query, selectItem)
	return nil
}

func (l *Ledger) readWithdrawal(participant, id string, result *pb.LedgerQueryResult) historyStep {
	if withdrawal := l.withdrawals.FindItem(joinWithdrawalID(participant, id)); withdrawal != nil {
		result.Withdrawals = []*pb.Withdrawal{withdrawal}
		return nil
	}
	ledgerID := l.config.ID
	return func(history machine.HistoryReader) error {
		value, err := history.Get(appendKey(nil, keyWithdrawal, participant, id))
		if value == nil {
			result.Error = newUnknownWithdrawalError(ledgerID, participant, id)
			return err
		}
		result.Withdrawals = []*pb.Withdrawal{{}}
		return result.Withdrawals[0].UnmarshalVT(value)
	}
}
