package gateway

import (
	"errors"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func createTokenKeys(t *testing.T) (*auth.TokenIssuer, *auth.TokenVerifier) {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, auth.CreateTokenKeys(directory))
	issuer, issuerError := auth.LoadTokenIssuer(directory)
	verifier, verifierError := auth.LoadTokenVerifier(directory)
	require.NoError(t, errors.Join(issuerError, verifierError))
	return issuer, verifier
}

func TestTokenOfReplacedKeyGetsNoNewToken(t *testing.T) {
	oldIssuer, oldVerifier := createTokenKeys(t)
	newIssuer, newVerifier := createTokenKeys(t)
	_, claims, err := oldIssuer.IssueToken(auth.ScopeOperator, "olga", time.Hour)
	require.NoError(t, err)
	ctx := access.WithCaller(t.Context(), &access.Caller{Claims: claims, KeyContext: oldVerifier.GetKeyContext()})
	for name, verifier := range map[string]*auth.TokenVerifier{"during": oldVerifier, "after": newVerifier} {
		g := &Gateway{tokens: newTokenRegistry(verifier)}
		g.config = Config{TokenIssuer: newIssuer, TokenVerifier: verifier}
		g.tokens.finishRefresh()
		if _, err := g.RenewToken(ctx, &pb.RenewTokenRequest{}); err == nil {
			t.Fatalf("RenewToken succeeded %s the reload of the keys", name)
		}
		request := &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_OPERATOR, Subject: "otto"}
		if _, err := g.IssueToken(ctx, request); err == nil {
			t.Fatalf("IssueToken succeeded %s the reload of the keys", name)
		}
	}
}
