package sweep

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
)

const neverHub = math.MaxInt32

// arc leads to a neighbor in one direction.
type arc struct {
	// ledgers only loses members, concurrently with its readers.
	ledgers  uint64
	neighbor int32
	// twin is the index of the same arc in the other direction.
	twin int32
}

func (a *arc) getLedgers() graph.LedgerSet { return graph.LedgerSet(atomic.LoadUint64(&a.ledgers)) }

// network is a graph in flat arrays. Its nodes are the participants that have arcs: first the hubs, largest first.
type network struct {
	participants []int32
	// nodes maps a participant to its node, or to compact.None.
	nodes []int32
	// funded holds the ledgers on which each node can pay cash. It changes as arc.ledgers does.
	funded []uint64
	// starts holds the index of each node's first arc, and then the number of arcs.
	starts [2][]int32
	arcs   [2][]arc
}

func (n *network) getFunded(node int32) graph.LedgerSet {
	return graph.LedgerSet(atomic.LoadUint64(&n.funded[node]))
}

func (n *network) getArcs(direction pairgraph.Direction, node int32) []arc {
	return n.arcs[direction][n.starts[direction][node]:n.starts[direction][node+1]]
}

// buildNetwork overwrites target with the edges, and returns the number of nodes with at least minHubDegree of them.
func (s *Sweep) buildNetwork(target *network, minHubDegree int32) (hubCount int32) {
	hubCount = s.numberNodes(target, minHubDegree)
	for direction := range target.starts {
		target.starts[direction] = resize(target.starts[direction], len(target.participants)+1)
	}
	forward, backward := target.starts[pairgraph.Forward], target.starts[pairgraph.Backward]
	for _, e := range s.edges {
		for side, ledgers := range e.ledgers {
			if ledgers != 0 {
				forward[target.nodes[e.ends[side]]]++
				backward[target.nodes[e.ends[1-side]]]++
			}
		}
	}
	for node := range target.participants {
		forward[node+1] += forward[node]
		backward[node+1] += backward[node]
	}
	for direction := range target.arcs {
		target.arcs[direction] = resize(target.arcs[direction], int(forward[len(forward)-1]))
	}
	// Each start is the end of its node's arcs until they are filled in.
	for _, e := range s.edges {
		for side, ledgers := range e.ledgers {
			if debtor, creditor := target.nodes[e.ends[side]], target.nodes[e.ends[1-side]]; ledgers != 0 {
				forward[debtor]--
				backward[creditor]--
				target.arcs[pairgraph.Forward][forward[debtor]] = arc{uint64(ledgers), creditor, backward[creditor]}
				target.arcs[pairgraph.Backward][backward[creditor]] = arc{uint64(ledgers), debtor, forward[debtor]}
			}
		}
	}
	return hubCount
}

func (s *Sweep) numberNodes(target *network, minHubDegree int32) (hubCount int32) {
	degrees := resize(target.nodes, len(s.Snapshot.Constraints))
	for index := range s.edges {
		degrees[s.edges[index].ends[0]]++
		degrees[s.edges[index].ends[1]]++
	}
	participants := target.participants[:0]
	for participant, degree := range degrees {
		if degree == 0 {
			degrees[participant] = compact.None
			continue
		}
		participants = append(participants, int32(participant))
		if degree >= minHubDegree {
			participants[hubCount], participants[len(participants)-1] = int32(participant), participants[hubCount]
			hubCount++
		}
	}
	slices.SortStableFunc(participants[:hubCount], func(left, right int32) int {
		return cmp.Compare(degrees[right], degrees[left])
	})
	target.participants, target.nodes, target.funded = participants, degrees, resize(target.funded, len(participants))
	for node, participant := range participants {
		target.nodes[participant], target.funded[node] = int32(node), uint64(s.getFunded(participant))
	}
	return hubCount
}

// listChangePasses returns one pass for each debtor whose changes may close a cycle without a hub.
func (s *Sweep) listChangePasses() (passes []Pass) {
	periphery := &s.periphery
	changes := slices.DeleteFunc(s.Changes, func(change Change) bool {
		return periphery.nodes[change.Debtor] == compact.None ||
			change.Creditor != compact.None && periphery.nodes[change.Creditor] == compact.None
	})
	slices.SortFunc(changes, func(left, right Change) int {
		return cmp.Or(cmp.Compare(left.Debtor, right.Debtor), cmp.Compare(left.Creditor, right.Creditor))
	})
	for start, end := 0, 0; start < len(changes); start = end {
		for end < len(changes) && changes[end].Debtor == changes[start].Debtor {
			end++
		}
		pivot := periphery.nodes[changes[start].Debtor]
		passes = append(passes, Pass{network: periphery, pivot: pivot, changes: changes[start:end]})
	}
	return passes
}
