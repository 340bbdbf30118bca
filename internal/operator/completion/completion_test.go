package completion_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/audit/live"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/operator/completion"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

const amount = 100

type fixture struct {
	*clustertest.Cluster
	t   *testing.T
	api *client.Client
}

func (f *fixture) depositFunds(ledger uint32, participant string, amount int64) {
	f.t.Helper()
	request := &pb.FundsRequest{Ledger: ledger, Participant: participant, Amount: amount, RequestId: "deposit-" + participant}
	_, err := f.api.Deposit(f.t.Context(), request)
	require.NoError(f.t, err)
}

// postRing posts a debt of each of payers to the next one, and returns the submission of that cycle.
func (f *fixture) postRing(id string, ledgers []uint32, payers ...string) *pb.CycleSubmission {
	f.t.Helper()
	submission := &pb.CycleSubmission{SubmissionId: id, Amount: amount}
	for index, payer := range payers {
		leg := &pb.Leg{Ledger: ledgers[index], Payer: payer, Payee: payers[(index+1)%len(payers)]}
		leg.Allocations = []*pb.Allocation{{ObligationId: id, Amount: amount}}
		post := &pb.PostObligationRequest{Ledger: leg.Ledger, Debtor: payer, Id: id, Creditor: leg.Payee, Amount: amount}
		_, err := f.api.PostObligation(f.t.Context(), post)
		require.NoError(f.t, err)
		submission.Legs = append(submission.Legs, leg)
	}
	return submission
}

// settleCycle retries under another ID, because a shard refuses cycles until it has heard every ledger.
func (f *fixture) settleCycle(submission *pb.CycleSubmission) {
	f.t.Helper()
	id, attemptCount := submission.SubmissionId, 0
	clustertest.WaitUntil(f.t, func() error {
		attemptCount++
		submission.SubmissionId = fmt.Sprint(id, "+", attemptCount)
		if cycle, err := f.api.SubmitCycle(f.t.Context(), submission); cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
			return fmt.Errorf("cycle={%v}, expected SETTLED: %w", cycle, err)
		}
		return nil
	})
}

// loseWrites lets each of groups continue from the copy that precedes write.
func (f *fixture) loseWrites(groups []string, write func()) {
	f.t.Helper()
	require.NoError(f.t, f.WaitUntilAttached(f.t.Context()))
	startArchive := f.StopProcess(config.NodeID{Role: config.RoleArchive, Member: 1}, false)
	write()
	for _, group := range groups {
		_, restart := f.InjectFault(fault.Fault{Action: fault.ActionWipe, Target: strings.ReplaceAll(group, "-", "/")})
		restart()
	}
	startArchive()
	for _, group := range groups {
		clustertest.WaitUntil(f.t, func() error {
			_, err := f.AcceptLoss(f.t.Context(), []string{group}, nil)
			return err
		})
	}
}

func (f *fixture) completeLegs(completedLegCount int, members ...completion.Member) {
	f.t.Helper()
	report, err := completion.CompleteLegs(f.t.Context(), f.Access, 1)
	if report == nil || (err != nil) != (len(members) > 0) {
		f.t.Fatalf("report=%+v and err=%v, expected an error only while a leg lacks funds", report, err)
	}
	if report.CompletedLegCount != completedLegCount || report.UndoneLegCount != 2 ||
		!reflect.DeepEqual(report.Members, append([]completion.Member{}, members...)) {
		f.t.Fatalf("report=%+v, expected completed_leg_count=%d, undone_leg_count=2 and members=%+v", report, completedLegCount, members)
	}
}

func (f *fixture) expectBalances(expected map[string]int64) {
	f.t.Helper()
	for participant, balance := range expected {
		account, err := f.api.GetAccount(f.t.Context(), &pb.GetAccountRequest{Ledger: 1, Participant: participant})
		if err != nil || account.Balance != balance {
			f.t.Errorf("%s has account={%v} and err=%v, expected balance=%d", participant, account, err, balance)
		}
	}
}

// runAudit omits from violations the one that reports the accepted loss.
func (f *fixture) runAudit() (report *audit.Report, violations []string) {
	f.t.Helper()
	auditor := audit.New(audit.Config{LedgerCount: f.Config.Settings.LedgerCount, Detached: true})
	result, err := live.Follow(f.t.Context(), f.api, auditor, live.Options{}).Finish(f.t.Context())
	require.NoError(f.t, err)
	for _, verdict := range result.Report.Promises {
		for _, violation := range verdict.Violations {
			violations = append(violations, violation.Message)
		}
	}
	return result.Report, slices.DeleteFunc(violations, func(message string) bool { return strings.Contains(message, "reconcile that interval") })
}

