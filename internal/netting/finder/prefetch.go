package finder

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Applying an event follows a dozen references into tables that are far larger
// than the processor's cache. The functions in this file load those references
// for a whole batch, one level at a time. They change nothing but the cache, and
// a wrong guess of an index only wastes a load.

// A batch is large enough to overlap the loads and small enough for the level-2 cache.
const (
	prefetchBatchSize  = 128
	prefetchCycleCount = 32
)

// guess holds the indexes that an event probably refers to, or compact.None.
type guess struct {
	payer, payee, obligation int32
	flight                   *flight
}

func (f *Finder) prefetchEvents(events []event) {
	var guesses [prefetchBatchSize]guess
	for index := range events {
		f.prefetchNames(&events[index])
	}
	f.prefetcher.Flush()
	for index := range events {
		guesses[index] = f.prefetchAccounts(&events[index])
	}
	f.prefetcher.Flush()
	for index := range events {
		f.prefetchObligation(&events[index], &guesses[index])
	}
	f.prefetcher.Flush()
	for index := range events {
		f.prefetchEdge(&guesses[index])
	}
	f.prefetcher.Flush()
}

// needsPayee reports whether applying the event looks up its payee.
func (e *event) needsPayee() bool {
	return e.kind == kindObligation || e.kind == kindBacklog || e.state == pb.LegState_LEG_STATE_CLAIMED
}

func (f *Finder) prefetchNames(e *event) {
	f.prefetcher.PrefetchString(e.payer.text)
	f.prefetcher.PrefetchString(e.submissionID)
	compact.PrefetchEnds(&f.prefetcher, e.obligations)
	f.participants.byName.Prefetch(&f.prefetcher, e.payer.hash)
	if e.needsPayee() {
		f.participants.byName.Prefetch(&f.prefetcher, e.payee.hash)
	}
}

func (f *Finder) prefetchAccounts(e *event) guess {
	g := guess{payer: f.prefetchAccount(e.payer, e.ledger), payee: compact.None, obligation: compact.None}
	if g.payer == compact.None || len(e.obligations) == 0 {
		return g
	}
	payer := graph.Account{Participant: g.payer, Ledger: e.ledger}
	f.prefetcher.PrefetchString(e.obligations[0].id.text)
	f.debts.obligationsByID.Prefetch(&f.prefetcher, hashObligation(payer, e.obligations[0].id))
	if e.needsPayee() {
		g.payee = f.prefetchAccount(e.payee, e.ledger)
		f.debts.edgesByParties.Prefetch(&f.prefetcher, hashEdge(payer, g.payee))
	}
	if e.kind != kindLeg {
		f.network.PrefetchMatch(&f.prefetcher, g.payer, e.obligations[0].amount)
	} else if g.flight = f.flights.findBySubmissionID(e.submissionID); g.flight != nil {
		compact.Prefetch(&f.prefetcher, g.flight)
	}
	return g
}

func (f *Finder) prefetchAccount(name key, ledger graph.Ledger) (participant int32) {
	participant = f.participants.byName.FindFirst(name.hash)
	if participant != compact.None {
		account := graph.Account{Participant: participant, Ledger: ledger}
		compact.Prefetch(&f.prefetcher, &f.participants.names[participant])
		compact.Prefetch(&f.prefetcher, f.getAccountRecord(account))
		f.network.PrefetchAccount(&f.prefetcher, account)
	}
	return participant
}

func (f *Finder) prefetchObligation(e *event, g *guess) {
	if g.payer == compact.None {
		return
	}
	f.prefetcher.PrefetchString(f.participants.names[g.payer])
	if g.payee != compact.None {
		f.prefetcher.PrefetchString(f.participants.names[g.payee])
		// A new obligation is linked into a layer, and a receipt makes the payee look for its debts.
		edge := graph.Edge{Debtor: g.payer, Creditor: g.payee}
		switch e.kind {
		case kindObligation:
			edge.Layer = graph.LayerRecent
		case kindLeg:
			edge.Debtor = g.payee
		}
		f.network.PrefetchListEnds(&f.prefetcher, edge)
	}
	if g.flight != nil {
		for index := range g.flight.legs {
			compact.Prefetch(&f.prefetcher, &g.flight.legs[index])
		}
	}
	if e.kind == kindLeg && len(e.obligations) > 0 {
		payer := graph.Account{Participant: g.payer, Ledger: e.ledger}
		if g.obligation = f.debts.obligationsByID.FindFirst(hashObligation(payer, e.obligations[0].id)); g.obligation != compact.None {
			compact.Prefetch(&f.prefetcher, f.debts.obligations.Get(g.obligation))
		}
	}
}

func (f *Finder) prefetchEdge(g *guess) {
	if g.obligation != compact.None {
		edge := f.debts.obligations.Get(g.obligation).edge
		compact.PrefetchEnds(&f.prefetcher, f.debts.getID(g.obligation))
		compact.Prefetch(&f.prefetcher, f.debts.edges.Get(edge))
		f.network.PrefetchEdge(&f.prefetcher, edge)
	}
	if g.flight != nil {
		if leg := g.flight.findLeg(g.payer); leg != nil {
			compact.PrefetchEnds(&f.prefetcher, leg.allocations)
		}
	}
}

// prefetchFlights loads what startFlight and buildSubmission touch for cycles through edges.
func (f *Finder) prefetchFlights(edges []int32) {
	for _, index := range edges {
		compact.Prefetch(&f.prefetcher, f.debts.edges.Get(index))
	}
	f.network.PrefetchPayments(&f.prefetcher, edges)
	for _, index := range edges {
		if edge := f.network.GetEdge(index); edge.Capacity > 0 {
			compact.Prefetch(&f.prefetcher, f.debts.obligations.Get(f.debts.edges.Get(index).oldest))
			compact.Prefetch(&f.prefetcher, f.getAccountRecord(edge.GetPayerAccount()))
			compact.Prefetch(&f.prefetcher, &f.participants.names[edge.Debtor])
		}
	}
	f.prefetcher.Flush()
	for _, index := range edges {
		if f.network.GetEdge(index).Capacity > 0 {
			compact.PrefetchEnds(&f.prefetcher, f.debts.getID(f.debts.edges.Get(index).oldest))
		}
	}
	f.prefetcher.Flush()
}
