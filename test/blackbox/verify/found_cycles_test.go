package verify

import (
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

func TestOutcomeBoundOfAFoundCycle(t *testing.T) {
	// The cycle is submitted at second 10, its bound is second 46, and its shard streams it at second 50.
	const shardOffsetMS, submissionID = 1_000_000, record.FinderPrefix + "a/1"
	const refused, inDoubt = pb.CycleStatus_CYCLE_STATUS_REFUSED, pb.CycleStatus_CYCLE_STATUS_IN_DOUBT
	twoOutages, longOutage := [][2]int{{11, 29}, {31, 50}}, [][2]int{{20, 50}}
	testCases := []struct {
		name string
		// silences are the seconds between which the shard's stream has no message.
		silences     [][2]int
		pollSecond   int
		polledStatus pb.CycleStatus
		// answerSecond is the answered_at_ms of a late look-up, and faultTarget that of a fault at second 20.
		answerSecond           int64
		faultTarget            string
		hasLeg                 bool
		expectedViolationCount int
	}{
		{name: "polled at the bound", silences: twoOutages, pollSecond: 46, polledStatus: refused},
		{name: "polled after the bound", silences: twoOutages, pollSecond: 47, polledStatus: refused,
			expectedViolationCount: 1},
		{
			name: "polled in doubt", silences: twoOutages, pollSecond: 40, polledStatus: inDoubt,
			expectedViolationCount: 1,
		},
		{name: "not polled", silences: twoOutages, expectedViolationCount: 1},
		{name: "shard never silent", pollSecond: 40, polledStatus: refused, expectedViolationCount: 1},
		{name: "silence shorter than the delay", silences: [][2]int{{20, 23}}, pollSecond: 40, polledStatus: refused,
			expectedViolationCount: 1},
		{name: "silence before the submission", silences: [][2]int{{1, 10}}, pollSecond: 40, polledStatus: refused,
			expectedViolationCount: 1},
		{name: "shard healthy for 35 s after its silence", silences: [][2]int{{10, 15}}, pollSecond: 40,
			polledStatus: refused, expectedViolationCount: 1},
		{name: "one silence of 30 s and unknown faults", silences: longOutage},
		{name: "shard and finder down", silences: longOutage, faultTarget: "finder"},
		{name: "shard and finder down after a reservation", silences: longOutage, faultTarget: "finder", hasLeg: true,
			expectedViolationCount: 1},
		{name: "only the shard down", silences: longOutage, faultTarget: "coordinator", expectedViolationCount: 1},
		{name: "answered at the bound", silences: longOutage, faultTarget: "coordinator", answerSecond: 46},
		{name: "answered after the bound", silences: longOutage, faultTarget: "coordinator", answerSecond: 47,
			expectedViolationCount: 1},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			v := newVerifier()
			v.network = &pb.Network{FirstTimeoutMs: 5000, MinStaggerMs: 1000}
			if testCase.faultTarget != "" {
				v.addToHistory(&record.Entry{
					Label: record.Fault, Start: 20 * time.Second, End: 21 * time.Second,
					Request: &pb.InjectFaultRequest{Action: "kill", Target: testCase.faultTarget},
				})
			}
			if testCase.answerSecond != 0 {
				v.addToHistory(&record.Entry{Label: record.LateOutcome, Response: &pb.Cycle{
					SubmissionId: submissionID, AnsweredAtMs: shardOffsetMS + 1000*testCase.answerSecond,
				}})
			}
			if testCase.hasLeg {
				v.getAttempt(&pb.SwapTerms{SubmissionId: submissionID})
			}
			for second := 1; second <= 50; second++ {
				end := time.Duration(second) * time.Second
				if second == testCase.pollSecond {
					polled := &pb.Cycle{SubmissionId: submissionID, Status: testCase.polledStatus}
					v.checkEntry(&record.Entry{Label: record.Call, Method: "GetCycle", End: end, Response: polled})
				}
				response := &pb.StreamCyclesResponse{
					Shard: 1, Cursor: uint64(second), TimeMs: shardOffsetMS + end.Milliseconds(),
				}
				if second == 50 {
					response.Cycles = []*pb.Cycle{{
						SubmissionId: submissionID, Status: refused,
						SubmittedAtMs: shardOffsetMS + 10_000, FinishedAtMs: response.TimeMs,
						FirstTimeoutMs: shardOffsetMS + 15_000, StaggerMs: 1000,
						Legs: []*pb.Leg{{Ledger: 1, Payer: "a", Payee: "b"}, {Ledger: 2, Payer: "b", Payee: "a"}},
					}}
				}
				isSilent := false
				for _, silence := range testCase.silences {
					isSilent = isSilent || silence[0] < second && second < silence[1]
				}
				if !isSilent {
					v.checkEntry(&record.Entry{
						Label: record.CycleStream, Method: "StreamCycles", End: end, Response: response,
					})
				}
			}
			if actual := v.Verdicts[OutcomeBound].ViolationCount; actual != testCase.expectedViolationCount {
				t.Errorf("violation_count=%d, expected %d", actual, testCase.expectedViolationCount)
			}
		})
	}
}
