package gateway

import (
	"context"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// checkDeposits keeps a deposit among writes from adding a member unless its ledger would apply it.
// It sets the rejection of one that would fail, and clears the references of that one and of a duplicate.
func (g *Gateway) checkDeposits(ctx context.Context, writes []deferredWrite) {
	deposits := make([][]*deferredWrite, len(g.ledgers))
	for index := range writes {
		write := &writes[index]
		transfer := write.command.GetTransfer()
		if transfer.GetPayer() == swap.Issuer && !g.members.cache.hasNames(transfer.Payee) {
			deposits[write.ledger-1] = append(deposits[write.ledger-1], write)
		}
	}
	mapConcurrently(g.ledgers, func(ledger *ledgerGroup) struct{} {
		ledger.checkDeposits(ctx, deposits[ledger.number-1])
		return struct{}{}
	})
}

func (l *ledgerGroup) checkDeposits(ctx context.Context, writes []*deferredWrite) {
	if len(writes) == 0 {
		return
	}
	query := &pb.DepositsQuery{}
	for _, write := range writes {
		query.Deposits = append(query.Deposits, write.command.GetTransfer())
	}
	answer, err := l.executeQuery(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Deposits{Deposits: query}})
	if err == nil && len(answer.PostResults) != len(writes) {
		err = pb.NewError(codeInternal, "%s returned %d results, expected %d",
			l.name, len(answer.PostResults), len(writes))
	}
	for index, write := range writes {
		result := &pb.LedgerResult{Error: err}
		if err == nil {
			result = answer.PostResults[index]
		}
		write.rejection = result.Error
		if result.Error != nil || result.Duplicate {
			clear(write.references[:])
		}
	}
}
