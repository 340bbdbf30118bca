package cluster_test

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/test/knownissue"
)

// "cluster rotate --authority switch" finds an expired authority, replaces it, and ends before RotateCredentials.
func TestKnownIssueInterruptedSwitchOfAnExpiredAuthorityIsRepeatable(t *testing.T) {
	directory := t.TempDir()
	started := clustertest.StartInDirectory(t, directory, minimalProfile...)
	requireNoError(t, started.RotateCredentials(t.Context(), cluster.AuthorityAdd, false))
	setAuthorityExpiry(t, directory, time.Now().Add(-time.Minute))
	requireNoError(t, dropResult(cluster.ReplaceExpiredAuthority(started.ClusterFile)))

	repetitionErr := started.RotateCredentials(t.Context(), cluster.AuthoritySwitch, false)
	requireNoError(t, started.RotateCredentials(t.Context(), cluster.AuthorityKeep, false))
	clustertest.WaitUntil(t, func() error { return started.CheckCredentialsLoaded(t.Context()) })
	knownissue.ExpectFailure(t, "the previous step is not complete", repetitionErr)
}
