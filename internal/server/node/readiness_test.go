package node

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/auth"
)

func TestNodeIsNotReadyAfterItsCertificateExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := auth.CreateAuthority(t.TempDir())
		require.NoError(t, err)
		directory := t.TempDir()
		require.NoError(t, authority.IssueCredentials(directory, auth.Identity{NodeID: auth.AdminID}, nil))
		environment := &Environment{ctx: t.Context(), settings: &settingsTracker{}}
		environment.Credentials, err = auth.LoadCredentials(directory)
		require.NoError(t, err)
		environment.SetReadinessCheck(func() error { return nil })
		environment.isStarted.Store(true)

		time.Sleep(time.Until(environment.Credentials.GetExpiry()))
		require.NoError(t, environment.getReadiness())
		time.Sleep(time.Second)
		if err := environment.getReadiness(); err == nil || !strings.Contains(err.Error(), "certificate expired") {
			t.Errorf("getReadiness = %v, expected an expired certificate", err)
		}
	})
}
