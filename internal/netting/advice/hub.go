package advice

import (
	"cmp"
	"slices"

	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// hubSearch finds the cycles through one participant with many debts. Separate searches would expand the same arcs for
// each debt. This one first labels who can reach the hub, and then searches depth first, and never retries a dead end.
// A dry run therefore reads each arc at most once for each hop count. See journal/decisions/funding-advice.md.
type hubSearch struct {
	book *Book
	hub  int32
	// arrivals holds, by hop count and participant, the ledgers on which it can be paid and reach the hub in that
	// many hops or fewer. It does not cover accounts that a dry run funds.
	arrivals [swap.MaxHops][]graph.LedgerSet
	// edges holds those that lead to the hub, by account and then widest first. accounts holds their ranges, and
	// firstAccounts each participant's first index in accounts.
	edges         []int32
	accounts      []accountEdges
	firstAccounts []int32
	// deadEnds holds the bits that the current dry run has cleared in arrivals.
	deadEnds []deadEnd
	// path holds the edges of the cycle under construction.
	path []int32
}

type accountEdges struct {
	start, end int32
	ledger     graph.Ledger
	// skippedCounts holds, by hop count, how many of the first edges the current dry run has found useless.
	skippedCounts [swap.MaxHops]int32
}

type deadEnd struct {
	ledgers *graph.LedgerSet
	ledger  graph.Ledger
}

func (b *Book) newHubSearch(request *Request) *hubSearch {
	s := &hubSearch{book: b, hub: request.Participant}
	s.arrivals[0] = make([]graph.LedgerSet, b.problem.ParticipantCount)
	s.arrivals[0][s.hub] = graph.AllLedgers
	for hopCount := 1; hopCount < swap.MaxHops; hopCount++ {
		previous, current := s.arrivals[hopCount-1], slices.Clone(s.arrivals[hopCount-1])
		for index, edge := range b.problem.Edges {
			if !previous[edge.Creditor].Contains(edge.Ledger) {
				continue
			}
			if b.network.GetCash(edge.GetPayerAccount()) > 0 {
				current[edge.Debtor] |= request.CycleLedgers[edge.Ledger]
			} else if b.problem.SetOff {
				current[edge.Debtor] |= edge.Ledger.AsSet()
			}
			if hopCount == swap.MaxHops-1 {
				s.edges = append(s.edges, int32(index))
			}
		}
		s.arrivals[hopCount] = current
	}
	s.groupEdges()
	return s
}

func (s *hubSearch) groupEdges() {
	all := s.book.problem.Edges
	s.firstAccounts = make([]int32, s.book.problem.ParticipantCount+1)
	end := 0
	for participant := range int32(s.book.problem.ParticipantCount) {
		start := end
		for end < len(s.edges) && all[s.edges[end]].Debtor == participant {
			end++
		}
		slices.SortFunc(s.edges[start:end], func(left, right int32) int {
			return cmp.Or(cmp.Compare(all[left].Ledger, all[right].Ledger),
				cmp.Compare(all[right].Capacity, all[left].Capacity))
		})
		for index := start; index < end; index++ {
			if ledger := all[s.edges[index]].Ledger; index == start || ledger != all[s.edges[index-1]].Ledger {
				s.accounts = append(s.accounts, accountEdges{start: int32(index), ledger: ledger})
			}
			s.accounts[len(s.accounts)-1].end = int32(index + 1)
		}
		s.firstAccounts[participant+1] = int32(len(s.accounts))
	}
}

// resetDeadEnds precedes each dry run.
func (s *hubSearch) resetDeadEnds() {
	for _, cleared := range s.deadEnds {
		*cleared.ledgers |= cleared.ledger.AsSet()
	}
	s.deadEnds = s.deadEnds[:0]
	for index := range s.accounts {
		clear(s.accounts[index].skippedCounts[:])
	}
}

// findCycle returns a fundable cycle of at most hopCount hops that starts with the hub's firstEdge.
func (s *hubSearch) findCycle(
	firstEdge int32, hopCount int, cycleLedgers graph.LedgerSet,
) (cycle graph.Cycle, isFound bool) {
	s.path = s.path[:0]
	if !s.extendPath(firstEdge, hopCount-1, cycleLedgers) {
		return cycle, false
	}
	for _, edge := range s.path {
		cycle.Append(edge)
	}
	return cycle, true
}

// extendPath appends the edge at index, and at most hopCount more that end at the hub. If it fails, path is unchanged.
func (s *hubSearch) extendPath(index int32, hopCount int, cycleLedgers graph.LedgerSet) bool {
	all, network := s.book.problem.Edges, s.book.network
	payee, ledger := all[index].Creditor, all[index].Ledger
	arrivals := &s.arrivals[hopCount][payee]
	if !arrivals.Contains(ledger) || network.GetEdge(index).Capacity == 0 {
		return false
	}
	if payee == s.hub {
		s.path = append(s.path, index)
		return true
	}
	if slices.ContainsFunc(s.path, func(earlier int32) bool { return all[earlier].Debtor == payee }) {
		return false
	}
	s.path = append(s.path, index)
	for accountIndex := s.firstAccounts[payee]; accountIndex < s.firstAccounts[payee+1]; accountIndex++ {
		account := &s.accounts[accountIndex]
		canPay := s.book.problem.SetOff && account.ledger == ledger || cycleLedgers.Contains(account.ledger) &&
			network.GetCash(graph.Account{Participant: payee, Ledger: account.ledger}) > 0
		for skippedCount := &account.skippedCounts[hopCount]; canPay && account.start+*skippedCount < account.end; {
			if s.extendPath(s.edges[account.start+*skippedCount], hopCount-1, cycleLedgers) {
				return true
			}
			*skippedCount++
		}
	}
	s.path, s.deadEnds = s.path[:len(s.path)-1], append(s.deadEnds, deadEnd{arrivals, ledger})
	*arrivals &^= ledger.AsSet()
	return false
}
