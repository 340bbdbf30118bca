package statement

import (
	"strconv"

	"github.com/cervane/cervane/internal/base/csvcell"
	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/settlement/archive"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// csvRenderer gives balances and unpaid debts rows like those of the entries, so that the file has one shape.
type csvRenderer struct{}

func (csvRenderer) AppendHeader(buffer []byte, _ *pb.AccountStatement, _ Extent) []byte {
	return append(buffer, "date,participant,ledger,currency,time,kind,counterparty,amount,balance_change,balance,"+
		"obligation_id,cycle_id,request_id,reference,counterparty_id,operator\n"...)
}

func (csvRenderer) AppendFooter(buffer []byte) []byte { return buffer }

func (csvRenderer) AppendPart(buffer []byte, part *pb.AccountStatement, _ *archive.Index) ([]byte, *pb.Error) {
	if part.PartIndex == 0 {
		buffer = appendRow(buffer, part, "OPENING_BALANCE", &pb.StatementEntry{Balance: part.OpeningBalance})
	}
	for _, entry := range part.Entries {
		buffer = appendRow(buffer, part, formatKind(entry.Kind), entry)
	}
	for _, debt := range part.Unpaid {
		entry := &pb.StatementEntry{
			Counterparty: debt.Creditor, Amount: debt.Amount, Balance: part.ClosingBalance,
			ObligationId: debt.ObligationId,
			Reference:    debt.Reference, CounterpartyId: debt.CounterpartyId,
		}
		kind := "UNPAID_PAYABLE"
		if debt.Debtor != part.Participant {
			kind, entry.Counterparty = "UNPAID_RECEIVABLE", debt.Debtor
		}
		buffer = appendRow(buffer, part, kind, entry)
	}
	if !part.HasNextPart {
		closing := &pb.StatementEntry{TimeMs: part.CutOffAtMs, Balance: part.ClosingBalance}
		buffer = appendRow(buffer, part, "CLOSING_BALANCE", closing)
	}
	return buffer, nil
}

func appendRow(buffer []byte, part *pb.AccountStatement, kind string, entry *pb.StatementEntry) []byte {
	var timeText string
	if entry.TimeMs != 0 {
		timeText = formatTime(entry.TimeMs)
	}
	for _, text := range [...]string{
		part.Date, part.Participant, strconv.Itoa(int(part.Ledger)), part.Currency, timeText, kind, entry.Counterparty,
	} {
		buffer = csvcell.AppendText(buffer, text)
	}
	for _, amount := range [...]int64{entry.Amount, entry.BalanceChange, entry.Balance} {
		buffer = append(money.Append(buffer, amount, int(part.DecimalPlaces)), ',')
	}
	for _, text := range [...]string{
		entry.ObligationId, entry.CycleId, entry.RequestId, entry.Reference, entry.CounterpartyId, entry.Operator,
	} {
		buffer = csvcell.AppendText(buffer, text)
	}
	buffer[len(buffer)-1] = '\n'
	return buffer
}
