package finder

import (
	"context"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
)

// jobResultCapacity lets a job run ahead of settlement by about half a million cycles.
const jobResultCapacity = 256

// Offline runs a Finder without a cluster: every cycle settles as soon as the
// call of Plan that started it returns.
type Offline struct {
	finder       *Finder
	nextSequence uint64
	visitCycle   func(*SettledCycle)
	settled      SettledCycle
}

// Obligation is a debt that an Offline nets.
type Obligation struct {
	ID, Debtor, Creditor string
	Ledger               uint32
	Amount               int64
}

// Account is the opening balance of one participant on one ledger.
type Account struct {
	Participant string
	Ledger      uint32
	Balance     int64
}

// SettledCycle is a cycle that an Offline has settled.
type SettledCycle struct {
	Amount int64
	// Payments is ordered by LegIndex.
	Payments []Payment
}

// Payment is the part of a leg that pays one obligation.
type Payment struct {
	LegIndex int
	Ledger   uint32
	// Payer and Payee are indexes into Offline.GetParticipants.
	Payer, Payee int32
	ObligationID []byte
	Amount       int64
	// IsDischarged is true if nothing of the obligation is left.
	IsDischarged bool
	// IsSetOff is true if the payer needs no cash. IsCredited is false if the
	// payment funds the payee's set-off and so never reaches its balance.
	IsSetOff, IsCredited bool
}

// NewOffline returns an Offline that passes each cycle to visitCycle, which must
// not retain it. Only the ledgers, set-off and netting window of config apply.
func NewOffline(config Config, visitCycle func(*SettledCycle)) *Offline {
	config.MaxInFlight, config.FlightTimeout = math.MaxInt32, time.Hour
	offline := &Offline{finder: New(config), visitCycle: visitCycle}
	for index := range offline.finder.ledgers {
		offline.finder.ledgers[index].isLoaded = true
		offline.finder.updateUsable(graph.Ledger(index))
	}
	offline.finder.usesExactFunds = true
	offline.finder.SetActive(true)
	return offline
}

// GetParticipants returns the names of the participants, in order of first use.
func (o *Offline) GetParticipants() []string {
	return o.finder.participants.names
}

// SetBalances sets the balance of each of accounts.
func (o *Offline) SetBalances(accounts []Account) {
	for batch := range slices.Chunk(accounts, maxOpenStateEventCount) {
		input := newInput(1, 0)
		for _, row := range batch {
			input.ledger = getLedger(row.Ledger)
			input.addEvent(event{kind: kindDeposit, payer: key{text: row.Participant}, balance: row.Balance})
		}
		o.finder.Apply(input)
	}
}

// AddBacklog adds obligations that are planned together with the rest of the
// backlog. Each ID must be new for its debtor and ledger.
func (o *Offline) AddBacklog(obligations iter.Seq[Obligation]) {
	o.addObligations(kindBacklog, obligations)
}

// Post adds obligations as if their ledgers had reported them at the time of the last Advance.
func (o *Offline) Post(obligations iter.Seq[Obligation]) {
	o.addObligations(kindObligation, obligations)
}

func (o *Offline) addObligations(kind eventKind, obligations iter.Seq[Obligation]) {
	input, eventCount := newInput(1, 0), 0
	for obligation := range obligations {
		input.ledger = getLedger(obligation.Ledger)
		o.nextSequence++
		payer, payee := key{text: obligation.Debtor}, key{text: obligation.Creditor}
		input.addObligationEvent(event{kind: kind, payer: payer, payee: payee, sequence: o.nextSequence},
			obligationState{id: key{text: obligation.ID}, amount: obligation.Amount})
		if eventCount++; eventCount == maxOpenStateEventCount {
			o.finder.Apply(input)
			input, eventCount = newInput(1, 0), 0
		}
	}
	if eventCount > 0 {
		o.finder.Apply(input)
	}
}

// FindParticipant returns the index in GetParticipants of a known participant.
func (o *Offline) FindParticipant(name string) int32 {
	return o.finder.participants.findByName(newKey(name))
}

// CopyProblem returns the backlog in the currency of a ledger.
func (o *Offline) CopyProblem(ledgerID uint32) *graph.Problem {
	problem, _ := o.finder.network.CopyProblem(o.finder.getCycleLedgers(getLedger(ledgerID)))
	return problem
}

