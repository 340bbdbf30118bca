package threads

import (
	"os/exec"
	"strings"
	"testing"
)

func TestChildInheritsTimerSlack(t *testing.T) {
	var output strings.Builder
	child := exec.CommandContext(t.Context(), "cat", "/proc/self/timerslack_ns")
	child.Stdout = &output
	if err := StartWithTimerSlack(child); err != nil {
		t.Fatal(err)
	}
	if err := child.Wait(); err != nil || output.String() != "1000000\n" {
		t.Errorf("timerslack_ns=%q, error=%v, expected 1000000", output.String(), err)
	}
}
