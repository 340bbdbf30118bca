package finder

import (
	"math/bits"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/advice"
	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/netting/pairgraph"
	"github.com/cervane/cervane/internal/settlement/swap"
)

// copyStepCount is the number of participants and debts that one call of Copier.CopyPart reads.
const copyStepCount = 16_384

// Copier copies the graph for funding advice in parts, between which the finder may change.
type Copier struct {
	Snapshot advice.Snapshot
	// unreachableLedgers holds those that were not loaded or not reachable for some part.
	unreachableLedgers graph.LedgerSet
	finder             *Finder
	nextDebtor         int32
}

// NewCopier allocates a snapshot of the size that GetGraphSize has returned. It may be called on any goroutine.
func (f *Finder) NewCopier(participantCount, debtCount int) *Copier {
	ledgerCount := len(f.config.Ledgers)
	return &Copier{finder: f, Snapshot: advice.Snapshot{
		Problem: graph.Problem{
			ParticipantCount: participantCount, LedgerCount: ledgerCount, SetOff: f.config.SetOff,
			Edges: make([]graph.Edge, 0, debtCount+debtCount/8), Cash: make([]int64, participantCount*ledgerCount),
		},
		Dust: map[graph.Account]graph.DustRecord{}, EscrowCaps: map[graph.Account]int64{},
		IsRounded: make([]bool, participantCount*ledgerCount), SelfLocking: map[graph.Account]bool{},
		Probed: map[int32]bool{}, RestrictedFunds: map[graph.Account]int64{}, UsedLengths: map[graph.Edge]uint64{},
	}}
}

// GetGraphSize returns the arguments of NewCopier.
func (f *Finder) GetGraphSize() (participantCount, debtCount int) {
	return f.graph.GetParticipantCount(), f.debts.getCount()
}

// CopyPart copies the debts and funds of the next debtors, and reports whether the snapshot is complete.
func (c *Copier) CopyPart() (isComplete bool) {
	f, problem := c.finder, &c.Snapshot.Problem
	defer f.ignoreLockWindows()()
	for index := range f.ledgers {
		if ledger := &f.ledgers[index]; !ledger.isLoaded || !ledger.isReachable() {
			c.unreachableLedgers |= graph.Ledger(index).AsSet()
		}
	}
	c.Snapshot.HasExposure = len(f.participants.selfLocking) > 0
	isUnknown := func(edge graph.Edge) bool { return int(edge.Creditor) >= problem.ParticipantCount }
	for readCount := 0; readCount < copyStepCount && int(c.nextDebtor) < problem.ParticipantCount; c.nextDebtor++ {
		start := len(problem.Edges)
		problem.Edges = f.appendDebts(problem.Edges, c.nextDebtor, f.usableLedgers)
		readCount += 1 + len(problem.Edges) - start
		problem.Edges = problem.Edges[:start+len(slices.DeleteFunc(problem.Edges[start:], isUnknown))]
		var ledgers graph.LedgerSet
		for _, edge := range problem.Edges[start:] {
			ledgers |= edge.Ledger.AsSet()
			owed := debt{pairgraph.Pair{Debtor: edge.Debtor, Creditor: edge.Creditor}, edge.Ledger}
			if lengths := f.dustPass.usedLengths[owed]; lengths != 0 {
				edge.Capacity = 0
				c.Snapshot.UsedLengths[edge] = lengths
			}
		}
		for ledger := range ledgers.ListLedgers() {
			c.copyAccount(graph.Account{Participant: c.nextDebtor, Ledger: ledger})
		}
	}
	return int(c.nextDebtor) == problem.ParticipantCount
}

// ListUnreachableLedgers returns the IDs of the ledgers whose debts the snapshot lacks because of an outage.
func (c *Copier) ListUnreachableLedgers() (ledgerIDs []uint32) {
	for ledger := range c.unreachableLedgers.ListLedgers() {
		ledgerIDs = append(ledgerIDs, getLedgerID(ledger))
	}
	return ledgerIDs
}

// copyAccount copies the middle of the range to which exposure.go rounds funds for a participant that has
// committed to nothing. No sequence of requests for advice can then tell more than that range.
func (c *Copier) copyAccount(account graph.Account) {
	record, limits := c.finder.getAccount(account), c.finder.getLimits(account)
	funds, index := limits.dust.LimitCash(record.getFunds(0)), c.Snapshot.Problem.GetAccountIndex(account)
	if limits.escrowCap == swap.LeastEscrowCap {
		funds = 0
	} else if limits.escrowCap > 0 {
		c.Snapshot.EscrowCaps[account] = limits.escrowCap
	}
	if c.finder.participants.selfLocking[account.Participant].Contains(account.Ledger) {
		c.Snapshot.SelfLocking[account] = true
	}
	if c.finder.findProbed(account) != nil {
		c.Snapshot.Probed[account.Participant] = true
	}
	if !record.coversDebts(funds) {
		c.Snapshot.IsRounded[index] = true
		rangeSize := int64(1) << max(bits.Len64(uint64(funds))-exposedBitCount, 0)
		funds = roundFundsDown(funds, 0, exposedBitCount) + rangeSize/2
	}
	c.Snapshot.Problem.Cash[index] = funds
	if limits.dust != (graph.DustRecord{}) {
		c.Snapshot.Dust[account] = limits.dust
		if funds == 0 && record.getFunds(0) > 0 && limits.escrowCap != swap.LeastEscrowCap {
			c.Snapshot.RestrictedFunds[account] = roundFundsDown(record.getFunds(0), 0, exposedBitCount)
		}
	}
}

// BuildAdviceRequest returns the present state of a participant, or nil if the view does not hold it.
func (f *Finder) BuildAdviceRequest(name string) *advice.Request {
	request := &advice.Request{Participant: f.findParticipant(name), UnfilledReserves: map[graph.Ledger]int64{}}
	if request.Participant == compact.None {
		return nil
	}
	for ledger := range graph.Ledger(len(f.ledgers)) {
		account := graph.Account{Participant: request.Participant, Ledger: ledger}
		request.Funds = append(request.Funds, f.getAccount(account).getFunds(0))
		request.UnfilledReserves[ledger] = f.getUnfilledReserve(account)
		request.EscrowCaps = append(request.EscrowCaps, f.getLimits(account).escrowCap)
		request.CycleLedgers = append(request.CycleLedgers, f.ledgers[ledger].sameCurrency)
	}
	return request
}
