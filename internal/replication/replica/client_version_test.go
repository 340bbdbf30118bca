package replica

import (
	"context"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// newerConnection makes its client send the commands of a build that is one version ahead of the group.
type newerConnection struct{ grpc.ClientConnInterface }

func (c newerConnection) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := c.ClientConnInterface.NewStream(ctx, description, method, options...)
	return newerStream{stream}, err
}

type newerStream struct{ grpc.ClientStream }

func (s newerStream) SendMsg(message any) error {
	if batch, isBatch := message.(*pb.GroupCommandBatch); isBatch {
		batch.Version++
	}
	return s.ClientStream.SendMsg(message)
}

// submitWithNewerVersion returns nil once a command is applied, or an error after 20 refusals of its version.
func (g *testGroup) submitWithNewerVersion() (*Client, error) {
	const maxRefusalCount = 20
	connections := g.dialMembers(Caller{Role: machine.RoleGateway})
	for index, connection := range connections {
		connections[index] = newerConnection{connection}
	}
	client := NewClient(ClientConfig{Group: testGroupName, Members: connections, SubmitTimeout: testTimeout})
	g.t.Cleanup(client.Close)
	// The test runs the streams itself, so that a count ends it instead of a timeout.
	client.startSending.Do(func() {})
	ctx, cancel := context.WithTimeout(g.t.Context(), testTimeout)
	defer cancel()
	replies := make(chan error, 1)
	client.Submit([]byte("newer"), PriorityNormal, func(_ []byte, err error) {
		replies <- err
		cancel()
	})
	refusalCount := 0
	err := client.retryCall(ctx, false, func(ctx context.Context, member pb.GroupServiceClient) error {
		err := client.runSubmitStream(ctx, member)
		if status.Code(err) == codes.FailedPrecondition {
			if refusalCount++; refusalCount == maxRefusalCount {
				cancel()
			}
		}
		return err
	})
	if len(replies) > 0 {
		err = <-replies
	}
	return client, err
}

func TestKnownIssueNewerNodeWritesToAGroupBeforeItsUpgrade(t *testing.T) {
	t.Parallel()
	_, err := startGroup(t, nil).submitWithNewerVersion()
	knownissue.ExpectFailure(t, "until every member supports more", err)
}

func TestClientReportsAVersionRefusal(t *testing.T) {
	t.Parallel()
	g, startTime := startGroup(t, nil), time.Now()
	g.addKey("current")
	newer, _ := g.submitWithNewerVersion()
	actual := [3]bool{
		g.client.IsVersionRefusedSince(startTime), newer.IsVersionRefusedSince(startTime),
		newer.IsVersionRefusedSince(time.Now().Add(testTimeout)),
	}
	if expected := [3]bool{false, true, false}; actual != expected {
		t.Errorf("IsVersionRefusedSince = %v, expected %v", actual, expected)
	}
}