func TestLostLegsAreCompletedOnceAndTheOthersListed(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=2", "finder_count=0", "first_timeout=5s")
	f := &fixture{Cluster: started, t: t, api: started.NewOperatorClient()}
	if _, err := completion.CompleteLegs(t.Context(), f.Access, 1); !errors.Is(err, completion.ErrNoLoss) {
		t.Fatalf("err=%v before any loss, expected ErrNoLoss", err)
	}
	f.depositFunds(1, "alice", 10*amount)
	for _, participant := range []string{"bob", "carol", "erin"} {
		f.depositFunds(2, participant, 10*amount)
	}
	both := []uint32{1, 2}
	f.settleCycle(f.postRing("copied", both, "alice", "bob"))
	copiedDebts, unfunded := f.postRing("copied-debts", both, "alice", "bob"), (*pb.CycleSubmission)(nil)
	f.loseWrites([]string{"ledger-1"}, func() {
		f.settleCycle(copiedDebts)
		f.settleCycle(f.postRing("lost-debts", both, "alice", "bob"))
		f.settleCycle(f.postRing("set-off", []uint32{1, 1, 2}, "alice", "frank", "carol"))
		f.settleCycle(f.postRing("one-ledger", []uint32{1, 1}, "grace", "heidi"))
		f.depositFunds(1, "dave", amount)
		unfunded = f.postRing("lost-deposit", both, "dave", "erin")
		f.settleCycle(unfunded)
	})

	causes := []completion.Cause{completion.CauseFunds}
	missing := []completion.Member{
		{Name: "dave", LegCount: 1, UnpaidAmount: amount, Causes: causes}, {Name: "erin", LegCount: 1, UnreceivedAmount: amount, Causes: causes},
	}
	f.completeLegs(4, missing...)
	f.completeLegs(0, missing...)
	f.expectBalances(map[string]int64{"alice": 6 * amount, "bob": 3 * amount, "frank": 0, "carol": amount, "erin": 0})
	debt, err := f.api.GetObligation(t.Context(), &pb.GetObligationRequest{Ledger: 1, Debtor: "grace", Id: "one-ledger"})
	if debt.GetState() != pb.ObligationState_OBLIGATION_STATE_OPEN {
		t.Errorf("the undone cycle has obligation={%v} and err=%v, expected an open one", debt, err)
	}
	_, err = f.api.Withdraw(t.Context(), &pb.FundsRequest{Ledger: 1, Participant: "alice", Amount: 1, RequestId: "withdrawal"})
	if client.GetError(err).GetCode() != pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED {
		t.Errorf("a withdrawal has err=%v while a leg lacks funds, expected PAYMENTS_SUSPENDED", err)
	}
	report, _ := f.runAudit()
	if unpaid := report.UnpaidLegs; len(unpaid) != 1 || unpaid[0].Payee != "erin" || unpaid[0].Ledger != 1 || unpaid[0].Amount != amount {
		t.Errorf("unpaid_legs=%+v, expected one of erin on ledger=1", unpaid)
	}

	repeated := &pb.PostObligationRequest{Ledger: 1, Debtor: "alice", Id: "lost-debts", Creditor: "bob", Amount: amount + 40}
	_, err = f.api.PostObligation(t.Context(), repeated)
	require.NoError(t, err)
	if debt, err := f.api.GetObligation(t.Context(), &pb.GetObligationRequest{Ledger: 1, Debtor: "alice", Id: "lost-debts.rest"}); debt.GetAmount() != 40 {
		t.Errorf("remainder={%v} and err=%v, expected amount=40", debt, err)
	}

	f.depositFunds(1, "dave", amount)
	f.completeLegs(1)
	if cycle, err := f.api.SubmitCycle(t.Context(), unfunded); cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
		t.Errorf("the repetition has cycle={%v} and err=%v, expected SETTLED", cycle, err)
	}
	f.settleCycle(f.postRing("later", both, "alice", "bob"))
	f.expectBalances(map[string]int64{"alice": 5 * amount, "bob": 4 * amount, "dave": 0, "erin": amount})
	if report, violations := f.runAudit(); len(violations) != 1 || !strings.Contains(violations[0], "one-ledger") || report.Counts.CompletedLegs != 5 {
		t.Errorf("violations=%q and completed_legs=%d, expected only the undone cycle and 5", violations, report.Counts.CompletedLegs)
	}
}

