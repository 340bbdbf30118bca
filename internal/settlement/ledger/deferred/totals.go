package deferred

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/base/flat"
	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
)

// Sum describes some deferred obligations. Held is the part of Unsettled that either party holds.
type Sum struct {
	Unsettled, Held money.Total
	Count           int64
}

// Totals is indexed by the side that an account has in the obligations.
type Totals [debts.SideCount]Sum

func (s *Sum) addObligation(unsettled int64, isHeld bool, sign int64) {
	s.Count += sign
	s.Unsettled.Add(sign * unsettled)
	if isHeld {
		s.Held.Add(sign * unsettled)
	}
}

// AddEntry takes an entry of the account's list.
func (t *Totals) AddEntry(entry *Entry) {
	t[entry.Side].addObligation(entry.Unsettled, entry.IsHeld, 1)
}

// IsEmpty reports whether the account has no deferred obligation on either side.
func (t *Totals) IsEmpty() bool { return t[debts.SideDebtor].Count+t[debts.SideCreditor].Count == 0 }

var emptyTotals Totals

// GetTotals takes an account number or compact.None. The caller must not modify the result.
func (t *Table) GetTotals(number int32) *Totals {
	if uint32(number) >= uint32(t.totals.GetLength()) {
		return &emptyTotals
	}
	return t.totals.Get(number)
}

// GetDebtCount returns the number of deferred obligations of debtor, which may be compact.None.
func (t *Table) GetDebtCount(debtor int32) int {
	return int(t.GetTotals(debtor)[debts.SideDebtor].Count)
}

// HasDebts reports whether debtor has at least count deferred obligations. It seldom reads the debtor's totals if count
// is large.
func (t *Table) HasDebts(debtor int32, count int) bool {
	return count <= t.maxDebtCount && count <= t.GetDebtCount(debtor)
}

func (t *Table) modifyTotals(number int32) *Totals {
	for t.totals.GetLength() <= number {
		t.totals.Extend()
	}
	return t.totals.Modify(number)
}

// share is what one obligation adds to the totals.
type share struct {
	// parties is indexed by side.
	parties     [debts.SideCount]int32
	unsettled   int64
	dueAtMS     int64
	recordBytes int32
	isHeld      bool
}

func describeShare(source *debts.Obligation, dueAtMS int64, recordBytes int) share {
	return share{
		parties: [...]int32{source.GetDebtor(), source.GetCreditor()}, unsettled: source.GetAmount() - source.GetSettled(),
		isHeld: source.HasFlag(debts.FlagHeldByDebtor | debts.FlagHeldByCreditor), dueAtMS: dueAtMS, recordBytes: int32(recordBytes),
	}
}

func (t *Table) removeShares(shares []share) {
	t.changeTotals(shares, -1)
	t.days.removeShares(shares)
}

// changeTotals adds shares with sign 1, and subtracts them with -1.
func (t *Table) changeTotals(shares []share, sign int64) {
	const prefetchCount = 16
	for group := range slices.Chunk(shares, prefetchCount) {
		for _, source := range group {
			for side, number := range source.parties {
				compact.PrefetchBounds(&t.prefetcher, &t.GetTotals(number)[side])
			}
		}
		t.prefetcher.Flush()
		for _, source := range group {
			for side, number := range source.parties {
				t.modifyTotals(number)[side].addObligation(source.unsettled, source.isHeld, sign)
			}
			t.maxDebtCount = max(t.maxDebtCount, t.GetDebtCount(source.parties[debts.SideDebtor]))
		}
	}
	t.count += int(sign) * len(shares)
	t.maxDebtCount = min(t.maxDebtCount, t.count)
}

// CaptureState copies no record. The caller must call encode, on any goroutine. It returns the argument of LoadState, or
// nil if no obligation has ever been deferred.
func (t *Table) CaptureState() (encode func() []byte) {
	next, totals := t.next, t.totals.Capture()
	return func() []byte {
		defer totals.Release()
		if next == (position{}) {
			return nil
		}
		encoded := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(next.dueAtMS)), next.sequence)
		var previous int32
		for number, source := range totals.ListElements() {
			if *source == emptyTotals {
				continue
			}
			encoded, previous = binary.AppendUvarint(encoded, uint64(number-previous)), number
			for _, sum := range source {
				encoded = sum.Held.AppendVarints(sum.Unsettled.AppendVarints(binary.AppendUvarint(encoded, uint64(sum.Count))))
			}
		}
		return encoded
	}
}

// LoadState sets the state of an empty table, in a ledger that has accountCount accounts.
func (t *Table) LoadState(encoded []byte, accountCount int) error {
	fields := flat.Decoder{Data: encoded}
	t.next = position{dueAtMS: fields.ReadInt(), sequence: fields.ReadUint()}
	for number := uint64(0); fields.HasMore(); {
		if number += fields.ReadUint(); number >= uint64(accountCount) {
			return fmt.Errorf("deferred totals have account=%d, expected one of %d accounts", number, accountCount)
		}
		target := t.modifyTotals(int32(number))
		for side := range target {
			target[side] = Sum{Count: fields.ReadInt(), Unsettled: money.ReadTotal(&fields), Held: money.ReadTotal(&fields)}
		}
		debtCount := int(target[debts.SideDebtor].Count)
		t.count, t.maxDebtCount = t.count+debtCount, max(t.maxDebtCount, debtCount)
	}
	if fields.IsMalformed() {
		return fmt.Errorf("deferred totals are truncated at size=%d", len(encoded))
	}
	return nil
}
