package auth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/internal/base/require"
)

func TestTokenLastsItsWholeLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer, verifier := createTokenPair(t)
		time.Sleep(999 * time.Millisecond)
		token, _, err := issuer.IssueToken(ScopeOperator, "olga", time.Second)
		require.NoError(t, err)
		time.Sleep(999 * time.Millisecond)
		_, err = verifier.VerifyToken(token)
		require.NoError(t, err)
	})
}
