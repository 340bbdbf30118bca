package debts

import (
	"github.com/cervane/cervane/internal/base/compact"
)

// noDescent is the side of a treeDescent that ends at the root of the other tree.
const noDescent = -1

// Pipeline is the part of a prefetch pipeline that follows links within partitions. It changes no state.
type Pipeline struct {
	*compact.Prefetcher
	// pairSlots has parties, pairs has pairs, and treeNodes has obligations.
	pairSlots, pairs, treeNodes []treeDescent
	// idSlots has the hashes of obligations, and obligations their indexes.
	idSlots, obligations []debtItem
	// subtrees has the indexes of obligations whose descendants are needed too.
	subtrees []debtItem
	// newPairs has the parties whose lists of pairs are loading.
	newPairs []treeDescent
}

// maxSubtreeCount bounds the work of one step.
const maxSubtreeCount = 128

// treeDescent leads to the oldest or the newest nettable obligation of a pair.
type treeDescent struct {
	debts   *Partition
	parties [SideCount]int32
	// parent is the node that precedes index in a tree, or compact.None.
	index, parent int32
	// side is childOlder, childNewer or noDescent.
	side int32
	// amount is that of a pair leg, or else 0.
	amount int64
}

type debtItem struct {
	debts *Partition
	value uint64
}

func addDescent(list *[]treeDescent, partition *Partition, index, side int32) *treeDescent {
	added := compact.ExtendList(list)
	added.debts, added.index, added.side, added.amount = partition, index, side, 0
	return added
}

// runPrefetched is compact.RunPipeline for a goroutine that has the partition to itself. startGroup uses d.taskPipeline.
func (d *Partition) runPrefetched(count int, startGroup func(first, end int), execute func(index int)) {
	d.prefetcher, d.taskPipeline.Prefetcher = &d.taskPrefetcher, &d.taskPrefetcher
	compact.RunPipeline(d.prefetcher, count, d.taskPipeline.AdvanceChains, startGroup, execute)
	d.taskPipeline.ClearLists()
}

// AdvanceChains visits the lists from the ends of the chains to their starts, so that each item moves one link.
func (p *Pipeline) AdvanceChains() {
	for _, item := range p.obligations {
		t := &item.debts.obligations
		compact.PrefetchEnds(p.Prefetcher, t.texts.Get(t.records.Get(int32(item.value)).text))
	}
	p.obligations = p.obligations[:0]
	if len(p.subtrees) > 0 {
		p.advanceSubtrees()
	}
	for _, item := range p.idSlots {
		p.startObligation(item.debts, item.debts.obligations.index.FindFirst(item.value))
	}
	p.idSlots = p.idSlots[:0]
	if len(p.treeNodes)+len(p.pairs)+len(p.newPairs)+len(p.pairSlots) > 0 {
		p.advanceTreeNodes()
		p.advancePairs()
	}
}

// ClearLists ends a run, because a chain through freed records may not end.
func (p *Pipeline) ClearLists() {
	p.pairSlots, p.pairs, p.treeNodes = p.pairSlots[:0], p.pairs[:0], p.treeNodes[:0]
	p.newPairs, p.idSlots, p.obligations, p.subtrees = p.newPairs[:0], p.idSlots[:0], p.obligations[:0], p.subtrees[:0]
}

// prefetchNode loads the links of an obligation, which may be compact.None.
func (p *Pipeline) prefetchNode(partition *Partition, index int32) {
	if index != compact.None {
		compact.Prefetch(p.Prefetcher, partition.obligations.records.Get(index))
		partition.obligations.records.PrefetchUndoState(p.Prefetcher, index)
	}
}

// startObligation loads all of an obligation, which may be compact.None, and its text in the next step.
func (p *Pipeline) startObligation(partition *Partition, index int32) {
	if index != compact.None {
		compact.PrefetchBounds(p.Prefetcher, partition.obligations.records.Get(index))
		partition.obligations.records.PrefetchUndoState(p.Prefetcher, index)
		p.obligations = append(p.obligations, debtItem{partition, uint64(index)})
	}
}

// isMostlyPaid reports whether a pair leg of amount leaves so few nettable obligations of owner that all are worth loading.
func isMostlyPaid(owner *Pair, amount int64) bool {
	const smallTreeCount = 3
	return owner.windowEnd == compact.None && (owner.windowCount <= smallTreeCount || amount >= owner.GetNettableAmount()/2)
}

