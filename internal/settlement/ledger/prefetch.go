package ledger

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
)

// prefetchBatchSize commands touch few enough cache lines to stay in the processor's private caches.
const prefetchBatchSize = 32

// The functions of this file load the records that a batch of commands will use,
// and change no state. Those lie at random addresses, so a command alone would
// spend most of its time in a chain of cache misses. Each step here follows one
// link of every chain at once. It takes the first element with a matching hash
// without comparing keys, which is nearly always right. See journal/ledger-slabs.md.

// prefetchState holds the lists of records to load.
type prefetchState struct {
	prefetcher compact.Prefetcher
	parties    []prefetchedParties
	// The lists of indexes may hold compact.None.
	swaps, legs, accounts, pairs, obligations []int32
	obligationHashes                          []uint64
}

// prefetchedParties is the debtor and the creditor of a post or of a new leg.
type prefetchedParties struct {
	hashes  [sideCount]uint64
	numbers [sideCount]int32
	// commandIndex is the position in the batch.
	commandIndex int
}

func (l *Ledger) startPrefetching() *prefetchState {
	s := &l.prefetching
	s.parties, s.swaps, s.legs, s.accounts = s.parties[:0], s.swaps[:0], s.legs[:0], s.accounts[:0]
	s.pairs, s.obligations, s.obligationHashes = s.pairs[:0], s.obligations[:0], s.obligationHashes[:0]
	return s
}

func (l *Ledger) prefetchWrites(writes []wire.Write, postKeys []machine.IDKey) {
	s := l.startPrefetching()
	for index := range writes {
		if post := &writes[index].Post; writes[index].Command == nil {
			l.addParties(index, post.Debtor, post.Creditor)
		}
	}
	l.history.PrefetchIDs(postKeys)
	l.prefetchParties()
	for _, parties := range s.parties {
		l.obligations.index.Prefetch(&s.prefetcher,
			hashObligation(parties.numbers[sideDebtor], writes[parties.commandIndex].Post.ID))
	}
	if count := len(s.parties); count > 0 {
		l.obligations.records.PrefetchFree(&s.prefetcher, count)
		l.obligations.texts.PrefetchFree(&s.prefetcher, idOffset+len(writes[s.parties[0].commandIndex].Post.ID), count)
		l.pairs.records.PrefetchFree(&s.prefetcher, count)
	}
	l.prefetchNewDebts()
}

// prefetchLoaded is prefetchWrites for a snapshot's obligations, whose accounts exist.
func (l *Ledger) prefetchLoaded(batch []loadedObligation) {
	s := l.startPrefetching()
	for index := range batch {
		source := &batch[index]
		s.parties = append(s.parties, prefetchedParties{numbers: [sideCount]int32{source.debtor, source.creditor}})
		compact.Prefetch(&s.prefetcher, l.accounts.records.Get(source.debtor))
		compact.Prefetch(&s.prefetcher, l.accounts.records.Get(source.creditor))
		l.pairs.index.Prefetch(&s.prefetcher, hashPair(source.debtor, source.creditor))
		l.obligations.index.Prefetch(&s.prefetcher, hashObligation(source.debtor, source.id))
	}
	s.prefetcher.Flush()
	for _, parties := range s.parties {
		s.prefetcher.PrefetchString(l.accounts.getName(parties.numbers[sideDebtor]))
	}
	l.prefetchNewDebts()
}

// prefetchNewDebts loads what a new obligation of each of the parties is linked to.
func (l *Ledger) prefetchNewDebts() {
	s := &l.prefetching
	s.prefetcher.Flush()
	for _, parties := range s.parties {
		index := l.pairs.index.FindFirst(hashPair(parties.numbers[sideDebtor], parties.numbers[sideCreditor]))
		s.pairs = append(s.pairs, index)
		for side, number := range parties.numbers {
			// A new pair is linked to the first of each list.
			if index == compact.None && number != compact.None {
				l.prefetchPair(l.accounts.records.Get(number).firstPairs[side])
			}
		}
	}
	l.prefetchPairs()
	l.prefetchTreeEdges(childNewer)
}

