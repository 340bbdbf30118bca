package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// nodeRow is one node in the output of "cluster status".
type nodeRow struct {
	Name           config.NodeID `json:"name"`
	Address        string        `json:"address"`
	MetricsAddress string        `json:"metrics_address"`
	Ready          bool          `json:"ready"`
	NotReadyReason string        `json:"not_ready_reason,omitempty"`
	Leader         bool          `json:"leader"`
	Excluded       bool          `json:"excluded"`
	Term           uint64        `json:"term"`
	AppliedIndex   uint64        `json:"applied_index"`
	ProcessID      int64         `json:"process_id"`
	CPUSeconds     float64       `json:"cpu_seconds"`
	ResidentBytes  int64         `json:"resident_bytes"`
	Version        string        `json:"version"`
	// LogArchive is set for the leader of a group that has one.
	LogArchive *archiveState `json:"log_archive,omitempty"`
}

func newClusterStatusCommand() *cobra.Command {
	var waitTimeout time.Duration
	command := &cobra.Command{
		Use:   "status",
		Short: "Show each node's readiness, leadership and resource use",
		Long: "Ask each node directly. The exit status is 0 only if every node is ready and runs this release.\n" +
			"A replica that its group keeps out of every quorum is shown as excluded.",
		Args: cobra.NoArgs,
	}
	flag := addClusterFlag(command)
	command.Flags().DurationVar(&waitTimeout, "wait", 0, "first wait up to this `duration` until every node is ready and every group is attached to its log archive")
	command.RunE = flag.withAccess(func(command *cobra.Command, _ []string, access *cluster.Access) error {
		if waitTimeout > 0 {
			ctx, cancel := context.WithTimeout(command.Context(), waitTimeout)
			defer cancel()
			// The table below shows what is still not ready.
			_ = access.WaitUntilReady(ctx)
			_ = access.WaitUntilAttached(ctx)
		}
		rows, notReadyCount := listNodeRows(command.Context(), access)
		if err := printResult(command, rows, func(writer io.Writer) { writeNodeRows(writer, rows) }); err != nil {
			return err
		}
		reportArchivePlacement(command, access.Config)
		if notReadyCount > 0 {
			return fmt.Errorf("%d of %d nodes are not ready", notReadyCount, len(rows))
		}
		return reportUpgrade(command, access.GetUpgradeState(command.Context()))
	})
	return command
}

func listNodeRows(ctx context.Context, access *cluster.Access) (rows []nodeRow, notReadyCount int) {
	return buildNodeRows(access.Config.Nodes, access.GetNodeStatuses(ctx, access.Config.Settings.ListNodeIDs()))
}

// isExcluded asks the members of id's group that have the highest commit index, because an excluded member is not
// told, and one that is behind may hold an exclusion that has ended.
func isExcluded(id config.NodeID, statuses map[config.NodeID]*pb.NodeStatus) bool {
	var commitIndex, blockingCommitIndex uint64
	for memberID, status := range statuses {
		if memberID.Role != id.Role || memberID.Group != id.Group {
			continue
		}
		commitIndex = max(commitIndex, status.GetCommitIndex())
		if slices.Contains(status.GetBlockedMemberIds(), uint64(id.Member)) {
			blockingCommitIndex = max(blockingCommitIndex, status.GetCommitIndex())
		}
	}
	return blockingCommitIndex > 0 && blockingCommitIndex == commitIndex
}

func buildNodeRows(nodes []config.Node, statuses map[config.NodeID]*pb.NodeStatus) (rows []nodeRow, notReadyCount int) {
	for _, node := range nodes {
		status := statuses[node.ID]
		row := nodeRow{
			Name:           node.ID,
			Address:        node.Address,
			MetricsAddress: node.MetricsAddress,
			NotReadyReason: status.GetNotReadyReason(),
			Leader:         status.GetLeader(),
			Excluded:       isExcluded(node.ID, statuses),
			Term:           status.GetTerm(),
			AppliedIndex:   status.GetAppliedIndex(),
			ProcessID:      status.GetProcessId(),
			CPUSeconds:     status.GetCpuSeconds(),
			ResidentBytes:  status.GetResidentBytes(),
			Version:        status.GetVersion(),
			LogArchive:     newArchiveState(status.GetArchive()),
		}
		if status == nil {
			row.NotReadyReason = "unreachable"
		}
		row.Ready = row.NotReadyReason == ""
		if !row.Ready {
			notReadyCount++
		}
		rows = append(rows, row)
	}
	return rows, notReadyCount
}

func writeNodeRows(writer io.Writer, rows []nodeRow) {
	fmt.Fprintln(writer, "NODE\tADDRESS\tTERM\tAPPLIED\tPID\tCPU\tMEMORY\tSTATE")
	for _, row := range rows {
		state := row.NotReadyReason
		if row.Ready {
			state = "ready"
		}
		if row.Excluded {
			state += ", excluded"
		}
		if row.Leader {
			state += ", leader"
		}
		state += row.LogArchive.describeDetachment()
		fmt.Fprintf(writer, "%s\t%s\t%d\t%d\t%d\t%.1f s\t%d MiB\t%s\n",
			row.Name, row.Address, row.Term, row.AppliedIndex, row.ProcessID, row.CPUSeconds,
			row.ResidentBytes>>20, state)
	}
}
