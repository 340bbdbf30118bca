package finder

import (
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
)

// An agent cannot tell the finder that it declines a cycle; it just does not lock. Repeating that cycle would raise
// the participant's back-off to its maximum, and leave it out of the cycles that it approves. So a debt that it keeps
// missing is withheld from all cycles. Every miss still counts for the back-off. See journal/bugs/outcomes/rejected-cycle.md.
const (
	// A debt is rejected after rejectionMissCount successive misses, between which the agent has locked something.
	rejectionMissCount = 3
	// rejectionMS forgives more misses than the next attempt can add.
	rejectionMS = 2 * swap.MissDecayMS
	// The misses of a debt are forgotten after missRetentionMS without one.
	missRetentionMS = 2 * rejectionMS
	// withheldAmount is subtracted from a withheld debt, which makes any amount negative.
	withheldAmount = 1 << 62
)

// missedDebt is a debt whose debtor has not locked a leg that pays it.
type missedDebt struct {
	debt
	// missCount leaves out probes, and counts cycles that were in flight together once.
	missCount  int
	missedAtMS int64
	// uncheckedCursor is that of an imported missCount until FinishMandateCheck, and otherwise 0.
	uncheckedCursor uint64
	// isProbeMissed lasts while the debtor is unresponsive.
	isProbeMissed, isWithheld bool
}

type rejectionTable struct {
	debts    map[debt]*missedDebt
	byDebtor map[int32][]*missedDebt
	// changedDebtors holds those that wait for updateWithheldDebts.
	changedDebtors map[int32]struct{}
}

func newRejectionTable() rejectionTable {
	return rejectionTable{
		debts: map[debt]*missedDebt{}, byDebtor: map[int32][]*missedDebt{}, changedDebtors: map[int32]struct{}{},
	}
}

func (t *rejectionTable) markChanged(debtor int32) {
	if len(t.byDebtor[debtor]) > 0 {
		t.changedDebtors[debtor] = struct{}{}
	}
}

func (t *rejectionTable) isWithheld(owed debt) bool {
	return t.debts[owed] != nil && t.debts[owed].isWithheld
}

func (t *rejectionTable) hasWithheldDebt(debtor int32) bool {
	return slices.ContainsFunc(t.byDebtor[debtor], func(missed *missedDebt) bool { return missed.isWithheld })
}

func (t *rejectionTable) isProbeMissed(owed debt) bool {
	return t.debts[owed] != nil && t.debts[owed].isProbeMissed
}

// addDebt returns the record of owed, which it creates if necessary.
func (t *rejectionTable) addDebt(owed debt) *missedDebt {
	missed := t.debts[owed]
	if missed == nil {
		missed = &missedDebt{debt: owed}
		t.debts[owed], t.byDebtor[owed.Debtor] = missed, append(t.byDebtor[owed.Debtor], missed)
	}
	return missed
}

// countMissedDebt notes that the debtor of owed has not locked its leg of refused.
func (f *Finder) countMissedDebt(refused *cycleRecord, owed debt) {
	table := &f.rejections
	missed := table.addDebt(owed)
	if refused.amount == swap.ProbeAmount {
		missed.isProbeMissed = true
	} else if missed.missCount == 0 || int32(refused.startedAtMS-uint32(missed.missedAtMS)) > 0 {
		missed.missCount, missed.missedAtMS = missed.missCount+1, f.nowMS
	}
	table.markChanged(owed.Debtor)
}

// forgiveMissedDebt follows the lock of a leg that pays amount of paid.
func (f *Finder) forgiveMissedDebt(paid debt, amount int64) {
	if missed := f.rejections.debts[paid]; missed != nil && amount > swap.ProbeAmount {
		missed.missCount = 0
		f.rejections.markChanged(paid.Debtor)
	}
}

// forgiveMissedDebts follows an operator's resumption of debtor.
func (f *Finder) forgiveMissedDebts(debtor int32) {
	for _, missed := range f.rejections.byDebtor[debtor] {
		missed.missCount, missed.isProbeMissed = 0, false
	}
}

// updateWithheldDebts follows the changes of back-offs, mandates and missed debts.
func (f *Finder) updateWithheldDebts() {
	table := &f.rejections
	for _, debtor := range slices.Sorted(maps.Keys(table.changedDebtors)) {
		table.byDebtor[debtor] = slices.DeleteFunc(table.byDebtor[debtor], f.updateMissedDebt)
		if len(table.byDebtor[debtor]) == 0 {
			delete(table.byDebtor, debtor)
		}
	}
	clear(table.changedDebtors)
}

// updateMissedDebt withholds or releases missed, and reports whether it has forgotten it.
func (f *Finder) updateMissedDebt(missed *missedDebt) (isForgotten bool) {
	record := f.findProbed(missed.getPayer())
	missed.isProbeMissed = missed.isProbeMissed && record != nil
	changeAtMS := missed.missedAtMS + missRetentionMS
	if f.nowMS >= changeAtMS || !f.participants.selfLocking[missed.Debtor].Contains(missed.ledger) {
		missed.missCount = 0
	}
	isRejected := missed.missCount >= rejectionMissCount && f.nowMS < missed.missedAtMS+rejectionMS
	if isRejected {
		changeAtMS = missed.missedAtMS + rejectionMS
	}
	if missed.missCount > 0 {
		f.backOffs.nextChangeMS = min(f.backOffs.nextChangeMS, changeAtMS)
	}
	isWithheld := isRejected || missed.isProbeMissed && f.nowMS < f.getProbeAtMS(record)
	if isWithheld != missed.isWithheld {
		missed.isWithheld, f.dustPass.isStale = isWithheld, true
		change := figureChange{debt: withheldAmount}
		if isWithheld {
			change.debt = -withheldAmount
		}
		f.applyLegChange(missed.debt, change)
	}
	isForgotten = missed.missCount == 0 && !missed.isProbeMissed
	if isForgotten {
		delete(f.rejections.debts, missed.debt)
	}
	return isForgotten
}

// showWithheldDebts adds the withheld debts to the view for an explanation, until that calls restore.
func (f *Finder) showWithheldDebts() (restore func()) {
	var shown []debt
	for _, debtor := range slices.Sorted(maps.Keys(f.rejections.byDebtor)) {
		for _, missed := range f.rejections.byDebtor[debtor] {
			if !missed.isWithheld {
				continue
			}
			shown = append(shown, missed.debt)
			if f.debts.addAmount(missed.debt, withheldAmount) > 0 {
				f.graph.AddLedger(missed.Pair, missed.ledger)
			}
		}
	}
	return func() {
		for _, owed := range shown {
			if f.debts.addAmount(owed, -withheldAmount) > -withheldAmount {
				f.graph.RemoveLedger(owed.Pair, owed.ledger)
			}
		}
	}
}
