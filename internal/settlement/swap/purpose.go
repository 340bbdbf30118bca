package swap

import (
	"strings"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A cash leg pays no obligation. It belongs to a move or a trade, and has one allocation, with a pb.LegPurpose. The flat
// encodings store that purpose in place of an obligation's ID, so they have one form for every leg.
// See journal/decisions/cash-legs.md.

const (
	// purposeMarker starts the ID that stands for a purpose. ValidateID refuses it in an obligation's ID.
	purposeMarker = 0x01
	// MaxTradeIDBytes keeps the ID of a trade's purpose within MaxIDBytes.
	MaxTradeIDBytes = 64
	// MaxPurposeOperatorBytes does the same for a move's.
	MaxPurposeOperatorBytes = 120
	// MovePrefix and TradePrefix start the submission IDs of the swaps that gateways submit.
	MovePrefix, TradePrefix = "$move/", "$trade/"
	// JobLeaseMS is the length of a pb.JobLease.
	JobLeaseMS int64 = 10_000
)

// IsPurposeID reports whether id, the ID of an encoded allocation, stands for a purpose.
func IsPurposeID[ID ~string | ~[]byte](id ID) bool { return len(id) > 0 && id[0] == purposeMarker }

// GetAllocationID returns the ID with which allocation is encoded.
func GetAllocationID(allocation *pb.Allocation) string {
	if allocation.GetPurpose() == nil {
		return allocation.GetObligationId()
	}
	id, _ := pb.AppendMessage([]byte{purposeMarker}, allocation.Purpose)
	return string(id)
}

// GetEncodedPurpose returns the encoded pb.LegPurpose of an id that passes IsPurposeID.
func GetEncodedPurpose(id string) string { return id[1:] }

// ParsePurposeID returns the purpose that id stands for, or nil if it is an obligation's ID or malformed.
func ParsePurposeID(id string) *pb.LegPurpose {
	if !IsPurposeID(id) {
		return nil
	}
	purpose := &pb.LegPurpose{}
	if purpose.UnmarshalVT([]byte(GetEncodedPurpose(id))) != nil {
		return nil
	}
	return purpose
}

// SetAllocation overwrites the fields of allocation with the encoded id and amount.
func SetAllocation(allocation *pb.Allocation, id string, amount int64) *pb.Allocation {
	allocation.ObligationId, allocation.Amount, allocation.Purpose = id, amount, nil
	if IsPurposeID(id) {
		allocation.ObligationId, allocation.Purpose = "", ParsePurposeID(id)
	}
	return allocation
}

// NewCashLeg returns a leg of a move or a trade.
func NewCashLeg(ledger uint32, payer, payee string, amount int64, purpose *pb.LegPurpose) *pb.Leg {
	return &pb.Leg{Ledger: ledger, Payer: payer, Payee: payee, Allocations: []*pb.Allocation{{Amount: amount, Purpose: purpose}}}
}

// ValidatePurpose checks the purpose of a leg. It may be nil.
func ValidatePurpose(purpose *pb.LegPurpose) *pb.Error {
	isRole := func(role pb.MoveRole) bool {
		return role >= pb.MoveRole_MOVE_ROLE_REQUESTER && role <= pb.MoveRole_MOVE_ROLE_PROVIDER
	}
	isMove := purpose.GetTradeId() == "" && isRole(purpose.GetPayerRole()) && isRole(purpose.PayeeRole)
	isTrade := ValidateTradeID("trade_id", purpose.GetTradeId()) == nil && purpose.FromSlice < purpose.ToSlice &&
		purpose.PayerRole|purpose.PayeeRole == 0 && ValidateAmount("counter_amount", purpose.CounterAmount) == nil
	if !isMove && !isTrade {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "purpose={%v}, expected that of a move or a trade", purpose)
	}
	return nil
}

// DescribePurpose replaces the ObligationId of entry, if that stands for a purpose, with what the purpose states.
func DescribePurpose(entry *pb.StatementEntry) {
	if purpose := ParsePurposeID(entry.ObligationId); purpose != nil {
		entry.ObligationId, entry.Reference, entry.TradeId = "", FormatPurpose(purpose), purpose.TradeId
		entry.Operator, entry.CounterAmount = purpose.Operator, purpose.CounterAmount
	}
}

// FormatPurpose returns "move", or "trade" and the trade's ID.
func FormatPurpose(purpose *pb.LegPurpose) string {
	if purpose.TradeId == "" {
		return "move"
	}
	return "trade " + purpose.TradeId
}

// GetLegAmount returns the amount of leg in a cycle with cycleAmount. Only a trade's legs have different ones.
func GetLegAmount(leg *pb.Leg, cycleAmount int64) int64 {
	if leg.GetPurpose() != nil {
		return leg.Allocations[0].Amount
	}
	return cycleAmount
}

// GetCycleAmount returns pb.Cycle.amount for the terms that the ledger of leg has.
func GetCycleAmount(terms *pb.SwapTerms, leg *pb.Leg) int64 {
	if purpose := leg.GetPurpose(); purpose.GetTradeId() != "" && leg.Ledger > min(terms.Ledgers[0], terms.Ledgers[1]) {
		return purpose.CounterAmount
	}
	return terms.Amount
}

// InferCashLeg returns the leg on ledger between two cash legs, which are the same leg in a swap of two.
func InferCashLeg(ledger uint32, previous, next *pb.Leg) *pb.Leg {
	known, amount := previous.GetPurpose(), previous.Allocations[0].Amount
	purpose := &pb.LegPurpose{PayerRole: known.PayeeRole, PayeeRole: next.GetPurpose().GetPayerRole(), Operator: strings.Clone(known.Operator)}
	if known.TradeId != "" {
		purpose.TradeId, purpose.FromSlice, purpose.ToSlice = strings.Clone(known.TradeId), known.FromSlice, known.ToSlice
		purpose.CounterAmount, amount = amount, known.CounterAmount
	}
	return NewCashLeg(ledger, previous.Payee, next.Payer, amount, purpose)
}
