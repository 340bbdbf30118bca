package ledger

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/ledger/trades"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A cash leg belongs to a move (moves.go) or a trade (trade_legs.go). It is reserved, locked, claimed and refunded like
// any other leg. Its purpose takes the part of the obligations: it decides whether the leg is granted, and follows its
// transitions. Its payer's request or setting is a mandate for it.

const reasonNoLiquidity = pb.RefusalReason_REFUSAL_REASON_NO_LIQUIDITY

// cashLegState is what moves and trades add to a ledger.
type cashLegState struct {
	// providerUses is keyed by account number.
	providerUses map[int32]providerUse
	// automaticCount and alwaysCount are those of pb.LiquidityResult.
	automaticCount, alwaysCount int
	// leases is keyed by job, and providerHolds by submission ID. Their values are never modified.
	leases            map[string]*pb.JobLease
	providerHolds     map[string]*pb.ProviderHold
	trades            *trades.Table
	lastTradeSequence uint64
	// retiredLedgers is that of pb.CashLegState. It is replaced, never modified.
	retiredLedgers []uint32
}

func newCashLegState() cashLegState {
	return cashLegState{
		providerUses: map[int32]providerUse{}, leases: map[string]*pb.JobLease{}, providerHolds: map[string]*pb.ProviderHold{}, trades: trades.NewTable(),
	}
}

// parseCashLeg is parseLeg for allocations that pass IsCashLeg.
func parseCashLeg(payer, payee string, encoded wire.Allocations, amount int64) *pb.Error {
	id, part := encoded.GetFirst()
	if part != amount || len(id) > swap.MaxIDBytes || len(wire.AppendAllocation(nil, id, part)) != len(encoded) {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "a leg with a purpose needs one allocation of amount=%d", amount)
	}
	return cmp.Or(swap.ValidateParties("payer", payer, "payee", payee), swap.ValidatePurpose(swap.ParsePurposeID(id)))
}

// storeCashLeg makes a new leg a cash leg with valid allocations.
func (l *Ledger) storeCashLeg(target *swaps.Leg, encoded wire.Allocations) {
	copy(l.swaps.AllocateLegText(&l.prefetcher, target, len(encoded), 0), encoded)
}

// openPayeeAccount opens the account of a payee that has asked for the payment, if the payer has one.
func (l *Ledger) openPayeeAccount(target *swaps.Leg, payer, payee string) {
	if purpose, _ := l.getPurpose(target); purpose.TradeId != "" || purpose.PayeeRole == pb.MoveRole_MOVE_ROLE_REQUESTER {
		if l.accounts.FindNumber(payer) != compact.None && !l.isRetired() {
			// After a rejection, the leg is refused for its missing account.
			_, _ = l.openAccount(payee)
		}
	}
}

// getPurpose returns the purpose and the amount of a cash leg.
func (l *Ledger) getPurpose(source *swaps.Leg) (*pb.LegPurpose, int64) {
	id, amount := l.getAllocations(source).GetFirst()
	return swap.ParsePurposeID(id), amount
}

// explainMissingAccount returns the reason to refuse a cash leg of which a party has no account.
func (l *Ledger) explainMissingAccount(target *swaps.Leg) pb.RefusalReason {
	reader := l.swaps.NewReader(l.config.ID, &l.accounts)
	payer, _ := reader.GetParties(target)
	purpose, _ := l.getPurpose(target)
	if purpose.TradeId != "" || purpose.PayerRole == pb.MoveRole_MOVE_ROLE_REQUESTER && l.accounts.FindNumber(payer) == compact.None {
		return pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE
	}
	return reasonNoLiquidity
}

// checkCashLeg is checkFundsAndDebts for a cash leg, with the check of its purpose.
func (l *Ledger) checkCashLeg(state *swaps.Swap, target *swaps.Leg, earmarkedCash int64) pb.RefusalReason {
	purpose, _ := l.getPurpose(target)
	keptCash := l.accounts.GetCashReserve(target.Payer)
	if purpose.PayerRole == pb.MoveRole_MOVE_ROLE_REQUESTER {
		// Like a transfer, a requested move may spend the reserve.
		keptCash = 0
	}
	fundsReason := l.checkFundsAndDebts(state, target, earmarkedCash, keptCash)
	var purposeReason pb.RefusalReason
	if purpose.TradeId != "" {
		purposeReason = l.checkTradeLeg(state, target, purpose)
	} else {
		purposeReason = l.checkMoveLeg(target, purpose, state.Amount)
	}
	switch {
	case purposeReason != noRefusal && purposeReason != pb.RefusalReason_REFUSAL_REASON_CONTENTION:
		return purposeReason
	case purpose.PayerRole == pb.MoveRole_MOVE_ROLE_PROVIDER && fundsReason == pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE:
		return reasonNoLiquidity
	}
	return cmp.Or(fundsReason, purposeReason)
}

