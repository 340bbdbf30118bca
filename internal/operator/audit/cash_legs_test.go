package audit

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// addMatchedTrade funds and reports a trade in two slices: p0 pays 100 on ledger 1, and p1 pays 80 on ledger 2.
func (h *testHistory) addMatchedTrade(editTrade func(*pb.Trade)) *pb.Trade {
	trade := &pb.Trade{
		Id: "fx", State: pb.TradeMatched, SliceCount: 2,
		First:  &pb.TradeSide{Payer: "p0", Ledger: 1, Amount: 100, IsPosted: true},
		Second: &pb.TradeSide{Payer: "p1", Ledger: 2, Amount: 80, IsPosted: true},
	}
	h.addTransfer(1, "deposit", issuer, "p0", 1000)
	h.addTransfer(2, "deposit", issuer, "p1", 1000)
	h.addTradeEvent(trade, editTrade)
	return trade
}

// addPendingTrade reports a trade with a pending slice and no leg, and again after durationMS.
func (h *testHistory) addPendingTrade(durationMS int64) {
	holdSlice := func(trade *pb.Trade) { trade.PendingSliceCount = 1 }
	trade := h.addMatchedTrade(holdSlice)
	h.nowMS += durationMS
	h.addTradeEvent(trade, holdSlice)
}

// addTradeEvent reports an edited copy of trade.
func (h *testHistory) addTradeEvent(trade *pb.Trade, editTrade func(*pb.Trade)) {
	reported := proto.CloneOf(trade)
	editTrade(reported)
	h.addBatch(1, &pb.LedgerEvent{Kind: &pb.LedgerEvent_Trade{Trade: reported}})
}

// settleTradeLegs locks the legs of a swap for the first slice of trade, and ends each in its element of finalStates.
func (h *testHistory) settleTradeLegs(submissionID string, trade *pb.Trade, editLegs func([]*pb.Leg), finalStates ...pb.LegState) {
	legs := swap.BuildTradeSwap(submissionID, trade, 1).Legs
	editLegs(legs)
	h.settleCashLegs(submissionID, legs, finalStates...)
}

// settleCashLegs takes a leg on ledger 1 and one on ledger 2, and returns their events.
func (h *testHistory) settleCashLegs(submissionID string, legs []*pb.Leg, finalStates ...pb.LegState) (events []*pb.LegEvent) {
	cycle := h.createAttempt(&testCycle{terms: &pb.SwapTerms{Ledgers: []uint32{1, 2}}, legs: legs}, submissionID, 0)
	for _, states := range [][]pb.LegState{{locked, locked}, finalStates} {
		for index, leg := range legs {
			ledger, amount := h.ledgers[leg.Ledger], leg.Allocations[0].Amount
			payer, payee := ledger.getAccount(leg.Payer), ledger.getAccount(leg.Payee)
			event := &pb.LegEvent{
				Terms: proto.CloneOf(cycle.terms), Leg: leg, PreviousState: cycle.states[index],
				Status: &pb.LegStatus{LegIndex: uint32(index), State: states[index]}, Obligations: []*pb.ObligationProgress{{}},
			}
			event.Terms.Amount, cycle.states[index] = amount, states[index]
			switch states[index] {
			case locked:
				payer.Balance, payer.Escrowed, ledger.escrowTotal, ledger.lockedCount = payer.Balance-amount, amount, amount, 1
			case claimed:
				payee.Balance, event.Credited, event.Secret = payee.Balance+amount, amount, cycle.secret
			default:
				payer.Balance, event.Cause = payer.Balance+amount, pb.ReleaseCause_RELEASE_CAUSE_CANCEL
			}
			if states[index] != locked {
				payer.Escrowed, ledger.escrowTotal, ledger.lockedCount = 0, 0, 0
			}
			event.PayerBalance, event.PayeeBalance = payer.Balance, payee.Balance
			h.addBatch(leg.Ledger, &pb.LedgerEvent{Kind: &pb.LedgerEvent_Leg{Leg: event}})
			events = append(events, event)
		}
	}
	return events
}

