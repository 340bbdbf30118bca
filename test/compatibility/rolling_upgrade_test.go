package compatibility_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/lab/commands"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/audit/live"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
	"github.com/cervane/cervane/test/longtest"
)

// previousBinaryVariable names a build of the previous release. scripts/build-previous-release.sh makes one.
const previousBinaryVariable = "CERVANE_PREVIOUS_BINARY"

// upgradeFixture is a loaded cluster that the previous release has created and supervises.
type upgradeFixture struct {
	*cluster.Access
	t        *testing.T
	operator *client.Client
	// executable is the path from which the supervisor starts each node.
	executable string
	// directory is empty on separate machines.
	directory string
	// postedCount is the number of cycles whose debts are acknowledged.
	postedCount atomic.Int64
	stopLoad    func()
	// tokens has those of each script in prefixes.
	prefixes []string
	tokens   []recordedToken
	// features is nil unless the cluster has featureSettings.
	features *featureScript
}

// requireBinary returns the path in the environment's variable, and skips the test without it.
func requireBinary(t *testing.T, variable string) string {
	path := os.Getenv(variable)
	if path == "" {
		t.Skipf("runs only with $%s", variable)
	}
	return path
}

func TestRollingUpgradeFromThePreviousRelease(t *testing.T) {
	previousBinary := requireBinary(t, previousBinaryVariable)
	t.Parallel()
	longtest.AcquireClusterSlot(t)
	ctx, currentBinary := t.Context(), requireValue(os.Executable())(t)
	f := startUpgradeFixture(t, previousBinary)
	f.requireService("previous-")
	// That release would ignore the flag, and order a second payout.
	var output bytes.Buffer
	arguments := []string{
		"withdrawal", "request", formatLoadMember(0), "--cluster", f.directory, "--ledger", "1",
		"--amount", "1", "--beneficiary", "iban", "--request-id", "paid", "--already-paid",
	}
	if status := commands.Run(arguments, nil, &output, &output); status == 0 || !strings.Contains(output.String(), "finish-upgrade") {
		t.Errorf("status=%d and output=%q, expected a refusal of --already-paid", status, &output)
	}

	f.installBinary(currentBinary)
	f.killNodes(func(id config.NodeID) bool { return id.Role != config.RoleLedger })
	f.requireService("early-")

	f.killNodes(func(id config.NodeID) bool { return id.Role == config.RoleLedger && id.Member != 2 })
	if err := f.FinishUpgrade(ctx); err == nil || !strings.Contains(err.Error(), "ledger-1-2") {
		t.Fatalf("FinishUpgrade = %v, expected an error that names ledger-1-2", err)
	}
	f.requireService("partial-")
	f.requireEqualDigests(machine.PreviousVersion)

	f.restartNodes()
	f.requireService("restarted-")

	f.installBinary(previousBinary)
	f.restartNodes()
	f.requireService("returned-")
	f.requireEqualDigests(machine.PreviousVersion)

	f.installBinary(currentBinary)
	f.restartNodes()
	require.NoError(t, f.FinishUpgrade(ctx))
	f.requireService("finished-")
	f.requireEqualDigests(machine.NewestVersion)
	f.requireCompleteHistory()
}

func TestKnownIssueGatewayOfThePreviousReleaseOrdersNoPayoutThatIsAlreadyPaid(t *testing.T) {
	previousBinary := requireBinary(t, previousBinaryVariable)
	t.Parallel()
	longtest.AcquireClusterSlot(t)
	f, member := startUpgradeFixture(t, previousBinary), formatLoadMember(0)
	requireValue(f.operator.Deposit(t.Context(), &pb.FundsRequest{Ledger: 1, Participant: member, Amount: 1, RequestId: "for-payout"}))(t)
	request := &pb.WithdrawalRequest{Ledger: 1, Participant: member, Amount: 1, RequestId: "paid", Beneficiary: "iban", IsAlreadyPaid: true}
	var err error
	if withdrawal, _ := f.operator.RequestWithdrawal(t.Context(), request); withdrawal.GetWithdrawal().GetState() == pb.WithdrawalPending {
		err = errors.New("the withdrawal is pending, expected a refusal")
	}
	knownissue.ExpectFailure(t, "is pending", err)
}

// requireCompleteHistory ends the load, repeats every script, and audits.
func (f *upgradeFixture) requireCompleteHistory() {
	t, ctx := f.t, f.t.Context()
	f.stopLoad()
	for _, prefix := range f.prefixes {
		repeatScript(t, f.operator, prefix)
		if f.features != nil {
			repeatFeatures(t, f.operator, prefix)
		}
	}
	(&recording{Tokens: f.tokens}).requireTokenVerdicts(t, f.operator)
	for number := range f.postedCount.Load() {
		waitUntilSettled(t, f.operator, buildLoadRequest(int(number)))
	}
	waitUntilIdle(t, f.operator)
	auditor := audit.New(audit.Config{LedgerCount: f.Config.Settings.LedgerCount, Detached: true})
	result := requireValue(live.Follow(ctx, f.operator, auditor, live.Options{}).Finish(ctx))(t)
	require.NoError(t, result.Report.GetError())
}

