package coordinator

import "github.com/cervane/cervane/internal/settlement/wire"

// readOutcomeAt overwrites outcome with that of submissionID, whose used ID has offset. It returns false
// for an expired record, which is empty. An offset has 32 bits, so in a larger record it may be wrong.
func readOutcomeAt(record []byte, offset uint32, submissionID string, outcome *wire.Outcome) (bool, error) {
	reader := wire.NewOutcomeReader(record)
	reader.SetOffset(offset)
	if reader.ReadOutcome(outcome) && outcome.ID == submissionID {
		return true, nil
	}
	reader = wire.NewOutcomeReader(record)
	for reader.ReadOutcome(outcome) {
		if outcome.ID == submissionID {
			return true, nil
		}
	}
	return false, reader.GetError()
}