// startSubtree is startObligation for every obligation of a tree, one level in each step.
func (p *Pipeline) startSubtree(partition *Partition, root int32) {
	if root != compact.None {
		compact.PrefetchBounds(p.Prefetcher, partition.obligations.records.Get(root))
		partition.obligations.records.PrefetchUndoState(p.Prefetcher, root)
		p.subtrees = append(p.subtrees, debtItem{partition, uint64(root)})
	}
}

func (p *Pipeline) advanceSubtrees() {
	count := len(p.subtrees)
	for _, item := range p.subtrees {
		t := &item.debts.obligations
		node := t.records.Get(int32(item.value))
		compact.PrefetchEnds(p.Prefetcher, t.texts.Get(node.text))
		// The links of a freed record are zero, and those of a tree that has changed meanwhile may form a cycle.
		if node.sequence != 0 && len(p.subtrees) < maxSubtreeCount {
			p.startSubtree(item.debts, node.children[childOlder])
			p.startSubtree(item.debts, node.children[childNewer])
		}
	}
	p.subtrees = p.subtrees[:copy(p.subtrees, p.subtrees[count:])]
}

func (d *Partition) prefetchPair(prefetcher *compact.Prefetcher, index int32) {
	if index != compact.None {
		compact.Prefetch(prefetcher, d.pairs.records.Get(index))
	}
}

// startParties begins the chain from two accounts to one end of their pair's nettable tree.
func (p *Pipeline) startParties(partition *Partition, parties [SideCount]int32, side int32, amount int64) {
	partition.pairs.index.Prefetch(p.Prefetcher, HashPair(parties))
	added := addDescent(&p.pairSlots, partition, compact.None, side)
	added.parties, added.amount = parties, amount
}

func (p *Pipeline) startPair(partition *Partition, index, side int32, amount int64) {
	partition.prefetchPair(p.Prefetcher, index)
	addDescent(&p.pairs, partition, index, side).amount = amount
}

// StartNewDebt loads what a new obligation between two accounts is linked to.
func (p *Pipeline) StartNewDebt(partition *Partition, parties [SideCount]int32, id string, idHash uint64) {
	p.PrefetchString(id)
	partition.obligations.index.Prefetch(p.Prefetcher, CombineIDHash(parties[SideDebtor], idHash))
	compact.Prefetch(p.Prefetcher, partition.getDebtor(parties[SideDebtor]))
	p.startParties(partition, parties, childNewer, 0)
}

// startID begins the chain from the result of hashObligation to the obligation's text.
func (p *Pipeline) startID(partition *Partition, hash uint64) {
	partition.obligations.index.Prefetch(p.Prefetcher, hash)
	p.idSlots = append(p.idSlots, debtItem{partition, hash})
}

// StartLeg loads the debts that a new leg pays: those of named or, without any, the oldest of its pair.
func (p *Pipeline) StartLeg(partition *Partition, parties [SideCount]int32, named []NamedAllocation, amount int64) {
	side := int32(childOlder)
	for position := range named {
		p.startID(partition, CombineIDHash(parties[SideDebtor], named[position].IDHash))
		side = noDescent
	}
	p.startParties(partition, parties, side, amount)
}

// StartMove loads what MoveParts changes.
func (p *Pipeline) StartMove(partition *Partition, pairIndex int32, parts Parts) {
	p.startPair(partition, pairIndex, noDescent, 0)
	for index := range parts.ListParts() {
		p.startObligation(partition, index)
	}
}

func (p *Pipeline) startOperations(partition *Partition, batch *Batch, first, end int) {
	// The applying goroutine has added the operations, and a third one has prepared their writes.
	const groupSize = compact.PipelineGroupSize
	for index := end + groupSize; index < min(end+2*groupSize, len(batch.operations)); index++ {
		if write := batch.operations[index].write; write != nil {
			compact.PrefetchWhole(p.Prefetcher, write)
		}
	}
	for index := first; index < end; index++ {
		switch operation := &batch.operations[index]; {
		case operation.write != nil:
			p.StartNewDebt(partition, operation.write.Parties, operation.write.Post.ID, operation.write.IDHash)
		case operation.partsStart < operation.partsEnd:
			p.StartMove(partition, operation.pair, batch.parts[operation.partsStart:operation.partsEnd])
		default:
			p.startPair(partition, operation.pair, childOlder, int64(operation.value))
		}
	}
}

