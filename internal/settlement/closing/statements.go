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

// leaseRenewalLeadMS before its end, a lease is renewed. It is two thirds of a lease.
const leaseRenewalLeadMS = 10_000

// writeStatements builds, stores and seals one ledger's day, which has no open leg.
//
// A closing balance is the present one less the later days' movements. It owes nothing to the
// previous day's statement, so their continuity is a check that the audit can make.
//
// The debts and the accounts are read in pages while the ledger runs, so the journal brings each to the same cursor.
func (c *Closer) writeStatements(ctx context.Context, ledger uint32, day, previous *pb.LedgerDay) *pb.Error {
	reader := &leasingEnvironment{Environment: c.environment, holder: c.name, day: day}
	table, err := readOpenDebts(ctx, reader, ledger)
	if err != nil {
		return err
	}
	pages, err := readAccountPages(ctx, reader, ledger)
	if err != nil {
		return err
	}
	var accounts []*pb.Account
	for _, page := range pages {
		accounts = append(accounts, page.Accounts...)
	}
	collector, closingBalances := newDayCollector(day, previous, len(accounts), table.firstCursor), []int64{}
	for _, page := range pages {
		if err := collectJournal(ctx, reader, ledger, page.Cursor, collector); err != nil {
			return err
		}
		for _, account := range page.Accounts {
			laterChange := collector.laterChanges[len(closingBalances)]
			closingBalances = append(closingBalances, account.Balance+account.Escrowed-laterChange)
		}
	}
	collector.selectUnpaidDebts(table, accounts)
	description := c.environment.ListLedgers()[ledger-1]
	index := &pb.ArchiveIndex{
		Date: swap.FormatDate(day.Date), PreviousDate: swap.FormatDate(previous.GetDate()),
		PreviousSha256: previous.GetSeal().GetIndexSha256(), Ledger: ledger, LedgerCount: day.LedgerCount,
		Currency: description.Currency, DecimalPlaces: description.DecimalPlaces,
		CutOffCursor: day.CutOffCursor, CutOffAtMs: day.CutOffAtMs, Totals: collector.buildTotals(table.debts),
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
	collector.writeAccounts(writer, accounts, closingBalances, table)
	seal := &pb.DaySeal{
		Date: day.Date, Totals: index.Totals, NextAfterCursor: collector.nextAfterCursor,
		NextFromMs: collector.nextFromMS,
		LastCursor: collector.lastCursor,
	}
	// The day's own events stay until the next close, so that the audit can compare them with the statements.
	// Only the cluster's first day has CompleteFromMs, and its first events may have expired already.
	if day.CompleteFromMs == 0 {
		seal.NextFromMs = collector.startMS
	}
	// The audit's default period starts at the previous cut-off, and a shard's outcome can precede every ledger's batch.
	if previous != nil {
		seal.NextFromMs = min(seal.NextFromMs, previous.CutOffAtMs)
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

// leasingEnvironment renews the lease of day during a long read, so that no other gateway repeats the work.
// It continues without the lease, because on a slow link one page can outlast it, for every gateway in turn.
// The ledger accepts the first seal.
type leasingEnvironment struct {
	Environment
	holder string
	day    *pb.LedgerDay
}

func (e *leasingEnvironment) QueryLedger(
	ctx context.Context, ledger uint32, query *pb.LedgerQuery,
) (*pb.LedgerQueryResult, *pb.Error) {
	result, err := e.Environment.QueryLedger(ctx, ledger, query)
	if err != nil || result.TimeMs < e.day.LeaseUntilMs-leaseRenewalLeadMS {
		return result, err
	}
	lease := buildAdvance(e.day, pb.DayFenced)
	lease.LeaseHolder = e.holder
	e.day, err = advanceDay(ctx, e.Environment, ledger, lease)
	if err == nil && e.day.Phase == pb.DayClosed {
		err = newUnavailableError("another gateway has closed date=%s on ledger=%d", swap.FormatDate(lease.Date), ledger)
	}
	return result, err
}

func collectJournal(
	ctx context.Context, environment Environment, ledger uint32, lastCursor uint64, collector *dayCollector,
) *pb.Error {
	for {
		page := &pb.JournalRange{AfterCursor: collector.lastCursor, LastCursor: lastCursor}
		result, err := queryDay(ctx, environment, ledger, &pb.DayQuery{Kind: &pb.DayQuery_Journal{Journal: page}})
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

func (c *dayCollector) buildTotals(unpaid []openDebt) *pb.DayTotals {
	var unpaidAmount money.Total
	for _, debt := range unpaid {
		unpaidAmount.Add(debt.amount)
	}
	return &pb.DayTotals{
		EntryCount: 2 * uint64(len(c.movements)), PaidCount: c.paidCount,
		PaidAmount: c.paidAmount.GetCapped(math.MaxInt64), SetOffAmount: c.setOffAmount.GetCapped(math.MaxInt64),
		UnpaidCount: uint64(len(unpaid)), UnpaidAmount: unpaidAmount.GetCapped(math.MaxInt64),
	}
}

// writeAccounts requires accounts and closingBalances in the order of their numbers.
func (c *dayCollector) writeAccounts(
	writer *archive.Writer, accounts []*pb.Account, closingBalances []int64, unpaid *debtTable,
) {
	movementIndexes, unpaidIndexes := make([][]int32, len(accounts)), make([][]int32, len(unpaid.names))
	for index := range c.movements {
		for _, number := range [...]uint32{c.movements[index].payer, c.movements[index].payee} {
			movementIndexes[number] = append(movementIndexes[number], int32(index))
		}
	}
	for index, debt := range unpaid.debts {
		for _, party := range [...]uint32{debt.debtor, debt.creditor} {
			unpaidIndexes[party] = append(unpaidIndexes[party], int32(index))
		}
	}
	numbers, names := make([]uint32, len(accounts)), make([]string, len(accounts))
	for number, account := range accounts {
		numbers[number], names[number] = uint32(number), account.Participant
	}
	slices.SortFunc(numbers, func(left, right uint32) int { return cmp.Compare(names[left], names[right]) })
	texts := unsafe.String(unsafe.SliceData(c.texts), len(c.texts))
	renderer, message := &entryRenderer{collector: c, names: names, texts: texts}, pb.UnpaidDebt{}
	for _, number := range numbers {
		balance := closingBalances[number] - c.changes[number]
		writer.StartAccount(names[number], balance, closingBalances[number])
		c.interleaveSetOffs(movementIndexes[number], number)
		for _, index := range movementIndexes[number] {
			entry := renderer.renderEntry(&c.movements[index], number)
			balance += entry.BalanceChange
			entry.Balance = balance
			writer.AddEntry(entry)
		}
		if party, isParty := unpaid.nameIndexes[names[number]]; isParty {
			for _, index := range unpaidIndexes[party] {
				writer.AddUnpaid(unpaid.describeUnpaid(&unpaid.debts[index], &message))
			}
		}
	}
}

// interleaveSetOffs reorders the set-offs of each round of a close among indexes, the movements of the account owner.
// They sum to zero, but their receipts alone may exceed the range of a balance. So each receipt is paid on at once.
func (c *dayCollector) interleaveSetOffs(indexes []int32, owner uint32) {
	var payments, receipts []int32
	for len(indexes) > 0 {
		payments, receipts = payments[:0], receipts[:0]
		for _, index := range indexes {
			if next := &c.movements[index]; !next.isSetOffOfClose() || next.timeMS != c.movements[indexes[0]].timeMS {
				break
			} else if next.payer == owner {
				payments = append(payments, index)
			} else {
				receipts = append(receipts, index)
			}
		}
		count, paidCount, sum := len(payments)+len(receipts), 0, int64(0)
		for position := range count {
			if receivedCount := position - paidCount; paidCount < len(payments) && (sum > 0 || receivedCount == len(receipts)) {
				indexes[position] = payments[paidCount]
				paidCount, sum = paidCount+1, sum-c.movements[indexes[position]].amount
			} else {
				indexes[position] = receipts[receivedCount]
				sum += c.movements[indexes[position]].amount
			}
		}
		indexes = indexes[max(count, 1):]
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
