package cluster_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/audit/days"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// closedDate is the first date that a test closes.
const closedDate = "2026-03-02"

func addDays(date string, dayCount int) string {
	parsed, _ := time.Parse(time.DateOnly, date)
	return parsed.AddDate(0, 0, dayCount).Format(time.DateOnly)
}

func closeDay(t *testing.T, api *client.Client, date string, payDue bool) *pb.BusinessDay {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	day, err := api.CloseDayAndWait(ctx, &pb.CloseDayRequest{Date: date, PayDue: payDue})
	requireNoError(t, err)
	return day
}

func (s *writeSubject) describeClosedDay() string {
	response, err := s.api.ListDays(s.ctx, &pb.ListDaysRequest{})
	requireNoError(s.t, err)
	if len(response.Days) == 0 {
		return "not closed"
	}
	closeDay(s.t, s.api, closedDate, false)
	statement, err := s.api.GetDayStatement(s.ctx,
		&pb.GetDayStatementRequest{Participant: s.debtor, FromDate: closedDate})
	requireNoError(s.t, err)
	account := statement.Accounts[0]
	return fmt.Sprintf("closed with %d and %d unpaid", account.ClosingBalance, account.Unpaid[0].Amount)
}

// scheduleClose chooses a weekday that is days away, so that no close follows.
func (s *writeSubject) scheduleClose(requestID, timeOfDay string) error {
	schedule := &pb.CloseSchedule{Time: timeOfDay, Weekdays: []uint32{distantWeekday}}
	return dropResult(s.api.SetCloseSchedule(s.ctx,
		&pb.SetCloseScheduleRequest{RequestId: requestID, Schedule: schedule}))
}

var distantWeekday = uint32(time.Now().UTC().Weekday()+2)%7 + 1

func (s *writeSubject) describeSchedule() string {
	response, err := s.api.ListDays(s.ctx, &pb.ListDaysRequest{})
	requireNoError(s.t, err)
	return "closes at " + response.Schedule.GetTime()
}

// closingLoad closes consecutive dates while its load runs.
type closingLoad struct {
	*load
	dates []string
}

// closeAround begins the next date's close, calls disturb, and waits for the close.
func (l *closingLoad) closeAround(disturb func()) {
	l.t.Helper()
	date := addDays(closedDate, len(l.dates))
	l.dates = append(l.dates, date)
	requireNoError(l.t, dropResult(l.api.CloseDay(l.t.Context(), &pb.CloseDayRequest{Date: date})))
	disturb()
	closeDay(l.t, l.api, date, false)
}

// requireEveryCycleOnce stops the load, and requires that the statements have each settled cycle in exactly one day.
func (l *closingLoad) requireEveryCycleOnce(otherCycleCount int64) {
	l.t.Helper()
	l.requireLedgersAgree(l.api)
	l.closeAround(func() {})
	report, err := days.VerifyDays(l.t.Context(), l.api.ReadArchive, l.dates)
	expectedCount := otherCycleCount
	for _, count := range l.getSettledCounts() {
		expectedCount += count
	}
	if err != nil || int64(report.CycleCount) != expectedCount {
		l.t.Errorf("VerifyDays = %+v, %v; expected %d cycles", report, err, expectedCount)
	}
}

func TestCloseRefusesNoCycle(t *testing.T) {
	t.Parallel()
	running := &closingLoad{load: startLoad(t,
		clustertest.Start(t, "finder_count=0", "shard_count=2").NewOperatorClient())}
	for range 4 {
		running.closeAround(running.waitForProgress)
	}
	running.requireNoFailure()
	running.requireEveryCycleOnce(0)
}

func TestCloseSurvivesFailover(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "finder_count=0", "gateway_count=2")
	running := &closingLoad{load: startLoad(t, started.NewOperatorClient())}
	for _, injected := range []fault.Fault{
		{Action: fault.ActionKill, Target: "gateway-1"},
		{Action: fault.ActionKill, Target: "coordinator/leader"},
		{Action: fault.ActionKill, Target: "ledger/1/leader"},
		// The two that follow leave the earlier statements of ledger 2 mostly on replicas that have copied them.
		{Action: fault.ActionWipe, Target: "ledger/2/leader"},
		{Action: fault.ActionWipe, Target: "ledger/2/leader"},
	} {
		var endFault func()
		running.closeAround(func() { _, endFault = started.InjectFault(injected) })
		endFault()
		started.RequireReady()
		running.waitForProgress()
	}
	running.requireEveryCycleOnce(0)
}

