package closing

import (
	"hash/maphash"

	"github.com/cervane/cervane/internal/base/extsort"
	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// movementBit of a key's Low puts a debt's movements behind its updates.
const movementBit = 1

// debtJoin brings together everything that a close has read about each obligation.
type debtJoin struct {
	sorter *extsort.Sorter
	// seeds are random, so that no member can choose two IDs with one key. No result depends on the order of the keys.
	seeds  [2]maphash.Seed
	record []byte
}

func newDebtJoin(sorter *extsort.Sorter) *debtJoin {
	return &debtJoin{sorter: sorter, seeds: [...]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}}
}

func (j *debtJoin) computeKey(debtor, id string) extsort.Key {
	j.record = appendTexts(j.record[:0], debtor, id)
	return extsort.Key{High: maphash.Bytes(j.seeds[0], j.record), Low: maphash.Bytes(j.seeds[1], j.record) &^ movementBit}
}

// addUpdate requires update.debtor and update.id. It overrides the earlier updates of that obligation.
func (j *debtJoin) addUpdate(update *debtUpdate) {
	key := j.computeKey(update.debtor, update.id)
	j.record = update.appendRecord(j.record[:0])
	j.sorter.AddRecord(key, j.record)
}

// addMovement takes a movement that lacks its references.
func (j *debtJoin) addMovement(debtor string, paid *movement) {
	key := j.computeKey(debtor, paid.obligationID)
	key.Low |= movementBit
	j.record = paid.appendRecord(j.record[:0])
	j.sorter.AddRecord(key, j.record)
}

func buildListedUpdate(source *pb.Obligation) debtUpdate {
	// The ledger has formatted the date.
	valueDate, _ := swap.ParseDate("value_date", source.ValueDate)
	return debtUpdate{
		flags:           flagAmount | flagAttributes | flat.SelectFlag(source.HeldByDebtor || source.HeldByCreditor, flagHeld),
		unsettledAmount: source.Amount - source.Settled,
		debtReferences:  debtReferences{source.Reference, source.CounterpartyId},
		sequence:        source.Sequence, dueAtMS: source.DueAtMs, valueDate: valueDate,
		debtor: source.Debtor, id: source.Id, creditor: source.Creditor,
	}
}

// buildJournalUpdate returns an update without flagAmount and flagAttributes.
func buildJournalUpdate(debtor, creditor string, source *journal.Obligation) debtUpdate {
	return debtUpdate{
		flags:           flat.SelectFlag(source.IsHeldByDebtor || source.IsHeldByCreditor, flagHeld),
		unsettledAmount: source.Amount - source.Settled, debtReferences: getReferences(source),
		sequence: source.Sequence, dueAtMS: source.DueAtMS, valueDate: source.ValueDate,
		debtor: debtor, id: source.ID, creditor: creditor,
	}
}

func getReferences(source *journal.Obligation) debtReferences {
	return debtReferences{source.Reference, source.CounterpartyID}
}

// joinedDebt is the sum of one obligation's updates.
type joinedDebt struct {
	laterPaidAmount, unsettledAmount int64
	changedFlag                      byte
	// attributes is the last record with flagAttributes, and references the last with any. Either may be empty.
	attributes, references []byte
}

func (d *joinedDebt) applyUpdate(record []byte) {
	update := decodeDebtUpdate(record)
	d.laterPaidAmount += update.laterPaidAmount
	d.changedFlag |= update.flags & flagChanged
	if update.flags&flagAmount != 0 {
		d.unsettledAmount = update.unsettledAmount
	}
	if update.flags&flagAttributes != 0 {
		d.attributes = append(d.attributes[:0], record...)
	}
	if update.debtReferences != (debtReferences{}) {
		d.references = append(d.references[:0], record...)
	}
}

// visitDebts passes each movement with its references to addMovement. It passes to addUnsettled each debt with
// attributes of which a part is open or was paid by a later day, with their sum as unsettledAmount. It calls checkLease
// for each record.
func (j *debtJoin) visitDebts(checkLease func() error, addMovement func(*movement), addUnsettled func(*debtUpdate)) error {
	var (
		debt      joinedDebt
		debtKey   extsort.Key
		paid      movement
		unsettled debtUpdate
	)
	finishDebt := func() {
		if amount := debt.unsettledAmount + debt.laterPaidAmount; amount > 0 && len(debt.attributes) > 0 {
			unsettled = decodeDebtUpdate(debt.attributes)
			unsettled.unsettledAmount, unsettled.flags = amount, unsettled.flags|debt.changedFlag
			addUnsettled(&unsettled)
		}
		debt = joinedDebt{attributes: debt.attributes[:0], references: debt.references[:0]}
	}
	err := j.sorter.VisitSorted(func(key extsort.Key, record []byte) error {
		isMovement := key.Low&movementBit != 0
		if key.Low &^= movementBit; key != debtKey {
			finishDebt()
			debtKey = key
		}
		if !isMovement {
			debt.applyUpdate(record)
			return checkLease()
		}
		if paid = decodeMovement(record); len(debt.references) > 0 {
			paid.debtReferences = decodeDebtUpdate(debt.references).debtReferences
		}
		addMovement(&paid)
		return checkLease()
	})
	finishDebt()
	return err
}
