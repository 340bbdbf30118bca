package cluster_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/shortage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

const (
	mountNamespaceVariable = "CERVANE_TEST_HAS_MOUNT_NAMESPACE"
	// A disk of 512 MiB with shortFreeBytes is short of space, and not full.
	shortFreeBytes = 100 << 20
)

// delegateToMountNamespace runs the test in a child process with its own mounts, unless this process is that child.
func delegateToMountNamespace(t *testing.T) (isDelegated bool) {
	longtest.SkipIfShort(t)
	if os.Getenv(mountNamespaceVariable) != "" {
		return false
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), mountNamespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	output, err := command.CombinedOutput()
	if errors.Is(err, syscall.EPERM) {
		t.Skip("a mount namespace needs CAP_SYS_ADMIN")
	} else if err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	return true
}

// smallDisk is the path of a tmpfs.
type smallDisk string

func mountSmallDisk(t *testing.T, path string) smallDisk {
	requireNoError(t, os.MkdirAll(path, 0o700))
	requireNoError(t, syscall.Mount("tmpfs", path, "tmpfs", 0, "size=512m"))
	t.Cleanup(func() { requireNoError(t, syscall.Unmount(path, syscall.MNT_DETACH)) })
	return smallDisk(path)
}

func (d smallDisk) getFillerPath() string { return filepath.Join(string(d), "filler") }

// setFreeBytes resizes a filler file.
func (d smallDisk) setFreeBytes(t *testing.T, freeBytes int64) {
	file, err := os.OpenFile(d.getFillerPath(), os.O_RDWR|os.O_CREATE, 0o600)
	requireNoError(t, err)
	defer file.Close()
	clustertest.WaitUntil(t, func() error {
		info, err := file.Stat()
		requireNoError(t, err)
		size := max(info.Size()+shortage.ReadDiskSpace(string(d)).FreeBytes-freeBytes, 1)
		if size <= info.Size() {
			return file.Truncate(size)
		}
		// This fails if a node has taken some of the space meanwhile.
		return syscall.Fallocate(int(file.Fd()), 0, 0, size)
	})
}

func waitForPostResult(t *testing.T, api *client.Client, idPrefix, expectedError string) {
	t.Helper()
	postCount := 0
	clustertest.WaitUntil(t, func() error {
		postCount++
		post := &pb.PostObligationRequest{Ledger: 1, Debtor: "alice", Creditor: "bob", Id: fmt.Sprint(idPrefix, postCount), Amount: 1}
		if _, err := api.PostObligation(t.Context(), post); !strings.Contains(fmt.Sprint(err), expectedError) {
			return fmt.Errorf("the post has error=%w, expected %q", err, expectedError)
		}
		return nil
	})
}

