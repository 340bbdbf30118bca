package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// loadStartTimeout bounds the time in which no replica loads an imported copy. It covers their detection of the loss.
const loadStartTimeout = 30 * time.Second

// LoadGroups gives each of groups that does not serve its latest copy in the backup, if that is more recent than every
// log of the group. It calls onLoaded once the replicas have that copy, or a later one from their log archive.
// It opens the backup only if a group does not serve. No other group changes.
func LoadGroups(
	ctx context.Context, access *cluster.Access, groups []config.NodeID, source Source, onLoaded func(group string, copyTime time.Time),
) (err error) {
	var opened *Backup
	for _, id := range groups {
		group := access.NewGroupClient(id.Role, id.Group)
		defer group.Close()
		statuses := group.GetStatus(ctx)
		if slices.ContainsFunc(statuses, isServing) {
			continue
		}
		if opened == nil {
			if opened, err = Open(ctx, source); err != nil {
				return err
			}
			defer opened.Close()
		}
		if opened.ClusterID != access.Config.ID {
			return fmt.Errorf("the backup has cluster_id=%s, expected %s", opened.ClusterID, access.Config.ID)
		}
		latest, isFound := opened.FindLatestCopy(id.GetGroupName())
		if !isFound {
			return fmt.Errorf("the backup has no copy of %s", id.GetGroupName())
		}
		if hasLog(statuses, latest.Last) {
			continue
		}
		archive, hasArchive := access.Config.Settings.GetArchiveID(id)
		if !hasArchive {
			return errNoArchive
		}
		if _, err := latest.ImportIntoArchive(ctx, access.GetConnection(archive)); err != nil {
			return fmt.Errorf("%w; start or replace %s", err, archive)
		}
		if err := waitUntilLoaded(ctx, group.GetStatus, statuses, latest.Last); err != nil {
			return fmt.Errorf("%s: %w", latest.Group, err)
		}
		onLoaded(latest.Group, latest.Time)
	}
	return nil
}

func isServing(status *pb.MemberStatus) bool {
	return !isUnreachable(status) && !status.Fenced && status.LeaderId != 0
}

func isUnreachable(status *pb.MemberStatus) bool {
	return status.Role == pb.MemberRole_MEMBER_ROLE_UNREACHABLE
}

// hasLog reports whether a replica's log is at least as recent as last.
func hasLog(statuses []*pb.MemberStatus, last archivestore.Position) bool {
	return slices.ContainsFunc(statuses, func(status *pb.MemberStatus) bool {
		return !last.IsAfter(archivestore.Position{Index: status.LastIndex, Term: status.LastTerm})
	})
}

// waitUntilLoaded does not wait for a replica that was unreachable in initialStatuses, before the import.
func waitUntilLoaded(
	ctx context.Context, getStatuses func(context.Context) []*pb.MemberStatus, initialStatuses []*pb.MemberStatus, last archivestore.Position,
) error {
	for deadline := time.Now().Add(loadStartTimeout); time.Now().Before(deadline); {
		if err := wait.SleepFor(ctx, pollInterval); err != nil {
			return err
		}
		statuses := getStatuses(ctx)
		// A replica restarts after it has loaded the copy.
		isPending := func(status *pb.MemberStatus) bool {
			isRestarting := isUnreachable(status) && !isUnreachable(initialStatuses[slices.Index(statuses, status)])
			return isRestarting || status.IsRebuilding || status.DataLoss != "" && !hasLog([]*pb.MemberStatus{status}, last)
		}
		if slices.ContainsFunc(statuses, (*pb.MemberStatus).GetIsRebuilding) {
			deadline = time.Now().Add(loadStartTimeout)
		} else if hasLog(statuses, last) && !slices.ContainsFunc(statuses, isPending) {
			return nil
		}
	}
	return fmt.Errorf(`a replica has not loaded the backup's copy within %s; see "cervane cluster status", and repeat the command`, loadStartTimeout)
}
