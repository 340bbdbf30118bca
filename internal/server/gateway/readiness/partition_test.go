package readiness_test

import (
	"errors"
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
	config, err := f.NewClientConfig()
	require.NoError(t, err)
	httpClient := apitest.NewHTTPClient(t, config)
	waitForStatus := func(gatewayIndex, expectedStatus int) {
		clustertest.WaitUntil(t, func() error {
			response, err := httpClient.Get("https://" + config.Addresses[gatewayIndex] + contract.ProbePath)
			if err != nil {
				return err
			}
			if response.StatusCode != expectedStatus {
				err = fmt.Errorf("gateway_index=%d has status=%d, expected %d", gatewayIndex, response.StatusCode, expectedStatus)
			}
			return errors.Join(err, response.Body.Close())
		})
	}
	stream, err := f.NewGatewayClient(t, 0).StreamParticipantEvents(apitest.NewTestContext(t),
		&pb.StreamParticipantEventsRequest{Participant: "alice", FromTip: true})
	require.NoError(t, err)
	if !stream.Receive() {
		t.Fatalf("the stream has error=%v, expected a message", stream.Err())
	}

	_, endPartition := f.InjectFault(fault.Fault{Action: fault.ActionPartition, Target: "gateway-1"})
	waitForStatus(0, http.StatusServiceUnavailable)
	waitForStatus(1, http.StatusOK)
	for stream.Receive() {
	}
	if streamError := client.GetError(stream.Err()); streamError.GetCode() != apierror.Unavailable {
		t.Errorf("the stream has error=%v, expected UNAVAILABLE", streamError)
	}
	endPartition()
	waitForStatus(0, http.StatusOK)
}
