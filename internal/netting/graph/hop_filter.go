package graph

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/settlement/swap"
)

const (
	sourceSetWordCount = 4
	sourcesPerGroup    = 64 * sourceSetWordCount
	// groupsPerStep does not depend on the number of workers, so that the results do not either.
	groupsPerStep = 8
	// Where the filter excludes nothing, it reads one arc for every failedScansPerFilterScan of the failed searches.
	failedScansPerFilterScan = 16
)

// hopFilter finds the edges that lie on no cycle of at most swap.MaxHops hops.
// A failed search proves that for one edge; the filter proves it for all edges
// into sourcesPerGroup participants by one bit-parallel breadth-first search.
//
// It runs while its credit exceeds one pass over the edges. Failed searches earn
// credit, and so does each excluded edge, for the search that it saves.
type hopFilter struct {
	network *Network
	// isExcluded is indexed by edge. isIsolated marks the participants whose incoming
	// edges are all excluded. Both are valid while the network has linkCount.
	isExcluded, isIsolated []bool
	linkCount              int
	// nextSource is the next participant to check. A pass over all participants ends at 0.
	nextSource int32
	credit     int
	workers    []reachSearch
}

func newHopFilter(network *Network, workerCount int) hopFilter {
	return hopFilter{network: network, workers: make([]reachSearch, min(workerCount, groupsPerStep))}
}

// discardStaleResults must run before the other methods, because a new edge can close a cycle through any other.
func (f *hopFilter) discardStaleResults() {
	if f.linkCount != f.network.linkCount {
		f.linkCount, f.isExcluded, f.nextSource = f.network.linkCount, nil, 0
	}
}

func (f *hopFilter) excludesEdge(index int32) bool {
	return f.isExcluded != nil && index != compact.None && f.isExcluded[index]
}

// addFailures runs the filter for as long as it pays, given the results of the latest searches.
func (f *hopFilter) addFailures(results []Result) {
	failureCount, scanCount := 0, 0
	for index := range results {
		if result := &results[index]; result.Outcome != OutcomeFound && result.ScanCount > 0 {
			failureCount, scanCount = failureCount+1, scanCount+result.ScanCount
		}
	}
	minCredit := int(f.network.getEdgeCount())
	for f.credit += scanCount / failedScansPerFilterScan; failureCount > 0 && f.credit > minCredit; {
		excludedCount, work := f.runStep()
		f.credit += excludedCount*(scanCount/failureCount)/2 - work
		if f.nextSource == 0 {
			f.credit = min(f.credit, minCredit)
		}
	}
}

// runStep checks the edges into the next participants.
func (f *hopFilter) runStep() (excludedCount, work int) {
	if f.isExcluded == nil {
		f.isExcluded = make([]bool, f.network.getEdgeCount())
		f.isIsolated = make([]bool, len(f.network.participants))
	}
	sources := f.takeSources()
	var takenCount, excludedTotal, workTotal atomic.Int64
	var workers sync.WaitGroup
	for index := range f.workers {
		workers.Go(func() {
			for {
				start := int(takenCount.Add(sourcesPerGroup)) - sourcesPerGroup
				if start >= len(sources) {
					return
				}
				group, search := sources[start:min(start+sourcesPerGroup, len(sources))], &f.workers[index]
				workTotal.Add(int64(search.markReachable(f.network, group, f.isIsolated)))
				excludedTotal.Add(int64(f.excludeEdges(search, group)))
			}
		})
	}
	workers.Wait()
	for _, source := range sources {
		arcs := f.network.getArcs(source, backward)
		f.isIsolated[source] = !slices.ContainsFunc(arcs, func(incoming arc) bool {
			return !f.isExcluded[incoming.edge]
		})
	}
	return int(excludedTotal.Load()), int(workTotal.Load())
}

func (f *hopFilter) takeSources() (sources []int32) {
	for len(sources) < groupsPerStep*sourcesPerGroup {
		if !f.isIsolated[f.nextSource] && len(f.network.getArcs(f.nextSource, backward)) > 0 {
			sources = append(sources, f.nextSource)
		}
		f.nextSource = (f.nextSource + 1) % int32(len(f.network.participants))
		if f.nextSource == 0 {
			break
		}
	}
	return sources
}

// excludeEdges excludes each edge into a source whose debtor that source does not reach.
func (f *hopFilter) excludeEdges(search *reachSearch, sources []int32) (excludedCount int) {
	for bit, source := range sources {
		for _, incoming := range f.network.getArcs(source, backward) {
			if search.reached[incoming.neighbor][bit/64]>>(bit%64)&1 == 0 && !f.isExcluded[incoming.edge] {
				f.isExcluded[incoming.edge] = true
				excludedCount++
			}
		}
	}
	return excludedCount
}

// sourceSet has one bit for each source of a group.
type sourceSet [sourceSetWordCount]uint64

// reachSearch holds the scratch memory of one group at a time.
type reachSearch struct {
	// reached holds the sources that reach each participant, and arriving those of the current level.
	reached, arriving []sourceSet
	// isArriving marks the participants with sources in arriving.
	isArriving []bool
	frontier   []frontierEntry
}

type frontierEntry struct {
	sources     sourceSet
	participant int32
}

// markReachable sets s.reached to the sources within swap.MaxHops-1 hops, and returns the work done.
// No short cycle passes through an isolated participant, so no path continues from one.
func (s *reachSearch) markReachable(network *Network, sources []int32, isIsolated []bool) (work int) {
	if count := len(network.participants); len(s.reached) != count {
		s.reached, s.arriving, s.isArriving = make([]sourceSet, count), make([]sourceSet, count), make([]bool, count)
	}
	clear(s.reached)
	s.frontier = s.frontier[:0]
	for bit, source := range sources {
		s.reached[source][bit/64] = 1 << (bit % 64)
		s.frontier = append(s.frontier, frontierEntry{sources: s.reached[source], participant: source})
	}
	for range swap.MaxHops - 1 {
		for index := range s.frontier {
			from := &s.frontier[index]
			arcs := network.getArcs(from.participant, forward)
			for _, next := range arcs {
				s.isArriving[next.neighbor] = true
				to := &s.arriving[next.neighbor]
				to[0], to[1] = to[0]|from.sources[0], to[1]|from.sources[1]
				to[2], to[3] = to[2]|from.sources[2], to[3]|from.sources[3]
			}
			work += visitCost + len(arcs)
		}
		s.advanceFrontier(isIsolated)
	}
	return work + len(s.reached)
}

// advanceFrontier makes the sources that arrive at a participant for the first time the new frontier.
func (s *reachSearch) advanceFrontier(isIsolated []bool) {
	s.frontier = s.frontier[:0]
	for participant, isArriving := range s.isArriving {
		if !isArriving {
			continue
		}
		added, reached := s.arriving[participant], &s.reached[participant]
		for word := range added {
			added[word] &^= reached[word]
			reached[word] |= added[word]
		}
		s.arriving[participant], s.isArriving[participant] = sourceSet{}, false
		if added != (sourceSet{}) && !isIsolated[participant] {
			s.frontier = append(s.frontier, frontierEntry{sources: added, participant: int32(participant)})
		}
	}
}
