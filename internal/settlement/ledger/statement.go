package ledger

import (
	"encoding/binary"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (l *Ledger) readStatement(query *pb.StatementQuery, result *pb.LedgerQueryResult) (historyStep, *pb.Error) {
	afterCursor, tokenErr := decodePosition(query.PageToken)
	if tokenErr != nil {
		return nil, tokenErr
	}
	if query.FromMs < 0 || query.UntilMs != 0 && query.UntilMs < query.FromMs {
		return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
			"from_ms=%d and until_ms=%d, expected 0 <= from_ms <= until_ms", query.FromMs, query.UntilMs)
	}
	// The current balance stands unless an entry follows the start of the page.
	statement := &pb.Statement{Ledger: l.config.ID, Participant: query.Participant}
	if source := l.accounts.findByName(query.Participant); source != nil {
		statement.OpeningBalance, statement.ClosingBalance = source.balance, source.balance
	}
	result.Statement = statement
	reader := l.newActivityReader(query.Participant)
	return func(history machine.HistoryReader) (err error) {
		if afterCursor == 0 {
			if afterCursor, err = reader.findCursor(history, query.FromMs, query.UntilMs); err != nil {
				return err
			}
		}
		return reader.visitBatches(history, afterCursor, func(batch *pb.LedgerEventBatch) bool {
			if len(statement.Entries) >= pb.GetPageSize(query.Limit) {
				result.NextPageToken = binary.AppendUvarint(nil, batch.Cursor-1)
				return false
			}
			return addEntries(statement, query, batch)
		})
	}, nil
}

// addEntries adds the entries of batch that lie in the period, and reports
// whether later batches may have more.
func addEntries(statement *pb.Statement, query *pb.StatementQuery, batch *pb.LedgerEventBatch) bool {
	for _, event := range batch.Events {
		if event.TimeMs < query.FromMs {
			continue
		}
		for _, entry := range buildEntries(query.Participant, event) {
			if len(statement.Entries) == 0 {
				statement.OpeningBalance = entry.Balance - entry.BalanceChange
				statement.ClosingBalance = statement.OpeningBalance
			}
			if query.UntilMs != 0 && event.TimeMs >= query.UntilMs {
				return false
			}
			entry.TimeMs = event.TimeMs
			statement.Entries, statement.ClosingBalance = append(statement.Entries, entry), entry.Balance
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
	entry := &pb.StatementEntry{Kind: pb.EntryKind_ENTRY_KIND_TRANSFER, Amount: transfer.Amount, RequestId: transfer.RequestId}
	switch swap.Issuer {
	case transfer.Payer:
		entry.Kind = pb.EntryKind_ENTRY_KIND_DEPOSIT
	case transfer.Payee:
		entry.Kind = pb.EntryKind_ENTRY_KIND_WITHDRAWAL
	}
	if transfer.Payer == participant {
		entry.Counterparty, entry.BalanceChange, entry.Balance = transfer.Payee, -transfer.Amount, transfer.PayerBalance
	} else {
		entry.Counterparty, entry.BalanceChange, entry.Balance = transfer.Payer, transfer.Amount, transfer.PayeeBalance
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
			ObligationId:  allocation.ObligationId,
			CycleId:       swap.FormatCycleID(event.Terms.Hashlock),
		}
	}
	return entries
}

// classifyLegEvent returns the kind of entry that event makes, if any, and the
// sign of its balance change.
func classifyLegEvent(event *pb.LegEvent, isPayer bool) (kind pb.EntryKind, sign int64) {
	state, paysCash := event.Status.State, isPayer && !event.Leg.SetOff
	switch {
	case state == stateLocked && paysCash && event.PreviousState != stateLocked:
		return pb.EntryKind_ENTRY_KIND_ESCROW_LOCKED, -1
	case state == stateRefunded && paysCash:
		return pb.EntryKind_ENTRY_KIND_ESCROW_REFUNDED, 1
	case state != stateClaimed:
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
