package cli

import (
	"regexp"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/cervane/cervane/test/longtest"
)

// TestOperatorCommands runs scripts that each start their own cluster.
func TestOperatorCommands(t *testing.T) {
	longtest.SkipIfShort(t)
	testscript.Run(t, testscript.Params{
		Dir:                 "testdata/operator",
		RequireExplicitExec: true,
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"wait-for-output": runWaitForOutput,
			// capture sets a variable to the first group of a pattern in the last standard output.
			"capture": func(script *testscript.TestScript, _ bool, arguments []string) {
				match := regexp.MustCompile(arguments[1]).FindStringSubmatch(script.ReadFile("stdout"))
				if match == nil {
					script.Fatalf("standard output has no match of %q", arguments[1])
				}
				script.Setenv(arguments[0], match[1])
			},
		},
	})
}