func (l *Ledger) prefetchSwapCommands(commands []wire.Command) {
	s := l.startPrefetching()
	for index := range commands {
		command := &commands[index]
		l.swaps.hashlockIndex.Prefetch(&s.prefetcher, hashHashlock(&command.Terms.Hashlock))
		if command.Kind == wire.CommandReserve {
			l.swaps.submissionIndex.Prefetch(&s.prefetcher, compact.HashString(command.Terms.SubmissionID))
			l.addParties(index, command.Payer, command.Payee)
			l.tombstones.prefetchSlot(&s.prefetcher, command.Terms.FirstTimeoutMS, &command.Terms.Hashlock)
		}
	}
	l.prefetchParties()
	for index := range commands {
		if command := &commands[index]; command.Kind != wire.CommandReserve {
			found := l.swaps.hashlockIndex.FindFirst(hashHashlock(&command.Terms.Hashlock))
			if s.swaps = append(s.swaps, found); found == compact.None {
				l.tombstones.prefetchRecentSlots(&s.prefetcher, &command.Terms.Hashlock)
			}
		}
	}
	l.prefetchNewLegs(commands)
	l.prefetchSwaps()
}

func (l *Ledger) prefetchReveals(reveals []wire.Reveal) {
	s := l.startPrefetching()
	for index := range reveals {
		l.swaps.hashlockIndex.Prefetch(&s.prefetcher, uint64(reveals[index].HashlockPrefix))
	}
	s.prefetcher.Flush()
	for index := range reveals {
		s.swaps = append(s.swaps, l.swaps.hashlockIndex.FindFirst(uint64(reveals[index].HashlockPrefix)))
	}
	l.prefetchSwaps()
}

func (l *Ledger) addParties(commandIndex int, debtor, creditor string) {
	s, hashes := &l.prefetching, [sideCount]uint64{compact.HashString(debtor), compact.HashString(creditor)}
	s.parties = append(s.parties, prefetchedParties{hashes: hashes, commandIndex: commandIndex})
	for _, hash := range hashes {
		l.accounts.index.Prefetch(&s.prefetcher, hash)
	}
}

// prefetchParties sets the parties' numbers, loads their accounts, and queues their names and their pair's slot.
func (l *Ledger) prefetchParties() {
	s := &l.prefetching
	s.prefetcher.Flush()
	for index := range s.parties {
		parties := &s.parties[index]
		for side, hash := range parties.hashes {
			if parties.numbers[side] = l.accounts.index.FindFirst(hash); parties.numbers[side] != compact.None {
				s.accounts = append(s.accounts, parties.numbers[side])
				compact.Prefetch(&s.prefetcher, l.accounts.records.Get(parties.numbers[side]))
			}
		}
		l.pairs.index.Prefetch(&s.prefetcher, hashPair(parties.numbers[sideDebtor], parties.numbers[sideCreditor]))
	}
	s.prefetcher.Flush()
	for _, number := range s.accounts {
		s.prefetcher.PrefetchString(l.accounts.getName(number))
	}
}

// prefetchNewLegs loads the pairs of Reserve commands, and the obligations that they will pay.
func (l *Ledger) prefetchNewLegs(commands []wire.Command) {
	s, t, count := &l.prefetching, &l.swaps, len(l.prefetching.parties)
	if count == 0 {
		return
	}
	t.submissions.PrefetchFree(&s.prefetcher, count)
	t.records.PrefetchFree(&s.prefetcher, count)
	t.legs.PrefetchFree(&s.prefetcher, count)
	t.texts.PrefetchFree(&s.prefetcher, len(commands[s.parties[0].commandIndex].Terms.SubmissionID), count)
	for _, parties := range s.parties {
		s.pairs = append(
			s.pairs,
			l.pairs.index.FindFirst(hashPair(parties.numbers[sideDebtor], parties.numbers[sideCreditor])),
		)
		for id := range commands[parties.commandIndex].Allocations.Iterate() {
			hash := hashObligation(parties.numbers[sideDebtor], id)
			s.obligationHashes = append(s.obligationHashes, hash)
			l.obligations.index.Prefetch(&s.prefetcher, hash)
		}
	}
	l.prefetchPairs()
	l.prefetchTreeEdges(childOlder)
	for _, hash := range s.obligationHashes {
		s.obligations = append(s.obligations, l.obligations.index.FindFirst(hash))
	}
	l.prefetchObligations()
}

func (l *Ledger) prefetchPair(index int32) {
	if index != compact.None {
		compact.PrefetchWhole(&l.prefetching.prefetcher, l.pairs.records.Get(index))
	}
}

func (l *Ledger) prefetchPairs() {
	s := &l.prefetching
	for _, index := range s.pairs {
		l.prefetchPair(index)
	}
	s.prefetcher.Flush()
}

