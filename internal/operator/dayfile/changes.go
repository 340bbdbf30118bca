package dayfile

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/settlement/swap"
)

var changeSchema = schema{
	columns:         []string{"at_ms", "action", "id", "participant", "counterparty", "ledger", "amount", "currency"},
	requiredColumns: []string{"at_ms", "action"},
	numberColumn:    "amount",
}

// LoadChanges reads and checks the changes file at path, and orders it by at_ms, then by row.
func (r *Reader) LoadChanges(path string) ([]Event, error) {
	changes, err := loadRows(r, path, changeSchema, parseChange)
	slices.SortStableFunc(changes, func(a, b Event) int { return cmp.Compare(a.AtMS, b.AtMS) })
	return changes, err
}

// parseChange reads only the columns that the row's action uses.
func parseChange(r *row) Event {
	change := Event{AtMS: r.getAtMS(), Action: Action(strings.ToLower(r.getCell("action")))}
	actions := []Action{ActionAmend, ActionCancel, ActionTransfer, ActionWithdraw, ActionVanish, ActionReturn}
	if !slices.Contains(actions, change.Action) {
		r.rejectColumn("action", errors.New("expected amend, cancel, transfer, withdraw, vanish or return"))
	}
	change.Participant = r.getParticipant("participant")
	if change.Action == ActionVanish || change.Action == ActionReturn {
		return change
	}
	change.Ledger = r.getLedger()
	if change.Action == ActionTransfer {
		change.Counterparty = r.getCounterparty("counterparty", change.Participant)
	} else if change.Action != ActionWithdraw {
		change.ID = r.getName("id", swap.ValidateID)
	}
	if change.Action != ActionCancel {
		change.Amount = r.getMoney(change.Ledger, 1, swap.MaxAmount)
	}
	return change
}
