package registry_test

import (
	"testing"

	"github.com/cervane/cervane/internal/replication/machine/snapshottest"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// unstoredFields need not survive a snapshot.
var unstoredFields = []string{
	// Indexes that Restore rebuilds.
	"memberTable.firstMembers", "memberTable.wildcardIndex",
}

func TestSnapshotHoldsEveryField(t *testing.T) {
	host := registry.NewHost(&echoMachine{})
	tokens := &pb.TokenRecords{Tokens: []*pb.TokenRecord{{TokenId: "token", Subject: "acme", ExpiresAtMs: 1}}}
	applyRequests(host, newRegistration("acme", "other"),
		newRequest(&pb.RegistryCommand{Kind: &pb.RegistryCommand_RecordTokens{RecordTokens: tokens}}))
	importMembers(host, &pb.MemberNames{Names: []*pb.MemberName{{Name: "acme", ConfusableKeys: []string{"key"}}}})
	removeMember(host, "other")
	newHost := func() snapshottest.Machine { return registry.NewHost(&echoMachine{}) }
	snapshottest.RequireStoredFields(t, host, newHost, unstoredFields...)
}
