package audit

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// sortMessages removes the one difference that dividing an audit may make to its report.
func sortMessages(report *Report) *Report {
	for _, verdict := range report.Promises {
		slices.SortFunc(verdict.Violations, func(a, b Violation) int { return strings.Compare(a.Message, b.Message) })
	}
	slices.Sort(report.DeviationLosses)
	return report
}

func (h *testHistory) requireEqualDividedReport(t *testing.T, recordsFirst bool, expected *Report) {
	t.Helper()
	silent := *h
	silent.config.OnLegRow, silent.config.OnCounts, silent.config.OnOutcome = nil, nil, nil
	for partCount := 2; partCount <= testLedgerCount+1; partCount++ {
		parts := silent.createParts(t, partCount)
		silent.feedAuditors(recordsFirst, parts...)
		if actual := silent.finishParts(parts); !reflect.DeepEqual(sortMessages(actual), sortMessages(expected)) {
			t.Fatalf("records_first=%t part_count=%d: report is %+v, expected %+v",
				recordsFirst, partCount, actual, expected)
		}
	}
}

func TestOutcomesReachThePartThatJoinsThem(t *testing.T) {
	const cycleCount, boundMS = 100, testStartMS + 1 + releaseBoundMS
	history := newTestHistory()
	parts := history.createParts(t, 3)
	var cycles [][]byte
	for number := range cycleCount {
		cycles = append(cycles, pb.Encode(&pb.Cycle{
			SubmissionId: fmt.Sprint(number), Status: statusRefused, FirstTimeoutMs: testStartMS, StaggerMs: 1,
		}))
	}
	if err := parts[1].ObserveEncodedOutcomes(cycles, func(*pb.Cycle) int64 { return boundMS + 1 }); err != nil {
		t.Fatal(err)
	}
	history.feedAuditors(false, parts...)
	if report := history.finishParts(parts); report.Outcomes["REFUSED"] != cycleCount ||
		len(report.LateOutcomes) != cycleCount {
		t.Errorf("outcomes=%v with %d late ones, expected %d of both",
			report.Outcomes, len(report.LateOutcomes), cycleCount)
	}
}

func TestAuditFailsWithoutOneOfItsParts(t *testing.T) {
	history := newTestHistory()
	parts := history.createParts(t, 2)
	history.feedAuditors(false, parts...)
	if err := history.finishParts(parts[:1]).GetError(); err == nil || !strings.Contains(err.Error(), "ledger=1") {
		t.Errorf("result is %v, expected a failure that names ledger=1", err)
	}
}

func TestTruncatedMessageIsRefused(t *testing.T) {
	message := encodeLegUpdates([]legUpdate{{submissionID: "cycle"}}, 1, 1)
	for size := range len(message) {
		if err := New(Config{LedgerCount: 1}).ObserveForwarded(message[:size]); !errors.Is(err, errMalformedMessage) {
			t.Fatalf("size=%d: error is %v, expected %v", size, err, errMalformedMessage)
		}
	}
}