func TestCyclesThatTheirShardHasLostTooAreInferredFromTheOtherLedgers(t *testing.T) {
	t.Parallel()
	t.Run("default clocks", func(t *testing.T) { checkLossOfLedgerAndShard(t) })
	// The two intervals are shorter than the skew, so their times do not overlap.
	t.Run("distant clocks", func(t *testing.T) {
		checkLossOfLedgerAndShard(t, "max_clock_skew=10s", "ledger.1.clock_skew=-10s", "ledger.2.clock_skew=-10s")
	})
}

func checkLossOfLedgerAndShard(t *testing.T, overrides ...string) {
	t.Parallel()
	started := clustertest.Start(t, append(overrides, "ledger_count=2", "finder_count=0", "first_timeout=5s")...)
	f := &fixture{Cluster: started, t: t, api: started.NewOperatorClient()}
	for _, participant := range []string{"alice", "carol", "erin"} {
		f.depositFunds(1, participant, amount)
	}
	for _, participant := range []string{"bob", "dave", "grace"} {
		f.depositFunds(2, participant, amount)
	}
	both := []uint32{1, 2}
	// The client has not chosen alice's oldest debt to bob.
	f.postRing("older", both, "alice", "bob")
	copiedDebts, adjacent := f.postRing("copied-debts", both, "alice", "bob"), f.postRing("adjacent", []uint32{1, 1, 2}, "erin", "frank", "grace")
	f.loseWrites([]string{"ledger-1", "coordinator-1"}, func() {
		f.settleCycle(copiedDebts)
		f.settleCycle(adjacent)
		f.settleCycle(f.postRing("lost-debts", both, "carol", "dave"))
	})
	expectReport := func(completedLegCount int, expected ...completion.Member) {
		t.Helper()
		report, err := completion.CompleteLegs(t.Context(), f.Access, 1)
		if report == nil || (err != nil) != (len(expected) > 0) || !slices.Equal(report.ShardsWithLoss, []uint32{1}) ||
			report.CompletedLegCount != completedLegCount || !reflect.DeepEqual(report.Members, append([]completion.Member{}, expected...)) {
			t.Fatalf("report=%+v and err=%v, expected completed_leg_count=%d, members=%+v, and an error only while a debt is lost",
				report, err, completedLegCount, expected)
		}
	}
	causes := []completion.Cause{completion.CauseLostDebt}
	expectReport(3, completion.Member{Name: "carol", LegCount: 1, UnpaidAmount: amount, Causes: causes},
		completion.Member{Name: "dave", LegCount: 1, UnreceivedAmount: amount, Causes: causes})
	f.expectBalances(map[string]int64{"alice": 0, "bob": amount, "carol": amount, "erin": 0, "frank": 0, "grace": amount})
	if debt, err := f.api.GetObligation(t.Context(), &pb.GetObligationRequest{Ledger: 1, Debtor: "alice", Id: "older"}); err != nil || debt.Settled != 0 {
		t.Errorf("obligation={%v} and err=%v, expected an unpaid one", debt, err)
	}
	_, err := f.api.Withdraw(t.Context(), &pb.FundsRequest{Ledger: 1, Participant: "carol", Amount: 1, RequestId: "withdrawal"})
	if client.GetError(err).GetCode() != pb.ErrorCode_ERROR_CODE_PAYMENTS_SUSPENDED {
		t.Errorf("a withdrawal has err=%v while a leg lacks its debt, expected PAYMENTS_SUSPENDED", err)
	}

	f.postRing("lost-debts", both, "carol", "dave")
	expectReport(1)
	f.expectBalances(map[string]int64{"alice": 0, "bob": amount, "carol": 0, "dave": amount})
	if cycle, err := f.api.SubmitCycle(t.Context(), adjacent); cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
		t.Errorf("the repetition has cycle={%v} and err=%v, expected SETTLED", cycle, err)
	}
	if _, violations := f.runAudit(); len(violations) > 0 {
		t.Errorf("violations=%q, expected none", violations)
	}
}

