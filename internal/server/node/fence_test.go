package node

import (
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestFenceAdvisesContinuingOnlyWithoutSilentReplicas(t *testing.T) {
	status := &pb.MemberStatus{
		Fenced: true, AwaitedMemberIds: []uint64{1, 2}, ReplacedMemberIds: []uint64{1}, AwaitedWrites: &pb.AwaitedWrites{},
	}
	err := checkFence(config.NodeID{Role: config.RoleLedger, Group: 1, Member: 3}, status)
	if expected := `accept-loss --without ledger-1-2"`; err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("checkFence = %v, expected an error with %s", err, expected)
	}
}
