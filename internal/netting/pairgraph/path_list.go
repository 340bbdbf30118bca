package pairgraph

import "slices"

// The last level is most of a search's work. If the trees first meet there, every cycle is a shortest path in both, so
// one search can list them all, and need not be repeated after each. See journal/decisions/sparse-searches.md.

// maxListedPathCount bounds Searcher.OtherPaths.
const maxListedPathCount = 32

// canListPaths reports whether each cycle of the query reaches its participants at the depths of their only visits.
func (s *Searcher) canListPaths() bool {
	return !s.hasWalk && !s.isDebtorConstrained && len(s.trees[Forward].limits) == 0 && len(s.trees[Backward].limits) == 0
}

// listOtherPaths tests the rest of the last level, from the arc at which testLevel has found s.Path.
func (s *Searcher) listOtherPaths(direction Direction) {
	own, other := &s.trees[direction], &s.trees[1-direction]
	s.IsExhaustive = true
	for number := s.meetingArcNumber; s.IsExhaustive; {
		number += findMember(own.arcs[number:], s.members, 1-direction)
		switch {
		case number < len(own.arcs):
			var ends [2]int
			ends[direction], ends[1-direction] = own.findOwner(number), other.findLastVisit(own.arcs[number])
			s.ScanCount += len(other.visits) / visitCost
			s.listPaths(Forward, ends, Path{Payers: [len(s.Path.Payers)]int32{s.query.First.Debtor}, HopCount: 1})
			number++
		case len(own.arcEnds) < len(own.visits):
			s.ScanCount += own.copyArcs(&s.graph.arcs[direction], s.scanLimit-s.ScanCount)
		default:
			return
		}
		s.IsExhaustive = s.IsExhaustive && s.ScanCount <= s.scanLimit
	}
}

// listPaths extends path from the visit at ends[direction] to the root of its tree, through each parent of every visit.
// The backward tree follows the forward one.
func (s *Searcher) listPaths(direction Direction, ends [2]int, path Path) {
	own, index := &s.trees[direction], ends[direction]
	switch {
	case index == 0 && direction == Forward:
		slices.Reverse(path.GetPayers()[1:])
		s.listPaths(Backward, ends, path)
	case index == 0 && len(s.OtherPaths) == maxListedPathCount || s.ScanCount > s.scanLimit:
		s.IsExhaustive = false
	case index == 0 && path != s.Path:
		s.OtherPaths = append(s.OtherPaths, path)
	case index > 0 && !slices.Contains(path.GetPayers(), own.visits[index].participant):
		path.AddPayer(own.visits[index].participant)
		s.ScanCount += visitCost
		for ends[direction] = range own.listParents(index) {
			if s.IsExhaustive {
				s.listPaths(direction, ends, path)
			}
		}
	}
}
