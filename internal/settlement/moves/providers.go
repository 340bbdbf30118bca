package moves

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// providerPool has the providers by ledger and name, with what they have left.
type providerPool map[uint32]map[string]*pb.Provider

// newProviderPool leaves a provider that also moves automatically the cash for its own debts and transfers.
func newProviderPool(book Book, transfers []*transfer) providerPool {
	pool, spareAmounts := providerPool{}, map[*pb.Provider]int64{}
	for ledger, liquidity := range book {
		pool[ledger] = map[string]*pb.Provider{}
		for _, provider := range liquidity.Providers {
			pool[ledger][provider.Participant] = proto.CloneOf(provider)
		}
		for _, position := range liquidity.Positions {
			if provider := pool[ledger][position.Participant]; provider != nil {
				spareAmounts[provider] = max(position.Funds-position.Payable, 0)
			}
		}
	}
	for _, own := range transfers {
		if provider := pool[own.from][own.participant]; provider != nil {
			spareAmounts[provider] -= own.amount
		}
	}
	for provider, spareAmount := range spareAmounts {
		provider.Available = min(provider.Available, spareAmount)
	}
	return pool
}

// findProvider returns the provider outside ring that has the most to pay on the ledger to, and accepts cash on the
// ledger from, or nil.
func (p providerPool) findProvider(from, to uint32, ring []*transfer) (best *pb.Provider) {
	for name, candidate := range p[to] {
		if candidate.Available > 0 && p[from][name] != nil && !hasParticipant(ring, name) &&
			cmp.Or(cmp.Compare(candidate.Available, best.GetAvailable()), cmp.Compare(best.GetParticipant(), name)) > 0 {
			best = candidate
		}
	}
	return best
}