func TestCloseSurvivesGrowth(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "finder_count=0", "replica_count=1")
	api := started.NewOperatorClient()
	running := &closingLoad{load: startLoad(t, api)}
	running.closeAround(func() {})
	for _, role := range []config.Role{config.RoleLedger, config.RoleCoordinator} {
		running.closeAround(func() { addNodes(t, started.Access, newAddition(role)) })
	}
	// Some of these go to the added shard, which has missed two cut-offs.
	const addedCycleCount = 8
	for index := range addedCycleCount {
		id := fmt.Sprint("added-", index)
		legs := postMutualDebts(t, api, id, [2]uint32{1, 4})
		cycle, err := api.SubmitCycle(t.Context(), &pb.CycleSubmission{SubmissionId: id, Amount: 5, Legs: legs})
		if cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
			t.Fatalf("SubmitCycle = {%v}, %v; expected SETTLED", cycle, err)
		}
	}
	running.requireEveryCycleOnce(addedCycleCount)
}

// readStatementRows returns the kind and the amount of each row of a participant's CSV statement.
func readStatementRows(t *testing.T, api *client.Client, participant, fromDate, throughDate string) (rows []string) {
	t.Helper()
	var text strings.Builder
	requireNoError(t, api.WriteDayStatement(t.Context(), &pb.GetDayStatementRequest{
		Participant: participant, FromDate: fromDate, ThroughDate: throughDate,
		Format: pb.StatementFormat_STATEMENT_FORMAT_CSV,
	}, &text))
	for _, line := range strings.Split(strings.TrimSpace(text.String()), "\n")[1:] {
		cells := strings.Split(line, ",")
		rows = append(rows, strings.Join([]string{cells[0], cells[5], cells[7], cells[9]}, " "))
	}
	return rows
}

var expectedRowsOfTwoDays = []string{
	"2026-03-02 OPENING_BALANCE 0.00 0.00", "2026-03-02 DEPOSIT 10.00 10.00", "2026-03-02 CLOSING_BALANCE 0.00 10.00",
	"2026-03-03 OPENING_BALANCE 0.00 10.00", "2026-03-03 DEPOSIT 10.00 20.00", "2026-03-03 PAYMENT 20.00 0.00",
	"2026-03-03 UNPAID_PAYABLE 5.00 0.00", "2026-03-03 CLOSING_BALANCE 0.00 0.00",
}

// waitForNextSecond lets the preceding writes expire after a close, which retains the whole second of its cut-off.
func waitForNextSecond() { time.Sleep(time.Second) }

// closeTwoDays calls pause after the first close and before the second one.
func closeTwoDays(t *testing.T, api *client.Client, pause func(lastCursor uint64)) {
	t.Helper()
	firstCursor := depositFunds(t, api, "alice", "first")
	waitForNextSecond()
	closeDay(t, api, closedDate, false)
	depositFunds(t, api, "alice", "second")
	pause(firstCursor)
	requireNoError(t, dropResult(api.AddMember(t.Context(), &pb.AddMemberRequest{Participant: "bob"})))
	requireNoError(t, dropResult(api.PostObligation(t.Context(),
		&pb.PostObligationRequest{Ledger: 1, Debtor: "alice", Creditor: "bob", Id: "debt", Amount: 2500})))
	closeDay(t, api, addDays(closedDate, 1), true)
}

func requireTwoDays(t *testing.T, api *client.Client) {
	t.Helper()
	actual := readStatementRows(t, api, "alice", "2026-03-01", addDays(closedDate, 1))
	if !slices.Equal(actual, expectedRowsOfTwoDays) {
		t.Errorf("rows = %q, expected %q", actual, expectedRowsOfTwoDays)
	}
}

func TestStatementsOutliveHistory(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, shortRetentionProfile...)
	api := started.NewOperatorClient()
	closeTwoDays(t, api, func(firstCursor uint64) {
		// The second deposit becomes older than the retention while its day is open.
		waitUntilExpired(t, api, firstCursor-1)
		time.Sleep(3 * time.Second)
	})
	lastCursor := depositFunds(t, api, "carol", "last")
	waitForNextSecond()
	closeDay(t, api, addDays(closedDate, 2), false)
	closeDay(t, api, addDays(closedDate, 3), false)
	waitUntilExpired(t, api, lastCursor-1)
	requireTwoDays(t, api)

	backup, _ := createBackup(t, started)
	started.Kill()
	restored, _ := restoreBackup(t, backup, shortRetentionProfile)
	requireTwoDays(t, restored.NewOperatorClient())
}

func TestLedgersCloseWhileLedger1IsDown(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, "finder_count=0", "replica_count=1")
	api := started.NewOperatorClient()
	running := &closingLoad{load: startLoad(t, api)}
	running.closeAround(func() {})
	_, endFault := started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "ledger-1-1"})
	date := addDays(closedDate, 1)
	running.dates = append(running.dates, date)
	clustertest.WaitUntil(t, func() error {
		day, err := api.CloseDay(t.Context(), &pb.CloseDayRequest{Date: date, AllowPartial: true})
		// A cycle in doubt may keep a ledger at FENCED.
		if err == nil && day.Phase < pb.DayFenced {
			err = fmt.Errorf("day={%v}, expected phase=%s", day, pb.DayFenced)
		}
		return err
	})
	endFault()
	started.RequireReady()
	closeDay(t, api, date, false)
	running.waitForProgress()
	running.requireEveryCycleOnce(0)
}
