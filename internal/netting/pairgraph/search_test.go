package pairgraph_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

const ledgerCount = 4

// model is a graph with a plain copy of its content, which is searched by brute force.
type model struct {
	graph       *pairgraph.Graph
	setOff      bool
	ledgers     [][]graph.LedgerSet
	constraints []pairgraph.Constraints
}

func newModel(participantCount int, setOff bool) *model {
	m := &model{
		graph: pairgraph.New(setOff), setOff: setOff, constraints: make([]pairgraph.Constraints, participantCount),
	}
	for range participantCount {
		m.graph.AddParticipant()
		m.ledgers = append(m.ledgers, make([]graph.LedgerSet, participantCount))
	}
	return m
}

func (m *model) setLedger(pair pairgraph.Pair, ledger graph.Ledger, isPresent bool) {
	m.ledgers[pair.Debtor][pair.Creditor] &^= ledger.AsSet()
	if isPresent {
		m.ledgers[pair.Debtor][pair.Creditor] |= ledger.AsSet()
		m.graph.AddLedger(pair, ledger)
	} else {
		m.graph.RemoveLedger(pair, ledger)
	}
}

func (m *model) drawPair(random *rand.Rand) pairgraph.Pair {
	debtor := random.IntN(len(m.ledgers))
	return pairgraph.Pair{Debtor: int32(debtor),
		Creditor: int32((debtor + 1 + random.IntN(len(m.ledgers)-1)) % len(m.ledgers))}
}

// isFundable tries every ledger for the hops of the cycle payers that follow chosen.
func (m *model) isFundable(query pairgraph.Query, payers []int32, chosen []graph.Ledger) bool {
	if len(chosen) == len(payers) {
		for index, ledger := range chosen {
			isSetOff := m.setOff && chosen[(index+len(chosen)-1)%len(chosen)] == ledger
			if !isSetOff && m.constraints[payers[index]].Unfunded.Contains(ledger) {
				return false
			}
		}
		return query.FirstLedgers.Contains(chosen[0])
	}
	payer, payee := payers[len(chosen)], payers[(len(chosen)+1)%len(payers)]
	usable := m.ledgers[payer][payee] & query.Ledgers &^ m.constraints[payer].Blocked &^ m.constraints[payee].Blocked
	for ledger := range usable.ListLedgers() {
		if m.isFundable(query, payers, append(chosen, ledger)) {
			return true
		}
	}
	return false
}

// findFewestHops returns the length of the shortest fundable cycle that starts with payers, or swap.MaxHops+1.
func (m *model) findFewestHops(query pairgraph.Query, payers []int32) int {
	if len(payers) > 1 && m.ledgers[payers[len(payers)-1]][payers[0]] != 0 && m.isFundable(query, payers, nil) {
		return len(payers)
	}
	fewest := swap.MaxHops + 1
	for next, ledgers := range m.ledgers[payers[len(payers)-1]] {
		isAllowed := len(payers) > 1 || query.First.Creditor == compact.None || query.First.Creditor == int32(next)
		if ledgers != 0 && isAllowed && len(payers) < swap.MaxHops && !slices.Contains(payers, int32(next)) {
			fewest = min(fewest, m.findFewestHops(query, append(payers, int32(next))))
		}
	}
	return fewest
}

// listCycles appends every simple cycle that starts with path, whatever its ledgers.
func (m *model) listCycles(cycles []pairgraph.Path, path pairgraph.Path) []pairgraph.Path {
	for next, ledgers := range m.ledgers[path.Payers[path.HopCount-1]] {
		if ledgers != 0 && int32(next) == path.Payers[0] {
			cycles = append(cycles, path)
		} else if ledgers != 0 && path.HopCount < swap.MaxHops && !slices.Contains(path.GetPayers(), int32(next)) {
			longer := path
			longer.AddPayer(int32(next))
			cycles = m.listCycles(cycles, longer)
		}
	}
	return cycles
}

// newRingModel returns a graph whose cycles all have a multiple of swap.MaxHops hops.
func newRingModel(random *rand.Rand, constrainedCount int) *model {
	width := 2 + random.IntN(4)
	m := newModel(swap.MaxHops*width, true)
	for range len(m.ledgers) + random.IntN(2*len(m.ledgers)) {
		debtor := random.IntN(len(m.ledgers))
		creditor := (debtor + 1 + swap.MaxHops*random.IntN(width)) % len(m.ledgers)
		m.setLedger(pairgraph.Pair{Debtor: int32(debtor), Creditor: int32(creditor)},
			graph.Ledger(random.IntN(ledgerCount)), random.IntN(10) > 0)
	}
	for range constrainedCount {
		participant := random.IntN(len(m.ledgers))
		m.constraints[participant].Unfunded = graph.LedgerSet(random.IntN(1 << ledgerCount))
		m.graph.SetConstraints(int32(participant), m.constraints[participant])
	}
	return m
}

