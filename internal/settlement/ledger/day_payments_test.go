package ledger_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func setMaxDueReads(t *testing.T, readCount int) {
	previous := *ledger.MaxDueReads
	*ledger.MaxDueReads = readCount
	t.Cleanup(func() { *ledger.MaxDueReads = previous })
}

func setRoundDebtCount(tb testing.TB, debtCount int) {
	previous := *ledger.InitialRoundDebtCount
	*ledger.InitialRoundDebtCount = debtCount
	tb.Cleanup(func() { *ledger.InitialRoundDebtCount = previous })
}

// buildAdvance returns a step of a close of date that pays the due debts.
func buildAdvance(date uint32, phase pb.DayPhase) *pb.DayCommand {
	day := &pb.LedgerDay{Date: date, Phase: phase, PayDue: true, PaysAtCutOff: true}
	return &pb.DayCommand{Kind: &pb.DayCommand_Advance{Advance: day}}
}

func buildPayDue(date uint32, debts ...*pb.UnpaidDebt) *pb.DayCommand {
	return &pb.DayCommand{Kind: &pb.DayCommand_PayDue{PayDue: &pb.PayDueCommand{Date: date, Debts: debts}}}
}

func TestWorkersChangeNoPaymentOfVersion6(t *testing.T) {
	for seed, readCount := range []int{*ledger.MaxDueReads, 100, 10} {
		setMaxDueReads(t, readCount)
		source := &conflictSource{Rand: rand.New(rand.NewPCG(uint64(seed), 0)), rarity: 5 << seed, timeMS: startMS}
		serial, parallel := newTracedReplica(nil), newTracedReplica(func(int) int { return 3 })
		for index := uint64(1); index <= 8; index++ {
			entry := source.drawEntry(index)
			entry.Version = machine.VersionCloseDebtQueue
			if index > 3 {
				date := uint32(startMS/swap.DayMS) + uint32(index)
				post := drawRecent(source, source.posts, 1500)
				debt := &pb.UnpaidDebt{Debtor: post.Debtor, ObligationId: post.Id}
				request := buildRequest([]any{
					buildAdvance(date, pb.DayBegun), buildPayDue(date, debt), buildAdvance(date, pb.DayFenced),
				})
				entry.Requests = slices.Insert(entry.Requests, 1+source.IntN(len(entry.Requests)), request)
			}
			if !bytes.Equal(parallel.applyEntry(t, entry, true), serial.applyEntry(t, entry, true)) {
				t.Fatalf("workers change the result of seed=%d at index=%d", seed, index)
			}
		}
	}
}

func TestSearchOfVersion6StopsAtItsReadLimit(t *testing.T) {
	const date, debtCount, expectedReadCount = 2, 21_000, 20_000
	for _, creditorCount := range []int{1, debtCount} {
		f := newFixture(t)
		f.advanceTo(date * swap.DayMS)
		f.depositFunds("alice", 1)
		var posts []any
		for index := range debtCount {
			posts = append(posts, &pb.PostCommand{
				Debtor: "alice", Id: fmt.Sprint(index), Creditor: fmt.Sprint("firm-", index%creditorCount), Amount: 1,
				ValueDate: date,
			})
		}
		f.applyEntry(buildRequest(posts))
		if readCount := f.ledger.CountDueReads(date - 1); readCount != expectedReadCount {
			t.Errorf("creditorCount=%d: readCount=%d, expected %d", creditorCount, readCount, expectedReadCount)
		}
	}
}

func (f *fixture) getLastDay() *pb.LedgerDay {
	return f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Day{Day: &pb.DayQuery{}}}).Day.State.GetLastDay()
}

// requireNothingPayable fails if the oldest payable debt of an account is funded, or on a cycle of such debts.
func (f *fixture) requireNothingPayable(date uint32) {
	f.t.Helper()
	state, accounts, oldest := f.getOpenState(), map[string]*pb.Account{}, map[string]*pb.Obligation{}
	for _, account := range state.Accounts {
		accounts[account.Participant] = account
	}
	for _, debt := range slices.Backward(state.Obligations) {
		if debt.Amount > debt.Pending+debt.Settled && !debt.HeldByDebtor && debt.DueAtMs <= f.timeMS &&
			debt.ValueDate <= swap.FormatDate(date) && !accounts[debt.Debtor].Suspended && !accounts[debt.Creditor].Suspended {
			oldest[debt.Debtor] = debt
		}
	}
	for debtor, debt := range oldest {
		if accounts[debtor].Balance > accounts[debtor].Reserved {
			f.t.Fatalf("debt={%v} is unpaid, but its debtor has account={%v}", debt, accounts[debtor])
		}
		last := debt
		for range oldest {
			last = oldest[last.GetCreditor()]
		}
		if last != nil {
			f.t.Fatalf("debt={%v} is on a cycle of oldest debts", last)
		}
	}
}

