package cluster_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/auth"
)

func TestInterruptedAuthorityStepIsRepeatable(t *testing.T) {
	t.Parallel()
	testCases := []struct {
		completedSteps  []cluster.AuthorityStep
		step            cluster.AuthorityStep
		updateAuthority func(*auth.Authority) error
	}{
		{[]cluster.AuthorityStep{cluster.AuthorityAdd}, cluster.AuthoritySwitch, (*auth.Authority).SwitchToSuccessor},
		{
			[]cluster.AuthorityStep{cluster.AuthorityAdd, cluster.AuthoritySwitch},
			cluster.AuthorityRemove, (*auth.Authority).RemovePredecessors,
		},
	}
	for _, testCase := range testCases {
		t.Run(string(testCase.step), func(t *testing.T) {
			directory := t.TempDir()
			started := clustertest.StartInDirectory(t, directory, minimalProfile...)
			checkLoaded := func() error { return started.CheckCredentialsLoaded(t.Context()) }
			for _, step := range testCase.completedSteps {
				requireNoError(t, started.RotateCredentials(t.Context(), step, false))
				clustertest.WaitUntil(t, checkLoaded)
			}
			// The step ends before it has written any node's files.
			authority, err := auth.LoadAuthority(filepath.Dir(started.GetCAFile()))
			requireNoError(t, err)
			requireNoError(t, testCase.updateAuthority(authority))
			// A stopped node fails CheckCredentialsLoaded, like one whose files have not been distributed.
			_, restartNode := started.InjectFault(fault.Fault{Action: fault.ActionKill, Target: "gateway"})

			requireNoError(t, started.RotateCredentials(t.Context(), testCase.step, false))
			for _, node := range started.Config.Nodes {
				requireNoError(t, authority.CheckIssued(filepath.Join(directory, "nodes", node.ID.String(), "credentials")))
			}
			restartNode()
			clustertest.WaitUntil(t, checkLoaded)
		})
	}
}

func TestAdditionGeneratesAuthorityAfterInterruptedExpiryReplacement(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	started := clustertest.StartInDirectory(t, directory, minimalProfile...)
	setAuthorityExpiry(t, directory, time.Now().Add(-time.Minute))
	credentialsDirectory := filepath.Dir(started.GetCAFile())
	authority, err := auth.LoadAuthority(credentialsDirectory)
	requireNoError(t, err)
	requireNoError(t, authority.AddSuccessor())
	// The replacement ends after it has written ca.key, before it deletes ca-next.key.
	successorPath := filepath.Join(credentialsDirectory, "ca-next.key")
	signerKey, err := os.ReadFile(successorPath)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(credentialsDirectory, "ca.key"), signerKey, 0o600))

	for _, step := range []cluster.AuthorityStep{cluster.AuthorityKeep, cluster.AuthorityAdd} {
		requireNoError(t, started.RotateCredentials(t.Context(), step, false))
	}
	successorKey, err := os.ReadFile(successorPath)
	requireNoError(t, err)
	if bytes.Equal(successorKey, signerKey) {
		t.Error("ca-next.key equals ca.key, expected a new authority")
	}
}

func TestRotationRefusesMismatchedTokenKeys(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, minimalProfile...)
	// The replacement ends after it has written token.key, before it writes token.pub.
	keyDirectory := t.TempDir()
	requireNoError(t, auth.CreateTokenKeys(keyDirectory))
	requireNoError(t, os.Rename(filepath.Join(keyDirectory, "token.key"),
		filepath.Join(filepath.Dir(started.GetCAFile()), "token.key")))

	requireErrorContaining(t, started.RotateCredentials(t.Context(), cluster.AuthorityKeep, false), "rotate --token-key")
	requireNoError(t, started.RotateCredentials(t.Context(), cluster.AuthorityKeep, true))
	requireNoError(t, started.RotateCredentials(t.Context(), cluster.AuthorityKeep, false))
}

// "cluster rotate --authority switch" finds an expired authority, replaces it, and ends before RotateCredentials.
func TestInterruptedSwitchOfAnExpiredAuthorityIsRepeatable(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	started := clustertest.StartInDirectory(t, directory, minimalProfile...)
	requireNoError(t, started.RotateCredentials(t.Context(), cluster.AuthorityAdd, false))
	setAuthorityExpiry(t, directory, time.Now().Add(-time.Minute))
	expectReplacement := func(expected bool) {
		t.Helper()
		if isReplaced, err := cluster.ReplaceExpiredAuthority(started.ClusterFile); err != nil || isReplaced != expected {
			t.Errorf("ReplaceExpiredAuthority = %t, %v; expected %t", isReplaced, err, expected)
		}
	}
	expectReplacement(true)

	expectReplacement(true)
	requireNoError(t, started.RotateCredentials(t.Context(), cluster.AuthoritySwitch, false))
	clustertest.WaitUntil(t, func() error { return started.CheckCredentialsLoaded(t.Context()) })
	expectReplacement(false)
}
