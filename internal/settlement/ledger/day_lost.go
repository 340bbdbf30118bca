package ledger

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A lost day is not cut off while one of its legs waits, and the legs of later days are completed meanwhile. Every
// payment then falls into the lost day, so it may not spend their funds, or that day's closing balance would be negative.

// addLostDay ignores a day that is known or has its cut-off.
func (l *Ledger) addLostDay(day *pb.LedgerDay) *pb.LedgerResult {
	isEarlier := func(lost *pb.LedgerDay) bool { return day.GetDate() <= lost.Date }
	if last := l.days.GetLastDay(); !l.awaitsCompletion || day.GetDate() < max(last.GetDate(), 1) ||
		l.days.FindDay(day.GetDate()).GetPhase() >= pb.DayCutOff || slices.ContainsFunc(l.days.GetLostDays(), isEarlier) {
		return &pb.LedgerResult{Duplicate: true}
	}
	state := l.replaceDayState()
	state.LostDays = append(slices.Clip(state.LostDays), proto.CloneOf(day))
	return accepted
}

// recordCompletedDate follows the claim of a leg with businessDate.
func (l *Ledger) recordCompletedDate(businessDate uint32) {
	if len(l.days.GetLostDays()) > 0 && businessDate > l.days.CompletedBusinessDate {
		l.replaceDayState().CompletedBusinessDate = businessDate
	}
}

// removeLostDays follows the cut-off of date, whose later changes stay until its fence.
func (l *Ledger) removeLostDays(date uint32) {
	for len(l.days.LostDays) > 0 && l.days.LostDays[0].Date <= date {
		l.days.LostDays = l.days.LostDays[1:]
	}
}

// forgetLostDays follows the end of a completion. The closers repeat the remaining days.
func (l *Ledger) forgetLostDays() {
	if l.days.GetCompletedBusinessDate() == 0 && len(l.days.GetLostDays()) == 0 {
		return
	}
	state := l.replaceDayState()
	if lost := state.LostDays; len(lost) > 0 {
		maps.DeleteFunc(l.laterChanges, func(key dayAccount, _ int64) bool { return key.date >= lost[0].Date })
	}
	state.LostDays, state.CompletedBusinessDate = nil, 0
}

// getFundsAfterLostDays returns the part of participant's funds that no transfer or payment may spend yet.
func (l *Ledger) getFundsAfterLostDays(participant string) (amount int64) {
	for _, day := range l.days.GetLostDays() {
		if number := l.accounts.FindNumber(participant); number != compact.None {
			amount = max(amount, l.laterChanges[dayAccount{day.Date, number}])
		}
	}
	return amount
}

// checkLostDayFunds returns a retryable rejection if only a later day's legs could fund amount.
func (l *Ledger) checkLostDayFunds(payer string, amount int64) *pb.LedgerResult {
	laterFunds := l.getFundsAfterLostDays(payer)
	if laterFunds == 0 || amount <= l.getFreeFundsByName(payer)-laterFunds {
		return nil
	}
	return newRejection(pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED,
		`amount=%d needs funds that payer=%q has received after date=%s, which ledger=%d has lost; `+
			`first repeat the writes of that day, and run "cervane cluster complete-legs ledger-%[4]d"`,
		amount, payer, swap.FormatDate(l.days.LostDays[0].Date), l.config.ID)
}