func TestRoundsUnderTrafficAreEqualOnAllReplicasAndLeaveNothingPayable(t *testing.T) {
	cutOffCount, delayedCutOffCount := 0, 0
	for seed, roundDebtCount := range []int{1, 3, 20, 200, *ledger.InitialRoundDebtCount} {
		setRoundDebtCount(t, roundDebtCount)
		source := &conflictSource{Rand: rand.New(rand.NewPCG(uint64(seed), 0)), rarity: 5, timeMS: startMS}
		serial, parallel, restarted := newTracedReplica(nil), newTracedReplica(func(int) int { return 3 }), newTracedReplica(nil)
		f, date := &fixture{t: t, ledger: serial.Ledger, history: serial.history.History}, uint32(1)
		for index := uint64(1); index <= 24; index++ {
			entry, isCutOff := source.drawEntry(index), index%3 != 1
			entry.Requests = entry.Requests[:min(len(entry.Requests), 6)]
			step := buildPayDue(date)
			if isCutOff {
				step = buildAdvance(date, pb.DayCutOff)
			}
			entry.Requests = slices.Insert(entry.Requests, source.IntN(len(entry.Requests)),
				buildRequest([]any{buildAdvance(date, pb.DayBegun), step}))
			expected := serial.applyEntry(t, entry, true)
			if !bytes.Equal(parallel.applyEntry(t, entry, true), expected) {
				t.Fatalf("workers change the result of seed=%d at index=%d", seed, index)
			}
			if !bytes.Equal(restarted.applyEntry(t, entry, true), expected) {
				t.Fatalf("a restart changes the result of seed=%d at index=%d", seed, index)
			}
			require.NoError(t, restarted.Restore(bytes.NewReader(f.takeSnapshot())))
			if f.timeMS = entry.TimeMS; f.getLastDay().Phase == pb.DayCutOff {
				f.requireNothingPayable(date)
				date, cutOffCount = date+1, cutOffCount+1
			} else if isCutOff {
				delayedCutOffCount++
			}
		}
	}
	if cutOffCount < 10 || delayedCutOffCount < 10 {
		t.Errorf("cutOffCount=%d and delayedCutOffCount=%d, expected at least 10 each", cutOffCount, delayedCutOffCount)
	}
}

func TestRoundPaysOlderDebtThatBecomesPayableAfterTheIndexIsBuilt(t *testing.T) {
	const date = 2
	holdDebt := func(isHeld bool) any {
		return &pb.HoldObligationCommand{RequestId: fmt.Sprint(isHeld), Debtor: "alice", Id: "older", Party: "bob", Held: isHeld}
	}
	configureAccount := func(name string, suspended, selfLocking bool) any {
		return &pb.ConfigureAccountCommand{
			RequestId: fmt.Sprint(suspended, selfLocking), Participant: name, Suspended: &suspended, SelfLocking: &selfLocking,
		}
	}
	amendDate := func(valueDate uint32) any {
		return &pb.AmendCommand{RequestId: fmt.Sprint(valueDate), Debtor: "alice", Id: "older", ValueDate: valueDate}
	}
	for name, commands := range map[string][2]any{
		"hold":               {holdDebt(true), holdDebt(false)},
		"suspended creditor": {configureAccount("bob", true, false), configureAccount("bob", false, false)},
		"no mandate":         {configureAccount("alice", false, true), configureAccount("alice", false, false)},
		"later value date":   {amendDate(date + 1), amendDate(date)},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.advanceTo((date + 1) * swap.DayMS)
			f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "older", Creditor: "bob", Amount: 100})
			f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "newer", Creditor: "carol", Amount: 100})
			f.requireAccepted(commands[0])
			f.applyEntry(buildRequest([]any{buildAdvance(date, pb.DayBegun), buildPayDue(date)}))
			f.requireAccepted(commands[1])
			f.depositFunds("alice", 101)
			f.requireAccepted(buildAdvance(date, pb.DayCutOff))
			f.expectFunds("bob", 100, 0, 0)
			f.expectFunds("carol", 1, 0, 0)
		})
	}
}

func TestCutOffEndsAlthoughFundsArriveFasterThanTheFirstRoundsPay(t *testing.T) {
	const date, debtCount, maxEntryCount = 1, 2000, 400
	setRoundDebtCount(t, 1)
	f := newFixture(t)
	f.applyEntry(buildRequest(slices.Collect(func(yield func(any) bool) {
		for index := range debtCount {
			yield(&pb.PostCommand{Debtor: "alice", Id: fmt.Sprint(index), Creditor: "bob", Amount: 1})
		}
	})))
	for entryCount := 0; f.getLastDay().GetPhase() < pb.DayCutOff; entryCount++ {
		if entryCount == maxEntryCount {
			t.Fatalf("no cut-off after %d rounds", maxEntryCount)
		}
		f.depositFunds("alice", 2)
		f.requireAccepted(buildAdvance(date, pb.DayCutOff))
	}
	f.expectFunds("alice", 0, 0, 0)
}

