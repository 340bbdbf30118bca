package replica

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (g *testGroup) restartAllMembers() {
	for _, member := range g.members {
		g.killMember(member)
	}
	for _, member := range g.members {
		g.startMember(member)
	}
}

// expectLossReports waits until each of members has ended its survey, and requires a loss.
func (g *testGroup) expectLossReports(members ...*testMember) {
	g.t.Helper()
	for _, member := range members {
		var status *pb.MemberStatus
		waitUntil(g.t, "the end of the survey", func() bool {
			status = member.node.GetStatus()
			return !status.Fenced || status.DataLoss != ""
		})
		if !status.Fenced {
			g.t.Fatalf("member %d has fenced=false, expected a loss report", status.MemberId)
		}
	}
}

func TestSavedCommitIsKeptAcrossARestartWithoutWitnesses(t *testing.T) {
	var saved atomic.Pointer[pb.SavedCommit]
	g := startGroup(t, func(config *Config) {
		config.ListWitnesses = func() []Witness { return nil }
		config.QueryWitnesses = func(context.Context) (*pb.WitnessReport, []Witness) {
			return &pb.WitnessReport{SavedCommit: saved.Load()}, nil
		}
	})
	g.addKey("key")
	status := g.members[0].node.GetStatus()
	saved.Store(&pb.SavedCommit{Term: status.Term + 100, TimeMs: status.TimeMs})
	g.restartAllMembers()
	g.expectLossReports(g.members...)
	saved.Store(nil)
	g.restartAllMembers()
	g.expectLossReports(g.members...)
}

func startGroupWithLostCommit(t *testing.T) *testGroup {
	g := startGroup(t, nil)
	g.addKey("key")
	for _, member := range g.members {
		g.killMember(member)
		node := &Node{config: Config{Directory: member.directory, FS: vfs.Default}}
		node.replaceMarker(core.LostCommitBound.BuildReport())
	}
	for _, member := range g.members {
		g.startMember(member)
	}
	g.expectLossReports(g.members...)
	return g
}

// The marker is written before the term, so it is all that a reboot may leave of an acceptance.
func TestMarkerRequiresTheTermOfAnAcceptance(t *testing.T) {
	g := startGroupWithLostCommit(t)
	earlier := g.members[0].node.GetStatus()
	_, err := g.newClient(Caller{Role: machine.RoleAdmin}).AcceptDataLoss(t.Context())
	requireNoError(t, err)
	if term := g.members[0].node.readMarker().CommittedTerm; !core.HasAcceptedLossSince(term, earlier.Term, earlier.TimeMs) {
		t.Errorf("the marker has committed_term=%d, expected a later loss epoch than that of term=%d", term, earlier.Term)
	}
}

func TestAcceptanceCoversAMemberThatDetectsTheLossLater(t *testing.T) {
	g := startGroupWithLostCommit(t)
	admin := g.newClient(Caller{Role: machine.RoleAdmin})
	admin.members[2] = &lateLossMember{GroupServiceClient: admin.members[2]}
	_, err := admin.AcceptDataLoss(t.Context())
	requireNoError(t, err)
	for _, member := range g.members {
		if status := member.node.GetStatus(); status.Fenced {
			t.Errorf("member %d has fenced=true and data_loss=%q after the acceptance", status.MemberId, status.DataLoss)
		}
	}
}

// lateLossMember answers its first acceptance like a member that has not detected the loss yet.
type lateLossMember struct {
	pb.GroupServiceClient
	hasDetectedLoss bool
}

func (m *lateLossMember) AcceptDataLoss(
	ctx context.Context, request *pb.GroupEmpty, options ...grpc.CallOption,
) (*pb.GroupEmpty, error) {
	if !m.hasDetectedLoss {
		m.hasDetectedLoss = true
		return &pb.GroupEmpty{}, nil
	}
	return m.GroupServiceClient.AcceptDataLoss(ctx, request, options...)
}
