package shortage

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/fstest"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/test/knownissue"
)

// growthStepMiB is the growth of a state between two samples.
const growthStepMiB = 16

// listReplicas returns the three replicas of ledger, each on its own machine.
func listReplicas(ledger uint32) (nodes []config.Node) {
	for member := uint32(1); member <= 3; member++ {
		nodes = append(nodes, config.Node{
			ID: config.NodeID{Role: config.RoleLedger, Group: ledger, Member: member}, Address: fmt.Sprintf("host%d:%d", member, ledger),
		})
	}
	return nodes
}

// growUntilRefused adds records to a ledger whose replicas are alone on machines of machineSizesMiB. It returns an error
// if a machine has no memory left before the gateway refuses them.
func growUntilRefused(t *testing.T, machineSizesMiB [3]int64) error {
	nodes := listReplicas(1)
	watcher := newTestWatcher(nil, nodes...)
	var stateMiB int64
	var monitors []*MemoryMonitor
	for range nodes {
		monitors = append(monitors, &MemoryMonitor{
			Reporter: NewReporter(slog.New(slog.DiscardHandler)), GetResidentBytes: func() int64 { return stateMiB << 20 },
			GetStateSize: func() StateSize { return StateSize{RecordCount: stateMiB << 20 / recordBytes} },
		})
	}
	for ; watcher.GetCause(1) == (Cause{}); stateMiB += growthStepMiB {
		for index, monitor := range monitors {
			sizeMiB := machineSizesMiB[index]
			if stateMiB > sizeMiB {
				return fmt.Errorf("node=%s has exhausted its %d MiB of memory, expected a refusal of new debts first", nodes[index].ID, sizeMiB)
			}
			monitor.Root = fstest.MapFS{"proc/meminfo": {Data: fmt.Appendf(nil, "MemTotal: %d kB\nMemAvailable: %d kB\n", sizeMiB<<10, (sizeMiB-stateMiB)<<10)}}
			_, err := monitor.takeSample()
			require.NoError(t, err)
			report, _ := monitor.Reporter.getReport()
			watcher.storeReport(nodes[index].ID, report)
		}
	}
	return nil
}

func TestKnownIssueGrowthIsRefusedBeforeTheSmallestMachineHasNoMemory(t *testing.T) {
	t.Parallel()
	require.NoError(t, growUntilRefused(t, [3]int64{4096, 4096, 4096}))
	knownissue.ExpectFailure(t, "node=ledger-1-3 has exhausted", growUntilRefused(t, [3]int64{8192, 8192, 4096}))
}

// storeDiskReport gives watcher the report of a node whose DiskSpace has described a shortage as reason.
func storeDiskReport(watcher *Watcher, id config.NodeID, reason string) {
	reporter := NewReporter(slog.New(slog.DiscardHandler))
	reporter.Set(ResourceDisk, reason)
	report, _ := reporter.getReport()
	watcher.storeReport(id, report)
}

// fillSharedDisks grows ledgerCount equal ledgers on three disks until the gateway refuses that. It returns an error
// unless each replica then has room for its log and its next snapshot.
func fillSharedDisks(ledgerCount int64) error {
	const diskBytes = 64 << 30
	var nodes []config.Node
	for ledger := range uint32(ledgerCount) {
		nodes = append(nodes, listReplicas(ledger+1)...)
	}
	watcher := newTestWatcher(nil, nodes...)
	var stateBytes int64
	space := DiskSpace{FreeBytes: diskBytes, SizeBytes: diskBytes}
	for watcher.GetCause(1) == (Cause{}) && space.FreeBytes > 0 {
		stateBytes += growthStepMiB << 20
		space.FreeBytes = diskBytes - ledgerCount*stateBytes
		for _, node := range nodes {
			storeDiskReport(watcher, node.ID, space.DescribeShortage(stateBytes, false))
		}
	}
	if requiredBytes := ledgerCount * stateReserveFactor * stateBytes; space.FreeBytes < requiredBytes {
		return fmt.Errorf("the refusal leaves %d MiB on each disk, and the next snapshots of its replica_count=%d need %d MiB",
			space.FreeBytes>>20, ledgerCount, requiredBytes>>20)
	}
	return nil
}

func TestKnownIssueDiskReserveCoversEveryReplicaOnTheDisk(t *testing.T) {
	t.Parallel()
	require.NoError(t, fillSharedDisks(1))
	knownissue.ExpectFailure(t, "the next snapshots of its replica_count=4", fillSharedDisks(4))
}

func TestKnownIssueGrowthIsRefusedBeforeTheLogArchivesDiskIsFull(t *testing.T) {
	t.Parallel()
	const diskBytes = 8 << 30
	replicas, archiveID := listReplicas(1), config.NodeID{Role: config.RoleArchive, Member: 1}
	watcher := newTestWatcher(nil, append(replicas, config.Node{ID: archiveID, Address: "host4:1"})...)
	for _, node := range replicas {
		storeDiskReport(watcher, node.ID, "")
	}
	var err error
	space := DiskSpace{FreeBytes: diskBytes, SizeBytes: diskBytes}
	for ; watcher.GetCause(1) == (Cause{}) && err == nil; space.FreeBytes -= growthStepMiB << 20 {
		reason := space.DescribeArchiveShortage(diskBytes-space.FreeBytes, false)
		if storeDiskReport(watcher, archiveID, reason); space.IsFull() {
			err = fmt.Errorf("the log archive's disk is full, expected a refusal of new debts first; it reports reason=%q", reason)
		}
	}
	knownissue.ExpectFailure(t, `reason="its disk has 48 MiB free`, err)
}
