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

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Book has the answer to a pb.LiquidityQuery of each ledger that takes part, by its number.
type Book map[uint32]*pb.LiquidityResult

// transfer is one participant's part of a move: it pays amount on the ledger from, and receives that on the ledger to.
type transfer struct {
	participant string
	role        pb.MoveRole
	from, to    uint32
	// limit is the most that it has yet to move.
	limit int64
	// source and target are nil for the part of a provider or of a requested move.
	source, target *ledgerAmount
}

func (t *transfer) getAmount() int64 { return min(t.limit, t.source.amount, t.target.amount) }

// ledgerAmount is a member's spare cash or shortfall on one ledger, less the planned swaps.
type ledgerAmount struct {
	ledger uint32
	amount int64
	// assigned is the part of amount that assignTransfers has given to transfers.
	assigned int64
	// shortfall is all that the member lacks on the ledger before the round.
	shortfall int64
}

func (a *ledgerAmount) getUnassigned() int64 { return a.amount - a.assigned }

// subtractAmount takes the amount of a transfer from the assigned part first.
func (a *ledgerAmount) subtractAmount(amount int64) {
	a.amount, a.assigned = a.amount-amount, max(a.assigned-amount, 0)
}

// memberNeeds is what one member's positions imply. Each list has the largest amount first, so that the transfers are few.
type memberNeeds struct {
	name string
	// spare has the cash beyond the debts of its ledger, which may be 0, for each position.
	spare []*ledgerAmount
	// shortfalls has those that remain even if every debtor pays, and then the further debts, which receipts would
	// cover, but which may be what those receipts wait for.
	shortfalls [2][]*ledgerAmount
}

// listMembers omits the second kind of shortfalls unless coversGross is true.
func listMembers(book Book, coversGross bool) (members []*memberNeeds) {
	byName := map[string]*memberNeeds{}
	for _, ledger := range slices.Sorted(maps.Keys(book)) {
		for _, position := range book[ledger].Positions {
			member := byName[position.Participant]
			if member == nil {
				member = &memberNeeds{name: position.Participant}
				members, byName[member.name] = append(members, member), member
			}
			shortfall := position.Payable - position.Funds
			member.spare = append(member.spare, &ledgerAmount{ledger: ledger, amount: max(-shortfall, 0)})
			for kind, amount := range [...]int64{max(shortfall, 0) - position.Receivable, min(shortfall, position.Receivable)} {
				if amount > 0 && (kind == 0 || coversGross) {
					member.shortfalls[kind] = append(member.shortfalls[kind], &ledgerAmount{ledger: ledger, amount: amount, shortfall: shortfall})
				}
			}
		}
	}
	for _, member := range members {
		for _, list := range [...][]*ledgerAmount{member.spare, member.shortfalls[0], member.shortfalls[1]} {
			slices.SortStableFunc(list, func(left, right *ledgerAmount) int { return cmp.Compare(right.amount, left.amount) })
		}
	}
	return members
}

// listTransfers returns a transfer for each pair of a member's spare cash and shortfall, those for net shortfalls first.
// It omits a pair for which getLimit is 0.
func listTransfers(members []*memberNeeds, getLimit func(source, target *ledgerAmount) int64) (transfers []*transfer) {
	for kind := range len(memberNeeds{}.shortfalls) {
		for _, member := range members {
			for _, target := range member.shortfalls[kind] {
				for _, source := range member.spare {
					if limit := getLimit(source, target); limit > 0 {
						transfers = append(transfers, &transfer{member.name, pb.MoveRole_MOVE_ROLE_AUTOMATIC, source.ledger, target.ledger, limit, source, target})
					}
				}
			}
		}
	}
	return transfers
}

// assignTransfers divides each member's spare cash among its shortfalls.
func assignTransfers(members []*memberNeeds) []*transfer {
	return listTransfers(members, func(source, target *ledgerAmount) int64 {
		amount := min(source.getUnassigned(), target.getUnassigned())
		source.assigned, target.assigned = source.assigned+amount, target.assigned+amount
		return amount
	})
}

// listAlternatives ends the assignments, and returns every transfer that the remaining cash allows. Those compete for it.
func listAlternatives(members []*memberNeeds) []*transfer {
	return listTransfers(members, func(source, target *ledgerAmount) int64 {
		source.assigned = 0
		return min(source.amount, target.amount)
	})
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

// ClearPositions leaves the accounts of swaps in flight without spare cash and shortfalls, so that no plan repeats those.
func ClearPositions(book Book, swaps []*pb.CycleSubmission) {
	for ledger, source := range book {
		names := map[string]bool{}
		for _, submission := range swaps {
			for _, leg := range submission.Legs {
				if leg.Ledger == ledger {
					names[leg.Payer], names[leg.Payee] = true, true
				}
			}
		}
		for _, position := range source.Positions {
			if names[position.Participant] {
				position.Funds, position.Payable = 0, 0
			}
		}
	}
}
