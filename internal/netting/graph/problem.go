package graph

// Problem is an immutable copy of the debts of one currency, which can be
// solved while the network that it came from changes.
type Problem struct {
	ParticipantCount int
	LedgerCount      int
	SetOff           bool
	// Edges have positive capacities and participants below ParticipantCount.
	Edges []Edge
	// Cash has LedgerCount elements for each participant. Nil means unlimited cash.
	Cash []int64
}

func (p *Problem) getAccountIndex(account Account) int {
	return int(account.Participant)*p.LedgerCount + int(account.Ledger)
}

// NewNetwork returns a network with the problem's participants and no edges. It takes over Cash.
func (p *Problem) NewNetwork() *Network {
	network := NewNetwork(p.LedgerCount, p.SetOff)
	network.participants, network.cash = make([]participantRecord, p.ParticipantCount), p.Cash
	network.setFundedAmount(1)
	return network
}

// CopyProblem returns the unblocked edges of LayerMature on ledgers, with their
// participants renumbered densely, and the network's index of each of those edges.
func (n *Network) CopyProblem(ledgers LedgerSet) (problem *Problem, edgeIndexes []int32) {
	problem = &Problem{LedgerCount: n.ledgerCount, SetOff: n.setOff, Edges: make([]Edge, 0, n.GetEdgeCount())}
	edgeIndexes = make([]int32, 0, n.GetEdgeCount())
	numbers := make([]int32, len(n.participants))
	var originals []int32
	renumber := func(participant int32) int32 {
		if numbers[participant] == 0 {
			originals = append(originals, participant)
			numbers[participant] = int32(len(originals))
		}
		return numbers[participant] - 1
	}
	for index := range n.GetEdgeSlotCount() {
		edge := n.GetEdge(index)
		if edge.Capacity == 0 || edge.Layer != LayerMature || !ledgers.Contains(edge.Ledger) || n.IsBlocked(edge) {
			continue
		}
		edge.Debtor, edge.Creditor = renumber(edge.Debtor), renumber(edge.Creditor)
		problem.Edges = append(problem.Edges, edge)
		edgeIndexes = append(edgeIndexes, index)
	}
	problem.ParticipantCount = len(originals)
	problem.Cash = make([]int64, 0, len(originals)*n.ledgerCount)
	for _, participant := range originals {
		problem.Cash = append(problem.Cash, n.getCashRow(participant)...)
	}
	return problem, edgeIndexes
}
