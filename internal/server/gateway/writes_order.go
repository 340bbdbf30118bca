package gateway

import (
	"cmp"
	"context"
	"slices"
)

// checkEarlyReferences resolves the references that precede the addition of their name, before the plan adds any.
func (p *writePlan) checkEarlyReferences(ctx context.Context) {
	earlyReferences := p.findEarlyReferences()
	lookups := make([]memberReference, len(earlyReferences))
	for index, early := range earlyReferences {
		lookups[index], *early.reference = *early.reference, memberReference{}
	}
	checkMember := p.gateway.members.resolveMembers(ctx, lookups)
	for index, early := range earlyReferences {
		early.write.rejection = getFirstError(early.write.rejection, checkMember(lookups[index]))
	}
}

// earlyReference is an element of write.references whose name only a later write may register.
type earlyReference struct {
	write     *deferredWrite
	reference *memberReference
}

// findEarlyReferences serializes the deferred writes in each ledger's order. A batch has no order between ledgers, so
// a write waits for another ledger's addition of its names. If every ledger waits, the write with the lowest index is next.
func (p *writePlan) findEarlyReferences() (earlyReferences []earlyReference) {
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
			if isEarly(reference) {
				earlyReferences = append(earlyReferences, earlyReference{write, &write.references[index]})
			} else {
				delete(isPending, reference.name)
			}
		}
	}
	return earlyReferences
}
