package journal

import (
	"cmp"
	"math"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// These terms of the activity index are no account numbers.
const (
	// termOperator has the entries with a write by an operator.
	termOperator = NoAccount - 1
	// termUpgrade has the first entry of version 3, if batches precede it. Those lack the newer index entries.
	termUpgrade = NoAccount - 2
)

// These are in the unit of maxReadCost.
const (
	candidateCost = 16
	seekCost      = 8 << 10
)

// SetVersion follows BeginEntry with the versions of the preceding entry and of this one.
func (w *Writer) SetVersion(previous, current uint8) {
	w.hasSearchIndexes = current >= machine.VersionSearchIndexes
	w.defersChunks = current >= machine.VersionUnorderedIDDigest
	w.indexesFirstLegs = current >= machine.VersionKeyedLookups
	if w.hasSearchIndexes && previous < machine.VersionSearchIndexes && w.lastCursor > 0 {
		w.addTerm(&w.activity, termUpgrade)
	}
}

// SetActor is Encoder.SetActor.
func (w *Writer) SetActor(actor Actor) {
	w.encoder.SetActor(actor)
	if w.hasSearchIndexes && w.operatorCursor != w.cursor && actor.IsOperator() {
		w.operatorCursor = w.cursor
		w.IndexActivity()
		w.addTerm(&w.activity, termOperator)
	}
}

// Position is a position in a list: before the items of the batch at Cursor, apart from the first SkippedCount.
type Position struct{ Cursor, SkippedCount uint64 }

// moveTo keeps the count of skipped items only within one batch.
func (p *Position) moveTo(cursor uint64) {
	if cursor != p.Cursor {
		*p = Position{Cursor: cursor}
	}
}

// findNextCursor returns the first cursor of index from firstCursor on, or math.MaxUint64.
func (v *View) findNextCursor(index *bucketView, firstCursor uint64) (uint64, error) {
	next := uint64(math.MaxUint64)
	v.cost += seekCost
	err := index.visitCursors(v.history, firstCursor-1, func(cursor uint64) bool {
		next = cursor
		return false
	})
	return next, err
}

// visitCommonBatches visits the batches after afterCursor that every one of indexes has, until visit returns false.
// It calls advanceTo with each cursor of the first index, which should be the most selective, and stops on false.
func (v *View) visitCommonBatches(
	indexes []*bucketView, afterCursor uint64, advanceTo func(cursor uint64) bool, visit func(batch []byte) bool,
) error {
	var readErr error
	// No cursor below nextCursor is in every index.
	nextCursor := uint64(0)
	err := indexes[0].visitCursors(v.history, afterCursor, func(cursor uint64) bool {
		v.cost += candidateCost
		if !advanceTo(cursor) {
			return false
		}
		for _, other := range indexes[1:] {
			if nextCursor <= cursor && readErr == nil {
				nextCursor, readErr = v.findNextCursor(other, cursor)
			}
		}
		if readErr != nil || nextCursor > cursor {
			return readErr == nil && nextCursor != math.MaxUint64
		}
		var batch []byte
		batch, _, readErr = v.readAccountBatch(uint32(v.activity.term), cursor)
		return readErr == nil && visit(batch)
	})
	return cmp.Or(err, readErr)
}

// OperatorView is a View that lists the events that operators have caused.
type OperatorView struct {
	*View
	indexes []*bucketView
	// HasLedgerEvents adds the events that the journal stores without a party.
	HasLedgerEvents bool
}

// CaptureOperatorView is CaptureView for such a list. account is a party of each event, or NoAccount.
func (w *Writer) CaptureOperatorView(account uint32) *OperatorView {
	view := &OperatorView{View: w.CaptureView(account)}
	view.indexes = append(view.indexes, new(w.activity.captureBucket(termOperator)))
	if account != NoAccount {
		view.indexes = append(view.indexes, &view.activity)
	}
	return view
}

// SkipAccountIndex makes the view read every entry of an operator, since no account's index has an event without a party.
func (v *OperatorView) SkipAccountIndex() { v.indexes = v.indexes[:1] }

// EventVisitor gets an event, and for a record of KindEvent the name of its first party, if it has one.
type EventVisitor func(event *pb.LedgerEvent, firstParty string) (goesOn bool)

// VisitEvents visits the events from position on, until visit returns false. Before
// each step it advances position and calls hasRoom, and stops if that returns false.
func (v *OperatorView) VisitEvents(position *Position, hasRoom func() bool, visit EventVisitor) error {
	var decodeErr error
	advanceTo := func(cursor uint64) bool {
		position.moveTo(cursor)
		return hasRoom()
	}
	err := v.visitCommonBatches(v.indexes, position.Cursor-1, advanceTo, func(batch []byte) (goesOn bool) {
		goesOn, decodeErr = v.visitBatch(batch, position, hasRoom, visit)
		return goesOn
	})
	// A batch that has expired during the read was skipped, so the start of the period is checked again.
	if err == nil && v.fromMS > 0 && v.fromMS < v.history.GetHorizonMS() {
		_, err = v.FindCursor(v.fromMS, 0)
	}
	return cmp.Or(err, decodeErr)
}

func (v *OperatorView) visitBatch(
	batch []byte, position *Position, hasRoom func() bool, visit EventVisitor,
) (goesOn bool, err error) {
	var reader Reader
	account, matchCount := uint32(v.activity.term), uint64(0)
	for reader.Reset(batch); reader.ReadRecord(); {
		isLedgerEvent := reader.Kind == KindEvent && reader.Payer == NoAccount
		if !reader.Actor.IsOperator() || account != NoAccount && !reader.HasParty(account) && (!isLedgerEvent || !v.HasLedgerEvents) {
			continue
		}
		matchCount++
		if matchCount <= position.SkippedCount {
			continue
		}
		if !hasRoom() {
			return false, nil
		}
		position.SkippedCount, v.cost = matchCount, v.cost+eventCost
		event, err := v.renderer.BuildEvent(&reader)
		firstParty := ""
		if err == nil && reader.Kind == KindEvent && !isLedgerEvent {
			firstParty = v.renderer.Names.GetName(reader.Payer)
		}
		if err != nil || event != nil && !visit(event, firstParty) {
			return false, err
		}
	}
	return reader.GetError() == nil, reader.GetError()
}
