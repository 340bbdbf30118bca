package replay_test

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/money"
	"github.com/cervane/cervane/internal/lab/cases"
	"github.com/cervane/cervane/internal/lab/commands"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/test/longtest"
)

const (
	obligationHeader = "id,debtor,creditor,ledger,amount,at_ms\n"
	changeHeader     = "at_ms,action,id,participant,counterparty,ledger,amount\n"
)

// shortTimeouts let escrows expire within a test.
var shortTimeouts = []string{
	"first_timeout=6s", "stagger=1s", "max_stagger=5s", "reveal_margin=1s", "lock_timeout=2s", "max_clock_skew=100ms",
}

// runCommand runs a command line that must succeed, and returns its standard output.
func runCommand(t *testing.T, arguments ...string) []byte {
	t.Helper()
	var output, errorOutput bytes.Buffer
	if status := commands.Run(arguments, nil, &output, &errorOutput); status != 0 {
		t.Fatalf("%v exited with %d:\n%s%s", arguments, status, &errorOutput, &output)
	}
	return output.Bytes()
}

// runOnSmallCluster runs a command that starts its own cluster, and decodes its result.
func runOnSmallCluster[Result any](t *testing.T, overrides []string, arguments ...string) (result Result) {
	t.Helper()
	for _, override := range slices.Concat(clustertest.SmallProfile, overrides) {
		arguments = append(arguments, "--set", override)
	}
	if err := json.Unmarshal(runCommand(t, append(arguments, "--json", "--data-directory", t.TempDir())...),
		&result); err != nil {
		t.Fatal(err)
	}
	return result
}

