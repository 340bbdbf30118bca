package journal

import (
	"cmp"
	"errors"
	"fmt"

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
	// These are scratch space for one batch.
	reader     Reader
	events     []encodedEvent
	eventBytes []byte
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
func (v *View) SetHistory(history machine.HistoryReader) {
	v.history, v.Source, v.extracts = history, history, machine.GetExtractReader(history)
}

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
