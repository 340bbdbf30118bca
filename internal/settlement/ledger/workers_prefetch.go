package ledger

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/wire"
)

// The functions of this file load the records that later commands will use, and change no state. Those lie at
// random addresses, so a command alone would spend most of its time in a chain of cache misses. Each step of the
// pipeline follows one link of every chain and issues prefetch instructions, which complete while a group of earlier
// commands executes. A step takes the first element with a matching hash without comparing keys, and may read a
// record that has been freed meanwhile; either costs only a useless load. See journal/decisions/ledger-pipeline.md.

// prefetchPipeline holds, in each list, the items whose memory the previous step has begun to load.
type prefetchPipeline struct {
	// hashlocks belong to index slots.
	hashlocks []*wire.Hash
	// allocatedLegs has granted legs, whose allocations are loading.
	legs, allocatedLegs []*swaps.Leg
	swaps               []int32
	postKeys            []machine.IDKey
	// debts stays empty while the ledger defers its changes of debts.
	debts debts.Pipeline
}

// runPrefetched is compact.RunPipeline on the applying goroutine.
func (l *Ledger) runPrefetched(count int, startGroup func(first, end int), execute func(index int)) {
	s := &l.prefetching
	s.debts.Prefetcher = &l.prefetcher
	compact.RunPipeline(&l.prefetcher, count, l.advancePipeline, startGroup, execute)
	// A chain through freed records may not end.
	s.legs, s.allocatedLegs = s.legs[:0], s.allocatedLegs[:0]
	s.debts.ClearLists()
}

// advancePipeline visits the lists from the ends of the chains to their starts, so that each item moves one link.
func (l *Ledger) advancePipeline() {
	s := &l.prefetching
	s.debts.AdvanceChains()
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
	compact.Prefetch(&l.prefetcher, l.accounts.GetAccount(parties[debts.SideDebtor]))
	compact.Prefetch(&l.prefetcher, l.accounts.GetAccount(parties[debts.SideCreditor]))
	if l.defersDebts {
		return
	}
	l.prefetching.debts.StartLeg(l.debts.GetPartition(parties[debts.SideDebtor]), parties, command.allocations, command.Terms.Amount)
}

// startSwap begins the chain from a hashlock to everything that the end of its legs changes.
func (l *Ledger) startSwap(hashlock *wire.Hash) {
	l.swaps.PrefetchHashlockSlot(&l.prefetcher, swaps.HashHashlock(hashlock))
	l.prefetching.hashlocks = append(l.prefetching.hashlocks, hashlock)
}

func (l *Ledger) prefetchSwap(index int32) {
	compact.PrefetchWhole(&l.prefetcher, l.swaps.GetSwap(index))
	l.prefetching.swaps = append(l.prefetching.swaps, index)
}

func (l *Ledger) advanceSwaps() {
	s, t := &l.prefetching, &l.swaps
	for _, index := range s.swaps {
		state := t.GetSwap(index)
		t.PrefetchSubmissionSlot(&l.prefetcher, state.GetIDHash())
		l.tombstones.PrefetchSlot(&l.prefetcher, state.FirstTimeoutMS, &state.Hashlock)
		l.prefetchLeg(state.GetInlineLeg())
		l.prefetchSeparateLeg(t.FindFirstSeparateLeg(state))
	}
	s.swaps = s.swaps[:0]
	for _, hashlock := range s.hashlocks {
		if index := t.FindCandidate(swaps.HashHashlock(hashlock)); index != compact.None {
			l.prefetchSwap(index)
		} else {
			l.tombstones.PrefetchRecentSlots(&l.prefetcher, hashlock)
		}
	}
	s.hashlocks = s.hashlocks[:0]
}

func (l *Ledger) advanceLegs() {
	s := &l.prefetching
	for _, source := range s.allocatedLegs {
		if source.IsGranted() && !source.IsCashLeg() {
			s.debts.StartMove(l.debts.GetPartition(source.Payer), source.Pair, l.getParts(source))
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
func (l *Ledger) prefetchLeg(source *swaps.Leg) {
	if !source.IsGranted() {
		return
	}
	compact.Prefetch(&l.prefetcher, l.accounts.GetAccount(source.Payer))
	compact.Prefetch(&l.prefetcher, l.accounts.GetAccount(source.Payee))
	compact.PrefetchEnds(&l.prefetcher, l.swaps.GetAllocationText(source))
	if !l.defersDebts {
		l.prefetching.allocatedLegs = append(l.prefetching.allocatedLegs, source)
	}
	l.prefetchSeparateLeg(l.swaps.FindNextSeparateLeg(source))
}

// prefetchSeparateLeg loads next, a leg that is not part of its swap's record, unless that is nil.
func (l *Ledger) prefetchSeparateLeg(next *swaps.Leg) {
	if next != nil {
		compact.PrefetchBounds(&l.prefetcher, next)
		l.prefetching.legs = append(l.prefetching.legs, next)
	}
}

func (l *Ledger) startCommands(commands []preparedCommand, first, end int) {
	if l.pool != nil {
		// A worker may have prepared them on another core.
		compact.PrefetchRange(&l.prefetcher, commands, end+compact.PipelineGroupSize, end+2*compact.PipelineGroupSize)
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
			t.PrefetchHashlockSlot(&l.prefetcher, swaps.HashHashlock(&command.Terms.Hashlock))
			t.PrefetchSubmissionSlot(&l.prefetcher, command.idHash)
			l.tombstones.PrefetchSlot(&l.prefetcher, command.Terms.FirstTimeoutMS, &command.Terms.Hashlock)
		}
		l.startNewLeg(command)
	}
	t.PrefetchFreeRecords(&l.prefetcher, swapCount > 0, legCount > 0)
}

func (l *Ledger) startWrites(chunk *preparedChunk, first, end int) {
	if l.defersDebts {
		for _, probe := range chunk.probes.byIndex[first:end] {
			if probe != nil {
				compact.Prefetch(&l.prefetcher, l.accounts.GetAccount(probe.Parties[debts.SideDebtor]))
			}
		}
		return
	}
	if l.pool != nil {
		compact.PrefetchRange(&l.prefetcher, chunk.writes, end+compact.PipelineGroupSize, end+2*compact.PipelineGroupSize)
	}
	s := &l.prefetching
	s.postKeys = s.postKeys[:0]
	for index := first; index < end; index++ {
		if write := &chunk.writes[index]; write.Command == nil && hasAccounts(write.Parties) {
			s.postKeys = append(s.postKeys, write.Key)
			compact.Prefetch(&l.prefetcher, l.accounts.GetAccount(write.Parties[debts.SideDebtor]))
			partition := l.debts.GetPartition(write.Parties[debts.SideDebtor])
			s.debts.StartNewDebt(partition, write.Parties, write.Post.ID, write.IDHash)
		}
	}
	l.history.PrefetchIDs(s.postKeys)
}

// startReveals skips the hashlocks list, because most relayed secrets belong to no open swap.
func (l *Ledger) startReveals(reveals []wire.Reveal, first, end int) {
	for position := first; position < end; position++ {
		if ahead := position + 4*compact.PipelineGroupSize; ahead < len(reveals) {
			l.swaps.PrefetchHashlockSlot(&l.prefetcher, uint64(reveals[ahead].HashlockPrefix))
		}
		if found := l.swaps.FindCandidate(uint64(reveals[position].HashlockPrefix)); found != compact.None {
			l.prefetchSwap(found)
		}
	}
}
