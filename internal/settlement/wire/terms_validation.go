package wire

import (
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxScheduleMS bounds times and intervals so that the schedule cannot overflow.
const maxScheduleMS int64 = 1 << 56

// Validate checks that t describes a well-formed, strictly staggered swap.
func (t *Terms) Validate() *pb.Error {
	if err := swap.ValidateID("submission_id", t.SubmissionID); err != nil {
		return err
	}
	if err := validateLedgers(t.GetLedgers()); err != nil {
		return err
	}
	if t.StaggerMS < 1 || t.StaggerMS > maxScheduleMS {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"stagger_ms=%d, expected 1 to %d", t.StaggerMS, maxScheduleMS)
	}
	if t.FirstTimeoutMS < t.LeaseUntilMS || t.FirstTimeoutMS > maxScheduleMS {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"first_timeout_ms=%d, expected lease_until_ms=%d to %d", t.FirstTimeoutMS, t.LeaseUntilMS, maxScheduleMS)
	}
	return swap.ValidateAmount("amount", t.Amount)
}

func validateLedgers[Ledger uint8 | uint32](ledgers []Ledger) *pb.Error {
	for _, ledger := range ledgers {
		if ledger-1 >= MaxLedgers {
			return swap.ValidateLedger(uint32(ledger), MaxLedgers)
		}
	}
	return swap.ValidateHopCount(len(ledgers))
}

// ParseTerms is ConvertTerms for a message that has not been validated.
func ParseTerms(message *pb.SwapTerms) (Terms, *pb.Error) {
	if len(message.GetHashlock()) != swap.SecretSize {
		return Terms{}, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"hashlock has %d bytes, expected %d", len(message.GetHashlock()), swap.SecretSize)
	}
	if err := validateLedgers(message.Ledgers); err != nil {
		return Terms{}, err
	}
	terms := ConvertTerms(message)
	return terms, terms.Validate()
}
