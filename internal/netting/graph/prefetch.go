package graph

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// The functions in this file change only the processor's cache.

// PrefetchAccount queues the cash of account and the record of its participant.
func (n *Network) PrefetchAccount(prefetcher *compact.Prefetcher, account Account) {
	compact.Prefetch(prefetcher, &n.participants[account.Participant])
	compact.Prefetch(prefetcher, &n.getCashRow(account.Participant)[account.Ledger])
}

// PrefetchEdge queues the record of an edge.
func (n *Network) PrefetchEdge(prefetcher *compact.Prefetcher, index int32) {
	compact.Prefetch(prefetcher, n.edges.Get(index))
}

// PrefetchMatch queues the index entry of the debts of debtor with amount.
func (n *Network) PrefetchMatch(prefetcher *compact.Prefetcher, debtor int32, amount int64) {
	n.matches.Prefetch(prefetcher, hashMatch(debtor, amount))
}

// PrefetchListEnds queues the addresses at which an edge is linked into its layer.
// It reads the participants' records.
func (n *Network) PrefetchListEnds(prefetcher *compact.Prefetcher, edge Edge) {
	compact.PrefetchEnds(prefetcher, n.getArcs(edge.Debtor, edge.Layer, forward))
	compact.PrefetchEnds(prefetcher, n.getArcs(edge.Creditor, edge.Layer, backward))
}

// PrefetchPayments loads what changes when edges are paid or change layers.
func (n *Network) PrefetchPayments(prefetcher *compact.Prefetcher, edges []int32) {
	for _, index := range edges {
		n.PrefetchEdge(prefetcher, index)
	}
	prefetcher.Flush()
	for _, index := range edges {
		if edge := n.edges.Get(index); edge.Capacity > 0 {
			n.PrefetchAccount(prefetcher, edge.GetPayerAccount())
			n.PrefetchAccount(prefetcher, edge.GetPayeeAccount())
			n.PrefetchMatch(prefetcher, edge.Debtor, edge.matchAmount)
			n.PrefetchMatch(prefetcher, edge.Creditor, edge.matchAmount)
		}
	}
	prefetcher.Flush()
	for _, index := range edges {
		for side := range backward + 1 {
			if edge := n.edges.Get(index); edge.isLinked() {
				arcs := n.getArcs(edge.getEndpoint(side), edge.Layer, side)
				compact.PrefetchEnds(prefetcher, arcs[edge.positions[side]:])
			}
		}
	}
	prefetcher.Flush()
}

// PrefetchMatchingCycles follows the chains of equal amounts from all of edges
// in lockstep. It returns the edges of the chains that close.
func (n *Network) PrefetchMatchingCycles(prefetcher *compact.Prefetcher, edges []int32) (closed []int32) {
	chains := make([]Cycle, len(edges))
	for position, index := range edges {
		chains[position].Append(index)
		n.PrefetchEdge(prefetcher, index)
	}
	for hopCount := 1; len(chains) > 0; hopCount++ {
		prefetcher.Flush()
		for position := range chains {
			last := n.edges.Get(chains[position].edges[hopCount-1])
			n.PrefetchMatch(prefetcher, last.Creditor, last.matchAmount)
		}
		prefetcher.Flush()
		open := chains[:0]
		for _, chain := range chains {
			last := n.edges.Get(chain.edges[hopCount-1])
			if last.Capacity > 0 && last.Creditor == n.edges.Get(chain.edges[0]).Debtor {
				closed = append(closed, chain.GetEdges()...)
			} else if next := n.matches.FindFirst(hashMatch(last.Creditor, last.matchAmount)); next != compact.None && hopCount < swap.MaxHops {
				n.PrefetchEdge(prefetcher, next)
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
		arcs := s.network.getArcs(participant, s.query.Layer, side)
		for position := arcsPerCacheLine; position < min(len(arcs), maxPrefetchArcCount); position += arcsPerCacheLine {
			compact.Prefetch(&s.prefetcher, &arcs[position])
		}
		if compact.PrefetchEnds(&s.prefetcher, arcs); len(arcs) > 0 && s.readsCash() {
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
