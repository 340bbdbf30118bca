package workload

import (
	"iter"
	"strconv"

	"github.com/cervane/cervane/internal/operator/dayfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// CyclePool is a fixed set of planted chains for clients that submit cycles
// themselves. Each chain is posted once and paid in equal instalments, one for
// each submission, so that a long run needs no more open obligations than a short one.
type CyclePool struct {
	generator       *Generator
	chains          [][]debt
	instalmentCount int
	// encodedChains has each chain's submission without its ID.
	encodedChains [][]byte
}

// NewCyclePool draws chainCount chains that together allow at least cycleCount submissions.
func (g *Generator) NewCyclePool(chainCount, cycleCount int) *CyclePool {
	pool := &CyclePool{generator: g, instalmentCount: (cycleCount + chainCount - 1) / chainCount}
	draws := g.newSampler(streamChains)
	for range chainCount {
		chain := draws.drawChain(nil)
		for index := range chain {
			chain[index].amount = chain[0].amount
		}
		pool.chains = append(pool.chains, chain)
	}
	for chainIndex := range pool.chains {
		submission := pool.CreateSubmission(chainIndex, 0)
		submission.SubmissionId = ""
		pool.encodedChains = append(pool.encodedChains, pb.Encode(submission))
	}
	return pool
}

func formatPoolID(chainIndex, hopIndex int) string {
	return "c" + strconv.Itoa(chainIndex) + "h" + strconv.Itoa(hopIndex)
}

// GenerateBacklog returns the postings that must precede the submissions.
func (p *CyclePool) GenerateBacklog() iter.Seq[dayfile.Event] {
	return func(yield func(dayfile.Event) bool) {
		for chainIndex, chain := range p.chains {
			for hopIndex, hop := range chain {
				hop.amount *= int64(p.instalmentCount)
				if !yield(p.generator.createPost(formatPoolID(chainIndex, hopIndex), hop, 0)) {
					return
				}
			}
		}
	}
}

// GenerateAccounts returns the opening balances: Liquidity times each account's debts.
func (p *CyclePool) GenerateAccounts() iter.Seq[dayfile.Account] {
	return func(yield func(dayfile.Account) bool) {
		debts := p.generator.newDebtTable()
		for _, chain := range p.chains {
			for _, hop := range chain {
				hop.amount *= int64(p.instalmentCount)
				debts.addDebt(hop)
			}
		}
		debts.visitAccounts(yield)
	}
}

// GetNames returns the name of every participant.
func (p *CyclePool) GetNames() []string { return p.generator.GetNames() }

// GetCycleCount returns the number of submissions that pay the pool's debts in full.
func (p *CyclePool) GetCycleCount() int {
	return len(p.chains) * p.instalmentCount
}

// CreateSubmission returns submission number sequence, from 0. ParseScheduledMS recovers atMS from its ID.
func (p *CyclePool) CreateSubmission(sequence int, atMS int64) *pb.CycleSubmission {
	chainIndex := sequence % len(p.chains)
	chain := p.chains[chainIndex]
	submission := &pb.CycleSubmission{
		SubmissionId: formatID(atMS, sequence), Amount: chain[0].amount, Legs: make([]*pb.Leg, len(chain)),
	}
	for hopIndex, hop := range chain {
		submission.Legs[hopIndex] = &pb.Leg{
			Ledger: hop.ledger, Payer: p.generator.names[hop.debtor], Payee: p.generator.names[hop.creditor],
			Allocations: []*pb.Allocation{{ObligationId: formatPoolID(chainIndex, hopIndex), Amount: hop.amount}},
		}
	}
	return submission
}

// FillSubmission gives reused the encoding of CreateSubmission's result. Only its ID is readable.
func (p *CyclePool) FillSubmission(reused *pb.CycleSubmission, sequence int, atMS int64) {
	reused.SubmissionId = formatID(atMS, sequence)
	reused.ProtoReflect().SetUnknown(p.encodedChains[sequence%len(p.chains)])
}

// ScheduleSubmissions returns the at_ms of each submission of an open-loop run:
// a Poisson process at Rate, for Duration or until the pool is paid.
func (p *CyclePool) ScheduleSubmissions() iter.Seq[int64] {
	return func(yield func(int64) bool) {
		draws := p.generator.newSampler(streamChanges)
		var submissions arrivals
		remainingCount := p.GetCycleCount()
		for nowMS := range draws.Duration.Milliseconds() {
			if draws.advanceTime(nowMS) {
				submissions.setRate(draws.Rate, nowMS, draws.random)
			}
			for ; submissions.nextMS < float64(nowMS+1); submissions.advance(draws.random) {
				remainingCount--
				if remainingCount < 0 || !yield(nowMS) {
					return
				}
			}
		}
	}
}
