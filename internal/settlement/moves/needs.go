// Package moves plans the moves of cash between the ledgers of one currency. It performs no I/O.
//
// A member with spare cash on one ledger and debts on another needs a transfer between the two. No ledger's total may
// change, so transfers settle in rings: each member pays, on its source ledger, the member that needs cash there. A
// provider closes a ring only where no member's need does. See journal/decisions/moves.md.
package moves

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Book has the answer to a pb.LiquidityQuery of each ledger that takes part, by its number.
type Book map[uint32]*pb.LiquidityResult

// transfer is one participant's part of a move: it pays amount on the ledger from, and receives that on the ledger to.
type transfer struct {
	participant string
	role        pb.MoveRole
	from, to    uint32
	amount      int64
	// shortfall is what the participant lacks on the ledger to before the round.
	shortfall int64
}

// ledgerAmount is a member's spare cash or shortfall on one ledger.
type ledgerAmount struct {
	ledger uint32
	amount int64
}

// memberNeeds is what one member's positions imply.
type memberNeeds struct {
	name string
	// spare is the cash beyond the debts of its ledger.
	spare []ledgerAmount
	// netShortfalls remain even if every debtor pays. grossShortfalls are the further debts, which receipts would cover,
	// but which may be what those receipts wait for.
	netShortfalls, grossShortfalls []ledgerAmount
	// shortfalls has the sums of both.
	shortfalls []ledgerAmount
}

func appendPositive(list []ledgerAmount, ledger uint32, amount int64) []ledgerAmount {
	if amount <= 0 {
		return list
	}
	return append(list, ledgerAmount{ledger, amount})
}

// listTransfers returns the members' transfers, those for net shortfalls first.
func listTransfers(book Book, coversGross bool) (transfers []*transfer) {
	var members []*memberNeeds
	byName := map[string]*memberNeeds{}
	for _, ledger := range slices.Sorted(maps.Keys(book)) {
		for _, position := range book[ledger].Positions {
			member := byName[position.Participant]
			if member == nil {
				member = &memberNeeds{name: position.Participant}
				members, byName[member.name] = append(members, member), member
			}
			shortfall := position.Payable - position.Funds
			member.spare = appendPositive(member.spare, ledger, -shortfall)
			member.shortfalls = appendPositive(member.shortfalls, ledger, shortfall)
			member.netShortfalls = appendPositive(member.netShortfalls, ledger, max(shortfall, 0)-position.Receivable)
			member.grossShortfalls = appendPositive(member.grossShortfalls, ledger, min(shortfall, position.Receivable))
		}
	}
	for _, member := range members {
		transfers = member.coverShortfalls(transfers, member.netShortfalls)
	}
	for _, member := range members {
		if coversGross {
			transfers = member.coverShortfalls(transfers, member.grossShortfalls)
		}
	}
	return transfers
}

// coverShortfalls spends the member's spare cash, the largest amounts first so that the transfers are few.
func (m *memberNeeds) coverShortfalls(transfers []*transfer, shortfalls []ledgerAmount) []*transfer {
	compareDescending := func(left, right ledgerAmount) int { return cmp.Compare(right.amount, left.amount) }
	slices.SortStableFunc(m.spare, compareDescending)
	slices.SortStableFunc(shortfalls, compareDescending)
	for len(m.spare) > 0 && len(shortfalls) > 0 {
		source, target := &m.spare[0], &shortfalls[0]
		amount := min(source.amount, target.amount, swap.MaxAmount)
		total := m.shortfalls[slices.IndexFunc(m.shortfalls, func(item ledgerAmount) bool { return item.ledger == target.ledger })]
		transfers = append(transfers, &transfer{m.name, pb.MoveRole_MOVE_ROLE_AUTOMATIC, source.ledger, target.ledger, amount, total.amount})
		if source.amount -= amount; source.amount == 0 {
			m.spare = m.spare[1:]
		}
		if target.amount -= amount; target.amount == 0 {
			shortfalls = shortfalls[1:]
		}
	}
	return transfers
}

// MayChange reports whether a member's needs may yet change without a new write: an open leg holds cash, or cash that
// has arrived since the last payments can pay a debt on its own ledger.
func MayChange(book Book) bool {
	for _, source := range book {
		if source.HasOpenLegs || slices.ContainsFunc(source.Positions,
			func(position *pb.CashPosition) bool { return min(position.Funds, position.Payable) > 0 }) {
			return true
		}
	}
	return false
}
