package journal

import (
	"cmp"
	"errors"
	"math"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ClosedFilter selects closed obligations.
type ClosedFilter struct {
	// Party and Counterparty are each the debtor or the creditor, or NoAccount for any.
	Party, Counterparty uint32
	// ID and CounterpartyID are empty for any.
	ID, CounterpartyID string
}

// ClosedView is a View that lists closed obligations.
type ClosedView struct {
	*View
	filter ClosedFilter
	// candidates each have the cursors at which a match may have closed.
	candidates []*bucketView
	// counterpartyIDs is a further one, from the cursor in upgrade on. It is nil if the filter has none.
	counterpartyIDs *bucketView
	upgrade         bucketView
	// closings and recentClosings serve VisitClosedSince.
	closings       termIndex
	recentClosings map[uint64][]closing
}

// CaptureClosedView is CaptureView for a list. sinceCursor is the argument of VisitClosedSince, if that will be called.
// version is that of the last entry.
func (w *Writer) CaptureClosedView(filter ClosedFilter, sinceCursor uint64, version uint8) *ClosedView {
	view := &ClosedView{View: w.CaptureView(filter.Party), filter: filter, closings: termIndex{kind: keyClosing}}
	if filter.ID != "" {
		view.candidates = append(view.candidates, new(w.closedIDs.captureBucket(hashClosedID(filter.ID))))
	}
	for _, account := range []uint32{filter.Counterparty, filter.Party} {
		if account != NoAccount {
			view.candidates = append(view.candidates, new(w.activity.captureBucket(uint64(account))))
		}
	}
	if filter.CounterpartyID != "" && version >= machine.VersionSearchIndexes {
		view.counterpartyIDs = new(w.closedIDs.captureBucket(hashClosedID(filter.CounterpartyID)))
		view.upgrade = w.activity.captureBucket(termUpgrade)
	}
	if sinceCursor < w.lastCursor {
		view.closings.buckets = append(view.closings.buckets, w.closings.buckets...)
	}
	return view
}

// selectIndexes returns the indexes that have every match after afterCursor, the most selective first.
func (v *ClosedView) selectIndexes(afterCursor uint64) ([]*bucketView, error) {
	if v.counterpartyIDs == nil {
		return v.candidates, nil
	}
	upgradeCursor, err := v.findNextCursor(&v.upgrade, afterCursor+1)
	if err != nil || upgradeCursor != math.MaxUint64 {
		return v.candidates, err
	}
	return append([]*bucketView{v.counterpartyIDs}, v.candidates...), nil
}

func (f *ClosedFilter) matchesParties(reader *Reader) bool {
	return (f.Party == NoAccount || reader.HasParty(f.Party)) &&
		(f.Counterparty == NoAccount || reader.HasParty(f.Counterparty))
}

func (f *ClosedFilter) matchesIDs(o *Obligation) bool {
	return (f.ID == "" || f.ID == o.ID) && (f.CounterpartyID == "" || f.CounterpartyID == o.CounterpartyID)
}

// visitMatches visits the obligations that batch closes and that match the filter, until visit returns false.
func (v *ClosedView) visitMatches(batch []byte, visit func(*Reader, *Obligation) bool) error {
	var reader Reader
	hasRoom := true
	visitIfMatching := func(o *Obligation, _ int64) {
		if hasRoom && o.IsClosed && v.filter.matchesIDs(o) {
			hasRoom = visit(&reader, o)
		}
	}
	for reader.Reset(batch); hasRoom && reader.ReadRecord(); {
		if v.filter.matchesParties(&reader) {
			v.renderer.visitObligations(&reader, visitIfMatching)
		}
	}
	return reader.GetError()
}

// VisitClosed visits the retained obligations that closed from position up to
// lastCursor, in that order. Before each step it advances position and calls
// hasRoom, and stops if that returns false.
func (v *ClosedView) VisitClosed(
	position *Position, lastCursor uint64, hasRoom func() bool, visit func(*pb.Obligation),
) error {
	var readErr error
	startBatch := func(cursor uint64) bool {
		position.moveTo(cursor)
		return cursor <= lastCursor && hasRoom()
	}
	visitBatch := func(batch []byte) bool {
		matchCount, isComplete := uint64(0), true
		readErr = v.visitMatches(batch, func(reader *Reader, o *Obligation) bool {
			matchCount++
			if matchCount <= position.SkippedCount {
				return true
			}
			isComplete = hasRoom()
			if isComplete {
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
		indexes, err := v.selectIndexes(afterCursor)
		if err != nil {
			return err
		}
		if len(indexes) > 0 {
			err := v.visitCommonBatches(indexes, afterCursor, startBatch, visitBatch)
			return cmp.Or(err, readErr)
		}
		err = v.history.ReadRecords(machine.StreamEvents, afterCursor, func(cursor uint64, batch []byte) bool {
			v.cost += min(len(batch), maxReadCost/2)
			return startBatch(cursor) && visitBatch(batch)
		})
		if !errors.Is(err, machine.ErrCursorExpired) {
			return cmp.Or(err, readErr)
		}
		// The horizon has passed afterCursor since FindCursor.
		v.cost += minBatchCost
		if !hasRoom() {
			return nil
		}
	}
}
