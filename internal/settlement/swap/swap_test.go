package swap_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func buildSubmission(ledgers ...uint32) *pb.CycleSubmission {
	submission := &pb.CycleSubmission{SubmissionId: "s", Amount: 10}
	for index, ledger := range ledgers {
		submission.Legs = append(submission.Legs, &pb.Leg{
			Ledger: ledger, Payer: fmt.Sprint("p", index), Payee: fmt.Sprint("p", (index+1)%len(ledgers)),
			Allocations: []*pb.Allocation{{ObligationId: "a", Amount: 4}, {ObligationId: "b", Amount: 6}},
		})
	}
	return submission
}

func TestValidateSubmission(t *testing.T) {
	type submission = pb.CycleSubmission
	testCases := []struct {
		name     string
		change   func(*submission)
		expected pb.ErrorCode
	}{
		{"valid", func(*submission) {}, pb.ErrorCode_ERROR_CODE_UNSPECIFIED},
		{"one hop", func(s *submission) { s.Legs = s.Legs[:1] }, pb.ErrorCode_ERROR_CODE_INVALID_HOP_COUNT},
		{"nine hops", func(s *submission) {
			s.Legs = slices.Repeat(s.Legs, 3)
		}, pb.ErrorCode_ERROR_CODE_INVALID_HOP_COUNT},
		{"negative amount", func(s *submission) { s.Amount = -10 }, pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT},
		{"allocations too small", func(s *submission) { s.Amount = 11 }, pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT},
		{"allocations too large", func(s *submission) { s.Amount = 9 }, pb.ErrorCode_ERROR_CODE_INVALID_AMOUNT},
		{"repeated obligation", func(s *submission) {
			s.Legs[1].Allocations[1].ObligationId = "a"
		}, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT},
		{"open chain", func(s *submission) { s.Legs[2].Payee = "other" }, pb.ErrorCode_ERROR_CODE_CHAIN_NOT_CLOSED},
		{"repeated participant", func(s *submission) {
			s.Legs = slices.Repeat(s.Legs, 2)
		}, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT},
		{"unknown ledger", func(s *submission) { s.Legs[1].Ledger = 4 }, pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER},
		{"mixed currencies", func(s *submission) { s.Legs[1].Ledger = 3 }, pb.ErrorCode_ERROR_CODE_CURRENCY_MISMATCH},
		{"control character", func(s *submission) {
			s.SubmissionId = "a\x00b"
		}, pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT},
		{"non-ASCII ID", func(s *submission) { s.SubmissionId = "Zürich" }, pb.ErrorCode_ERROR_CODE_UNSPECIFIED},
	}
	for _, testCase := range testCases {
		changed := buildSubmission(1, 2, 1)
		testCase.change(changed)
		if err := swap.ValidateSubmission(changed, []string{"USD", "USD", "EUR"}); err.GetCode() != testCase.expected {
			t.Errorf("%s: error=%v, expected %s", testCase.name, err, testCase.expected)
		}
	}
}

func TestArrangeLegsEndsOnTheFastestLedger(t *testing.T) {
	testCases := []struct {
		ledgers  []uint32
		expected string
	}{
		{[]uint32{5, 1, 9}, "p2 p0 p1 "},
		{[]uint32{1, 7, 7, 1}, "p1 p2* p3 p0* "},
		{[]uint32{3, 3}, "p0* p1* "},
	}
	for _, testCase := range testCases {
		actual := ""
		getDelay := func(ledger uint32) int64 { return int64(ledger) }
		for _, leg := range swap.ArrangeLegs(buildSubmission(testCase.ledgers...).Legs, getDelay, true) {
			actual += leg.Payer + map[bool]string{true: "* ", false: " "}[leg.SetOff]
		}
		if actual != testCase.expected {
			t.Errorf("ledgers=%v: payers=%q, expected %q (* marks set-off)",
				testCase.ledgers, actual, testCase.expected)
		}
	}
}

const (
	firstTimeoutMS = 1000
	lateMS         = firstTimeoutMS + swap.RefundWaitMS
	unseen         = pb.LegState_LEG_STATE_UNSPECIFIED
	unreachable    = pb.LegState(-1)
	locked         = pb.LegState_LEG_STATE_LOCKED
	claimed        = pb.LegState_LEG_STATE_CLAIMED
	refunded       = pb.LegState_LEG_STATE_REFUNDED
)

