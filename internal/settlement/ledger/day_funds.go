package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Between its cut-off and its fence, a day still accepts legs, while later days already move funds. Such a leg may
// spend only the funds of its own day, or that day's closing balance would be negative.

type dayAccount struct {
	date    uint32
	account int32
}

// listUnfencedDays returns the days that have a cut-off and still accept legs.
func (l *Ledger) listUnfencedDays() []*pb.LedgerDay {
	days := l.days.GetDays()
	if len(days) > 0 && days[len(days)-1].Phase == pb.DayBegun {
		days = days[:len(days)-1]
	}
	start := len(days)
	for start > 0 && days[start-1].Phase == pb.DayCutOff {
		start--
	}
	return days[start:]
}

// listDaysWithLaterFunds returns the days for which laterChanges follows the claims.
func (l *Ledger) listDaysWithLaterFunds() []*pb.LedgerDay {
	return append(slices.Clip(l.listUnfencedDays()), l.days.GetLostDays()...)
}

func (l *Ledger) recordLaterTransfer(source transfer) {
	for _, day := range l.listUnfencedDays() {
		if l.cursor > day.CutOffCursor {
			l.laterChanges[dayAccount{day.Date, source.payer}] -= source.amount
			l.laterChanges[dayAccount{day.Date, source.payee}] += source.amount
		}
	}
}

func (l *Ledger) recordLaterClaim(state *swaps.Swap, claimed *swaps.Leg, credited int64) {
	for _, day := range l.listDaysWithLaterFunds() {
		if state.BusinessDate > day.Date {
			l.laterChanges[dayAccount{day.Date, claimed.Payer}] -= claimed.GetCash(state)
			l.laterChanges[dayAccount{day.Date, claimed.Payee}] += credited
		}
	}
}

// getLaterFunds returns the part of an account's funds that a leg with businessDate may not spend.
func (l *Ledger) getLaterFunds(number int32, businessDate uint32) (amount int64) {
	if len(l.laterChanges) == 0 {
		return 0
	}
	for _, day := range l.listDaysWithLaterFunds() {
		if businessDate <= day.Date {
			amount = max(amount, l.laterChanges[dayAccount{day.Date, number}])
		}
	}
	return amount
}

// acceptsBusinessDate is false for a fenced date. It is also false for one after a day that lacks its cut-off, because
// such a leg could fund a transfer of that day.
func (l *Ledger) acceptsBusinessDate(date uint32) bool {
	last := l.days.GetLastDay()
	return date >= l.days.GetMinBusinessDate() &&
		(l.version < machine.VersionLaterLegRefusal || last.GetPhase() != pb.DayBegun || date <= last.Date)
}

// fenceDay refuses the further legs of date and of earlier days.
func (l *Ledger) fenceDay(date uint32) {
	l.days.MinBusinessDate = max(l.days.MinBusinessDate, date+1)
	maps.DeleteFunc(l.laterChanges, func(key dayAccount, _ int64) bool { return key.date <= date })
}

func encodeLaterChanges(changes map[dayAccount]int64) (encoded []*pb.LaterChange) {
	for key, amount := range changes {
		encoded = append(encoded, &pb.LaterChange{Date: key.date, Account: key.account, Amount: amount})
	}
	slices.SortFunc(encoded, func(left, right *pb.LaterChange) int {
		return cmp.Or(cmp.Compare(left.Date, right.Date), cmp.Compare(left.Account, right.Account))
	})
	return encoded
}