func TestClusterOutlastsFullDisks(t *testing.T) {
	t.Parallel()
	if delegateToMountNamespace(t) {
		return
	}
	started := clustertest.NewDeployment(t)
	second, third := mountSmallDisk(t, started.GetMachinePath(started.GetHost("2"))), mountSmallDisk(t, started.GetMachinePath(started.GetHost("3")))
	overrides := []string{"finder_count=0", "ledger_count=3", "repair_delay=2s", "snapshot_bytes=65536", "operator_posts_add_members=true"}
	requireNoError(t, started.Start(newWaitContext(t), "1 2 3", "1", "", overrides))
	_, api := connectWhenReady(newWaitContext(t), t, started.GetOperatorDirectory())
	running := startLoad(t, api)

	t.Log("a majority is short of space")
	second.setFreeBytes(t, shortFreeBytes)
	third.setFreeBytes(t, shortFreeBytes)
	waitForPostResult(t, api, "refused", "is short of resource=disk")
	running.waitForProgress()
	requireNoError(t, os.Remove(second.getFillerPath()))
	waitForPostResult(t, api, "accepted", "<nil>")

	id := config.NodeID{Role: config.RoleCoordinator, Group: 1, Member: 1}
	for node, _ := started.Config.GetNode(id); node.GetHost() != started.GetHost("3"); node, _ = started.Config.GetNode(id) {
		id.Member++
	}
	fillThirdDisk := func() {
		clustertest.WaitUntil(t, func() error {
			third.setFreeBytes(t, 0)
			return checkSuspended(t, started.Access, id)
		})
	}
	t.Log("one disk is full, and gets space again")
	processID := getNodeStatus(t, started.Access, id).GetProcessId()
	fillThirdDisk()
	waitForPostResult(t, api, "beside-full", "<nil>")
	requireNoError(t, os.Remove(third.getFillerPath()))
	requireNoError(t, started.WaitUntilReady(newWaitContext(t)))
	if actual := getNodeStatus(t, started.Access, id).GetProcessId(); actual != processID {
		t.Errorf("%s has process_id=%d, expected %d", id, actual, processID)
	}

	t.Log("a spare takes over, and the old data is deleted")
	requireNoError(t, started.JoinMachine(t.Context(), started.GetHost("4")))
	waitForMachine(t, started, "4", isSpare)
	clustertest.WaitUntil(t, func() error {
		third.setFreeBytes(t, 0)
		if started.RefreshConfig(t.Context()); started.Config.ListNodes(id.Role, id.Group)[id.Member-1].GetHost() != started.GetHost("4") {
			return fmt.Errorf("%s is not replaced", id)
		}
		return nil
	})
	// The daemon frees the space by itself.
	clustertest.WaitUntil(t, func() error {
		paths, _ := filepath.Glob(filepath.Join(string(third), "data", "retired", "*"))
		if _, err := os.Stat(filepath.Join(string(third), "data", id.String())); err == nil || len(paths) > 0 {
			return fmt.Errorf("the data of %s is in place, or among the retired paths=%v", id, paths)
		}
		return nil
	})
	requireNoError(t, started.WaitUntilReady(newWaitContext(t), id))
	running.waitForProgress()
	running.requireLedgersAgree(api)
}

func TestShortArchiveIsReportedAndFullMachineGetsNoNode(t *testing.T) {
	t.Parallel()
	if delegateToMountNamespace(t) {
		return
	}
	started := clustertest.NewDeployment(t)
	spareHost := started.GetHost("3")
	archiveDisk, spareDisk := mountSmallDisk(t, started.GetMachinePath(started.GetHost("2"))), mountSmallDisk(t, started.GetMachinePath(spareHost))
	overrides := []string{"finder_count=0", "ledger_count=1", "replica_count=1", "operator_posts_add_members=true"}
	requireNoError(t, started.Start(newWaitContext(t), "1", "2", "3", overrides))
	_, api := connectWhenReady(newWaitContext(t), t, started.GetOperatorDirectory())

	archiveDisk.setFreeBytes(t, shortFreeBytes)
	clustertest.WaitUntil(t, func() error {
		if shortages := getNodeStatus(t, started.Access, config.BackupArchiveID).GetShortages(); shortages[shortage.ResourceDisk] == "" {
			return fmt.Errorf("the archive has shortages=%v, expected one of its disk", shortages)
		}
		return nil
	})
	waitForPostResult(t, api, "accepted", "<nil>")

	spareDisk.setFreeBytes(t, shortFreeBytes/10)
	waitForMachine(t, started, "3", func(machine *pb.MachineInfo) bool { return strings.Contains(machine.Failure, "full") })
	addition := newAddition(config.RoleLedger)
	addition.Hosts = []string{spareHost}
	requireErrorContaining(t, dropResult(started.AddNodes(newWaitContext(t), addition)), "its disk is full")
	requireErrorContaining(t, started.MoveNode(newWaitContext(t), config.BackupArchiveID, spareHost, func(error) {}), "its disk is full")
}

func TestMachinesWhoseOwnDirectoriesAreFullVoteOnAChange(t *testing.T) {
	t.Parallel()
	if delegateToMountNamespace(t) {
		return
	}
	started := clustertest.NewDeployment(t)
	second := mountSmallDisk(t, started.GetMachinePath(started.GetHost("2"), "etc"))
	third := mountSmallDisk(t, started.GetMachinePath(started.GetHost("3"), "etc"))
	requireNoError(t, started.Start(newWaitContext(t), "1 2 3", "1", "4", []string{"finder_count=0", "ledger_count=1"}))
	connectWhenReady(newWaitContext(t), t, started.GetOperatorDirectory())
	second.setFreeBytes(t, 0)
	third.setFreeBytes(t, 0)
	requireNoError(t, started.MoveNode(newWaitContext(t), config.BackupArchiveID, started.GetHost("4"), func(error) {}))
}
