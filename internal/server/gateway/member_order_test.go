package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// expectLookalikeRejections sends request, and expects INVALID_ARGUMENT for exactly the names at expectedIndexes.
func (f *fixture) expectLookalikeRejections(t *testing.T, request *pb.AddMembersRequest, expectedIndexes ...uint32) {
	t.Helper()
	var response *pb.AddMembersResponse
	clustertest.WaitUntil(t, func() (err error) {
		response, err = f.operator.AddMembers(newTestContext(t), request)
		return err
	})
	if !slices.EqualFunc(response.Rejections, expectedIndexes, func(rejection *pb.MemberRejection, index uint32) bool {
		return rejection.Index == index && rejection.Error.Code == invalidCode &&
			strings.Contains(rejection.Error.Message, "look-alike")
	}) {
		t.Fatalf("rejections=%v, expected indexes=%v", response.Rejections, expectedIndexes)
	}
}

// removeFromRegistry omits the ledgers' part of RemoveMember, which takes 2 s.
func (f *fixture) removeFromRegistry(t *testing.T, names ...string) {
	t.Helper()
	shard, ctx := f.NewGroupClient(config.RoleCoordinator, 1), newTestContext(t)
	defer shard.Close()
	results := make(chan error, len(names))
	for _, name := range names {
		removal := &pb.RegistryCommand{Kind: &pb.RegistryCommand_RemoveMember{RemoveMember: name}}
		go func() { results <- getError(shard.Execute(ctx, registry.EncodeRequest(removal), replica.PriorityHigh)) }()
	}
	for range names {
		requireNoError(t, <-results)
	}
}

func TestWildcardsOfLongKeysAndLargeBucketsAdmitNoLookalike(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleProcessGroups...)
	const suffix = " 한국종합물류산업개발 주식회사 서울본점 "
	const lookalike = "\u041c\u0441\u0406\u04cf\u04cf \u041d\u0430\u04cf\u04cf"
	f.expectLookalikeRejections(t, &pb.AddMembersRequest{Participants: []string{
		"McIll Hall" + suffix + "1", lookalike + suffix + "1", "McIll Hail" + suffix + "1",
		lookalike + suffix + "2", "McIll Hall" + suffix + "2",
	}}, 1, 4)
	var names []string
	for number := range 33 {
		names = append(names, strings.NewReplacer("0", "i", "1", "l").Replace(fmt.Sprintf("01%06b", number)))
	}
	f.expectLookalikeRejections(t, &pb.AddMembersRequest{Participants: append(names, strings.Repeat("\u0406", 8))}, 33)
}

func TestRepeatedAdditionAddsNoLookalikeOfARemovedName(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleProcessGroups...)
	// "Beta" is in the second page of names.
	names := []string{"acme", "Acme", "beta"}
	for len(names) < 3000 {
		names = append(names, fmt.Sprint("other", len(names)))
	}
	request := &pb.AddMembersRequest{Participants: append(names, "Beta"), RequestId: "repeated"}
	f.expectLookalikeRejections(t, request, 1, 3000)
	f.removeFromRegistry(t, "acme", "beta")
	f.expectLookalikeRejections(t, request, 1, 3000)
	f.expectLookalikeRejections(t, &pb.AddMembersRequest{Participants: []string{"ACME", "BETA"}})
}

func (f *fixture) getRegistryAppliedIndex(t *testing.T) uint64 {
	t.Helper()
	status, err := f.operator.GetClusterStatus(newTestContext(t), &pb.GetClusterStatusRequest{})
	requireNoError(t, err)
	return status.Shards[0].Replicas[0].AppliedIndex
}

func TestManyRemovedNamesReturnBeforeTheirLookalikes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, singleProcessGroups...)
	var removedNames, names []string
	var expectedIndexes []uint32
	for number := range uint32(500) {
		name := fmt.Sprint("acme", number)
		removedNames, names = append(removedNames, name), append(names, name, strings.ToUpper(name))
		expectedIndexes = append(expectedIndexes, 2*number+1)
	}
	f.expectLookalikeRejections(t, &pb.AddMembersRequest{Participants: removedNames})
	f.removeFromRegistry(t, removedNames...)
	startIndex := f.getRegistryAppliedIndex(t)
	f.expectLookalikeRejections(t, &pb.AddMembersRequest{Participants: names}, expectedIndexes...)
	if entryCount := f.getRegistryAppliedIndex(t) - startIndex; entryCount >= uint64(len(names)) {
		t.Errorf("the call took entry_count=%d, expected fewer than one for each of %d names", entryCount, len(names))
	}
}
