package swap

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ValidateID checks a client-chosen identifier. Control characters are
// excluded so that an ID can be a component of a NUL-separated history key.
func ValidateID(field, value string) *pb.Error {
	if value != "" && len(value) <= MaxIDBytes && IsPrintableASCII(value) {
		return nil
	}
	switch {
	case value == "":
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%s is empty", field)
	case len(value) > MaxIDBytes:
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"%s=%.32q... has %d bytes, expected at most %d", field, value, len(value), MaxIDBytes)
	case !utf8.ValidString(value) || strings.ContainsFunc(value, unicode.IsControl):
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"%s=%q, expected UTF-8 without control characters", field, value)
	}
	return nil
}

// IsPrintableASCII tests four bytes at a time. The last four may overlap the preceding ones.
func IsPrintableASCII(value string) bool {
	if len(value) < 4 {
		return !strings.ContainsFunc(value, func(symbol rune) bool { return symbol < ' ' || symbol > '~' })
	}
	highBits := markUnprintable(value[len(value)-4:])
	for ; len(value) > 4; value = value[4:] {
		highBits |= markUnprintable(value)
	}
	return highBits&0x80808080 == 0
}

// markUnprintable sets the high bit of some byte if one of the first four of text is outside ' ' to '~'.
func markUnprintable(text string) uint32 {
	word := uint32(text[3])<<24 | uint32(text[2])<<16 | uint32(text[1])<<8 | uint32(text[0])
	return word | (word - 0x20202020) | (word + 0x01010101)
}

// ValidateParticipant checks a participant name, which is any ID but Issuer.
func ValidateParticipant(field, value string) *pb.Error {
	if value == Issuer {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%s=%q is reserved for the issuer", field, value)
	}
	return ValidateID(field, value)
}

// ValidateAmount checks that value is from 1 to MaxAmount.
func ValidateAmount(field string, value int64) *pb.Error {
	if value < 1 || value > MaxAmount {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT,
			"%s=%d, expected 1 to %d minor units", field, value, MaxAmount)
	}
	return nil
}

// ValidateDebt checks the parties and the amount of an obligation.
func ValidateDebt(debtor, creditor string, amount int64) *pb.Error {
	if err := ValidateParties("debtor", debtor, "creditor", creditor); err != nil {
		return err
	}
	return ValidateAmount("amount", amount)
}

// ValidateParties checks two distinct participants.
func ValidateParties(fromField, from, toField, to string) *pb.Error {
	if err := ValidateParticipant(fromField, from); err != nil {
		return err
	}
	if err := ValidateParticipant(toField, to); err != nil {
		return err
	}
	if from == to {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_SELF_DEBT, "%s and %s are both %q", fromField, toField, from)
	}
	return nil
}

// ValidateTransfer checks a transfer, a deposit (payer is Issuer) or a
// withdrawal (payee is Issuer).
func ValidateTransfer(payer, payee string, amount int64) *pb.Error {
	var err *pb.Error
	switch Issuer {
	case payer:
		err = ValidateParticipant("payee", payee)
	case payee:
		err = ValidateParticipant("payer", payer)
	default:
		err = ValidateParties("payer", payer, "payee", payee)
	}
	if err != nil {
		return err
	}
	return ValidateAmount("amount", amount)
}

// ValidateLeg checks that leg pays distinct obligations that sum to amount.
func ValidateLeg(leg *pb.Leg, amount int64) *pb.Error {
	if err := ValidateParties("payer", leg.GetPayer(), "payee", leg.GetPayee()); err != nil {
		return err
	}
	if count := len(leg.Allocations); count < 1 || count > MaxAllocations {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"allocations has %d entries, expected 1 to %d", count, MaxAllocations)
	}
	validator := AllocationValidator{LegAmount: amount, MaxCount: MaxAllocations}
	for _, allocation := range leg.Allocations {
		if allocation.GetPurpose() != nil {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "an allocation has a purpose, expected only obligation_id and amount")
		}
		if err := validator.AddAllocation(allocation.GetObligationId(), allocation.GetAmount()); err != nil {
			return err
		}
	}
	return validator.ValidateSum()
}

// AllocationValidator checks that the allocations of one leg pay distinct obligations and sum to LegAmount.
type AllocationValidator struct {
	LegAmount, sum int64
	MaxCount       int
	// Most legs have one allocation, which then needs no list.
	firstID  string
	otherIDs []string
	count    int
}