var derivationCases = []struct {
	name         string
	states       [2]pb.LegState
	timeMS       int64
	markedLedger uint32
	// lockedLegs, if not 0, is the complete set of lock reports.
	lockedLegs     uint32
	completeFromMS int64
	expected       pb.CycleStatus
}{
	{name: "no trace", states: [2]pb.LegState{unseen, unseen}, timeMS: firstTimeoutMS},
	{name: "all claimed", states: [2]pb.LegState{claimed, claimed}, expected: pb.CycleStatus_CYCLE_STATUS_SETTLED},
	{
		name: "one claimed", states: [2]pb.LegState{locked, claimed}, timeMS: firstTimeoutMS,
		expected: pb.CycleStatus_CYCLE_STATUS_PENDING,
	},
	{
		name: "unreachable", states: [2]pb.LegState{unreachable, claimed},
		expected: pb.CycleStatus_CYCLE_STATUS_IN_DOUBT,
	},
	{
		name: "marker", states: [2]pb.LegState{unreachable, locked}, markedLedger: 2,
		expected: pb.CycleStatus_CYCLE_STATUS_REFUSED,
	},
	{
		name: "marker outside the cycle", states: [2]pb.LegState{claimed, claimed}, markedLedger: 3,
		expected: pb.CycleStatus_CYCLE_STATUS_SETTLED,
	},
	{
		name: "marker may follow", states: [2]pb.LegState{refunded, refunded}, timeMS: firstTimeoutMS - 1,
		expected: pb.CycleStatus_CYCLE_STATUS_PENDING,
	},
	{
		name: "all refunded", states: [2]pb.LegState{refunded, refunded}, timeMS: firstTimeoutMS,
		expected: pb.CycleStatus_CYCLE_STATUS_REFUNDED,
	},
	{
		name: "never all locked", states: [2]pb.LegState{refunded, unseen}, timeMS: firstTimeoutMS,
		expected: pb.CycleStatus_CYCLE_STATUS_REFUSED,
	},
	{
		name: "claim and an expired leg", states: [2]pb.LegState{unseen, claimed}, timeMS: lateMS,
		completeFromMS: lateMS,
	},
	{
		name: "refund and an expired leg", states: [2]pb.LegState{unseen, refunded}, timeMS: lateMS,
		completeFromMS: lateMS,
	},
	{
		name: "claim and a missing leg", states: [2]pb.LegState{unseen, claimed}, timeMS: lateMS,
		expected: pb.CycleStatus_CYCLE_STATUS_PENDING,
	},
	{
		name: "no lock report", states: [2]pb.LegState{unreachable, refunded}, timeMS: lateMS,
		expected: pb.CycleStatus_CYCLE_STATUS_IN_DOUBT,
	},
	{
		name: "reported locked", states: [2]pb.LegState{unreachable, refunded}, timeMS: lateMS, lockedLegs: 0b11,
		expected: pb.CycleStatus_CYCLE_STATUS_REFUNDED,
	},
	{
		name: "reported unlocked", states: [2]pb.LegState{unreachable, refunded}, timeMS: lateMS, lockedLegs: 0b10,
		expected: pb.CycleStatus_CYCLE_STATUS_REFUSED,
	},
	{
		name: "mixed", states: [2]pb.LegState{refunded, claimed}, timeMS: firstTimeoutMS,
		expected: pb.CycleStatus_CYCLE_STATUS_PARTIAL,
	},
}

func TestDeriveCycle(t *testing.T) {
	terms := &pb.SwapTerms{Ledgers: []uint32{1, 2}, FirstTimeoutMs: firstTimeoutMS, RefundGuard: true}
	for _, testCase := range derivationCases {
		views := map[uint32]swap.LedgerView{3: {Record: &pb.SubmissionRecord{}}}
		for index, state := range testCase.states {
			record := &pb.SubmissionRecord{}
			if state != unseen {
				status := &pb.LegStatus{LegIndex: uint32(index), State: state, ReleasedAtMs: testCase.timeMS}
				record.Swaps = []*pb.SwapRecord{{Terms: terms, Legs: []*pb.LegRecord{{Leg: &pb.Leg{}, Status: status}}}}
				record.Swaps[0].LockedLegs = testCase.lockedLegs
				record.Swaps[0].HasAllLockReports = testCase.lockedLegs != 0
			}
			if state != unreachable {
				views[terms.Ledgers[index]] = swap.LedgerView{
					TimeMS: testCase.timeMS, Record: record, CompleteFromMS: testCase.completeFromMS,
				}
			}
		}
		if testCase.markedLedger != 0 {
			views[testCase.markedLedger].Record.Refusal = pb.RefusalReason_REFUSAL_REASON_CONTENTION
		}
		if actual := swap.DeriveCycle("s", views).GetStatus(); actual != testCase.expected {
			t.Errorf("%s: status=%s, expected %s", testCase.name, actual, testCase.expected)
		}
	}
}
