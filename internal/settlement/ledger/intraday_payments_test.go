package ledger_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// presentMS is late enough for a deadline.
const presentDate, presentMS = 20_000, 20_000 * swap.DayMS

func buildSettings(requestID, participant string, isOptedIn bool, cashReserve int64) *pb.UpdateSettingsCommand {
	return &pb.UpdateSettingsCommand{
		RequestId: requestID, Participant: participant,
		Settings: &pb.AccountSettings{IntradayPayments: &isOptedIn, CashReserve: &cashReserve},
	}
}

func (f *fixture) updateSettings(participant string, isOptedIn bool, cashReserve int64) {
	f.t.Helper()
	f.requireAccepted(buildSettings(f.newRequestID(), participant, isOptedIn, cashReserve))
}

func (f *fixture) postDebt(debtor, id, creditor string, amount int64) {
	f.t.Helper()
	f.requireAccepted(&pb.PostCommand{Debtor: debtor, Id: id, Creditor: creditor, Amount: amount})
}

func (f *fixture) expectSettled(debtor, id string, expected int64) {
	f.t.Helper()
	if debt := f.getObligation(debtor, id); debt.Settled != expected {
		f.t.Fatalf("debt={%v}, expected settled=%d", debt, expected)
	}
}

func TestUpdateKeepsTheAbsentSettings(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.updateSettings("alice", true, 5)
	writeEarlierSnapshot, expectedSnapshot := f.ledger.Snapshot(), f.takeSnapshot()
	change := &pb.UpdateSettingsCommand{RequestId: "r", Participant: "alice", Settings: &pb.AccountSettings{CashReserve: new(int64(0))}}
	expected := &pb.AccountSettings{IntradayPayments: new(true), CashReserve: new(int64(0))}
	if actual := f.requireAccepted(change).Account.Settings; !proto.Equal(actual, expected) {
		t.Errorf("settings={%v}, expected {%v}", actual, expected)
	}
	var snapshot bytes.Buffer
	require.NoError(t, writeEarlierSnapshot(&snapshot))
	if !bytes.Equal(snapshot.Bytes(), expectedSnapshot) {
		t.Error("the update has changed a snapshot that was captured before it")
	}
	f.expectCode(&pb.UpdateSettingsCommand{RequestId: "empty", Participant: "alice"}, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
	f.expectCode(buildSettings("negative", "alice", true, -1), pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT)
}

func TestVersion6HasNoSettingsUrgencyOrConfirmation(t *testing.T) {
	t.Parallel()
	f := newFundedFixtureInVersion(t, machine.VersionAccountSettings-1)
	f.expectCode(buildSettings("r", "alice", true, 0), pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
	f.expectCode(f.buildConfirmation(100, 100), pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
	f.expectCode(&pb.PostCommand{Debtor: "alice", Id: "z", Creditor: "bob", Amount: 1, Urgent: true},
		pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
}

func TestDepositPaysAChainUpToTheFirstDebtorThatHasNotOptedIn(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for index := range 4 {
		f.updateSettings(fmt.Sprint("firm-", index), index < 3, 0)
		f.postDebt(fmt.Sprint("firm-", index), "x", fmt.Sprint("firm-", index+1), 100)
	}
	f.depositFunds("firm-0", 130)
	f.expectFunds("firm-0", 30, 0, 0)
	f.expectFunds("firm-3", 100, 0, 0)
	f.expectSettled("firm-2", "x", 100)
	f.expectSettled("firm-3", "x", 0)
}

func TestGridlockIsSetOffOnceEveryDebtorHasOptedIn(t *testing.T) {
	t.Parallel()
	const debtCount = 9
	f := newFixture(t)
	for index := range debtCount {
		f.postDebt(fmt.Sprint("firm-", index), "x", fmt.Sprint("firm-", (index+1)%debtCount), 100)
	}
	for index := range debtCount {
		f.expectSettled("firm-0", "x", 0)
		f.updateSettings(fmt.Sprint("firm-", index), true, 50)
	}
	if status := f.ledger.GetStatus(); status.OpenObligationCount != 0 || status.IntradayPaymentCount != debtCount {
		t.Errorf("status={%v}, expected no open obligation after %d payments", status, debtCount)
	}
}

func TestOnlyUrgentDebtsAndTheCloseSpendTheReserve(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.updateSettings("alice", false, 70)
	f.requireAccepted(buildLastLeg("too large", "x", 31))
	if status := f.expectLeg("too large", pb.LegRefused); status.Reason != pb.RefusalReason_REFUSAL_REASON_STALE_BALANCE {
		t.Errorf("status={%v}, expected STALE_BALANCE", status)
	}
	f.requireAccepted(buildLastLeg("fits", "x", 20))
	f.requireAccepted(withWait(buildLastLeg("waits", "x", 20)))
	f.expectLeg("waits", pb.LegQueued)
	f.updateSettings("alice", false, 60)
	f.expectLeg("waits", pb.LegReserved)
	f.updateSettings("alice", true, 50)
	f.expectFunds("alice", 90, 40, 0)
	f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "margin", Creditor: "carol", Amount: 45, Urgent: true})
	f.expectSettled("alice", "margin", 45)
	f.applyEntry(buildRequest([]any{buildAdvance(1, pb.DayBegun), buildPayDue(1)}))
	f.expectFunds("alice", 40, 40, 0)
}

func TestUrgentDebtGetsADepositBeforeOlderDebts(t *testing.T) {
	t.Parallel()
	for _, isOptedIn := range []bool{false, true} {
		f := newFixture(t)
		f.updateSettings("alice", isOptedIn, 0)
		f.postDebt("alice", "routine", "bob", 100)
		f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "margin", Creditor: "carol", Amount: 100, Urgent: true})
		f.restartLedger()
		f.depositFunds("alice", 110)
		f.expectSettled("alice", "margin", 100)
		f.expectSettled("alice", "routine", map[bool]int64{true: 10}[isOptedIn])
	}
}

