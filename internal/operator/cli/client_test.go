package cli

import (
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){
		"cervane": func() { os.Exit(Run(Extension{}, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)) },
	})
}

// runClientScripts runs the scripts of one directory in parallel against one
// cluster, so each script has participants and IDs of its own.
func runClientScripts(t *testing.T, directory string, overrides ...string) {
	cluster := clustertest.Start(t, overrides...)
	testscript.Run(t, testscript.Params{
		Dir:                 directory,
		RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			env.Setenv("CERVANE_CLUSTER", cluster.ClusterFile)
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"wait-for-output": runWaitForOutput,
			"use-participant-token": func(script *testscript.TestScript, _ bool, arguments []string) {
				script.Setenv("CERVANE_TOKEN", cluster.IssueParticipantToken(arguments[0]))
			},
		},
	})
}

// runWaitForOutput takes a pattern and a command, and repeats the command until its standard output matches.
func runWaitForOutput(script *testscript.TestScript, _ bool, arguments []string) {
	pattern, command := regexp.MustCompile(arguments[0]), arguments[1:]
	deadline := time.Now().Add(clustertest.WaitTimeout)
	for script.Exec(command[0], command[1:]...) != nil || !pattern.MatchString(script.ReadFile("stdout")) {
		if time.Now().After(deadline) {
			script.Fatalf("no output matched %q within %s", pattern, clustertest.WaitTimeout)
		}
	}
}

// Without a finder, a ring of debts stays open until a script submits it.
func TestClientCommandsWithoutFinder(t *testing.T) {
	runClientScripts(t, "testdata/client", "finder_count=0", "ledger_count=4", "ledger.4.currency=JPY",
		"ledger.4.decimals=0")
}

func TestClientCommandsWithFinder(t *testing.T) {
	runClientScripts(t, "testdata/client_with_finder")
}
