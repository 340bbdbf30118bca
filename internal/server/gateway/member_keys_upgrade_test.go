package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestMemberThatAnOldGatewayAddsAfterTheImportGetsTheNewKeys(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	f.addMembers(t, "bob")
	shard := f.NewGroupClient(config.RoleCoordinator, 1)
	defer shard.Close()
	// The second round starts from the member count that the first has recorded.
	for lookalike, name := range map[string]string{"App\u2160e": "Apple", "\u0406ntel": "Intel"} {
		members := &pb.MemberNames{Names: []*pb.MemberName{{Name: lookalike}}}
		addition := &pb.RegistryCommand{Kind: &pb.RegistryCommand_RegisterMembers{RegisterMembers: members}}
		requireNoError(t, getError(shard.Execute(ctx, registry.EncodeRequest(addition), replica.PriorityHigh)))
		f.restartNodes(t, "gateway")
		clustertest.WaitUntil(t, func() error {
			request := &pb.PostObligationsRequest{Obligations: []*pb.PostObligationRequest{newPost(1, "", "1", name, 1).GetPost()}}
			response, err := f.newParticipantClient("bob").CheckObligations(ctx, request)
			if err == nil && !strings.Contains(response.Results[0].Error.GetMessage(), "look-alike") {
				err = fmt.Errorf("creditor=%q has result={%v}, expected a look-alike", name, response.Results[0])
			}
			return err
		})
		expectError(t, getError(f.operator.AddMember(ctx, &pb.AddMemberRequest{Participant: name})), invalidCode, "look-alike")
	}
}

func TestMembersOfVersion5AreComparedThroughWildcards(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, singleProcessGroups...), newTestContext(t)
	f.addMembers(t, "bob")
	shard := f.NewGroupClient(config.RoleCoordinator, 1)
	defer shard.Close()
	members := &pb.MemberNames{Names: []*pb.MemberName{{Name: "lIlI A", LookalikeKey: "lili a"}, {Name: "\u2161\u2161 B"}}}
	addition := &pb.RegistryCommand{Kind: &pb.RegistryCommand_RegisterMembers{RegisterMembers: members}}
	reply, err := shard.Execute(ctx, registry.EncodeRequest(addition), replica.PriorityHigh)
	requireNoError(t, err)
	var totals pb.RegistryResult
	requireNoError(t, totals.UnmarshalVT(reply))
	clusterID, _, _ := strings.Cut(totals.ImportedClusterId, "/")
	record := &pb.RegistryCommand_FinishImport{FinishImport: fmt.Sprint(clusterID, "/5/", totals.MemberCount)}
	requireNoError(t, getError(shard.Execute(ctx, registry.EncodeRequest(&pb.RegistryCommand{Kind: record}), replica.PriorityHigh)))
	f.restartNodes(t, "gateway")
	for _, name := range []string{"\u2161\u2161 A", "lIlI B"} {
		expectError(t, getError(f.operator.AddMember(ctx, &pb.AddMemberRequest{Participant: name})), invalidCode, "look-alike")
	}
	f.addMembers(t, "lIll A")
}
