package cli

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// remoteUser runs commands on a machine of its own, which has no cluster file.
type remoteUser struct {
	home        string
	environment []string
}

func newRemoteUser(t *testing.T, cluster *clustertest.Cluster, token string) *remoteUser {
	config, err := cluster.NewClientConfig()
	require.NoError(t, err)
	home := t.TempDir()
	return &remoteUser{home: home, environment: []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + home, "CERVANE_ADDRESS=" + config.Addresses[0],
		"CERVANE_CA_FILE=" + config.CAFile, "CERVANE_TOKEN=" + token,
	}}
}

func (u *remoteUser) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "cervane", arguments...)
	command.Dir, command.Env = u.home, u.environment
	return command
}

func (u *remoteUser) getOutput(t *testing.T, arguments ...string) string {
	t.Helper()
	var errorOutput bytes.Buffer
	command := u.newCommand(t.Context(), arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		t.Fatalf("cervane %q returned %v: %s", arguments, err, &errorOutput)
	}
	return strings.TrimSpace(string(output))
}

func (u *remoteUser) checkFailure(t *testing.T, expectedText string, arguments ...string) error {
	output, err := u.newCommand(t.Context(), arguments...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), expectedText) {
		return fmt.Errorf("cervane %q printed %q, expected a failure with %q", arguments, output, expectedText)
	}
	return nil
}

func TestExpiredTextRestartsAgentAndRevokesSuccessor(t *testing.T) {
	cluster := clustertest.Start(t, "replica_count=1", "finder_count=0")
	config, err := cluster.NewClientConfig()
	require.NoError(t, err)
	operator := newRemoteUser(t, cluster, config.Token)
	operator.getOutput(t, "account", "deposit", "alice", "--ledger", "1", "--amount", "1")
	original := operator.getOutput(t, "token", "issue", "--participant", "alice", "--lifetime", "10s")
	member, withoutRenewal := newRemoteUser(t, cluster, original), newRemoteUser(t, cluster, original)
	require.NoError(t, withoutRenewal.checkFailure(t, "operator's token", "token", "issue", "--operator", "alice"))

	agentCtx, killAgent := context.WithCancel(t.Context())
	defer killAgent()
	agent := member.newCommand(agentCtx, "participant", "agent", "alice")
	require.NoError(t, agent.Start())
	clustertest.WaitUntil(t, func() error { return withoutRenewal.checkFailure(t, "expired", "token", "list") })
	killAgent()
	_ = agent.Wait() // It reports the signal.

	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	defer cancel()
	restarted := member.newCommand(ctx, "participant", "agent", "alice")
	logReader, err := restarted.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, restarted.Start())
	log := bufio.NewReader(logReader)
	if line, _ := log.ReadString('\n'); !strings.Contains(line, "agent started") {
		t.Fatalf("the restarted agent printed %q, expected it to start", line)
	}

	require.NoError(t, operator.checkFailure(t, "signature is invalid", "token", "revoke", original+"AAAA"))
	operator.getOutput(t, "token", "revoke", original)
	remainingLog, _ := io.ReadAll(log)
	if err := restarted.Wait(); err == nil || !strings.Contains(string(remainingLog), "revoked") {
		t.Errorf("the agent ended with %v and printed %q, expected a revoked token", err, remainingLog)
	}
}

func TestRepeatedMemberCommandPrintsADuplicate(t *testing.T) {
	cluster := clustertest.Start(t, "replica_count=1", "finder_count=0", "ledger_count=1")
	const revoke = "token revoke --participant alice --request-id first"
	const remove = "participant remove alice --request-id first"
	for _, step := range []struct{ commandLine, expected string }{
		{"token issue --participant alice", "token_id="},
		{revoke, "Revoked every token"},
		{revoke, "Already applied"},
		{revoke + " a.b.c", "exactly one"},
		{remove, `Removed "alice"`},
		{remove, `changed nothing.` + "\n" + `"alice" is not a member`},
		{"token issue --participant alice", "token_id="},
		{"account deposit alice --ledger 1 --amount 987", "987"},
		{remove, `"alice" is a member again`},
	} {
		output, err := exec.CommandContext(t.Context(), "cervane",
			append(strings.Fields(step.commandLine), "--cluster", cluster.ClusterFile)...).CombinedOutput()
		if !strings.Contains(string(output), step.expected) {
			t.Errorf("%s: error=%v and output=%q, expected %q", step.commandLine, err, output, step.expected)
		}
	}
}

