package days_test

import (
	"bytes"
	"crypto/rand"
	"encoding/csv"
	"encoding/xml"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/audit/days"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// schemaVariable names the file camt.053.001.08.xsd that iso20022.org publishes. If it is set, the statements are
// validated against that schema.
const schemaVariable = "CERVANE_CAMT053_SCHEMA"

func readStatementFile(t *testing.T, c *client.Client, format pb.StatementFormat, fromDate, throughDate string) []byte {
	t.Helper()
	var file bytes.Buffer
	request := &pb.GetDayStatementRequest{Format: format, FromDate: fromDate, ThroughDate: throughDate}
	require.NoError(t, c.WriteDayStatement(apitest.NewTestContext(t), request, &file))
	return file.Bytes()
}

type camtAmount struct {
	Amount    string `xml:"Amt"`
	Indicator string `xml:"CdtDbtInd"`
}

func (a camtAmount) parseMinorUnits(t *testing.T) int64 {
	amount, err := strconv.ParseInt(strings.Replace(a.Amount, ".", "", 1), 10, 64)
	require.NoError(t, err)
	if a.Indicator == "DBIT" {
		return -amount
	}
	return amount
}

// checkCamt requires that each statement of file adds up, and returns the number of entries.
func checkCamt(t *testing.T, file []byte, owner string) (entryCount int) {
	var document struct {
		Statements []struct {
			Owner    string       `xml:"Acct>Ownr>Nm"`
			Balances []camtAmount `xml:"Bal"`
			Entries  []camtAmount `xml:"Ntry"`
		} `xml:"BkToCstmrStmt>Stmt"`
	}
	require.NoError(t, xml.Unmarshal(file, &document))
	for index, statement := range document.Statements {
		balance := statement.Balances[0].parseMinorUnits(t)
		for _, entry := range statement.Entries {
			balance += entry.parseMinorUnits(t)
		}
		if closing := statement.Balances[1].parseMinorUnits(t); balance != closing || statement.Owner != owner {
			t.Errorf("statement %d of %q leads to %d, expected %d and %q", index, statement.Owner, balance, closing,
				owner)
		}
		entryCount += len(statement.Entries)
	}
	t.Run("schema", func(t *testing.T) {
		if os.Getenv(schemaVariable) == "" {
			t.Skipf("%s is not set", schemaVariable)
		}
		command := exec.CommandContext(t.Context(), "xmllint", "--noout", "--schema", os.Getenv(schemaVariable), "-")
		command.Stdin = bytes.NewReader(file)
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("xmllint: %v: %.2000s", err, output)
		}
	})
	return entryCount
}

