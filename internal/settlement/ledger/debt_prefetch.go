package ledger

import "github.com/cervane/cervane/internal/base/compact"

// noDescent is the side of a treeDescent that ends at the root of the other tree.
const noDescent = -1

// debtPipeline is the part of a prefetch pipeline that follows links within partitions. See prefetch.go.
type debtPipeline struct {
	*compact.Prefetcher
	// pairSlots has parties, pairs has pairs, and treeNodes has obligations.
	pairSlots, pairs, treeNodes []treeDescent
	// idSlots has the hashes of obligations, and obligations their indexes.
	idSlots, obligations []debtItem
}

// treeDescent leads to the oldest or the newest nettable obligation of a pair.
type treeDescent struct {
	debts   *debtPartition
	parties [sideCount]int32
	index   int32
	// side is childOlder, childNewer or noDescent.
	side int32
}

type debtItem struct {
	debts *debtPartition
	value uint64
}

func addDescent(list *[]treeDescent, debts *debtPartition, index, side int32) *treeDescent {
	added := extendList(list)
	added.debts, added.index, added.side = debts, index, side
	return added
}

// runPrefetched is runPipeline for a goroutine that has the partition to itself. startGroup uses d.taskPipeline.
func (d *debtPartition) runPrefetched(count int, startGroup func(first, end int), execute func(index int)) {
	d.prefetcher, d.taskPipeline.Prefetcher = &d.taskPrefetcher, &d.taskPrefetcher
	runPipeline(d.prefetcher, count, d.taskPipeline.advance, startGroup, execute)
	d.taskPipeline.clearLists()
}

// advance visits the lists from the ends of the chains to their starts, so that each item moves one link.
func (p *debtPipeline) advance() {
	for _, item := range p.obligations {
		t := &item.debts.obligations
		compact.PrefetchEnds(p.Prefetcher, t.texts.Get(t.records.Get(int32(item.value)).text))
	}
	p.obligations = p.obligations[:0]
	for _, item := range p.idSlots {
		p.startObligation(item.debts, item.debts.obligations.index.FindFirst(item.value))
	}
	p.idSlots = p.idSlots[:0]
	if len(p.treeNodes)+len(p.pairs)+len(p.pairSlots) > 0 {
		p.advanceTreeNodes()
		p.advancePairs()
	}
}

// clearLists ends a run, because a chain through freed records may not end.
func (p *debtPipeline) clearLists() {
	p.pairSlots, p.pairs, p.treeNodes = p.pairSlots[:0], p.pairs[:0], p.treeNodes[:0]
	p.idSlots, p.obligations = p.idSlots[:0], p.obligations[:0]
}

// prefetchNode loads the links of an obligation, which may be compact.None.
func (p *debtPipeline) prefetchNode(debts *debtPartition, index int32) {
	if index != compact.None {
		compact.Prefetch(p.Prefetcher, debts.obligations.records.Get(index))
	}
}

// startObligation loads all of an obligation, which may be compact.None, and its text in the next step.
func (p *debtPipeline) startObligation(debts *debtPartition, index int32) {
	if index != compact.None {
		compact.PrefetchBounds(p.Prefetcher, debts.obligations.records.Get(index))
		p.obligations = append(p.obligations, debtItem{debts, uint64(index)})
	}
}

func (d *debtPartition) prefetchPair(prefetcher *compact.Prefetcher, index int32) {
	if index != compact.None {
		compact.Prefetch(prefetcher, d.pairs.records.Get(index))
	}
}

// startParties begins the chain from two accounts to one end of their pair's nettable tree.
func (p *debtPipeline) startParties(debts *debtPartition, parties [sideCount]int32, side int32) {
	debts.pairs.index.Prefetch(p.Prefetcher, hashPair(parties))
	addDescent(&p.pairSlots, debts, compact.None, side).parties = parties
}

func (p *debtPipeline) startPair(debts *debtPartition, index, side int32) {
	debts.prefetchPair(p.Prefetcher, index)
	addDescent(&p.pairs, debts, index, side)
}

// startNewDebt loads what a new obligation between two accounts is linked to.
func (p *debtPipeline) startNewDebt(debts *debtPartition, parties [sideCount]int32, id string, idHash uint64) {
	p.PrefetchString(id)
	debts.obligations.index.Prefetch(p.Prefetcher, combineObligationHash(parties[sideDebtor], idHash))
	compact.Prefetch(p.Prefetcher, debts.getDebtor(parties[sideDebtor]))
	p.startParties(debts, parties, childNewer)
}

