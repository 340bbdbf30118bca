package journal

import "github.com/cervane/cervane/internal/base/flat"

// AddEvent adds a record of KindEvent. The parties are both NoAccount if the event concerns no member, and equal if it
// concerns one.
func (e *Encoder) AddEvent(firstParty, secondParty uint32, encoded []byte) {
	buffer, start := e.startRecord(KindEvent)
	e.buffer = flat.FinishSized(append(appendUint(appendUint(buffer, firstParty), secondParty), encoded...), start)
}

// AddEvent is Encoder.AddEvent.
func (w *Writer) AddEvent(firstParty, secondParty uint32, encoded []byte) {
	w.encoder.AddEvent(firstParty, secondParty, encoded)
	if w.hasPublicEvent = true; firstParty != NoAccount {
		w.markActive(firstParty, secondParty)
	}
}

// GetEncodedEvent returns the pb.LedgerEvent in a record of KindEvent. It aliases the batch.
func (r *Reader) GetEncodedEvent() []byte { return r.body.Data[r.body.Offset:] }
