package ledger

import (
	"cmp"
	"math"
	"slices"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/clearing"
	"github.com/cervane/cervane/internal/settlement/ledger/accounts"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// previewRoundDebtCount debts are paid between two checks for the cancellation of a preview. Larger rounds are faster.
const previewRoundDebtCount = 200_000

// closePreview runs the rounds of a close on a copy of the due debts.
type closePreview struct {
	*pb.ClosePreview
	book *clearing.MemoryBook
	// shortfalls is indexed by account number.
	shortfalls []pb.Shortfall
}

// previewClose copies no record while it holds up the ledger.
func (l *Ledger) previewClose(query *pb.ClosePreviewQuery, result *pb.LedgerQueryResult) (historyStep, *pb.Error) {
	if l.HasReleaseBacklog() {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"ledger=%d is still loading the debts of a value date that has begun", l.config.ID)
	}
	state, excluded := l.captureOpenState(), l.accounts.FindNumber(query.WithoutParticipant)
	message := &pb.ClosePreview{Ledger: l.config.ID, TimeMs: l.timeMS, Paused: l.isPausedByOperator()}
	if excluded != compact.None {
		result.Accounts = []*pb.Account{l.describeAccount(excluded)}
	}
	return func(history machine.HistoryReader) error {
		accountCount := state.accounts.GetCount()
		preview := closePreview{message, clearing.NewMemoryBook(accountCount), make([]pb.Shortfall, accountCount)}
		if err := preview.loadState(state, excluded, history); err != nil {
			return err
		}
		err := preview.book.RunRounds(previewRoundDebtCount, func(payments []clearing.Payment) error {
			preview.addPayments(payments)
			return machine.AdmitScan(history)
		})
		if err == nil {
			preview.listShortfalls(state.accounts, int(query.Limit))
			result.ClosePreview = message
		}
		return err
	}, nil
}

// loadState releases the views of state. excluded may be compact.None.
func (p *closePreview) loadState(state *openState, excluded int32, history machine.HistoryReader) error {
	defer state.releaseViews()
	var payers, payees clearing.AccountSet
	for number, account := range state.accounts.ListAccounts() {
		p.book.Funds[number] = account.GetFreeFunds()
		if number != excluded && isPayableBy(account) && !p.Paused {
			payers.AddAccount(number)
		}
		if number != excluded && isPayableTo(account) {
			payees.AddAccount(number)
		}
	}
	pacer := scanPacer{history: history}
	for source := range state.obligations.ListFrom(0, debts.Filter{}) {
		if err := pacer.admitStep(); err != nil {
			return err
		}
		switch debt := describeDebt(source); {
		case debt.Amount == 0 || source.HasFlag(debts.FlagNotDue):
		case source.IsEligible() && payers.HasAccount(debt.Debtor) && payees.HasAccount(debt.Creditor):
			p.book.AddDebt(debt)
		default:
			p.addUnpaid(debt)
			addCapped(&p.shortfalls[debt.Debtor].BlockedAmount, debt.Amount)
		}
	}
	return nil
}

func (p *closePreview) addPayments(payments []clearing.Payment) {
	for _, payment := range payments {
		if payment.IsSetOff {
			addCapped(&p.SetOffAmount, payment.Amount)
		} else {
			addCapped(&p.CashAmount, payment.Amount)
		}
	}
}

func (p *closePreview) addUnpaid(debt clearing.Debt) {
	p.UnpaidCount++
	p.shortfalls[debt.Debtor].UnpaidCount++
	addCapped(&p.UnpaidAmount, debt.Amount)
	addCapped(&p.shortfalls[debt.Debtor].UnpaidAmount, debt.Amount)
	addCapped(&p.shortfalls[debt.Creditor].UnpaidReceivable, debt.Amount)
}

// listShortfalls follows the last round.
func (p *closePreview) listShortfalls(names accounts.NameSource, limit int) {
	for number, owed := range p.book.Debts {
		for _, debt := range owed {
			if debt.Amount > 0 {
				p.addUnpaid(debt)
			}
		}
		if shortfall := &p.shortfalls[number]; shortfall.UnpaidCount > 0 {
			shortfall.Participant = names.GetName(int32(number))
			p.Shortfalls = append(p.Shortfalls, shortfall)
		}
	}
	slices.SortStableFunc(p.Shortfalls, func(left, right *pb.Shortfall) int {
		return cmp.Compare(right.UnpaidAmount, left.UnpaidAmount)
	})
	p.UnpaidDebtorCount = uint64(len(p.Shortfalls))
	p.Shortfalls = p.Shortfalls[:min(len(p.Shortfalls), limit)]
}

// addCapped takes an amount that is not negative.
func addCapped(sum *int64, amount int64) { *sum += min(amount, math.MaxInt64-*sum) }
