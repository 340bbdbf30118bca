package audit

import (
	"encoding/hex"
	"fmt"
	"go/build"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestAuditPassesCorrectHistory(t *testing.T) {
	testCases := map[string]func(h *testHistory){
		"settled ring":       func(h *testHistory) { h.settleCycle("c", 1, 2, 3) },
		"set-off":            func(h *testHistory) { h.settleCycle("c", 1, 1, 1, 2, 3, 3, 2, 1) },
		"ring on one ledger": func(h *testHistory) { h.settleCycle("c", 2, 2, 2) },
		"superseded attempt": func(h *testHistory) {
			first := h.prepareCycle("c", 1, 2, 3)
			h.addSubmission(first, testAmount)
			h.moveLegs(first, locked, 0)
			h.moveLegs(first, refunded, 0)
			second := h.createAttempt(first, "c", 1)
			h.moveAllLegs(second, reserved, locked, claimed)
			h.addOutcome(second, statusSettled)
			h.addOutcome(second, statusSettled)
		},
		"cancellation while pending": func(h *testHistory) {
			cycle := h.prepareCycle("c", 1, 2)
			h.addAmendment(1, "c-0", 3*testAmount)
			h.moveAllLegs(cycle, reserved)
			h.addCancellation(1, "c-0")
			h.moveAllLegs(cycle, released)
			h.addOutcome(cycle, statusRefused)
		},
		"refund exactly at the bound": func(h *testHistory) { refundLate(h, h.prepareCycle("c", 1, 2), 0) },
		"guarded claim after the timeout": func(h *testHistory) {
			cycle := h.prepareCycle("c", 1, 2)
			h.moveAllLegs(cycle, locked)
			h.moveLegs(cycle, claimed, 1)
			h.nowMS = getFinalTimeoutMS(cycle.terms) + 1
			h.moveLegs(cycle, claimed, 0)[0].Cause = pb.ReleaseCause_RELEASE_CAUSE_RELAY
			h.addOutcome(cycle, statusSettled)
		},
		"claim after the final state, whose other lock was not read": func(h *testHistory) {
			cycle := h.prepareCycle("c", 1, 2)
			statusCursor := h.ledgers[2].getCursor()
			h.editFinalState = func(status *pb.LedgerStatus, _ *[]*pb.Account) bool {
				if status.Ledger == 2 {
					status.Cursor, status.EventCursor = statusCursor, statusCursor
				}
				return true
			}
			h.moveLegs(cycle, locked, 1)
			h.moveLegs(cycle, claimed, 1)
		},
		"identical second reading that goes further": func(h *testHistory) {
			h.settleCycle("c", 1, 2)
			later := &pb.LedgerEventBatch{Ledger: 1, Cursor: 1000, Events: []*pb.LedgerEvent{{}}}
			h.rereadBatches = append(append(h.rereadBatches, h.ledgers[1].batches...), later)
		},
	}
	for name, build := range testCases {
		t.Run(name, func(t *testing.T) {
			history := newTestHistory()
			build(history)
			history.assertVerdict(t, "")
		})
	}
}

func TestAuditListsOverdueEscrowsThatOutagesExplain(t *testing.T) {
	const releasedAtMS = testStartMS + 120_000 + 100_000
	testCases := map[string][]Outage{
		"ledger outage": {{Ledger: 3, StartMS: testStartMS, EndMS: releasedAtMS - 5_000}},
		"consecutive outages": {
			{Ledger: 2, StartMS: testStartMS + 140_000, EndMS: releasedAtMS - 5_000},
			{Ledger: 3, StartMS: testStartMS, EndMS: testStartMS + 130_000},
		},
		"watcher lag": {{Kind: OutageLag, StartMS: testStartMS, LagMS: 190_000}},
	}
	for name, outages := range testCases {
		t.Run(name, func(t *testing.T) {
			history := newTestHistory()
			for _, outage := range outages {
				outage.Description = name
				history.addOutage(outage)
			}
			refundLate(history, history.prepareCycle("c", 1, 2, 3), 100_000)
			report := history.assertVerdict(t, "")
			var text strings.Builder
			if err := WriteReport(&text, report); err != nil {
				t.Fatal(err)
			}
			if count := strings.Count(text.String(),
				"was released 100000 ms after bound_ms=1120000 ("+name+")"); count != 3 {
				t.Errorf("report lists %d explained escrows, expected 3:\n%s", count, text.String())
			}
		})
	}
}

func TestAuditAcceptsLedgerThatNeverReturns(t *testing.T) {
	history := newTestHistory()
	history.addOutage(Outage{Ledger: 2, StartMS: testStartMS})
	history.editFinalState = func(status *pb.LedgerStatus, _ *[]*pb.Account) bool { return status.Ledger != 2 }
	history.moveAllLegs(history.prepareCycle("c", 1, 2), locked)
	history.nowMS += 500_000
	report := history.assertVerdict(t, "")
	if len(report.Overdue) != 1 || report.Overdue[0].Resolved || len(report.LateOutcomes) != 1 ||
		len(report.UnreadLedgers) != 1 {
		t.Errorf("report = %+v, expected one held escrow, one late outcome and one unread ledger", report)
	}
}

func TestAuditAcceptsLossOfDeviatingParticipant(t *testing.T) {
	history := newTestHistory()
	cycle := history.prepareCycle("c", 1, 2, 3)
	cycle.terms.RefundGuard = false
	splitCycle(history, cycle)
	history.addRecord(func(a *Auditor) { a.ObserveDeviation("p1") })
	if report := history.assertVerdict(t, ""); len(report.DeviationLosses) != 1 {
		t.Errorf("DeviationLosses = %q, expected one", report.DeviationLosses)
	}
}

func TestAuditorYieldsRowsCountsAndOutcomes(t *testing.T) {
	history := newTestHistory()
	var rows []string
	var counts Counts
	outcomeCount := 0
	history.config.OnLegRow = func(row LegRow) {
		rows = append(rows, fmt.Sprintf("%s %s %d %d %d", row.ObligationID, row.State,
			row.TimeoutMS-testStartMS, row.FinalTimeoutMS-testStartMS, row.ReleasedAtMS))
	}
	history.config.OnCounts = func(_ uint32, _ int64, added Counts) { counts.Add(added) }
	history.config.OnOutcome = func(*pb.Cycle, int64) { outcomeCount++ }
	history.addOutcome(history.settleCycle("a", 1, 2), statusSettled)
	history.moveLegs(history.prepareCycle("b", 1, 2), locked, 0)

	report := history.runAudit(false)
	expectedRows := "a-0 LEG_STATE_CLAIMED 60000 60000 1000000, a-1 LEG_STATE_CLAIMED 30000 60000 1000000, " +
		"b-0 LEG_STATE_LOCKED 60000 60000 0"
	if actual := strings.Join(rows, ", "); actual != expectedRows {
		t.Errorf("rows = %s, expected %s", actual, expectedRows)
	}
	expectedCounts := Counts{
		Events: 15, PostedObligations: 4, DischargedObligations: 2, ValuePosted: 400, ValueCleared: 200, LockedLegs: 3,
		ClaimedLegs: 2,
	}
	if counts != expectedCounts || report.Counts != expectedCounts {
		t.Errorf("callback counts = %+v, report counts = %+v, expected %+v", counts, report.Counts, expectedCounts)
	}
	if outcomeCount != 1 || report.Outcomes["SETTLED"] != 1 || report.InFlightCycleCount != 1 {
		t.Errorf("outcome_count=%d outcomes=%v in_flight=%d, expected 1 each", outcomeCount, report.Outcomes,
			report.InFlightCycleCount)
	}
}

func createSettledHistory(cycleCount int) *testHistory {
	history := newTestHistory()
	for index := range cycleCount {
		history.settleCycle(fmt.Sprintf("finder/1/%d", index), 1, 2, 3, 2)
	}
	return history
}

// feedConcurrently feeds each ledger's stream and the client records from its own goroutine.
func (h *testHistory) feedConcurrently(auditor *Auditor) {
	var group sync.WaitGroup
	for _, ledger := range h.ledgers[1:] {
		group.Go(func() {
			for _, batch := range ledger.batches {
				auditor.ObserveBatch(batch)
			}
		})
	}
	for _, record := range h.clientRecords {
		record(auditor)
	}
	group.Wait()
}

func TestAuditorForgetsConcludedState(t *testing.T) {
	history := createSettledHistory(2000)
	auditor := New(history.config)
	history.feedConcurrently(auditor)
	retainedCount := 0
	for _, ledger := range auditor.listLedgers() {
		auditor.ObserveBatch(&pb.LedgerEventBatch{Ledger: ledger.ledger})
		retainedCount += ledger.obligations.getCount() + ledger.openLegs.count +
			len(ledger.writes.queued) + len(ledger.writes.dequeued) +
			ledger.writes.unacknowledged.count + ledger.writes.unapplied.count
	}
	for index := range auditor.cycles.shards {
		retainedCount += auditor.cycles.shards[index].open.count
	}
	if violationCount := auditor.GetViolationCount(); retainedCount != 0 || violationCount != 0 {
		t.Errorf("retained_count=%d violation_count=%d, expected 0 and 0", retainedCount, violationCount)
	}
}

func TestAuditorMatchesReplyAndStreamBeyondItsWindow(t *testing.T) {
	for _, isReplyFirst := range []bool{true, false} {
		history := newTestHistory()
		cycle := history.prepareCycle("c", 1, 2)
		history.moveAllLegs(cycle, locked, claimed)
		outcome := history.addOutcome(cycle, statusSettled)
		history.clientRecords = nil
		history.addRecord(func(a *Auditor) {
			a.ExpectReply("c", testStartMS)
			a.ExpectReply("rejected", testStartMS)
			a.ObserveReply("rejected", nil, testStartMS)
			copies := []func(){
				func() { a.ObserveOutcome(outcome, testStartMS) },
				func() { a.ObserveReply("c", outcome, testStartMS) },
			}
			if isReplyFirst {
				slices.Reverse(copies)
			}
			for _, observeCopy := range copies {
				for index := range a.cycles.shards {
					a.cycles.shards[index].concluded = recentMap[verdict]{capacity: 1}
				}
				observeCopy()
			}
		})
		if report := history.assertVerdict(t, ""); report.Outcomes["SETTLED"] != 1 || report.InFlightCycleCount != 0 {
			t.Errorf("outcomes=%v in_flight=%d, expected one SETTLED and 0", report.Outcomes, report.InFlightCycleCount)
		}
	}
}

func TestAuditorAsksForNoOutcomeThatHasArrivedSinceItWasListed(t *testing.T) {
	history := newTestHistory()
	cycle := history.prepareCycle("c", 1, 2)
	history.moveAllLegs(cycle, locked, claimed)
	outcome := history.addOutcome(cycle, statusSettled)
	history.clientRecords = nil
	history.addSubmission(cycle, testAmount)
	history.addRecord(func(a *Auditor) {
		// Only one part of an audit has the submission.
		for _, id := range a.ListUnresolvedSubmissions(math.MaxInt64) {
			if !a.ExpectReplyIfUnresolved(id) {
				t.Errorf("id=%q has no outcome, and is not queried", id)
			}
			a.ObserveReply(id, nil, testStartMS)
		}
		a.ObserveOutcome(outcome, testStartMS)
		for index := range a.cycles.shards {
			a.cycles.shards[index].concluded = recentMap[verdict]{capacity: 1}
		}
		if a.ExpectReplyIfUnresolved("c") {
			a.ObserveReply("c", outcome, testStartMS)
		}
	})
	if report := history.assertVerdict(t, ""); report.Outcomes["SETTLED"] != 1 {
		t.Errorf("outcomes=%v, expected one SETTLED", report.Outcomes)
	}
}

func TestRecentMapIsBounded(t *testing.T) {
	recent := recentMap[int]{capacity: 10}
	for key := range 1000 {
		recent.putValue(fingerprint(key), key, 0)
	}
	_, hasOld := recent.getValue(979)
	if value, hasRecent := recent.getValue(990); hasOld || !hasRecent || value != 990 {
		t.Errorf("has_old=%t has_recent=%t value=%d, expected false, true and 990", hasOld, hasRecent, value)
	}
}

func TestAuditImportsNoImplementationPackage(t *testing.T) {
	const module = "github.com/cervane/cervane/"
	allowed := map[string]bool{
		module + "proto/cervane/v1": true, module + "proto/cervane/v1/field": true, module + "client": true,
		module + "internal/operator/audit": true,
	}
	for _, directory := range []string{".", "live"} {
		description, err := build.ImportDir(directory, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, path := range description.Imports {
			if strings.HasPrefix(path, module) && (!allowed[path] || directory == "." && path == module+"client") {
				t.Errorf("package %s imports %s, expected only the public API", description.Name, path)
			}
		}
	}
}

// A detached audit reads such an outcome after its shard has lost it, or while that is down.
func TestAuditListsADerivedOutcomeWithoutTheTimeOfAnAnswer(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		isDerived, hasReceiptTime bool
		releaseDelayMS            int64
		expectedCheck             string
		expectedCount             int
	}{
		"logged":         {},
		"answered":       {isDerived: true, hasReceiptTime: true},
		"derived":        {isDerived: true, expectedCheck: "outcome_bound", expectedCount: 1},
		"derivable late": {isDerived: true, releaseDelayMS: 500_000, expectedCheck: "outcome_bound"},
	} {
		t.Run(name, func(t *testing.T) {
			history := newTestHistory()
			cycle := history.prepareCycle("c", 1, 2)
			history.moveAllLegs(cycle, reserved, locked, claimed)
			outcome := &pb.Cycle{
				SubmissionId: "c", CycleId: hex.EncodeToString(cycle.terms.Hashlock), Status: statusSettled, Amount: testAmount,
				Legs: cycle.legs, FirstTimeoutMs: cycle.terms.FirstTimeoutMs, StaggerMs: cycle.terms.StaggerMs,
				FinishedAtMs: history.nowMS + testCase.releaseDelayMS, IsDerived: testCase.isDerived,
			}
			var receivedAtMS int64
			if testCase.hasReceiptTime {
				receivedAtMS = history.nowMS
			}
			history.addRecord(func(a *Auditor) { a.ObserveOutcome(outcome, receivedAtMS) })
			if untimed := history.assertVerdict(t, testCase.expectedCheck).UntimedOutcomes; len(untimed) != testCase.expectedCount {
				t.Errorf("untimed_outcomes=%v, expected %d", untimed, testCase.expectedCount)
			}
		})
	}
}

// Both histories have the same late outcome, but only a client knows when it arrived.
func TestAuditFailsALateOutcomeWithoutARecordedTime(t *testing.T) {
	t.Parallel()
	createHistory := func(hasReceiptTime bool) *testHistory {
		history := newTestHistory()
		cycle := history.prepareCycle("c", 1, 2)
		history.moveAllLegs(cycle, reserved, locked, claimed)
		outcome := &pb.Cycle{
			SubmissionId: "c", CycleId: hex.EncodeToString(cycle.terms.Hashlock), Status: statusSettled, Amount: testAmount, Legs: cycle.legs,
			FirstTimeoutMs: cycle.terms.FirstTimeoutMs, StaggerMs: cycle.terms.StaggerMs, FinishedAtMs: history.nowMS, IsDerived: true,
		}
		var receivedAtMS int64
		if hasReceiptTime {
			receivedAtMS = history.nowMS + 500_000
		}
		history.addRecord(func(a *Auditor) { a.ObserveOutcome(outcome, receivedAtMS) })
		return history
	}
	createHistory(true).assertVerdict(t, "outcome_bound")
	createHistory(false).assertVerdict(t, "outcome_bound")
}