// prefetchTreeEdges loads the path from the root of each pair's nettable tree to
// its oldest or newest obligation. It leaves the oldest ones in the list of obligations.
func (l *Ledger) prefetchTreeEdges(side int) {
	s := &l.prefetching
	level := s.pairs[:0]
	for _, index := range s.pairs {
		if index != compact.None && l.pairs.records.Get(index).nettableRoot != compact.None {
			level = append(level, l.pairs.records.Get(index).nettableRoot)
		}
	}
	for len(level) > 0 {
		for _, index := range level {
			compact.PrefetchWhole(&s.prefetcher, l.obligations.records.Get(index))
		}
		s.prefetcher.Flush()
		next := level[:0]
		for _, index := range level {
			children := &l.obligations.records.Get(index).children
			if children[side] != compact.None {
				next = append(next, children[side])
			} else if side == childOlder {
				// Once the oldest is reserved, its newer child takes its place, and is often paid too.
				s.obligations = append(s.obligations, index, children[childNewer])
			}
		}
		level = next
	}
	s.pairs = s.pairs[:0]
}

// prefetchObligations loads the listed obligations and their texts, and empties the list.
func (l *Ledger) prefetchObligations() {
	s := &l.prefetching
	for _, index := range s.obligations {
		if index != compact.None {
			compact.PrefetchWhole(&s.prefetcher, l.obligations.records.Get(index))
		}
	}
	s.prefetcher.Flush()
	for _, index := range s.obligations {
		if index != compact.None {
			compact.PrefetchEnds(&s.prefetcher, l.obligations.texts.Get(l.obligations.records.Get(index).text))
		}
	}
	s.prefetcher.Flush()
	s.obligations = s.obligations[:0]
}

// prefetchSwaps loads the listed swaps, and what the end of their legs will change.
func (l *Ledger) prefetchSwaps() {
	s, t := &l.prefetching, &l.swaps
	found := s.swaps[:0]
	for _, index := range s.swaps {
		if index != compact.None {
			found = append(found, index)
			compact.PrefetchWhole(&s.prefetcher, t.records.Get(index))
		}
	}
	s.prefetcher.Flush()
	for _, index := range found {
		state := t.records.Get(index)
		compact.Prefetch(&s.prefetcher, t.submissions.Get(state.submission))
		l.tombstones.prefetchSlot(&s.prefetcher, state.firstTimeoutMS, &state.hashlock)
		if state.firstLeg != compact.None {
			s.legs = append(s.legs, state.firstLeg)
			compact.PrefetchWhole(&s.prefetcher, t.legs.Get(state.firstLeg))
		}
	}
	s.prefetcher.Flush()
	for _, index := range found {
		owner := t.submissions.Get(t.records.Get(index).submission)
		compact.PrefetchEnds(&s.prefetcher, t.texts.Get(owner.id))
		t.submissionIndex.Prefetch(&s.prefetcher, uint64(owner.idHash))
	}
	for start, end := 0, len(s.legs); start < end; start, end = end, len(s.legs) {
		for _, index := range s.legs[start:end] {
			if next := t.legs.Get(index).next; next != compact.None {
				s.legs = append(s.legs, next)
				compact.PrefetchWhole(&s.prefetcher, t.legs.Get(next))
			}
		}
		s.prefetcher.Flush()
	}
	l.prefetchGrantedLegs()
}

func (l *Ledger) prefetchGrantedLegs() {
	s, t := &l.prefetching, &l.swaps
	granted := s.legs[:0]
	for _, index := range s.legs {
		if source := t.legs.Get(index); source.isGranted() {
			granted, s.pairs = append(granted, index), append(s.pairs, source.pair)
			compact.Prefetch(&s.prefetcher, l.accounts.records.Get(source.payer))
			compact.Prefetch(&s.prefetcher, l.accounts.records.Get(source.payee))
			compact.PrefetchEnds(&s.prefetcher, t.texts.Get(source.allocations))
		}
	}
	l.prefetchPairs()
	for _, index := range granted {
		// The creditor's name is part of a closed obligation's digest.
		s.prefetcher.PrefetchString(l.accounts.getName(t.legs.Get(index).payee))
		for obligationIndex := range l.listParts(t.legs.Get(index)) {
			s.obligations = append(s.obligations, obligationIndex)
		}
	}
	l.prefetchObligations()
}

// prefetchRemovals loads what removeClosedObligations will change.
func (l *Ledger) prefetchRemovals(batch []closedObligation) {
	prefetcher := &l.prefetching.prefetcher
	for _, closed := range batch {
		l.obligations.index.Prefetch(prefetcher, closed.hash)
		if owner := l.pairs.records.Get(closed.pair); owner.isEmpty() {
			l.pairs.index.Prefetch(prefetcher, hashPair(owner.accounts[sideDebtor], owner.accounts[sideCreditor]))
			for _, links := range owner.links {
				l.prefetchPair(links.previous)
				l.prefetchPair(links.next)
			}
		}
	}
	prefetcher.Flush()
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
