package registry_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/lookalike"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func reloadHost(t *testing.T, host *registry.Host) *registry.Host {
	t.Helper()
	var snapshot bytes.Buffer
	if err := host.Snapshot()(&snapshot); err != nil {
		t.Fatal(err)
	}
	restored := registry.NewHost(&echoMachine{})
	if err := restored.Restore(&snapshot); err != nil {
		t.Fatal(err)
	}
	return restored
}

func importMembers(host *registry.Host, names *pb.MemberNames) {
	applyRequests(host, newRequest(&pb.RegistryCommand{Kind: &pb.RegistryCommand_ImportMembers{ImportMembers: names}}))
}

func removeMember(host *registry.Host, name string) {
	applyRequests(host, newRequest(&pb.RegistryCommand{Kind: &pb.RegistryCommand_RemoveMember{RemoveMember: name}}))
}

func TestRemovalFreesTheNameAndItsKeys(t *testing.T) {
	host := registry.NewHost(&echoMachine{})
	importMembers(host, newNames("Acme", "acme", "Total"))
	removeMember(host, "Acme")
	removeMember(host, "Total")
	importMembers(host, newNames("Total"))
	for _, host := range []*registry.Host{reloadHost(t, host), host} {
		result := findMembers(t, host, "Acme", "Total", "TOTAL")
		expectMatches(t, result, "acme", "", "")
		if result.RemovedCount != 2 || result.RemovalSequence != 2 {
			t.Errorf("result is {%v}, expected removed_count=2 and removal_sequence=2", result)
		}
		expectMatches(t, decodeResult(t, applyRequests(host, newRegistration("Acme", "Total"))[0]), "acme", "Total")
		expectMatches(t, findMembers(t, host, "TOTAL"), "Total")
	}
}

func TestImportAddsConfusableKeysToStoredMembers(t *testing.T) {
	const name = "\u03bdisa"
	host := registry.NewHost(&echoMachine{})
	applyRequests(host, newRegistration(name))
	importMembers(host, &pb.MemberNames{Names: []*pb.MemberName{{Name: name, ConfusableKeys: []string{"visa"}}}})
	for _, host := range []*registry.Host{reloadHost(t, host), host} {
		expectMatches(t, findMembers(t, host, "visa"), name)
		removeMember(host, name)
		expectMatches(t, findMembers(t, host, "visa"), "")
	}
}

func TestWildcardKeysMatchFromVersion6(t *testing.T) {
	const name, similarName = "McIll Hall", "\u041c\u0441\u0406\u04cf\u04cf \u041d\u0430\u04cf\u04cf"
	for first, second := range map[string]string{name: similarName, similarName: name} {
		host, history := registry.NewHost(&echoMachine{}), memory.NewHistory()
		entry := machine.Entry{Version: 5, TimeMS: 1, NeedsResponses: true}
		applyCommand := func(command *pb.RegistryCommand) *pb.RegistryResult {
			entry.Index, entry.Requests = entry.Index+1, []machine.Request{newRequest(command)}
			return decodeResult(t, history.Apply(host, &entry)[0])
		}
		addMember := func(name string) *pb.RegistryResult {
			keys := lookalike.GetKeys(name)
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

func TestAdditionWithOlderLookalikeRulesIsRefused(t *testing.T) {
	t.Parallel()
	log := newRegistryLog(t, machine.VersionLookalikeRules, 1)
	expectMatches(t, log.addMember("alice", 0), "alice")
	kind := &pb.RegistryCommand_ImportMembers{ImportMembers: &pb.MemberNames{}}
	log.applyCommand(&pb.RegistryCommand{Kind: kind, LookalikeRulesVersion: 7})
	log.host = reloadHost(t, log.host)
	// An import with the older rules does not lower the version.
	log.applyCommand(&pb.RegistryCommand{Kind: kind})
	for _, rulesVersion := range []uint32{0, 6} {
		if result := log.addMember("bob", rulesVersion); !result.Error.GetRetryable() {
			t.Errorf("lookalike_rules_version=%d has result={%v}, expected a retryable error", rulesVersion, result)
		}
	}
	expectMatches(t, findMembers(t, log.host, "bob"), "")
	expectMatches(t, log.addMember("bob", 7), "bob")
}

func TestAdditionOfRemovedNameInvalidatesCaches(t *testing.T) {
	removal := newRequest(&pb.RegistryCommand{Kind: &pb.RegistryCommand_RemoveMember{RemoveMember: "alice"}})
	responses := applyRequests(registry.NewHost(&echoMachine{}),
		newRegistration("alice"), removal, newRegistration("alice"))
	removed, added := decodeResult(t, responses[1]), decodeResult(t, responses[2])
	if added.RemovalSequence <= removed.RemovalSequence {
		t.Errorf("removal_sequence=%d after the addition, expected more than %d",
			added.RemovalSequence, removed.RemovalSequence)
	}
}
