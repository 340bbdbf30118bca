package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// loadStartTimeout bounds the time in which no replica loads an imported copy. It covers their detection of the loss.
const loadStartTimeout = 30 * time.Second

// LoadGroup gives a fenced group its latest copy in the backup, if that is more recent than every log of the group and
// than its log archive's copy. It returns the copy's time once the replicas have loaded it, or zero if it has changed
// nothing. It calls openBackup only if the group is fenced. No other group changes.
func LoadGroup(ctx context.Context, access *cluster.Access, name string, openBackup func() (*Backup, error)) (copyTime time.Time, err error) {
	ids := access.Config.Settings.ListGroups()
	index := slices.IndexFunc(ids, func(id config.NodeID) bool { return id.GetGroupName() == name })
	if index < 0 {
		return copyTime, fmt.Errorf("group %q: expected a ledger-N or coordinator-N of this cluster", name)
	}
	group := access.NewGroupClient(ids[index].Role, ids[index].Group)
	defer group.Close()
	statuses := group.GetStatus(ctx)
	if slices.ContainsFunc(statuses, isServing) {
		return copyTime, nil
	}
	opened, err := openBackup()
	if err != nil {
		return copyTime, err
	}
	defer opened.Close()
	if opened.ClusterID != access.Config.ID {
		return copyTime, fmt.Errorf("the backup has cluster_id=%s, expected %s", opened.ClusterID, access.Config.ID)
	}
	latest, isFound := opened.FindLatestCopy(name)
	if !isFound {
		return copyTime, fmt.Errorf("the backup has no copy of %s", name)
	}
	if hasLog(statuses, latest.Last) {
		return copyTime, nil
	}
	archive, hasArchive := access.Config.Settings.GetArchiveID(ids[index])
	if !hasArchive {
		return copyTime, errNoArchive
	}
	if _, err := latest.ImportIntoArchive(ctx, access.GetConnection(archive)); err != nil {
		return copyTime, fmt.Errorf("%w; start or replace %s", err, archive)
	}
	return latest.Time, waitUntilLoaded(ctx, group, latest.Last)
}

func isServing(status *pb.MemberStatus) bool {
	return status.Role != pb.MemberRole_MEMBER_ROLE_UNREACHABLE && !status.Fenced && status.LeaderId != 0
}

// hasLog reports whether a replica's log is at least as recent as last.
func hasLog(statuses []*pb.MemberStatus, last archivestore.Position) bool {
	return slices.ContainsFunc(statuses, func(status *pb.MemberStatus) bool {
		return !last.IsAfter(archivestore.Position{Index: status.LastIndex, Term: status.LastTerm})
	})
}

func waitUntilLoaded(ctx context.Context, group *replica.Client, last archivestore.Position) error {
	for deadline := time.Now().Add(loadStartTimeout); time.Now().Before(deadline); {
		if err := wait.SleepFor(ctx, pollInterval); err != nil {
			return err
		}
		statuses := group.GetStatus(ctx)
		// A replica restarts after it has loaded the copy.
		isPending := func(status *pb.MemberStatus) bool {
			return status.IsRebuilding || status.DataLoss != "" && !hasLog([]*pb.MemberStatus{status}, last)
		}
		if slices.ContainsFunc(statuses, (*pb.MemberStatus).GetIsRebuilding) {
			deadline = time.Now().Add(loadStartTimeout)
		} else if hasLog(statuses, last) && !slices.ContainsFunc(statuses, isPending) {
			return nil
		}
	}
	return fmt.Errorf(`no replica has loaded the backup's copy within %s; see "cervane cluster status", and repeat the command`, loadStartTimeout)
}
