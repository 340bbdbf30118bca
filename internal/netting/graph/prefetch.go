package graph

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// The functions in this file change only the processor's cache.

// prefetchAccount queues the cash of account and the record of its participant.
func (n *Network) prefetchAccount(prefetcher *compact.Prefetcher, account Account) {
	compact.Prefetch(prefetcher, &n.participants[account.Participant])
	compact.Prefetch(prefetcher, &n.getCashRow(account.Participant)[account.Ledger])
}

// prefetchEdge queues the record of an edge.
func (n *Network) prefetchEdge(prefetcher *compact.Prefetcher, index int32) {
	compact.Prefetch(prefetcher, n.edges.Get(index))
}

// prefetchMatch queues the index entry of the debts of debtor with amount.
func (n *Network) prefetchMatch(prefetcher *compact.Prefetcher, debtor int32, amount int64) {
	n.matches.Prefetch(prefetcher, hashMatch(debtor, amount))
}

// prefetchPayments loads what changes when edges are paid or hidden.
func (n *Network) prefetchPayments(prefetcher *compact.Prefetcher, edges []int32) {
	for _, index := range edges {
		n.prefetchEdge(prefetcher, index)
	}
	prefetcher.Flush()
	for _, index := range edges {
		if edge := n.edges.Get(index); edge.Capacity > 0 {
			n.prefetchAccount(prefetcher, edge.GetPayerAccount())
			n.prefetchAccount(prefetcher, edge.GetPayeeAccount())
			n.prefetchMatch(prefetcher, edge.Debtor, edge.Capacity)
			n.prefetchMatch(prefetcher, edge.Creditor, edge.Capacity)
		}
	}
	prefetcher.Flush()
	for _, index := range edges {
		for side := range backward + 1 {
			if edge := n.edges.Get(index); edge.isLinked() {
				arcs := n.getArcs(edge.getEndpoint(side), side)
				compact.PrefetchEnds(prefetcher, arcs[edge.positions[side]:])
			}
		}
	}
	prefetcher.Flush()
}

// prefetchMatchingCycles follows the chains of equal amounts from all of edges
// in lockstep. It returns the edges of the chains that close.
func (n *Network) prefetchMatchingCycles(prefetcher *compact.Prefetcher, edges []int32) (closed []int32) {
	chains := make([]Cycle, len(edges))
	for position, index := range edges {
		chains[position].Append(index)
		n.prefetchEdge(prefetcher, index)
	}
	for hopCount := 1; len(chains) > 0; hopCount++ {
		prefetcher.Flush()
		for position := range chains {
			last := n.edges.Get(chains[position].edges[hopCount-1])
			n.prefetchMatch(prefetcher, last.Creditor, last.Capacity)
		}
		prefetcher.Flush()
		open := chains[:0]
		for _, chain := range chains {
			last := n.edges.Get(chain.edges[hopCount-1])
			if last.Capacity > 0 && last.Creditor == n.edges.Get(chain.edges[0]).Debtor {
				closed = append(closed, chain.GetEdges()...)
			} else if next := n.matches.FindFirst(hashMatch(last.Creditor, last.Capacity)); next != compact.None &&
				hopCount < swap.MaxHops {
				n.prefetchEdge(prefetcher, next)
				chain.Append(next)
				open = append(open, chain)
			}
		}
		chains = open
	}
	return closed
}

// prefetchRecords loads the records of the participants of visits.
func (s *Searcher) prefetchRecords(visits []visit) {
	for index := range visits {
		compact.Prefetch(&s.prefetcher, &s.network.participants[visits[index].participant])
	}
	s.prefetcher.Flush()
}

// prefetchArcs loads what expandVisit reads for visits.
func (s *Searcher) prefetchArcs(side direction, visits []visit) {
	// The processor's own prefetcher takes over in a longer list.
	const arcsPerCacheLine, maxPrefetchArcCount = 5, 32
	for index := range visits {
		participant := visits[index].participant
		arcs := s.network.getArcs(participant, side)
		for position := arcsPerCacheLine; position < min(len(arcs), maxPrefetchArcCount); position += arcsPerCacheLine {
			compact.Prefetch(&s.prefetcher, &arcs[position])
		}
		compact.PrefetchEnds(&s.prefetcher, arcs)
		if len(arcs) > 0 && s.readsCash() {
			compact.PrefetchEnds(&s.prefetcher, s.network.getCashRow(participant))
		}
	}
	s.prefetcher.Flush()
}

// prefetchArcs loads the first and the last arc of nodes.
func (g *flowGraph) prefetchArcs(nodes []int32) {
	for _, node := range nodes {
		compact.PrefetchEnds(&g.prefetcher, g.arcs[g.starts[node]:g.starts[node+1]])
	}
	g.prefetcher.Flush()
}

// prefetchNodes loads the excess of nodes, and their first and last arc of zero reduced cost.
func (p *preflowPusher) prefetchNodes(nodes []int32) {
	for _, node := range nodes {
		compact.PrefetchEnds(&p.prefetcher, p.getTightArcs(node))
		compact.Prefetch(&p.prefetcher, &p.excess[node])
	}
	p.prefetcher.Flush()
}
