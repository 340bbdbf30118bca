package compatibility_test

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// recordedToken is a bearer token that a release has issued.
type recordedToken struct {
	Text        string
	ExpiresAtMS int64
	IsRevoked   bool
}

// writeFixedTokenKeys gives a stopped cluster the key of the all-zero seed, so that
// recorded bearer and page tokens stay valid although an archive holds no key.
func writeFixedTokenKeys(t *testing.T, directory string) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for name, block := range map[string]*pem.Block{
		"token.key": {Type: "PRIVATE KEY", Bytes: requireValue(x509.MarshalPKCS8PrivateKey(key))(t)},
		"token.pub": {Type: "PUBLIC KEY", Bytes: requireValue(x509.MarshalPKIXPublicKey(key.Public()))(t)},
	} {
		path := filepath.Join(directory, "credentials", name)
		requireValue(0, os.WriteFile(path, pem.EncodeToMemory(block), 0o600))(t)
	}
	for _, path := range requireValue(filepath.Glob(filepath.Join(directory, "nodes/*/credentials")))(t) {
		requireValue(0, os.RemoveAll(path))(t)
	}
}

// requireTokenVerdicts requires that exactly the tokens that are neither revoked nor expired are accepted.
func (r *recording) requireTokenVerdicts(t *testing.T, operator *client.Client) {
	for _, token := range r.Tokens {
		expectedCode := pb.ErrorCode_ERROR_CODE_UNSPECIFIED
		if token.IsRevoked || token.ExpiresAtMS <= time.Now().UnixMilli() {
			expectedCode = pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED
		}
		_, err := operator.WithToken(token.Text).GetIdentity(t.Context(), &pb.GetIdentityRequest{})
		if code := client.GetError(err).GetCode(); code != expectedCode || (err == nil) != (code == 0) {
			t.Errorf("GetIdentity(revoked=%t) = %v, expected code=%s", token.IsRevoked, err, expectedCode)
		}
	}
}

// revokeMemberTokens ends the tokens of one member by a revocation, and of another by its removal. It returns a token of each
// from before that and from after it.
func revokeMemberTokens(t *testing.T, operator *client.Client, prefix string) (tokens []recordedToken) {
	revoked, removed := prefix+"revoked-member", prefix+"removed-member"
	issueTokens := func(isRevoked bool) {
		for _, name := range []string{revoked, removed} {
			request := &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_PARTICIPANT, Subject: name}
			issued := requireValue(operator.IssueToken(t.Context(), request))(t)
			tokens = append(tokens, recordedToken{Text: issued.Token, ExpiresAtMS: issued.Identity.ExpiresAtMs, IsRevoked: isRevoked})
		}
	}
	issueTokens(true)
	requireValue(operator.RevokeToken(t.Context(), &pb.RevokeTokenRequest{Participant: revoked}))(t)
	requireValue(operator.RemoveMember(t.Context(), &pb.RemoveMemberRequest{Participant: removed}))(t)
	issueTokens(false)
	return tokens
}
