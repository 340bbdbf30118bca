package auth

import (
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/config"
)

func TestOnlyAGatewaysSignatureIsValidAndItNeverExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, content := t.TempDir(), []byte("digests")
		authority, err := CreateAuthority(directory)
		require.NoError(t, err)
		signAs := func(id config.NodeID) (signature, certificate []byte) {
			nodeDirectory := t.TempDir()
			require.NoError(t, authority.IssueCredentials(nodeDirectory, Identity{NodeID: id}, nil))
			credentials, err := LoadCredentials(nodeDirectory)
			require.NoError(t, err)
			signature, certificate, err = credentials.SignContent(content)
			require.NoError(t, err)
			return signature, certificate
		}
		signature, certificate := signAs(config.NodeID{Role: config.RoleGateway, Member: 1})
		ledgerSignature, ledgerCertificate := signAs(config.NodeID{Role: config.RoleLedger, Group: 1, Member: 1})
		time.Sleep(authorityLifetime + time.Hour)
		verifier, err := LoadSignatureVerifier(filepath.Join(directory, CAFileName))
		require.NoError(t, err)
		require.NoError(t, verifier.VerifyContent(content, signature, certificate))
		for expected, err := range map[string]error{
			"verification failure": verifier.VerifyContent([]byte("other digests"), signature, certificate),
			"expected a gateway":   verifier.VerifyContent(content, ledgerSignature, ledgerCertificate),
			"is not PEM":           verifier.VerifyContent(content, signature, nil),
		} {
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("VerifyContent returned %v, expected an error with %q", err, expected)
			}
		}
	})
}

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
