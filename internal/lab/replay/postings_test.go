package replay

import (
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/operator/dayfile"
)

func TestPostingTableKeepsEveryRowAndItsTime(t *testing.T) {
	obligations := []dayfile.Obligation{
		{ID: "1", Debtor: "A", Creditor: "B", Ledger: 1, Amount: 5},
		{ID: "1", Debtor: "B", Creditor: "C", Ledger: 1, Amount: 6, AtMS: 15},
		{ID: "1", Debtor: "A", Creditor: "C", Ledger: 14, Amount: 7, AtMS: 16},
		{ID: "longer", Debtor: "C", Creditor: "A", Ledger: 2, Amount: 1 << 50, AtMS: dayfile.MaxAtMS},
	}
	table := newPostingTable(obligations)
	events := slices.Collect(table.iterateEvents)
	for index, posted := range obligations {
		atMS := table.findAtMS(table.hashIdentity(posted.Ledger, posted.Debtor, posted.ID))
		if events[index] != posted.ToEvent() || atMS != posted.AtMS {
			t.Errorf("row %d is %+v with at_ms=%d, expected %+v", index, events[index], atMS, posted)
		}
	}
	if atMS := table.findAtMS(table.hashIdentity(13, "B", "1")); atMS != -1 {
		t.Errorf("an absent obligation has at_ms=%d, expected -1", atMS)
	}
}
