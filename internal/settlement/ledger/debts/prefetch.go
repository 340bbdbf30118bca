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
}

// treeDescent leads to the oldest or the newest nettable obligation of a pair.
type treeDescent struct {
	debts   *Partition
	parties [SideCount]int32
	index   int32
	// side is childOlder, childNewer or noDescent.
	side int32
}

type debtItem struct {
	debts *Partition
	value uint64
}

func addDescent(list *[]treeDescent, partition *Partition, index, side int32) *treeDescent {
	added := compact.ExtendList(list)
	added.debts, added.index, added.side = partition, index, side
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
	for _, item := range p.idSlots {
		p.startObligation(item.debts, item.debts.obligations.index.FindFirst(item.value))
	}
	p.idSlots = p.idSlots[:0]
	if len(p.treeNodes)+len(p.pairs)+len(p.pairSlots) > 0 {
		p.advanceTreeNodes()
		p.advancePairs()
	}
}

// ClearLists ends a run, because a chain through freed records may not end.
func (p *Pipeline) ClearLists() {
	p.pairSlots, p.pairs, p.treeNodes = p.pairSlots[:0], p.pairs[:0], p.treeNodes[:0]
	p.idSlots, p.obligations = p.idSlots[:0], p.obligations[:0]
}

// prefetchNode loads the links of an obligation, which may be compact.None.
func (p *Pipeline) prefetchNode(partition *Partition, index int32) {
	if index != compact.None {
		compact.Prefetch(p.Prefetcher, partition.obligations.records.Get(index))
	}
}

// startObligation loads all of an obligation, which may be compact.None, and its text in the next step.
func (p *Pipeline) startObligation(partition *Partition, index int32) {
	if index != compact.None {
		compact.PrefetchBounds(p.Prefetcher, partition.obligations.records.Get(index))
		p.obligations = append(p.obligations, debtItem{partition, uint64(index)})
	}
}

func (d *Partition) prefetchPair(prefetcher *compact.Prefetcher, index int32) {
	if index != compact.None {
		compact.Prefetch(prefetcher, d.pairs.records.Get(index))
	}
}

// startParties begins the chain from two accounts to one end of their pair's nettable tree.
func (p *Pipeline) startParties(partition *Partition, parties [SideCount]int32, side int32) {
	partition.pairs.index.Prefetch(p.Prefetcher, HashPair(parties))
	addDescent(&p.pairSlots, partition, compact.None, side).parties = parties
}

func (p *Pipeline) startPair(partition *Partition, index, side int32) {
	partition.prefetchPair(p.Prefetcher, index)
	addDescent(&p.pairs, partition, index, side)
}

// StartNewDebt loads what a new obligation between two accounts is linked to.
func (p *Pipeline) StartNewDebt(partition *Partition, parties [SideCount]int32, id string, idHash uint64) {
	p.PrefetchString(id)
	partition.obligations.index.Prefetch(p.Prefetcher, CombineIDHash(parties[SideDebtor], idHash))
	compact.Prefetch(p.Prefetcher, partition.getDebtor(parties[SideDebtor]))
	p.startParties(partition, parties, childNewer)
}

// startID begins the chain from the result of hashObligation to the obligation's text.
func (p *Pipeline) startID(partition *Partition, hash uint64) {
	partition.obligations.index.Prefetch(p.Prefetcher, hash)
	p.idSlots = append(p.idSlots, debtItem{partition, hash})
}

// StartLeg loads the debts that a new leg pays: those of named or, without any, the oldest of its pair.
func (p *Pipeline) StartLeg(partition *Partition, parties [SideCount]int32, named []NamedAllocation) {
	side := int32(childOlder)
	for position := range named {
		p.startID(partition, CombineIDHash(parties[SideDebtor], named[position].IDHash))
		side = noDescent
	}
	p.startParties(partition, parties, side)
}

// StartMove loads what MoveParts changes.
func (p *Pipeline) StartMove(partition *Partition, pairIndex int32, parts Parts) {
	p.startPair(partition, pairIndex, noDescent)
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
			p.startPair(partition, operation.pair, childOlder)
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
			p.prefetchNode(partition, owner.nettableRoot)
			addDescent(&p.treeNodes, partition, owner.nettableRoot, descent.side)
		}
	}
	p.pairs = p.pairs[:0]
	for index := range p.pairSlots {
		descent := &p.pairSlots[index]
		partition := descent.debts
		if found := partition.pairs.index.FindFirst(HashPair(descent.parties)); found != compact.None {
			p.startPair(partition, found, descent.side)
		} else if descent.side == childNewer {
			// A new pair is linked to the first of each list.
			for side, number := range descent.parties {
				partition.prefetchPair(p.Prefetcher, partition.getPairList(number, side).getFirst())
			}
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
			addDescent(&p.treeNodes, partition, child, side)
		} else if side == childOlder {
			p.startObligation(partition, descents[index].index)
			// Once the oldest is reserved, its newer child replaces it, and is often paid too.
			p.startObligation(partition, node.children[childNewer])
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