// emitCashLeg is emitLeg for a cash leg. It also applies the transition to the leg's purpose.
func (l *Ledger) emitCashLeg(state *swaps.Swap, source *swaps.Leg, transition legTransition) {
	id, _ := l.getAllocations(source).GetFirst()
	// The record describes the leg as the payment of a debt of its own amount, which it never closes.
	progress := journal.Obligation{ID: strings.Clone(id), Amount: state.Amount}
	isNew, legState := transition.previousState == pb.LegUnknown, source.GetState()
	if source.IsGranted() {
		progress.Pending = state.Amount
	} else if legState == pb.LegClaimed {
		progress.Settled = state.Amount
	}
	record := &journal.Leg{Allocations: []journal.Allocation{{Amount: state.Amount, Obligation: progress}}}
	l.fillLegRecord(record, state, source, transition, strings.Clone(l.swaps.GetSubmissionID(state)))
	l.records.addCall(func(writer *journal.Writer) { writer.AddLeg(record) })

	switch purpose := swap.ParsePurposeID(id); {
	case !isNew && source.IsGranted():
	case purpose.TradeId == "":
		delete(l.cashLegs.providerHolds, l.swaps.GetSubmissionID(state))
		l.applyMoveLeg(source, purpose, state.Amount)
	case l.keepsTrade(state):
		l.applyTradeLeg(state, source, purpose, transition.cause)
	}
}

// leaseJob executes a pb.JobLease. No promise depends on a lease: it only saves gateways from planning the same swaps.
func (l *Ledger) leaseJob(command *pb.JobLease) *pb.LedgerResult {
	if err := cmp.Or(swap.ValidateID("job", command.Job), swap.ValidateID("holder", command.Holder)); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	if current := l.cashLegs.leases[command.Job]; current.GetUntilMs() > l.timeMS && current.Holder != command.Holder {
		return &pb.LedgerResult{Duplicate: true}
	}
	if command.Releases && l.version >= machine.VersionLeaseRelease {
		delete(l.cashLegs.leases, command.Job)
		return accepted
	}
	l.cashLegs.leases[command.Job] = &pb.JobLease{Job: command.Job, Holder: command.Holder, UntilMs: l.timeMS + swap.JobLeaseMS}
	return accepted
}

// captureCashLegs returns a function that encodes the present state, or returns nil if that is empty.
func (l *Ledger) captureCashLegs() func() *pb.CashLegState {
	state, view := &pb.CashLegState{LastTradeSequence: l.cashLegs.lastTradeSequence}, l.cashLegs.trades.CaptureView()
	state.RetiredLedgers = l.cashLegs.retiredLedgers
	for _, number := range slices.Sorted(maps.Keys(l.cashLegs.providerUses)) {
		use := l.cashLegs.providerUses[number]
		state.Providers = append(state.Providers,
			&pb.Provider{Participant: l.accounts.GetName(number), Provided: use.provided, Pending: use.pending})
	}
	for _, job := range slices.Sorted(maps.Keys(l.cashLegs.leases)) {
		state.Leases = append(state.Leases, l.cashLegs.leases[job])
	}
	for _, id := range slices.Sorted(maps.Keys(l.cashLegs.providerHolds)) {
		state.ProviderHolds = append(state.ProviderHolds, l.cashLegs.providerHolds[id])
	}
	return func() *pb.CashLegState {
		if state.Trades = slices.Collect(view.ListTrades(0)); state.SizeVT() == 0 {
			return nil
		}
		return state
	}
}

// loadCashLegs follows the loading of the accounts. state may be nil.
func (l *Ledger) loadCashLegs(state *pb.CashLegState) {
	l.cashLegs.lastTradeSequence, l.cashLegs.retiredLedgers = state.GetLastTradeSequence(), state.GetRetiredLedgers()
	for number := range int32(l.accounts.GetCount()) {
		l.cashLegs.countAccount(l.accounts.GetSettings(number), 1)
	}
	for _, provider := range state.GetProviders() {
		l.cashLegs.providerUses[l.accounts.FindNumber(provider.Participant)] = providerUse{provider.Provided, provider.Pending}
	}
	for _, lease := range state.GetLeases() {
		l.cashLegs.leases[lease.Job] = lease
	}
	for _, hold := range state.GetProviderHolds() {
		l.cashLegs.providerHolds[hold.SubmissionId] = hold
	}
	for _, trade := range state.GetTrades() {
		l.cashLegs.trades.StoreTrade(trade)
	}
}
