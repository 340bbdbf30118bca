package ledger

import (
	"math/big"

	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (t *debtTotals) buildExactMessage() *pb.ExactDebtTotals {
	return &pb.ExactDebtTotals{
		Due: t.due.ToBigInt().String(), NotDue: t.notDue.ToBigInt().String(),
		Held: t.held.ToBigInt().String(), HeldDue: t.heldDue.ToBigInt().String(),
		Pending: t.pending.ToBigInt().String(),
	}
}

func (t *debtTotals) sumUnsettled() *big.Int {
	return new(big.Int).Add(t.due.ToBigInt(), t.notDue.ToBigInt())
}

func (p *position) buildExactMessage() *pb.ExactPosition {
	return &pb.ExactPosition{
		Payable: p[debts.SideDebtor].buildExactMessage(), Receivable: p[debts.SideCreditor].buildExactMessage(),
		Net: new(big.Int).Sub(p[debts.SideCreditor].sumUnsettled(), p[debts.SideDebtor].sumUnsettled()).String(),
	}
}
