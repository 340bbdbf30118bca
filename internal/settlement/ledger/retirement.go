package ledger

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A retired ledger has no funds and no debts, and never accepts any again. Its group keeps running, so its history, its
// statements and its evidence about past cycles stay available. See journal/decisions/retirement.md.

// maxListedBalanceCount bounds the message that refuses a retirement.
const maxListedBalanceCount = 10

func (l *Ledger) isRetired() bool { return l.retiredAtMS != 0 }

// checkNotRetired returns the rejection of a post or a transfer on a retired ledger.
func (l *Ledger) checkNotRetired() *pb.LedgerResult {
	if !l.isRetired() {
		return nil
	}
	return rejectRetired(l.config.ID)
}

// checkSecondLedger returns the rejection of a trade whose second side is on the ledger with number, if that is retired.
func (l *Ledger) checkSecondLedger(number uint32) *pb.LedgerResult {
	if !slices.Contains(l.cashLegs.retiredLedgers, number) {
		return nil
	}
	return rejectRetired(number)
}

func rejectRetired(number uint32) *pb.LedgerResult {
	return newRejection(pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER, "ledger=%d is retired", number)
}

// noteRetirement cancels the open trades with a side on the ledger with number, which can never settle. It is idempotent.
// While trades cannot change, it leaves them to a later note.
func (l *Ledger) noteRetirement(number uint32) *pb.LedgerResult {
	if number <= l.config.ID || number > wire.MaxLedgers {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"note_retirement=%d, expected %d to %d", number, l.config.ID+1, wire.MaxLedgers)
	}
	if index, isNoted := slices.BinarySearch(l.cashLegs.retiredLedgers, number); !isNoted {
		l.cashLegs.retiredLedgers = slices.Insert(slices.Clone(l.cashLegs.retiredLedgers), index, number)
	}
	if l.checkTradesChangeable() != nil {
		return accepted
	}
	for existing := range l.cashLegs.trades.CaptureView().ListTrades(0) {
		if existing.Second.Ledger == number && !existing.IsCancelling() {
			trade := proto.CloneOf(existing)
			trade.First.CancelRequested, trade.Second.CancelRequested = true, true
			l.updateTrade(trade)
		}
	}
	return accepted
}

// retireLedger is idempotent, so it needs no request ID.
func (l *Ledger) retireLedger(command *pb.LedgerCommand) *pb.LedgerResult {
	switch {
	case l.version < machine.VersionRetirement:
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "command has no known kind")
	case l.isRetired():
		return &pb.LedgerResult{Duplicate: true}
	case l.awaitsCompletion:
		return newRejection(pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED,
			"ledger=%d has lost data, and is not retired until an operator has completed its lost legs", l.config.ID)
	}
	if rejection := l.checkGuards(command); rejection != nil && l.version >= machine.VersionGuardTable {
		return rejection
	}
	if holdings := l.listHoldings(); len(holdings) > 0 {
		return newRejection(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"ledger=%d is not retired, because it has %s", l.config.ID, strings.Join(holdings, "; "))
	}
	l.retiredAtMS = l.timeMS
	// The event tells the finder and the members that the ledger takes no cycles, and records the actor.
	l.records.addCall(func(writer *journal.Writer) { writer.AddPaused(true) })
	return accepted
}

// listHoldings describes what keeps the ledger from being retired.
func (l *Ledger) listHoldings() (holdings []string) {
	var balances []string
	fundedCount, issuer := 0, l.accounts.FindNumber(swap.Issuer)
	for number := range int32(l.accounts.GetCount()) {
		if balance := l.accounts.GetAccount(number).GetBalance(); balance != 0 && number != issuer {
			if fundedCount++; fundedCount <= maxListedBalanceCount {
				balances = append(balances, fmt.Sprintf("%q with %d", l.accounts.GetName(number), balance))
			}
		}
	}
	if fundedCount > len(balances) {
		balances = append(balances, fmt.Sprintf("%d more", fundedCount-len(balances)))
	}
	if fundedCount > 0 {
		holdings = append(holdings, "balances, in minor units, of "+strings.Join(balances, ", "))
	}
	if count := l.withdrawals.GetCount(); count > 0 {
		holdings = append(holdings, fmt.Sprintf("pending_withdrawal_count=%d", count))
	}
	l.finishAllOperations()
	if openCount := l.debts.GetOpenCount() + l.deferred.GetCount(); openCount > 0 {
		holdings = append(holdings, fmt.Sprintf("open_obligation_count=%d", openCount))
	}
	if openCount, _ := l.cashLegs.trades.GetCounts(); openCount > 0 {
		holdings = append(holdings, fmt.Sprintf("open_trade_count=%d", openCount))
	}
	counts := &l.totals.legCounts
	if legCount := counts[pb.LegQueued] + counts[pb.LegReserved] + counts[pb.LegLocked]; legCount > 0 {
		holdings = append(holdings, fmt.Sprintf("open_leg_count=%d with escrow_total=%d", legCount, l.accounts.GetTotals().Escrowed))
	}
	return holdings
}
