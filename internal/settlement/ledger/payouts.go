package ledger

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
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

// payoutChange has the amounts to add to the totals of an address. repeated is the part of ordered that was paid before.
type payoutChange struct{ ordered, paid, repeated int64 }

// getOverpaidAmount returns what the vault has paid to address for lost withdrawals that are yet to be repeated.
func (l *Ledger) getOverpaidAmount(address string) int64 {
	for _, overpayment := range l.backing.GetOverpayments() {
		if overpayment.Address == address {
			return overpayment.PaidTotal - overpayment.OrderedTotal
		}
	}
	return 0
}

// changePayout returns the new totals of address. It modifies l.backing, which no query or snapshot may have.
func (l *Ledger) changePayout(address string, change payoutChange) *pb.Payout {
	previous := l.payouts.all.FindItem(address)
	payout := &pb.Payout{
		Address: address, OrderedTotal: previous.GetOrderedTotal() + change.ordered, PaidTotal: previous.GetPaidTotal() + change.paid,
	}
	l.payouts.storePayout(payout)
	overpaidAmount := payout.PaidTotal - payout.OrderedTotal
	if l.version >= machine.VersionStatedPayouts {
		// A new order, such as the return of a deposit, is owed in addition to a lost one.
		overpaidAmount = max(overpaidAmount, l.getOverpaidAmount(address)-change.repeated)
	}
	backing := l.backing
	backing.OrderedTotal, backing.PaidTotal = backing.OrderedTotal+change.ordered, backing.PaidTotal+change.paid
	backing.Overpayments = slices.DeleteFunc(backing.Overpayments, func(other *pb.Payout) bool { return other.Address == address })
	if overpaidAmount > 0 {
		backing.Overpayments = append(backing.Overpayments,
			&pb.Payout{Address: address, OrderedTotal: payout.PaidTotal - overpaidAmount, PaidTotal: payout.PaidTotal})
	}
	return payout
}

func (l *Ledger) recordPayment(address string, paidTotal int64) {
	l.changePayout(address, payoutChange{paid: max(paidTotal-l.payouts.all.FindItem(address).GetPaidTotal(), 0)})
}

// orderWithdrawalPayout completes a new withdrawal of a backed ledger.
func (l *Ledger) orderWithdrawalPayout(withdrawal *pb.Withdrawal, isStatedAsPaid bool) {
	l.backing, withdrawal.Beneficiary = proto.CloneOf(l.backing), strings.ToLower(withdrawal.Beneficiary)
	change := payoutChange{ordered: withdrawal.Amount}
	if isStatedAsPaid {
		change.repeated = withdrawal.Amount
	}
	payout := l.changePayout(withdrawal.Beneficiary, change)
	if withdrawal.PayoutTotal = payout.OrderedTotal; isStatedAsPaid {
		// A returned deposit may have been ordered since the payment.
		withdrawal.PayoutTotal = min(payout.OrderedTotal, payout.PaidTotal)
	}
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
