package sweep_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/netting/sweep"
	"github.com/cervane/cervane/internal/settlement/swap"
)

const (
	ledgerCount = 3
	allLedgers  = graph.LedgerSet(1<<ledgerCount - 1)
)

// market is a live graph in which each cycle uses up one debt or account at random.
type market struct {
	*pairgraph.Graph
	random     *rand.Rand
	setOff     bool
	changes    []sweep.Change
	cycleCount [swap.MaxHops + 1]int
}

// listFundings calls visit with each choice of ledgers that makes path fundable, until it returns false.
func (m *market) listFundings(path *pairgraph.Path, chosen []graph.Ledger, visit func([]graph.Ledger) bool) bool {
	canPay := func(hopIndex int, previous graph.Ledger) bool {
		isFunded := !m.GetConstraints(path.Payers[hopIndex]).Unfunded.Contains(chosen[hopIndex])
		return isFunded || m.setOff && previous == chosen[hopIndex]
	}
	if count := len(chosen); count > 1 && !canPay(count-1, chosen[count-2]) {
		return true
	} else if count == int(path.HopCount) {
		return !canPay(0, chosen[count-1]) || visit(chosen)
	}
	for ledger := range m.GetLedgers(path.GetPair(len(chosen))).ListLedgers() {
		if !m.listFundings(path, append(chosen, ledger), visit) {
			return false
		}
	}
	return true
}

func (m *market) CommitPath(path *pairgraph.Path, _ graph.LedgerSet, hops []sweep.Hop) bool {
	if m.random.IntN(20) == 0 {
		return false
	}
	useUp := func(chosen []graph.Ledger) bool {
		hopIndex := m.random.IntN(len(chosen))
		constraints := m.GetConstraints(path.Payers[hopIndex])
		if ledger := chosen[hopIndex]; m.random.IntN(3) > 0 || constraints.Unfunded.Contains(ledger) {
			m.RemoveLedger(path.GetPair(hopIndex), ledger)
		} else {
			m.SetConstraints(path.Payers[hopIndex],
				pairgraph.Constraints{Unfunded: constraints.Unfunded | ledger.AsSet()})
		}
		return false
	}
	for !m.listFundings(path, nil, useUp) {
		m.cycleCount[path.HopCount]++
	}
	for hopIndex := range hops {
		hops[hopIndex].Ledgers &= m.GetLedgers(path.GetPair(hopIndex))
		hops[hopIndex].Funded &^= m.GetConstraints(path.Payers[hopIndex]).Unfunded
	}
	return true
}

// findCycle returns a fundable cycle that starts with path, by trying every simple path.
func (m *market) findCycle(path pairgraph.Path) *pairgraph.Path {
	for next := range m.ListArcs(path.Payers[path.HopCount-1], pairgraph.Forward) {
		if next == path.Payers[0] && !m.listFundings(&path, nil, func([]graph.Ledger) bool { return false }) {
			return &path
		}
		longer := path
		if next > path.Payers[0] && path.HopCount < swap.MaxHops && !slices.Contains(path.GetPayers(), next) {
			longer.AddPayer(next)
			if found := m.findCycle(longer); found != nil {
				return found
			}
		}
	}
	return nil
}

// addChange posts a debt or funds an account. A ring of neighbors makes long cycles.
func (m *market) addChange() {
	count := int32(m.GetParticipantCount())
	pair := pairgraph.Pair{Debtor: m.random.Int32N(count)}
	ledger := graph.Ledger(m.random.IntN(ledgerCount))
	switch choice := m.random.IntN(8); {
	case choice == 0:
		pair.Creditor = compact.None
		m.SetConstraints(pair.Debtor, pairgraph.Constraints{
			Unfunded: m.GetConstraints(pair.Debtor).Unfunded &^ ledger.AsSet(),
		})
	case choice < 3:
		pair.Creditor = (pair.Debtor + 1 + m.random.Int32N(count-1)) % count
		m.AddLedger(pair, ledger)
	default:
		pair.Creditor = (pair.Debtor + 1 + m.random.Int32N(3)) % count
		m.AddLedger(pair, ledger)
	}
	m.changes = append(m.changes, sweep.Change{Pair: pair, Ledger: ledger})
}

func (m *market) runSweep(s *sweep.Sweep, worker *sweep.Worker, hubDegree int32) {
	m.RemoveEmptyPairs()
	m.StartSnapshot(&s.Snapshot)
	for index := range pairgraph.SnapshotPartCount {
		m.CopySnapshotPart(&s.Snapshot, index, allLedgers, new(compact.Prefetcher))
	}
	s.Changes, m.changes = m.changes, nil
	s.Prepare(m.setOff, hubDegree)
	for _, pair := range s.MutualPairs {
		path := pair.GetMutualPath()
		for isFinished := false; !isFinished; {
			isFinished = m.CommitPath(&path, allLedgers, nil)
		}
	}
	for index := 0; index < len(s.Passes); {
		if worker.RunPass(s, &s.Passes[index], allLedgers, m) {
			index++
		}
	}
}

func TestSweepLeavesNoFundableCycle(t *testing.T) { checkSweeps(t, false) }

func TestCoarseSweepLeavesNoFundableCycle(t *testing.T) { checkSweeps(t, true) }

func checkSweeps(t *testing.T, isCoarse bool) {
	t.Parallel()
	s := sweep.Sweep{IsCoarse: isCoarse}
	var worker sweep.Worker
	var cycleCounts [swap.MaxHops + 1]int
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := &market{random: random, setOff: random.IntN(5) > 0}
		m.Graph = pairgraph.New(m.setOff)
		for participant := range 5 + random.Int32N(16) {
			m.AddParticipant()
			m.SetConstraints(participant, pairgraph.Constraints{
				Unfunded: graph.LedgerSet(random.Uint64()) & allLedgers,
			})
		}
		for round := range 8 {
			for range 1 + random.IntN(2*m.GetParticipantCount()) {
				m.addChange()
			}
			m.runSweep(&s, &worker, 2+random.Int32N(8))
			for first := range int32(m.GetParticipantCount()) {
				if found := m.findCycle(pairgraph.Path{Payers: [swap.MaxHops]int32{first}, HopCount: 1}); found != nil {
					t.Fatalf("seed=%d round=%d left the fundable cycle %v", seed, round, found.GetPayers())
				}
			}
		}
		for hopCount, count := range m.cycleCount {
			cycleCounts[hopCount] += count
		}
	}
	if slices.Min(cycleCounts[swap.MinHops:]) < 100 {
		t.Errorf("cycles by hop count=%v, expected at least 100 of each length", cycleCounts)
	}
}
