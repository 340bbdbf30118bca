package ledger

import (
	"math/big"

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
		Payable: p[sideDebtor].buildExactMessage(), Receivable: p[sideCreditor].buildExactMessage(),
		Net: new(big.Int).Sub(p[sideCreditor].sumUnsettled(), p[sideDebtor].sumUnsettled()).String(),
	}
}
