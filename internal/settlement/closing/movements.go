package closing

import (
	"math"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/settlement/calendar"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// issuerNumber is the account number of swap.Issuer.
const issuerNumber = 0

// dayCollector sorts a ledger's journal into the movements of one day and those of later days.
type dayCollector struct {
	// previous is nil for the ledger's first day.
	day, previous *pb.LedgerDay
	accounts      *accountStatements
	debts         *debtJoin
	// debtsCursor precedes the first page of due debts. A listed debt is as it was at that cursor or at any later one.
	debtsCursor uint64
	// horizonsMS is the result of listHorizons. awaitedLedger is a ledger of a collected cycle without one, or 0.
	horizonsMS    []int64
	awaitedLedger uint32

	movementCount                          int64
	paidCount, unpaidCount                 uint64
	paidAmount, setOffAmount, unpaidAmount money.Total
	// postedCount is day.PostedCount with the posts that followed the cut-off in its log entry.
	postedCount uint64
	// Every record of a later day has a cursor above nextAfterCursor, and a time of at least nextFromMS.
	nextAfterCursor uint64
	nextFromMS      int64
	// startMS is the time of the first batch, or of the cut-off if that is earlier.
	startMS int64

	// lastCursor is that of the last batch that has been collected.
	lastCursor uint64
	reader     journal.Reader
	leg        journal.Leg
	// payment is the transfer of a direct payment, if hasPayment. The record of its obligation follows and completes it.
	payment    movement
	hasPayment bool
}

func newDayCollector(
	day, previous *pb.LedgerDay, accounts *accountStatements, debts *debtJoin, debtsCursor uint64,
) *dayCollector {
	return &dayCollector{
		day: day, previous: previous, accounts: accounts, debts: debts, debtsCursor: debtsCursor,
		lastCursor: previous.GetSeal().GetNextAfterCursor(), nextAfterCursor: day.CutOffCursor,
		nextFromMS: day.CutOffAtMs, postedCount: day.PostedCount, startMS: day.CutOffAtMs,
	}
}

func (c *dayCollector) collectBatch(cursor uint64, batch []byte) error {
	for c.reader.Reset(batch); c.reader.ReadRecord(); {
		switch c.reader.Kind {
		case journal.KindLeg:
			if _, state := c.reader.PeekLeg(); state == pb.LegClaimed {
				c.collectClaim(cursor)
			} else if !swap.IsOpen(state) {
				c.collectRelease(cursor)
			}
		case journal.KindTransfer:
			c.collectTransfer(cursor)
		case journal.KindObligation:
			c.collectChange(cursor)
		case journal.KindAccount:
			if cursor > c.day.CutOffCursor {
				c.accounts.excludeAccount(c.reader.Payer)
			}
		}
	}
	c.flushPayment()
	c.lastCursor, c.startMS = cursor, min(c.startMS, c.reader.TimeMS)
	return c.reader.GetError()
}

// collectClaim dates a leg by its terms, and not by its position in the journal.
func (c *dayCollector) collectClaim(cursor uint64) {
	leg := &c.leg
	c.reader.DecodeLeg(leg)
	c.reader.CompleteLeg(leg)
	date := leg.Terms.BusinessDate
	isLater := date > c.day.Date
	isEarlier := c.previous != nil && date <= c.previous.Date || !isLater && c.precedesHorizon(&leg.Terms)
	if isLater && cursor <= c.nextAfterCursor {
		c.nextAfterCursor, c.nextFromMS = c.lastCursor, c.reader.TimeMS
	}
	paid := movement{
		payer: leg.Payer, payee: leg.Payee, isLeg: true, source: compact.AliasString(leg.Terms.Hashlock[:]),
		payerKind: pb.EntryKind_ENTRY_KIND_ESCROW_PAID, payeeKind: pb.EntryKind_ENTRY_KIND_RECEIPT,
	}
	if leg.SetOff {
		paid.payerKind = pb.EntryKind_ENTRY_KIND_SET_OFF_PAID
	}
	if !leg.IsCredited {
		paid.payeeKind = pb.EntryKind_ENTRY_KIND_SET_OFF_RECEIVED
	}
	for index := range leg.Allocations {
		obligation := &leg.Allocations[index].Obligation
		paid.amount, paid.obligationID = leg.Allocations[index].Amount, obligation.ID
		paid.debtReferences = getReferences(obligation)
		switch {
		case isLater:
			c.addLaterMovement(&paid)
		case isEarlier:
		case obligation.IsClosed || swap.IsPurposeID(obligation.ID):
			c.accounts.addMovement(c.countMovement(&paid))
		default:
			// The record of a leg has the references only of a debt that it closes.
			c.debts.addMovement(c.accounts.names[paid.payer], c.countMovement(&paid))
		}
		c.collectDebt(cursor, obligation, obligation.IsClosed, isLater || obligation.Settled > paid.amount)
	}
}

// precedesHorizon reports whether any ledger of a cycle may have lost its history, so that all of them leave it out.
func (c *dayCollector) precedesHorizon(terms *wire.Terms) bool {
	if c.day.CompleteFromMs == 0 {
		return false
	}
	awaitedLedger := c.awaitedLedger
	for _, ledger := range terms.GetLedgers() {
		switch {
		case int(ledger) > len(c.horizonsMS):
		case c.horizonsMS[ledger-1] == unknownHorizon:
			awaitedLedger = uint32(ledger)
		case terms.FirstTimeoutMS < c.horizonsMS[ledger-1]:
			return true
		}
	}
	c.awaitedLedger = awaitedLedger
	return false
}

// collectRelease covers a leg that ends unpaid, which closes a debt that was cancelled meanwhile.
func (c *dayCollector) collectRelease(cursor uint64) {
	leg := &c.leg
	c.reader.DecodeLeg(leg)
	c.reader.DecodeAllocations(leg)
	for index := range leg.Allocations {
		obligation := &leg.Allocations[index].Obligation
		c.collectDebt(cursor, obligation, obligation.IsClosed, obligation.Settled > 0)
	}
}

func (c *dayCollector) collectTransfer(cursor uint64) {
	var transfer journal.Transfer
	c.reader.DecodeTransfer(&transfer)
	c.flushPayment()
	kind := pb.EntryKind_ENTRY_KIND_TRANSFER
	switch {
	case transfer.ObligationID != "":
		kind = pb.EntryKind_ENTRY_KIND_PAYMENT
	case transfer.IsReturn:
		kind = pb.EntryKind_ENTRY_KIND_WITHDRAWAL_RETURN
	case transfer.Payer == issuerNumber:
		kind = pb.EntryKind_ENTRY_KIND_DEPOSIT
	case transfer.Payee == issuerNumber:
		kind = pb.EntryKind_ENTRY_KIND_WITHDRAWAL
	}
	paid := movement{
		payer: transfer.Payer, payee: transfer.Payee, amount: transfer.Amount, payerKind: kind, payeeKind: kind,
		source: transfer.RequestID, obligationID: transfer.ObligationID,
	}
	if transfer.SetOff {
		paid.payerKind, paid.payeeKind = pb.EntryKind_ENTRY_KIND_SET_OFF_PAID, pb.EntryKind_ENTRY_KIND_SET_OFF_RECEIVED
	}
	switch {
	case cursor > c.day.CutOffCursor:
		c.addLaterMovement(&paid)
	case cursor <= c.previous.GetCutOffCursor():
	case transfer.ObligationID != "":
		c.payment, c.hasPayment = *c.countMovement(&paid), true
	default:
		if actor := c.reader.Actor; actor.IsOperator() {
			paid.operator = actor.Subject
		}
		c.accounts.addMovement(c.countMovement(&paid))
	}
}

func (c *dayCollector) flushPayment() {
	if c.hasPayment {
		c.accounts.addMovement(&c.payment)
		c.hasPayment = false
	}
}

func (c *dayCollector) collectChange(cursor uint64) {
	var change journal.ObligationChange
	c.reader.DecodeObligation(&change)
	obligation := &change.Obligation
	if cursor == c.day.CutOffCursor {
		c.postedCount = max(c.postedCount, obligation.Sequence)
	}
	if change.Action == pb.ObligationAction_OBLIGATION_ACTION_POSTED {
		// If the debt matters, it is among the listed ones or has a later record.
		return
	}
	if change.Paid > 0 && c.hasPayment {
		c.payment.operator, c.payment.debtReferences = change.Operator, getReferences(obligation)
		c.flushPayment()
		if change.Operator == swap.CloseOperator {
			c.paidCount++
			c.paidAmount.Add(change.Paid)
			if c.payment.isSetOffOutsideCycle() {
				c.setOffAmount.Add(change.Paid)
			}
		}
	}
	if cursor > c.day.CutOffCursor && (change.Action == pb.ObligationAction_OBLIGATION_ACTION_RELEASED ||
		change.Action == pb.ObligationAction_OBLIGATION_ACTION_AMENDED) {
		c.debts.addUpdate(&debtUpdate{debtor: c.accounts.names[c.reader.Payer], id: obligation.ID, flags: flagChanged})
	}
	isLaterPayment := change.Paid > 0 && cursor > c.day.CutOffCursor
	c.collectDebt(cursor, obligation, true, isLaterPayment || obligation.Settled+obligation.Pending > change.Paid)
}

// collectDebt takes an obligation of the current record. hasJoinedPayments is true if c.debts may have or get a
// movement or a later payment of it. The listed debts lack those that have closed or have been postponed.
func (c *dayCollector) collectDebt(cursor uint64, obligation *journal.Obligation, hasAttributes, hasJoinedPayments bool) {
	isNewer := cursor > c.debtsCursor
	if !isNewer && (!hasAttributes || !hasJoinedPayments) || swap.IsPurposeID(obligation.ID) {
		return
	}
	update := buildJournalUpdate(c.accounts.names[c.reader.Payer], c.accounts.names[c.reader.Payee], obligation)
	if isNewer || obligation.IsClosed {
		update.flags |= flagAmount
		if hasAttributes {
			update.flags |= flagAttributes
		}
	}
	c.debts.addUpdate(&update)
}

// countMovement sets the index and the time of paid, and returns it.
func (c *dayCollector) countMovement(paid *movement) *movement {
	paid.index, paid.timeMS = c.movementCount, c.reader.TimeMS
	c.movementCount++
	c.accounts.balances[paid.payer].change -= paid.amount
	c.accounts.balances[paid.payee].change += paid.amount
	return paid
}

func (c *dayCollector) addLaterMovement(paid *movement) {
	c.accounts.addLaterChange(paid.payer, -paid.amount)
	c.accounts.addLaterChange(paid.payee, paid.amount)
	if paid.obligationID != "" && !swap.IsPurposeID(paid.obligationID) {
		c.debts.addUpdate(&debtUpdate{debtor: c.accounts.names[paid.payer], id: paid.obligationID, laterPaidAmount: paid.amount})
	}
}

// addIfUnpaid takes a debt with the amount that the day has left, as of the last collected batch.
func (c *dayCollector) addIfUnpaid(debt *debtUpdate) {
	if debt.sequence <= c.postedCount && calendar.IsDueInClose(debt.valueDate, debt.dueAtMS, c.day.Date, c.day.CutOffAtMs) {
		c.unpaidCount++
		c.unpaidAmount.Add(debt.unsettledAmount)
		c.accounts.addUnpaid(debt, c.hasPaidDue())
	}
}

// hasPaidDue returns pb.ArchiveIndex.has_paid_due. After an accepted loss, a later day's leg can precede the cut-off.
func (c *dayCollector) hasPaidDue() bool {
	return c.day.HasPaidDue && c.nextAfterCursor == c.day.CutOffCursor
}

func (c *dayCollector) buildTotals() *pb.DayTotals {
	return &pb.DayTotals{
		EntryCount: 2 * uint64(c.movementCount), PaidCount: c.paidCount,
		PaidAmount: c.paidAmount.GetCapped(math.MaxInt64), SetOffAmount: c.setOffAmount.GetCapped(math.MaxInt64),
		UnpaidCount: c.unpaidCount, UnpaidAmount: c.unpaidAmount.GetCapped(math.MaxInt64),
	}
}