func TestUrgentDebtWaitsForNoBacklog(t *testing.T) {
	t.Parallel()
	for name, valueDate := range map[string]uint32{"of payments": 0, "of a value date's release": 1} {
		f := newFixture(t)
		var posts, optIns []any
		for number := range 3000 {
			firm := fmt.Sprint("firm-", number)
			posts = append(posts, &pb.TransferCommand{RequestId: firm, Payer: swap.Issuer, Payee: firm, Amount: 100})
			for index := range 10 {
				posts = append(posts, &pb.PostCommand{Debtor: firm, Id: fmt.Sprint(index), Creditor: "bob", Amount: 1, ValueDate: valueDate})
			}
			optIns = append(optIns, buildSettings("opt-in", firm, true, 0))
		}
		f.applyEntry(buildRequest(posts))
		f.requireAccepted(&pb.PostCommand{Debtor: "alice", Id: "margin", Creditor: "carol", Amount: 100, Urgent: true})
		f.timeMS = swap.DayMS
		f.applyEntry(buildRequest(optIns))
		f.restartLedger()
		f.depositFunds("alice", 100)
		if last := f.getObligation("firm-2999", "9"); last.Settled != 0 || f.getObligation("alice", "margin").Settled != 100 {
			t.Errorf("backlog %s: expected the payment of the urgent debt before that of {%v}", name, last)
		}
		query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_ClosePreview{ClosePreview: &pb.ClosePreviewQuery{}}}
		if err := f.executeQuery(query).Error; err.GetRetryable() != (valueDate != 0) {
			t.Errorf("backlog %s: the preview has error=%v, expected one only while due debts are on disk", name, err)
		}
	}
}

func TestBacklogOfPaymentsFollowsTheTimeAndNotTheEntries(t *testing.T) {
	t.Parallel()
	const debtCount, entryCount, entryIntervalMS = 35_000, 10, 10
	for version, expectedCount := range map[uint8]uint64{
		machine.VersionPacedIntradayRounds - 1: debtCount, machine.VersionPacedIntradayRounds: 20_000,
	} {
		for _, isUrgent := range []bool{false, true} {
			f := newFixture(t)
			f.version = version
			var posts []any
			for index := range debtCount {
				posts = append(posts, &pb.PostCommand{Debtor: "alice", Id: fmt.Sprint(index), Creditor: "bob", Amount: 1, Urgent: isUrgent})
			}
			f.applyEntry(buildRequest(posts))
			f.updateSettings("alice", true, 0)
			f.depositFunds("alice", debtCount)
			f.restartLedger()
			for range entryCount {
				f.advanceTo(f.timeMS + entryIntervalMS)
			}
			// The round of the routine debtors pays at least one debt in each entry.
			if count := f.ledger.GetStatus().IntradayPaymentCount; count < expectedCount || count > expectedCount+1+entryCount {
				t.Errorf("version=%d and is_urgent=%t give %d payments, expected %d", version, isUrgent, count, expectedCount)
			}
		}
	}
}

