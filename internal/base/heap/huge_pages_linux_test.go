//go:build !race

// The race detector reserves terabytes of address space.

package heap

import (
	"os"
	"os/exec"
	"testing"
)

func TestRequestHugePagesSurvivesAddressSpaceLimit(t *testing.T) {
	const childVariable = "HEAP_TEST_CHILD"
	if os.Getenv(childVariable) != "" {
		RequestHugePages()
		return
	}
	for _, option := range []string{"-v", "-d"} {
		script := "ulimit " + option + ` 4194304 && exec "$0" -test.run=` + t.Name()
		child := exec.CommandContext(t.Context(), "sh", "-c", script, os.Args[0])
		child.Env = append(os.Environ(), childVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("RequestHugePages under ulimit %s of 4 GiB: %v\n%.300s", option, err, output)
		}
	}
}
