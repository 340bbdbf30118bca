// Package sdk_test installs the Python and TypeScript packages outside the checkout, and runs their examples. It
// also runs one set of fault tests against them and the Go SDK.
package sdk_test

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

const closedDate = "2026-03-02"

// example is an installed example program.
type example struct {
	directory            string
	command, environment []string
	// driverCommand runs the package's program in testdata.
	driverCommand []string
}

func runCommand(t *testing.T, directory string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%q: %v\n%s", arguments, err, output)
	}
}

// copyPackage returns a copy of the package in source, and an empty directory for its user.
func copyPackage(t *testing.T, source string) (packageDirectory, userDirectory string) {
	packageDirectory = t.TempDir()
	runCommand(t, source, "sh", "-c", `tar -c --exclude node_modules . | tar -x -C "$0"`, packageDirectory)
	return packageDirectory, t.TempDir()
}

func installPython(t *testing.T) example {
	python := cmp.Or(os.Getenv("CERVANE_PYTHON"), "python3")
	if exec.Command(python, "-c", "import setuptools, pip, wheel").Run() != nil && os.Getenv("CERVANE_PYTHON") == "" {
		t.Skip("python3 lacks pip, setuptools or wheel; CERVANE_PYTHON can name another")
	}
	source, user := copyPackage(t, "python")
	runCommand(t, source, python, "-m", "pip", "install", "--no-index", "--no-build-isolation", "--target", "installed", ".")
	runCommand(t, source, "mv", "installed", "example.py", user)
	runCommand(t, "testdata", "cp", "driver.py", user)
	return example{user, []string{python, "example.py", closedDate}, []string{"PYTHONPATH=installed"}, []string{python, "driver.py"}}
}

func installTypeScript(t *testing.T) example {
	if _, err := exec.LookPath("npm"); err != nil {
		t.Skip("npm is not installed")
	}
	source, user := copyPackage(t, "typescript")
	runCommand(t, source, "npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund")
	runCommand(t, source, "npm", "run", "check")
	runCommand(t, source, "npm", "pack", "--pack-destination", user)
	runCommand(t, user, "sh", "-c", `echo '{"type": "module"}' > package.json && npm install --offline --no-audit ./cervane-*.tgz`)
	runCommand(t, user, "cp", filepath.Join(source, "build", "example.js"), ".")
	runCommand(t, "testdata", "cp", "driver.js", user)
	return example{user, []string{"node", "example.js", closedDate}, nil, []string{"node", "driver.js"}}
}

func (e example) buildCommand(t *testing.T, addresses []string, caFile, token string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), 2*clustertest.WaitTimeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, e.command[0], e.command[1:]...)
	command.Dir, command.Env = e.directory, append(os.Environ(), e.environment...)
	command.Env = append(command.Env,
		"CERVANE_ADDRESS="+strings.Join(addresses, ","), "CERVANE_CA_FILE="+caFile, "CERVANE_TOKEN="+token)
	return command
}

func TestPackages(t *testing.T) {
	longtest.SkipIfShort(t)
	t.Parallel()
	for name, install := range map[string]func(*testing.T) example{"python": installPython, "typescript": installTypeScript} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			installed := install(t)
			t.Run("cluster", installed.checkReconciliation)
			t.Run("failures", installed.checkRecoveryFromFailures)
			t.Run("uncertainty", installed.checkUncertainty)
			t.Run("proxy", installed.checkProxy)
			sharedRules.runAll(t, installed.startDriver)
			packageRules.runAll(t, installed.startDriver)
			if name == "python" {
				t.Run("fork", func(t *testing.T) { checkFork(t, installed.startDriver) })
			}
		})
	}
}

// checkReconciliation kills each gateway while the example runs.
func (e example) checkReconciliation(t *testing.T) {
	f := apitest.StartFixture(t, "replica_count=1", "gateway_count=2", "ledger_count=2")
	// JSON's numbers could not hold the balance.
	f.ApplyWrites(t, apitest.NewDeposit(1, "acme", "wire-1", 1<<53+1), apitest.NewDeposit(2, "birch", "wire-2", 5000))
	config, err := f.NewClientConfig()
	require.NoError(t, err)
	command := e.buildCommand(t, config.Addresses, config.CAFile, f.IssueParticipantToken("acme"))
	command.Stderr = t.Output()
	pipe, err := command.StdoutPipe()
	require.NoError(t, errors.Join(err, command.Start()))
	output := bufio.NewReader(pipe)
	if line, err := output.ReadString('\n'); line != "posted\n" {
		t.Fatalf("first line=%q with error=%v, expected posted", line, err)
	}
	f.RestartNodes(t, "gateway-1")
	f.ApplyWrites(t, apitest.NewPost(2, "birch", "bill", "acme", 2000))
	clustertest.WaitUntil(t, func() error {
		debt, err := f.Operator.GetObligation(t.Context(), &pb.GetObligationRequest{Ledger: 2, Debtor: "birch", Id: "bill"})
		if debt.GetSettled() != 2000 {
			return errors.Join(err, fmt.Errorf("obligation={%v}, expected it to be settled", debt))
		}
		return nil
	})
	f.KillNodes("gateway-2")
	f.CloseDay(t, closedDate, true)
	rest, err := io.ReadAll(output)
	require.NoError(t, errors.Join(err, command.Wait()))
	for _, expected := range []string{"funds.deposited 90071992547409.93 USD", "obligation.settled 75.00 USD timber", "entries match"} {
		if !strings.Contains(string(rest), expected) {
			t.Errorf("output=%s\nexpected it to contain %q", rest, expected)
		}
	}
}
