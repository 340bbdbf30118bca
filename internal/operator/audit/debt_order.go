package audit

import (
	"strings"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// This file checks that the ledger and the finder's cycles pay a debtor's urgent debts before its routine ones.

const finderPrefix = "finder/"

// debtOrder is a ledger's state for that check.
type debtOrder struct {
	// urgentCursors is keyed by the debtor and then by the obligation. It has the cursor of each open urgent debt's last
	// event.
	urgentCursors map[fingerprint]map[fingerprint]uint64
	// suspensionCursors has the cursor of the last event of each account that has been suspended, or the maximum while it is.
	suspensionCursors map[fingerprint]uint64
	// routinePayments has the ID of one debt for each kind of payment in the current batch.
	routinePayments map[routinePayment]string
}

// routinePayment is a payment of a routine debt whose debtor has an urgent one.
type routinePayment struct {
	// creditor is 0 unless a leg pays the debt, which cannot pay another creditor instead.
	debtor, creditor fingerprint
	// releasedUntilMS is the latest due time whose urgent debts the ledger has certainly released.
	releasedUntilMS int64
}

func newDebtOrder() debtOrder {
	return debtOrder{
		urgentCursors: map[fingerprint]map[fingerprint]uint64{}, suspensionCursors: map[fingerprint]uint64{},
		routinePayments: map[routinePayment]string{},
	}
}

// noteUrgentChange follows each event of the urgent debt with key.
func (l *ledgerAudit) noteUrgentChange(debtor, key fingerprint, isClosed bool) {
	cursors := l.order.urgentCursors[debtor]
	if cursors == nil {
		cursors = map[fingerprint]uint64{}
		l.order.urgentCursors[debtor] = cursors
	}
	if cursors[key] = l.cursor; isClosed {
		delete(cursors, key)
	}
	if len(cursors) == 0 {
		delete(l.order.urgentCursors, debtor)
	}
}

func (l *ledgerAudit) noteSuspension(reported *pb.Account) {
	if key := hashText(reported.Participant); reported.Suspended {
		l.order.suspensionCursors[key] = ^uint64(0)
	} else if l.order.suspensionCursors[key] > l.cursor {
		l.order.suspensionCursors[key] = l.cursor
	}
}

// noteChosenDebt takes a debt that the ledger has chosen to pay. creditor is that of routinePayment.
func (l *ledgerAudit) noteChosenDebt(state obligation, debtor, creditor fingerprint, id string) {
	if state.isUrgent || l.order.urgentCursors[debtor] == nil || !state.hasTerms {
		return
	}
	paid := routinePayment{debtor: debtor, creditor: creditor}
	if state.isDeferred {
		paid.releasedUntilMS = state.dueAtMS
	}
	if _, isKnown := l.order.routinePayments[paid]; !isKnown {
		l.order.routinePayments[paid] = strings.Clone(id)
	}
}

// checkDebtOrder follows each batch, because a round lists its payments in no order of rank.
func (l *ledgerAudit) checkDebtOrder() {
	for paid, id := range l.order.routinePayments {
		for key, cursor := range l.order.urgentCursors[paid.debtor] {
			urgent, _ := l.obligations.getValue(key)
			// In a truncated history, a creditor's suspension may not have been read.
			isPayable := paid.creditor == urgent.creditor ||
				paid.creditor == 0 && !l.isTruncated() && l.order.suspensionCursors[urgent.creditor] < l.cursor
			if isPayable && l.followsVersion8() && cursor < l.cursor && !urgent.isHeld && urgent.dueAtMS <= paid.releasedUntilMS &&
				urgent.amount > urgent.pending+urgent.settled {
				l.addViolation(checkDebt, "id=%q is paid before its debtor's urgent debt, which has been payable since cursor=%d", id, cursor)
				break
			}
		}
	}
	clear(l.order.routinePayments)
}
