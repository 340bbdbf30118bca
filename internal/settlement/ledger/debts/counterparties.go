package debts

import (
	"slices"
	"strings"
	"sync"

	"github.com/cervane/cervane/internal/base/compact"
)

// maxCachedCounterparties bounds a CounterpartyCache to 24 MB, or to one longer list.
const maxCachedCounterparties = 2_000_000

// Counterparty is an account that has open obligations with the one being read.
type Counterparty struct {
	Number int32
	// Pairs is indexed by the side of the account being read. An absent pair is compact.None.
	Pairs [SideCount]int32
}

// SortCounterparties returns the account's counterparties, and others, in order of name.
func (r *PartyReader) SortCounterparties(others []int32) []Counterparty {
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
				pairs = append(pairs, namedPair{r.accounts.GetName(number), number, index, side})
				index = source.links[side].next
			}
		}
	}
	for _, number := range others {
		pairs = append(pairs, namedPair{name: r.accounts.GetName(number), number: number, index: compact.None})
	}
	slices.SortFunc(pairs, func(left, right namedPair) int { return strings.Compare(left.name, right.name) })
	sorted := make([]Counterparty, 0, len(pairs))
	for _, source := range pairs {
		if len(sorted) == 0 || sorted[len(sorted)-1].Number != source.number {
			sorted = append(sorted, Counterparty{
				Number: source.number, Pairs: [SideCount]int32{compact.None, compact.None},
			})
		}
		if source.index != compact.None {
			sorted[len(sorted)-1].Pairs[source.side] = source.index
		}
	}
	return sorted
}

// CounterpartyCache keeps results of SortCounterparties for the later pages of a list. It is no part
// of the replicated state: a page that finds nothing here sorts again. It is safe for concurrent use.
type CounterpartyCache struct {
	mutex sync.Mutex
	// lists is keyed by account number, and emptied when full.
	lists      map[int32]counterpartyList
	totalCount int
}

type counterpartyList struct {
	// cursor is that of the state from which sorted was read.
	cursor uint64
	sorted []Counterparty
}

// FindList returns nil unless the list of number was read at minCursor or later. Such a
// list has every counterparty that has had an open obligation from minCursor until now.
func (c *CounterpartyCache) FindList(number int32, minCursor uint64) []Counterparty {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if list := c.lists[number]; list.cursor >= minCursor {
		return list.sorted
	}
	return nil
}

// StoreList keeps sorted, which was read at cursor, unless it has a later list.
func (c *CounterpartyCache) StoreList(number int32, cursor uint64, sorted []Counterparty) {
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
