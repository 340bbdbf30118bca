package ledger

import (
	"maps"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/ledger/swaps"
	"github.com/cervane/cervane/internal/settlement/moves"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// In a move, each participant pays one amount on one ledger, and receives it on another. A ledger checks the consent of
// its leg's two parties and the limit of a provider, so a gateway's outdated plan overrides neither (S9).

// providerUse has the fields of pb.Provider.
type providerUse struct{ provided, pending int64 }

// getAvailable returns pb.Provider.available without the holds, for an account with settings and a result of GetLegFunds.
func (u providerUse) getAvailable(legFunds int64, settings *pb.AccountSettings) int64 {
	if settings.GetProviderLimit() == 0 {
		return 0
	}
	return max(min(legFunds, settings.GetProviderLimit()-u.provided-u.pending), 0)
}

// hasConsent reports whether an account may be a party of a move in role.
func (l *Ledger) hasConsent(number int32, role pb.MoveRole) bool {
	settings := l.accounts.GetSettings(number)
	switch role {
	case pb.MoveRole_MOVE_ROLE_AUTOMATIC:
		return isMovedAutomatically(settings, l.getPayingCloseDate() != 0)
	case pb.MoveRole_MOVE_ROLE_PROVIDER:
		return settings.GetProviderLimit() > 0
	}
	return true
}

func isMovedAutomatically(settings *pb.AccountSettings, isForClose bool) bool {
	mode := settings.GetAutomaticMoves()
	return mode == pb.AutomaticMoves_AUTOMATIC_MOVES_ALWAYS || isForClose && mode == pb.AutomaticMoves_AUTOMATIC_MOVES_AT_CLOSE
}

// getPayingCloseDate returns pb.LiquidityResult.close_date.
func (l *Ledger) getPayingCloseDate() uint32 {
	if day := l.days.GetLastDay(); day.GetPhase() == pb.DayBegun && day.PayDue {
		return day.Date
	}
	return 0
}

func (l *Ledger) checkMoveLeg(target *swaps.Leg, purpose *pb.LegPurpose, amount int64) pb.RefusalReason {
	if !l.hasConsent(target.Payer, purpose.PayerRole) || !l.hasConsent(target.Payee, purpose.PayeeRole) {
		return reasonNoLiquidity
	}
	use := l.cashLegs.providerUses[target.Payer]
	switch unusedLimit := l.accounts.GetSettings(target.Payer).GetProviderLimit() - use.provided; {
	case purpose.PayerRole != pb.MoveRole_MOVE_ROLE_PROVIDER:
	case amount > unusedLimit:
		return reasonNoLiquidity
	case amount > unusedLimit-use.pending:
		return pb.RefusalReason_REFUSAL_REASON_CONTENTION
	}
	return noRefusal
}

// applyMoveLeg follows the grant and the end of a leg.
func (l *Ledger) applyMoveLeg(source *swaps.Leg, purpose *pb.LegPurpose, amount int64) {
	change := providerUse{pending: -amount}
	if source.IsGranted() {
		change.pending = amount
	} else if source.GetState() == pb.LegClaimed {
		change.provided = amount
	}
	if purpose.PayerRole == pb.MoveRole_MOVE_ROLE_PROVIDER {
		l.changeProviderUse(source.Payer, change)
	}
	if purpose.PayeeRole == pb.MoveRole_MOVE_ROLE_PROVIDER {
		l.changeProviderUse(source.Payee, providerUse{provided: -change.provided})
	}
}

// changeProviderUse keeps an entry for each account with a limit or with a leg in flight.
func (l *Ledger) changeProviderUse(number int32, change providerUse) {
	use := l.cashLegs.providerUses[number]
	// Receipts have no limit, so only the lower bound can be reached.
	use.provided, use.pending = max(use.provided+change.provided, -swap.Supply), use.pending+change.pending
	if use.pending == 0 && l.accounts.GetSettings(number).GetProviderLimit() == 0 {
		delete(l.cashLegs.providerUses, number)
	} else {
		l.cashLegs.providerUses[number] = use
	}
}

// noteMoveSettings follows a change of an account's settings, which were previous.
func (l *Ledger) noteMoveSettings(number int32, previous, change *pb.AccountSettings) {
	l.cashLegs.countAccount(previous, -1)
	l.cashLegs.countAccount(l.accounts.GetSettings(number), 1)
	if change.ProviderLimit != nil {
		l.changeProviderUse(number, providerUse{provided: -l.cashLegs.providerUses[number].provided})
	}
}

func (s *cashLegState) countAccount(settings *pb.AccountSettings, change int) {
	if isMovedAutomatically(settings, true) {
		s.automaticCount += change
	}
	if isMovedAutomatically(settings, false) {
		s.alwaysCount += change
	}
}

// getLegFunds returns what one new leg could take from an account, or -1 if that is suspended.
func (l *Ledger) getLegFunds(number int32) int64 {
	if number == compact.None {
		return 0
	}
	return l.accounts.GetAccount(number).GetLegFunds(l.accounts.GetSettings(number))
}

// readLiquidity answers a pb.LiquidityQuery. It lists the providers and the positions from views.
func (l *Ledger) readLiquidity(query *pb.LiquidityQuery, result *pb.LedgerQueryResult) historyStep {
	state := &l.cashLegs
	openCount, matchedCount := state.trades.GetCounts()
	liquidity := &pb.LiquidityResult{
		AcceptsLegs: !l.paused && !l.awaitsCompletion && !l.isRetired(), CloseDate: l.getPayingCloseDate(),
		AlwaysAccountCount: uint32(state.alwaysCount), AutomaticAccountCount: uint32(state.automaticCount),
		MatchedTradeCount: uint64(matchedCount), UnmatchedTradeCount: uint64(openCount - matchedCount),
		HasOpenLegs: l.totals.legCounts[pb.LegReserved]+l.totals.legCounts[pb.LegLocked] > 0,
		ChangedAtMs: l.journal.GetLastTimeMS(), LastSequence: l.debts.GetLastSequence(), IsRetired: l.isRetired(),
	}
	result.Liquidity, result.Version = liquidity, uint32(l.version)
	if len(query.Participants) > 0 {
		for _, name := range query.Participants {
			liquidity.Funds = append(liquidity.Funds, l.getLegFunds(l.accounts.FindNumber(name)))
		}
		return nil
	}
	listsPositions := query.ListsPositions && state.automaticCount > 0
	if !listsPositions && len(state.providerUses) == 0 {
		return nil
	}
	open, uses, heldAmounts := l.captureOpenState(), maps.Clone(state.providerUses), l.sumProviderHolds()
	return func(history machine.HistoryReader) (err error) {
		defer open.releaseViews()
		if liquidity.Providers = open.listProviders(uses, heldAmounts); listsPositions {
			liquidity.Positions, err = open.listCashPositions(query, scanPacer{history: history})
		}
		return err
	}
}

func (s *openState) listProviders(uses map[int32]providerUse, heldAmounts map[string]int64) (providers []*pb.Provider) {
	for _, number := range slices.Sorted(maps.Keys(uses)) {
		use, name, settings := uses[number], s.accounts.GetName(number), s.accounts.GetSettings(number)
		if funds := s.accounts.GetAccount(number).GetLegFunds(settings); settings.GetProviderLimit() > 0 && funds >= 0 {
			providers = append(providers, &pb.Provider{
				Participant: name, Limit: settings.GetProviderLimit(), Provided: use.provided, Pending: use.pending,
				Available: max(use.getAvailable(funds, settings)-heldAmounts[name], 0),
			})
		}
	}
	return providers
}

// listCashPositions omits an account that has neither cash nor debts.
func (s *openState) listCashPositions(query *pb.LiquidityQuery, pacer scanPacer) (positions []*pb.CashPosition, err error) {
	type accountSums struct {
		moves.Account
		isSuspended, hasPayments bool
	}
	sums, isForClose := make([]accountSums, s.accounts.GetCount()), query.CloseDate != 0
	for number, source := range s.accounts.ListAccounts() {
		sums[number] = accountSums{
			Account: moves.Account{
				FreeFunds: source.GetFreeFunds(), CashReserve: s.accounts.GetSettings(number).GetCashReserve(),
				MaxLegAmount: source.GetUnusedEscrowCap(), SpendsReserve: true,
			},
			isSuspended: source.IsSuspended(), hasPayments: !isForClose || isPayableBy(source),
		}
	}
	for source := range s.obligations.ListFrom(0, debts.Filter{}) {
		if err := pacer.admitStep(); err != nil {
			return nil, err
		}
		debtor, creditor, amount := &sums[source.GetDebtor()], &sums[source.GetCreditor()], source.GetNettableAmount()
		if amount == 0 || debtor.isSuspended || creditor.isSuspended ||
			isForClose && source.GetAttributes(s.obligations.GetText(source)).ValueDate > query.CloseDate {
			continue
		}
		debtor.Due = moves.AddAmount(debtor.Due, amount)
		if debtor.hasPayments && (query.MaxSequence == 0 || source.GetSequence() <= query.MaxSequence) {
			debtor.Payable, creditor.Receivable = moves.AddAmount(debtor.Payable, amount), moves.AddAmount(creditor.Receivable, amount)
			debtor.SpendsReserve = debtor.SpendsReserve && (isForClose || source.IsUrgent())
		}
	}
	for index, sum := range sums {
		if number := int32(index); !sum.isSuspended && max(sum.FreeFunds, sum.Due) > 0 && isMovedAutomatically(s.accounts.GetSettings(number), isForClose) {
			positions = append(positions, sum.BuildPosition(s.accounts.GetName(number)))
		}
	}
	return positions, nil
}
