package registry_test

import (
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/registry"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestWildcardKeysMatchFromVersion6(t *testing.T) {
	const name, lookalike = "McIll Hall", "\u041c\u0441\u0406\u04cf\u04cf \u041d\u0430\u04cf\u04cf"
	for first, second := range map[string]string{name: lookalike, lookalike: name} {
		host, history := registry.NewHost(&echoMachine{}), memory.NewHistory()
		entry := machine.Entry{Version: 5, TimeMS: 1, NeedsResponses: true}
		applyCommand := func(command *pb.RegistryCommand) *pb.RegistryResult {
			entry.Index, entry.Requests = entry.Index+1, []machine.Request{newRequest(command)}
			return decodeResult(t, history.Apply(host, &entry)[0])
		}
		addMember := func(name string) *pb.RegistryResult {
			keys := swap.GetLookalikeKeys(name)
			names := &pb.MemberNames{Names: []*pb.MemberName{{Name: name, LookalikeKey: keys[0], ConfusableKeys: keys[1:]}}}
			return applyCommand(&pb.RegistryCommand{Kind: &pb.RegistryCommand_RegisterMembers{RegisterMembers: names}})
		}
		addMember(first)
		restored := reloadHost(t, host)
		expectMatches(t, addMember(second), second)

		entry.Version = 6
		expectMatches(t, addMember(first), first)
		expectMatches(t, addMember(second), second)
		host = restored
		expectMatches(t, addMember(second), first)
		removal := &pb.RegistryCommand_RemoveMember{RemoveMember: first}
		applyCommand(&pb.RegistryCommand{Kind: removal, KnownRemovalSequence: new(uint64(0))})
		expectMatches(t, addMember(second), "")
		entry.TimeMS += 120_000
		expectMatches(t, addMember(second), second)
	}
}