func startUpgradeFixture(t *testing.T, previousBinary string) *upgradeFixture {
	directory := t.TempDir()
	f := &upgradeFixture{t: t, directory: directory, executable: filepath.Join(t.TempDir(), "cervane")}
	// A symbolic link would not do, because the supervisor resolves its own path.
	require.NoError(t, exec.Command("cp", previousBinary, f.executable).Run())
	arguments := []string{"cluster", "up", directory, "--json"}
	for _, setting := range append(slices.Clone(featureSettings), "operator_posts_add_members=true") {
		arguments = append(arguments, "--set", setting)
	}
	supervisor := exec.Command(f.executable, arguments...)
	supervisor.Stderr = t.Output()
	output := requireValue(supervisor.StdoutPipe())(t)
	require.NoError(t, supervisor.Start())
	t.Cleanup(func() {
		require.NoError(t, errors.Join(supervisor.Process.Signal(os.Interrupt), supervisor.Wait()))
	})
	// The supervisor prints its summary once the cluster is ready.
	requireValue(output.Read(make([]byte, 1)))(t)
	f.Access = requireValue(cluster.Open(directory))(t)
	t.Cleanup(f.Close)
	f.connectAndStartLoad()
	f.features = &featureScript{t: t, access: f.Access, operator: f.operator}
	return f
}

func (f *upgradeFixture) connectAndStartLoad() {
	t := f.t
	f.operator = requireValue(client.New(requireValue(f.NewClientConfig())(t)))(t)
	t.Cleanup(f.operator.Close)
	for number := range loadMemberCount * loadLedgerCount {
		requireValue(f.operator.Deposit(t.Context(), &pb.FundsRequest{
			Ledger: uint32(number/loadMemberCount + 1), Participant: formatLoadMember(number),
			Amount: 1_000_000_000, RequestId: fmt.Sprint("load-", number),
		}))(t)
	}
	f.startLoad()
}

func (f *upgradeFixture) startLoad() {
	ctx, cancel := context.WithCancel(f.t.Context())
	var load sync.WaitGroup
	load.Go(func() {
		for wait.SleepUnlessDone(ctx, loadInterval) {
			// A request is not cancelled, so that no post is in flight after stopLoad.
			response, err := postLoadCycles(f.t.Context(), f.operator, int(f.postedCount.Load()))
			isAcknowledged := err == nil
			for _, result := range response.GetResults() {
				isAcknowledged = isAcknowledged && result.Error == nil
			}
			if isAcknowledged {
				f.postedCount.Add(1)
			}
		}
	})
	f.stopLoad = func() {
		cancel()
		load.Wait()
	}
	f.t.Cleanup(f.stopLoad)
}

func (f *upgradeFixture) installBinary(path string) {
	staged := f.executable + ".new"
	require.NoError(f.t, errors.Join(os.Symlink(path, staged), os.Rename(staged, f.executable)))
}

func (f *upgradeFixture) restartNodes() {
	require.NoError(f.t, f.RestartNodes(f.t.Context(), clustertest.WaitTimeout, func(config.NodeID) {}))
}

// killNodes crashes the selected nodes one at a time, and waits until each has returned on the installed binary.
func (f *upgradeFixture) killNodes(isSelected func(config.NodeID) bool) {
	for _, id := range f.Config.Settings.ListNodeIDs() {
		if !isSelected(id) {
			continue
		}
		getStatus := func() *pb.NodeStatus { return f.GetNodeStatuses(f.t.Context(), []config.NodeID{id})[id] }
		processID := getStatus().GetProcessId()
		if processID == 0 {
			f.t.Fatalf("%s is unreachable, expected a running node", id)
		}
		require.NoError(f.t, syscall.Kill(int(processID), syscall.SIGKILL))
		clustertest.WaitUntil(f.t, func() error {
			if status := getStatus(); status == nil || status.ProcessId == processID || status.NotReadyReason != "" {
				return fmt.Errorf("%s has status={%v}, expected a new and ready process", id, status)
			}
			return nil
		})
	}
}

// requireService sends every kind of write, and requires that a later cycle of the load settles.
func (f *upgradeFixture) requireService(prefix string) {
	f.t.Log("step", prefix)
	ctx, cancel := context.WithTimeout(f.t.Context(), clustertest.WaitTimeout)
	defer cancel()
	require.NoError(f.t, f.WaitUntilReady(ctx))
	(&recording{Tokens: f.tokens}).requireTokenVerdicts(f.t, f.operator)
	if f.features != nil {
		f.features.sendFeatures(prefix)
	}
	f.tokens = slices.Concat(f.tokens, sendScript(f.t, f.operator, prefix), revokeMemberTokens(f.t, f.operator, prefix))
	f.prefixes = append(f.prefixes, prefix)
	waitUntilSettled(f.t, f.operator, buildLoadRequest(int(f.postedCount.Load()+1)))
}

// requireEqualDigests waits until the replicas have compared a digest that covers every earlier write.
func (f *upgradeFixture) requireEqualDigests(expectedVersion uint32) {
	// Replicas compare the digest of every 32nd entry, once a second.
	const checkpointInterval, reportInterval = 32, time.Second
	var groups sync.WaitGroup
	for _, id := range f.Config.Settings.ListNodeIDs() {
		if !id.Role.IsReplicated() || id.Member != 1 {
			continue
		}
		groups.Go(func() {
			group := f.NewGroupClient(id.Role, id.Group)
			defer group.Close()
			ctx, cancel := context.WithTimeout(f.t.Context(), clustertest.WaitTimeout)
			defer cancel()
			lastIndex := group.GetStatus(ctx)[0].AppliedIndex + checkpointInterval
			for group.GetStatus(ctx)[0].AppliedIndex < lastIndex && wait.SleepUnlessDone(ctx, loadInterval) {
			}
			wait.SleepUnlessDone(ctx, 2*reportInterval)
			for _, status := range group.GetStatus(ctx) {
				if status.Error != "" || status.Version != expectedVersion || status.DigestMismatchCount != 0 {
					f.t.Errorf("group=%s has status={%v}, expected version=%d and no digest mismatch",
						id.GetGroupName(), status, expectedVersion)
				}
			}
		})
	}
	groups.Wait()
}
