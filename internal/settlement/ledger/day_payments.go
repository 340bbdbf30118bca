package ledger

import (
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/clearing"
	"github.com/cervane/cervane/internal/settlement/ledger/debts"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A close pays the due debts in rounds. A gateway's command requests one, and it runs at the end of that entry, so a
// cut-off that follows it leaves out no write of the entry. See journal/decisions/close-payments.md.
const (
	// readsPerRoundDebt pairs or obligations are indexed in the time of one payment.
	readsPerRoundDebt = 16
	// After each roundsPerIncrease rounds, the limit of a round grows by its initial value. So no rate of new debts
	// and deposits postpones a cut-off for ever.
	roundsPerIncrease = 64
	// A round may also pay as many debts as were posted since the previous one, up to maxRoundPostCount.
	maxRoundPostCount = 100_000
)

// initialRoundDebtCount debts take a round about 100 ms. Only tests change it.
var initialRoundDebtCount = 20_000

// closePayments is the state of the payments of the day that is BEGUN. pb.ClosePayments documents the fields.
type closePayments struct {
	// pending lacks the changedDebtors of the partitions' indexes.
	pending                 clearing.AccountSet
	date, roundCount        uint32
	indexedAccountCount     int32
	lastSequence            uint64
	hasIndex, hasPaidAllDue bool
}

// roundRequest is what the commands of the current entry have asked for.
type roundRequest struct {
	// date is 0 without a request.
	date uint32
	// cutOff is the command that moves the day on if the round leaves nothing to pay, or nil.
	cutOff *pb.LedgerDay
	// maxDebtCount is that of the last pb.PayDueCommand.
	maxDebtCount uint32
}

// isPausedByOperator is true while a close pays nothing on the ledger. A backup's pause only delays the payments.
func (l *Ledger) isPausedByOperator() bool { return l.paused && !l.isPausedOnlyByBackup() }

func (l *Ledger) requestPaymentRound(command *pb.PayDueCommand) *pb.LedgerResult {
	date := command.GetDate()
	if l.isPausedOnlyByBackup() {
		return newRejection(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "ledger=%d is paused by a backup", l.config.ID)
	}
	result := &pb.DayResult{}
	if day := l.days.FindDay(date); day.GetPhase() == pb.DayBegun && day.PayDue && !l.paused {
		if l.round.date != date {
			l.round = roundRequest{date: date}
		}
		if l.version >= machine.VersionRoundSizes {
			l.round.maxDebtCount = command.MaxDebtCount
		}
		result.HasPaymentsLeft = l.payments == nil || l.payments.date != date || !l.payments.hasPaidAllDue
	}
	return &pb.LedgerResult{Day: result}
}

// finishPaymentRequests runs at the end of each entry, without workers and after removeClosedObligations.
func (l *Ledger) finishPaymentRequests(previousTimeMS int64) {
	request, isRequested := l.round, l.round.date != 0
	l.round = roundRequest{}
	l.dropEndedPayments()
	if cutOff := l.continueDrain(previousTimeMS); cutOff != nil && request.cutOff == nil {
		request = roundRequest{date: cutOff.Date, cutOff: cutOff}
	}
	if request.date == 0 || l.days.FindDay(request.date).Phase != pb.DayBegun {
		return
	}
	isPaying := !l.isPausedByOperator()
	isFinished := !isPaying || (isRequested || !l.hasGrantedLegs()) && l.runPaymentRound(request)
	switch drains := isPaying && l.version >= machine.VersionDrainedCutOff; {
	case request.cutOff == nil:
	case drains && l.hasGrantedLegs():
		l.drainLegs(request.cutOff)
	case isFinished:
		day := l.replaceDay(request.date)
		if drains {
			day.HasPaidDue, day.UnpaidDebtors = true, l.listUnpaidDebtors(day.Date)
		}
		l.moveDayToPhase(day, request.cutOff)
		if l.dropEndedPayments(); drains {
			l.recheckAllQueues()
		}
	}
}

func (l *Ledger) dropEndedPayments() {
	if l.payments != nil && l.days.FindDay(l.payments.date).GetPhase() != pb.DayBegun {
		l.payments = nil
		l.debts.SetCloseIndex(false)
	}
}

// runPaymentRound reports whether it has left nothing that the close of request.date can pay.
func (l *Ledger) runPaymentRound(request roundRequest) (isFinished bool) {
	date, initialDebtCount := request.date, initialRoundDebtCount
	if request.maxDebtCount != 0 {
		initialDebtCount = min(initialDebtCount, int(request.maxDebtCount))
	}
	if l.payments == nil {
		l.payments = &closePayments{date: date, lastSequence: l.debts.GetLastSequence()}
		l.debts.SetCloseIndex(true)
	}
	state, book := l.payments, newCloseBook(l, date)
	maxDebtCount := initialDebtCount*(1+int(state.roundCount/roundsPerIncrease)) +
		min(int(l.debts.GetLastSequence()-state.lastSequence), maxRoundPostCount)
	state.roundCount, state.lastSequence = state.roundCount+1, l.debts.GetLastSequence()
	// A debt that lacks its mark, or its entry in the index, may be its debtor's oldest.
	if l.awaitsRelease() || !l.indexDueDebts(book, maxDebtCount*readsPerRoundDebt) {
		return false
	}
	book.payRound(&state.pending, maxDebtCount)
	isFinished = state.pending.IsEmpty()
	state.hasPaidAllDue = state.hasPaidAllDue || isFinished
	return isFinished
}

// indexDueDebts indexes debtors until it has read maxReadCount records, and reports whether all have been indexed.
func (l *Ledger) indexDueDebts(book *paymentBook, maxReadCount int) bool {
	state := l.payments
	for readCount := 0; !state.hasIndex && readCount < maxReadCount; readCount++ {
		debtor := state.indexedAccountCount
		if debtCount := l.getDebts(debtor).BuildDueQueue(book.kind, debtor, book.filter); debtCount > 0 {
			state.pending.AddAccount(debtor)
			readCount += debtCount
		}
		state.indexedAccountCount++
		state.hasIndex = int(state.indexedAccountCount) == l.accounts.GetCount()
	}
	return state.hasIndex
}

// newCloseBook returns the book of the close of date.
func newCloseBook(l *Ledger, date uint32) *paymentBook {
	return &paymentBook{
		ledger: l, kind: debts.IndexClose, requestIDPrefix: "close",
		actor: wire.NewActor(pb.ActorRole_ACTOR_ROLE_OPERATOR, swap.CloseOperator, ""),
		filter: func(candidate debts.Ref) bool {
			return isPayableTo(l.accounts.GetAccount(candidate.GetRecord().GetCreditor())) &&
				candidate.GetAttributes().ValueDate <= date
		},
	}
}

// encodeClosePayments returns nil unless a close is paying.
func (l *Ledger) encodeClosePayments() *pb.ClosePayments {
	state := l.payments
	if state == nil {
		return nil
	}
	pending := state.pending.CloneTrimmed()
	l.debts.AddChangedDebtors(debts.IndexClose, &pending)
	return &pb.ClosePayments{
		Date: state.date, RoundCount: state.roundCount, IndexedAccountCount: state.indexedAccountCount,
		LastSequence: state.lastSequence, HasIndex: state.hasIndex, HasPaidAllDue: state.hasPaidAllDue,
		PendingAccounts: pending.CloneTrimmed(),
	}
}

// loadClosePayments follows the loading of every account and obligation. message may be nil.
func (l *Ledger) loadClosePayments(message *pb.ClosePayments) {
	if message == nil {
		return
	}
	l.payments = &closePayments{
		date: message.Date, roundCount: message.RoundCount, indexedAccountCount: message.IndexedAccountCount,
		lastSequence: message.LastSequence, hasIndex: message.HasIndex, hasPaidAllDue: message.HasPaidAllDue,
		pending: message.PendingAccounts,
	}
	l.debts.SetCloseIndex(true)
	book := newCloseBook(l, message.Date)
	for debtor := range message.IndexedAccountCount {
		l.getDebts(debtor).BuildDueQueue(book.kind, debtor, book.filter)
	}
}
