package advice

import (
	"math"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/netting/graph"
)

func TestRoundingKeepsTwoSignificantDigits(t *testing.T) {
	for amount, expected := range map[int64][2]int64{
		0: {0, 0}, 99: {99, 99}, 100: {100, 100}, 101: {100, 110}, 991: {990, 1_000}, 12_345: {12_000, 13_000},
		maxSum - 1: {maxSum / 40 * 39, maxSum},
	} {
		if actual := [2]int64{RoundDown(amount), RoundUp(amount)}; actual != expected {
			t.Errorf("amount=%d is rounded to %d, expected %d", amount, actual, expected)
		}
	}
}

// newHubBook has participant 0 owe amount to each other one on ledger 0, and be owed it by each on ledger 1.
func newHubBook(spokeCount int, amount int64) (*Book, *Request) {
	problem := graph.Problem{ParticipantCount: 1 + spokeCount, LedgerCount: 2, Cash: make([]int64, 2+2*spokeCount)}
	problem.Edges = make([]graph.Edge, 2*spokeCount)
	for index := range spokeCount {
		spoke := graph.Account{Participant: int32(1 + index), Ledger: 1}
		problem.Edges[index] = graph.Edge{Capacity: amount, Creditor: spoke.Participant}
		problem.Edges[spokeCount+index] = graph.Edge{Capacity: amount, Debtor: spoke.Participant, Ledger: 1}
		problem.Cash[problem.GetAccountIndex(spoke)] = amount
	}
	request := &Request{Funds: make([]int64, 2), EscrowCaps: make([]int64, 2), CycleLedgers: []graph.LedgerSet{3, 3}}
	return NewBook(&Snapshot{Problem: problem, IsRounded: make([]bool, len(problem.Cash))}), request
}

func TestAdviceForAHubIsCompleteAndLeavesTheBookUnchanged(t *testing.T) {
	testCases := []struct {
		spokeCount       int
		amount, expected int64
	}{
		{spokeCount: 3, amount: 100, expected: 300},
		{spokeCount: 10_000, amount: 100, expected: 1_000_000},
		{spokeCount: 1, amount: math.MaxInt64, expected: maxSum},
	}
	for _, testCase := range testCases {
		book, request := newHubBook(testCase.spokeCount, testCase.amount)
		expected := []Option{{Deposit: testCase.expected, Cleared: testCase.expected, Estimated: testCase.expected}}
		for range 2 {
			if actual := book.ComputeAdvice(request); actual.IsTruncated || !slices.Equal(actual.Options, expected) {
				t.Errorf("ComputeAdvice = %+v with %+v, expected %+v", actual, testCase, expected)
			}
		}
	}
}

// Every cycle passes a dealer, and both it and the hub have many debts that lie on no cycle.
func TestQuoteForAHubBehindADealerIsComplete(t *testing.T) {
	const hub, dealer, broker, firstSpoke, spokeCount, amount = 0, 1, 2, 3, 5_000, 100
	const participantCount = firstSpoke + 3*spokeCount
	problem := graph.Problem{ParticipantCount: participantCount, LedgerCount: 1}
	problem.Cash = slices.Repeat([]int64{spokeCount * amount}, participantCount)
	addDebt := func(debtor, creditor int32, capacity int64) {
		problem.Edges = append(problem.Edges, graph.Edge{Capacity: capacity, Debtor: debtor, Creditor: creditor})
	}
	for spoke := int32(firstSpoke); spoke < firstSpoke+spokeCount; spoke++ {
		addDebt(hub, spoke, amount)
		addDebt(spoke, dealer, amount)
		addDebt(dealer, spoke+spokeCount, amount)
		addDebt(spoke+2*spokeCount, hub, amount)
	}
	addDebt(dealer, broker, spokeCount*amount)
	addDebt(broker, hub, spokeCount*amount)
	slices.SortStableFunc(problem.Edges, func(left, right graph.Edge) int { return int(left.Debtor - right.Debtor) })
	request := &Request{Funds: make([]int64, 1), EscrowCaps: make([]int64, 1), CycleLedgers: []graph.LedgerSet{1}}
	actual := NewBook(&Snapshot{Problem: problem, IsRounded: make([]bool, participantCount)}).ComputeAdvice(request)
	if actual.IsTruncated || len(actual.Options) == 0 || actual.Options[0].Estimated != spokeCount*amount {
		t.Errorf("ComputeAdvice = %+v, expected a complete answer with estimated=%d", actual, spokeCount*amount)
	}
}
