package journal

import (
	"bytes"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/base/flat"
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
	w, d := NewWriter(ledger), &flat.Decoder{Data: encoded}
	w.lastCursor, w.eventCursor, w.lastTimeMS, w.lastSequence = d.ReadUint(), d.ReadUint(), d.ReadInt(), d.ReadUint()
	w.names = NameTable{}
	for count := d.ReadUint(); count > 0 && d.HasMore(); count-- {
		w.names.AddName(d.ReadString())
	}
	for _, index := range w.listIndexes() {
		for position := d.ReadUint(); position != 0; position = d.ReadUint() {
			if position > bucketCount {
				return nil, ErrMalformed
			}
			if index.buckets == nil {
				index.buckets = make([]bucket, bucketCount)
			}
			index.buckets[position-1] = bucket{
				storedCursor: d.ReadUint(), lastCursor: d.ReadUint(), entries: bytes.Clone(d.ReadBytes()),
			}
		}
	}
	for count := d.ReadUint(); count > 0 && d.HasMore(); count-- {
		w.claims.prefixes = append(w.claims.prefixes, strings.Clone(d.ReadString()))
	}
	for d.HasMore() {
		pending := claim{number: d.ReadInt(), cursor: d.ReadUint(), prefixIndex: int(d.ReadUint())}
		if uint(pending.prefixIndex) >= uint(len(w.claims.prefixes)) {
			return nil, ErrMalformed
		}
		w.claims.pending = append(w.claims.pending, pending)
	}
	return w, getDecodingError(d)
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
