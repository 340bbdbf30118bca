package registry_test

import (
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestPendingRemovalKeepsTheLookalikeKeys(t *testing.T) {
	host, history := registry.NewHost(&echoMachine{}), memory.NewHistory()
	entry := machine.Entry{Version: machine.NewestVersion, TimeMS: 1, NeedsResponses: true}
	applyCommand := func(command *pb.RegistryCommand) *pb.RegistryResult {
		entry.Index, entry.Requests = entry.Index+1, []machine.Request{newRequest(command)}
		return decodeResult(t, history.Apply(host, &entry)[0])
	}
	buildNames := func(name string) *pb.MemberNames {
		return &pb.MemberNames{Names: []*pb.MemberName{{Name: name, LookalikeKey: "alice"}}}
	}
	addMember := func(name string) *pb.RegistryResult {
		return applyCommand(&pb.RegistryCommand{Kind: &pb.RegistryCommand_RegisterMembers{RegisterMembers: buildNames(name)}})
	}
	removeMember := func(name string) uint64 {
		kind := &pb.RegistryCommand_RemoveMember{RemoveMember: name}
		return applyCommand(&pb.RegistryCommand{Kind: kind, KnownRemovalSequence: new(uint64(100))}).RemovalSequence
	}
	confirmRemoval := func(name string, sequence uint64) {
		kind := &pb.RegistryCommand_ConfirmRemoval{ConfirmRemoval: name}
		applyCommand(&pb.RegistryCommand{Kind: kind, KnownRemovalSequence: &sequence})
	}

	addMember("Alice")
	firstSequence := removeMember("Alice")
	expectMatches(t, addMember("ALICE"), "")
	expectMatches(t, addMember("Alice"), "Alice")
	secondSequence := removeMember("Alice")
	confirmRemoval("Alice", firstSequence)
	expectMatches(t, addMember("ALICE"), "")
	confirmRemoval("Alice", secondSequence)
	expectMatches(t, addMember("ALICE"), "ALICE")

	// A repeated removal does not let the name return beside its successor.
	removeMember("Alice")
	expectMatches(t, addMember("Alice"), "ALICE")

	applyCommand(&pb.RegistryCommand{Kind: &pb.RegistryCommand_ImportMembers{ImportMembers: buildNames("aLICE")}})
	removeMember("aLICE")
	expectMatches(t, addMember("aLICE"), "aLICE")

	confirmRemoval("ALICE", removeMember("ALICE"))
	removeMember("aLICE")
	entry.TimeMS += 119_999
	expectMatches(t, addMember("AlicE"), "")
	entry.TimeMS++
	expectMatches(t, addMember("AlicE"), "AlicE")
}
