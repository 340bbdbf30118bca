package streams

import (
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/server/gateway/presence"
	"github.com/cervane/cervane/internal/settlement/journal"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// eventBatch holds what one participant sees of one log entry. Without events, it reports progress. That participant's
// streams share it, so it is not modified once it is complete.
type eventBatch struct {
	// cursor is partial only in a page of history.
	cursor uint64
	timeMS int64
	// events is the encoded field of a pb.LedgerEventBatch.
	events []byte
	// presenceDelay is not 0 if the participant has missed a lock; see presence.GetReportDelay.
	presenceDelay time.Duration
	// awaitsLock is true if a leg awaits the participant's own lock.
	awaitsLock bool
}

// addEvent modifies event, and keeps no reference to it.
func (b *eventBatch) addEvent(event *pb.LedgerEvent, participant string) {
	redactEvent(event, participant)
	b.events, _ = pb.AppendField(b.events, eventsField, event)
	b.timeMS, b.presenceDelay = event.TimeMs, max(b.presenceDelay, presence.GetReportDelay(event))
	leg := event.GetLeg()
	b.awaitsLock = b.awaitsLock || leg.GetStatus().GetAwaitsPayer() && leg.Leg.Payer == participant
}

// eventRenderer turns the records of a ledger's journal into participants' batches. It is not safe for concurrent use.
type eventRenderer struct {
	journal.Renderer
	encodedEvent []byte
}

// listEventParties returns the distinct accounts that get an event of the current record of reader, and journal.NoAccount
// for the other elements.
func listEventParties(reader *journal.Reader) [2]uint32 {
	switch {
	case !reader.HasEvent():
		return [...]uint32{journal.NoAccount, journal.NoAccount}
	case reader.Payer == reader.Payee:
		return [...]uint32{reader.Payer, journal.NoAccount}
	}
	return [...]uint32{reader.Payer, reader.Payee}
}

// renderEvent adds to batch what account sees of the current record of source, which it leaves undecoded.
func (r *eventRenderer) renderEvent(batch *eventBatch, source *journal.Reader, account uint32) error {
	reader := *source
	if reader.Kind != journal.KindLeg && reader.Kind != journal.KindObligation {
		event, err := r.BuildEvent(&reader)
		if event != nil {
			batch.addEvent(event, r.Names.GetName(account))
		}
		return err
	}
	// These kinds are nearly all events. Decoding and encoding them for redactEvent would cost twice their rendering.
	var awaitsLock bool
	r.encodedEvent, awaitsLock = r.AppendPartyEvent(r.encodedEvent[:0], &reader, account)
	// One allocation holds the tag, the size and the event.
	batch.events = slices.Grow(batch.events, 1+protowire.SizeBytes(len(r.encodedEvent)))
	batch.events = protowire.AppendBytes(protowire.AppendTag(batch.events, eventsField, protowire.BytesType), r.encodedEvent)
	batch.timeMS, batch.awaitsLock = reader.TimeMS, batch.awaitsLock || awaitsLock
	return reader.GetError()
}

// renderRecord adds each event of record to the batch that getBatch returns for each of listEventParties, unless that is nil.
func (r *eventRenderer) renderRecord(record []byte, getBatch func(account uint32) *eventBatch) error {
	var reader journal.Reader
	for reader.Reset(record); reader.ReadRecord(); {
		for _, account := range listEventParties(&reader) {
			if batch := getBatch(account); batch != nil {
				if err := r.renderEvent(batch, &reader, account); err != nil {
					return err
				}
			}
		}
	}
	return reader.GetError()
}

// renderRange returns the batch of record. It stops once that exceeds maxBytes.
func (r *eventRenderer) renderRange(record *accountRecord, maxBytes int) (*eventBatch, error) {
	batch, remainingCount := &eventBatch{cursor: record.cursor}, record.eventCount
	var reader journal.Reader
	for reader.ResetAt(record.data, record.start); remainingCount > 0 && len(batch.events) <= maxBytes && reader.ReadRecord(); {
		if reader.HasParty(record.account) && reader.HasEvent() {
			remainingCount--
			if err := r.renderEvent(batch, &reader, record.account); err != nil {
				return nil, err
			}
		}
	}
	return batch, reader.GetError()
}
