package ledger

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
)

// The functions of this file load the records that later commands will use, and change no state. Those lie at
// random addresses, so a command alone would spend most of its time in a chain of cache misses. Each step of the
// pipeline follows one link of every chain and issues prefetch instructions, which complete while a group of earlier
// commands executes. A step takes the first element with a matching hash without comparing keys, and may read a
// record that has been freed meanwhile; either costs only a useless load. See journal/ledger-pipeline.md.

const (
	// groupSize commands execute between two steps, which takes longer than a cache miss.
	groupSize = 4
	// pipelineDepth steps cover the longest usual chain: slot, swap, two more legs, allocations, obligation and text.
	pipelineDepth = 8
)

// prefetchPipeline holds, in each list, the items whose memory the previous step has begun to load.
type prefetchPipeline struct {
	// hashlocks and obligationHashes belong to index slots.
	hashlocks        []*wire.Hash
	obligationHashes []uint64
	// pairSlots has hashes, pairs has pairs, and treeNodes has obligations.
	pairSlots, pairs, treeNodes []treeDescent
	// allocatedLegs has granted legs, whose allocations are loading.
	legs, allocatedLegs []*leg
	swaps, obligations  []int32
	postKeys            []machine.IDKey
}

// treeDescent leads to the oldest or the newest nettable obligation of a pair.
type treeDescent struct {
	parties [sideCount]int32
	index   int32
	// side is childOlder or childNewer.
	side int32
}

// runPrefetched calls execute for each index below count, in order. It calls startGroup,
// which adds the items from first to before end to the pipeline, pipelineDepth groups earlier.
func (l *Ledger) runPrefetched(count int, startGroup func(first, end int), execute func(index int)) {
	const distance = pipelineDepth * groupSize
	for first := 0; first < count+distance; first += groupSize {
		l.advancePipeline()
		if first < count {
			startGroup(first, min(first+groupSize, count))
		}
		for index, end := max(first-distance, 0), min(first-distance+groupSize, count); index < end; index++ {
			l.prefetcher.FlushPart(end - index)
			execute(index)
		}
		l.prefetcher.FlushForWriting()
	}
	// A chain through freed records may not end.
	s := &l.prefetching
	s.treeNodes, s.legs = s.treeNodes[:0], s.legs[:0]
	s.allocatedLegs, s.obligations = s.allocatedLegs[:0], s.obligations[:0]
}

// advancePipeline visits the lists from the ends of the chains to their starts, so that each item moves one link.
func (l *Ledger) advancePipeline() {
	s := &l.prefetching
	for _, index := range s.obligations {
		l.prefetchText(l.obligations.records.Get(index))
	}
	s.obligations = s.obligations[:0]
	for _, hash := range s.obligationHashes {
		l.prefetchObligation(l.obligations.index.FindFirst(hash))
	}
	s.obligationHashes = s.obligationHashes[:0]
	if len(s.treeNodes)+len(s.pairs)+len(s.pairSlots) > 0 {
		l.advanceTreeNodes()
		l.advancePairs()
	}
	if len(s.allocatedLegs)+len(s.legs)+len(s.swaps)+len(s.hashlocks) > 0 {
		l.advanceLegs()
		l.advanceSwaps()
	}
}

func (l *Ledger) prefetchText(source *obligation) {
	compact.PrefetchEnds(&l.prefetcher, l.obligations.texts.Get(source.text))
}

// prefetchRecord takes an obligation or compact.None, and prefetchObligation also loads its text in the next step.
func (l *Ledger) prefetchRecord(index int32) {
	if index != compact.None {
		compact.PrefetchBounds(&l.prefetcher, l.obligations.records.Get(index))
	}
}

func (l *Ledger) prefetchObligation(index int32) {
	if index != compact.None {
		compact.PrefetchBounds(&l.prefetcher, l.obligations.records.Get(index))
		l.prefetching.obligations = append(l.prefetching.obligations, index)
	}
}

func (l *Ledger) prefetchPair(index int32) {
	if index != compact.None {
		compact.Prefetch(&l.prefetcher, l.pairs.records.Get(index))
	}
}

// startPair begins the chain from the parties of a post or of a new leg to one end of their pair's nettable tree.
func (l *Ledger) startPair(parties [sideCount]int32, side int32) {
	if min(parties[sideDebtor], parties[sideCreditor]) == compact.None {
		return
	}
	compact.Prefetch(&l.prefetcher, l.accounts.records.Get(parties[sideDebtor]))
	compact.Prefetch(&l.prefetcher, l.accounts.records.Get(parties[sideCreditor]))
	l.pairs.index.Prefetch(&l.prefetcher, hashPair(parties[sideDebtor], parties[sideCreditor]))
	l.prefetching.pairSlots = append(l.prefetching.pairSlots, treeDescent{parties: parties, side: side})
}