func TestTradeLegsMustPayTheAgreedSlices(t *testing.T) {
	t.Parallel()
	keepTrade, keepLegs := func(*pb.Trade) {}, func([]*pb.Leg) {}
	for _, testCase := range []struct {
		name, expectedCheck string
		editTrade           func(*pb.Trade)
		editLegs            func([]*pb.Leg)
		secondState         pb.LegState
		swapIDs             []string
	}{
		{"agreed slice", "", keepTrade, keepLegs, claimed, []string{"a"}},
		{"slice paid twice", "debt", keepTrade, keepLegs, claimed, []string{"a", "b"}},
		{"one side paid alone", "all_or_nothing", keepTrade, keepLegs, refunded, []string{"a"}},
		{"unmatched trade", "debt", func(trade *pb.Trade) { trade.Second.IsPosted = false }, keepLegs, claimed, []string{"a"}},
		{"future value date", "debt", func(trade *pb.Trade) { trade.DueAtMs = 2 * testStartMS }, keepLegs, claimed, []string{"a"}},
		{"other rate", "debt", func(trade *pb.Trade) { trade.Second.Amount = 90 }, keepLegs, claimed, []string{"a"}},
		{"underpaid second leg", "closed_ring", keepTrade, func(legs []*pb.Leg) { legs[1].Allocations[0].Amount-- }, claimed, []string{"a"}},
	} {
		h := newTestHistory()
		trade := h.addMatchedTrade(testCase.editTrade)
		for _, id := range testCase.swapIDs {
			h.settleTradeLegs(id, trade, testCase.editLegs, claimed, testCase.secondState)
		}
		t.Run(testCase.name, func(t *testing.T) { h.assertVerdict(t, testCase.expectedCheck) })
	}
}

func TestTradeEventsMustAgreeWithTheirHistory(t *testing.T) {
	t.Parallel()
	for name, editTrade := range map[string]func(*pb.Trade){
		"changed amount":         func(trade *pb.Trade) { trade.First.Amount++ },
		"payment without a leg":  func(trade *pb.Trade) { trade.First.Paid++ },
		"settled without a leg":  func(trade *pb.Trade) { trade.State = pb.TradeSettled },
		"cancelled by one party": func(trade *pb.Trade) { trade.State, trade.First.CancelRequested = pb.TradeCancelled, true },
		"later slice without a leg": func(trade *pb.Trade) {
			trade.SettledSliceCount, trade.PendingSliceCount, trade.First.Paid, trade.Second.Paid = 1, 1, 50, 40
			trade.LaterSlices = []*pb.SliceRange{{FromSlice: 1, ToSlice: 2}}
		},
	} {
		h := newTestHistory()
		h.addTradeEvent(h.addMatchedTrade(func(*pb.Trade) {}), editTrade)
		t.Run(name, func(t *testing.T) { h.assertVerdict(t, "debt") })
	}
}

func TestOnlyAnAcceptedLossExplainsPendingSlicesWithoutALeg(t *testing.T) {
	t.Parallel()
	h := newTestHistory()
	h.addTradeEvent(h.addMatchedTrade(func(*pb.Trade) {}), func(trade *pb.Trade) { trade.PendingSliceCount = 1 })
	h.assertVerdict(t, "debt")
}

func TestSlicesThatALossLeftPendingNeedTheirLeg(t *testing.T) {
	t.Parallel()
	holdSlice := func(trade *pb.Trade) { trade.PendingSliceCount = 1 }
	for name, testCase := range map[string]struct {
		isPostedAgain, isCompleted bool
		expectedCheck              string
	}{
		"missing": {expectedCheck: "debt"}, "missing and posted again": {isPostedAgain: true, expectedCheck: "debt"}, "completed": {isCompleted: true},
	} {
		h := newTestHistory()
		replicas := []*pb.ReplicaInfo{{AcceptedLosses: []*pb.AcceptedLoss{{EndMs: h.nowMS}}}}
		h.addRecord(func(a *Auditor) { a.ObserveLedgerLosses(1, replicas) })
		trade := h.addMatchedTrade(func(trade *pb.Trade) {
			if testCase.isPostedAgain {
				holdSlice(trade)
			}
		})
		h.addTradeEvent(trade, holdSlice)
		if testCase.isCompleted {
			for _, event := range h.settleCashLegs("lost", swap.BuildTradeSwap("lost", trade, 1).Legs, claimed, claimed) {
				if event.Leg.Ledger == 1 {
					event.Cause = pb.ReleaseCause_RELEASE_CAUSE_COMPLETION
				}
			}
		}
		t.Run(name, func(t *testing.T) { h.assertVerdict(t, testCase.expectedCheck) })
	}
}

func TestListedTradeWithPendingSlicesNeedsALeg(t *testing.T) {
	t.Parallel()
	for _, legState := range []string{"missing", "open", "ended during the reading"} {
		h := newTestHistory()
		trade := h.addMatchedTrade(func(*pb.Trade) {})
		var openLegs []*pb.OpenLeg
		switch legState {
		case "open":
			openLegs = append(openLegs, &pb.OpenLeg{Leg: swap.BuildTradeSwap("swap", trade, 1).Legs[0]})
		case "ended during the reading":
			h.settleTradeLegs("swap", trade, func([]*pb.Leg) {}, refunded, refunded)
		}
		auditor := New(h.config)
		auditor.WatchTradeLegs(1)
		h.feedAuditors(false, auditor)
		auditor.ObserveOpenTrades(1, []*pb.Trade{trade}, openLegs)
		if report := auditor.Finish(h.nowMS); report.Passed != (legState != "missing") {
			t.Errorf("a leg that is %s gives error=%v, expected one only for a missing leg", legState, report.GetError())
		}
	}
}

