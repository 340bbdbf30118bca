package journal

import (
	"bytes"
	"slices"
	"strings"
)

func (s *state) listIndexes() []*termIndex {
	return []*termIndex{&s.activity, &s.closedIDs, &s.closings, &s.relayed}
}

// CaptureState copies the state between two entries. The result encodes it, concurrently with later entries.
func (w *Writer) CaptureState() (encode func() []byte) {
	captured := w.state
	for _, index := range captured.listIndexes() {
		index.buckets = slices.Clone(index.buckets)
	}
	return captured.encodeState
}

func (s *state) encodeState() []byte {
	buffer := appendUint(
		appendUint(appendUint(appendUint(nil, s.lastCursor), s.eventCursor), s.lastTimeMS),
		s.lastSequence,
	)
	buffer = appendUint(buffer, s.names.GetCount())
	for number := range s.names.GetCount() {
		buffer = appendString(buffer, s.names.GetName(number))
	}
	for _, index := range s.listIndexes() {
		for number, source := range index.buckets {
			if len(source.entries) > 0 {
				buffer = appendUint(appendUint(appendUint(buffer, number+1), source.storedCursor), source.lastCursor)
				buffer = appendString(buffer, aliasString(source.entries))
			}
		}
		buffer = append(buffer, 0)
	}
	buffer = appendUint(buffer, len(s.claims.prefixes))
	for _, prefix := range s.claims.prefixes {
		buffer = appendString(buffer, prefix)
	}
	for _, pending := range s.claims.pending {
		buffer = appendUint(appendUint(appendUint(buffer, pending.number), pending.cursor), pending.prefixIndex)
	}
	return buffer
}

// RestoreWriter returns the writer whose state CaptureState has encoded.
func RestoreWriter(ledger uint32, encoded []byte) (*Writer, error) {
	w, d := NewWriter(ledger), &decoder{data: encoded}
	w.lastCursor, w.eventCursor, w.lastTimeMS, w.lastSequence = d.readUint(), d.readUint(), d.readAmount(), d.readUint()
	w.names = NameTable{}
	for count := d.readUint(); count > 0 && d.hasMore(); count-- {
		w.names.AddName(d.readString())
	}
	for _, index := range w.listIndexes() {
		for position := d.readUint(); position != 0; position = d.readUint() {
			if position > bucketCount {
				return nil, ErrMalformed
			}
			if index.buckets == nil {
				index.buckets = make([]bucket, bucketCount)
			}
			index.buckets[position-1] = bucket{
				storedCursor: d.readUint(), lastCursor: d.readUint(), entries: bytes.Clone(d.readFixed(d.readUint())),
			}
		}
	}
	for count := d.readUint(); count > 0 && d.hasMore(); count-- {
		w.claims.prefixes = append(w.claims.prefixes, strings.Clone(d.readString()))
	}
	for d.hasMore() {
		pending := claim{number: d.readAmount(), cursor: d.readUint(), prefixIndex: int(d.readUint())}
		if uint(pending.prefixIndex) >= uint(len(w.claims.prefixes)) {
			return nil, ErrMalformed
		}
		w.claims.pending = append(w.claims.pending, pending)
	}
	return w, d.getError()
}

// ImportAccounts gives names the next account numbers, without records. It serves a migration.
func (w *Writer) ImportAccounts(names []string) {
	for _, name := range names {
		w.names.AddName(name)
	}
}

// ImportPosition describes the last batch, which has a public event, and may have expired. It serves a migration.
func (w *Writer) ImportPosition(cursor uint64, timeMS int64) {
	w.lastCursor, w.eventCursor, w.lastTimeMS = cursor, cursor, timeMS
}

// ImportLeg is AddLeg for a swap that has a history key of its own. It serves a migration.
func (w *Writer) ImportLeg(leg *Leg) { w.addLeg(leg, SplitSubmissionID(leg.Terms.SubmissionID)) }