func TestExhaustiveSearchListsEveryFundableCycle(t *testing.T) {
	var listedCount, inexhaustiveCount int
	for seed := range uint64(400) {
		m := newRingModel(rand.New(rand.NewPCG(seed, 1)), int(seed%3))
		searcher := pairgraph.NewSearcher(m.graph)
		for _, pair := range m.graph.CopyPairs() {
			query := pairgraph.Query{
				First: pair, FirstLedgers: m.graph.GetLedgers(pair), Ledgers: 15 >> (seed % 7 / 6),
				ScanLimit: []int{graph.MaxScanLimit, 200}[seed%5/4], ListsOtherPaths: true,
			}
			if searcher.FindCycle(query) != graph.OutcomeFound {
				continue
			}
			cycles := m.listCycles(nil, pair.GetMutualPath())
			for _, path := range searcher.OtherPaths {
				if !slices.Contains(cycles, path) {
					t.Fatalf("seed=%d: listed path=%v is no cycle through pair=%v", seed, path, pair)
				}
			}
			if !searcher.IsExhaustive {
				inexhaustiveCount++
				continue
			}
			listedCount += len(searcher.OtherPaths)
			for _, path := range cycles {
				isListed := path == searcher.Path || slices.Contains(searcher.OtherPaths, path)
				if !isListed && m.isFundable(query, path.GetPayers(), nil) {
					t.Fatalf("seed=%d: an exhaustive search through pair=%v omits path=%v", seed, pair, path)
				}
			}
		}
	}
	if listedCount < 1000 || inexhaustiveCount < 100 {
		t.Errorf("listed_count=%d, inexhaustive_count=%d, expected at least 1000 and 100", listedCount, inexhaustiveCount)
	}
}

func TestSearchAgreesWithBruteForce(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		m, isConstrained := newModel(4+random.IntN(16), seed%5 > 0), seed%4 > 0
		for range len(m.ledgers) + random.IntN(2*len(m.ledgers)) {
			m.setLedger(m.drawPair(random), graph.Ledger(random.IntN(ledgerCount)), true)
			m.setLedger(m.drawPair(random), graph.Ledger(random.IntN(ledgerCount)), false)
		}
		for participant := 0; isConstrained && participant < len(m.constraints); participant++ {
			drawLedgers := func() graph.LedgerSet { return graph.LedgerSet(random.IntN(1 << ledgerCount)) }
			m.constraints[participant].Unfunded = drawLedgers() * graph.LedgerSet(random.IntN(2))
			m.constraints[participant].Blocked = drawLedgers() * graph.LedgerSet(random.IntN(8)/7)
			m.graph.SetConstraints(int32(participant), m.constraints[participant])
		}
		searcher := pairgraph.NewSearcher(m.graph)
		for index, pair := range m.graph.CopyPairs() {
			query := pairgraph.Query{
				First: pair, FirstLedgers: m.graph.GetLedgers(pair), Ledgers: 15 >> (seed % 7 / 6),
				ScanLimit: graph.MaxScanLimit,
			}
			if index%3 == 0 {
				query.First.Creditor = compact.None
			}
			outcome, fewest := searcher.FindCycle(query), m.findFewestHops(query, []int32{pair.Debtor})
			payers := searcher.Path.GetPayers()
			if (outcome == graph.OutcomeFound) != (fewest <= swap.MaxHops) || outcome == graph.OutcomeLimited {
				t.Fatalf("seed=%d: outcome=%d for %+v, but the shortest cycle has %d hops",
					seed, outcome, query, fewest)
			}
			if outcome == graph.OutcomeFound &&
				(!m.isFundable(query, payers, nil) || !isConstrained && len(payers) != fewest ||
					len(slices.Compact(slices.Sorted(slices.Values(payers)))) != len(payers)) {
				t.Fatalf("seed=%d: found %v for %+v, expected a fundable cycle; the shortest has %d hops", seed, payers,
					query, fewest)
			}
		}
	}
}

// The lists grow and shrink across the sizes at which they leave their cache line and their scanned start.
func TestArcsFollowChanges(t *testing.T) {
	random, m := rand.New(rand.NewPCG(1, 0)), newModel(40, true)
	for round := range 300 {
		share := []float64{0.9, 0.02, 0.3}[round/20%3]
		for range 500 {
			m.setLedger(m.drawPair(random), graph.Ledger(random.IntN(2)), random.Float64() < share)
		}
		if round%3 > 0 {
			m.graph.RemoveEmptyPairs()
		}
		for participant := range int32(len(m.ledgers)) {
			var actual [2][40]graph.LedgerSet
			for direction := range pairgraph.Backward + 1 {
				for neighbor, ledgers := range m.graph.ListArcs(participant, direction) {
					actual[direction][neighbor] += ledgers
				}
			}
			for other, expected := range m.ledgers[participant] {
				if actual[pairgraph.Forward][other] != expected ||
					actual[pairgraph.Backward][other] != m.ledgers[other][participant] {
					t.Fatalf("round=%d: the arcs of participant=%d are %v, which is wrong for %d",
						round, participant, actual, other)
				}
			}
		}
	}
}
