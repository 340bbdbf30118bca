package streams

import (
	"time"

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
	// storage is nil before the first event.
	storage *eventStorage
}

// eventStorage holds the messages of the frequent kinds of event, whose allocation would cost more than their decoding.
type eventStorage struct {
	event            pb.LedgerEvent
	legKind          pb.LedgerEvent_Leg
	legEvent         pb.LegEvent
	terms            pb.SwapTerms
	leg              pb.Leg
	status           pb.LegStatus
	obligationKind   pb.LedgerEvent_Obligation
	obligationChange pb.ObligationEvent
	obligation       pb.Obligation
}

// decodeEvent decodes encodedEvent, whose record has kind. The result is valid until either changes.
func (r *eventRenderer) decodeEvent(kind journal.Kind) (*pb.LedgerEvent, error) {
	if r.storage == nil {
		r.storage = &eventStorage{}
	}
	s := r.storage
	switch *s = (eventStorage{}); kind {
	case journal.KindLeg:
		s.event.Kind, s.legKind.Leg = &s.legKind, &s.legEvent
		s.legEvent.Terms, s.legEvent.Leg, s.legEvent.Status = &s.terms, &s.leg, &s.status
	case journal.KindObligation:
		s.event.Kind, s.obligationKind.Obligation = &s.obligationKind, &s.obligationChange
		s.obligationChange.Obligation = &s.obligation
	}
	return &s.event, s.event.UnmarshalVTUnsafe(r.encodedEvent)
}

// renderRecord adds each event of record to the batch that getBatch returns for each of its parties. It renders only the
// events for which one of those is not nil.
func (r *eventRenderer) renderRecord(record []byte, getBatch func(participant string) *eventBatch) error {
	var reader journal.Reader
	for reader.Reset(record); reader.ReadRecord(); {
		parties := [...]string{r.Names.GetName(reader.Payer), r.Names.GetName(reader.Payee)}
		batches := [...]*eventBatch{getBatch(parties[0]), getBatch(parties[1])}
		// An event of one member names it twice.
		if reader.Payer == reader.Payee {
			batches[1] = nil
		}
		if batches == [2]*eventBatch{} {
			continue
		}
		r.encodedEvent = r.AppendEvent(r.encodedEvent[:0], &reader)
		for side, batch := range batches {
			if batch == nil || len(r.encodedEvent) == 0 {
				continue
			}
			event, err := r.decodeEvent(reader.Kind)
			if err != nil {
				return err
			}
			batch.addEvent(event, parties[side])
		}
	}
	return reader.GetError()
}
