// Package days checks the statements of closed days. It shares only their encoding with the code that builds them.
package days

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/settlement/archive"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// closedLedger is what the next day of a ledger must continue.
type closedLedger struct {
	index    *archive.Index
	balances map[string]int64
	payments paymentSum
}

// dayVerifier checks consecutive days. Its sums are of seeded hashes times amounts, modulo 2^64.
type dayVerifier struct {
	reader   archive.Reader
	seed     maphash.Seed
	previous map[uint32]*closedLedger
	// cycleSums is keyed by the hash of a cycle ID. A sum is 0 if each participant has received what it has paid.
	cycleSums map[uint64]uint64
	report    audit.DayReport
}

func newDayVerifier(reader archive.Reader) *dayVerifier {
	return &dayVerifier{reader: reader, seed: maphash.MakeSeed(), previous: map[uint32]*closedLedger{}}
}

// ledgerDay accumulates one ledger's day.
type ledgerDay struct {
	closedLedger
	previous *closedLedger
	// last is the latest part, and balance the balance after it.
	last                    *pb.AccountStatement
	balance, closingTotal   int64
	entryCount, unpaidCount uint64
	// mirrorSum is 0 if each entry and unpaid debt is also in its counterparty's statement.
	mirrorSum uint64
	// closeSetOffSum is 0 if each participant has received what it has paid in the set-offs outside any cycle.
	closeSetOffSum uint64
	// These cover the payments of the close.
	paidCount                uint64
	paidAmount, setOffAmount money.Total
	unpaidAmount             money.Total
}

// VerifyDays checks the closed days with dates, which are consecutive closes, and returns the first fault:
//
//   - Every block has the digest in its index, and every index that of the previous one.
//   - An account opens with its previous closing balance, and its entries lead to its closing balance, which
//     is not negative.
//   - A ledger's closing balances sum to the supply, and both parties have each entry and unpaid debt.
//   - Each cycle is whole: every participant receives, on some ledger and on that day, what it pays.
//     So it does in the set-offs of the close, on each ledger. In a trade, it pays and receives the two amounts that both legs state.
//   - The index's totals are those of the entries and the unpaid debts.
//   - After a paying close, no debtor has both a closing balance and an unpaid debt that the close could have paid.
func VerifyDays(ctx context.Context, source archive.Source, dates []string) (audit.DayReport, error) {
	return ReadAndVerifyDays(ctx, archive.Reader{Source: source, ReadCount: 1}, dates)
}

// ReadAndVerifyDays is VerifyDays for a source that allows concurrent calls.
func ReadAndVerifyDays(ctx context.Context, reader archive.Reader, dates []string) (audit.DayReport, error) {
	v := newDayVerifier(reader)
	for _, date := range dates {
		if err := v.verifyDay(ctx, date); err != nil {
			return v.report, fmt.Errorf("date=%s: %w", date, err)
		}
	}
	return v.report, nil
}

func (v *dayVerifier) verifyDay(ctx context.Context, date string) error {
	indexes, err := v.reader.Source.ReadIndexes(ctx, date)
	if err != nil {
		return err
	}
	if len(indexes) < len(v.previous) {
		return fmt.Errorf("ledger_count=%d, expected at least the previous day's %d", len(indexes), len(v.previous))
	}
	v.cycleSums = map[uint64]uint64{}
	for _, index := range indexes {
		if err := v.verifyLedger(ctx, index); err != nil {
			return fmt.Errorf("ledger=%d: %w", index.Ledger, err)
		}
	}
	v.report.CycleCount += uint64(len(v.cycleSums))
	for key, sum := range v.cycleSums {
		if sum != 0 {
			return fmt.Errorf("cycle_id=%s is not whole: a participant's payment and receipt differ",
				v.findCycleID(ctx, date, key))
		}
	}
	v.report.DayCount++
	return nil
}

