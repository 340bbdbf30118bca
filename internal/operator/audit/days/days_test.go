package days

import (
	"context"
	"crypto/sha256"
	"math"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

var dates = []string{"2027-01-04", "2027-01-05"}

// storedDay is one ledger's day, before and after its encoding.
type storedDay struct {
	index         *pb.ArchiveIndex
	issuer, alice *pb.AccountStatement
	records       [][]byte
}

// newDay has one deposit of 10.
func newDay(dayIndex int) *storedDay {
	opening := int64(10 * dayIndex)
	newAccount := func(name, counterparty string, opening, change int64) *pb.AccountStatement {
		return &pb.AccountStatement{
			Participant: name, OpeningBalance: opening, ClosingBalance: opening + change,
			Entries: []*pb.StatementEntry{
				{Counterparty: counterparty, Amount: 10, BalanceChange: change, Balance: opening + change},
			},
		}
	}
	return &storedDay{
		index: &pb.ArchiveIndex{Date: dates[dayIndex], Ledger: 1, LedgerCount: 1,
			Totals: &pb.DayTotals{EntryCount: 2}},
		issuer: newAccount(swap.Issuer, "alice", swap.Supply-opening, -10),
		alice:  newAccount("alice", swap.Issuer, opening, 10),
	}
}

// encodeRecords stores the one block, and then the index.
func (d *storedDay) encodeRecords(t *testing.T) {
	writer := archive.NewWriter(d.index, func(record []byte) (uint64, error) {
		d.records = append(d.records, record)
		return uint64(len(d.records)), nil
	})
	for _, account := range []*pb.AccountStatement{d.issuer, d.alice} {
		writer.StartAccount(account.Participant, account.OpeningBalance, account.ClosingBalance)
		writer.AddEntry(account.Entries[0])
		for _, debt := range account.Unpaid {
			writer.AddUnpaid(debt)
		}
	}
	require.NoError(t, writer.FinishDay(&pb.DaySeal{}))
}

func TestVerifyDaysComparesBothAmountsOfATrade(t *testing.T) {
	// The issuer stands for the counterparty. Alice receives 10 on ledger 1, and pays 7 on ledger 2.
	for name, testCase := range map[string]struct {
		paidAmount, counterAmount int64
		tradeID                   string
	}{
		"whole": {7, 10, "fx"}, "underpaid": {6, 10, "fx"}, "other counter amount": {7, 9, "fx"}, "other trade": {7, 10, "other"},
	} {
		first, second := newDay(1), newDay(1)
		second.index.Ledger = 2
		for _, side := range []struct {
			day                   *storedDay
			change, counterAmount int64
			tradeID               string
		}{{first, 10, 7, "fx"}, {second, -testCase.paidAmount, testCase.counterAmount, testCase.tradeID}} {
			for account, change := range map[*pb.AccountStatement]int64{side.day.alice: side.change, side.day.issuer: -side.change} {
				entry := account.Entries[0]
				account.ClosingBalance = account.OpeningBalance + change
				entry.Amount, entry.BalanceChange, entry.Balance = max(change, -change), change, account.ClosingBalance
				entry.CycleId, entry.TradeId, entry.CounterAmount = "swap", side.tradeID, side.counterAmount
			}
			side.day.index.LedgerCount = 2
			side.day.encodeRecords(t)
		}
		source := func(_ context.Context, _ string, ledger uint32, blockNumber int) ([]byte, error) {
			return []*storedDay{first, second}[ledger-1].records[-blockNumber], nil
		}
		_, err := VerifyDays(t.Context(), source, dates[1:])
		if (err == nil) != (name == "whole") || err != nil && !strings.Contains(err.Error(), "cycle_id=swap is not whole") {
			t.Errorf("%s: VerifyDays returned %v, expected only a trade that is not whole to fail", name, err)
		}
	}
}

func TestVerifyDaysFindsEachFault(t *testing.T) {
	for expected, corrupt := range map[string]func(first, second *storedDay){
		"":                       func(_, _ *storedDay) {},
		"it follows date":        func(_, second *storedDay) { second.index.PreviousSha256 = nil },
		"opening_balance=11":     func(_, second *storedDay) { second.alice.OpeningBalance++ },
		"closing_balance=21":     func(_, second *storedDay) { second.alice.ClosingBalance++ },
		"closing_balance=-1":     func(_, second *storedDay) { second.alice.ClosingBalance = -1 },
		"does not follow from":   func(_, second *storedDay) { second.alice.Entries[0].Amount++ },
		"between the statements": func(_, second *storedDay) { second.alice.Entries[0].RequestId = "other" },
		"entry_count=2":          func(_, second *storedDay) { second.index.Totals.EntryCount++ },
		"follows the statement":  func(_, second *storedDay) { second.alice.Participant = swap.Issuer },
		"sha256=":                func(first, _ *storedDay) { first.records[0][20]++ },
		"unpaid debt differs": func(_, second *storedDay) {
			second.alice.Unpaid = []*pb.UnpaidDebt{{Debtor: "bob", Creditor: "alice", Amount: 1}}
		},
		"is due, payable and unpaid, although closing_balance=20": func(_, second *storedDay) {
			second.index.HasPaidDue = true
			second.alice.Unpaid = []*pb.UnpaidDebt{{Debtor: "alice", Creditor: "bob", Amount: 1}}
		},
		"set_off_amount:140": func(_, second *storedDay) {
			second.index.HasExactTotals, second.index.Totals.SetOffAmount = true, 140
		},
		"set-offs of the close": func(_, second *storedDay) {
			second.alice.Entries[0].Kind = pb.EntryKind_ENTRY_KIND_SET_OFF_RECEIVED
			second.issuer.Entries[0].Kind = pb.EntryKind_ENTRY_KIND_SET_OFF_PAID
		},
		"does not follow from balance=10": func(_, second *storedDay) {
			second.alice.Entries[0] = &pb.StatementEntry{
				Amount: math.MaxInt64, BalanceChange: math.MaxInt64, Balance: math.MinInt64 + 9,
			}
		},
		"expected the supply": func(_, second *storedDay) {
			second.alice.Entries[0] = &pb.StatementEntry{Amount: 1, BalanceChange: 1, Balance: 11}
			second.alice.ClosingBalance = 11
		},
	} {
		first, second := newDay(0), newDay(1)
		first.encodeRecords(t)
		digest := sha256.Sum256(first.records[1])
		second.index.PreviousSha256 = digest[:]
		corrupt(first, second)
		second.encodeRecords(t)
		source := func(_ context.Context, date string, _ uint32, blockNumber int) ([]byte, error) {
			return map[string]*storedDay{dates[0]: first, dates[1]: second}[date].records[-blockNumber], nil
		}
		_, err := VerifyDays(t.Context(), source, dates)
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("VerifyDays returned %v, expected %q", err, expected)
		}
	}
}
