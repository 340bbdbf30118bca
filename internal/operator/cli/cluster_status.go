package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// nodeRow is one node in the output of "cluster status".
type nodeRow struct {
	Name           config.NodeID `json:"name"`
	Address        string        `json:"address"`
	Site           string        `json:"site,omitempty"`
	MetricsAddress string        `json:"metrics_address"`
	Ready          bool          `json:"ready"`
	NotReadyReason string        `json:"not_ready_reason,omitempty"`
	Leader         bool          `json:"leader"`
	Term           uint64        `json:"term"`
	AppliedIndex   uint64        `json:"applied_index"`
	ProcessID      int64         `json:"process_id"`
	CPUSeconds     float64       `json:"cpu_seconds"`
	ResidentBytes  int64         `json:"resident_bytes"`
	Version        string        `json:"version"`
	// LogArchive is set for the leader of a group that has one.
	LogArchive *archiveState `json:"log_archive,omitempty"`
	// AcceptedLosses are those in the node's log.
	AcceptedLosses []acceptedLoss `json:"accepted_losses,omitempty"`
	// Shortages and WriteRefusals are those of pb.NodeStatus.
	Shortages     map[string]string `json:"shortages,omitempty"`
	WriteRefusals []string          `json:"write_refusals,omitempty"`
}

func newClusterStatusCommand() *cobra.Command {
	var waitTimeout time.Duration
	command := &cobra.Command{
		Use:   "status",
		Short: "Show each node's readiness, leadership and resource use",
		Long: "Ask each node directly. The exit status is 0 only if every node is ready and runs this release,\n" +
			"every group is attached to its log archive, and the ledgers' clocks are close enough for cycles.\n" +
			"Without --wait, it is also 1 while a shortage refuses writes.\n" +
			"Below the table follow each node that is short of memory or disk space, the writes that are refused for that,\n" +
			"and each loss of data that an operator has accepted.",
		Args: cobra.NoArgs,
	}
	flag := addClusterFlag(command)
	command.Flags().DurationVar(&waitTimeout, "wait", 0, "first wait up to this `duration` until every node is ready and every group is attached to its log archive")
	command.RunE = flag.withAccess(func(command *cobra.Command, _ []string, access *cluster.Access) error {
		var (
			machineReport *pb.MachineReport
			reportErr     error
			rows          []nodeRow
			notReadyCount int
		)
		deadline := time.Now().Add(waitTimeout)
		pollUntilReady(command.Context(), access, waitTimeout, func() (isReady bool) {
			machineReport, reportErr = access.GetMachineReport(command.Context())
			rows, notReadyCount = listNodeRows(command.Context(), access)
			return notReadyCount == 0
		})
		if reportErr != nil {
			fmt.Fprintln(command.ErrOrStderr(), "Warning: the cluster file may be outdated:", reportErr)
		}
		var detachmentErr error
		if notReadyCount == 0 && slices.ContainsFunc(rows, func(row nodeRow) bool { return row.LogArchive.isDetached() }) {
			ctx, cancel := context.WithTimeoutCause(command.Context(), reattachmentTimeout, errStaysDetached)
			defer cancel()
			detachmentErr = access.WaitUntilAttached(ctx)
			rows, notReadyCount = listNodeRows(command.Context(), access)
		}
		err := printResult(command, rows, func(writer io.Writer) {
			writeNodeRows(writer, rows)
			if machineReport != nil {
				fmt.Fprintln(writer)
				writeMachines(writer, machineReport)
			}
		})
		if err != nil {
			return err
		}
		reportSiteRisks(command, access.Config)
		reportArchivePlacement(command, access.Config)
		if notReadyCount > 0 {
			return fmt.Errorf("%d of %d nodes are not ready", notReadyCount, len(rows))
		}
		// A script that waits after a restart must go on during a shortage, which restarts can end.
		var refusalErr error
		if waitTimeout == 0 && slices.ContainsFunc(rows, func(row nodeRow) bool { return len(row.WriteRefusals) > 0 }) {
			refusalErr = errors.New("writes are refused because of a shortage")
		}
		return errors.Join(detachmentErr, refusalErr, access.WaitForClockAgreement(command.Context(), time.Until(deadline)),
			reportUpgrade(command, access.GetUpgradeState(command.Context())))
	})
	return command
}

