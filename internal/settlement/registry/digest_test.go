package registry_test

import (
	"bytes"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestDifferenceInTheRegistryChangesTheDigestFromVersion5(t *testing.T) {
	tokens := &pb.TokenRecords{Tokens: []*pb.TokenRecord{{TokenId: "t", ExpiresAtMs: 1}}}
	for name, missed := range map[string]machine.Request{
		"member": newRegistration("alice"),
		"token":  newRequest(&pb.RegistryCommand{Kind: &pb.RegistryCommand_RecordTokens{RecordTokens: tokens}}),
	} {
		for version, isDifferenceExpected := range map[uint8]bool{4: false, 5: true} {
			var digested [][]byte
			for _, requests := range [][]machine.Request{{missed}, nil} {
				host, history := registry.NewHost(&echoMachine{}), memory.NewHistory()
				history.Apply(host, &machine.Entry{
					Version: version, Index: 1, Requests: append(requests, newRegistration("bob")),
				})
				digested = append(digested, history.Get([]byte("\x00digest")))
			}
			if differs := !bytes.Equal(digested[0], digested[1]); differs != isDifferenceExpected {
				t.Errorf("a missed %s in version=%d: differs=%t, expected %t",
					name, version, differs, isDifferenceExpected)
			}
		}
	}
}
