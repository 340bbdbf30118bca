package writes

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/gateway/members"
)

// checkEarlyReferences resolves the early references before the plan adds any name.
func (p *writePlan) checkEarlyReferences(ctx context.Context) additionOrder {
	order := p.findEarlyReferences()
	lookups := make([]members.Reference, len(order.earlyReferences))
	for index, early := range order.earlyReferences {
		lookups[index], early.write.references[early.index] = early.reference, members.Reference{}
	}
	checkMember := p.service.members.ResolveMembers(ctx, lookups)
	for _, early := range order.earlyReferences {
		early.write.earlyErrors[early.index] = checkMember(early.reference)
		early.write.earlyNames[early.index] = early.reference.Name
	}
	return order
}

// earlyReference is write.references[index], whose name, or a look-alike of it, a later write may register.
type earlyReference struct {
	write     *deferredWrite
	index     int
	reference members.Reference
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
func (o additionOrder) explainLookalikes(ctx context.Context, directory *members.Directory) {
	referencesByName := map[string][]earlyReference{}
	for _, early := range o.earlyReferences {
		if early.additionCount > 0 && early.write.earlyErrors[early.index].GetCode() == apierror.NotFound {
			referencesByName[early.reference.Name] = append(referencesByName[early.reference.Name], early)
		}
	}
	if len(referencesByName) == 0 {
		return
	}
	// After a failure NOT_FOUND stands, because a retry would be accepted for a name that a later write has added.
	matches, _ := directory.MatchNames(ctx, slices.Collect(maps.Keys(referencesByName)), nil)
	for name, match := range matches {
		additionIndex, isAdded := o.additionIndexes[match.Member]
		for _, early := range referencesByName[name] {
			if isAdded && additionIndex < early.additionCount {
				early.write.earlyErrors[early.index] = directory.ExplainNonMember(early.reference, match)
			}
		}
	}
}

// findEarlyReferences serializes the deferred writes in each ledger's order. A batch has no order between ledgers, so
// a write waits for another ledger's addition of its names. If every ledger waits, the write with the lowest index is next.
func (p *writePlan) findEarlyReferences() additionOrder {
	order := additionOrder{additionIndexes: map[string]int{}}
	directory, isPending := p.service.members, map[string]bool{}
	queues := make([][]*deferredWrite, len(p.parts))
	for index := range p.deferred {
		write := &p.deferred[index]
		queues[write.ledger-1] = append(queues[write.ledger-1], write)
		for _, reference := range write.references {
			if directory.MayRegister(reference) && !directory.Cache.HasNames(reference.Name) {
				isPending[reference.Name] = true
			}
		}
	}
	isEarly := func(reference members.Reference) bool {
		return isPending[reference.Name] && !directory.MayRegister(reference)
	}
	isReady := func(queue []*deferredWrite) bool { return !slices.ContainsFunc(queue[0].references[:], isEarly) }
	for range p.deferred {
		queues = slices.DeleteFunc(queues, func(queue []*deferredWrite) bool { return len(queue) == 0 })
		slices.SortFunc(queues, func(left, right []*deferredWrite) int { return cmp.Compare(left[0].index, right[0].index) })
		queueIndex := max(slices.IndexFunc(queues, isReady), 0)
		write := queues[queueIndex][0]
		queues[queueIndex] = queues[queueIndex][1:]
		for index, reference := range write.references {
			_, isAdded := order.additionIndexes[reference.Name]
			switch additionCount := len(order.additionIndexes); {
			case isAdded || len(isPending) == 0:
			case directory.MayRegister(reference):
				if isPending[reference.Name] {
					order.additionIndexes[reference.Name] = additionCount
					delete(isPending, reference.Name)
				}
			case isPending[reference.Name] || !directory.Cache.HasNames(reference.Name):
				order.earlyReferences = append(order.earlyReferences, earlyReference{write, index, reference, additionCount})
			}
		}
	}
	return order
}
