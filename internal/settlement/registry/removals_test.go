package registry_test

import (
	"math"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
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
		return applyCommand(&pb.RegistryCommand{Kind: kind, KnownRemovalSequence: new(uint64(math.MaxUint64))}).RemovalSequence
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

// registryLog applies one command in each entry.
type registryLog struct {
	t       *testing.T
	host    *registry.Host
	history *memory.History
	entry   machine.Entry
}

func newRegistryLog(t *testing.T, version uint8, timeMS int64) *registryLog {
	return &registryLog{
		t: t, host: registry.NewHost(&echoMachine{}), history: memory.NewHistory(),
		entry: machine.Entry{Version: version, TimeMS: timeMS, NeedsResponses: true},
	}
}

func (l *registryLog) applyCommand(command *pb.RegistryCommand) *pb.RegistryResult {
	l.entry.Index, l.entry.Requests = l.entry.Index+1, []machine.Request{newRequest(command)}
	return decodeResult(l.t, l.history.Apply(l.host, &l.entry)[0])
}

func (l *registryLog) addMember(name string, lookalikeRulesVersion uint32) *pb.RegistryResult {
	kind := &pb.RegistryCommand_RegisterMembers{RegisterMembers: newNames(name)}
	return l.applyCommand(&pb.RegistryCommand{Kind: kind, LookalikeRulesVersion: lookalikeRulesVersion})
}

func (l *registryLog) removeMember(name string) (removalSequence uint64) {
	kind := &pb.RegistryCommand_RemoveMember{RemoveMember: name}
	return l.applyCommand(&pb.RegistryCommand{Kind: kind, KnownRemovalSequence: new(uint64(math.MaxUint64))}).RemovalSequence
}

func TestRemovalIsUnfinishedUntilItsConfirmationOrTimeout(t *testing.T) {
	t.Parallel()
	log := newRegistryLog(t, machine.VersionUnfinishedRemovals, 1)
	expectUnfinished := func(step string, expected uint64) {
		t.Helper()
		kind := &pb.RegistryQuery_FindMembers{FindMembers: newNames("alice")}
		reply, err := log.host.Query(newRequest(&pb.RegistryQuery{Kind: kind, UnfinishedRemovalName: "alice"}))(log.history.GetReader())
		require.NoError(t, err)
		if actual := decodeResult(t, reply).UnfinishedRemovalSequence; actual != expected {
			t.Errorf("unfinished_removal_sequence=%d after %s, expected %d", actual, step, expected)
		}
	}
	confirmRemoval := func(sequence uint64) {
		kind := &pb.RegistryCommand_ConfirmRemoval{ConfirmRemoval: "alice"}
		log.applyCommand(&pb.RegistryCommand{Kind: kind, KnownRemovalSequence: &sequence})
	}
	log.addMember("alice", 0)
	first := log.removeMember("alice")
	expectUnfinished("the removal", first)
	repeated := log.removeMember("alice")
	confirmRemoval(first)
	expectUnfinished("the confirmation of an earlier removal", repeated)
	expectMatches(t, log.addMember("alice", 0), "alice")
	expectUnfinished("an addition", repeated)
	confirmRemoval(repeated)
	expectUnfinished("the confirmation", 0)
	log.removeMember("alice")
	log.entry.TimeMS += 120_000
	log.addMember("bob", 0)
	expectUnfinished("the timeout", 0)
}

func TestRemovalSequenceRisesAcrossALossOfData(t *testing.T) {
	t.Parallel()
	for version, isRiseExpected := range map[uint8]bool{machine.VersionTimedRemovalSequences - 1: false, machine.NewestVersion: true} {
		// The second log lacks the removals of the first, and continues 1 ms later.
		lost, continued := newRegistryLog(t, version, 1000), newRegistryLog(t, version, 1001)
		lost.addMember("alice", 0)
		continued.addMember("alice", 0)
		lost.removeMember("alice")
		lostSequence, sequence := lost.removeMember("alice"), continued.removeMember("alice")
		if sequence > lostSequence != isRiseExpected {
			t.Errorf("version=%d has removal_sequence=%d after the lost %d", version, sequence, lostSequence)
		}
	}
}