// startID begins the chain from the result of hashObligation to the obligation's text.
func (p *debtPipeline) startID(debts *debtPartition, hash uint64) {
	debts.obligations.index.Prefetch(p.Prefetcher, hash)
	p.idSlots = append(p.idSlots, debtItem{debts, hash})
}

// startMove loads what moveParts changes.
func (p *debtPipeline) startMove(debts *debtPartition, pairIndex int32, parts allocationParts) {
	p.startPair(debts, pairIndex, noDescent)
	for index := range parts.iterate() {
		p.startObligation(debts, index)
	}
}

func (p *debtPipeline) startOperations(debts *debtPartition, batch *debtBatch, first, end int) {
	// The applying goroutine has added the operations, and a third one has prepared their writes.
	for index := end + groupSize; index < min(end+2*groupSize, len(batch.operations)); index++ {
		if write := batch.operations[index].write; write != nil {
			compact.PrefetchWhole(p.Prefetcher, write)
		}
	}
	for index := first; index < end; index++ {
		switch operation := &batch.operations[index]; {
		case operation.write != nil:
			p.startNewDebt(debts, operation.write.parties, operation.write.Post.ID, operation.write.idHash)
		case operation.partsStart < operation.partsEnd:
			p.startMove(debts, operation.pair, batch.parts[operation.partsStart:operation.partsEnd])
		default:
			p.startPair(debts, operation.pair, childOlder)
		}
	}
}

func (p *debtPipeline) advancePairs() {
	for index := range p.pairs {
		descent := &p.pairs[index]
		debts, owner := descent.debts, descent.debts.pairs.records.Get(descent.index)
		if descent.side != childNewer {
			p.prefetchNode(debts, owner.otherRoot)
		}
		if descent.side != noDescent && owner.nettableRoot != compact.None {
			if owner.windowEnd != compact.None {
				compact.PrefetchBounds(p.Prefetcher, debts.obligations.records.Get(owner.windowEnd))
			}
			p.prefetchNode(debts, owner.nettableRoot)
			addDescent(&p.treeNodes, debts, owner.nettableRoot, descent.side)
		}
	}
	p.pairs = p.pairs[:0]
	for index := range p.pairSlots {
		descent := &p.pairSlots[index]
		debts := descent.debts
		if found := debts.pairs.index.FindFirst(hashPair(descent.parties)); found != compact.None {
			p.startPair(debts, found, descent.side)
		} else if descent.side == childNewer {
			// A new pair is linked to the first of each list.
			for side, number := range descent.parties {
				debts.prefetchPair(p.Prefetcher, debts.getPairList(number, side).getFirst())
			}
		}
	}
	p.pairSlots = p.pairSlots[:0]
}

func (p *debtPipeline) advanceTreeNodes() {
	descents := p.treeNodes
	p.treeNodes = descents[:0]
	for index := range descents {
		debts, side := descents[index].debts, descents[index].side
		node := debts.obligations.records.Get(descents[index].index)
		if child := node.children[side]; child != compact.None {
			p.prefetchNode(debts, child)
			addDescent(&p.treeNodes, debts, child, side)
		} else if side == childOlder {
			p.startObligation(debts, descents[index].index)
			// Once the oldest is reserved, its newer child replaces it, and is often paid too.
			p.startObligation(debts, node.children[childNewer])
		}
	}
}

// prefetchFreeSlots loads the slots that a later post of the partition takes, if its ID has idLength bytes too.
func (d *debtPartition) prefetchFreeSlots(idLength int) {
	d.obligations.records.PrefetchReused(d.prefetcher, groupSize)
	d.obligations.texts.PrefetchReused(d.prefetcher, idOffset+idLength, groupSize)
	d.pairs.records.PrefetchReused(d.prefetcher, 2)
	if order := &d.obligations.order; order.GetLength()%groupSize == 0 {
		order.PrefetchTail(d.prefetcher, 2*groupSize)
	}
}

// prefetchRemoval loads what removeClosedObligations will change for an obligation of owner.
func (d *debtPartition) prefetchRemoval(hash uint64, owner *pair) {
	d.obligations.index.Prefetch(d.prefetcher, hash)
	compact.Prefetch(d.prefetcher, d.getDebtor(owner.accounts[sideDebtor]))
	if d.probing.isActive {
		d.probing.seen.Prefetch(d.prefetcher, buildIDKey(hash))
	}
	if owner.isEmpty() {
		d.pairs.index.Prefetch(d.prefetcher, hashPair(owner.accounts))
		for side := range owner.links {
			d.prefetchPair(d.prefetcher, owner.links[side].previous)
			d.prefetchPair(d.prefetcher, owner.links[side].next)
		}
	}
}
