package cluster_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
)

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
