package journal

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

// maxGatewayBytes exceeds what a gateway adds to an event: cycle_id, hidden_party and their lengths.
const maxGatewayBytes = 80

// BatchVisitor takes a batch or an extract, which is valid only during the call, and reports whether it needs more.
type BatchVisitor func(cursor uint64, batch []byte) (goesOn bool, err error)

// VisitActivity visits, in order, each batch after afterCursor that has an event of the view's account, and maybe some
// others. It calls hasRoom before each, and stops if that returns false. It reads extracts where the cache has them, and
// follows the activity index through the gaps.
func (v *View) VisitActivity(afterCursor uint64, hasRoom func(cursor uint64) bool, visit BatchVisitor) error {
	if err := machine.AdmitScan(v.history); err != nil {
		return err
	}
	for {
		var err error
		goesOn := true
		coverage := v.extracts.ReadExtracts(uint32(v.activity.term), afterCursor, v.activity.lastCursor,
			func(cursor uint64, extract []byte) bool {
				if goesOn = hasRoom(cursor); goesOn {
					v.chargeExtract(extract)
					goesOn, err = visit(cursor, extract)
				}
				return goesOn && err == nil
			})
		if !goesOn || err != nil {
			return err
		}
		afterCursor, err = v.visitUncached(max(afterCursor, coverage.LastCursor), coverage, hasRoom, visit)
		if afterCursor == 0 || err != nil {
			return err
		}
	}
}

// visitUncached is VisitActivity up to the first batch that has an extract, whose cursor it returns, or else 0.
func (v *View) visitUncached(
	afterCursor uint64, preceding machine.Coverage, hasRoom func(uint64) bool, visit BatchVisitor,
) (cachedCursor uint64, err error) {
	// An expired index chunk leaves no trace, so expiry is checked on the stream, once the index scan has fixed its horizon.
	checkRetained := sync.OnceValue(func() error {
		if preceding != (machine.Coverage{}) && preceding.MinTimeMS >= v.history.GetHorizonMS() {
			return nil
		}
		return v.checkRetained(afterCursor)
	})
	var readErr error
	err = v.activity.visitCursors(v.history, afterCursor, func(cursor uint64) (goesOn bool) {
		if checkRetained() != nil || !hasRoom(cursor) {
			return false
		}
		batch, isExtract, err := v.readAccountBatch(uint32(v.activity.term), cursor)
		if batch == nil {
			readErr = cmp.Or(err, fmt.Errorf("cursor=%d: %w", cursor, machine.ErrCursorExpired))
			return false
		}
		if goesOn, readErr = visit(cursor, batch); goesOn && isExtract {
			cachedCursor = cursor
		}
		return goesOn && !isExtract && readErr == nil
	})
	return cachedCursor, cmp.Or(err, readErr, checkRetained())
}

// checkRetained fails if a batch after afterCursor has expired, unless the read is from genesis and the account is newer.
func (v *View) checkRetained(afterCursor uint64) error {
	err := v.history.ReadRecords(machine.StreamEvents, afterCursor, func(uint64, []byte) bool { return false })
	if err == nil {
		return nil
	}
	if v.isFromGenesis && errors.Is(err, machine.ErrCursorExpired) {
		if genesisCursor, err := v.FindGenesisCursor(); err != nil || genesisCursor > afterCursor {
			return err
		}
	}
	return fmt.Errorf("after_cursor=%d: %w", afterCursor, err)
}

// VisitEventRecords visits the records in batch that are events of the view's account, after the first skippedCount,
// until visit returns false. It decodes none of them, so skipping millions takes a fraction of a second.
func (v *View) VisitEventRecords(
	batch []byte, skippedCount uint64, visit func(eventIndex uint64, record *Reader) bool,
) (isComplete bool, err error) {
	reader, eventCount := &v.reader, uint64(0)
	for reader.Reset(batch); reader.ReadRecord(); {
		if !reader.HasParty(uint32(v.activity.term)) || !reader.HasEvent() {
			continue
		}
		if eventCount++; eventCount <= skippedCount {
			continue
		}
		if v.cost += eventCost; !visit(eventCount-1, reader) {
			return false, reader.GetError()
		}
	}
	return true, reader.GetError()
}

// BuildEvent is Renderer.BuildEvent.
func (v *View) BuildEvent(record *Reader) (*pb.LedgerEvent, error) {
	return v.renderer.BuildEvent(record)
}

// encodedEvent is a pb.LedgerEvent.
type encodedEvent []byte

// SizeVT implements pb.Sizer, with the size at which a gateway sends the event.
func (e encodedEvent) SizeVT() int { return len(e) + maxGatewayBytes }

// AppendEventPart appends a pb.LedgerEventBatch with those events of the view's account in the batch at cursor that form
// the one message after position, and returns that message's cursor. It appends nothing if the message has no event.
func (v *View) AppendEventPart(
	buffer []byte, position pb.StreamPosition, cursor uint64, batch []byte,
) (extended []byte, partCursor uint64, err error) {
	events, timeMS := v.events[:0], int64(0)
	v.eventBytes = v.eventBytes[:0]
	_, err = v.VisitEventRecords(batch, 0, func(_ uint64, record *Reader) bool {
		// Earlier events stay in the array that a full one is copied from, so a new array starts empty.
		if cap(v.eventBytes)-len(v.eventBytes) < minFreeEventBytes {
			v.eventBytes = make([]byte, 0, eventArrayBytes)
		}
		start := len(v.eventBytes)
		v.eventBytes = v.renderer.AppendEvent(v.eventBytes, record)
		events, timeMS = append(events, v.eventBytes[start:]), record.TimeMS
		return true
	})
	v.events = events
	if events, partCursor = pb.CutBatch(position, cursor, events); err != nil || len(events) == 0 {
		return buffer, 0, err
	}
	buffer = flat.AppendIntField(buffer, field.LedgerEventBatchLedger, v.renderer.Ledger)
	buffer = flat.AppendIntField(buffer, field.LedgerEventBatchCursor, partCursor)
	buffer = flat.AppendIntField(buffer, field.LedgerEventBatchTimeMS, timeMS)
	for _, event := range events {
		buffer = flat.AppendStringField(buffer, field.LedgerEventBatchEvents, aliasString(event))
	}
	return buffer, partCursor, nil
}

// Rendered events share arrays of eventArrayBytes. Most take less than minFreeEventBytes.
const (
	eventArrayBytes   = 8 << 10
	minFreeEventBytes = 1 << 10
)
