package closing

import (
	"encoding/binary"

	"github.com/cervane/cervane/internal/base/flat"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// These are the records that a close sorts. Their encodings never outlive the process, and a decoded string aliases its
// record.

func appendNumbers(encoded []byte, numbers ...int64) []byte {
	for _, number := range numbers {
		encoded = binary.AppendUvarint(encoded, uint64(number))
	}
	return encoded
}

func appendTexts(encoded []byte, texts ...string) []byte {
	for _, text := range texts {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(text))), text...)
	}
	return encoded
}

// debtReferences are the attributes of an obligation that its entries repeat. They never change.
type debtReferences struct{ reference, counterpartyID string }

// movement is one payment of the day.
type movement struct {
	// index is the position among the day's movements.
	index, timeMS, amount int64
	payer, payee          uint32
	payerKind, payeeKind  pb.EntryKind
	isLeg                 bool
	// source is the hashlock if isLeg, and otherwise the request's ID.
	source, obligationID, operator string
	debtReferences
}

func (m *movement) isSetOffOutsideCycle() bool {
	return !m.isLeg && m.payerKind == pb.EntryKind_ENTRY_KIND_SET_OFF_PAID
}

func (m *movement) appendRecord(encoded []byte) []byte {
	encoded = appendNumbers(encoded, m.index, m.timeMS, m.amount, int64(m.payer), int64(m.payee),
		int64(m.payerKind), int64(m.payeeKind), int64(flat.SelectFlag(m.isLeg, 1)))
	return appendTexts(encoded, m.source, m.obligationID, m.operator, m.reference, m.counterpartyID)
}

func decodeMovement(record []byte) movement {
	d := flat.Decoder{Data: record}
	return movement{
		index: d.ReadInt(), timeMS: d.ReadInt(), amount: d.ReadInt(), payer: uint32(d.ReadUint()), payee: uint32(d.ReadUint()),
		payerKind: pb.EntryKind(d.ReadUint()), payeeKind: pb.EntryKind(d.ReadUint()), isLeg: d.ReadUint() != 0,
		source: d.ReadString(), obligationID: d.ReadString(), operator: d.ReadString(),
		debtReferences: debtReferences{reference: d.ReadString(), counterpartyID: d.ReadString()},
	}
}

// The flags of a debtUpdate say which of its fields are set.
const (
	// flagAmount covers unsettledAmount.
	flagAmount = 1 << iota
	// flagAttributes covers the fields from sequence on, and flagHeld.
	flagAttributes
	flagHeld
	// flagChanged is set if the debt may have become payable after the cut-off.
	flagChanged
	// flagExcluded is pb.UnpaidDebt.is_excluded.
	flagExcluded
)

// debtUpdate is what a page of open debts, or one record of the journal, says about an obligation.
type debtUpdate struct {
	flags byte
	// laterPaidAmount has been paid by a later day.
	laterPaidAmount, unsettledAmount int64
	debtReferences

	sequence             uint64
	dueAtMS              int64
	valueDate            uint32
	debtor, id, creditor string
}

func (u *debtUpdate) appendRecord(encoded []byte) []byte {
	encoded = appendNumbers(encoded, int64(u.flags), u.laterPaidAmount, u.unsettledAmount)
	encoded = appendTexts(encoded, u.reference, u.counterpartyID)
	if u.flags&flagAttributes == 0 {
		return encoded
	}
	encoded = appendNumbers(encoded, int64(u.sequence), u.dueAtMS, int64(u.valueDate))
	return appendTexts(encoded, u.debtor, u.id, u.creditor)
}

func decodeDebtUpdate(record []byte) debtUpdate {
	d := flat.Decoder{Data: record}
	u := debtUpdate{
		flags: byte(d.ReadUint()), laterPaidAmount: d.ReadInt(), unsettledAmount: d.ReadInt(),
		debtReferences: debtReferences{reference: d.ReadString(), counterpartyID: d.ReadString()},
	}
	if u.flags&flagAttributes != 0 {
		u.sequence, u.dueAtMS, u.valueDate = d.ReadUint(), d.ReadInt(), uint32(d.ReadUint())
		u.debtor, u.id, u.creditor = d.ReadString(), d.ReadString(), d.ReadString()
	}
	return u
}
