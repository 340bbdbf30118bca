package registry_test

import (
	"testing"

	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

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
