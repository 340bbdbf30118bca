package journal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// View is a journal as it was between two entries. It serves one query,
// concurrently with later entries, once SetHistory has been called.
type View struct {
	Lookup
	history machine.HistoryReader
	// LastCursor and lastTimeMS describe the last batch.
	LastCursor uint64
	lastTimeMS int64
	// activity is the part of the index that has the view's account.
	activity bucketView
	// isFromGenesis is true if the read starts at the result of FindGenesisCursor.
	isFromGenesis bool
	// fromMS is the argument of the last call of FindCursor.
	fromMS int64
}

// CaptureView takes constant time. account is the one whose activity will be read, or NoAccount.
func (w *Writer) CaptureView(account uint32) *View {
	view := &View{
		Lookup:     Lookup{renderer: Renderer{Ledger: w.ledger, Names: w.names}, claims: w.claims},
		LastCursor: w.lastCursor, lastTimeMS: w.lastTimeMS, activity: bucketView{term: NoAccount},
	}
	if account != NoAccount {
		view.activity = w.activity.captureBucket(uint64(account))
	}
	return view
}

// SetHistory precedes the other methods.
func (v *View) SetHistory(history machine.HistoryReader) { v.history, v.Source = history, history }

// IsBudgetSpent reports whether the view has done the work of one page.
func (v *View) IsBudgetSpent() bool { return v.cost >= maxReadCost }

// IsExtendedBudgetSpent is IsBudgetSpent for a page whose remainder is about to expire.
func (v *View) IsExtendedBudgetSpent() bool { return v.cost >= 4*maxReadCost }

// GetIndexedFromMS returns the time from which FindCursor finds every batch of history: the horizon, rounded up to a
// second. The time index has one record for each second, which expires with the first batch of that second.
func GetIndexedFromMS(history machine.HistoryReader) int64 {
	return int64(getSecond(history.GetHorizonMS()+999)) * 1000
}

// FindCursor returns a cursor after which lie all batches from fromMS on. With
// fromMS = 0 these include all from GetIndexedFromMS on. It fails if a batch at or after a
// bound that is not 0 has expired, because a balance at that bound is unknown.
func (v *View) FindCursor(fromMS, untilMS int64) (uint64, error) {
	v.fromMS = fromMS
	record := &pb.TimeIndexRecord{PreviousCursor: &v.LastCursor, PreviousTimeMs: v.lastTimeMS}
	var decodeErr error
	err := v.history.Scan(buildTimeKey(fromMS), []byte{keyTime + 1}, func(_, value []byte) bool {
		record = &pb.TimeIndexRecord{}
		decodeErr = record.UnmarshalVT(value)
		return false
	})
	switch expiredMS := record.PreviousTimeMs; {
	case err != nil || decodeErr != nil:
		return 0, cmp.Or(err, decodeErr)
	case fromMS > 0 && expiredMS >= fromMS:
		return 0, fmt.Errorf("from_ms=%d, expected more than %d: %w", fromMS, expiredMS, machine.ErrCursorExpired)
	case untilMS > 0 && expiredMS >= untilMS:
		return 0, fmt.Errorf("until_ms=%d, expected more than %d: %w", untilMS, expiredMS, machine.ErrCursorExpired)
	}
	return record.GetPreviousCursor(), nil
}

// ReadFromCursor calls read with the result of FindCursor, and again with a new budget if read fails because the
// horizon has passed that cursor. Each call of read discards the results of the previous one.
func (v *View) ReadFromCursor(fromMS, untilMS int64, read func(afterCursor uint64) error) error {
	var readErr error
	for previousCursor, initialCost := uint64(0), v.cost; ; v.cost = initialCost {
		afterCursor, err := v.FindCursor(fromMS, untilMS)
		if err != nil || readErr != nil && afterCursor <= previousCursor {
			return cmp.Or(err, readErr)
		}
		previousCursor, readErr = afterCursor, read(afterCursor)
		if !errors.Is(readErr, machine.ErrCursorExpired) {
			return readErr
		}
	}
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

// VisitActivity calls visit with the events of the view's account in each batch after afterCursor that
// has some, until visit returns false. It calls hasRoom before it reads a batch, and stops if that returns false.
func (v *View) VisitActivity(
	afterCursor uint64,
	hasRoom func(cursor uint64) bool,
	visit func(*pb.LedgerEventBatch) bool,
) error {
	return v.visitEvents(afterCursor, nil, hasRoom, visit)
}

// VisitActivityParts is VisitActivity for a stream. Of each batch, it visits the one message that follows position.
func (v *View) VisitActivityParts(
	position pb.StreamPosition, hasRoom func(cursor uint64) bool, visit func(*pb.LedgerEventBatch) bool,
) error {
	return v.visitEvents(position.AfterCursor, &position, hasRoom, visit)
}

func (v *View) visitEvents(
	afterCursor uint64, position *pb.StreamPosition, hasRoom func(uint64) bool, visit func(*pb.LedgerEventBatch) bool,
) error {
	// An expired index chunk leaves no trace, so expiry is checked on the stream, once the index scan has fixed its horizon.
	checkRetained := sync.OnceValue(func() error { return v.checkRetained(afterCursor) })
	var readErr error
	err := v.activity.visitCursors(v.history, afterCursor, func(cursor uint64) bool {
		if checkRetained() != nil || !hasRoom(cursor) {
			return false
		}
		var events *pb.LedgerEventBatch
		events, readErr = v.readEvents(cursor, position)
		return readErr == nil && (len(events.Events) == 0 || visit(events))
	})
	return cmp.Or(err, readErr, checkRetained())
}

// maxGatewayBytes exceeds what a gateway adds to an event: cycle_id, hidden_party and their lengths.
const maxGatewayBytes = 80

// encodedEvent is a pb.LedgerEvent.
type encodedEvent []byte

// SizeVT implements pb.Sizer, with the size at which a gateway sends the event.
func (e encodedEvent) SizeVT() int { return len(e) + maxGatewayBytes }

// readEvents decodes only the message that follows position, unless that is nil. Decoding millions of events for
// each message of their batch would exceed the timeout of a query.
func (v *View) readEvents(cursor uint64, position *pb.StreamPosition) (*pb.LedgerEventBatch, error) {
	batch, err := v.readBatch(cursor)
	if batch == nil {
		return nil, cmp.Or(err, fmt.Errorf("cursor=%d: %w", cursor, machine.ErrCursorExpired))
	}
	events := &pb.LedgerEventBatch{Ledger: v.renderer.Ledger, Cursor: cursor}
	var reader Reader
	var buffer []byte
	var encoded []encodedEvent
	for reader.Reset(batch); reader.ReadRecord(); {
		if !reader.HasParty(uint32(v.activity.term)) {
			continue
		}
		buffer, v.cost = v.renderer.AppendEvent(buffer[:0], &reader), v.cost+eventCost
		if len(buffer) > 0 {
			encoded, events.TimeMs = append(encoded, bytes.Clone(buffer)), reader.TimeMS
		}
	}
	if err := reader.GetError(); err != nil {
		return nil, err
	}
	if position != nil {
		encoded, events.Cursor = pb.CutBatch(*position, cursor, encoded)
	}
	for _, source := range encoded {
		event := &pb.LedgerEvent{}
		if err := event.UnmarshalVT(source); err != nil {
			return nil, err
		}
		events.Events = append(events.Events, event)
	}
	return events, nil
}
