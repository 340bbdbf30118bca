package supervisor

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestPauseReturnsAfterTheChildHasStopped(t *testing.T) {
	command := exec.CommandContext(t.Context(), "sleep", "600")
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // The end of the context kills the child.
	child := &Process{running: command.Process}
	for round := range 200 {
		release := child.PauseChild()
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", command.Process.Pid))
		if !strings.Contains(string(status), "(stopped)") {
			t.Fatalf("round=%d has status=%.60q and error=%v, expected a stopped process", round, status, err)
		}
		release()
	}
}
