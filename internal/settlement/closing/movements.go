package closing

import (
	"strings"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// issuerNumber is the account number of swap.Issuer.
const issuerNumber = 0

// movement is one payment of the day. It has no pointer, so millions cost the garbage collector nothing.
type movement struct {
	timeMS, amount int64
	// The obligation's ID is at textOffset. It is followed by the request's ID, or by the hashlock if isLeg,
	// and by the operator's name.
	textOffset                             int
	payer, payee                           uint32
	idLength, sourceLength, operatorLength uint16
	payerKind, payeeKind                   uint8
	isLeg                                  bool
}

func (m *movement) isSetOffOfClose() bool {
	return !m.isLeg && pb.EntryKind(m.payerKind) == pb.EntryKind_ENTRY_KIND_SET_OFF_PAID
}

type obligationKey struct {
	debtor uint32
	id     string
}

// debtReferences are the attributes of an obligation that its entries repeat.
type debtReferences struct{ reference, counterpartyID string }

// laterPayments sums what later days have paid of an obligation.
type laterPayments struct {
	amount int64
	// closed is nil while the obligation is open.
	closed   *journal.Obligation
	creditor uint32
}

// debtChange is the state of an obligation after its last record.
type debtChange struct {
	unsettledAmount       int64
	isClosed, hasPayments bool
	// attributes is nil unless a change outside any cycle has set them.
	attributes *debtAttributes
}

type debtAttributes struct {
	references debtReferences
	dueAtMS    int64
	valueDate  uint32
	isHeld     bool
}

// dayCollector sorts a ledger's journal into the movements of one day and those of later days.
type dayCollector struct {
	// previous is nil for the ledger's first day.
	day, previous *pb.LedgerDay
	movements     []movement
	texts         []byte
	// changes and laterChanges are indexed by account number.
	changes, laterChanges []int64
	laterPayments         map[obligationKey]*laterPayments
	// debtChanges has the obligations with a record after debtsCursor, from which on the open ones were read.
	debtChanges map[obligationKey]debtChange
	debtsCursor uint64
	// references has the obligations with any, closed ones and then open ones.
	references               map[obligationKey]debtReferences
	paidCount                uint64
	paidAmount, setOffAmount money.Total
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
}

func newDayCollector(day, previous *pb.LedgerDay, accountCount int, debtsCursor uint64) *dayCollector {
	return &dayCollector{
		debtChanges: map[obligationKey]debtChange{}, debtsCursor: debtsCursor,
		day: day, previous: previous, lastCursor: previous.GetSeal().GetNextAfterCursor(),
		changes: make([]int64, accountCount), laterChanges: make([]int64, accountCount),
		laterPayments: map[obligationKey]*laterPayments{}, references: map[obligationKey]debtReferences{},
		nextAfterCursor: day.CutOffCursor, nextFromMS: day.CutOffAtMs, postedCount: day.PostedCount,
		startMS: day.CutOffAtMs,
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
		}
	}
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
	isEarlier := c.previous != nil && date <= c.previous.Date || leg.Terms.FirstTimeoutMS < c.day.CompleteFromMs
	if isLater && cursor <= c.nextAfterCursor {
		c.nextAfterCursor, c.nextFromMS = c.lastCursor, c.reader.TimeMS
	}
	paid := movement{
		payer: leg.Payer, payee: leg.Payee, isLeg: true,
		payerKind: uint8(pb.EntryKind_ENTRY_KIND_ESCROW_PAID), payeeKind: uint8(pb.EntryKind_ENTRY_KIND_RECEIPT),
	}
	if leg.SetOff {
		paid.payerKind = uint8(pb.EntryKind_ENTRY_KIND_SET_OFF_PAID)
	}
	if !leg.IsCredited {
		paid.payeeKind = uint8(pb.EntryKind_ENTRY_KIND_SET_OFF_RECEIVED)
	}
	for index := range leg.Allocations {
		allocation := &leg.Allocations[index]
		paid.amount = allocation.Amount
		switch {
		case isLater:
			c.addLaterMovement(paid, allocation.Obligation.ID)
		case !isEarlier:
			addMovement(c, paid, allocation.Obligation.ID, leg.Terms.Hashlock[:])
		}
		c.collectClosing(leg.Payer, leg.Payee, &allocation.Obligation)
		c.trackDebt(cursor, leg.Payer, &allocation.Obligation, false)
	}
}

// collectRelease covers a leg that ends unpaid, which closes a debt that was cancelled meanwhile.
func (c *dayCollector) collectRelease(cursor uint64) {
	leg := &c.leg
	c.reader.DecodeLeg(leg)
	c.reader.DecodeAllocations(leg)
	for index := range leg.Allocations {
		c.collectClosing(leg.Payer, leg.Payee, &leg.Allocations[index].Obligation)
		c.trackDebt(cursor, leg.Payer, &leg.Allocations[index].Obligation, false)
	}
}

