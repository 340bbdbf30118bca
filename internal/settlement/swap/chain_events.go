package swap

import (
	"cmp"
	"strings"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// MaxAttestedEvents keeps an attestor's report within the size of a request.
const MaxAttestedEvents = 500

// ValidateChainEvents checks an attestor's report. Anybody chooses a deposit's name, so that need only be short.
func ValidateChainEvents(events []*pb.ChainEvent) *pb.Error {
	const code = pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	if len(events) == 0 || len(events) > MaxAttestedEvents {
		return pb.NewError(code, "events has %d items, expected 1 to %d", len(events), MaxAttestedEvents)
	}
	for index, event := range events {
		if err := cmp.Or(ValidateID("address", event.Address), ValidateID("block_hash", event.BlockHash)); err != nil {
			return err
		}
		amount := max(event.Deposit, event.PaidTotal)
		if event.Sequence != events[0].Sequence+uint64(index) || len(event.Participant) > MaxIDBytes ||
			event.Address != strings.ToLower(event.Address) || min(event.Deposit, event.PaidTotal) != 0 || amount > Supply ||
			(amount == 0) == (event.IncarnationId == 0) {
			return pb.NewError(code, "events[%d] with sequence=%d must follow its predecessor, have a lower-case address, "+
				"a name of at most %d bytes, and one of deposit, paid_total and incarnation_id", index, event.Sequence, MaxIDBytes)
		}
	}
	return nil
}

// CountEventsBeforeLastDeposits returns the length of events without their trailing deposits.
func CountEventsBeforeLastDeposits(events []*pb.ChainEvent) int {
	eventCount := len(events)
	for eventCount > 0 && events[eventCount-1].Deposit != 0 {
		eventCount--
	}
	return eventCount
}
