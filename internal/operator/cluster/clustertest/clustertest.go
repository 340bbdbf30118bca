// Package clustertest gives a test a small cluster of real processes.
//
// The nodes run the test binary itself, so they need no build step and share
// its race detector. Importing this package is enough for that, also for a test
// that starts its cluster by other means. A package that internal/server/node imports
// can use it only from an external test package.
package clustertest

import (
	"context"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/supervisor"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/node"
	"github.com/cervane/cervane/test/longtest"
)

// WaitTimeout is generous, because the tests may share two cores.
const WaitTimeout = 90 * time.Second

// SmallProfile has 15 processes: 3 ledgers and a shard of 3 replicas each, a finder, a gateway and a log archive.
var SmallProfile = []string{
	"ledger_count=3", "finder_count=1", "min_commit_delay=2ms", "max_commit_delay=10ms",
	"operator_posts_add_members=true",
}

func init() {
	runMachineIfRequested()
	if len(os.Args) < 2 || os.Args[1] != "node" || !slices.Contains(os.Args, "--supervised") {
		return
	}
	options := node.Options{Faults: fault.NewState()}
	flags := pflag.NewFlagSet("node", pflag.ExitOnError)
	options.BindFlags(flags)
	// ExitOnError leaves no error to return.
	_ = flags.Parse(os.Args[2:])
	options.SystemFiles = systemFiles{options.ConfigFile}
	if err := node.Run(context.Background(), options); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// Cluster is a local cluster that accepts faults, and ends with its test.
type Cluster struct {
	*cluster.Local
	fault.Injector
	t testing.TB
}

// Start starts SmallProfile, changed by "KEY=VALUE" overrides, in a new directory.
func Start(t testing.TB, overrides ...string) *Cluster {
	t.Helper()
	return StartInDirectory(t, t.TempDir(), overrides...)
}

// StartInDirectory is Start in a directory that may hold a stopped cluster. The
// test fails if a node panics or has a data race.
func StartInDirectory(t testing.TB, directory string, overrides ...string) *Cluster {
	t.Helper()
	longtest.AcquireClusterSlot(t)
	local, err := cluster.Start(t.Context(), cluster.Options{
		Directory:          directory,
		Overrides:          slices.Concat(SmallProfile, overrides),
		EnableFaults:       true,
		RegisterSupervisor: fault.RegisterSupervisor,
	})
	if err != nil {
		t.Fatal(err)
	}
	started := &Cluster{Local: local, Injector: fault.NewInjector(local.Access), t: t}
	t.Cleanup(func() {
		local.Kill()
		started.checkLogs()
	})
	return started
}

// NewOperatorClient returns a client of the whole API, which ends with the test.
func (c *Cluster) NewOperatorClient() *client.Client {
	c.t.Helper()
	clientConfig, err := c.NewClientConfig()
	if err != nil {
		c.t.Fatal(err)
	}
	operator, err := client.New(clientConfig)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(operator.Close)
	return operator
}

// IssueParticipantToken returns a token for one participant.
func (c *Cluster) IssueParticipantToken(participant string) string {
	c.t.Helper()
	token, _, err := c.IssueToken(auth.ScopeParticipant, participant, time.Hour)
	if err != nil {
		c.t.Fatal(err)
	}
	return token
}

// InjectFault starts a fault, and returns its nodes and the function that ends it.
func (c *Cluster) InjectFault(injected fault.Fault) (injection fault.Injection, end func()) {
	c.t.Helper()
	injection, err := c.StartFault(c.t.Context(), injected)
	if err != nil {
		c.t.Fatalf("start fault %s: %v", injected, err)
	}
	return injection, func() {
		c.t.Helper()
		if err := c.EndFault(c.t.Context(), injection.ID); err != nil {
			c.t.Fatalf("end fault %s: %v", injected, err)
		}
	}
}

// RequireReady waits until every node is ready.
func (c *Cluster) RequireReady() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), WaitTimeout)
	defer cancel()
	if err := c.WaitUntilReady(ctx); err != nil {
		c.t.Fatal(err)
	}
}

// WaitUntil polls check until it returns nil. After WaitTimeout, it fails the
// test with check's last error.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(WaitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %s: %v", WaitTimeout, err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func (c *Cluster) checkLogs() {
	for _, member := range c.Config.Nodes {
		content, err := os.ReadFile(c.GetLogPath(member.ID))
		if err != nil {
			c.t.Error(err)
		} else if report, found := supervisor.FindRuntimeFailure(string(content)); found {
			c.t.Errorf("node %s failed:\n%s", member.ID, report)
		}
	}
	if c.t.Failed() {
		for _, crash := range c.GetCrashes() {
			c.t.Log(crash)
		}
	}
}
