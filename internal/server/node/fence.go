package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// checkFence returns why the replica id is fenced, and what the operator can do about it, or nil.
func checkFence(id config.NodeID, status *pb.MemberStatus) error {
	// A successor runs, so no command can start it, replace it or continue without it.
	silentIDs := slices.DeleteFunc(slices.Clone(status.AwaitedMemberIds), func(memberID uint64) bool {
		return slices.Contains(status.ReplacedMemberIds, memberID)
	})
	switch {
	case status.AwaitsBootstrap && status.LastIndex > 0:
		return errors.New(`restored, and fenced until "cervane cluster bootstrap"`)
	case status.IsRebuilding:
		return errors.New("fenced while it rebuilds its data from the log archive")
	case status.AwaitsBootstrap:
		return fmt.Errorf(`fenced because no replica has a log; run "cervane cluster bootstrap" if the cluster is new. `+
			`Otherwise restore a backup, or run "cervane cluster accept-loss %s"`, id.GetGroupName())
	case status.AwaitsArchive:
		return errors.New(`fenced after the reboot of a majority until its log archive answers, which would reveal old disks; ` +
			`start the archive, or run "cervane node replace" for it if its disk is lost`)
	case status.AwaitsTimeSource:
		return errors.New("fenced until NTP has synchronized the clocks, which are an hour or more after its log; " +
			"that wait ends two minutes after the last machine's boot")
	case status.DataLoss != "":
		return fmt.Errorf(`fenced because the group has lost data (%s); bring its disks back, `+
			`or run "cervane cluster accept-loss %s"`, status.DataLoss, id.GetGroupName())
	case status.AwaitedWrites != nil && len(silentIDs) > 0:
		var names []string
		for _, memberID := range silentIDs {
			names = append(names, config.NodeID{Role: id.Role, Group: id.Group, Member: uint32(memberID)}.String())
		}
		if status.DependsOnProvenCopy {
			return fmt.Errorf(`fenced until members %v answer, with the log archive's complete copy; start or replace %s`,
				status.AwaitedMemberIds, strings.Join(names, ","))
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

// Bootstrap implements the admin service.
func (s *adminServer) Bootstrap(ctx context.Context, request *pb.BootstrapRequest) (*pb.BootstrapResponse, error) {
	if err := auth.RequireRole(ctx, config.RoleAdmin); err != nil {
		return nil, err
	}
	e := s.environment
	if e.replica == nil {
		return nil, status.Errorf(codes.FailedPrecondition, "%s is no replica", e.ID)
	}
	if err := e.replica.Bootstrap(request.FirstIndex); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	return &pb.BootstrapResponse{}, nil
}
