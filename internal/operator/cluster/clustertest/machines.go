package clustertest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"testing"

	"github.com/cervane/cervane/internal/lab/deployment"
	"github.com/cervane/cervane/internal/operator/machines/daemon"
	"github.com/cervane/cervane/internal/operator/supervisor"
	"github.com/cervane/cervane/test/longtest"
)

// runMachineIfRequested makes the test binary stand in for "cervane machine run --directory DIRECTORY".
func runMachineIfRequested() {
	if len(os.Args) != 5 || os.Args[1] != "machine" || os.Args[2] != "run" {
		return
	}
	ctx, stopSignals := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	err := daemon.RunWithChildren(ctx, os.Args[4], nil)
	stopSignals()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// NewDeployment returns separate machines that end with the test, which fails if one of their processes panics.
func NewDeployment(t testing.TB) *deployment.Deployment {
	t.Helper()
	longtest.AcquireClusterSlot(t)
	created, err := deployment.New(t.TempDir())
	if errors.Is(err, deployment.ErrUnsupported) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		created.Stop()
		for index := range 10 {
			// Not every host exists.
			output, _ := os.ReadFile(created.GetMachinePath(created.GetHost(fmt.Sprint(index)), "machine.log"))
			if report, isFound := supervisor.FindRuntimeFailure(string(output)); isFound {
				t.Errorf("machine %d has failed:\n%s", index, report)
			}
		}
	})
	return created
}
