package swap

import (
	"cmp"
	"math/bits"
	"sort"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ValidateTradeID is ValidateID with MaxTradeIDBytes.
func ValidateTradeID(field, id string) *pb.Error {
	if len(id) > MaxTradeIDBytes {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"%s=%.32q... has %d bytes, expected at most %d", field, id, len(id), MaxTradeIDBytes)
	}
	return ValidateID(field, id)
}

// ValidateTradeKey checks every field but the ledger.
func ValidateTradeKey(key *pb.TradeKey) *pb.Error {
	return cmp.Or(ValidateParties("party", key.GetParty(), "counterparty", key.GetCounterparty()), ValidateTradeID("id", key.GetId()))
}

// GetTradeKey returns the key of the trade that request posts.
func GetTradeKey(request *pb.PostTradeRequest) *pb.TradeKey {
	return &pb.TradeKey{
		Ledger: min(request.PayLedger, request.ReceiveLedger), Party: request.Party, Counterparty: request.Counterparty, Id: request.Id,
	}
}

// BuildTrade validates request, apart from the existence of its ledgers. It returns the terms that it states, which are
// equal for both parties' requests.
func BuildTrade(request *pb.PostTradeRequest) (*pb.Trade, *pb.Error) {
	valueDate, dateError := ParseDate("value_date", request.ValueDate)
	err := cmp.Or(ValidateTradeKey(GetTradeKey(request)), dateError,
		ValidateAmount("pay_amount", request.PayAmount), ValidateAmount("receive_amount", request.ReceiveAmount))
	switch smallerAmount := min(request.PayAmount, request.ReceiveAmount); {
	case err != nil:
		return nil, err
	case request.PayLedger == request.ReceiveLedger:
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"pay_ledger and receive_ledger are both %d, expected two ledgers", request.PayLedger)
	case int64(request.SliceCount) > smallerAmount:
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"slice_count=%d, expected at most %d, the smaller amount in minor units", request.SliceCount, smallerAmount)
	}
	trade := &pb.Trade{
		Id: request.Id, ValueDate: FormatDate(valueDate), SliceCount: max(request.SliceCount, 1),
		First:  &pb.TradeSide{Payer: request.Party, Ledger: request.PayLedger, Amount: request.PayAmount},
		Second: &pb.TradeSide{Payer: request.Counterparty, Ledger: request.ReceiveLedger, Amount: request.ReceiveAmount},
	}
	if request.PayLedger > request.ReceiveLedger {
		trade.First, trade.Second = trade.Second, trade.First
	}
	return trade, nil
}

// GetPaidAmount returns what side has paid after slice of the trade's slices: floor(amount * slice / slice_count). So it
// is always within one minor unit of the agreed rate, and exact at the end. slice is at most the count.
func GetPaidAmount(trade *pb.Trade, side *pb.TradeSide, slice uint32) int64 {
	high, low := bits.Mul64(uint64(side.Amount), uint64(slice))
	quotient, _ := bits.Div64(high, low, uint64(trade.SliceCount))
	return int64(quotient)
}

// GetSliceAmount returns what side pays in the swap that raises the trade's settled slices to toSlice.
func GetSliceAmount(trade *pb.Trade, side *pb.TradeSide, toSlice uint32) int64 {
	return GetPaidAmount(trade, side, toSlice) - side.Paid
}

// FindFundedSlice returns the highest number of settled slices that one swap can reach with the payers' funds.
func FindFundedSlice(trade *pb.Trade, firstFunds, secondFunds int64) uint32 {
	return trade.SettledSliceCount + uint32(sort.Search(int(trade.SliceCount-trade.SettledSliceCount), func(offset int) bool {
		toSlice := trade.SettledSliceCount + uint32(offset) + 1
		return GetSliceAmount(trade, trade.First, toSlice) > firstFunds || GetSliceAmount(trade, trade.Second, toSlice) > secondFunds
	}))
}

// CountClaimedSlices returns the number of slices that the ledger which keeps trade has paid.
func CountClaimedSlices(trade *pb.Trade) uint32 {
	return max(trade.SettledSliceCount, trade.UnconfirmedSwap.GetToSlice())
}

// BuildConfirmation returns the command that settles the unconfirmed swap of trade.
func BuildConfirmation(trade *pb.Trade) *pb.LedgerCommand {
	return &pb.LedgerCommand{Kind: &pb.LedgerCommand_ConfirmTrade{ConfirmTrade: &pb.ConfirmTradeCommand{
		Key:          &pb.TradeKey{Party: trade.First.Payer, Counterparty: trade.Second.Payer, Id: trade.Id},
		SubmissionId: trade.UnconfirmedSwap.GetSubmissionId(),
	}}}
}

// HasClaimedLeg reports whether the ledger of record has claimed its leg of a trade's swap.
func HasClaimedLeg(record *pb.SubmissionRecord) bool {
	for _, attempt := range record.GetSwaps() {
		for _, leg := range attempt.Legs {
			if leg.Status.GetState() == pb.LegClaimed {
				return true
			}
		}
	}
	return record.GetHasExpiredClaim()
}

// BuildTradeSwap returns the submission that raises the trade's settled slices to toSlice.
func BuildTradeSwap(submissionID string, trade *pb.Trade, toSlice uint32) *pb.CycleSubmission {
	buildLeg := func(side, other *pb.TradeSide) *pb.Leg {
		return NewCashLeg(side.Ledger, side.Payer, other.Payer, GetSliceAmount(trade, side, toSlice), &pb.LegPurpose{
			TradeId: trade.Id, FromSlice: trade.SettledSliceCount, ToSlice: toSlice, CounterAmount: GetSliceAmount(trade, other, toSlice),
		})
	}
	return &pb.CycleSubmission{
		SubmissionId: submissionID, Amount: GetSliceAmount(trade, trade.First, toSlice),
		Legs: []*pb.Leg{buildLeg(trade.First, trade.Second), buildLeg(trade.Second, trade.First)},
	}
}