// readinessWaitInterval bounds one wait of pollUntilReady, which knows only the addresses of the last poll.
const readinessWaitInterval = 10 * time.Second

// pollUntilReady calls poll at least once, and until it reports ready nodes after a wait for the log archives, or timeout
// has passed. A node can be ready in one poll, and answer the next too late.
func pollUntilReady(ctx context.Context, access *cluster.Access, timeout time.Duration, poll func() (isReady bool)) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ctx.Err() == nil {
		waitContext, cancelWait := context.WithTimeout(ctx, readinessWaitInterval)
		isAttached := access.WaitUntilReady(waitContext) == nil && access.WaitUntilAttached(waitContext) == nil
		cancelWait()
		if poll() && isAttached || ctx.Err() != nil {
			return
		}
	}
	poll()
}

func listNodeRows(ctx context.Context, access *cluster.Access) (rows []nodeRow, notReadyCount int) {
	rows, notReadyCount = buildNodeRows(access.Config.Nodes, access.GetStatusesWithSuspended(ctx, access.Config.Settings.ListNodeIDs()))
	for index := range rows {
		rows[index].Site = access.Config.GetSite(rows[index].Name)
	}
	return rows, notReadyCount
}

// acceptedLoss is the JSON form of a pb.AcceptedLoss.
type acceptedLoss struct {
	StartMS int64 `json:"start_ms"`
	EndMS   int64 `json:"end_ms"`
}

// writeAcceptedLosses lists each loss once, although every replica of its group reports it.
func writeAcceptedLosses(writer io.Writer, rows []nodeRow) {
	var lines []string
	for _, row := range rows {
		for _, loss := range row.AcceptedLosses {
			line := audit.DescribeAcceptedLoss(row.Name.GetGroupName(), loss.StartMS, loss.EndMS)
			if !slices.Contains(lines, line) {
				lines = append(lines, line)
			}
		}
	}
	writeSentences(writer, lines)
}

// writeShortages lists each refusal once, although every gateway reports it.
func writeShortages(writer io.Writer, rows []nodeRow) {
	var lines, refusals []string
	for _, row := range rows {
		for _, resource := range slices.Sorted(maps.Keys(row.Shortages)) {
			lines = append(lines, fmt.Sprintf("%s is short of %s: %s", row.Name, resource, row.Shortages[resource]))
		}
		refusals = append(refusals, row.WriteRefusals...)
	}
	slices.Sort(refusals)
	for _, refusal := range slices.Compact(refusals) {
		lines = append(lines, "Writes are refused: "+refusal)
	}
	writeSentences(writer, lines)
}

func writeSentences(writer io.Writer, lines []string) {
	if len(lines) > 0 {
		fmt.Fprintf(writer, "\n%s.\n", strings.Join(lines, ".\n"))
	}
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
			Term:           status.GetTerm(),
			AppliedIndex:   status.GetAppliedIndex(),
			ProcessID:      status.GetProcessId(),
			CPUSeconds:     status.GetCpuSeconds(),
			ResidentBytes:  status.GetResidentBytes(),
			Version:        status.GetVersion(),
			LogArchive:     newArchiveState(status.GetArchive()),
			Shortages:      status.GetShortages(),
			WriteRefusals:  status.GetWriteRefusals(),
		}
		for _, loss := range status.GetAcceptedLosses() {
			row.AcceptedLosses = append(row.AcceptedLosses, acceptedLoss{StartMS: loss.StartMs, EndMS: loss.EndMs})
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
		if row.Leader {
			state += ", leader"
		}
		state += row.LogArchive.describeDetachment()
		fmt.Fprintf(writer, "%s\t%s\t%d\t%d\t%d\t%.1f s\t%d MiB\t%s\n",
			row.Name, config.Machine{Host: row.Address, Site: row.Site}, row.Term, row.AppliedIndex, row.ProcessID, row.CPUSeconds,
			row.ResidentBytes>>20, state)
	}
	writeSiteRows(writer, rows)
	writeShortages(writer, rows)
	writeAcceptedLosses(writer, rows)
}