// A rebuilt queue allocates for each debt of its debtor, so the allocated bytes measure the work without a clock.
func TestSmallCommandsDoNotReadEveryDebtOfADebtor(t *testing.T) {
	const debtCount, repetitionCount = 50_000, 20
	f := newFixture(t)
	var posts []any
	for index := range debtCount {
		posts = append(posts, &pb.PostCommand{Debtor: "alice", Id: fmt.Sprint(index), Creditor: "bob", Amount: 1})
	}
	f.postDebt("alice", "first", "carol", 1)
	f.applyEntry(buildRequest(posts))
	f.updateSettings("alice", true, 0)
	for name, setEnabled := range map[string]func(isEnabled bool){
		"opt-in":                   func(isEnabled bool) { f.updateSettings("alice", isEnabled, 0) },
		"resumption of a creditor": func(isEnabled bool) { f.setSuspended("carol", !isEnabled) },
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range repetitionCount {
			setEnabled(false)
			setEnabled(true)
		}
		runtime.ReadMemStats(&after)
		if byteCount := (after.TotalAlloc - before.TotalAlloc) / repetitionCount; byteCount > 8*debtCount {
			t.Errorf("each %s allocates %d bytes with %d debts, expected at most 8 for each debt", name, byteCount, debtCount)
		}
	}
	f.depositFunds("alice", 2)
	f.expectSettled("alice", "first", 1)
	f.expectSettled("alice", "0", 1)
	f.expectSettled("alice", "1", 0)
}

func TestPausedLedgerPaysAtItsResumption(t *testing.T) {
	t.Parallel()
	f := newFundedFixture(t)
	f.requireAccepted(&pb.SetPausedCommand{RequestId: "pause", Paused: true})
	f.updateSettings("alice", true, 0)
	f.restartLedger()
	f.expectSettled("alice", "x", 0)
	f.requireAccepted(&pb.SetPausedCommand{RequestId: "resume"})
	f.expectSettled("alice", "x", 100)
}

func TestMissedDeadlineIsOneEventThatPrecedesALatePayment(t *testing.T) {
	t.Parallel()
	const deadlineMS = presentMS + 1000
	f := newFixture(t)
	f.advanceTo(presentMS)
	buildPost := func(id string) *pb.PostCommand {
		return &pb.PostCommand{Debtor: "alice", Id: id, Creditor: "bob", Amount: 100, Urgent: true, DeadlineMs: deadlineMS}
	}
	for _, id := range []string{"in time", "late", "unpaid"} {
		f.requireAccepted(buildPost(id))
	}
	f.expectCode(&pb.AmendCommand{RequestId: "r", Debtor: "alice", Id: "late", ValueDate: presentDate + 1},
		pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
	f.timeMS = deadlineMS
	f.depositFunds("alice", 100)
	f.restartLedger()
	f.timeMS++
	f.depositFunds("alice", 100)
	f.restartLedger()
	f.advanceTo(deadlineMS + 5000)
	var missedIDs []string
	for _, event := range f.listParticipantEvents("bob") {
		if change := event.GetObligation(); change.GetAction() == pb.ObligationAction_OBLIGATION_ACTION_DEADLINE_MISSED {
			missedIDs = append(missedIDs, change.Obligation.Id)
		}
	}
	if expected := []string{"late", "unpaid"}; !slices.Equal(missedIDs, expected) || f.ledger.GetStatus().MissedDeadlineCount != 2 {
		t.Errorf("missedIDs=%q, expected %q", missedIDs, expected)
	}
	for _, id := range []string{"late", "unpaid"} {
		f.expectDuplicate(buildPost(id), pb.ErrorCode_ERROR_CODE_UNSPECIFIED)
		routine := buildPost(id)
		routine.Urgent = false
		f.expectCode(routine, pb.ErrorCode_ERROR_CODE_ID_CONFLICT)
	}
}

func TestDeadlineMustBeInMillisecondsAndFollowTheValueDate(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for index, deadlineMS := range []int64{-1, presentMS / 1000, presentMS, 1 << 62} {
		f.expectCode(&pb.PostCommand{
			Debtor: "alice", Id: fmt.Sprint(index), Creditor: "bob", Amount: 1, ValueDate: presentDate, DeadlineMs: deadlineMS,
		}, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
	}
}

// drawIntradayRequest returns settings, confirmations, and posts that are urgent or have a deadline.
func (s *conflictSource) drawIntradayRequest() machine.Request {
	var messages []any
	for range 1 + s.IntN(20) {
		post := s.drawPost()
		post.Urgent, post.DeadlineMs = s.IntN(2) == 0, (s.timeMS+s.Int64N(1500))*s.Int64N(2)
		earlier := drawRecent(s, s.posts, 100)
		messages = append(messages, post, &pb.ConfirmObligationCommand{
			RequestId: fmt.Sprint(s.Uint64()), Debtor: earlier.Debtor, Id: earlier.Id, Creditor: earlier.Creditor,
			Amount: earlier.Amount, MinAmount: earlier.Amount, ValueDate: earlier.ValueDate, LatestValueDate: earlier.ValueDate,
		})
	}
	return buildRequest(append(messages, buildSettings(fmt.Sprint(s.Uint64()), s.drawName(), s.IntN(3) > 0, s.Int64N(200)*s.Int64N(2))))
}

// requireNothingPayableIntraday fails if the first debt of an account is funded or on a cycle of such debts, or if a
// deadline has passed unreported.
func (f *fixture) requireNothingPayableIntraday() {
	f.t.Helper()
	state, accounts, first := f.getOpenState(), map[string]*pb.Account{}, map[string]*pb.Obligation{}
	for _, account := range state.Accounts {
		accounts[account.Participant] = account
	}
	for _, debt := range slices.Backward(state.Obligations) {
		if debt.DeadlineMs != 0 && !debt.CancelRequested && debt.DeadlineMissed != (debt.DeadlineMs < f.timeMS) {
			f.t.Fatalf("debt={%v} at time_ms=%d has a wrong deadline_missed", debt, f.timeMS)
		}
		debtor := accounts[debt.Debtor]
		if debt.Amount > debt.Pending+debt.Settled && !debt.HeldByDebtor && debt.DueAtMs <= f.timeMS && !debtor.Suspended &&
			!accounts[debt.Creditor].Suspended && (debt.Urgent || debtor.Settings.GetIntradayPayments() && !first[debt.Debtor].GetUrgent()) {
			first[debt.Debtor] = debt
		}
	}
	if awaited := f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Day{Day: &pb.DayQuery{}}}).Day.State.AwaitedClose; awaited != nil {
		maps.DeleteFunc(first, func(_ string, debt *pb.Obligation) bool { return debt.ValueDate > swap.FormatDate(awaited.Date) })
	}
	for debtor, debt := range first {
		account, last := accounts[debtor], debt
		if free := account.Balance - account.Reserved; free > account.Settings.GetCashReserve() || free > 0 && debt.Urgent {
			f.t.Fatalf("debt={%v} is unpaid, but its debtor has account={%v}", debt, account)
		}
		for range first {
			last = first[last.GetCreditor()]
		}
		if last != nil {
			f.t.Fatalf("debt={%v} is on a cycle of first debts", last)
		}
	}
}