// settleFoundCycle posts a ring and waits until the finder has settled it.
func (f *fixture) settleFoundCycle(id string, ledgers []uint32, payers ...string) {
	f.t.Helper()
	for _, leg := range f.postRing(id, ledgers, payers...).Legs {
		clustertest.WaitUntil(f.t, func() error {
			if debt, err := f.api.GetObligation(f.t.Context(), &pb.GetObligationRequest{Ledger: leg.Ledger, Debtor: leg.Payer, Id: id}); debt.GetSettled() == 0 {
				return fmt.Errorf("obligation={%v}, expected a settled one: %w", debt, err)
			}
			return nil
		})
	}
}

func TestInferredLegIsListedAndLeavesTheDebtOfAClientsCycle(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=2", "finder_count=1", "first_timeout=5s")
	f := &fixture{Cluster: started, t: t, api: started.NewOperatorClient()}
	f.depositFunds(1, "alice", 2*amount)
	f.depositFunds(2, "bob", 2*amount)
	both := []uint32{1, 2}
	f.loseWrites([]string{"ledger-1", "coordinator-1"}, func() {
		f.settleFoundCycle("found", both, "alice", "bob")
		f.StopProcess(config.NodeID{Role: config.RoleFinder, Member: 1}, false)
		f.settleCycle(f.postRing("named", both, "alice", "bob"))
	})
	// The repetition in another order makes the client's debt the pair's oldest.
	f.postRing("named", both, "alice", "bob")
	f.postRing("found", both, "alice", "bob")
	report, err := completion.CompleteLegs(t.Context(), f.Access, 1)
	if err != nil || report.CompletedLegCount != 2 || len(report.InferredLegs) != 1 {
		t.Fatalf("report=%+v and err=%v, expected two completed legs, of which one is inferred", report, err)
	}
	if leg := report.InferredLegs[0]; leg.Payer != "alice" || leg.Payee != "bob" || leg.Amount != amount || leg.CycleID == "" {
		t.Errorf("inferred_leg=%+v, expected amount=%d from alice to bob, with its cycle_id", leg, amount)
	}
	f.expectBalances(map[string]int64{"alice": 0, "bob": 2 * amount})
	if _, violations := f.runAudit(); len(violations) > 0 {
		t.Errorf("violations=%q, expected none", violations)
	}
}

func TestFoundCycleIsInferredOnTwoLostLedgers(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=3", "first_timeout=5s")
	f := &fixture{Cluster: started, t: t, api: started.NewOperatorClient()}
	ledgers, payers := []uint32{1, 3, 2, 3}, []string{"alice", "bob", "carol", "dave"}
	for index, payer := range payers {
		f.depositFunds(ledgers[index], payer, amount)
	}
	f.loseWrites([]string{"ledger-1", "ledger-2", "coordinator-1"}, func() { f.settleFoundCycle("split", ledgers, payers...) })
	f.postRing("split", ledgers, payers...)
	for _, run := range []struct {
		ledger           uint32
		expectedLegCount int
	}{{1, 1}, {2, 1}, {1, 0}} {
		report, err := completion.CompleteLegs(t.Context(), f.Access, run.ledger)
		if err != nil || report.InferredLegCount != run.expectedLegCount || len(report.MissingLegs) > 0 {
			t.Fatalf("report=%+v and err=%v, expected inferred_leg_count=%d and no missing leg", report, err, run.expectedLegCount)
		}
	}
	f.expectBalances(map[string]int64{"alice": 0, "bob": amount})
}

