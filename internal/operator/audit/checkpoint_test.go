package audit

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
)

type testRowKey struct {
	table uint32
	key   uint64
}

// testCheckpoint is a store in memory.
type testCheckpoint struct {
	rows      map[testRowKey]Row
	horizonMS int64
	readCount int
}

// restartAuditor finishes auditor, and returns one that has only its checkpoint.
func (c *testCheckpoint) restartAuditor(t *testing.T, h *testHistory, auditor *Auditor) *Auditor {
	t.Helper()
	auditor.Finish(h.nowMS)
	if c.rows == nil {
		c.rows = map[testRowKey]Row{}
	}
	state := auditor.SaveCheckpoint(endlessMS, func(row Row) {
		key := testRowKey{row.Table, row.Key}
		if earlier, isStored := c.rows[key]; isStored && earlier.TimeMS != row.TimeMS {
			t.Fatalf("a row has time_ms=%d, expected its earlier %d", row.TimeMS, earlier.TimeMS)
		}
		row.Value = bytes.Clone(row.Value)
		c.rows[key] = row
	})
	resumed, err := Resume(h.config, state, func(table uint32, key uint64) []byte {
		if row := c.rows[testRowKey{table, key}]; len(row.Value) > 0 && row.TimeMS >= c.horizonMS {
			c.readCount++
			return row.Value
		}
		return nil
	}, c.horizonMS)
	if err != nil {
		t.Fatal(err)
	}
	return resumed
}

// requireEqualResumedReport shows that no checkpoint hides or adds a violation: it audits the history with a checkpoint
// after every batch and record, and with fewer, so that rows also change between two checkpoints.
func (h *testHistory) requireEqualResumedReport(t *testing.T, recordsFirst bool, expected *Report) {
	t.Helper()
	if h.config.HasWindows {
		return
	}
	silent := *h
	silent.config.OnLegRow, silent.config.OnCounts, silent.config.OnOutcome = nil, nil, nil
	for _, interval := range []int{1, 3} {
		parts, store, stepCount := []*Auditor{New(silent.config)}, &testCheckpoint{}, 0
		h.feedInSteps(recordsFirst, parts, func() {
			if stepCount++; stepCount%interval == 0 {
				parts[0] = store.restartAuditor(t, &silent, parts[0])
			}
		})
		actual := parts[0].Finish(h.nowMS)
		// These cover only the last audit.
		actual.Counts, actual.Outcomes, actual.UntimedOutcomes = expected.Counts, expected.Outcomes, expected.UntimedOutcomes
		if !reflect.DeepEqual(sortMessages(actual), sortMessages(expected)) {
			t.Fatalf("records_first=%t, interval=%d: the report after checkpoints is %+v, expected %+v", recordsFirst,
				interval, actual, expected)
		}
	}
}

func TestResumedAuditReadsOnlyTheDebtsOfItsEvents(t *testing.T) {
	t.Parallel()
	h, store := newTestHistory(), &testCheckpoint{}
	for _, id := range []string{"a", "b", "c"} {
		h.addPost(1, "p0", id, "p1", testAmount)
	}
	auditor := New(h.config)
	h.feedAuditors(false, auditor)
	auditor = store.restartAuditor(t, h, auditor)
	h.addAmendment(1, "b", 7)
	auditor.ObserveBatch(h.ledgers[1].batches[3])
	for ledger := range uint32(testLedgerCount) {
		h.feedFinalState(auditor, ledger+1)
	}
	if err := auditor.Finish(h.nowMS).GetError(); err != nil || store.readCount != 1 {
		t.Errorf("the audit returned %v after read_count=%d, expected a pass after 1", err, store.readCount)
	}
}

// A ledger accepts an ID again once it has expired, which is never before its history has.
func TestCheckpointForgetsTheWritesOfExpiredHistory(t *testing.T) {
	t.Parallel()
	for horizonMS, expectedCount := range map[int64]int{testStartMS: 1, testStartMS + 1: 0} {
		h, store := newTestHistory(), &testCheckpoint{horizonMS: horizonMS}
		h.addTransfer(1, "t", issuer, "p0", 1)
		auditor := New(h.config)
		h.feedAuditors(false, auditor)
		auditor = store.restartAuditor(t, h, auditor)
		h.addTransfer(1, "t", issuer, "p0", 1)
		if auditor.ObserveBatch(h.ledgers[1].batches[1]); auditor.GetViolationCount() != expectedCount {
			t.Errorf("horizon_ms=%d: violation_count=%d, expected %d", horizonMS, auditor.GetViolationCount(), expectedCount)
		}
	}
}

func TestCheckpointOfOtherStructuresIsRefused(t *testing.T) {
	t.Parallel()
	state := New(Config{LedgerCount: 1}).SaveCheckpoint(1, func(Row) {})
	state[0]++
	if _, err := Resume(Config{LedgerCount: 1}, state, nil, 0); !errors.Is(err, ErrOtherRelease) {
		t.Errorf("Resume returned %v, expected %v", err, ErrOtherRelease)
	}
}
