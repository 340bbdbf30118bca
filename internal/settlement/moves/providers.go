package moves

import (
	"cmp"
	"container/heap"
)

// provider is an account with a provider limit.
type provider struct {
	name string
	// unused is pb.Provider.available, less the planned swaps.
	unused int64
	// spare is nil unless the account also moves automatically. It then keeps the cash for its own debts and transfers.
	spare *ledgerAmount
}

func (p *provider) getAvailable() int64 {
	if p.spare == nil {
		return p.unused
	}
	return min(p.unused, p.spare.getUnassigned())
}

// offer is a provider with an upper bound of its available amount.
type offer struct {
	*provider
	bound int64
}

// offerHeap implements heap.Interface, with the largest bound first.
type offerHeap []offer

func (h *offerHeap) Len() int             { return len(*h) }
func (h *offerHeap) Swap(left, right int) { (*h)[left], (*h)[right] = (*h)[right], (*h)[left] }
func (h *offerHeap) Push(item any)        { *h = append(*h, item.(offer)) }

func (h *offerHeap) Less(left, right int) bool {
	return cmp.Or(cmp.Compare((*h)[right].bound, (*h)[left].bound), cmp.Compare((*h)[left].name, (*h)[right].name)) < 0
}

func (h *offerHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// providerPool has the providers by ledger and name.
type providerPool struct {
	byLedger map[uint32]map[string]*provider
	// offers has a heap for each route that was searched. It is cleared whenever an available amount rises.
	offers map[route]*offerHeap
}

func newProviderPool(book Book, members []*memberNeeds) providerPool {
	pool := providerPool{map[uint32]map[string]*provider{}, map[route]*offerHeap{}}
	for ledger, liquidity := range book {
		pool.byLedger[ledger] = map[string]*provider{}
		for _, source := range liquidity.Providers {
			pool.byLedger[ledger][source.Participant] = &provider{name: source.Participant, unused: source.Available}
		}
	}
	for _, member := range members {
		for _, spare := range member.spare {
			if own := pool.byLedger[spare.ledger][member.name]; own != nil {
				own.spare = spare
			}
		}
	}
	return pool
}

func (p providerPool) getOffers(from, to uint32) *offerHeap {
	offers := p.offers[route{from, to}]
	if offers == nil {
		offers = &offerHeap{}
		for name, candidate := range p.byLedger[to] {
			if p.byLedger[from][name] != nil {
				*offers = append(*offers, offer{candidate, candidate.getAvailable()})
			}
		}
		heap.Init(offers)
		p.offers[route{from, to}] = offers
	}
	return offers
}

// findProvider returns the provider outside ring that has the most to pay on the ledger to, and accepts cash on the
// ledger from, or nil.
func (p providerPool) findProvider(from, to uint32, ring []*transfer) (best *provider) {
	offers := p.getOffers(from, to)
	var skipped []any
	for best == nil && offers.Len() > 0 && (*offers)[0].bound > 0 {
		switch first := &(*offers)[0]; {
		case first.bound != first.getAvailable():
			first.bound = first.getAvailable()
			heap.Fix(offers, 0)
		case hasParticipant(ring, first.name):
			skipped = append(skipped, heap.Pop(offers))
		default:
			best = first.provider
		}
	}
	for _, member := range skipped {
		heap.Push(offers, member)
	}
	return best
}
