package readiness_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestPartitionedGatewayIsNotReadyAndEndsItsStreams(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, apitest.TwoGateways...)
	plainClient := f.NewPlainClient(t)
	waitForStatus := func(expectedStatus int) {
		clustertest.WaitUntil(t, func() error {
			if status, _, _ := plainClient.SendRequest(t, http.MethodGet, contract.ProbePath, "", ""); status != expectedStatus {
				return fmt.Errorf("status=%d, expected %d", status, expectedStatus)
			}
			return nil
		})
	}
	stream, err := f.NewGatewayClient(t, 0).StreamParticipantEvents(apitest.NewTestContext(t),
		&pb.StreamParticipantEventsRequest{Participant: "alice", FromTip: true})
	require.NoError(t, err)
	if !stream.Receive() {
		t.Fatalf("the stream has error=%v, expected a message", stream.Err())
	}

	// A partition of the gateway itself would also cut it off from its clients.
	_, endPartition := f.InjectFault(fault.Fault{Action: fault.ActionPartition, Target: "ledger/1"})
	waitForStatus(http.StatusServiceUnavailable)
	for stream.Receive() {
	}
	if streamError := client.GetError(stream.Err()); streamError.GetCode() != apierror.Unavailable {
		t.Errorf("the stream has error=%v, expected UNAVAILABLE", streamError)
	}
	endPartition()
	waitForStatus(http.StatusOK)
}
