package gateway_test

import (
	"fmt"
	"testing"

	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

func TestKnownIssueOldGatewayAddsNoLookalikeDuringAnUpgrade(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	f.addMembers(t, "Apple")
	shard := f.NewGroupClient(config.RoleCoordinator, 1)
	defer shard.Close()
	// A gateway of release 0.3.0 sends no key that this name shares with "Apple".
	members := &pb.MemberNames{Names: []*pb.MemberName{{Name: "App\u2160e"}}}
	addition := &pb.RegistryCommand{Kind: &pb.RegistryCommand_RegisterMembers{RegisterMembers: members}}
	requireNoError(t, getError(shard.Execute(ctx, registry.EncodeRequest(addition), replica.PriorityHigh)))
	response, err := f.operator.ListMembers(ctx, &pb.ListMembersRequest{})
	if err == nil && len(response.Members) != 1 {
		err = fmt.Errorf("member_count=%d, expected 1", len(response.Members))
	}
	knownissue.ExpectFailure(t, "member_count=2", err)
}
