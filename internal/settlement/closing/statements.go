package closing

import (
	"cmp"
	"context"
	"encoding/hex"
	"math"
	"slices"
	"unsafe"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// writeStatements builds, stores and seals one ledger's day, which has no open leg.
//
// A closing balance is the present one less the later days' movements. It owes nothing to the
// previous day's statement, so their continuity is a check that the audit can make.
func (c *Closer) writeStatements(ctx context.Context, ledger uint32, day, previous *pb.LedgerDay) *pb.Error {
	state, err := c.readOpenState(ctx, ledger)
	if err != nil {
		return err
	}
	collector := newDayCollector(day, previous, len(state.Accounts))
	if err := c.collectJournal(ctx, ledger, state.Cursor, collector); err != nil {
		return err
	}
	collector.addOpenReferences(state)
	unpaid := collector.listUnpaidDebts(state)
	description := c.environment.ListLedgers()[ledger-1]
	index := &pb.ArchiveIndex{
		Date: swap.FormatDate(day.Date), PreviousDate: swap.FormatDate(previous.GetDate()),
		PreviousSha256: previous.GetSeal().GetIndexSha256(), Ledger: ledger, LedgerCount: day.LedgerCount,
		Currency: description.Currency, DecimalPlaces: description.DecimalPlaces,
		CutOffCursor: day.CutOffCursor, CutOffAtMs: day.CutOffAtMs, Totals: collector.buildTotals(unpaid),
		HasExactUnpaid: true,
	}
	writer := archive.NewWriter(index, func(record []byte) (uint64, error) {
		store := &pb.DayCommand_StoreBlocks{StoreBlocks: &pb.StoreBlocksCommand{Date: day.Date, Record: record}}
		var result *pb.LedgerResult
		result, err = c.environment.ExecuteOnLedger(ctx, ledger, pb.NewDayCommand(&pb.DayCommand{Kind: store}))
		if err != nil {
			return 0, err
		}
		return result.Day.GetRecordCursor(), nil
	})
	collector.writeAccounts(writer, state.Accounts, unpaid)
	seal := &pb.DaySeal{
		Date: day.Date, Totals: index.Totals, NextAfterCursor: collector.nextAfterCursor,
		NextFromMs: collector.nextFromMS,
		LastCursor: collector.lastCursor,
	}
	// The writer's only error is that of the store, which is in err.
	_ = writer.FinishDay(seal)
	if err != nil {
		return err
	}
	command := &pb.DayCommand{Kind: &pb.DayCommand_Seal{Seal: seal}}
	_, err = c.environment.ExecuteOnLedger(ctx, ledger, pb.NewDayCommand(command))
	return err
}

func (c *Closer) collectJournal(
	ctx context.Context, ledger uint32, lastCursor uint64, collector *dayCollector,
) *pb.Error {
	for {
		page := &pb.JournalRange{AfterCursor: collector.lastCursor, LastCursor: lastCursor}
		result, err := queryDay(ctx, c.environment, ledger, &pb.DayQuery{Kind: &pb.DayQuery_Journal{Journal: page}})
		if err != nil || len(result.Day.GetBatches()) == 0 {
			return err
		}
		for index, cursor := range result.Day.Cursors {
			if err := collector.collectBatch(cursor, result.Day.Batches[index]); err != nil {
				return pb.NewError(pb.ErrorCode_ERROR_CODE_INTERNAL, "cursor=%d of ledger=%d: %v", cursor, ledger, err)
			}
		}
	}
}

func (c *dayCollector) addOpenReferences(state *pb.LedgerQueryResult) {
	numbers := make(map[string]uint32, len(state.Accounts))
	for number, account := range state.Accounts {
		numbers[account.Participant] = uint32(number)
	}
	for _, debt := range state.Obligations {
		if debt.Settled > 0 {
			c.addReferences(numbers[debt.Debtor], debt.Id, debt.Reference, debt.CounterpartyId)
		}
	}
}

// listUnpaidDebts returns, in posting order, what was due at the cut-off and is open or was paid by a later day.
func (c *dayCollector) listUnpaidDebts(state *pb.LedgerQueryResult) (unpaid []*pb.UnpaidDebt) {
	debts, laterAmounts := state.Obligations, map[[2]string]int64{}
	for key, later := range c.laterPayments {
		debtor := state.Accounts[key.debtor].Participant
		laterAmounts[[2]string{debtor, key.id}] = later.amount
		if closed := later.closed; closed != nil {
			debts = append(debts, &pb.Obligation{
				Debtor: debtor, Id: key.id, Creditor: state.Accounts[later.creditor].Participant,
				Sequence: closed.Sequence,
				DueAtMs:  closed.DueAtMS, Reference: closed.Reference, CounterpartyId: closed.CounterpartyID,
			})
		}
	}
	slices.SortFunc(debts, func(left, right *pb.Obligation) int { return cmp.Compare(left.Sequence, right.Sequence) })
	for _, debt := range debts {
		if debt.Sequence <= c.postedCount && swap.IsDueInClose(debt.DueAtMs, c.day.Date, c.day.CutOffAtMs) {
			unpaid = append(unpaid, &pb.UnpaidDebt{
				Debtor: debt.Debtor, ObligationId: debt.Id, Creditor: debt.Creditor,
				Amount:    debt.Amount - debt.Settled + laterAmounts[[2]string{debt.Debtor, debt.Id}],
				Reference: debt.Reference, CounterpartyId: debt.CounterpartyId,
				IsHeld: debt.HeldByDebtor || debt.HeldByCreditor,
			})
		}
	}
	return unpaid
}

func (c *dayCollector) buildTotals(unpaid []*pb.UnpaidDebt) *pb.DayTotals {
	var unpaidAmount money.Total
	for _, debt := range unpaid {
		unpaidAmount.Add(debt.Amount)
	}
	return &pb.DayTotals{
		EntryCount: 2 * uint64(len(c.movements)), PaidCount: c.paidCount,
		PaidAmount:  c.paidAmount.GetCapped(math.MaxInt64),
		UnpaidCount: uint64(len(unpaid)), UnpaidAmount: unpaidAmount.GetCapped(math.MaxInt64),
	}
}

// writeAccounts requires accounts in the order of their numbers.
func (c *dayCollector) writeAccounts(writer *archive.Writer, accounts []*pb.Account, unpaid []*pb.UnpaidDebt) {
	movementIndexes, unpaidByName := make([][]int32, len(accounts)), map[string][]*pb.UnpaidDebt{}
	for index := range c.movements {
		for _, number := range [...]uint32{c.movements[index].payer, c.movements[index].payee} {
			movementIndexes[number] = append(movementIndexes[number], int32(index))
		}
	}
	for _, debt := range unpaid {
		unpaidByName[debt.Debtor] = append(unpaidByName[debt.Debtor], debt)
		unpaidByName[debt.Creditor] = append(unpaidByName[debt.Creditor], debt)
	}
	numbers, names := make([]uint32, len(accounts)), make([]string, len(accounts))
	for number, account := range accounts {
		numbers[number], names[number] = uint32(number), account.Participant
	}
	slices.SortFunc(numbers, func(left, right uint32) int { return cmp.Compare(names[left], names[right]) })
	texts := unsafe.String(unsafe.SliceData(c.texts), len(c.texts))
	renderer := &entryRenderer{collector: c, names: names, texts: texts}
	for _, number := range numbers {
		account := accounts[number]
		closingBalance := account.Balance + account.Escrowed - c.laterChanges[number]
		balance := closingBalance - c.changes[number]
		writer.StartAccount(account.Participant, balance, closingBalance)
		for _, index := range movementIndexes[number] {
			entry := renderer.renderEntry(&c.movements[index], number)
			balance += entry.BalanceChange
			entry.Balance = balance
			writer.AddEntry(entry)
		}
		for _, debt := range unpaidByName[account.Participant] {
			writer.AddUnpaid(debt)
		}
	}
}

// entryRenderer reuses one message, because a day has millions of entries.
type entryRenderer struct {
	collector *dayCollector
	// names is indexed by account number, and texts aliases dayCollector.texts.
	names   []string
	texts   string
	entry   pb.StatementEntry
	cycleID [2 * swap.SecretSize]byte
}

// renderEntry returns the entry of paid for the account owner. It is valid until the next call.
func (r *entryRenderer) renderEntry(paid *movement, owner uint32) *pb.StatementEntry {
	entry, sourceStart := &r.entry, paid.textOffset+int(paid.idLength)
	sourceEnd := sourceStart + int(paid.sourceLength)
	*entry = pb.StatementEntry{
		TimeMs: paid.timeMS, Kind: pb.EntryKind(paid.payeeKind), Counterparty: r.names[paid.payer],
		Amount: paid.amount, BalanceChange: paid.amount, ObligationId: r.texts[paid.textOffset:sourceStart],
		Operator: r.texts[sourceEnd:][:paid.operatorLength],
	}
	references := r.collector.references[obligationKey{paid.payer, entry.ObligationId}]
	entry.Reference, entry.CounterpartyId = references.reference, references.counterpartyID
	if owner == paid.payer {
		entry.Kind, entry.Counterparty = pb.EntryKind(paid.payerKind), r.names[paid.payee]
		entry.BalanceChange = -paid.amount
	}
	if paid.isLeg {
		hex.Encode(r.cycleID[:], r.collector.texts[sourceStart:sourceEnd])
		entry.CycleId = unsafe.String(&r.cycleID[0], len(r.cycleID))
	} else {
		entry.RequestId = r.texts[sourceStart:sourceEnd]
	}
	return entry
}