// findCycleID reads the day again, because a million IDs would fill the memory for nothing.
func (v *dayVerifier) findCycleID(ctx context.Context, date string, key uint64) string {
	for part, err := range v.reader.IterateStatements(ctx, []string{date}, "") {
		if err != nil {
			break
		}
		for _, entry := range part.Entries {
			if maphash.String(v.seed, entry.CycleId) == key {
				return entry.CycleId
			}
		}
	}
	return "unknown"
}

func (v *dayVerifier) verifyLedger(ctx context.Context, index *archive.Index) error {
	day := &ledgerDay{previous: v.previous[index.Ledger]}
	day.index, day.balances = index, map[string]int64{}
	if previous := day.previous; previous != nil && !bytes.Equal(index.PreviousSha256, previous.index.SHA256[:]) {
		return fmt.Errorf("it follows date=%q with sha256=%x, expected date=%s with sha256=%x",
			index.PreviousDate, index.PreviousSha256, previous.index.Date, previous.index.SHA256)
	}
	err := v.reader.VisitBlocks(ctx, index, "", func(block archive.Block, parts []*pb.AccountStatement) error {
		// A member's statement is found through these two names.
		if entry := block.GetEntry(); len(parts) == 0 || parts[0].Participant != entry.FirstParticipant ||
			parts[len(parts)-1].Participant != entry.LastParticipant {
			return fmt.Errorf("block=%d does not range from %q to %q", block.Number, entry.FirstParticipant,
				entry.LastParticipant)
		}
		for _, part := range parts {
			if err := v.verifyPart(day, part); err != nil {
				return fmt.Errorf("participant=%q: %w", part.Participant, err)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	v.previous[index.Ledger] = &day.closedLedger
	v.report.AccountCount += uint64(len(day.balances))
	v.report.EntryCount += day.entryCount
	return day.checkTotals()
}

func (d *ledgerDay) checkTotals() error {
	switch totals := d.index.Totals; {
	case d.last.GetHasNextPart():
		return fmt.Errorf("the statement of participant=%q lacks its last part", d.last.Participant)
	case d.closingTotal != swap.Supply:
		return fmt.Errorf("the closing balances sum to %d, expected the supply of %d", d.closingTotal, swap.Supply)
	case d.mirrorSum != 0:
		return errors.New("an entry or unpaid debt differs between the statements of its two parties")
	case d.closeSetOffSum != 0:
		return errors.New("a participant's payments and receipts differ in the set-offs of the close")
	case d.entryCount != totals.GetEntryCount() || d.unpaidCount != totals.GetUnpaidCount():
		return fmt.Errorf("entry_count=%d and unpaid_count=%d, expected the index's %d and %d",
			d.entryCount, d.unpaidCount, totals.GetEntryCount(), totals.GetUnpaidCount())
	}
	expected := &pb.DayTotals{
		EntryCount: d.entryCount, PaidCount: d.paidCount, UnpaidCount: d.unpaidCount,
		PaidAmount: d.paidAmount.GetCapped(math.MaxInt64), SetOffAmount: d.setOffAmount.GetCapped(math.MaxInt64),
		UnpaidAmount: d.unpaidAmount.GetCapped(math.MaxInt64),
	}
	if d.index.HasExactTotals && !proto.Equal(d.index.Totals, expected) {
		return fmt.Errorf("the index has totals={%v}, expected the statements' {%v}", d.index.Totals, expected)
	}
	return nil
}

// addClosePayment takes the payer's entry.
func (d *ledgerDay) addClosePayment(entry *pb.StatementEntry) {
	d.paidCount++
	d.paidAmount.Add(entry.Amount)
	if entry.Kind == pb.EntryKind_ENTRY_KIND_SET_OFF_PAID {
		d.setOffAmount.Add(entry.Amount)
	}
}

func (d *ledgerDay) startPart(part *pb.AccountStatement) error {
	last := d.last
	d.last = part
	if last.GetHasNextPart() {
		if part.Participant != last.Participant || part.PartIndex != last.PartIndex+1 ||
			part.OpeningBalance != last.OpeningBalance || part.ClosingBalance != last.ClosingBalance {
			return fmt.Errorf("part_index=%d does not continue the statement of %q", part.PartIndex, last.Participant)
		}
		return nil
	}
	if part.Participant <= last.GetParticipant() || part.PartIndex != 0 {
		return fmt.Errorf("part_index=%d follows the statement of %q", part.PartIndex, last.GetParticipant())
	}
	if d.previous != nil && part.OpeningBalance != d.previous.balances[part.Participant] {
		return fmt.Errorf("opening_balance=%d, expected the closing_balance=%d of date=%s",
			part.OpeningBalance, d.previous.balances[part.Participant], d.previous.index.Date)
	}
	if part.ClosingBalance < 0 {
		return fmt.Errorf("closing_balance=%d, expected at least 0", part.ClosingBalance)
	}
	d.balance, d.balances[part.Participant] = part.OpeningBalance, part.ClosingBalance
	d.closingTotal += part.ClosingBalance
	return nil
}

// hashCycleEntry returns the term of entry in its element of cycleSums.
func (v *dayVerifier) hashCycleEntry(participant string, entry *pb.StatementEntry) uint64 {
	type exchange struct {
		participant, tradeID       string
		paidAmount, receivedAmount int64
	}
	switch {
	case entry.TradeId == "":
		return maphash.String(v.seed, participant) * uint64(entry.BalanceChange)
	case entry.BalanceChange < 0:
		return -maphash.Comparable(v.seed, exchange{participant, entry.TradeId, entry.Amount, entry.CounterAmount})
	default:
		return maphash.Comparable(v.seed, exchange{participant, entry.TradeId, entry.CounterAmount, entry.Amount})
	}
}

func (v *dayVerifier) verifyPart(day *ledgerDay, part *pb.AccountStatement) error {
	if err := day.startPart(part); err != nil {
		return err
	}
	for _, entry := range part.Entries {
		change := entry.BalanceChange
		day.balance += change
		hasOverflow := (day.balance < day.balance-change) != (change < 0)
		if entry.Balance != day.balance || hasOverflow || entry.Amount != max(change, -change) {
			return fmt.Errorf("entry {%v} does not follow from balance=%d", entry, day.balance-change)
		}
		paid := payment{entry.Counterparty, part.Participant, entry.ObligationId, entry.CycleId, entry.RequestId}
		if change < 0 {
			paid.payer, paid.payee = paid.payee, paid.payer
			day.payments.addPayment(v.seed, paid, entry.Amount)
			if entry.Operator == swap.CloseOperator && entry.ObligationId != "" {
				day.addClosePayment(entry)
			}
		}
		day.mirrorSum += maphash.Comparable(v.seed, paid) * uint64(change)
		if entry.CycleId != "" {
			cycleKey := maphash.String(v.seed, entry.CycleId)
			v.cycleSums[cycleKey] += v.hashCycleEntry(part.Participant, entry)
		} else if entry.Kind == pb.EntryKind_ENTRY_KIND_SET_OFF_PAID ||
			entry.Kind == pb.EntryKind_ENTRY_KIND_SET_OFF_RECEIVED {
			day.closeSetOffSum += maphash.String(v.seed, part.Participant) * uint64(change)
		}
	}
	day.entryCount += uint64(len(part.Entries))
	for _, debt := range part.Unpaid {
		key := [...]string{debt.Debtor, debt.Creditor, debt.ObligationId}
		term := maphash.Comparable(v.seed, key) * uint64(debt.Amount)
		if debt.Debtor == part.Participant {
			if day.index.HasPaidDue && !debt.IsExcluded && part.ClosingBalance > 0 {
				return fmt.Errorf("obligation_id=%q is due, payable and unpaid, although closing_balance=%d",
					debt.ObligationId, part.ClosingBalance)
			}
			day.unpaidCount++
			day.unpaidAmount.Add(debt.Amount)
			term = -term
		}
		day.mirrorSum += term
	}
	if !part.HasNextPart && day.balance != part.ClosingBalance {
		return fmt.Errorf("the entries lead to balance=%d, but closing_balance=%d", day.balance, part.ClosingBalance)
	}
	return nil
}
