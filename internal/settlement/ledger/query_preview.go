package ledger

import (
	"maps"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/clearing"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/moves"
	"github.com/cervane/cervane/internal/settlement/preview"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// previewClose copies no record while it holds up the ledger.
func (l *Ledger) previewClose(query *pb.ClosePreviewQuery, result *pb.LedgerQueryResult) (historyStep, *pb.Error) {
	if l.HasReleaseBacklog() {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"ledger=%d is still loading the debts of a value date that has begun", l.config.ID)
	}
	if l.awaitsCompletion {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "ledger=%d awaits its lost legs, and takes no part in a close", l.config.ID)
	}
	state, excluded := l.captureOpenState(), l.accounts.FindNumber(query.WithoutParticipant)
	message := &pb.ClosePreview{Ledger: l.config.ID, TimeMs: l.timeMS, Paused: l.isPausedByOperator()}
	if excluded != compact.None {
		result.Accounts = []*pb.Account{l.describeAccount(excluded)}
	}
	mayMoveCash := query.AcceptsRemainder && l.cashLegs.automaticCount > 0 && !message.Paused
	providerUses := maps.Clone(l.cashLegs.providerUses)
	return func(history machine.HistoryReader) error {
		book := preview.NewBook(message, state.accounts.GetCount())
		var accounts []*pb.PreviewAccount
		if mayMoveCash && state.accounts.GetCount() <= preview.MaxRemainderAccounts {
			accounts = state.listPreviewAccounts(excluded, providerUses)
		}
		if err := state.loadPreview(book, accounts, excluded, message.Paused, history); err != nil {
			return err
		}
		if err := book.PayDebts(func() error { return machine.AdmitScan(history) }); err != nil {
			return err
		}
		if mayMoveCash {
			result.PreviewRemainder = book.BuildRemainder(accounts)
		}
		if result.PreviewRemainder == nil {
			book.FinishSummary(state.accounts.GetName, int(query.Limit))
		}
		result.ClosePreview = message
		return nil
	}, nil
}

// listPreviewAccounts returns each account's name, and what decides about its moves. excluded may be compact.None.
func (s *openState) listPreviewAccounts(excluded int32, providerUses map[int32]providerUse) (listed []*pb.PreviewAccount) {
	for number, source := range s.accounts.ListAccounts() {
		account, settings := &pb.PreviewAccount{Shortfall: &pb.Shortfall{Participant: s.accounts.GetName(number)}}, s.accounts.GetSettings(number)
		if listed = append(listed, account); number == excluded || source.IsSuspended() {
			continue
		}
		account.CashReserve, account.MaxLegAmount = settings.GetCashReserve(), source.GetUnusedEscrowCap()
		account.MovesAutomatically = isMovedAutomatically(settings, true)
		if limit, use := settings.GetProviderLimit(), providerUses[number]; limit > 0 {
			account.UnusedProviderLimit = new(limit - use.provided - use.pending)
		}
	}
	return listed
}

// loadPreview releases the views, and completes listed, which may be nil. excluded may be compact.None.
func (s *openState) loadPreview(
	book *preview.Book, listed []*pb.PreviewAccount, excluded int32, isPaused bool, history machine.HistoryReader,
) error {
	defer s.releaseViews()
	var payers, payees clearing.AccountSet
	for number, account := range s.accounts.ListAccounts() {
		book.Funds[number] = account.GetFreeFunds()
		if number != excluded && isPayableBy(account) && !isPaused {
			payers.AddAccount(number)
		}
		if number != excluded && isPayableTo(account) {
			payees.AddAccount(number)
		}
	}
	pacer := scanPacer{history: history}
	for source := range s.obligations.ListFrom(0, debts.Filter{}) {
		if err := pacer.admitStep(); err != nil {
			return err
		}
		switch debt := describeDebt(source); {
		case debt.Amount == 0 || source.HasFlag(debts.FlagNotDue):
		case source.IsEligible() && payers.HasAccount(debt.Debtor) && payees.HasAccount(debt.Creditor):
			book.AddDebt(debt)
		default:
			book.AddBlockedDebt(debt)
			if listed != nil && source.IsEligible() && payees.HasAccount(debt.Creditor) {
				listed[debt.Debtor].SelfPaidAmount = moves.AddAmount(listed[debt.Debtor].SelfPaidAmount, debt.Amount)
			}
		}
	}
	return nil
}
