package registry_test

import (
	"fmt"
	"strings"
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

func TestWildcardNameIsRefusedInsteadOfComparedWithALargeBucket(t *testing.T) {
	host, history := registry.NewHost(&echoMachine{}), memory.NewHistory()
	entry := machine.Entry{Version: 6, TimeMS: 1, NeedsResponses: true}
	addMember := func(name string) *pb.RegistryResult {
		names := &pb.MemberNames{Names: []*pb.MemberName{{Name: name, LookalikeKey: strings.ReplaceAll(name, "?", "\x01")}}}
		command := &pb.RegistryCommand{Kind: &pb.RegistryCommand_RegisterMembers{RegisterMembers: names}}
		entry.Index, entry.Requests = entry.Index+1, []machine.Request{newRequest(command)}
		return decodeResult(t, history.Apply(host, &entry)[0])
	}
	for number := range 33 {
		suffix := strings.NewReplacer("0", "i", "1", "l").Replace(fmt.Sprintf("%06b", number))
		if number == 32 {
			expectMatches(t, addMember("a??????"), "aiiiiii")
			expectMatches(t, addMember("blllliiiiii"), "b????iiiiii")
		}
		expectMatches(t, addMember("a"+suffix), "a"+suffix)
		expectMatches(t, addMember("b????"+suffix), "b????"+suffix)
	}
	for range 2 {
		expectMatches(t, addMember("a??????"), "")
		expectMatches(t, addMember("blllliiiiii"), "")
		expectMatches(t, addMember("allllll"), "allllll")
		expectMatches(t, addMember("b????iiiiii"), "b????iiiiii")
		host = reloadHost(t, host)
	}
	entry.Version = 5
	expectMatches(t, addMember("a??????"), "a??????")
}
