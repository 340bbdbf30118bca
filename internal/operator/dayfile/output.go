package dayfile

import "path/filepath"

// CycleRow is a row of cycles.csv.
type CycleRow struct {
	CycleID string
	Outcome string
	Reason  string
	// Ledger is any ledger of the cycle. It selects the precision of Amount.
	Ledger        uint32
	Amount        int64
	HopCount      int
	SubmittedAtMS int64
	FinishedAtMS  int64
}

// CreateCycleFile creates cycles.csv in directory.
func (f Format) CreateCycleFile(directory string) (*File[CycleRow], error) {
	columns := []string{"cycle_id", "outcome", "reason", "amount", "hop_count", "submitted_at_ms", "finished_at_ms"}
	return createFile(filepath.Join(directory, CyclesFile), columns, func(w *Writer, cycle CycleRow) {
		w.AddText(cycle.CycleID).AddText(cycle.Outcome).AddText(cycle.Reason).
			AddAmount(cycle.Amount, f.GetDecimalPlaces(cycle.Ledger))
		w.AddInteger(int64(cycle.HopCount)).AddOptionalInteger(cycle.SubmittedAtMS).
			AddOptionalInteger(cycle.FinishedAtMS)
	})
}

// LegRow is a row of legs.csv: one obligation of one leg. A time of 0 is written as an empty cell.
type LegRow struct {
	CycleID        string
	LegIndex       int
	Ledger         uint32
	Payer          string
	Payee          string
	ObligationID   string
	Amount         int64
	State          string
	TimeoutMS      int64
	FinalTimeoutMS int64
	ReleasedAtMS   int64
}

// CreateLegFile creates legs.csv in directory.
func (f Format) CreateLegFile(directory string) (*File[LegRow], error) {
	columns := []string{
		"cycle_id", "leg_index", "ledger", "payer", "payee", "obligation_id", "amount",
		"state", "timeout_ms", "final_timeout_ms", "released_at_ms",
	}
	return createFile(filepath.Join(directory, LegsFile), columns, func(w *Writer, leg LegRow) {
		w.AddText(leg.CycleID).AddInteger(int64(leg.LegIndex)).AddInteger(int64(leg.Ledger)).AddText(leg.Payer).
			AddText(leg.Payee)
		w.AddText(leg.ObligationID).AddAmount(leg.Amount, f.GetDecimalPlaces(leg.Ledger)).AddText(leg.State)
		w.AddOptionalInteger(leg.TimeoutMS).AddOptionalInteger(leg.FinalTimeoutMS).AddOptionalInteger(leg.ReleasedAtMS)
	})
}

// BalanceRow is a row of balances.csv.
type BalanceRow struct {
	Account
	Reserved int64
}

// CreateBalanceFile creates balances.csv in directory.
func (f Format) CreateBalanceFile(directory string) (*File[BalanceRow], error) {
	columns := []string{"participant", "ledger", "balance", "reserved"}
	return createFile(filepath.Join(directory, BalancesFile), columns, func(w *Writer, balance BalanceRow) {
		f.encodeAccount(w, balance.Account)
		w.AddAmount(balance.Reserved, f.GetDecimalPlaces(balance.Ledger))
	})
}

// CreateAccountFile creates accounts.csv in directory.
func (f Format) CreateAccountFile(directory string) (*File[Account], error) {
	return createFile(filepath.Join(directory, AccountsFile), accountSchema.requiredColumns, f.encodeAccount)
}

func (f Format) encodeAccount(w *Writer, account Account) {
	w.AddText(account.Participant).AddInteger(int64(account.Ledger)).
		AddAmount(account.Balance, f.GetDecimalPlaces(account.Ledger))
}

// CreateObligationFile creates obligations.csv in directory, for events with ActionPost.
func (f Format) CreateObligationFile(directory string) (*File[Event], error) {
	columns := []string{"id", "debtor", "creditor", "ledger", "amount", "at_ms"}
	return createFile(filepath.Join(directory, ObligationsFile), columns, func(w *Writer, post Event) {
		w.AddText(post.ID).AddText(post.Participant).AddText(post.Counterparty).AddInteger(int64(post.Ledger))
		w.AddAmount(post.Amount, f.GetDecimalPlaces(post.Ledger)).AddInteger(post.AtMS)
	})
}

// CreateChangeFile creates changes.csv in directory, for events with any other action.
func (f Format) CreateChangeFile(directory string) (*File[Event], error) {
	columns := []string{"at_ms", "action", "id", "participant", "counterparty", "ledger", "amount"}
	return createFile(filepath.Join(directory, ChangesFile), columns, func(w *Writer, change Event) {
		w.AddInteger(change.AtMS).AddText(string(change.Action)).AddText(change.ID).AddText(change.Participant).
			AddText(change.Counterparty)
		w.AddOptionalInteger(int64(change.Ledger))
		if change.Amount == 0 {
			w.AddText("")
		} else {
			w.AddAmount(change.Amount, f.GetDecimalPlaces(change.Ledger))
		}
	})
}
