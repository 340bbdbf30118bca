package ledger

import (
	"cmp"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/journal"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxReferenceBytes bounds the two fields that a gateway adds to an entry.
const maxReferenceBytes = wire.MaxReferenceBytes + swap.MaxIDBytes + 8

// expiryMarginMS is the time that a client has to request the next page. A page exceeds its limit to include the
// entries that expire sooner.
const expiryMarginMS = 10_000

// statementPage fills one page of a statement.
type statementPage struct {
	query  *pb.StatementQuery
	result *pb.LedgerQueryResult
	view   *journal.View
	// The page starts skippedCount events into the first batch after afterCursor.
	afterCursor, skippedCount uint64
	byteCount                 int
	history                   machine.HistoryReader
	// isExpiring is true if the last event that was read is within expiryMarginMS of the horizon.
	isExpiring bool
}

func (l *Ledger) readStatement(query *pb.StatementQuery, result *pb.LedgerQueryResult) (historyStep, *pb.Error) {
	page := &statementPage{query: query, result: result, view: l.captureView(query.Participant)}
	if _, err := decodePageToken(query.PageToken, &page.afterCursor, &page.skippedCount); err != nil {
		return nil, err
	}
	if err := l.resolvePeriod(query); err != nil {
		return nil, err
	}
	// The current balance stands unless an entry follows the start of the page.
	ledger, balance := l.config.ID, int64(0)
	if number := l.accounts.FindNumber(query.Participant); number != compact.None {
		balance = l.accounts.GetAccount(number).GetBalance()
	}
	fillPage := func(afterCursor uint64) error {
		page.afterCursor, page.byteCount, result.NextPageToken = afterCursor, 0, nil
		result.Statement = &pb.Statement{
			Ledger: ledger, Participant: query.Participant, OpeningBalance: balance, ClosingBalance: balance,
		}
		return page.view.VisitActivity(afterCursor, page.hasRoom, page.addEntries)
	}
	return func(history machine.HistoryReader) error {
		page.history = history
		page.view.SetHistory(history)
		if len(query.PageToken) == 0 {
			return page.view.ReadFromCursor(query.FromMs, query.UntilMs, fillPage)
		}
		return fillPage(page.afterCursor)
	}, nil
}

// resolvePeriod replaces an UntilMs of 0 with the present, and refuses a period
// that has not ended. The next entry can have the time of the last, so a period
// has ended only if it excludes that time.
func (l *Ledger) resolvePeriod(query *pb.StatementQuery) *pb.Error {
	if query.FromMs < 0 || query.UntilMs != 0 && query.UntilMs < query.FromMs {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"from_ms=%d and until_ms=%d, expected 0 <= from_ms <= until_ms", query.FromMs, query.UntilMs)
	}
	if query.UntilMs == 0 {
		query.UntilMs = max(query.FromMs, l.timeMS, l.journal.GetLastTimeMS()+1)
	}
	if query.UntilMs > l.timeMS {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"until_ms=%d is after time_ms=%d of ledger=%d", query.UntilMs, l.timeMS, l.config.ID)
	}
	return nil
}

func (p *statementPage) endBefore(cursor, eventIndex uint64) {
	p.result.NextPageToken = encodePageToken(new(cursor-1), &eventIndex)
}

func (p *statementPage) hasRoom(cursor uint64) bool {
	isFull := len(p.result.Statement.Entries) >= pb.GetPageSize(p.query.Limit) || p.view.IsBudgetSpent()
	if isFull && (!p.isExpiring || p.view.IsExtendedBudgetSpent()) {
		p.endBefore(cursor, 0)
	}
	return p.result.NextPageToken == nil
}

// addEntries adds the entries of batch that lie in the period, and reports
// whether the page needs later batches.
func (p *statementPage) addEntries(cursor uint64, batch []byte) (bool, error) {
	var skippedCount uint64
	if cursor == p.afterCursor+1 {
		skippedCount = p.skippedCount
	}
	var buildErr error
	horizonMS := p.history.GetHorizonMS()
	isComplete, err := p.view.VisitEventRecords(batch, skippedCount, func(eventIndex uint64, record *journal.Reader) bool {
		p.isExpiring = record.TimeMS < horizonMS+expiryMarginMS
		switch {
		case record.TimeMS < p.query.FromMs:
			return true
		case record.TimeMS >= p.query.UntilMs && len(p.result.Statement.Entries) > 0:
			return false
		case p.byteCount >= pb.MaxPageBytes:
			p.endBefore(cursor, eventIndex)
			return false
		case record.Kind != journal.KindTransfer && record.Kind != journal.KindLeg:
			return true
		}
		var event *pb.LedgerEvent
		event, buildErr = p.view.BuildEvent(record)
		return buildErr == nil && p.addEvent(event)
	})
	return isComplete, cmp.Or(err, buildErr)
}

