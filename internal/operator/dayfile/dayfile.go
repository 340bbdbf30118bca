// Package dayfile reads and writes the files that describe one day of traffic
// and its results. docs/guides/replay.md and docs/reference/input-files.md specify them.
package dayfile

import (
	"fmt"
	"slices"
)

// The names of the files in an input or output directory.
const (
	ObligationsFile = "obligations.csv"
	AccountsFile    = "accounts.csv"
	ChangesFile     = "changes.csv"
	FaultsFile      = "faults.json"
	CyclesFile      = "cycles.csv"
	LegsFile        = "legs.csv"
	BalancesFile    = "balances.csv"
	ReportFile      = "report.json"
)

// MaxAtMS is the latest at_ms: 31 days. It catches Unix timestamps, for which a
// replay would wait for decades.
const MaxAtMS = 31 * 24 * 60 * 60 * 1000

// Format describes the ledgers that a file refers to.
type Format struct {
	// DecimalPlaces holds the precision of ledger n's currency at index n-1.
	DecimalPlaces []int
	// Currencies has the same indexes. Only reading needs it.
	Currencies []string
}

// AddLedger appends the next ledger.
func (f *Format) AddLedger(currency string, decimalPlaces int) {
	f.Currencies, f.DecimalPlaces = append(f.Currencies, currency), append(f.DecimalPlaces, decimalPlaces)
}

// NewStandardFormat returns the format of the standard profile.
func NewStandardFormat() Format {
	return Format{DecimalPlaces: slices.Repeat([]int{2}, 14), Currencies: slices.Repeat([]string{"USD"}, 14)}
}

// GetDecimalPlaces returns the precision of ledger, which is numbered from 1.
func (f Format) GetDecimalPlaces(ledger uint32) int {
	return f.DecimalPlaces[ledger-1]
}

// Obligation is a row of obligations.csv.
type Obligation struct {
	ID       string
	Debtor   string
	Creditor string
	Ledger   uint32
	Amount   int64
	AtMS     int64
	// Row is the line of the file on which the obligation starts, from 1.
	Row int
	// Attributes is nil if the row has none.
	Attributes *Attributes
}

// Attributes holds the optional columns that a ledger stores with an obligation.
type Attributes struct {
	ValueDate, Reference, CounterpartyID string
	DeadlineMS                           int64
	IsUrgent                             bool
}

// GetAttributes returns the zero value if the row has none.
func (o *Obligation) GetAttributes() Attributes {
	if o.Attributes == nil {
		return Attributes{}
	}
	return *o.Attributes
}

// ToEvent returns the posting of the obligation.
func (o *Obligation) ToEvent() Event {
	return Event{
		AtMS: o.AtMS, Action: ActionPost, ID: o.ID,
		Participant: o.Debtor, Counterparty: o.Creditor, Ledger: o.Ledger, Amount: o.Amount,
	}
}

// Account is a row of accounts.csv.
type Account struct {
	Participant string
	Ledger      uint32
	Balance     int64
}

// Action is the kind of an Event.
type Action string

// ActionPost is a row of obligations.csv; the others are the actions of changes.csv.
const (
	ActionPost     Action = "post"
	ActionAmend    Action = "amend"
	ActionCancel   Action = "cancel"
	ActionTransfer Action = "transfer"
	ActionWithdraw Action = "withdraw"
	ActionVanish   Action = "vanish"
	ActionReturn   Action = "return"
)

// Event is something that a participant does at AtMS from the start of the day.
// For an obligation, Participant is the debtor and Counterparty the creditor.
type Event struct {
	AtMS         int64
	Action       Action
	ID           string
	Participant  string
	Counterparty string
	Ledger       uint32
	Amount       int64
}

// RowError reports an invalid row. The rows after it can still be read.
type RowError struct {
	File string
	// Row is the line number, from 1, as an editor shows it.
	Row int
	// Column is empty if the whole row is invalid.
	Column string
	Value  string
	Cause  error
}

func (e *RowError) Error() string {
	if e.Column == "" {
		return fmt.Sprintf("%s: row %d: %v", e.File, e.Row, e.Cause)
	}
	return fmt.Sprintf("%s: row %d, column %s, value %.80q: %v", e.File, e.Row, e.Column, e.Value, e.Cause)
}

func (e *RowError) Unwrap() error {
	return e.Cause
}
