package ledger

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/settlement/ledger/pending"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxPayoutAddresses bounds a ledger's memory (S10). The total of an address can never be forgotten.
const maxPayoutAddresses = 1_000_000

// payoutTable holds the totals of a backed ledger. Both tables are keyed and ordered by address.
type payoutTable struct{ all, unpaid pending.Table[pb.Payout] }

func (t *payoutTable) storePayout(payout *pb.Payout) {
	t.all.ReplaceItem(payout.Address, payout)
	if payout.PaidTotal < payout.OrderedTotal {
		t.unpaid.ReplaceItem(payout.Address, payout)
	} else if t.unpaid.FindItem(payout.Address) != nil {
		t.unpaid.RemoveItem(payout.Address)
	}
}

// changePayout adds to the totals of address, and returns them. It modifies l.backing, which no query or snapshot may have.
func (l *Ledger) changePayout(address string, orderedAmount, paidAmount int64) *pb.Payout {
	previous := l.payouts.all.FindItem(address)
	payout := &pb.Payout{
		Address: address, OrderedTotal: previous.GetOrderedTotal() + orderedAmount, PaidTotal: previous.GetPaidTotal() + paidAmount,
	}
	l.payouts.storePayout(payout)
	backing := l.backing
	backing.OrderedTotal, backing.PaidTotal = backing.OrderedTotal+orderedAmount, backing.PaidTotal+paidAmount
	backing.Overpayments = slices.DeleteFunc(backing.Overpayments, func(other *pb.Payout) bool { return other.Address == address })
	if payout.PaidTotal > payout.OrderedTotal {
		backing.Overpayments = append(backing.Overpayments, payout)
	}
	return payout
}

func (l *Ledger) orderPayout(address string, amount int64) *pb.Payout {
	return l.changePayout(address, amount, 0)
}

func (l *Ledger) recordPayment(address string, paidTotal int64) {
	l.changePayout(address, 0, max(paidTotal-l.payouts.all.FindItem(address).GetPaidTotal(), 0))
}

// orderWithdrawalPayout completes a new withdrawal of a backed ledger.
func (l *Ledger) orderWithdrawalPayout(withdrawal *pb.Withdrawal) {
	l.backing, withdrawal.Beneficiary = proto.CloneOf(l.backing), strings.ToLower(withdrawal.Beneficiary)
	withdrawal.PayoutTotal = l.orderPayout(withdrawal.Beneficiary, withdrawal.Amount).OrderedTotal
}

// isPaidOut can be true of a new withdrawal, if that repeats one which the ledger has lost.
func (l *Ledger) isPaidOut(withdrawal *pb.Withdrawal) bool {
	return l.backing != nil && withdrawal.PayoutTotal <= l.payouts.all.FindItem(withdrawal.Beneficiary).GetPaidTotal()
}

func (l *Ledger) confirmPaidWithdrawals() {
	for _, withdrawal := range l.withdrawals.ListItems() {
		if l.isPaidOut(withdrawal) {
			l.endWithdrawal(withdrawal, pb.WithdrawalConfirmed, "", "")
		}
	}
}

// readBacking also returns a page of the unpaid totals, if query has a limit and the vault may pay them.
func (l *Ledger) readBacking(query *pb.PendingQuery, result *pb.LedgerQueryResult) *pb.Error {
	if l.backing == nil {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "ledger=%d has no vault", l.config.ID)
	}
	result.Backing = proto.CloneOf(l.backing)
	result.Backing.OutstandingTotal = swap.Supply - l.accounts.GetAccount(l.accounts.FindNumber(swap.Issuer)).GetBalance()
	if query.Limit == 0 {
		return nil
	}
	if err := l.checkPayoutsKnown(); err != nil {
		return err
	}
	if l.paymentsSuspended || l.awaitsCompletion {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED, "ledger=%d orders no payout until an operator resumes it", l.config.ID)
	}
	result.Payouts, result.NextPageToken = listPendingItems(&l.payouts.unpaid, query, func(payout *pb.Payout) *pb.Payout { return payout })
	return nil
}
