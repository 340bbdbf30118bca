package ledger

import (
	"slices"
	"strings"
	"sync"

	"github.com/cervane/cervane/internal/base/compact"
)

// maxCachedCounterparties bounds a counterpartyCache to 24 MB, or to one longer list.
const maxCachedCounterparties = 2_000_000

// counterparty is an account that has open obligations with the one being read.
type counterparty struct {
	number int32
	// pairs is indexed by the side of the account being read. An absent pair is compact.None.
	pairs [sideCount]int32
}

// sortCounterparties returns the account's counterparties in order of name.
func (r *partyReader) sortCounterparties() []counterparty {
	type namedPair struct {
		name          string
		number, index int32
		side          int
	}
	var pairs []namedPair
	for _, partition := range r.partitions {
		for side, index := range partition.firstPairs {
			for index != compact.None {
				source := partition.pairs.Get(index)
				number := source.accounts[1-side]
				pairs = append(pairs, namedPair{r.accounts.getName(number), number, index, side})
				index = source.links[side].next
			}
		}
	}
	slices.SortFunc(pairs, func(left, right namedPair) int { return strings.Compare(left.name, right.name) })
	sorted := make([]counterparty, 0, len(pairs))
	for _, source := range pairs {
		if len(sorted) == 0 || sorted[len(sorted)-1].number != source.number {
			sorted = append(sorted, counterparty{
				number: source.number, pairs: [sideCount]int32{compact.None, compact.None},
			})
		}
		sorted[len(sorted)-1].pairs[source.side] = source.index
	}
	return sorted
}

// counterpartyCache keeps results of sortCounterparties for the later pages of a list. It is no part
// of the replicated state: a page that finds nothing here sorts again. It is safe for concurrent use.
type counterpartyCache struct {
	mutex sync.Mutex
	// lists is keyed by account number, and emptied when full.
	lists      map[int32]counterpartyList
	totalCount int
}

type counterpartyList struct {
	// cursor is that of the state from which sorted was read.
	cursor uint64
	sorted []counterparty
}

// findList returns nil unless the list of number was read at minCursor or later. Such a
// list has every counterparty that has had an open obligation from minCursor until now.
func (c *counterpartyCache) findList(number int32, minCursor uint64) []counterparty {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if list := c.lists[number]; list.cursor >= minCursor {
		return list.sorted
	}
	return nil
}

func (c *counterpartyCache) storeList(number int32, cursor uint64, sorted []counterparty) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.lists[number]
	if previous.cursor > cursor {
		return
	}
	c.totalCount += len(sorted) - len(previous.sorted)
	if c.lists == nil || c.totalCount > maxCachedCounterparties {
		c.lists, c.totalCount = map[int32]counterpartyList{}, len(sorted)
	}
	c.lists[number] = counterpartyList{cursor: cursor, sorted: sorted}
}
