package replica

import (
	"context"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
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
func (g *testGroup) submitWithNewerVersion() error {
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
	return err
}

func TestCommandOfANewerVersionIsRefused(t *testing.T) {
	t.Parallel()
	const expected = "until the upgrade is finished"
	if err := startGroup(t, nil).submitWithNewerVersion(); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error=%v, expected one with %q", err, expected)
	}
}

func TestClientLearnsTheVersionOfANewGroup(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if version, err := startGroup(t, nil).client.WaitForVersion(ctx); version != machine.NewestVersion {
		t.Errorf("WaitForVersion = %d, %v, expected %d", version, err, machine.NewestVersion)
	}
}

func TestVersionFollowsTheLatestLeader(t *testing.T) {
	const previous, newest = machine.PreviousVersion, machine.NewestVersion
	newClaim := func(term uint64, version uint32) *pb.GroupLeadership {
		return &pb.GroupLeadership{Term: term, IsLeader: true, Version: &version}
	}
	steps := []struct {
		name     string
		claim    *pb.GroupLeadership
		expected uint8
	}{
		{name: "follower", claim: &pb.GroupLeadership{Term: 1}, expected: 0},
		{name: "replaying leader", claim: newClaim(1, 0), expected: 0},
		{name: "leader that announces no version", claim: &pb.GroupLeadership{Term: 2, IsLeader: true}, expected: 0},
		{name: "leader of the previous release", claim: newClaim(2, previous), expected: previous},
		{name: "raised version", claim: newClaim(3, newest), expected: newest},
		{name: "lost connection", expected: newest},
		{name: "replaying successor", claim: newClaim(4, 0), expected: newest},
		{name: "deposed leader", claim: newClaim(2, previous), expected: newest},
		{name: "successor without the raise", claim: newClaim(5, previous), expected: previous},
	}
	tracker := newVersionTracker()
	for _, step := range steps {
		tracker.observeClaim(step.claim)
		if actual := tracker.getVersion(); actual != step.expected {
			t.Fatalf("version=%d after step %q, expected %d", actual, step.name, step.expected)
		}
	}
}
