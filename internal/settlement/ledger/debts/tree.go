package debts

import (
	"github.com/cervane/cervane/internal/base/compact"
)

// A pair's obligations form treaps, ordered by getPairRank. Here "older" means a lower rank. A list would be cheaper
// to append to, but a refund or a released hold inserts at any position. The
// priorities differ between processes; nothing depends on a tree's shape.

// The indexes of obligation.children.
const (
	childOlder = iota
	childNewer
)

func (o *Obligation) getPriority() uint64 { return compact.HashPair(o.sequence, 0) }

// getChildLink returns the link to the subtree that would hold rank.
func (o *Obligation) getChildLink(rank uint64) *int32 {
	if rank < o.getPairRank() {
		return &o.children[childOlder]
	}
	return &o.children[childNewer]
}

func (t *obligationTable) insertIntoTree(link *int32, index int32) {
	added := t.records.Modify(index)
	for priority := added.getPriority(); *link != compact.None; {
		parent := t.records.Modify(*link)
		if parent.getPriority() < priority {
			break
		}
		link = parent.getChildLink(added.getPairRank())
	}
	// Split the displaced subtree into the older and the newer obligations.
	rest, ends := *link, [2]*int32{&added.children[childOlder], &added.children[childNewer]}
	*link = index
	for rest != compact.None {
		node, side := t.records.Modify(rest), childOlder
		if node.getPairRank() > added.getPairRank() {
			side = childNewer
		}
		*ends[side], ends[side] = rest, &node.children[1-side]
		rest = *ends[side]
	}
	*ends[childOlder], *ends[childNewer] = compact.None, compact.None
}

func (t *obligationTable) removeFromTree(link *int32, index int32) {
	rank, subtrees := t.records.Get(index).getPairRank(), t.records.Get(index).children
	for *link != index {
		link = t.records.Modify(*link).getChildLink(rank)
	}
	// Merge the two subtrees.
	for subtrees[childOlder] != compact.None && subtrees[childNewer] != compact.None {
		side := childOlder
		if t.records.Get(subtrees[childOlder]).getPriority() < t.records.Get(subtrees[childNewer]).getPriority() {
			side = childNewer
		}
		*link = subtrees[side]
		link = &t.records.Modify(subtrees[side]).children[1-side]
		subtrees[side] = *link
	}
	*link = max(subtrees[childOlder], subtrees[childNewer])
}

// visitTree calls visit with the index of each obligation in the tree at root, the oldest first.
func (t *obligationTable) visitTree(root int32, visit func(index int32)) {
	for ; root != compact.None; root = t.records.Get(root).children[childNewer] {
		t.visitTree(t.records.Get(root).children[childOlder], visit)
		visit(root)
	}
}

// findNext returns the oldest obligation in the tree at root that is newer than
// the one at index, or compact.None. With index = compact.None it returns the oldest.
func (t *obligationTable) findNext(root, index int32) int32 {
	return t.findNeighbor(root, index, childNewer)
}

// findPrevious is findNext in the other direction.
func (t *obligationTable) findPrevious(root, index int32) int32 {
	return t.findNeighbor(root, index, childOlder)
}

func (t *obligationTable) findNeighbor(root, index int32, side int) int32 {
	found := compact.None
	for root != compact.None {
		node := t.records.Get(root)
		if index == compact.None ||
			root != index && (node.getPairRank() > t.records.Get(index).getPairRank()) == (side == childNewer) {
			found, root = root, node.children[1-side]
		} else {
			root = node.children[side]
		}
	}
	return found
}