func TestLostRestrictionsForAllLedgersAreRestoredOnce(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=2", "finder_count=0", "first_timeout=5s", "max_clock_skew=10ms")
	f := &fixture{Cluster: started, t: t, api: started.NewOperatorClient()}
	requestCount := 0
	setSuspended := func(participant string, isSuspended bool, ledgers ...uint32) {
		t.Helper()
		requestCount++
		_, err := f.api.ConfigureParticipant(t.Context(), &pb.ConfigureParticipantRequest{
			RequestId: fmt.Sprint("change-", requestCount), Participant: participant, Suspended: &isSuspended, Ledgers: ledgers,
		})
		require.NoError(t, err)
	}
	expectSuspended := func(expectedRestored []string, expected map[string]bool) {
		t.Helper()
		report, err := completion.CompleteLegs(t.Context(), f.Access, 1)
		if err != nil || !slices.Equal(report.RestoredControls, expectedRestored) {
			t.Fatalf("report=%+v and err=%v, expected restored_controls=%v", report, err, expectedRestored)
		}
		for participant, isSuspended := range expected {
			if account, _ := f.api.GetAccount(t.Context(), &pb.GetAccountRequest{Ledger: 1, Participant: participant}); account.GetSuspended() != isSuspended {
				t.Errorf("%s has account={%v}, expected suspended=%t", participant, account, isSuspended)
			}
		}
	}
	f.depositFunds(1, "alice", amount)
	f.depositFunds(2, "bob", amount)
	setSuspended("exempted", true)
	setSuspended("exempted", false, 1)
	time.Sleep(4 * f.Config.Settings.GetClockSkewMargin())
	f.depositFunds(1, "carol", amount)
	f.loseWrites([]string{"ledger-1"}, func() {
		f.settleCycle(f.postRing("before-suspension", []uint32{1, 2}, "alice", "bob"))
		setSuspended("alice", true)
		setSuspended("bob", true, 2)
		setSuspended("carol", true)
		setSuspended("carol", false)
	})
	expectSuspended([]string{"alice"}, map[string]bool{"alice": true, "bob": false, "carol": false, "exempted": false})
	f.expectBalances(map[string]int64{"alice": 0, "bob": amount})
	setSuspended("alice", false, 1)
	expectSuspended(nil, map[string]bool{"alice": false})
}

func TestRestoredSuspensionDoesNotBlockALaterRun(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "ledger_count=2", "finder_count=0", "first_timeout=5s")
	f := &fixture{Cluster: started, t: t, api: started.NewOperatorClient()}
	f.depositFunds(2, "bob", amount)
	f.loseWrites([]string{"ledger-1"}, func() {
		f.depositFunds(1, "alice", amount)
		f.settleCycle(f.postRing("before-suspension", []uint32{1, 2}, "alice", "bob"))
		_, err := f.api.ConfigureParticipant(t.Context(), &pb.ConfigureParticipantRequest{RequestId: "default", Participant: "alice", Suspended: new(true)})
		require.NoError(t, err)
	})
	if report, err := completion.CompleteLegs(t.Context(), f.Access, 1); err == nil || len(report.RestoredControls) != 1 {
		t.Fatalf("report=%+v and err=%v, expected a leg without funds and a restored suspension", report, err)
	}
	f.depositFunds(1, "alice", amount)
	if report, err := completion.CompleteLegs(t.Context(), f.Access, 1); err != nil || len(report.MissingLegs) > 0 {
		t.Fatalf("report=%+v and err=%v, expected no missing leg", report, err)
	}
	f.expectBalances(map[string]int64{"alice": 0, "bob": amount})
}

// No group knows that frank was between erin and grace in a found cycle.
func TestConsecutiveLegsThatTheirShardHasLostTooAreCompleted(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "finder_count=1")
	f.depositFunds(1, "erin", amount)
	f.depositFunds(2, "grace", amount)
	ledgers, payers := []uint32{1, 1, 2}, []string{"erin", "frank", "grace"}
	f.loseWrites([]string{"ledger-1", "coordinator-1"}, func() { f.settleFoundCycle("split", ledgers, payers...) })
	report, err := completion.CompleteLegs(t.Context(), f.Access, 1)
	causes := []completion.Cause{completion.CauseUnknownParty}
	expected := []completion.Member{
		{Name: "erin", LegCount: 1, UnpaidAmount: amount, Causes: causes}, {Name: "grace", LegCount: 1, UnreceivedAmount: amount, Causes: causes},
	}
	if err == nil || report == nil || !reflect.DeepEqual(report.Members, expected) {
		t.Fatalf("report=%+v and err=%v before the repeated posts, expected an error and members=%+v", report, err, expected)
	}
	f.postRing("split", ledgers, payers...)
	if report, err = completion.CompleteLegs(t.Context(), f.Access, 1); err != nil || len(report.MissingLegs) > 0 || report.InferredLegCount != 2 {
		t.Fatalf("report=%+v and err=%v, expected two inferred legs and no missing one", report, err)
	}
	f.expectBalances(map[string]int64{"erin": 0, "frank": 0, "grace": amount})
	if _, violations := f.runAudit(); len(violations) > 0 {
		t.Errorf("violations=%q, expected none", violations)
	}
}

