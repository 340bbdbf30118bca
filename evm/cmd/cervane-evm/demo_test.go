package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cervane/cervane/evm/ethereum/anviltest"
)

func TestDemoShowsADepositACycleAndAPayout(t *testing.T) {
	anvilPath, cervanePath := anviltest.GetExecutable(t), filepath.Join(t.TempDir(), "cervane")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-C", "../../..", "-o", cervanePath, "./cmd/cervane").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	var output strings.Builder
	root := newRootCommand()
	root.SetOut(&output)
	root.SetArgs([]string{"demo", "--anvil", anvilPath, "--cervane", cervanePath})
	err := root.ExecuteContext(t.Context())
	for _, expected := range []string{"now holds 75.00 USD", "Members' funds   25.00 USD", "The vault backs the ledger."} {
		if err != nil || !strings.Contains(output.String(), expected) {
			t.Fatalf("output=%s\nwith error=%v, expected %q", &output, err, expected)
		}
	}
	t.Log(&output)
}
