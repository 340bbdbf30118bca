package journal

import (
	"cmp"

	"github.com/cervane/cervane/internal/replication/machine"
)

// FindGenesisCursor returns a cursor that precedes every event of the view's account, or all events if it has none.
// That is the end of the expired batches if the account was opened after them. Otherwise it is 0, from which
// VisitActivity fails once a batch has expired.
func (v *View) FindGenesisCursor() (genesisCursor uint64, err error) {
	v.isFromGenesis = true
	err = v.ReadFromCursor(0, 0, func(expiredCursor uint64) (err error) {
		genesisCursor, err = v.selectGenesisCursor(expiredCursor)
		return err
	})
	return genesisCursor, err
}

func (v *View) selectGenesisCursor(expiredCursor uint64) (uint64, error) {
	account := uint32(v.activity.term)
	if expiredCursor == 0 || account == NoAccount {
		return expiredCursor, nil
	}
	var reader Reader
	isOpenedLater := false
	err := v.history.ReadRecords(machine.StreamEvents, expiredCursor, func(_ uint64, batch []byte) bool {
		reader.Reset(batch)
		isOpenedLater = account >= reader.Header.AccountCount
		for !isOpenedLater && reader.ReadRecord() {
			isOpenedLater = reader.Kind == KindAccountOpened && reader.Payer == account
		}
		return false
	})
	if err := cmp.Or(err, reader.GetError()); err != nil || !isOpenedLater {
		return 0, err
	}
	return expiredCursor, nil
}
