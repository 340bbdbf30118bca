package gateway_test

import (
	"testing"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestAdditionNeedsTheRegistry(t *testing.T) {
	f := startFixture(t, singleProcessGroups...)
	f.addMembers(t, "alice")
	// Another gateway may have removed the cached name.
	f.killNodes("coordinator")
	_, err := f.newClientWithoutRetries(t).AddMember(newTestContext(t), &pb.AddMemberRequest{Participant: "alice"})
	expectError(t, err, unavailableCode)
}
