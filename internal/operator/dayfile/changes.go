package dayfile

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/settlement/swap"
)

var changeSchema = schema{
	columns:       []string{"at_ms", "action", "id", "participant", "counterparty", "ledger", "amount"},
	requiredCount: 2,
}

// LoadChanges reads and checks the changes file at path, and orders it by at_ms, then by row.
func (f Format) LoadChanges(path string) ([]Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	changes, err := collectRows(scanRows(path, file, changeSchema, f.parseChange))
	slices.SortStableFunc(changes, func(a, b Event) int { return cmp.Compare(a.AtMS, b.AtMS) })
	return changes, err
}

// parseChange reads only the columns that the row's action uses.
func (f Format) parseChange(r *row) Event {
	change := Event{AtMS: r.getAtMS(), Action: Action(strings.ToLower(r.getCell("action")))}
	if !slices.Contains([]Action{ActionAmend, ActionCancel, ActionTransfer, ActionVanish, ActionReturn}, change.Action) {
		r.rejectColumn("action", errors.New("expected amend, cancel, transfer, vanish or return"))
	}
	change.Participant = r.getName("participant", swap.ValidateParticipant)
	if change.Action == ActionVanish || change.Action == ActionReturn {
		return change
	}
	change.Ledger = r.getLedger(f)
	if change.Action == ActionTransfer {
		change.Counterparty = r.getCounterparty("counterparty", change.Participant)
	} else {
		change.ID = r.getName("id", swap.ValidateID)
	}
	if change.Action != ActionCancel {
		change.Amount = r.getAmount(f, change.Ledger)
	}
	return change
}
