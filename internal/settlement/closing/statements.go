package closing

import (
	"context"
	"errors"
	"math"

	"github.com/cervane/cervane/internal/base/extsort"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// leaseRenewalLeadMS before its end, a lease is renewed. It is two thirds of a lease.
	leaseRenewalLeadMS = 10_000
	// recordsPerLeaseCheck sorted records take under a second.
	recordsPerLeaseCheck = 1 << 18
)

// maxSortRunBytes bounds the memory of each of a ledger's two sorts. Only tests change it.
var maxSortRunBytes = 32 << 20

// statementTask builds the statements of one ledger's day, which has no open leg. It reads the due debts, the accounts
// and the journal since the previous day, and keeps only the accounts in memory.
//
// A closing balance is the present one less the later days' movements. It owes nothing to the
// previous day's statement, so their continuity is a check that the audit can make.
//
// The debts and the accounts are read in pages while the ledger runs, so the journal brings each to the same cursor.
type statementTask struct {
	environment Environment
	ledger      uint32
	holder      string
	// lease is the ledger's latest record of the day.
	lease       *pb.LedgerDay
	recordCount int
	// holdsHistory is true if the previous day may be open on another ledger.
	holdsHistory bool
	// version is the ledger's, as readDueDebts has read it.
	version uint32
}

// writeStatements builds, stores and seals one ledger's day. horizonsMS is the result of listHorizons. It stores nothing
// if the day has a trade with awaitedLedger, whose horizon is unknown.
func (c *Closer) writeStatements(
	ctx context.Context, ledger uint32, day, previous *pb.LedgerDay, horizonsMS []int64,
) (awaitedLedger uint32, err *pb.Error) {
	task := &statementTask{environment: c.environment, ledger: ledger, holder: c.name, lease: day}
	task.holdsHistory = previous != nil && previous.Date > c.closedDate
	debts := newDebtJoin(extsort.NewSorter(maxSortRunBytes, c.environment.CreateSortFile))
	accounts := &accountStatements{sorter: extsort.NewSorter(maxSortRunBytes, c.environment.CreateSortFile)}
	defer debts.sorter.Close()
	defer accounts.sorter.Close()
	debtsCursor, err := task.readDueDebts(ctx, debts)
	if err != nil {
		return 0, err
	}
	collector := newDayCollector(day, previous, accounts, debts, debtsCursor)
	collector.horizonsMS = horizonsMS
	if err := task.readAccountsAndJournal(ctx, collector); err != nil || collector.awaitedLedger != 0 {
		return collector.awaitedLedger, err
	}
	sortErr := debts.visitDebts(func() error { return task.checkLease(ctx) }, accounts.addMovement, collector.addIfUnpaid)
	if debts.sorter.Close(); sortErr == nil {
		sortErr = task.storeStatements(ctx, collector)
	}
	if err, isRejection := errors.AsType[*pb.Error](sortErr); isRejection || sortErr == nil {
		return 0, err
	}
	// The gateway's disk may be full. Another gateway takes over once the lease has ended.
	return 0, pb.NewError(pb.ErrorCode_ERROR_CODE_INTERNAL, "%v", sortErr)
}

// queryLedger renews the lease during a long read, so that no other gateway repeats the work. It continues without the
// lease, because on a slow link one page can outlast it, for every gateway in turn. The ledger accepts the first seal.
func (t *statementTask) queryLedger(ctx context.Context, query *pb.LedgerQuery) (*pb.LedgerQueryResult, *pb.Error) {
	result, err := t.environment.QueryLedger(ctx, t.ledger, query)
	if err != nil || result.TimeMs < t.lease.LeaseUntilMs-leaseRenewalLeadMS {
		return result, err
	}
	renewal := buildAdvance(t.lease, pb.DayFenced)
	renewal.LeaseHolder = t.holder
	t.lease, err = advanceDay(ctx, t.environment, t.ledger, renewal)
	if err == nil && t.lease.Phase == pb.DayClosed {
		err = newUnavailableError("another gateway has closed date=%s on ledger=%d", swap.FormatDate(renewal.Date), t.ledger)
	}
	return result, err
}

func (t *statementTask) readStatus(ctx context.Context) (*pb.LedgerQueryResult, *pb.Error) {
	return t.queryLedger(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Status{Status: &pb.LedgerStatusQuery{}}})
}

// checkLease is called for each sorted record.
func (t *statementTask) checkLease(ctx context.Context) error {
	if t.recordCount++; t.recordCount%recordsPerLeaseCheck == 0 {
		if _, err := t.readStatus(ctx); err != nil {
			return err
		}
	}
	return nil
}

// readDueDebts adds the debts that are due now and still open at their page. It returns a cursor from before the first
// page. The debts that have fallen due since the cut-off are read for their references.
func (t *statementTask) readDueDebts(ctx context.Context, debts *debtJoin) (cursor uint64, err *pb.Error) {
	status, err := t.readStatus(ctx)
	if err != nil {
		return 0, err
	}
	t.version = status.Version
	query := &pb.ObligationsQuery{
		State: pb.ObligationState_OBLIGATION_STATE_OPEN, DueUntilMs: status.TimeMs, Limit: math.MaxUint32,
	}
	for {
		page, err := t.queryLedger(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Obligations{Obligations: query}})
		if err != nil {
			return 0, err
		}
		for _, source := range page.Obligations {
			update := buildListedUpdate(source)
			debts.addUpdate(&update)
		}
		if query.PageToken = page.NextPageToken; len(query.PageToken) == 0 {
			return status.Cursor, nil
		}
	}
}