func TestIntradayRoundsAreEqualOnAllReplicasAndLeaveNothingPayable(t *testing.T) {
	defaultDebtCount := *ledger.IntradayDebtCount
	t.Cleanup(func() { *ledger.IntradayDebtCount = defaultDebtCount })
	for seed, debtCount := range []int{1, 20, defaultDebtCount, defaultDebtCount, defaultDebtCount} {
		*ledger.IntradayDebtCount = debtCount
		source := &conflictSource{Rand: rand.New(rand.NewPCG(uint64(seed), 1)), rarity: 5, timeMS: presentMS}
		serial, parallel, restarted := newTracedReplica(nil), newTracedReplica(func(int) int { return 3 }), newTracedReplica(nil)
		f := &fixture{t: t, ledger: serial.Ledger, history: serial.history.History}
		for index := uint64(1); index <= 24; index++ {
			entry := source.drawEntry(index)
			entry.Requests = entry.Requests[:min(len(entry.Requests), 4)]
			entry.Requests = slices.Insert(entry.Requests, source.IntN(len(entry.Requests)), source.drawIntradayRequest())
			if date := uint32(presentDate + index/8); index%4 == 3 {
				entry.Requests = append(entry.Requests, buildRequest([]any{buildAdvance(date, pb.DayBegun), buildPayDue(date)}))
			}
			expected := serial.applyEntry(t, entry, true)
			if !bytes.Equal(parallel.applyEntry(t, entry, true), expected) {
				t.Fatalf("workers change the result of seed=%d at index=%d", seed, index)
			}
			if !bytes.Equal(restarted.applyEntry(t, entry, true), expected) {
				t.Fatalf("a restart changes the result of seed=%d at index=%d", seed, index)
			}
			require.NoError(t, restarted.Restore(bytes.NewReader(f.takeSnapshot())))
			// A close's round follows the intraday round, which sees its payments in the next entry.
			if f.timeMS = entry.TimeMS; debtCount == defaultDebtCount && index%4 != 3 {
				f.requireNothingPayableIntraday()
			}
		}
		if status := serial.GetStatus(); status.IntradayPaymentCount < 100 || status.MissedDeadlineCount < 10 {
			t.Errorf("seed=%d has status={%v}, expected 100 intraday payments and 10 missed deadlines", seed, status)
		}
	}
}