func TestDayStatementIsWholeInEveryFormat(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "ledger.3.currency=USDC")...)
	// The deposits fill several blocks and pages.
	const depositCount = 9000
	name := `<Müller & "Söhne">, ` + strings.Repeat("x", 100)
	writes := []*pb.Write{apitest.NewDeposit(3, name, "other", 7), apitest.NewDeposit(1, "~peer", "peer", 50)}
	for index := range depositCount {
		writes = append(writes, apitest.NewDeposit(2, name, fmt.Sprintf("<%0120d>", index), 1))
	}
	f.LoadWrites(t, writes...)
	f.CloseDay(t, "2026-03-02", false)
	longID := strings.Repeat("&", 128)
	debt := apitest.NewPost(2, name, longID, "~peer", 50)
	debt.GetPost().Reference = strings.Repeat("<", wire.MaxReferenceBytes)
	f.ApplyWrites(t, debt, apitest.NewPost(1, "~peer", "back", name, 50))
	f.SubmitAndExpect(t, &pb.CycleSubmission{SubmissionId: "ring", Amount: 50, Legs: []*pb.Leg{
		{Ledger: 2, Payer: name, Payee: "~peer", Allocations: []*pb.Allocation{{ObligationId: longID, Amount: 50}}},
		{Ledger: 1, Payer: "~peer", Payee: name, Allocations: []*pb.Allocation{{ObligationId: "back", Amount: 50}}},
	}}, pb.CycleStatus_CYCLE_STATUS_SETTLED)
	f.CloseDay(t, "2026-03-03", false)

	const expectedEntryCount, expectedStatementCount = depositCount + 3, 5
	member, entryCount, partCount := f.NewParticipantClient(name), 0, 0
	for part, err := range member.IterateDayStatement(t.Context(),
		&pb.GetDayStatementRequest{FromDate: "2026-03-01", ThroughDate: "2026-03-03"}) {
		require.NoError(t, err)
		entryCount, partCount = entryCount+len(part.Entries), partCount+1
	}
	if entryCount != expectedEntryCount || partCount < expectedStatementCount+5 {
		t.Errorf("%d entries in %d parts, expected %d and a split account", entryCount, partCount, expectedEntryCount)
	}
	text := readStatementFile(t, member, pb.StatementFormat_STATEMENT_FORMAT_CSV, "2026-03-01", "2026-03-03")
	rows, err := csv.NewReader(bytes.NewReader(text)).ReadAll()
	const expected = 1 + expectedEntryCount + 2*expectedStatementCount
	if err != nil || len(rows) != expected || rows[1][1] != name {
		t.Errorf("the CSV file has %d rows and error %v, expected %d rows of %q", len(rows), err, expected, name)
	}
	text = readStatementFile(t, member, pb.StatementFormat_STATEMENT_FORMAT_CAMT053, "2026-03-01", "2026-03-03")
	if actual := checkCamt(t, text, name); actual != expectedEntryCount {
		t.Errorf("the camt.053 file has %d entries, expected %d", actual, expectedEntryCount)
	}
	require.NoError(t,
		apitest.GetError(days.VerifyDays(t.Context(), f.Operator.ReadArchive, []string{"2026-03-02", "2026-03-03"})))
}

func TestCloseOfDayScope(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "a", 5), apitest.NewDeposit(1, "mallory", "m", 5))
	f.CloseDay(t, "2026-03-02", false)
	mallory := f.NewParticipantClient("mallory")
	for name, err := range map[string]error{
		"close":     apitest.GetError(mallory.CloseDay(ctx, &pb.CloseDayRequest{Date: "2026-03-03"})),
		"schedule":  apitest.GetError(mallory.SetCloseSchedule(ctx, &pb.SetCloseScheduleRequest{RequestId: "off"})),
		"archive":   apitest.GetError(mallory.ReadArchive(ctx, "2026-03-02", 1, 0)),
		"statement": apitest.GetError(mallory.GetDayStatement(ctx, &pb.GetDayStatementRequest{Participant: "alice"})),
	} {
		t.Run(name, func(t *testing.T) { apitest.ExpectError(t, err, apierror.PermissionDenied) })
	}
	response, err := mallory.ListDays(ctx, &pb.ListDaysRequest{})
	require.NoError(t, err)
	if response.Days[0].Ledgers[0].Totals != nil {
		t.Errorf("ListDays = {%v}, expected no totals for a participant", response)
	}
	statement, err := mallory.GetDayStatement(ctx, &pb.GetDayStatementRequest{})
	require.NoError(t, err)
	if len(statement.Accounts) != 1 || statement.Accounts[0].Participant != "mallory" {
		t.Errorf("GetDayStatement = {%v}, expected only the caller's account", statement)
	}
	apitest.ExpectError(t, apitest.GetError(f.Operator.ReadArchive(ctx, "2026-03-02", 1, 1)), apierror.NotFound, "block=1")
	apitest.ExpectError(t, apitest.GetError(f.Operator.ReadArchive(ctx, "2026-03-03", 1, 0)), apierror.NotFound, "not a closed day")
	apitest.ExpectError(t, apitest.GetError(f.Operator.ReadArchive(ctx, "2026-03-02", 0, 0)), pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER)
}

