package registry_test

import (
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestAdditionUndoesOnlyTheRemovalsThatItsSenderKnew(t *testing.T) {
	host, history, index := registry.NewHost(&echoMachine{}), memory.NewHistory(), uint64(0)
	apply := func(request machine.Request) *pb.RegistryResult {
		index++
		return decodeResult(t, history.Apply(host, &machine.Entry{
			Version: machine.NewestVersion, Index: index, Requests: []machine.Request{request}, NeedsResponses: true,
		})[0])
	}
	remove := func(name string) uint64 {
		kind := &pb.RegistryCommand_RemoveMember{RemoveMember: name}
		return apply(newRequest(&pb.RegistryCommand{Kind: kind})).RemovalSequence
	}
	addAgain := func(knownSequence uint64) *pb.RegistryResult {
		names := []*pb.MemberName{{Name: "alice", KeepsRemoval: true, KnownRemovalSequence: &knownSequence}}
		kind := &pb.RegistryCommand_RegisterMembers{RegisterMembers: &pb.MemberNames{Names: names}}
		return apply(newRequest(&pb.RegistryCommand{Kind: kind}))
	}
	apply(newRegistration("alice", "bob"))
	first, repeated := remove("alice"), remove("alice")
	remove("bob")
	expectMatches(t, addAgain(first), "")
	expectMatches(t, addAgain(repeated), "alice")

	delayed := &pb.RegistryCommand{
		Kind: &pb.RegistryCommand_RemoveMember{RemoveMember: "alice"}, KnownRemovalSequence: &first,
	}
	if result := apply(newRequest(delayed)); result.Error == nil {
		t.Errorf("a removal that predates the addition has result={%v}, expected an error", result)
	}
	delayed.KnownRemovalSequence = &repeated
	expectMatches(t, apply(newRequest(delayed)), "alice")
}