// addEvent adds the entries of event, and reports whether the page needs later events. The first entry after the period
// only sets the balances of an empty page.
func (p *statementPage) addEvent(event *pb.LedgerEvent) bool {
	statement := p.result.Statement
	for _, entry := range buildEntries(p.query.Participant, event) {
		if len(statement.Entries) == 0 {
			statement.OpeningBalance = entry.Balance - entry.BalanceChange
			statement.ClosingBalance = statement.OpeningBalance
		}
		if event.TimeMs >= p.query.UntilMs {
			return false
		}
		entry.TimeMs = event.TimeMs
		if role := event.Actor.GetRole(); role == pb.ActorRole_ACTOR_ROLE_OPERATOR || role == pb.ActorRole_ACTOR_ROLE_LEDGER {
			entry.Operator = event.Actor.Subject
		}
		statement.Entries, statement.ClosingBalance = append(statement.Entries, entry), entry.Balance
		p.byteCount += pb.GetItemBytes(entry)
		if entry.ObligationId != "" {
			p.byteCount += maxReferenceBytes
		}
	}
	return true
}

func buildEntries(participant string, event *pb.LedgerEvent) []*pb.StatementEntry {
	switch kind := event.Kind.(type) {
	case *pb.LedgerEvent_Transfer:
		return []*pb.StatementEntry{buildTransferEntry(participant, kind.Transfer)}
	case *pb.LedgerEvent_Leg:
		return buildLegEntries(participant, kind.Leg)
	default:
		return nil
	}
}

func buildTransferEntry(participant string, transfer *pb.TransferEvent) *pb.StatementEntry {
	entry := &pb.StatementEntry{
		Kind: pb.EntryKind_ENTRY_KIND_TRANSFER, Amount: transfer.Amount, RequestId: transfer.RequestId,
	}
	switch swap.Issuer {
	case transfer.Payer:
		entry.Kind = pb.EntryKind_ENTRY_KIND_DEPOSIT
	case transfer.Payee:
		entry.Kind = pb.EntryKind_ENTRY_KIND_WITHDRAWAL
	}
	if transfer.IsReturn {
		entry.Kind = pb.EntryKind_ENTRY_KIND_WITHDRAWAL_RETURN
	}
	entry.ObligationId = transfer.ObligationId
	if entry.ObligationId != "" {
		entry.Kind = pb.EntryKind_ENTRY_KIND_PAYMENT
	}
	if transfer.Payer == participant {
		entry.Counterparty, entry.BalanceChange, entry.Balance = transfer.Payee, -transfer.Amount, transfer.PayerBalance
	} else {
		entry.Counterparty, entry.BalanceChange, entry.Balance = transfer.Payer, transfer.Amount, transfer.PayeeBalance
	}
	if transfer.SetOff {
		entry.Kind, entry.BalanceChange = pb.EntryKind_ENTRY_KIND_SET_OFF_RECEIVED, 0
		if transfer.Payer == participant {
			entry.Kind = pb.EntryKind_ENTRY_KIND_SET_OFF_PAID
		}
	}
	return entry
}

// buildLegEntries returns one entry for each obligation of the leg.
func buildLegEntries(participant string, event *pb.LegEvent) []*pb.StatementEntry {
	isPayer := event.Leg.Payer == participant
	kind, sign := classifyLegEvent(event, isPayer)
	if kind == pb.EntryKind_ENTRY_KIND_UNSPECIFIED {
		return nil
	}
	counterparty, balance := event.Leg.Payer, event.PayeeBalance
	if isPayer {
		counterparty, balance = event.Leg.Payee, event.PayerBalance
	}
	balance -= sign * event.Terms.Amount
	entries := make([]*pb.StatementEntry, len(event.Leg.Allocations))
	for index, allocation := range event.Leg.Allocations {
		balance += sign * allocation.Amount
		entries[index] = &pb.StatementEntry{
			Kind:          kind,
			Counterparty:  counterparty,
			Amount:        allocation.Amount,
			BalanceChange: sign * allocation.Amount,
			Balance:       balance,
			ObligationId:  swap.GetAllocationID(allocation),
			CycleId:       swap.FormatCycleID(event.Terms.Hashlock),
		}
		swap.DescribePurpose(entries[index])
	}
	return entries
}

// classifyLegEvent returns the kind of entry that event makes, if any, and the
// sign of its balance change.
func classifyLegEvent(event *pb.LegEvent, isPayer bool) (kind pb.EntryKind, sign int64) {
	state, paysCash := event.Status.State, isPayer && !event.Leg.SetOff
	switch {
	case state == pb.LegLocked && paysCash && event.PreviousState != pb.LegLocked:
		return pb.EntryKind_ENTRY_KIND_ESCROW_LOCKED, -1
	case state == pb.LegRefunded && paysCash:
		return pb.EntryKind_ENTRY_KIND_ESCROW_REFUNDED, 1
	case state != pb.LegClaimed:
		return pb.EntryKind_ENTRY_KIND_UNSPECIFIED, 0
	case paysCash:
		return pb.EntryKind_ENTRY_KIND_ESCROW_PAID, 0
	case isPayer:
		return pb.EntryKind_ENTRY_KIND_SET_OFF_PAID, 0
	case event.Credited > 0:
		return pb.EntryKind_ENTRY_KIND_RECEIPT, 1
	default:
		return pb.EntryKind_ENTRY_KIND_SET_OFF_RECEIVED, 0
	}
}