func markUnconfirmed(trade *pb.Trade) {
	trade.PendingSliceCount, trade.UnconfirmedSwap = 1, &pb.UnconfirmedSwap{SubmissionId: "swap", ToSlice: 1}
}

func settleFirstSlice(trade *pb.Trade) {
	trade.SettledSliceCount, trade.First.Paid, trade.Second.Paid = 1, 50, 40
}

func TestClaimedSlicesMustBeConfirmed(t *testing.T) {
	t.Parallel()
	const longDelayMS = 10 * maxConfirmationDelayMS
	for name, testCase := range map[string]struct {
		editEvent     func(*pb.Trade)
		delayMS       int64
		hasOutage     bool
		expectedCheck string
	}{
		"confirmed":                   {editEvent: settleFirstSlice, delayMS: longDelayMS},
		"recent":                      {editEvent: markUnconfirmed},
		"without an event":            {delayMS: longDelayMS, expectedCheck: "debt"},
		"reported as unconfirmed":     {editEvent: markUnconfirmed, delayMS: longDelayMS, expectedCheck: "debt"},
		"outage of the second ledger": {delayMS: longDelayMS, hasOutage: true},
	} {
		h := newTestHistory()
		trade := h.addMatchedTrade(func(*pb.Trade) {})
		legs := swap.BuildTradeSwap("swap", trade, 1).Legs
		events := h.settleCashLegs("swap", legs, claimed, claimed)
		h.addOutcome(&testCycle{terms: events[0].Terms, legs: legs}, statusSettled).Amount = events[0].Terms.Amount
		if testCase.editEvent != nil {
			h.addTradeEvent(trade, testCase.editEvent)
		}
		if outage := (Outage{Ledger: 2, StartMS: h.nowMS, EndMS: h.nowMS + testCase.delayMS}); testCase.hasOutage {
			h.addOutage(outage)
		}
		h.nowMS += testCase.delayMS
		h.addTransfer(1, "later", issuer, "p0", 1)
		t.Run(name, func(t *testing.T) { h.assertVerdict(t, testCase.expectedCheck) })
	}
}

func TestListedSwapFromBeforeThePeriodMustBeConfirmed(t *testing.T) {
	t.Parallel()
	for _, isConfirmed := range []bool{false, true} {
		h, _ := createTruncatedHistory()
		trade := &pb.Trade{
			Id: "fx", State: pb.TradeMatched, SliceCount: 2,
			First:  &pb.TradeSide{Payer: "p0", Ledger: 1, Amount: 100, IsPosted: true},
			Second: &pb.TradeSide{Payer: "p1", Ledger: 2, Amount: 80, IsPosted: true},
		}
		h.nowMS += 10 * maxConfirmationDelayMS
		if h.addTransfer(1, "later", issuer, "p0", 1); isConfirmed {
			h.addTradeEvent(trade, settleFirstSlice)
		}
		markUnconfirmed(trade)
		auditor := New(h.config)
		auditor.WatchTradeLegs(1)
		h.feedAuditors(false, auditor)
		auditor.ObserveOpenTrades(1, []*pb.Trade{trade}, nil)
		if report := auditor.Finish(h.nowMS); report.Passed != isConfirmed {
			t.Errorf("is_confirmed=%t gives error=%v, expected one only without a confirmation", isConfirmed, report.GetError())
		}
	}
}

func TestClosedTradeMustNotOpenAgain(t *testing.T) {
	t.Parallel()
	h, useOneSlice := newTestHistory(), func(trade *pb.Trade) { trade.SliceCount = 1 }
	trade := h.addMatchedTrade(useOneSlice)
	useOneSlice(trade)
	for _, swapID := range []string{"a", "b"} {
		if swapID == "b" {
			h.addTradeEvent(trade, useOneSlice)
		}
		h.settleTradeLegs(swapID, trade, func([]*pb.Leg) {}, claimed, claimed)
		h.addTradeEvent(trade, func(settled *pb.Trade) {
			settled.State, settled.SettledSliceCount, settled.First.Paid, settled.Second.Paid = pb.TradeSettled, 1, 100, 80
		})
	}
	h.assertVerdict(t, "debt")
}