func (c *dayCollector) collectTransfer(cursor uint64) {
	var transfer journal.Transfer
	c.reader.DecodeTransfer(&transfer)
	kind := pb.EntryKind_ENTRY_KIND_TRANSFER
	switch {
	case transfer.ObligationID != "":
		kind = pb.EntryKind_ENTRY_KIND_PAYMENT
	case transfer.Payer == issuerNumber:
		kind = pb.EntryKind_ENTRY_KIND_DEPOSIT
	case transfer.Payee == issuerNumber:
		kind = pb.EntryKind_ENTRY_KIND_WITHDRAWAL
	}
	paid := movement{
		payer: transfer.Payer, payee: transfer.Payee, amount: transfer.Amount,
		payerKind: uint8(kind), payeeKind: uint8(kind),
	}
	if transfer.SetOff {
		paid.payerKind = uint8(pb.EntryKind_ENTRY_KIND_SET_OFF_PAID)
		paid.payeeKind = uint8(pb.EntryKind_ENTRY_KIND_SET_OFF_RECEIVED)
	}
	switch {
	case cursor > c.day.CutOffCursor:
		c.addLaterMovement(paid, transfer.ObligationID)
	case cursor > c.previous.GetCutOffCursor():
		addMovement(c, paid, transfer.ObligationID, transfer.RequestID)
		if transfer.SetOff {
			c.setOffAmount.Add(transfer.Amount)
		}
		if actor := c.reader.Actor; transfer.ObligationID == "" && actor.IsOperator() {
			c.setOperator(actor.Subject)
		}
	}
}

func (c *dayCollector) collectChange(cursor uint64) {
	var change journal.ObligationChange
	c.reader.DecodeObligation(&change)
	if cursor == c.day.CutOffCursor {
		c.postedCount = max(c.postedCount, change.Obligation.Sequence)
	}
	// The record of a direct payment follows that of its transfer.
	if change.Paid > 0 && cursor > c.previous.GetCutOffCursor() && cursor <= c.day.CutOffCursor {
		c.setOperator(change.Operator)
		if change.Operator == swap.CloseOperator {
			c.paidCount++
			c.paidAmount.Add(change.Paid)
		}
	}
	c.collectClosing(change.Debtor, change.Creditor, &change.Obligation)
	c.trackDebt(cursor, change.Debtor, &change.Obligation, true)
}

// trackDebt takes the obligation of the record at cursor. hasAttributes is false for the record of a leg.
func (c *dayCollector) trackDebt(cursor uint64, debtor uint32, obligation *journal.Obligation, hasAttributes bool) {
	if cursor <= c.debtsCursor {
		return
	}
	key := obligationKey{debtor, strings.Clone(obligation.ID)}
	change := debtChange{
		unsettledAmount: obligation.Amount - obligation.Settled, isClosed: obligation.IsClosed,
		hasPayments: obligation.Settled > 0, attributes: c.debtChanges[key].attributes,
	}
	if hasAttributes {
		change.attributes = &debtAttributes{
			references: debtReferences{strings.Clone(obligation.Reference), strings.Clone(obligation.CounterpartyID)},
			dueAtMS:    obligation.DueAtMS, valueDate: obligation.ValueDate,
			isHeld: obligation.IsHeldByDebtor || obligation.IsHeldByCreditor,
		}
	}
	c.debtChanges[key] = change
}

func addMovement[Text string | []byte](c *dayCollector, paid movement, obligationID string, source Text) {
	paid.timeMS, paid.textOffset = c.reader.TimeMS, len(c.texts)
	paid.idLength, paid.sourceLength = uint16(len(obligationID)), uint16(len(source))
	c.texts = append(append(c.texts, obligationID...), source...)
	c.movements = append(c.movements, paid)
	c.changes[paid.payer] -= paid.amount
	c.changes[paid.payee] += paid.amount
}

// setOperator completes the last movement.
func (c *dayCollector) setOperator(name string) {
	c.movements[len(c.movements)-1].operatorLength, c.texts = uint16(len(name)), append(c.texts, name...)
}

func (c *dayCollector) addReferences(debtor uint32, id, reference, counterpartyID string) {
	if reference != "" || counterpartyID != "" {
		c.references[obligationKey{debtor, strings.Clone(id)}] =
			debtReferences{strings.Clone(reference), strings.Clone(counterpartyID)}
	}
}

func (c *dayCollector) addLaterMovement(paid movement, obligationID string) {
	c.laterChanges[paid.payer] -= paid.amount
	c.laterChanges[paid.payee] += paid.amount
	if obligationID == "" {
		return
	}
	key := obligationKey{paid.payer, strings.Clone(obligationID)}
	if c.laterPayments[key] == nil {
		c.laterPayments[key] = &laterPayments{}
	}
	c.laterPayments[key].amount += paid.amount
}

// collectClosing keeps what the statements need of an obligation that the open state no longer has.
func (c *dayCollector) collectClosing(debtor, creditor uint32, obligation *journal.Obligation) {
	if !obligation.IsClosed {
		return
	}
	c.addReferences(debtor, obligation.ID, obligation.Reference, obligation.CounterpartyID)
	if later := c.laterPayments[obligationKey{debtor, obligation.ID}]; later != nil {
		later.closed, later.creditor = new(*obligation), creditor
	}
}