func TestGuessOfOneCycleLeavesTheOnlyDebtOfAnother(t *testing.T) {
	t.Parallel()
	f, ledgers := startFixture(t, "finder_count=1"), []uint32{1, 1, 2}
	f.depositFunds(1, "erin", amount)
	f.depositFunds(1, "carol", amount)
	f.depositFunds(2, "grace", 2*amount)
	rings := [][]string{{"erin", "frank", "grace"}, {"carol", "dave", "grace"}}
	f.loseWrites([]string{"ledger-1", "coordinator-1"}, func() {
		for _, payers := range rings {
			f.settleFoundCycle(payers[0], ledgers, payers...)
		}
	})
	for _, payers := range rings {
		f.postRing(payers[0], ledgers, payers...)
	}
	// The first cycle then also fits through dave, who precedes frank.
	_, err := f.api.PostObligation(t.Context(), &pb.PostObligationRequest{Ledger: 1, Debtor: "erin", Id: "later", Creditor: "dave", Amount: amount})
	require.NoError(t, err)
	if report, err := completion.CompleteLegs(t.Context(), f.Access, 1); err != nil || report.InferredLegCount != 4 {
		t.Fatalf("report=%+v and err=%v, expected four inferred legs", report, err)
	}
	f.expectBalances(map[string]int64{"erin": 0, "carol": 0, "grace": 2 * amount})
}

// Each restriction follows the cycle. For the search, that equals a member that has locked its own leg.
func TestRestrictedMemberIsFoundBetweenTwoLostLegs(t *testing.T) {
	t.Parallel()
	f, ledgers := startFixture(t, "finder_count=1"), []uint32{1, 1, 2}
	configureMember := func(request *pb.ConfigureParticipantRequest) {
		request.RequestId = "restrict-" + request.Participant
		_, err := f.api.ConfigureParticipant(t.Context(), request)
		require.NoError(t, err)
	}
	rings := [][]string{{"erin", "frank", "grace"}, {"carol", "dave", "grace"}}
	// The first cycle also fits through bob, who precedes frank, but has been suspended throughout.
	for _, parties := range [][2]string{{"bob", "grace"}, {"erin", "bob"}} {
		_, err := f.api.PostObligation(t.Context(), &pb.PostObligationRequest{Ledger: 1, Debtor: parties[0], Id: "old", Creditor: parties[1], Amount: amount})
		require.NoError(t, err)
	}
	configureMember(&pb.ConfigureParticipantRequest{Participant: "bob", Suspended: new(true)})
	// The search allows for the distance of the clocks, and the clock of ledger 2 is ahead by as much.
	time.Sleep(4*f.Config.Settings.GetClockSkewMargin() + time.Second)
	f.depositFunds(1, "erin", amount)
	f.depositFunds(1, "carol", amount)
	f.depositFunds(2, "grace", 2*amount)
	f.loseWrites([]string{"ledger-1", "coordinator-1"}, func() {
		for _, payers := range rings {
			f.settleFoundCycle(payers[0], ledgers, payers...)
		}
	})
	for _, payers := range rings {
		f.postRing(payers[0], ledgers, payers...)
	}
	configureMember(&pb.ConfigureParticipantRequest{Participant: "frank", Suspended: new(true)})
	configureMember(&pb.ConfigureParticipantRequest{Participant: "dave", SelfLocking: new(true)})
	report, err := completion.CompleteLegs(t.Context(), f.Access, 1)
	if err != nil || report.InferredLegCount != 4 || slices.ContainsFunc(report.InferredLegs, func(leg completion.InferredLeg) bool { return leg.Payer == "bob" }) {
		t.Fatalf("report=%+v and err=%v, expected four inferred legs, and none of bob", report, err)
	}
	f.expectBalances(map[string]int64{"erin": 0, "carol": 0, "grace": 2 * amount})
}

