package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/api/apierror"
)

// checkEarlyReferences resolves the early references before the plan adds any name.
func (p *writePlan) checkEarlyReferences(ctx context.Context) additionOrder {
	order := p.findEarlyReferences()
	lookups := make([]memberReference, len(order.earlyReferences))
	for index, early := range order.earlyReferences {
		lookups[index], early.write.references[early.index] = early.reference, memberReference{}
	}
	checkMember := p.gateway.members.resolveMembers(ctx, lookups)
	for _, early := range order.earlyReferences {
		early.write.earlyErrors[early.index] = checkMember(early.reference)
	}
	return order
}

// earlyReference is write.references[index], whose name, or a look-alike of it, a later write may register.
type earlyReference struct {
	write     *deferredWrite
	index     int
	reference memberReference
	// additionCount is the number of additions that precede the reference.
	additionCount int
}

// additionOrder is the serial order of a batch's additions and early references.
type additionOrder struct {
	earlyReferences []earlyReference
	// additionIndexes has the index of each uncached name among those that the batch may register.
	additionIndexes map[string]int
}

// explainLookalikes runs after the additions. It replaces the NOT_FOUND of each early reference to a look-alike of a
// member that an earlier write has added.
func (o additionOrder) explainLookalikes(ctx context.Context, members *memberDirectory) {
	referencesByName := map[string][]earlyReference{}
	for _, early := range o.earlyReferences {
		if early.additionCount > 0 && early.write.earlyErrors[early.index].GetCode() == apierror.NotFound {
			referencesByName[early.reference.name] = append(referencesByName[early.reference.name], early)
		}
	}
	if len(referencesByName) == 0 {
		return
	}
	// After a failure NOT_FOUND stands, because a retry would be accepted for a name that a later write has added.
	matches, _ := members.matchNames(ctx, slices.Collect(maps.Keys(referencesByName)), nil)
	for name, match := range matches {
		additionIndex, isAdded := o.additionIndexes[match.member]
		for _, early := range referencesByName[name] {
			if isAdded && additionIndex < early.additionCount {
				early.write.earlyErrors[early.index] = members.explainNonMember(early.reference, match)
			}
		}
	}
}

// findEarlyReferences serializes the deferred writes in each ledger's order. A batch has no order between ledgers, so
// a write waits for another ledger's addition of its names. If every ledger waits, the write with the lowest index is next.
func (p *writePlan) findEarlyReferences() additionOrder {
	order := additionOrder{additionIndexes: map[string]int{}}
	members, isPending := p.gateway.members, map[string]bool{}
	queues := make([][]*deferredWrite, len(p.parts))
	for index := range p.deferred {
		write := &p.deferred[index]
		queues[write.ledger-1] = append(queues[write.ledger-1], write)
		for _, reference := range write.references {
			if members.mayRegister(reference) && !members.cache.hasNames(reference.name) {
				isPending[reference.name] = true
			}
		}
	}
	isEarly := func(reference memberReference) bool {
		return isPending[reference.name] && !members.mayRegister(reference)
	}
	isReady := func(queue []*deferredWrite) bool { return !slices.ContainsFunc(queue[0].references[:], isEarly) }
	for range p.deferred {
		queues = slices.DeleteFunc(queues, func(queue []*deferredWrite) bool { return len(queue) == 0 })
		slices.SortFunc(queues, func(left, right []*deferredWrite) int { return cmp.Compare(left[0].index, right[0].index) })
		queueIndex := max(slices.IndexFunc(queues, isReady), 0)
		write := queues[queueIndex][0]
		queues[queueIndex] = queues[queueIndex][1:]
		for index, reference := range write.references {
			_, isAdded := order.additionIndexes[reference.name]
			switch additionCount := len(order.additionIndexes); {
			case isAdded || len(isPending) == 0:
			case members.mayRegister(reference):
				if isPending[reference.name] {
					order.additionIndexes[reference.name] = additionCount
					delete(isPending, reference.name)
				}
			case isPending[reference.name] || !members.cache.hasNames(reference.name):
				order.earlyReferences = append(order.earlyReferences, earlyReference{write, index, reference, additionCount})
			}
		}
	}
	return order
}
