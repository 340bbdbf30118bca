package closing

import (
	"cmp"
	"slices"

	"github.com/cervane/cervane/internal/settlement/calendar"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// selectUnpaidDebts turns table, the open debts, into what was due at the cut-off and is open or was paid by a later
// day, as of the last collected batch. It also adds the references of the open debts.
func (c *dayCollector) selectUnpaidDebts(table *debtTable, accounts []*pb.Account) {
	numbers := make([]uint32, len(table.names))
	for number, account := range accounts {
		if index, isParty := table.nameIndexes[account.Participant]; isParty {
			numbers[index] = uint32(number)
		}
	}
	unpaid := table.debts[:0]
	addIfDue := func(debt openDebt, later *laterPayments) {
		if later != nil {
			debt.amount += later.amount
		}
		if debt.sequence <= c.postedCount &&
			calendar.IsDueInClose(debt.valueDate, debt.dueAtMS, c.day.Date, c.day.CutOffAtMs) {
			unpaid = append(unpaid, debt)
		}
	}
	for _, debt := range table.debts {
		key := obligationKey{numbers[debt.debtor], debt.getID()}
		if change, isChanged := c.debtChanges[key]; change.isClosed {
			continue
		} else if isChanged {
			debt.applyChange(change)
		}
		if references := debt.getReferences(); debt.hasPayments && references != (debtReferences{}) {
			c.references[key] = references
		}
		addIfDue(debt, c.laterPayments[key])
	}
	for key, later := range c.laterPayments {
		if closed := later.closed; closed != nil {
			debt := openDebt{
				sequence: closed.Sequence, dueAtMS: closed.DueAtMS, valueDate: closed.ValueDate,
				isHeld:   closed.IsHeldByDebtor || closed.IsHeldByCreditor,
				debtor:   table.addName(accounts[key.debtor].Participant),
				creditor: table.addName(accounts[later.creditor].Participant),
			}
			debt.setText(key.id, debtReferences{closed.Reference, closed.CounterpartyID})
			addIfDue(debt, later)
		}
	}
	slices.SortFunc(unpaid, func(left, right openDebt) int { return cmp.Compare(left.sequence, right.sequence) })
	table.debts = unpaid
}

func (d *openDebt) applyChange(change debtChange) {
	d.amount, d.hasPayments = change.unsettledAmount, change.hasPayments
	if attributes := change.attributes; attributes != nil {
		d.valueDate, d.dueAtMS, d.isHeld = attributes.valueDate, attributes.dueAtMS, attributes.isHeld
		d.setText(d.getID(), attributes.references)
	}
}

// describeUnpaid overwrites and returns message.
func (t *debtTable) describeUnpaid(debt *openDebt, message *pb.UnpaidDebt) *pb.UnpaidDebt {
	references := debt.getReferences()
	*message = pb.UnpaidDebt{
		Debtor: t.names[debt.debtor], ObligationId: debt.getID(), Creditor: t.names[debt.creditor], Amount: debt.amount,
		Reference: references.reference, CounterpartyId: references.counterpartyID, IsHeld: debt.isHeld,
	}
	return message
}
