package ledger

import (
	"github.com/cervane/cervane/internal/settlement/wire"
)

// getPostedAttributes returns the attributes that a repetition of the obligation's post has.
func (o *obligation) getPostedAttributes(text []byte) wire.Attributes {
	return wire.DecodePostedAttributes(text[idOffset+int(o.idLength):])
}

// isPostponement reports whether valueDate, which may be 0, would make target nettable later than it is now.
func (l *Ledger) isPostponement(target obligationRef, valueDate uint32) bool {
	dueAtMS := target.getRecord().getAttributes(target.getText()).DueAtMS
	return l.getDueTimeMS(valueDate) > max(dueAtMS, l.timeMS)
}

// changeValueDate makes an open obligation due at the start of valueDate. As
// with a hold, a leg that has already reserved a part of it continues.
func (l *Ledger) changeValueDate(changed obligationRef, valueDate uint32) {
	t, target := &changed.debts.obligations, changed.modifyRecord()
	oldText := t.texts.Get(target.text)
	attributes := target.getAttributes(oldText)
	attributes.ValueDate, attributes.DueAtMS = valueDate, l.getDueTimeMS(valueDate)
	l.value = append(l.value[:0], oldText[:idOffset+int(target.idLength)]...)
	l.value = attributes.AppendAmendedFields(l.value, target.getPostedAttributes(oldText).ValueDate)
	t.texts.Remove(target.text)
	var newText []byte
	target.text, newText = t.texts.Allocate(len(l.value))
	copy(newText, l.value)
	target.flags &^= flagNotDue
	if attributes.DueAtMS > l.timeMS {
		target.flags |= flagNotDue
		t.scheduleDueTime(changed.index)
	}
}
