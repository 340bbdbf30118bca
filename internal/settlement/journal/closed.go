package journal

import (
	"cmp"
	"errors"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ClosedFilter selects closed obligations.
type ClosedFilter struct {
	// Party is the debtor or the creditor, or NoAccount for any.
	Party uint32
	// ID is empty for any.
	ID string
}

// ClosedPosition is a position in the order of closing: before the closings at
// Cursor, apart from the first SkippedCount that match the filter.
type ClosedPosition struct{ Cursor, SkippedCount uint64 }

// ClosedView is a View that lists closed obligations.
type ClosedView struct {
	*View
	filter ClosedFilter
	// candidates has the cursors at which a match may have closed. It is nil without a filter.
	candidates *bucketView
	// closings and recentClosings serve VisitClosedSince.
	closings       termIndex
	recentClosings map[uint64][]closing
}

// CaptureClosedView is CaptureView for a list. sinceCursor is the argument of VisitClosedSince, if that will be called.
func (w *Writer) CaptureClosedView(filter ClosedFilter, sinceCursor uint64) *ClosedView {
	view := &ClosedView{View: w.CaptureView(filter.Party), filter: filter, closings: termIndex{kind: keyClosing}}
	if filter.ID != "" {
		view.candidates = new(w.closedIDs.captureBucket(hashClosedID(filter.ID)))
	} else if filter.Party != NoAccount {
		view.candidates = &view.activity
	}
	if sinceCursor < w.lastCursor {
		view.closings.buckets = append(view.closings.buckets, w.closings.buckets...)
	}
	return view
}

// visitMatches visits the obligations that batch closes and that match the filter, until visit returns false.
func (v *ClosedView) visitMatches(batch []byte, visit func(*Reader, *Obligation) bool) error {
	var reader Reader
	hasRoom := true
	visitIfMatching := func(o *Obligation, _ int64) {
		if hasRoom && o.IsClosed && (v.filter.ID == "" || v.filter.ID == o.ID) {
			hasRoom = visit(&reader, o)
		}
	}
	for reader.Reset(batch); hasRoom && reader.ReadRecord(); {
		if v.filter.Party == NoAccount || reader.HasParty(v.filter.Party) {
			v.renderer.visitObligations(&reader, visitIfMatching)
		}
	}
	return reader.GetError()
}

// VisitClosed visits the retained obligations that closed from position up to
// lastCursor, in that order. Before each step it advances position and calls
// hasRoom, and stops if that returns false.
func (v *ClosedView) VisitClosed(
	position *ClosedPosition, lastCursor uint64, hasRoom func() bool, visit func(*pb.Obligation),
) error {
	var readErr error
	startBatch := func(cursor uint64) bool {
		if cursor != position.Cursor {
			*position = ClosedPosition{Cursor: cursor}
		}
		return cursor <= lastCursor && hasRoom()
	}
	visitBatch := func(batch []byte) bool {
		matchCount, isComplete := uint64(0), true
		readErr = v.visitMatches(batch, func(reader *Reader, o *Obligation) bool {
			if matchCount++; matchCount <= position.SkippedCount {
				return true
			}
			if isComplete = hasRoom(); isComplete {
				position.SkippedCount, v.cost = matchCount, v.cost+eventCost/4
				visit(v.renderer.buildObligation(reader, o))
			}
			return isComplete
		})
		return isComplete && readErr == nil
	}
	for {
		expiredCursor, err := v.FindCursor(0, 0)
		if err != nil {
			return err
		}
		afterCursor := max(max(position.Cursor, 1)-1, expiredCursor)
		if v.candidates != nil {
			err := v.candidates.visitCursors(v.history, afterCursor, func(cursor uint64) bool {
				if !startBatch(cursor) {
					return false
				}
				var batch []byte
				batch, readErr = v.readBatch(cursor)
				return readErr == nil && visitBatch(batch)
			})
			return cmp.Or(err, readErr)
		}
		err = v.history.ReadRecords(machine.StreamEvents, afterCursor, func(cursor uint64, batch []byte) bool {
			v.cost += len(batch)
			return startBatch(cursor) && visitBatch(batch)
		})
		if !errors.Is(err, machine.ErrCursorExpired) {
			return cmp.Or(err, readErr)
		}
		// The horizon has passed afterCursor since FindCursor.
		if v.cost += minBatchCost; !hasRoom() {
			return nil
		}
	}
}
