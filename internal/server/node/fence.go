package node

import (
	"errors"
	"fmt"
	"strings"

	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// checkFence returns why the replica id is fenced, and what the operator can do about it, or nil.
func checkFence(id config.NodeID, status *pb.MemberStatus) error {
	switch {
	case status.IsRebuilding:
		return errors.New("fenced while it rebuilds its data from the log archive")
	case status.DataLoss != "":
		return fmt.Errorf(`fenced because the group has lost data (%s); restore a backup, `+
			`or run "cervane cluster accept-loss %s"`, status.DataLoss, id.GetGroupName())
	case status.AwaitedWrites != nil:
		var names []string
		for _, memberID := range status.AwaitedMemberIds {
			names = append(names, config.NodeID{Role: id.Role, Group: id.Group, Member: uint32(memberID)}.String())
		}
		return fmt.Errorf(`fenced until members %v answer, which %s; start them, or run "cervane cluster accept-loss --without %s"`,
			status.AwaitedMemberIds, replica.DescribeAwaitedWrites(status.AwaitedWrites), strings.Join(names, ","))
	case len(status.AwaitedMemberIds) > 0:
		return fmt.Errorf("fenced until members %v answer", status.AwaitedMemberIds)
	case status.Fenced:
		return errors.New("fenced until it has caught up")
	default:
		return nil
	}
}
