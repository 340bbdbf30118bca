package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/settlement/moves"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

// cashLegActions adds trades and moves, which it plans as two gateways without a lease would: from outdated reads, and
// more than once. The audit checks each swap's atomicity, and each leg of a trade against the agreed slices.
type cashLegActions struct {
	*workload
	pendingIDs []string
}

// maxPendingSwaps bounds the swaps without an outcome, as a gateway's planner does. The audit's time bound starts at the
// first send, so it does not hold for a backlog that gateways refuse as OVERLOADED.
const maxPendingSwaps = 16

func TestMovesAndTradesUnderFaults(t *testing.T) {
	longtest.SkipIfShort(t)
	runScriptSeeds(t, runMovesAndTradesUnderFaults, "claimed legs of trades", "refunded legs of trades", "claimed legs of providers",
		"claimed legs between members", "cancellations of trades", "snapshots installed")
}

func runMovesAndTradesUnderFaults(w *world) {
	w.scheduleEvent(0, func() {
		actions, runAgents := &cashLegActions{workload: w.workload}, w.onLegEvent
		w.onLegEvent = func(ledger uint32, event *pb.LegEvent) {
			runAgents(ledger, event)
			actions.countLeg(event)
			if id := event.Leg.GetPurpose().GetTradeId(); id != "" && event.Status.State == pb.LegClaimed && ledger == slices.Min(event.Terms.Ledgers) {
				actions.sweepUntilConfirmed(&pb.TradeKey{Ledger: ledger, Party: event.Leg.Payer, Counterparty: event.Leg.Payee, Id: id})
			}
		}
		for ledger := range uint32(len(w.ledgers)) {
			for _, participant := range actions.participants {
				actions.changeSettings(ledger+1, participant)
			}
		}
		for range 5 + w.random.IntN(10) {
			drawTime := func() time.Duration { return w.drawDuration(time.Second, loadDuration-3*time.Second) }
			actions.runAfter(drawTime(), actions.postTrade)
			actions.runAfter(drawTime(), actions.planMoves)
			actions.runAfter(drawTime(), func() { actions.changeSettings(actions.drawLedger(), drawElement(w, actions.participants)) })
		}
	})
	w.runRandomFaults()
}

func (a *cashLegActions) countLeg(event *pb.LegEvent) {
	switch purpose, state := event.Leg.GetPurpose(), event.Status.State; {
	case purpose.GetTradeId() != "" && state == pb.LegRefunded:
		a.world.statistics["refunded legs of trades"]++
	case purpose == nil || state != pb.LegClaimed:
	case purpose.TradeId != "":
		a.world.statistics["claimed legs of trades"]++
	case purpose.PayerRole == pb.MoveRole_MOVE_ROLE_PROVIDER:
		a.world.statistics["claimed legs of providers"]++
	case purpose.PayerRole == purpose.PayeeRole:
		a.world.statistics["claimed legs between members"]++
	}
}

func (a *cashLegActions) writeValidCommand(ledger uint32, command *pb.LedgerCommand, done func()) {
	a.writeCommand(ledger, command, func(rejection *pb.Error) {
		if rejection != nil {
			a.world.failRun("S7", "ledger=%d rejects {%v}: %v", ledger, command, rejection)
		}
		done()
	})
}

func (a *cashLegActions) changeSettings(ledger uint32, participant string) {
	w, settings := a.world, &pb.AccountSettings{AutomaticMoves: new(pb.AutomaticMoves_AUTOMATIC_MOVES_ALWAYS)}
	if w.drawPercent(15) {
		*settings.AutomaticMoves = pb.AutomaticMoves_AUTOMATIC_MOVES_UNSPECIFIED
	}
	if participant == a.participants[0] {
		settings.ProviderLimit = new(w.random.Int64N(2 * maxDebt))
	}
	change := &pb.UpdateSettingsCommand{RequestId: a.newID(), Participant: participant, Settings: settings}
	a.writeValidCommand(ledger, &pb.LedgerCommand{Kind: &pb.LedgerCommand_UpdateSettings{UpdateSettings: change}}, func() {})
}

// submitLater lets the plan become outdated.
func (a *cashLegActions) submitLater(submission *pb.CycleSubmission) {
	submission.SubmissionId = a.newID()
	a.runAfter(a.world.drawDuration(0, 500*time.Millisecond), func() {
		a.pendingIDs = slices.DeleteFunc(a.pendingIDs, func(id string) bool { return a.world.rules.outcomes[id] != nil })
		if !a.world.isDraining && len(a.pendingIDs) < maxPendingSwaps {
			a.pendingIDs = append(a.pendingIDs, submission.SubmissionId)
			a.submitCycle(submission)
		}
	})
}