// Without pruning, the search spends all its guesses on members that cannot reach the cycle's last one.
func TestGuessIsFoundBehindManyDebtsThatLeadNowhere(t *testing.T) {
	t.Parallel()
	f, ledgers := startFixture(t, "finder_count=1"), []uint32{1, 1, 1, 1, 1, 1, 1, 2}
	payers := []string{"erin", "x1", "x2", "x3", "x4", "x5", "x6", "grace"}
	f.depositFunds(1, "erin", amount)
	f.depositFunds(2, "grace", amount)
	f.loseWrites([]string{"ledger-1", "coordinator-1"}, func() { f.settleFoundCycle("long", ledgers, payers...) })
	f.postRing("long", ledgers, payers...)
	others := []string{"erin"}
	for index := range 40 {
		others = append(others, fmt.Sprint("m", index))
	}
	var posts sync.WaitGroup
	for index, debtor := range others {
		for _, creditor := range others[index+1:] {
			posts.Go(func() {
				post := &pb.PostObligationRequest{Ledger: 1, Debtor: debtor, Id: creditor, Creditor: creditor, Amount: amount}
				if _, err := f.api.PostObligation(t.Context(), post); err != nil {
					t.Error(err)
				}
			})
		}
	}
	posts.Wait()
	if report, err := completion.CompleteLegs(t.Context(), f.Access, 1); err != nil || report.InferredLegCount != 7 {
		t.Fatalf("report=%+v and err=%v, expected seven inferred legs", report, err)
	}
}

// loseLegWithSeveralDebts returns the submission of a client's cycle that ledger 1 and its shard have lost.
func (f *fixture) loseLegWithSeveralDebts() *pb.CycleSubmission {
	f.depositFunds(1, "alice", amount)
	f.depositFunds(2, "bob", amount)
	f.postRing("other", []uint32{1, 2}, "alice", "bob")
	submission := f.postRing("split", []uint32{1, 2}, "alice", "bob")
	submission.Legs[0].Allocations = []*pb.Allocation{{ObligationId: "split", Amount: 1}, {ObligationId: "other", Amount: amount - 1}}
	f.loseWrites([]string{"ledger-1", "coordinator-1"}, func() { f.settleCycle(submission) })
	return submission
}

func TestKnownIssueClientsLegWithSeveralDebtsIsCompletedWithoutItsShard(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.loseLegWithSeveralDebts()
	_, err := completion.CompleteLegs(t.Context(), f.Access, 1)
	knownissue.ExpectFailure(t, "lost legs lack funds or debts", err)
}

func TestClientsLegWithSeveralDebtsIsCompletedFromItsSubmission(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	submission := f.loseLegWithSeveralDebts()
	if _, err := completion.CompleteLegs(t.Context(), f.Access, 1); !strings.Contains(fmt.Sprint(err), "lost legs lack funds or debts") {
		t.Fatalf("err=%v without the submission, expected a waiting leg", err)
	}
	runWithSubmission := func(message *pb.CycleSubmission) error {
		path := filepath.Join(t.TempDir(), "submission.json")
		require.NoError(t, os.WriteFile(path, []byte(protojson.Format(message)), 0o600))
		return f.runCommand("cluster", "complete-legs", "ledger-1", "--submission", path)
	}
	altered := proto.CloneOf(submission)
	altered.Legs[0].Allocations = []*pb.Allocation{{ObligationId: "other", Amount: amount}}
	if runWithSubmission(altered) == nil {
		t.Fatal("the completion has ended with another submission")
	}
	require.NoError(t, runWithSubmission(submission))
	f.expectBalances(map[string]int64{"alice": 0, "bob": amount})
}

// No surviving group has the secret of such a cycle, the reference of a lost debt, or a lost hold.
func TestSubmissionOpensNoDebtInPlaceOfThoseThatAnInferredLegHasPaid(t *testing.T) {
	t.Parallel()
	f, both := startFixture(t, "finder_count=1"), []uint32{1, 2}
	f.depositFunds(1, "alice", 2*amount)
	f.depositFunds(2, "bob", 2*amount)
	var submission *pb.CycleSubmission
	postNamedDebts := func() {
		for _, id := range []string{"first", "second"} {
			_, err := f.api.PostObligation(t.Context(), &pb.PostObligationRequest{Ledger: 1, Debtor: "alice", Id: id, Creditor: "bob", Amount: amount / 2})
			require.NoError(t, err)
		}
	}
	f.loseWrites([]string{"ledger-1", "coordinator-1"}, func() {
		f.settleFoundCycle("found", both, "alice", "bob")
		f.StopProcess(config.NodeID{Role: config.RoleFinder, Member: 1}, false)
		postNamedDebts()
		submission = f.postRing("named", both, "alice", "bob")
		submission.Legs[0].Allocations = []*pb.Allocation{{ObligationId: "first", Amount: amount / 2}, {ObligationId: "second", Amount: amount / 2}}
		f.settleCycle(submission)
	})
	postNamedDebts()
	f.postRing("found", both, "alice", "bob")
	if _, err := completion.CompleteLegs(t.Context(), f.Access, 1); err == nil {
		t.Fatal("the completion has ended without the submission")
	}
	_, err := completion.CompleteLegs(t.Context(), f.Access, 1, submission)
	require.NoError(t, err)
	f.expectBalances(map[string]int64{"alice": 0, "bob": 2 * amount})
	if debt, err := f.api.GetObligation(t.Context(), &pb.GetObligationRequest{Ledger: 1, Debtor: "alice", Id: "found"}); debt.GetSettled() != amount {
		t.Errorf("obligation={%v} and err=%v, expected a settled one, as every debt is paid", debt, err)
	}
	if _, violations := f.runAudit(); len(violations) > 0 {
		t.Errorf("violations=%q, expected none", violations)
	}
}