func (p *Pipeline) advancePairs() {
	for index := range p.pairs {
		descent := &p.pairs[index]
		partition, owner := descent.debts, descent.debts.pairs.records.Get(descent.index)
		if descent.side != childNewer {
			p.prefetchNode(partition, owner.otherRoot)
		}
		if descent.side != noDescent && owner.nettableRoot != compact.None {
			if owner.windowEnd != compact.None {
				compact.PrefetchBounds(p.Prefetcher, partition.obligations.records.Get(owner.windowEnd))
			}
			if descent.side == childOlder && isMostlyPaid(owner, descent.amount) {
				p.startSubtree(partition, owner.nettableRoot)
			} else {
				p.prefetchNode(partition, owner.nettableRoot)
				addDescent(&p.treeNodes, partition, owner.nettableRoot, descent.side).parent = compact.None
			}
		}
	}
	p.pairs = p.pairs[:0]
	for index := range p.newPairs {
		// A new pair is linked to the first of each list.
		descent := &p.newPairs[index]
		for side, number := range descent.parties {
			descent.debts.prefetchPair(p.Prefetcher, descent.debts.getPairList(number, side).getFirst())
		}
	}
	p.newPairs = p.newPairs[:0]
	for index := range p.pairSlots {
		descent := &p.pairSlots[index]
		partition := descent.debts
		if found := partition.pairs.index.FindFirst(HashPair(descent.parties)); found != compact.None {
			p.startPair(partition, found, descent.side, descent.amount)
		} else if descent.side == childNewer {
			compact.Prefetch(p.Prefetcher, partition.getPairList(descent.parties[SideCreditor], SideCreditor))
			addDescent(&p.newPairs, partition, compact.None, noDescent).parties = descent.parties
		}
	}
	p.pairSlots = p.pairSlots[:0]
}

func (p *Pipeline) advanceTreeNodes() {
	descents := p.treeNodes
	p.treeNodes = descents[:0]
	for index := range descents {
		partition, side := descents[index].debts, descents[index].side
		node := partition.obligations.records.Get(descents[index].index)
		if child := node.children[side]; child != compact.None {
			p.prefetchNode(partition, child)
			parent := descents[index].index
			addDescent(&p.treeNodes, partition, child, side).parent = parent
		} else if side == childOlder {
			p.startObligation(partition, descents[index].index)
			// The next oldest is often paid too.
			if next := node.children[childNewer]; next != compact.None {
				p.startObligation(partition, next)
			} else {
				p.startObligation(partition, descents[index].parent)
			}
		}
	}
}

// prefetchFreeSlots loads the slots that a later post of the partition takes, if its ID has idLength bytes too.
func (d *Partition) prefetchFreeSlots(idLength int) {
	d.obligations.records.PrefetchReused(d.prefetcher, compact.PipelineGroupSize)
	d.obligations.texts.PrefetchReused(d.prefetcher, idOffset+idLength, compact.PipelineGroupSize)
	d.pairs.records.PrefetchReused(d.prefetcher, 2)
	if order := &d.obligations.order; order.GetLength()%compact.PipelineGroupSize == 0 {
		order.PrefetchTail(d.prefetcher, 2*compact.PipelineGroupSize)
	}
}

// prefetchRemoval loads what removeClosedObligations will change for an obligation of owner.
func (d *Partition) prefetchRemoval(hash uint64, owner *Pair) {
	d.obligations.index.Prefetch(d.prefetcher, hash)
	compact.Prefetch(d.prefetcher, d.getDebtor(owner.accounts[SideDebtor]))
	if d.probing.isActive {
		d.probing.seen.Prefetch(d.prefetcher, buildIDKey(hash))
	}
	if owner.IsEmpty() {
		d.pairs.index.Prefetch(d.prefetcher, HashPair(owner.accounts))
		for side := range owner.links {
			d.prefetchPair(d.prefetcher, owner.links[side].previous)
			d.prefetchPair(d.prefetcher, owner.links[side].next)
		}
	}
}