func TestMoveNeedsConsentAndKeepsTheReserve(t *testing.T) {
	t.Parallel()
	const requester, automatic, provider = pb.MoveRole_MOVE_ROLE_REQUESTER, pb.MoveRole_MOVE_ROLE_AUTOMATIC, pb.MoveRole_MOVE_ROLE_PROVIDER
	always := new(pb.AutomaticMoves_AUTOMATIC_MOVES_ALWAYS)
	for name, testCase := range map[string]struct {
		payerRole, payeeRole pb.MoveRole
		payerSettings        *pb.AccountSettings
		expectedCheck        string
	}{
		"automatic move":             {automatic, requester, &pb.AccountSettings{AutomaticMoves: always}, ""},
		"request from the reserve":   {requester, requester, &pb.AccountSettings{CashReserve: new(int64(1))}, ""},
		"automatic from the reserve": {automatic, requester, &pb.AccountSettings{AutomaticMoves: always, CashReserve: new(int64(1))}, "debt"},
		"payer has not opted in":     {automatic, requester, nil, "debt"},
		"provider without a limit":   {requester, provider, nil, "debt"},
	} {
		h := newTestHistory()
		h.addTransfer(1, "deposit", issuer, "p0", testAmount)
		h.addTransfer(2, "deposit", issuer, "p1", testAmount)
		h.addSettings("p0", testCase.payerSettings)
		h.settleCashLegs("move", []*pb.Leg{
			swap.NewCashLeg(1, "p0", "p1", testAmount, &pb.LegPurpose{PayerRole: testCase.payerRole, PayeeRole: testCase.payeeRole}),
			swap.NewCashLeg(2, "p1", "p0", testAmount, &pb.LegPurpose{PayerRole: requester, PayeeRole: requester}),
		}, claimed, claimed)
		t.Run(name, func(t *testing.T) { h.assertVerdict(t, testCase.expectedCheck) })
	}
}

func TestProviderStaysWithinItsLimit(t *testing.T) {
	t.Parallel()
	type step func(h *testHistory, id string)
	move := func(payer, payee string, amount int64, state pb.LegState) step {
		roles := map[string]pb.MoveRole{"p0": pb.MoveRole_MOVE_ROLE_PROVIDER, "p1": pb.MoveRole_MOVE_ROLE_REQUESTER}
		return func(h *testHistory, id string) {
			h.settleCashLegs(id, []*pb.Leg{
				swap.NewCashLeg(1, payer, payee, amount, &pb.LegPurpose{PayerRole: roles[payer], PayeeRole: roles[payee]}),
				swap.NewCashLeg(2, payee, payer, amount, &pb.LegPurpose{PayerRole: roles["p1"], PayeeRole: roles["p1"]}),
			}, state, state)
		}
	}
	pay := func(amount int64) step { return move("p0", "p1", amount, claimed) }
	setLimit := func(limit int64) step {
		return func(h *testHistory, _ string) {
			account := proto.CloneOf(h.ledgers[1].getAccount("p0"))
			account.Settings, account.IsProviderLimitSet = &pb.AccountSettings{ProviderLimit: &limit}, true
			h.addBatch(1, &pb.LedgerEvent{Kind: &pb.LedgerEvent_Account{Account: account}})
		}
	}
	changeReserve := func(h *testHistory, _ string) {
		h.addSettings("p0", &pb.AccountSettings{ProviderLimit: new(int64(100)), CashReserve: new(int64(1))})
	}
	for name, testCase := range map[string]struct {
		steps         []step
		expectedCheck string
	}{
		"up to the limit":               {[]step{pay(60), pay(40)}, ""},
		"beyond the limit":              {[]step{pay(60), pay(41)}, "debt"},
		"after a refund":                {[]step{move("p0", "p1", 60, refunded), pay(100)}, ""},
		"after a receipt":               {[]step{move("p1", "p0", 30, claimed), pay(130)}, ""},
		"after a refunded receipt":      {[]step{move("p1", "p0", 30, refunded), pay(101)}, "debt"},
		"after the same limit":          {[]step{pay(100), setLimit(100), pay(100)}, ""},
		"receipt before an event":       {[]step{move("p1", "p0", 30, claimed), changeReserve, pay(130)}, ""},
		"excess after an event":         {[]step{pay(100), changeReserve, pay(100)}, "debt"},
		"receipt before the same limit": {[]step{move("p1", "p0", 30, claimed), setLimit(100), pay(101)}, "debt"},
		"receipt before a new limit":    {[]step{move("p1", "p0", 30, claimed), setLimit(50), pay(51)}, "debt"},
	} {
		h := newTestHistory()
		for _, ledger := range []uint32{1, 2} {
			h.addTransfer(ledger, "first", issuer, "p0", 1000)
			h.addTransfer(ledger, "second", issuer, "p1", 1000)
		}
		setLimit(100)(h, "")
		for index, runStep := range testCase.steps {
			runStep(h, fmt.Sprint("move-", index))
		}
		t.Run(name, func(t *testing.T) { h.assertVerdict(t, testCase.expectedCheck) })
	}
}
