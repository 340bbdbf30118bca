package ledger

import (
	"reflect"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// MaxOpenObligations is the ledger's limit.
const MaxOpenObligations = maxOpenObligations

// RaiseOpenCount counts count more open obligations, without their memory.
func (l *Ledger) RaiseOpenCount(count int) {
	openCount := reflect.ValueOf(l.debts.GetPartition(0)).Elem().FieldByName("obligations").FieldByName("openCount")
	*(*int)(openCount.Addr().UnsafePointer()) += count
}

// MaxDueReads is the limit of one command of a close.
var MaxDueReads = &maxDueReads

// CountDueReads returns the reads of one search for the due debts of every account. None may be due on date.
func (l *Ledger) CountDueReads(date uint32) int {
	payer := newDuePayer(l, date, maxDueReads)
	for debtor := range int32(l.accounts.GetCount()) {
		payer.payOlderDebts(debtor, l.debts.GetLastSequence()+1)
	}
	return payer.readCount
}

// InitialRoundDebtCount is the limit of the first rounds of a close.
var InitialRoundDebtCount = &initialRoundDebtCount

// IntradayDebtCount is the limit of an intraday round.
var IntradayDebtCount = &intradayDebtCount

// MaxPageEntryCount is the limit of one page's scan of deferred obligations.
var MaxPageEntryCount = &maxPageEntryCount

// MaxReleasedCount is the number of obligations in memory that suspends the release.
const MaxReleasedCount = maxReleasedCount

// RaiseDeferredCount counts count more deferred obligations, without their rows.
func (l *Ledger) RaiseDeferredCount(count int) {
	*(*int)(reflect.ValueOf(l.deferred).Elem().FieldByName("count").Addr().UnsafePointer()) += count
}

// GetGuardCells returns, for the name of each guard, whether it applies to command, or nil for an empty cell.
func GetGuardCells(command *pb.LedgerCommand) map[string]*bool {
	row, cells := reflect.ValueOf(getGuards(command)), map[string]*bool{}
	for index := range row.NumField() {
		cells[row.Type().Field(index).Name] = map[guardRule]*bool{guarded: new(true), exempt: new(false)}[guardRule(row.Field(index).Uint())]
	}
	return cells
}
