package gateway_test

import (
	"fmt"
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestSubmissionsBeyondTheLimitNeverReachTheShard(t *testing.T) {
	const admittedCount, submittedCount = 3, 5
	f := startFixture(t, "finder_count=0", "max_in_flight_cycles=4")
	request := &pb.SubmitCyclesRequest{}
	for index := range submittedCount {
		request.Submissions = append(request.Submissions, newSubmission(fmt.Sprint("never-posted-", index), 1, 1, 2))
	}
	response, err := f.operator.SubmitCycles(t.Context(), request)
	if err != nil || len(response.Results) != submittedCount {
		t.Fatalf("response={%v} error=%v, expected %d results", response, err, submittedCount)
	}
	for _, result := range response.Results {
		if result.Index < admittedCount {
			if result.Cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_REFUSED {
				t.Errorf("result={%v}, expected a REFUSED cycle", result)
			}
			continue
		}
		if result.Error.GetCode() != pb.ErrorCode_ERROR_CODE_OVERLOADED {
			t.Errorf("result={%v}, expected OVERLOADED", result)
		}
		_, err := f.operator.GetCycle(t.Context(),
			&pb.GetCycleRequest{SubmissionId: request.Submissions[result.Index].SubmissionId})
		expectError(t, err, pb.ErrorCode_ERROR_CODE_NOT_FOUND)
	}
}