func (l *Ledger) advancePairs() {
	s := &l.prefetching
	for _, descent := range s.pairs {
		owner := l.pairs.records.Get(descent.index)
		l.prefetchRecord(owner.windowEnd)
		if descent.side == childOlder {
			l.prefetchRecord(owner.otherRoot)
		}
		descent.index = owner.nettableRoot
		if descent.index != compact.None {
			l.prefetchRecord(descent.index)
			s.treeNodes = append(s.treeNodes, descent)
		}
	}
	s.pairs = s.pairs[:0]
	for _, descent := range s.pairSlots {
		descent.index = l.pairs.index.FindFirst(hashPair(descent.parties[sideDebtor], descent.parties[sideCreditor]))
		if descent.index != compact.None {
			l.prefetchPair(descent.index)
			s.pairs = append(s.pairs, descent)
			continue
		}
		// A new pair is linked to the first of each list.
		for side, number := range descent.parties {
			l.prefetchPair(l.accounts.records.Get(number).firstPairs[side])
		}
	}
	s.pairSlots = s.pairSlots[:0]
}

func (l *Ledger) advanceTreeNodes() {
	s := &l.prefetching
	next := s.treeNodes[:0]
	for _, descent := range s.treeNodes {
		node := l.obligations.records.Get(descent.index)
		descent.index = node.children[descent.side]
		if descent.index != compact.None {
			l.prefetchRecord(descent.index)
			next = append(next, descent)
		} else if descent.side == childOlder {
			l.prefetchText(node)
			// Once the oldest is reserved, its newer child replaces it, and is often paid too.
			l.prefetchObligation(node.children[childNewer])
		}
	}
	s.treeNodes = next
}

// startSwap begins the chain from a hashlock to everything that the end of its legs changes.
func (l *Ledger) startSwap(hashlock *wire.Hash) {
	l.swaps.hashlockIndex.Prefetch(&l.prefetcher, hashHashlock(hashlock))
	l.prefetching.hashlocks = append(l.prefetching.hashlocks, hashlock)
}

func (l *Ledger) prefetchSwap(index int32) {
	compact.PrefetchWhole(&l.prefetcher, l.swaps.records.Get(index))
	l.prefetching.swaps = append(l.prefetching.swaps, index)
}

func (l *Ledger) advanceSwaps() {
	s, t := &l.prefetching, &l.swaps
	for _, index := range s.swaps {
		state := t.records.Get(index)
		t.submissionIndex.Prefetch(&l.prefetcher, uint64(state.owner.idHash))
		l.tombstones.prefetchSlot(&l.prefetcher, state.firstTimeoutMS, &state.hashlock)
		l.prefetchLeg(&state.firstArrived)
		if state.firstLeg != inlineLeg && state.hasAttempt() {
			l.prefetchLink(state.firstLeg)
		}
	}
	s.swaps = s.swaps[:0]
	for _, hashlock := range s.hashlocks {
		if index := t.hashlockIndex.FindFirst(hashHashlock(hashlock)); index != compact.None {
			l.prefetchSwap(index)
		} else {
			l.tombstones.prefetchRecentSlots(&l.prefetcher, hashlock)
		}
	}
	s.hashlocks = s.hashlocks[:0]
}

func (l *Ledger) advanceLegs() {
	s := &l.prefetching
	for _, source := range s.allocatedLegs {
		if source.isGranted() {
			for obligationIndex := range l.listParts(source) {
				l.prefetchObligation(obligationIndex)
			}
			l.prefetchRecord(l.pairs.records.Get(source.pair).otherRoot)
		}
	}
	s.allocatedLegs = s.allocatedLegs[:0]
	// Each leg adds at most one to the list, at a position that has been read.
	legs := s.legs
	s.legs = legs[:0]
	for _, source := range legs {
		l.prefetchLeg(source)
	}
}

// prefetchLeg loads what source refers to.
func (l *Ledger) prefetchLeg(source *leg) {
	if !source.isGranted() {
		return
	}
	compact.Prefetch(&l.prefetcher, l.accounts.records.Get(source.payer))
	compact.Prefetch(&l.prefetcher, l.accounts.records.Get(source.payee))
	compact.Prefetch(&l.prefetcher, l.pairs.records.Get(source.pair))
	compact.PrefetchEnds(&l.prefetcher, l.swaps.texts.Get(source.allocations))
	l.prefetching.allocatedLegs = append(l.prefetching.allocatedLegs, source)
	l.prefetchLink(source.next)
}

// prefetchLink loads a leg that is not part of its swap's record.
func (l *Ledger) prefetchLink(link int32) {
	if link >= 0 {
		next := l.swaps.legs.Get(link)
		compact.PrefetchBounds(&l.prefetcher, next)
		l.prefetching.legs = append(l.prefetching.legs, next)
	}
}