// readAccountsAndJournal reads every account that the ledger has at the last page, and the journal up to that page.
func (t *statementTask) readAccountsAndJournal(ctx context.Context, collector *dayCollector) *pb.Error {
	type pageEnd struct {
		cursor       uint64
		accountCount uint32
	}
	var pageEnds []pageEnd
	accounts, query := collector.accounts, &pb.AccountsQuery{Limit: math.MaxUint32}
	for len(pageEnds) == 0 || len(query.PageToken) > 0 {
		page, err := t.queryLedger(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Accounts{Accounts: query}})
		if err != nil {
			return err
		}
		accounts.addAccounts(page.Accounts)
		pageEnds, query.PageToken = append(pageEnds, pageEnd{page.Cursor, uint32(len(accounts.names))}), page.NextPageToken
	}
	accounts.rankAccounts()
	span := &pb.JournalRange{
		AfterCursor: collector.lastCursor, LastCursor: pageEnds[len(pageEnds)-1].cursor, PostsCursor: collector.day.CutOffCursor,
	}
	return t.readJournal(ctx, span, func(cursor uint64, batch []byte) error {
		for ; pageEnds[0].cursor < cursor; pageEnds = pageEnds[1:] {
			accounts.finalCount = pageEnds[0].accountCount
		}
		return collector.collectBatch(cursor, batch)
	})
}

// readJournal fetches each page while it visits the previous one. It modifies span.
func (t *statementTask) readJournal(
	ctx context.Context, span *pb.JournalRange, visit func(cursor uint64, batch []byte) error,
) *pb.Error {
	var page, nextPage *pb.DayResult
	steps := [...]func() *pb.Error{
		func() *pb.Error {
			query := &pb.DayQuery_Journal{Journal: span}
			result, err := t.queryLedger(ctx, &pb.LedgerQuery{Kind: &pb.LedgerQuery_Day{Day: &pb.DayQuery{Kind: query}}})
			nextPage = result.GetDay()
			return err
		},
		func() *pb.Error {
			for index, cursor := range page.GetCursors() {
				if err := visit(cursor, page.Batches[index]); err != nil {
					return pb.NewError(pb.ErrorCode_ERROR_CODE_INTERNAL, "cursor=%d of ledger=%d: %v", cursor, t.ledger, err)
				}
			}
			return nil
		},
	}
	for {
		err := forEachGroup(t.environment, len(steps), len(steps), func(number uint32) *pb.Error { return steps[number-1]() })
		if page = nextPage; err != nil || len(page.GetCursors()) == 0 {
			return err
		}
		span.AfterCursor = page.Cursors[len(page.Cursors)-1]
	}
}

func (t *statementTask) storeStatements(ctx context.Context, collector *dayCollector) error {
	day, previous, description := collector.day, collector.previous, t.environment.ListLedgers()[t.ledger-1]
	index := &pb.ArchiveIndex{
		Date: swap.FormatDate(day.Date), PreviousDate: swap.FormatDate(previous.GetDate()),
		PreviousSha256: previous.GetSeal().GetIndexSha256(), Ledger: t.ledger, LedgerCount: day.LedgerCount,
		Currency: description.Currency, DecimalPlaces: description.DecimalPlaces,
		CutOffCursor: day.CutOffCursor, CutOffAtMs: day.CutOffAtMs, Totals: collector.buildTotals(),
		HasExactUnpaid: true, HasExactTotals: true, HasPaidDue: collector.hasPaidDue(),
		HasContentIds: t.version >= machine.VersionContentIDs,
	}
	executeCommand := func(command *pb.DayCommand) (*pb.DayResult, error) {
		result, err := t.environment.ExecuteOnLedger(ctx, t.ledger, pb.NewDayCommand(command))
		if err != nil {
			return nil, err
		}
		return result.Day, nil
	}
	writer := archive.NewWriter(index, func(record []byte) (uint64, error) {
		store := &pb.DayCommand_StoreBlocks{StoreBlocks: &pb.StoreBlocksCommand{Date: day.Date, Record: record}}
		result, err := executeCommand(&pb.DayCommand{Kind: store})
		return result.GetRecordCursor(), err
	})
	if err := collector.accounts.writeAccounts(writer, func() error { return t.checkLease(ctx) }); err != nil {
		return err
	}
	seal := &pb.DaySeal{
		Date: day.Date, Totals: index.Totals, NextAfterCursor: collector.nextAfterCursor,
		NextFromMs: collector.nextFromMS, LastCursor: collector.lastCursor,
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
	// If a ledger that is down has lost data, the completion of its legs needs the others' history since its failure.
	if t.holdsHistory {
		seal.NextFromMs = min(seal.NextFromMs, previous.Seal.GetNextFromMs())
	}
	if err := writer.FinishDay(seal); err != nil {
		return err
	}
	_, err := executeCommand(&pb.DayCommand{Kind: &pb.DayCommand_Seal{Seal: seal}})
	return err
}