func TestKnownIssueCompletionRestoresWhatOnlyTheLostGroupsKnew(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.depositFunds(1, "alice", amount)
	f.depositFunds(2, "bob", amount)
	post := &pb.PostObligationRequest{Ledger: 1, Debtor: "alice", Id: "invoice", Creditor: "bob", Amount: amount, Reference: "timber"}
	var undone *pb.CycleSubmission
	f.loseWrites([]string{"ledger-1"}, func() {
		undone = f.postRing("one-ledger", []uint32{1, 1}, "grace", "heidi")
		f.settleCycle(undone)
		_, err := f.api.PostObligation(t.Context(), post)
		require.NoError(t, err)
		submission := f.postRing("other", []uint32{1, 2}, "alice", "bob")
		submission.Legs[0].Allocations[0].ObligationId = post.Id
		f.settleCycle(submission)
	})
	report, err := completion.CompleteLegs(t.Context(), f.Access, 1)
	require.NoError(t, err)
	_, err = f.api.PostObligation(t.Context(), post)
	require.NoError(t, err)
	debt, err := f.api.GetObligation(t.Context(), &pb.GetObligationRequest{Ledger: 1, Debtor: "alice", Id: post.Id})
	require.NoError(t, err)
	repeated, err := f.api.SubmitCycle(t.Context(), undone)
	require.NoError(t, err)
	if report.UndoneLegCount > 0 || debt.Reference != post.Reference {
		err = fmt.Errorf("a repetition has status=%s with undone_leg_count=%d and reference=%q, expected 0 and %q",
			repeated.Status, report.UndoneLegCount, debt.Reference, post.Reference)
	}
	knownissue.ExpectFailure(t, `status=CYCLE_STATUS_SETTLED with undone_leg_count=2 and reference=""`, err)
}

// The lost interval has only a duplicate, as the running gateway has seen. See journal/bugs/audit/audit-passes-unverified.md.
func TestKnownIssueAuditPassesAnAcceptedLossOfNoWrite(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	sendDeposit := func() {
		_, err := f.api.Deposit(t.Context(), &pb.FundsRequest{Ledger: 1, Participant: "alice", Amount: amount, RequestId: "wire"})
		require.NoError(t, err)
	}
	sendDeposit()
	f.loseWrites([]string{"ledger-1"}, sendDeposit)
	_, err := completion.CompleteLegs(t.Context(), f.Access, 1)
	require.NoError(t, err)
	report, violations := f.runAudit()
	if len(violations) > 0 {
		t.Fatalf("violations=%q, expected none beside the accepted loss", violations)
	}
	if !report.Passed {
		err = errors.New("the audit has failed for the accepted loss")
	}
	knownissue.ExpectFailure(t, "has failed", err)
}

func TestKnownIssueFundsOfALostWithdrawalAreNotSpentAgain(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.depositFunds(1, "alice", amount)
	withdrawFunds := func(id string) error {
		_, err := f.api.Withdraw(t.Context(), &pb.FundsRequest{Ledger: 1, Participant: "alice", Amount: amount, RequestId: id})
		return err
	}
	f.loseWrites([]string{"ledger-1"}, func() { require.NoError(t, withdrawFunds("lost")) })
	_, err := completion.CompleteLegs(t.Context(), f.Access, 1)
	require.NoError(t, err)
	if withdrawFunds("second") == nil {
		err = fmt.Errorf("amount=%d was withdrawn twice", amount)
	}
	knownissue.ExpectFailure(t, "withdrawn twice", err)
}
