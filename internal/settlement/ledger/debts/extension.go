package debts

import "github.com/cervane/cervane/internal/settlement/wire"

// changeExtension is the part of ApplyChange that replaces the extension of target.
func (d *Partition) changeExtension(target *Obligation, extension wire.Extension) {
	attributes := target.GetAttributes(d.obligations.texts.Get(target.text))
	attributes.Extension = extension
	d.replaceAttributes(target, &attributes)
}

// replaceAttributes gives target a new text, which keeps the value date of its post. attributes are not empty, and may
// alias the old text.
func (d *Partition) replaceAttributes(target *Obligation, attributes *wire.Attributes) {
	t := &d.obligations
	oldText := t.texts.Get(target.text)
	d.attributes = append(d.attributes[:0], oldText[:idOffset+int(target.idLength)]...)
	d.attributes = attributes.AppendAmendedFields(d.attributes, target.GetPostedAttributes(oldText).ValueDate)
	t.texts.Remove(target.text)
	var newText []byte
	target.text, newText = t.texts.Allocate(len(d.attributes))
	copy(newText, d.attributes)
}
