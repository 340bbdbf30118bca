package finder

import (
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/netting/sweep"
)

// Job is a computation on a copy of the graph, which can take seconds. It
// shares no memory with its finder, so the driver may run it on another goroutine.
//
// A planning job cuts the maximum circulation into cycles. A cover only
// computes a set of pairs that every cycle passes through. A third kind prepares a sweep.
type Job struct {
	workerCount int
	// problems has one element for each currency of a planning job.
	problems []*graph.Problem

	// A cover has the pairs of participantCount participants.
	isCover          bool
	participantCount int
	pairs            []pairgraph.Pair

	// sweep is the one to prepare, with the other two.
	sweep     *sweep.Sweep
	setOff    bool
	hubDegree int32
}

// plannedCycle is one cycle of a plan. graph.PlannedCycle documents needsReceipts.
type plannedCycle struct {
	amount int64
	Route
	needsReceipts bool
}

// JobResult is a part of a job's result.
type JobResult struct {
	cycles []plannedCycle
	// The last part has the pairs that remain to be searched.
	isLast    bool
	unchecked []queuedSearch
}

// Run computes the job's result and passes it to emit in parts.
func (j *Job) Run(emit func(JobResult)) {
	last := JobResult{isLast: true}
	if j.isCover {
		problem := &graph.Problem{ParticipantCount: j.participantCount, Edges: make([]graph.Edge, len(j.pairs))}
		for index, pair := range j.pairs {
			problem.Edges[index] = graph.Edge{Capacity: 1, Debtor: pair.Debtor, Creditor: pair.Creditor}
		}
		last.addUnchecked(problem, graph.FindFeedbackEdges(problem))
	}
	if j.sweep != nil {
		j.sweep.Prepare(j.setOff, j.hubDegree)
	}
	for _, problem := range j.problems {
		last.addUnchecked(problem, graph.ComputePlan(problem, j.workerCount, func(cycles []graph.PlannedCycle) {
			part := JobResult{cycles: make([]plannedCycle, len(cycles))}
			for index, cycle := range cycles {
				part.cycles[index] = plannedCycle{amount: cycle.Amount, needsReceipts: cycle.NeedsReceipts}
				for _, edge := range cycle.GetEdges() {
					part.cycles[index].addHop(problem.Edges[edge].GetPayerAccount())
				}
			}
			emit(part)
		}))
	}
	emit(last)
}

func (r *JobResult) addUnchecked(problem *graph.Problem, edgeIndexes []int32) {
	for _, index := range edgeIndexes {
		edge := problem.Edges[index]
		pair := pairgraph.Pair{Debtor: edge.Debtor, Creditor: edge.Creditor}
		r.unchecked = append(r.unchecked, queuedSearch{search{debt{Pair: pair}}, edge.Capacity})
	}
}

// copyProblem returns the unblocked debts of the graph on ledgers, with the cash of their payers.
func (f *Finder) copyProblem(ledgers graph.LedgerSet) *graph.Problem {
	problem := &graph.Problem{
		ParticipantCount: f.graph.GetParticipantCount(), LedgerCount: len(f.ledgers), SetOff: f.config.SetOff,
		Edges: make([]graph.Edge, 0, f.debts.getCount()),
		Cash:  make([]int64, f.graph.GetParticipantCount()*len(f.ledgers)),
	}
	for debtor := range int32(problem.ParticipantCount) {
		start := len(problem.Edges)
		problem.Edges = f.appendDebts(problem.Edges, debtor, ledgers)
		for _, edge := range problem.Edges[start:] {
			problem.Cash[problem.GetAccountIndex(edge.GetPayerAccount())] = f.getCash(edge.GetPayerAccount())
		}
	}
	return problem
}

// appendDebts appends the unblocked debts of debtor that the graph has on ledgers.
func (f *Finder) appendDebts(edges []graph.Edge, debtor int32, ledgers graph.LedgerSet) []graph.Edge {
	start := len(edges)
	for creditor, pairLedgers := range f.graph.ListArcs(debtor, pairgraph.Forward) {
		for ledger := range (pairLedgers & ledgers &^ f.getBlocked(debtor) &^ f.getBlocked(creditor)).ListLedgers() {
			edges = append(edges, graph.Edge{Debtor: debtor, Creditor: creditor, Ledger: ledger})
			f.debts.prefetchAmount(&f.prefetcher, debt{pairgraph.Pair{Debtor: debtor, Creditor: creditor}, ledger})
		}
	}
	f.prefetcher.Flush()
	for index := start; index < len(edges); index++ {
		edge := &edges[index]
		edge.Capacity = f.getDebtAmount(debt{pairgraph.Pair{Debtor: debtor, Creditor: edge.Creditor}, edge.Ledger})
	}
	return edges
}
