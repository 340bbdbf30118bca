// Package trades holds the open trades of one ledger. It decides nothing.
package trades

import (
	"iter"

	"github.com/google/btree"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const treeDegree = 32

// Key identifies a trade, whichever party names it.
type Key struct{ LowerParty, HigherParty, ID string }

// NewKey takes the parties in any order.
func NewKey(party, counterparty, id string) Key {
	return Key{min(party, counterparty), max(party, counterparty), id}
}

// GetKey returns the key of trade.
func GetKey(trade *pb.Trade) Key { return NewKey(trade.First.Payer, trade.Second.Payer, trade.Id) }

// Table never modifies a trade that it has stored, so views and results can share it.
type Table struct {
	byKey      map[Key]*pb.Trade
	bySequence *btree.BTreeG[*pb.Trade]
	// postedCounts has the number of open trades that each participant has posted.
	postedCounts map[string]int
	matchedCount int
}

// NewTable returns an empty table.
func NewTable() *Table {
	return &Table{
		byKey: map[Key]*pb.Trade{}, postedCounts: map[string]int{},
		bySequence: btree.NewG(treeDegree, func(left, right *pb.Trade) bool { return left.Sequence < right.Sequence }),
	}
}

// FindTrade returns nil unless the trade is open.
func (t *Table) FindTrade(key Key) *pb.Trade { return t.byKey[key] }

// StoreTrade adds or replaces an open trade, and removes a closed one. The caller must not modify it afterwards.
func (t *Table) StoreTrade(trade *pb.Trade) {
	key := GetKey(trade)
	if previous := t.byKey[key]; previous != nil {
		t.countTrade(previous, -1)
	}
	if trade.State >= pb.TradeSettled {
		delete(t.byKey, key)
		t.bySequence.Delete(trade)
		return
	}
	t.byKey[key] = trade
	t.bySequence.ReplaceOrInsert(trade)
	t.countTrade(trade, 1)
}

func (t *Table) countTrade(trade *pb.Trade, change int) {
	if trade.State == pb.TradeMatched {
		t.matchedCount += change
	}
	for _, side := range [...]*pb.TradeSide{trade.First, trade.Second} {
		if !side.IsPosted {
			continue
		}
		if t.postedCounts[side.Payer] += change; t.postedCounts[side.Payer] == 0 {
			delete(t.postedCounts, side.Payer)
		}
	}
}

// GetCounts returns the numbers of open trades, and of those that are matched.
func (t *Table) GetCounts() (openCount, matchedCount int) { return len(t.byKey), t.matchedCount }

// GetPostedCount returns the number of open trades that participant has posted.
func (t *Table) GetPostedCount(participant string) int { return t.postedCounts[participant] }

// View is the table between two entries. Another goroutine may read it.
type View struct{ bySequence *btree.BTreeG[*pb.Trade] }

// CaptureView takes constant time.
func (t *Table) CaptureView() View { return View{t.bySequence.Clone()} }

// ListTrades yields the trades from firstSequence on, in order.
func (v View) ListTrades(firstSequence uint64) iter.Seq[*pb.Trade] {
	return func(yield func(*pb.Trade) bool) {
		v.bySequence.AscendGreaterOrEqual(&pb.Trade{Sequence: firstSequence}, yield)
	}
}