func TestClosePaysOnlyWhatMayBeCollected(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	later := apitest.NewPost(1, "rich", "later", "sink", 1)
	later.GetPost().ValueDate = "2099-01-01"
	f.ApplyWrites(t, apitest.NewDeposit(1, "rich", "r", 100), apitest.NewDeposit(1, "own-locks", "o", 100),
		apitest.NewDeposit(1, "frozen", "f", 100),
		// Only the payment of a later debt funds the oldest.
		apitest.NewPost(1, "poor", "oldest", "sink", 50), apitest.NewPost(1, "poor", "newest", "sink", 50),
		apitest.NewPost(1, "rich", "funding", "poor", 70), apitest.NewPost(1, "rich", "held", "sink", 2), later,
		apitest.NewPost(1, "own-locks", "no-mandate", "sink", 3), apitest.NewPost(1, "frozen", "by-suspended", "sink", 4),
		apitest.NewPost(1, "rich", "to-suspended", "frozen", 5))
	f.WithdrawMandate(t, "own-locks")
	require.NoError(t, apitest.GetError(f.Operator.HoldObligation(ctx,
		&pb.HoldObligationRequest{Ledger: 1, Debtor: "rich", Id: "held", Party: "sink", RequestId: "hold"})))
	require.NoError(t, apitest.GetError(f.Operator.ConfigureParticipant(ctx,
		&pb.ConfigureParticipantRequest{Participant: "frozen", Suspended: new(true), RequestId: "suspend"})))

	totals := f.CloseDay(t, "2026-03-02", true).Ledgers[0].Totals
	if totals.PaidAmount != 140 || totals.UnpaidAmount != 44 {
		t.Errorf("totals = {%v}, expected paid_amount=140 and unpaid_amount=44", totals)
	}
	var unpaid []string
	for _, creditor := range []string{"sink", "frozen"} {
		statement, err := f.Operator.GetDayStatement(ctx, &pb.GetDayStatementRequest{Participant: creditor})
		require.NoError(t, err)
		for _, debt := range statement.Accounts[0].Unpaid {
			if debt.Creditor == creditor {
				unpaid = append(unpaid, fmt.Sprint(debt.ObligationId, " ", debt.Amount, " ", debt.IsHeld))
			}
		}
	}
	expected := []string{"newest 30 false", "held 2 true", "no-mandate 3 false", "by-suspended 4 false",
		"to-suspended 5 false"}
	if !slices.Equal(unpaid, expected) {
		t.Errorf("unpaid = %q, expected %q", unpaid, expected)
	}
}

func TestScheduleClosesDate(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "max_clock_skew=0s")...), apitest.NewTestContext(t)
	// A schedule has whole minutes, so the ledgers' clock is moved past one instead of waiting for it.
	cutOff := time.Now().UTC().Add(40 * time.Second).Truncate(time.Minute).Add(time.Minute)
	date, timeOfDay := cutOff.Format(time.DateOnly), cutOff.Format("15:04")
	if timeOfDay == "00:00" {
		date, timeOfDay = cutOff.Add(-time.Hour).Format(time.DateOnly), "24:00"
	}
	request := &pb.SetCloseScheduleRequest{RequestId: "daily",
		Schedule: &pb.CloseSchedule{Time: timeOfDay, PayDue: true}}
	require.NoError(t, apitest.GetError(f.Operator.SetCloseSchedule(ctx, request)))
	f.AdvanceLedgerClock(1, cutOff)
	clustertest.WaitUntil(t, func() error {
		response, err := f.Operator.ListDays(ctx, &pb.ListDaysRequest{})
		if listed := response.GetDays(); len(listed) != 1 || listed[0].Date != date ||
			listed[0].Phase != pb.DayClosed ||
			!listed[0].PayDue || listed[0].Ledgers[0].CutOffAtMs < cutOff.UnixMilli() {
			return fmt.Errorf("ListDays = {%v}, %w; expected the close of %s after %s", response, err, date, cutOff)
		}
		return nil
	})
}

