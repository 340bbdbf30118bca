package outcome

import (
	"context"
	"sync"
)

// maxUnrecordedSettlements is the number of waiters that share one wait for the commit of their settlement records.
// A wait for each chunk of a check, which may have only maxRecordsPerQuery waiters, would exceed the answer bound.
const maxUnrecordedSettlements = 4 * maxIDsPerQuery

// unrecordedSettlements collects, from concurrent chunks, the waiters whose final answer awaits its records.
type unrecordedSettlements struct {
	mutex       sync.Mutex
	waiters     []*waiter
	derivations []*derivation
}

func (u *unrecordedSettlements) addWaiter(pending *waiter, derived *derivation) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.waiters, u.derivations = append(u.waiters, pending), append(u.derivations, derived)
}

// takeWaiters returns all waiters with their derivations, or none if there are fewer than minCount.
func (u *unrecordedSettlements) takeWaiters(minCount int) (waiters []*waiter, derivations []*derivation) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if len(u.waiters) >= minCount {
		waiters, derivations, u.waiters, u.derivations = u.waiters, u.derivations, nil, nil
	}
	return waiters, derivations
}

// answerSettlements records and answers the outcomes of unrecorded, if it has at least minCount.
func (t *Tracker) answerSettlements(
	ctx context.Context, round *ledgerRound, unrecorded *unrecordedSettlements, minCount int,
) {
	waiters, derivations := unrecorded.takeWaiters(minCount)
	if len(waiters) == 0 {
		return
	}
	answers := answerLog{}
	for _, derived := range derivations {
		// The time of an answer is stored by ID, so it is left to the content that the ID stands for.
		if !derived.binding.isConflict() && !derived.hasRival {
			answers.addAnswer(derived)
		}
	}
	writes := []func(){func() { t.recordOutcomes(ctx, round, derivations...) }, func() { t.recordAnswers(ctx, answers) }}
	t.environment.RunConcurrently(len(writes), len(writes), func(index int) { writes[index]() })
	for index, pending := range waiters {
		t.applyDerivation(pending, derivations[index])
	}
}
