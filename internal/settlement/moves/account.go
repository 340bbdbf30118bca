package moves

import (
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Account has what decides whether an account has spare cash or lacks some. Ledgers, previews and the funding advice
// all derive the planner's input from it.
type Account struct {
	FreeFunds, CashReserve int64
	// MaxLegAmount is the unused escrow cap. It limits what leaves the account in one move, but not what pays its debts.
	MaxLegAmount int64
	// Due sums the due debts, whose cash stays. Payable is the part of it for which moves bring cash.
	Due, Payable int64
	Receivable   int64
	// SpendsReserve is true if the payments of Payable may take the cash reserve, as a close's and urgent ones do.
	SpendsReserve bool
}

// BuildPosition returns the account's spare cash or shortfall.
func (a Account) BuildPosition(participant string) *pb.CashPosition {
	spare := max(min(max(a.FreeFunds-a.CashReserve, 0)-a.Due, a.MaxLegAmount), 0)
	usable := a.FreeFunds
	if !a.SpendsReserve && a.Payable > 0 {
		usable -= a.CashReserve
	}
	return &pb.CashPosition{
		Participant: participant, Funds: min(max(usable, 0), a.Payable) + spare, Payable: a.Payable + max(-usable, 0), Receivable: a.Receivable,
	}
}

// AddAmount returns sum + amount, up to swap.Supply, which no account's cash exceeds.
func AddAmount(sum, amount int64) int64 { return sum + min(amount, swap.Supply-sum) }