func TestCloseAndScheduleAreListedOnceAfterFailures(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	restartShard := f.KillNodes("coordinator")
	for range 2 {
		require.NoError(t, apitest.GetError(f.Operator.CloseDay(ctx, &pb.CloseDayRequest{Date: "2026-03-02"})))
		require.NoError(t, apitest.GetError(f.Operator.SetCloseSchedule(ctx, &pb.SetCloseScheduleRequest{RequestId: "off"})))
	}
	restartGateway := f.KillNodes("gateway")
	restartShard()
	restartGateway()
	f.RequireReady()

	tokenID := apitest.GetActor(t, f.Operator, pb.ActorRole_ACTOR_ROLE_OPERATOR).TokenId
	expected := []string{"ACTION_KIND_CLOSE_DAY date=2026-03-02 pay_due=false", "ACTION_KIND_SCHEDULE_CLOSE off"}
	clustertest.WaitUntil(t, func() error {
		var actual []string
		for action, err := range f.Operator.IterateOperatorActions(ctx, &pb.ListOperatorActionsRequest{}) {
			if err != nil {
				return err
			}
			if action.Actor.GetTokenId() == tokenID {
				actual = append(actual, fmt.Sprint(action.Kind, " ", action.Details))
			}
		}
		if !slices.Equal(actual, expected) {
			return fmt.Errorf("actions of token_id=%s = %q, expected %q", tokenID, actual, expected)
		}
		return nil
	})
}

func TestChangeOfTimeZoneNeedsEveryLedger(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	operator := f.NewClientWithoutRetries(t)
	setZone := func(name string) error {
		return apitest.GetError(operator.SetCloseSchedule(ctx, &pb.SetCloseScheduleRequest{RequestId: rand.Text(), TimeZone: name}))
	}
	require.NoError(t, setZone("Asia/Tokyo"))
	restartLedger := f.KillNodes("ledger/3")
	apitest.ExpectError(t, setZone("Europe/London"), apierror.Unavailable, "needs every ledger")
	require.NoError(t, setZone("Asia/Tokyo"))
	restartLedger()
	clustertest.WaitUntil(t, func() error { return setZone("America/New_York") })
	post := apitest.NewPost(3, "alice", "dated", "bob", 1)
	post.GetPost().ValueDate = "2099-01-01"
	f.ApplyWrites(t, post)
	debt, err := f.Operator.GetObligation(ctx, &pb.GetObligationRequest{Ledger: 3, Debtor: "alice", Id: "dated"})
	require.NoError(t, err)
	if expected := time.Date(2099, 1, 1, 5, 0, 0, 0, time.UTC).UnixMilli(); debt.DueAtMs != expected {
		t.Errorf("due_at_ms=%d, expected %d", debt.DueAtMs, expected)
	}
}

func TestCamtFilesOfDifferentLedgersHaveDifferentMessageIDs(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "ledger.3.currency=JPY")...)
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "a", 5), apitest.NewDeposit(3, "alice", "b", 5))
	f.CloseDay(t, "2026-03-02", false)
	messageIDs := map[string]bool{}
	for _, currency := range []string{"", "USD", "JPY", ""} {
		request := &pb.GetDayStatementRequest{Participant: "alice", Currency: currency, Format: pb.StatementFormat_STATEMENT_FORMAT_CAMT053}
		response, err := f.Operator.GetDayStatement(t.Context(), request)
		require.NoError(t, err)
		header, _, _ := strings.Cut(response.Text, "</MsgId>")
		messageIDs[header] = true
	}
	if len(messageIDs) != 3 {
		t.Errorf("headers=%v, expected one for each of 3 selections", messageIDs)
	}
}
