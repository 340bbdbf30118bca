package auth

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/cervane/cervane/internal/server/config"
)

func createTokenPair(t *testing.T) (*TokenIssuer, *TokenVerifier) {
	t.Helper()
	directory := t.TempDir()
	createErr := CreateTokenKeys(directory)
	issuer, issuerErr := LoadTokenIssuer(directory)
	verifier, verifierErr := LoadTokenVerifier(directory)
	if err := errors.Join(createErr, issuerErr, verifierErr); err != nil {
		t.Fatal(err)
	}
	return issuer, verifier
}

func TestTokenIsValidUntilItsExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer, verifier := createTokenPair(t)
		token, expected, err := issuer.IssueToken(ScopeParticipant, "alice", time.Hour)
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Hour - time.Second)
		if actual, err := verifier.VerifyToken(token); !reflect.DeepEqual(actual, expected) || err != nil {
			t.Errorf("VerifyToken before the expiry = %+v, %v; expected %+v", actual, err, expected)
		}
		time.Sleep(time.Second)
		if _, err := verifier.VerifyToken(token); !errors.Is(err, jwt.ErrTokenExpired) {
			t.Errorf("VerifyToken at the expiry = %v, expected %v", err, jwt.ErrTokenExpired)
		}
	})
}

func TestVerifyTokenRefusesInvalidTokens(t *testing.T) {
	issuer, verifier := createTokenPair(t)
	otherIssuer, _ := createTokenPair(t)
	participantToken, _, _ := issuer.IssueToken(ScopeParticipant, "alice", time.Hour)
	foreignToken, _, _ := otherIssuer.IssueToken(ScopeOperator, "alice", time.Hour)
	signature := participantToken[strings.LastIndex(participantToken, "."):]
	claims := jwt.MapClaims{"sub": "alice", "jti": "1", "scope": "operator"}
	endlessToken, _ := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(*issuer.key.Load())
	claims["exp"] = time.Now().Add(time.Hour).Unix()
	unsignedToken, _ := jwt.NewWithClaims(jwt.SigningMethodNone, claims).SignedString(jwt.UnsafeAllowNoneSignatureType)
	claims["scope"] = "root"
	unknownScopeToken, _ := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(*issuer.key.Load())

	for name, token := range map[string]string{
		"empty":          "",
		"other cluster":  foreignToken,
		"changed claims": foreignToken[:strings.LastIndex(foreignToken, ".")] + signature,
		"no expiry":      endlessToken,
		"no signature":   unsignedToken,
		"unknown scope":  unknownScopeToken,
	} {
		if actual, err := verifier.VerifyToken(token); err == nil {
			t.Errorf("VerifyToken(%s) = %+v, expected an error", name, actual)
		}
	}
}

func TestIssueTokenRefusesInvalidLifetime(t *testing.T) {
	issuer, _ := createTokenPair(t)
	for _, lifetime := range []time.Duration{0, -time.Hour, MaxTokenLifetime + time.Second} {
		if _, _, err := issuer.IssueToken(ScopeOperator, "alice", lifetime); err == nil {
			t.Errorf("IssueToken(lifetime=%s) succeeded, expected an error", lifetime)
		}
	}
}

func TestNodeGetsOnlyTheKeysOfItsRoleInPrivateFiles(t *testing.T) {
	authority, err := CreateAuthority(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for id, expectedNames := range map[config.NodeID][]string{
		{Role: config.RoleLedger, Group: 2, Member: 3}: {"ca.pem", "identity.pem"},
		{Role: config.RoleGateway, Member: 1}:          {"ca.pem", "identity.pem", "token.key", "token.pub"},
	} {
		directory, identity := filepath.Join(t.TempDir(), "credentials"), Identity{NodeID: id, Generation: 5}
		if err := authority.IssueCredentials(directory, identity, nil); err != nil {
			t.Fatal(err)
		}
		entries, _ := os.ReadDir(directory)
		var names []string
		for _, entry := range entries {
			names = append(names, entry.Name())
			if info, _ := entry.Info(); info.Mode().Perm() != 0o600 {
				t.Errorf("%s has mode %v, expected 0600", entry.Name(), info.Mode())
			}
		}
		if !slices.Equal(names, expectedNames) {
			t.Errorf("files of %s = %v, expected %v", id, names, expectedNames)
		}
		if credentials, err := LoadCredentials(directory); err != nil || credentials.GetIdentity() != identity {
			t.Errorf("LoadCredentials = %v, %v; expected the identity %+v", credentials, err, identity)
		}
	}
}

func TestReloadKeepsCredentialsWhenFilesAreInvalid(t *testing.T) {
	directory := t.TempDir()
	authority, createErr := CreateAuthority(directory)
	credentials, loadErr := LoadCredentials(directory)
	if err := errors.Join(createErr, loadErr); err != nil {
		t.Fatal(err)
	}
	expected := credentials.GetFingerprint()
	otherNode := Identity{NodeID: config.NodeID{Role: config.RoleFinder, Member: 1}}
	for name, damage := range map[string]func() error{
		"another node's certificate": func() error { return authority.IssueCredentials(directory, otherNode, nil) },
		"a truncated file": func() error {
			return os.Truncate(filepath.Join(directory, identityFileName), 100)
		},
	} {
		if err := damage(); err != nil {
			t.Fatal(err)
		}
		if err := credentials.Reload(); err == nil || credentials.GetFingerprint() != expected {
			t.Errorf("Reload with %s = %v, expected an error and unchanged credentials", name, err)
		}
	}
}
