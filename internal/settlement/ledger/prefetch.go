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
// record that has been freed meanwhile; either costs only a useless load. See journal/decisions/ledger-pipeline.md.

const (
	// groupSize commands execute between two steps, which takes longer than a cache miss.
	groupSize = 4
	// pipelineDepth steps cover the longest usual chain: slot, swap, two more legs, allocations, obligation and text.
	pipelineDepth = 8
)

// prefetchPipeline holds, in each list, the items whose memory the previous step has begun to load.
type prefetchPipeline struct {
	// hashlocks belong to index slots.
	hashlocks []*wire.Hash
	// allocatedLegs has granted legs, whose allocations are loading.
	legs, allocatedLegs []*leg
	swaps               []int32
	postKeys            []machine.IDKey
	// debts stays empty while the ledger defers its changes of debts.
	debts debtPipeline
}

// runPipeline calls execute for each index below count, in order. It calls advance after each group, and
// startGroup, which adds the items from first to before end to the pipeline, pipelineDepth groups earlier.
func runPipeline(
	prefetcher *compact.Prefetcher, count int, advance func(), startGroup func(first, end int), execute func(index int),
) {
	const distance = pipelineDepth * groupSize
	for first := 0; first < count+distance; first += groupSize {
		advance()
		if first < count {
			startGroup(first, min(first+groupSize, count))
		}
		for index, end := max(first-distance, 0), min(first-distance+groupSize, count); index < end; index++ {
			prefetcher.FlushPart(end - index)
			execute(index)
		}
		prefetcher.FlushForWriting()
	}
}

// runPrefetched is runPipeline on the applying goroutine.
func (l *Ledger) runPrefetched(count int, startGroup func(first, end int), execute func(index int)) {
	s := &l.prefetching
	s.debts.Prefetcher = &l.prefetcher
	runPipeline(&l.prefetcher, count, l.advancePipeline, startGroup, execute)
	// A chain through freed records may not end.
	s.legs, s.allocatedLegs = s.legs[:0], s.allocatedLegs[:0]
	s.debts.clearLists()
}

// advancePipeline visits the lists from the ends of the chains to their starts, so that each item moves one link.
func (l *Ledger) advancePipeline() {
	s := &l.prefetching
	s.debts.advance()
	if len(s.allocatedLegs)+len(s.legs)+len(s.swaps)+len(s.hashlocks) > 0 {
		l.advanceLegs()
		l.advanceSwaps()
	}
}

// startNewLeg loads the parties of a Reserve command, and the debts that it pays.
func (l *Ledger) startNewLeg(command *preparedCommand) {
	parties := command.parties
	if !hasAccounts(parties) {
		return
	}
	compact.Prefetch(&l.prefetcher, l.accounts.records.Get(parties[sideDebtor]))
	compact.Prefetch(&l.prefetcher, l.accounts.records.Get(parties[sideCreditor]))
	if l.defersDebts {
		return
	}
	debts := l.debts.getPartition(parties[sideDebtor])
	side := int32(childOlder)
	for position := range command.allocations {
		hash := combineObligationHash(parties[sideDebtor], command.allocations[position].idHash)
		l.prefetching.debts.startID(debts, hash)
		side = noDescent
	}
	l.prefetching.debts.startParties(debts, parties, side)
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
			s.debts.startMove(l.debts.getPartition(source.payer), source.pair, l.getParts(source))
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
	compact.PrefetchEnds(&l.prefetcher, l.swaps.texts.Get(source.allocations))
	if !l.defersDebts {
		l.prefetching.allocatedLegs = append(l.prefetching.allocatedLegs, source)
	}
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
	if l.pool != nil {
		// A worker may have prepared them on another core.
		compact.PrefetchRange(&l.prefetcher, commands, end+groupSize, end+2*groupSize)
	}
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
		l.startNewLeg(command)
	}
	if swapCount > 0 {
		t.records.PrefetchFree(&l.prefetcher, groupSize)
	}
	if legCount > 0 {
		t.legs.PrefetchFree(&l.prefetcher, groupSize)
	}
}

func (l *Ledger) startWrites(chunk *preparedChunk, first, end int) {
	if l.defersDebts {
		for _, probe := range chunk.probes.byIndex[first:end] {
			if probe != nil {
				compact.Prefetch(&l.prefetcher, l.accounts.records.Get(probe.parties[sideDebtor]))
			}
		}
		return
	}
	compact.PrefetchRange(&l.prefetcher, chunk.writes, end+groupSize, end+2*groupSize)
	s := &l.prefetching
	s.postKeys = s.postKeys[:0]
	for index := first; index < end; index++ {
		if write := &chunk.writes[index]; write.Command == nil && hasAccounts(write.parties) {
			s.postKeys = append(s.postKeys, write.key)
			compact.Prefetch(&l.prefetcher, l.accounts.records.Get(write.parties[sideDebtor]))
			debts := l.debts.getPartition(write.parties[sideDebtor])
			s.debts.startNewDebt(debts, write.parties, write.Post.ID, write.idHash)
		}
	}
	l.history.PrefetchIDs(s.postKeys)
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

// prefetchRecentSlots covers a claim that a relay has preceded by a few seconds.
func (s *tombstoneSet) prefetchRecentSlots(prefetcher *compact.Prefetcher, hashlock *wire.Hash) {
	const recentBucketCount = 3
	for _, bucket := range s.buckets[max(len(s.buckets)-recentBucketCount, 0):] {
		bucket.claimedIndex.Prefetch(prefetcher, hashHashlock(hashlock))
	}
}

func (s *tombstoneSet) prefetchSlot(prefetcher *compact.Prefetcher, firstTimeoutMS int64, hashlock *wire.Hash) {
	if bucket := s.findBucket(firstTimeoutMS); bucket != nil {
		bucket.claimedIndex.Prefetch(prefetcher, hashHashlock(hashlock))
	}
}