func (l *Ledger) startCommands(commands []preparedCommand, first, end int) {
	// A worker may have prepared them on another core.
	compact.PrefetchRange(&l.prefetcher, commands, end+groupSize, end+2*groupSize)
	commands = commands[first:end]
	t, swapCount, legCount := &l.swaps, 0, 0
	for index := range commands {
		command := &commands[index]
		if command.Kind != wire.CommandReserve {
			l.startSwap(&command.Terms.Hashlock)
			continue
		}
		if command.repeatsTerms {
			legCount++
		} else {
			swapCount++
			l.prefetcher.PrefetchString(command.Terms.SubmissionID)
			t.hashlockIndex.Prefetch(&l.prefetcher, hashHashlock(&command.Terms.Hashlock))
			t.submissionIndex.Prefetch(&l.prefetcher, command.idHash)
			l.tombstones.prefetchSlot(&l.prefetcher, command.Terms.FirstTimeoutMS, &command.Terms.Hashlock)
		}
		l.startPair(command.parties, childOlder)
		if len(command.Allocations) > 0 {
			l.startAllocations(command)
		}
	}
	if swapCount > 0 {
		t.records.PrefetchFree(&l.prefetcher, groupSize)
		t.texts.PrefetchFree(&l.prefetcher, l.allocating.textLength, groupSize)
	}
	if legCount > 0 {
		t.legs.PrefetchFree(&l.prefetcher, groupSize)
	}
}

func (l *Ledger) startAllocations(command *preparedCommand) {
	for id := range command.Allocations.Iterate() {
		hash := hashObligation(command.parties[sideDebtor], id)
		l.obligations.index.Prefetch(&l.prefetcher, hash)
		l.prefetching.obligationHashes = append(l.prefetching.obligationHashes, hash)
	}
}

func (l *Ledger) startWrites(writes []preparedWrite, first, end int) {
	compact.PrefetchRange(&l.prefetcher, writes, end+groupSize, end+2*groupSize)
	writes = writes[first:end]
	s, idLength := &l.prefetching, 0
	s.postKeys = s.postKeys[:0]
	for index := range writes {
		if write := &writes[index]; write.Command == nil {
			s.postKeys, idLength = append(s.postKeys, write.key), len(write.Post.ID)
			l.prefetcher.PrefetchString(write.Post.ID)
			l.startNewDebt(write.parties, write.idHash)
		}
	}
	l.history.PrefetchIDs(s.postKeys)
	l.obligations.records.PrefetchFree(&l.prefetcher, groupSize)
	l.obligations.texts.PrefetchFree(&l.prefetcher, idOffset+idLength, groupSize)
	l.pairs.records.PrefetchFree(&l.prefetcher, groupSize)
}

// startNewDebt loads what a new obligation is linked to.
func (l *Ledger) startNewDebt(parties [sideCount]int32, idHash uint64) {
	l.obligations.index.Prefetch(&l.prefetcher, combineObligationHash(parties[sideDebtor], idHash))
	l.startPair(parties, childNewer)
}

// startReveals skips the hashlocks list, because most relayed secrets belong to no open swap.
func (l *Ledger) startReveals(reveals []wire.Reveal, first, end int) {
	index := &l.swaps.hashlockIndex
	for position := first; position < end; position++ {
		if ahead := position + 4*groupSize; ahead < len(reveals) {
			index.Prefetch(&l.prefetcher, uint64(reveals[ahead].HashlockPrefix))
		}
		if found := index.FindFirst(uint64(reveals[position].HashlockPrefix)); found != compact.None {
			l.prefetchSwap(found)
		}
	}
}

// prefetchRemoval loads what removeClosedObligations will change for an obligation of owner.
func (l *Ledger) prefetchRemoval(hash uint64, owner *pair) {
	l.obligations.index.Prefetch(&l.prefetcher, hash)
	if owner.isEmpty() {
		l.pairs.index.Prefetch(&l.prefetcher, hashPair(owner.accounts[sideDebtor], owner.accounts[sideCreditor]))
		for side := range owner.links {
			l.prefetchPair(owner.links[side].previous)
			l.prefetchPair(owner.links[side].next)
		}
	}
}

// prefetchRecentSlots covers a claim that a relay has preceded by a few seconds.
func (s *tombstoneSet) prefetchRecentSlots(prefetcher *compact.Prefetcher, hashlock *wire.Hash) {
	const recentBucketCount = 3
	for _, bucket := range s.buckets[max(len(s.buckets)-recentBucketCount, 0):] {
		bucket.index.Prefetch(prefetcher, hashHashlock(hashlock))
	}
}

func (s *tombstoneSet) prefetchSlot(prefetcher *compact.Prefetcher, firstTimeoutMS int64, hashlock *wire.Hash) {
	if bucket := s.findBucket(firstTimeoutMS); bucket != nil {
		bucket.index.Prefetch(prefetcher, hashHashlock(hashlock))
	}
}