func (f *fixture) previewClose(withoutParticipant string) *pb.ClosePreview {
	query := &pb.ClosePreviewQuery{WithoutParticipant: withoutParticipant, Limit: 1000}
	return f.executeQuery(&pb.LedgerQuery{Kind: &pb.LedgerQuery_ClosePreview{ClosePreview: query}}).ClosePreview
}

func TestPreviewPredictsTheUnpaidDebtsOfAClose(t *testing.T) {
	t.Parallel()
	const date = presentDate + 1
	for seed := range uint64(8) {
		source := &conflictSource{Rand: rand.New(rand.NewPCG(seed, 2)), rarity: 5, timeMS: presentMS}
		f, excluded := newFixture(t), []string{"", "firm-1"}[seed%2]
		f.advanceTo(presentMS)
		for range 300 {
			f.applyEntry(buildRequest([]any{source.drawWrite()}))
		}
		f.applyEntry(source.drawIntradayRequest())
		before, preview := f.takeSnapshot(), f.previewClose(excluded)
		if !bytes.Equal(f.takeSnapshot(), before) {
			t.Fatalf("seed=%d: the preview has changed the ledger", seed)
		}
		if excluded != "" {
			f.setSuspended(excluded, true)
		}
		f.applyEntry(buildRequest([]any{buildAdvance(date, pb.DayBegun), buildAdvance(date, pb.DayCutOff)}))
		unpaid, unpaidCount := map[string]int64{}, uint64(0)
		for _, debt := range f.getOpenState().Obligations {
			if debt.DueAtMs <= f.timeMS {
				unpaid[debt.Debtor] += debt.Amount - debt.Settled
				unpaidCount++
			}
		}
		if preview.UnpaidCount != unpaidCount || len(preview.Shortfalls) != len(unpaid) || preview.CashAmount+preview.SetOffAmount == 0 {
			t.Fatalf("seed=%d: preview={%v}, expected payments and unpaid_count=%d of %v", seed, preview, unpaidCount, unpaid)
		}
		for index, shortfall := range preview.Shortfalls {
			if shortfall.UnpaidAmount != unpaid[shortfall.Participant] || shortfall.UnpaidAmount > preview.Shortfalls[max(index-1, 0)].UnpaidAmount {
				t.Fatalf("seed=%d: shortfalls=%v, expected %v in descending order", seed, preview.Shortfalls, unpaid)
			}
		}
	}
}

// BenchmarkIntradayEntry applies entries of 100 posts among 40,000 uniformly random accounts, after 200,000 posts.
func BenchmarkIntradayEntry(b *testing.B) {
	const accountCount, postsPerEntry = 40_000, 100
	for _, optedInCount := range []int{0, 1, accountCount} {
		b.Run(fmt.Sprint("opted_in=", optedInCount), func(b *testing.B) {
			f, random, postCount := newFixture(b), rand.New(rand.NewPCG(1, 0)), 0
			for index := range accountCount {
				f.depositFunds(fmt.Sprint("firm-", index), 1+random.Int64N(5000))
				if index < optedInCount {
					f.updateSettings(fmt.Sprint("firm-", index), true, 0)
				}
			}
			drawRequest := func() machine.Request {
				posts := make([]any, postsPerEntry)
				for index := range posts {
					debtor := random.IntN(accountCount)
					postCount++
					posts[index] = &pb.PostCommand{
						Debtor: fmt.Sprint("firm-", debtor), Id: fmt.Sprint(postCount), Amount: 1 + random.Int64N(20_000),
						Creditor: fmt.Sprint("firm-", (debtor+1+random.IntN(accountCount-1))%accountCount),
					}
				}
				return buildRequest(posts)
			}
			for postCount < 200_000 {
				f.applyEntry(drawRequest())
			}
			paymentCount := f.ledger.GetStatus().IntradayPaymentCount
			for b.Loop() {
				b.StopTimer()
				request := drawRequest()
				b.StartTimer()
				f.applyEntry(request)
			}
			b.ReportMetric(float64(f.ledger.GetStatus().IntradayPaymentCount-paymentCount)/float64(b.N), "payments/op")
		})
	}
}