// Advance sets the time and settles every cycle that is due by then.
func (o *Offline) Advance(ctx context.Context, nowMS int64) error {
	o.finder.nowMS = nowMS
	for index := range o.finder.ledgers {
		o.finder.ledgers[index].heardAtMS = nowMS
	}
	for hasWork := true; hasWork; {
		if err := ctx.Err(); err != nil {
			return err
		}
		o.settleStep()
		if job := o.finder.TakeJob(); job != nil {
			if err := o.followJob(ctx, job); err != nil {
				return err
			}
		}
		hasWork = o.finder.HasWork()
	}
	return nil
}

// followJob settles each part of a plan while the next one is computed. No time
// passes meanwhile, so nothing else is searched and the result is deterministic.
func (o *Offline) followJob(ctx context.Context, job *Job) error {
	results := make(chan JobResult, jobResultCapacity)
	go job.Run(func(result JobResult) {
		select {
		case results <- result:
		case <-ctx.Done():
		}
	})
	for o.finder.batch.job != nil {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case result := <-results:
			for o.finder.ApplyJobResult(result); len(o.finder.batch.cycles) > 0; {
				o.settleStep()
			}
		}
	}
	return nil
}

func (o *Offline) settleStep() {
	for batch := range slices.Chunk(o.finder.planFlights(o.finder.nowMS), prefetchCycleCount) {
		o.prefetchSettlements(batch)
		for _, started := range batch {
			o.settleFlight(started)
		}
	}
	// Passing the finished flights ends the wait of a plan's next round.
	o.finder.expireFlights()
}

// Finish settles cycles until no fundable one is left.
func (o *Offline) Finish(ctx context.Context) error {
	for nowMS := o.finder.nowMS; ; nowMS += max(o.finder.config.NettingWindow.Milliseconds(), burstGapMS) {
		if err := o.Advance(ctx, nowMS); err != nil || o.finder.schedule.getLength() == 0 {
			return err
		}
	}
}

func (o *Offline) prefetchSettlements(flights []*flight) {
	f := o.finder
	for _, started := range flights {
		for _, leg := range started.legs {
			compact.Prefetch(&f.prefetcher, f.getAccountRecord(graph.Account{Participant: leg.payee, Ledger: leg.payer.Ledger}))
			f.debts.edgesByParties.Prefetch(&f.prefetcher, hashEdge(leg.payer, leg.payee))
			f.debts.obligationsByID.Prefetch(&f.prefetcher, uint64(f.debts.obligations.Get(leg.allocations[0].obligation).idHash))
			f.network.PrefetchListEnds(&f.prefetcher, graph.Edge{Debtor: leg.payee, Creditor: leg.payee})
			f.prefetcher.PrefetchString(f.participants.names[leg.payee])
		}
	}
	f.prefetcher.Flush()
}

func (o *Offline) settleFlight(settled *flight) {
	f := o.finder
	o.settled = SettledCycle{Amount: settled.amount, Payments: o.settled.Payments[:0]}
	for legIndex := range settled.legs {
		leg := &settled.legs[legIndex]
		payer := f.getAccountRecord(leg.payer)
		payer.balance, payer.held, leg.isHeld = payer.balance-leg.cash, payer.held-leg.cash, false
		isCredited := settled.legs[(legIndex+1)%len(settled.legs)].cash > 0
		if isCredited {
			payee := graph.Account{Participant: leg.payee, Ledger: leg.payer.Ledger}
			f.setBalance(payee, f.getAccountRecord(payee).balance+settled.amount)
		}
		for _, part := range leg.allocations {
			f.changeObligation(part.obligation, -part.amount, -part.amount)
			isDischarged := f.debts.obligations.Get(part.obligation).remainder == 0
			o.settled.Payments = append(o.settled.Payments, Payment{
				LegIndex: legIndex, Ledger: getLedgerID(leg.payer.Ledger), Payer: leg.payer.Participant, Payee: leg.payee,
				ObligationID: f.debts.getID(part.obligation), Amount: part.amount, IsDischarged: isDischarged,
				IsSetOff: leg.cash == 0, IsCredited: isCredited,
			})
			if isDischarged {
				f.closeObligation(part.obligation)
			}
		}
	}
	o.visitCycle(&o.settled)
	f.finishFlight(settled)
}
