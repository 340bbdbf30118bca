package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/placement"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// reattachmentTimeout keeps a change of the leader, or one late response of the archive, from failing a status.
const reattachmentTimeout = 3 * time.Second

var errStaysDetached = errors.New("its new writes have no further copy, and the backup gains no state")

// archiveState is a leader's view of its log archive, in the output of "cluster status".
type archiveState struct {
	Attached         bool   `json:"attached"`
	DetachmentReason string `json:"detachment_reason,omitempty"`
	LagMS            int64  `json:"lag_ms"`
}

func newArchiveState(status *pb.ArchiveStatus) *archiveState {
	if status == nil {
		return nil
	}
	return &archiveState{Attached: status.DetachmentReason == "", DetachmentReason: status.DetachmentReason, LagMS: status.LagMs}
}

func (s *archiveState) isDetached() bool { return s != nil && !s.Attached }

// describeDetachment returns the end of a node's state, which is empty unless it leads a detached group.
func (s *archiveState) describeDetachment() string {
	if !s.isDetached() {
		return ""
	}
	return fmt.Sprintf(", detached from the log archive, which is %s behind: %s",
		(time.Duration(s.LagMS) * time.Millisecond).Round(100*time.Millisecond), s.DetachmentReason)
}

// reportArchivePlacement warns of a cluster that has no log archive, or one that fails together with a replica.
func reportArchivePlacement(command *cobra.Command, cluster *config.Cluster) {
	if cluster.Settings.ArchiveCount == 0 {
		fmt.Fprintln(command.ErrOrStderr(), `Warning: the cluster has no log archive, so a group that loses its disks `+
			`cannot be rebuilt. Run "cervane cluster add archive".`)
	}
	for _, archive := range cluster.ListNodes(config.RoleArchive, 0) {
		var groups []string
		for _, id := range cluster.Settings.ListGroups() {
			if archiveID, _ := cluster.Settings.GetArchiveID(id); archiveID == archive.ID && cluster.SharesHostWithArchive(id) {
				groups = append(groups, id.GetGroupName())
			}
		}
		if len(groups) > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "Warning: %s shares host %s with a replica of %s. Give it a machine of its own, "+
				"with --archive-hosts in a new cluster, or with \"cervane node move %[1]s HOST\".\n",
				archive.ID, archive.GetHost(), placement.SummarizeGroups(groups))
		}
	}
}