func TestTokenIssuePrintsNoTokenThatIsAlreadyRevoked(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cluster := clustertest.StartInDirectory(t, directory, "replica_count=1", "finder_count=0", "ledger_count=1")
	operator := newRemoteUser(t, cluster, "")
	issueArguments := []string{"token", "issue", "--participant", "alice", "--cluster", directory}
	expectValidToken := func(flags ...string) {
		t.Helper()
		newRemoteUser(t, cluster, operator.getOutput(t, append(issueArguments, flags...)...)).getOutput(t, "ledger", "list")
	}
	expectValidToken()
	output := operator.getOutput(t, "token", "revoke", "--participant", "alice", "--cluster", directory)
	if !strings.Contains(output, "epoch 1") {
		t.Errorf("output=%q, expected epoch 1", output)
	}
	expectValidToken()
	require.NoError(t, operator.checkFailure(t, "is in epoch=1", append(issueArguments, "--epoch", "2")...))
	// Without shard 1, no gateway issues a token.
	cluster.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "coordinator"})
	require.NoError(t, operator.checkFailure(t, "--epoch=0", issueArguments...))
	expectValidToken("--epoch", "1")
}

func TestTokenIssueSignsForTheClusterOfTheOtherCommands(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, "replica_count=1", "finder_count=0", "ledger_count=1")
	config, err := cluster.NewClientConfig()
	require.NoError(t, err)
	operator := newRemoteUser(t, cluster, config.Token)
	operator.getOutput(t, "cluster", "init", defaultClusterDirectory, "--hosts", "127.0.0.1", "--set", "replica_count=1")
	newRemoteUser(t, cluster, operator.getOutput(t, "token", "issue", "--participant", "alice")).getOutput(t, "ledger", "list")

	// With the files of the same cluster, the command needs no operator's token.
	member := newRemoteUser(t, cluster, cluster.IssueParticipantToken("alice"))
	member.environment = append(member.environment, "CERVANE_CLUSTER="+cluster.ClusterFile)
	newRemoteUser(t, cluster, member.getOutput(t, "token", "issue", "--auditor", "audrey")).getOutput(t, "participant", "list")
}

func TestAgentWithoutAConfiguredTokenCanRenewItsToken(t *testing.T) {
	t.Setenv("CERVANE_TOKEN", "")
	directory := t.TempDir()
	clustertest.StartInDirectory(t, directory, "ledger_count=1", "replica_count=1", "finder_count=0")
	connection := addConnectionFlags(&cobra.Command{})
	connection.path = directory
	sessionAPI, err := connection.connectClient()
	require.NoError(t, err)
	defer sessionAPI.Close()
	agentAPI, err := connection.newRenewableClient(sessionAPI)
	require.NoError(t, err)

	firstRenewal, err := agentAPI.RenewToken(t.Context(), &pb.RenewTokenRequest{})
	require.NoError(t, err)
	// An expiry has a resolution of 1 s.
	time.Sleep(1100 * time.Millisecond)
	secondRenewal, err := agentAPI.RenewToken(t.Context(), &pb.RenewTokenRequest{})
	require.NoError(t, err)
	if firstMS, secondMS := firstRenewal.Identity.ExpiresAtMs, secondRenewal.Identity.ExpiresAtMs; secondMS <= firstMS {
		t.Errorf("the second renewal has expires_at_ms=%d, expected more than %d", secondMS, firstMS)
	}
}
