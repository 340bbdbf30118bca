package registry_test

import (
	"bytes"
	"testing"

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