// planMoves adds needs to the ledgers' positions, because most of the workload's debts are funded.
func (a *cashLegActions) planMoves() {
	w, book := a.world, moves.Book{}
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Liquidity{Liquidity: &pb.LiquidityQuery{ListsPositions: true}}}
	for index, ledger := range w.ledgers {
		book[uint32(index+1)] = ledger.reference.queryLedger(query).Liquidity
		for _, position := range book[uint32(index+1)].Positions {
			if w.drawPercent(25) {
				position.Payable = position.Funds + w.random.Int64N(maxDebt)
			}
		}
	}
	for _, submission := range moves.PlanDayMoves(book) {
		a.submitLater(submission)
	}
}

func (a *cashLegActions) postTrade() {
	w, parties, payLedger := a.world, a.drawParticipants(2), a.drawLedger()
	own := &pb.PostTradeRequest{
		Id: a.newID(), Party: parties[0], Counterparty: parties[1], SliceCount: 1 + w.random.Uint32N(4),
		PayLedger: payLedger, PayAmount: 4 + w.random.Int64N(2*maxDebt),
		ReceiveLedger: payLedger%uint32(len(w.ledgers)) + 1, ReceiveAmount: 4 + w.random.Int64N(2*maxDebt),
	}
	opposite := &pb.PostTradeRequest{
		Id: own.Id, Party: own.Counterparty, Counterparty: own.Party, SliceCount: own.SliceCount,
		PayLedger: own.ReceiveLedger, PayAmount: own.ReceiveAmount, ReceiveLedger: own.PayLedger, ReceiveAmount: own.PayAmount,
	}
	key := swap.GetTradeKey(own)
	a.writeValidCommand(key.Ledger, &pb.LedgerCommand{Kind: &pb.LedgerCommand_PostTrade{PostTrade: own}}, func() {
		for range 5 {
			a.runAfter(w.drawDuration(0, 3*time.Second), func() { a.settleSlices(key) })
		}
		a.writeValidCommand(key.Ledger, &pb.LedgerCommand{Kind: &pb.LedgerCommand_PostTrade{PostTrade: opposite}}, func() {
			for _, post := range []*pb.PostTradeRequest{own, opposite} {
				if w.drawPercent(50) {
					a.runAfter(w.drawDuration(0, 2*time.Second), func() { a.cancelTrade(swap.GetTradeKey(post)) })
				}
			}
		})
	})
}

// settleSlices submits any further slices of an open trade, whether or not it is matched, funded or in flight.
func (a *cashLegActions) settleSlices(key *pb.TradeKey) {
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Trades{Trades: &pb.TradesQuery{Key: key}}}
	for _, trade := range a.world.ledgers[key.Ledger-1].reference.queryLedger(query).Trades {
		a.confirmSwap(trade)
		if remainingCount := trade.SliceCount - trade.SettledSliceCount; remainingCount > 0 {
			a.submitLater(swap.BuildTradeSwap("", trade, trade.SliceCount-a.world.random.Uint32N(remainingCount)))
		}
	}
}

// sweepUntilConfirmed acts as a gateway's sweep, which goes on after the load has ended.
func (a *cashLegActions) sweepUntilConfirmed(key *pb.TradeKey) {
	a.runAfter(5*time.Second, func() {
		query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Trades{Trades: &pb.TradesQuery{Key: key}}}
		for _, trade := range a.world.ledgers[key.Ledger-1].reference.queryLedger(query).Trades {
			if trade.UnconfirmedSwap != nil {
				a.confirmSwap(trade)
				a.sweepUntilConfirmed(key)
			}
		}
	})
}

// confirmSwap acts as a gateway for the unconfirmed swap of trade, if it has one.
func (a *cashLegActions) confirmSwap(trade *pb.Trade) {
	if trade.UnconfirmedSwap == nil {
		return
	}
	query := &pb.LedgerQuery_Submissions{Submissions: &pb.SubmissionsQuery{SubmissionIds: []string{trade.UnconfirmedSwap.SubmissionId}}}
	if swap.HasClaimedLeg(a.world.ledgers[trade.Second.Ledger-1].reference.queryLedger(&pb.LedgerQuery{Kind: query}).Submissions[0]) {
		a.writeValidCommand(trade.First.Ledger, swap.BuildConfirmation(trade), func() {})
	}
}

func (a *cashLegActions) cancelTrade(key *pb.TradeKey) {
	request := &pb.CancelTradeRequest{Key: key, RequestId: a.newID()}
	a.writeCommand(key.Ledger, &pb.LedgerCommand{Kind: &pb.LedgerCommand_CancelTrade{CancelTrade: request}}, func(rejection *pb.Error) {
		if rejection == nil {
			a.world.statistics["cancellations of trades"]++
		}
	})
}
