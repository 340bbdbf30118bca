package cluster_test

import (
	"context"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
)

func TestAuthorityRemovalWaitsForInterruptedSwitch(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, minimalProfile...)
	waitForReload := func() {
		clustertest.WaitUntil(t, func() error { return started.CheckCredentialsLoaded(t.Context()) })
	}
	requireNoError(t, started.RotateCredentials(t.Context(), cluster.AuthorityAdd, false))
	waitForReload()
	// The switch ends after its first step, before it has written any node's certificate.
	authority, err := auth.LoadAuthority(filepath.Dir(started.GetCAFile()))
	requireNoError(t, err)
	requireNoError(t, authority.SwitchToSuccessor())
	err = started.RotateCredentials(t.Context(), cluster.AuthorityRemove, false)
	if err == nil || !strings.Contains(err.Error(), "is from an earlier authority") {
		t.Fatalf("the removal returned %v, expected an error for a node's certificate", err)
	}
	requireNoError(t, started.RotateCredentials(t.Context(), cluster.AuthorityKeep, false))
	waitForReload()
	requireNoError(t, started.RotateCredentials(t.Context(), cluster.AuthorityRemove, false))
}

func TestAuthoritySwitchWaitsForInterruptedAddition(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, minimalProfile...)
	// The addition ends before it has written any node's bundle.
	authority, err := auth.LoadAuthority(filepath.Dir(started.GetCAFile()))
	requireNoError(t, err)
	requireNoError(t, authority.AddSuccessor())
	requireErrorContaining(t, started.RotateCredentials(t.Context(), cluster.AuthoritySwitch, false),
		"lacks the new authority")
	requireNoError(t, started.RotateCredentials(t.Context(), cluster.AuthorityAdd, false))
	clustertest.WaitUntil(t, func() error { return started.CheckCredentialsLoaded(t.Context()) })
	requireNoError(t, started.RotateCredentials(t.Context(), cluster.AuthoritySwitch, false))
}

func TestRestartCompletesAdditionWithChangedSetting(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t, minimalProfile...)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	addition := newAddition(config.RoleCoordinator)
	addition.OnWritten = func([]config.Node) { cancel() }
	if _, err := started.AddNodes(ctx, addition); err == nil {
		t.Fatal("the addition is complete, expected it to be interrupted")
	}
	requireNoError(t, started.ChangeSettings(t.Context(), []string{"lock_timeout=5s"}))
	requireNoError(t, started.RestartNodes(t.Context(), clustertest.WaitTimeout, func(config.NodeID) {}))
}