func TestSetOffOfACloseMovesNoFundsInEventsStatementsAndPayments(t *testing.T) {
	f := newFixture(t)
	f.depositFunds("alice", 7)
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "x", Creditor: "bob", Amount: 100})
	f.requireAccepted(&pb.PostCommand{Debtor: "bob", Id: "y", Creditor: "alice", Amount: 100})
	f.requireAccepted(buildAdvance(1, pb.DayCutOff))
	f.advanceTo(f.timeMS + 1)
	var actual []string
	for _, entry := range f.getStatement(&pb.StatementQuery{Participant: "alice"}).Statement.Entries[1:] {
		actual = append(actual, fmt.Sprint(entry.Kind, entry.Amount, entry.BalanceChange, entry.Balance, " ", entry.ObligationId))
	}
	expected := []string{"ENTRY_KIND_SET_OFF_PAID 100 0 7 x", "ENTRY_KIND_SET_OFF_RECEIVED 100 0 7 y"}
	if !slices.Equal(actual, expected) {
		t.Errorf("entries=%q, expected %q", actual, expected)
	}
	query := &pb.LedgerQuery_Payments{Payments: &pb.PaymentsQuery{Debtor: "alice", Id: "x"}}
	if payments := f.executeQuery(&pb.LedgerQuery{Kind: query}).Payments; len(payments) != 1 || !payments[0].SetOff {
		t.Errorf("payments=%v, expected one set-off", payments)
	}
}

// BenchmarkClosePayments pays a million random debts among 40,000 accounts, of which half have up to maxFunds.
// The median debt is 10,000.
func BenchmarkClosePayments(b *testing.B) {
	const accountCount, debtCount, batchSize = 40_000, 1_000_000, 10_000
	for _, maxFunds := range []int64{0, 400, 120_000, 4_000_000} {
		b.Run(fmt.Sprint("maxFunds=", maxFunds), func(b *testing.B) {
			var roundTimes []time.Duration
			for b.Loop() {
				b.StopTimer()
				f, random := newFixture(b), rand.New(rand.NewPCG(1, 0))
				var writes []any
				for index := range accountCount {
					if name, funds := fmt.Sprint("firm-", index), random.Int64N(maxFunds+1)*random.Int64N(2); funds > 0 {
						writes = append(writes, &pb.TransferCommand{RequestId: name, Payer: swap.Issuer, Payee: name, Amount: funds})
					}
				}
				for index := range debtCount {
					debtor := random.IntN(accountCount)
					writes = append(writes, &pb.PostCommand{
						Debtor: fmt.Sprint("firm-", debtor), Id: fmt.Sprint(index),
						Creditor: fmt.Sprint("firm-", (debtor+1+random.IntN(accountCount-1))%accountCount),
						Amount:   1 + int64(10_000*math.Exp(random.NormFloat64())),
					})
				}
				for batch := range slices.Chunk(writes, batchSize) {
					f.applyEntry(buildRequest(batch))
				}
				runtime.GC()
				b.StartTimer()
				for roundTimes = nil; f.getLastDay().GetPhase() < pb.DayCutOff; {
					startTime := time.Now()
					f.requireAccepted(buildAdvance(1, pb.DayCutOff))
					roundTimes = append(roundTimes, time.Since(startTime))
				}
				b.ReportMetric(float64(f.ledger.GetStatus().OpenObligationCount), "unpaid")
			}
			slices.Sort(roundTimes)
			b.ReportMetric(float64(len(roundTimes)), "rounds")
			b.ReportMetric(float64(roundTimes[len(roundTimes)/2].Milliseconds()), "median-round-ms")
			b.ReportMetric(float64(slices.Max(roundTimes).Milliseconds()), "max-round-ms")
		})
	}
}

// See journal/bugs/close/first-day-read-expires.md.
func TestJournalWithoutAStartFollowsTheHorizon(t *testing.T) {
	for readCount := range 3 {
		f := newDepositHistory(t, 30)
		query := &pb.DayQuery{Kind: &pb.DayQuery_Journal{Journal: &pb.JournalRange{LastCursor: f.index}}}
		page := f.executeExpiringQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Day{Day: query}}, readCount, startMS+10_000)
		if batchCount := len(page.Day.GetBatches()); page.Error != nil || batchCount != 20 && batchCount != 30 {
			t.Errorf("batch_count=%d and error={%v} with read_count=%d, expected all from the old or the new horizon",
				batchCount, page.Error, readCount)
		}
	}
}

func TestRoundHasTheRequestedSizeFromVersion8On(t *testing.T) {
	const date, debtCount, maxDebtCount = 2, 100, 10
	for version, expectedCount := range map[uint8]int64{machine.VersionRoundSizes - 1: debtCount, machine.VersionRoundSizes: maxDebtCount} {
		f := newFixture(t)
		f.version = version
		f.depositFunds("carol", debtCount)
		for index := range debtCount {
			f.requireAccepted(&pb.PostCommand{Debtor: "carol", Id: fmt.Sprint(index), Creditor: "dave", Amount: 1})
		}
		round := buildPayDue(date)
		round.GetPayDue().MaxDebtCount = maxDebtCount
		f.applyEntry(buildRequest([]any{buildAdvance(date, pb.DayBegun), round}))
		f.expectFunds("dave", expectedCount, 0, 0)
	}
}