func writeFiles(t *testing.T, directory string, contents map[string]string) string {
	t.Helper()
	for name, content := range contents {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

func generateDay(t *testing.T, faults string) string {
	t.Helper()
	directory := t.TempDir()
	runCommand(t, "workload", "generate", "--output", directory, "--ledgers=3", "--participants=500", "--rate=200",
		"--duration=4s", "--changes=0")
	return writeFiles(t, directory, map[string]string{"faults.json": faults})
}

// readRows returns each row of a CSV file by column name.
func readRows(t *testing.T, directory, name string) (rows []map[string]string) {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(directory, name))
	if err != nil {
		t.Fatal(err)
	}
	records, err := csv.NewReader(bytes.NewReader(content)).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	for _, record := range records[1:] {
		row := map[string]string{}
		for index, column := range records[0] {
			row[column] = record[index]
		}
		rows = append(rows, row)
	}
	return rows
}

func parseAmount(t *testing.T, text string) int64 {
	t.Helper()
	amount, err := money.Parse(text, 2)
	if err != nil {
		t.Fatalf("amount %q: %v", text, err)
	}
	return amount
}

// readBalances returns the non-zero balances of a file by "participant@ledger".
func readBalances(t *testing.T, directory, name string) map[string]int64 {
	t.Helper()
	balances := map[string]int64{}
	for _, row := range readRows(t, directory, name) {
		if balance := parseAmount(t, row["balance"]); balance != 0 {
			balances[row["participant"]+"@"+row["ledger"]] = balance
		}
	}
	return balances
}

// requireConsistentFiles checks, from the files alone, that exactly the SETTLED cycles
// were claimed, on every leg, and that those claims explain the final balances.
// Set-off moves no cash, and its two legs cancel in these sums.
func requireConsistentFiles(t *testing.T, input, output string, report replay.Report) {
	t.Helper()
	balances := readBalances(t, input, "accounts.csv")
	claimedValues := map[string]int64{}
	var valueCleared int64
	for _, leg := range readRows(t, output, "legs.csv") {
		if amount := parseAmount(t, leg["amount"]); leg["state"] == "CLAIMED" {
			balances[leg["payer"]+"@"+leg["ledger"]] -= amount
			balances[leg["payee"]+"@"+leg["ledger"]] += amount
			claimedValues[leg["cycle_id"]] += amount
			valueCleared += amount
		} else if leg["state"] != "REFUNDED" {
			t.Errorf("leg %v is not released", leg)
		}
	}
	maps.DeleteFunc(balances, func(_ string, balance int64) bool { return balance == 0 })
	if !maps.Equal(balances, readBalances(t, output, "balances.csv")) {
		t.Error("balances.csv differs from accounts.csv plus the claimed legs")
	}
	settledValues := map[string]int64{}
	for _, cycle := range readRows(t, output, "cycles.csv") {
		if cycle["outcome"] == "SETTLED" {
			settledValues[cycle["cycle_id"]] = parseAmount(t, cycle["amount"]) * parseAmount(t,
				cycle["hop_count"]) / 100
		}
	}
	if !maps.Equal(settledValues, claimedValues) || int64(len(settledValues)) != report.Outcomes["SETTLED"] {
		t.Errorf("cycles.csv has %d SETTLED cycles, legs.csv %d and the report %d, or their values differ",
			len(settledValues), len(claimedValues), report.Outcomes["SETTLED"])
	}
	if actual := parseAmount(t, report.ValueCleared); actual != valueCleared || actual == 0 {
		t.Errorf("value_cleared=%d, expected the positive sum of the claimed legs, %d", actual, valueCleared)
	}
}

func TestReplayAppliesEveryKindOfRow(t *testing.T) {
	longtest.SkipIfShort(t)
	input, output := writeFiles(t, t.TempDir(), map[string]string{
		"obligations.csv": obligationHeader +
			"1,A,B,1,10,0\n2,B,C,2,10,0\n3,C,A,3,10,2000\n3,C,A,3,10,2000\n" + // A ring, amended to 4 before it closes.
			"4,D,E,1,5,0\n5,E,D,2,5,2000\n", // A ring that is cancelled before it closes.
		"changes.csv": changeHeader + "0,amend,1,A,,1,4\n0,cancel,4,D,,1,\n" +
			"1,transfer,,A,New,1,1.50\n2,cancel,unknown,A,,1,\n",
	}), t.TempDir()
	report := runOnSmallCluster[replay.Report](t, nil, "replay", input, "--output", output)
	expected := map[string]int64{
		"A@1": 450, "New@1": 150, "B@1": 400, "B@2": 600, "C@2": 400, "C@3": 600, "A@3": 400, "D@1": 500, "E@2": 500,
	}
	if actual := readBalances(t, output, "balances.csv"); !maps.Equal(actual, expected) {
		t.Errorf("balances = %v, expected %v", actual, expected)
	}
	if report.ValuePosted != "40.00" || report.ValueCleared != "12.00" || report.RepeatedRows != 1 ||
		report.Outcomes["SETTLED"] != 1 || !maps.Equal(report.Rejections, map[string]int64{"NOT_FOUND": 1}) {
		t.Errorf("report = %+v, expected 40.00 posted, 12.00 cleared by one cycle, one repeated row and one NOT_FOUND",
			report)
	}
}

func TestReplayRefusesAnInvalidFileBeforeStarting(t *testing.T) {
	input := writeFiles(t, t.TempDir(), map[string]string{"obligations.csv": obligationHeader + "1,A,B,15,10,0\n"})
	output := filepath.Join(t.TempDir(), "output")
	var errorOutput bytes.Buffer
	status := commands.Run([]string{"replay", input, "--output", output}, nil, &errorOutput, &errorOutput)
	expected := `obligations.csv: row 2, column ledger, value "15"`
	if status == 0 || !strings.Contains(errorOutput.String(), expected) {
		t.Errorf("status=%d and output %q, expected a failure with %q", status, &errorOutput, expected)
	}
	if _, err := os.Stat(output); err == nil {
		t.Error("the output directory was created")
	}
}

func TestReplayPrintsTheCommandThatIgnoresUnknownColumns(t *testing.T) {
	longtest.SkipIfShort(t)
	input := writeFiles(t, t.TempDir(), map[string]string{
		"obligations.csv": "Invoice,debtor,creditor,ledger,amount,Memo\n1,A,B,1,10,rent\n",
	})
	arguments := []string{"replay", input, "--column", "id=Invoice", "--output", t.TempDir()}
	var errorOutput bytes.Buffer
	status := commands.Run(arguments, nil, &errorOutput, &errorOutput)
	arguments = append(arguments, "--ignore", "Memo", "--due", "WHEN")
	if expected := strings.Join(arguments, " "); status == 0 || !strings.Contains(errorOutput.String(), expected) {
		t.Errorf("status=%d and output %q, expected a failure with %q", status, &errorOutput, expected)
	}
	arguments[len(arguments)-1] = "now"
	report := runOnSmallCluster[replay.Report](t, nil, arguments...)
	if report.ValuePosted != "10.00" || !slices.Equal(report.UnusedColumns, []string{"Memo"}) {
		t.Errorf("value_posted=%s and unused_columns=%q, expected 10.00 and Memo", report.ValuePosted, report.UnusedColumns)
	}
}

func TestWorkloadGenerateKeepsAnExistingDay(t *testing.T) {
	directory := writeFiles(t, t.TempDir(), map[string]string{"obligations.csv": obligationHeader + "1,A,B,1,10,0\n"})
	var output bytes.Buffer
	status := commands.Run([]string{"workload", "generate", "--output", directory}, nil, &output, &output)
	if rowCount := len(readRows(t, directory, "obligations.csv")); status == 0 || rowCount != 1 {
		t.Errorf("status=%d with %d rows left, expected a failure and the 1 original row", status, rowCount)
	}
}

func TestReplaySurvivesSIGKILLOfEveryProcessUnderLoad(t *testing.T) {
	longtest.SkipIfShort(t)
	input := generateDay(t, `[{"at_ms": 2000, "duration_ms": 500, "action": "kill", "target": "all"}]`)
	output := t.TempDir()
	report := runOnSmallCluster[replay.Report](t, nil, "replay", input, "--output", output)
	requireConsistentFiles(t, input, output, report)
	if expected := len(readRows(t, input, "obligations.csv")); report.ObligationsPosted != int64(expected) ||
		len(report.Rejections) > 0 {
		t.Errorf("obligations_posted=%d with rejections %v, expected %d and none", report.ObligationsPosted,
			report.Rejections, expected)
	}
}

func TestReplayEndsWhenTheCoordinatorsNeverReturn(t *testing.T) {
	longtest.SkipIfShort(t)
	input, output := generateDay(t, `[{"at_ms": 3000, "action": "kill", "target": "coordinator"}]`), t.TempDir()
	requireConsistentFiles(t, input, output,
		runOnSmallCluster[replay.Report](t, shortTimeouts, "replay", input, "--output", output))
}

func TestReplayWaitsOnlyForParticipantsThatReturn(t *testing.T) {
	longtest.SkipIfShort(t)
	input, output := writeFiles(t, t.TempDir(), map[string]string{
		"obligations.csv": obligationHeader + "1,Back,B,1,7,100\n2,B,Back,2,7,100\n" +
			"3,Gone,D,1,5,100\n4,D,Gone,2,5,100\n",
		"accounts.csv": "participant,ledger,balance\nBack,1,7\nB,2,7\nGone,1,5\nD,2,5\nEmpty,3,0\n",
		"changes.csv":  changeHeader + "0,vanish,,Back\n0,vanish,,Gone\n3000,return,,Back\n",
	}), t.TempDir()
	report := runOnSmallCluster[replay.Report](t, shortTimeouts, "replay", input, "--output", output)
	requireConsistentFiles(t, input, output, report)
	if report.ValueCleared != "14.00" || report.Refusals["PARTICIPANT_TIMEOUT"] == 0 {
		t.Errorf("value_cleared=%s with refusals %v, expected 14.00 and a PARTICIPANT_TIMEOUT", report.ValueCleared,
			report.Refusals)
	}
}

func TestReplayOnARunningClusterMeasuresOnlyItsOwnTraffic(t *testing.T) {
	running := clustertest.Start(t)
	for _, id := range []string{"first", "second"} {
		input := writeFiles(t, t.TempDir(),
			map[string]string{"obligations.csv": obligationHeader + id + ",A,B,1,3\n" + id + ",B,A,2,3\n"})
		var report replay.Report
		if err := json.Unmarshal(runCommand(t, "replay", input, "--output", t.TempDir(), "--cluster",
			running.ClusterFile, "--json"), &report); err != nil {
			t.Fatal(err)
		}
		if report.ValueCleared != "6.00" || report.Outcomes["SETTLED"] != 1 {
			t.Errorf("the %s run has value_cleared=%s and outcomes %v, expected 6.00 by one cycle", id,
				report.ValueCleared, report.Outcomes)
		}
	}
}

func TestDemoSettlesThroughTwoLeaderKills(t *testing.T) {
	longtest.SkipIfShort(t)
	report := runOnSmallCluster[replay.Report](t, nil, "demo")
	if !report.Audit.Passed || len(report.Faults) != 2 || report.ObligationsDischarged < report.ObligationsPosted*3/4 {
		t.Errorf("audit passed=%t, %d faults, %d of %d obligations discharged; expected true, 2 and at least 75%%",
			report.Audit.Passed, len(report.Faults), report.ObligationsDischarged, report.ObligationsPosted)
	}
}

func TestBenchSubmitsCycles(t *testing.T) {
	longtest.SkipIfShort(t)
	for _, mode := range [][]string{{"--concurrency=0"}, {"--concurrency=50", "--defer-audit"}} {
		result := runOnSmallCluster[struct{ Runs []cases.Run }](t, nil,
			append([]string{
				"bench", "settlement", "--seed=1", "--duration=1s", "--rate=300", "--participants=100",
				"--pool-size=20",
			}, mode...)...)
		if report := result.Runs[0].Report; !report.Audit.Passed || report.Outcomes["SETTLED"] == 0 ||
			len(report.Rejections) > 0 {
			t.Errorf("%v: outcomes %v and rejections %v, expected settled cycles and a clean audit", mode,
				report.Outcomes, report.Rejections)
		}
	}
}

func TestChaosPassesItsAudit(t *testing.T) {
	longtest.SkipIfShort(t)
	report := runOnSmallCluster[replay.Report](t, nil, "chaos", "--seed=1", "--duration=6s", "--fault-gap=1s",
		"--rate=100", "--participants=500")
	if !report.Audit.Passed || len(report.Faults) == 0 || report.Outcomes["SETTLED"] == 0 {
		t.Errorf("audit passed=%t with %d faults and outcomes %v", report.Audit.Passed, len(report.Faults),
			report.Outcomes)
	}
}