// AddAllocation checks the next allocation.
func (v *AllocationValidator) AddAllocation(obligationID string, amount int64) *pb.Error {
	if v.count == v.MaxCount {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "allocations has more than %d entries", v.MaxCount)
	}
	err := ValidateID("obligation_id", obligationID)
	if err == nil && v.count > 0 && (obligationID == v.firstID || slices.Contains(v.otherIDs, obligationID)) {
		err = pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "obligation_id=%q is repeated", obligationID)
	}
	if err == nil {
		err = ValidateAmount("amount", amount)
	}
	if err != nil {
		return addContext(err, "allocations[%d]", v.count)
	}
	if v.count == 0 {
		v.firstID = obligationID
	} else {
		v.otherIDs = append(v.otherIDs, obligationID)
	}
	v.count, v.sum = v.count+1, v.sum+amount
	if v.sum > v.LegAmount {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT,
			"allocations sum to more than the cycle's amount=%d", v.LegAmount)
	}
	return nil
}

// ValidateSum follows the last allocation.
func (v *AllocationValidator) ValidateSum() *pb.Error {
	if v.sum < v.LegAmount {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT,
			"allocations sum to %d, expected the cycle's amount=%d", v.sum, v.LegAmount)
	}
	return nil
}

// ValidateLedger checks that ledger is from 1 to ledgerCount.
func ValidateLedger(ledger uint32, ledgerCount int) *pb.Error {
	if ledger < 1 || int64(ledger) > int64(ledgerCount) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER, "ledger=%d, expected 1 to %d", ledger, ledgerCount)
	}
	return nil
}

// ValidateSubmission checks that submission is a closed chain of distinct
// participants in one currency. currencies[i] is the currency of ledger i+1.
func ValidateSubmission(submission *pb.CycleSubmission, currencies []string) *pb.Error {
	ledgers := make([]uint32, 0, MaxHops)
	for _, leg := range submission.GetLegs() {
		ledgers = append(ledgers, leg.GetLedger())
	}
	if err := ValidateCycle(submission.GetSubmissionId(), submission.GetAmount(), ledgers, currencies); err != nil {
		return err
	}
	if submission.DeadlineMs < 0 {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "deadline_ms=%d is negative",
			submission.DeadlineMs)
	}
	for index := range submission.Legs {
		if err := validateChainLeg(submission, index); err != nil {
			return addContext(err, "legs[%d]", index)
		}
	}
	return nil
}

// ValidateCycle is the part of ValidateSubmission that a shard depends on, and that a found cycle passes too.
// ledgers has the ledger of each leg.
func ValidateCycle[Ledger uint8 | uint32](submissionID string, amount int64, ledgers []Ledger, currencies []string) *pb.Error {
	if err := ValidateID("submission_id", submissionID); err != nil {
		return err
	}
	if err := ValidateHopCount(len(ledgers)); err != nil {
		return err
	}
	for index, ledger := range ledgers {
		if err := ValidateLedger(uint32(ledger), len(currencies)); err != nil {
			return addContext(err, "legs[%d]", index)
		}
		if currency, expected := currencies[ledger-1], currencies[ledgers[0]-1]; currency != expected {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_CURRENCY_MISMATCH,
				"legs[%d]: ledger=%d has currency %s, expected %s as in legs[0]", index, ledger, currency, expected)
		}
	}
	return ValidateAmount("amount", amount)
}

func validateChainLeg(submission *pb.CycleSubmission, index int) *pb.Error {
	legs := submission.Legs
	leg, next := legs[index], legs[(index+1)%len(legs)]
	if err := ValidateLeg(leg, submission.Amount); err != nil {
		return err
	}
	if leg.Payee != next.GetPayer() {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_CHAIN_NOT_CLOSED,
			"payee=%q, expected the next leg's payer %.128q", leg.Payee, next.GetPayer())
	}
	for _, other := range legs[:index] {
		if other.Payer == leg.Payer {
			return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
				"payer=%q is repeated, expected distinct participants", leg.Payer)
		}
	}
	return nil
}

// ValidateHopCount checks that hopCount is from MinHops to MaxHops.
func ValidateHopCount(hopCount int) *pb.Error {
	if hopCount < MinHops || hopCount > MaxHops {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_HOP_COUNT,
			"cycle has %d legs, expected %d to %d", hopCount, MinHops, MaxHops)
	}
	return nil
}

func addContext(err *pb.Error, format string, index int) *pb.Error {
	err.Message = fmt.Sprintf(format, index) + ": " + err.Message
	return err
}
