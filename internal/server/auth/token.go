package auth

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/cervane/cervane/internal/base/atomicfile"
)

// Scope is what the holder of a token may do.
type Scope string

const (
	// ScopeParticipant covers the accounts, debts and legs of the token's subject.
	ScopeParticipant Scope = "participant"
	// ScopeOperator covers every participant and the cluster itself.
	ScopeOperator Scope = "operator"
)

// MaxTokenLifetime bounds how long the ledgers must remember a revocation.
const MaxTokenLifetime = 366 * 24 * time.Hour

// tokenIDPattern matches the results of rand.Text, which a later Go version may lengthen.
var tokenIDPattern = regexp.MustCompile(`^[A-Z2-7]{26,128}$`)

// ValidateTokenID refuses what cannot be a token's ID. Issued IDs are not
// recorded, so the revocation of a mistyped one would otherwise seem to succeed.
func ValidateTokenID(tokenID string) error {
	if !tokenIDPattern.MatchString(tokenID) {
		return fmt.Errorf("token_id=%.128q, expected 26 characters from A-Z and 2-7", tokenID)
	}
	return nil
}

// Claims is the content of a token.
type Claims struct {
	// TokenID names the token in a revocation.
	TokenID string `json:"token_id"`
	Scope   Scope  `json:"scope"`
	// Subject is the participant's ID or the operator's name.
	Subject   string    `json:"subject"`
	ExpiresAt time.Time `json:"expires_at"`
}

type jwtClaims struct {
	jwt.RegisteredClaims
	Scope Scope `json:"scope"`
}

// Validate is called by the JWT parser after its own checks.
func (c jwtClaims) Validate() error {
	if c.Scope != ScopeParticipant && c.Scope != ScopeOperator {
		return fmt.Errorf("scope=%q: expected %s or %s", c.Scope, ScopeParticipant, ScopeOperator)
	}
	if c.Subject == "" || c.ID == "" {
		return errors.New("the subject and the token ID must not be empty")
	}
	return nil
}

func (c jwtClaims) convertToClaims() Claims {
	return Claims{TokenID: c.ID, Scope: c.Scope, Subject: c.Subject, ExpiresAt: c.ExpiresAt.UTC()}
}

// TokenIssuer signs tokens. It is safe for concurrent use.
type TokenIssuer struct {
	directory string
	key       atomic.Pointer[crypto.PrivateKey]
}

// LoadTokenIssuer reads the signing key from a credentials directory.
func LoadTokenIssuer(directory string) (*TokenIssuer, error) {
	issuer := &TokenIssuer{directory: directory}
	return issuer, issuer.reloadKey()
}

func (i *TokenIssuer) reloadKey() error {
	key, err := loadKey(filepath.Join(i.directory, tokenPrivateKeyFileName), jwt.ParseEdPrivateKeyFromPEM)
	if err == nil {
		i.key.Store(&key)
	}
	return err
}

// IssueToken returns a signed token that expires after lifetime, and its content.
func (i *TokenIssuer) IssueToken(scope Scope, subject string, lifetime time.Duration) (string, Claims, error) {
	if lifetime < time.Second || lifetime > MaxTokenLifetime {
		return "", Claims{}, fmt.Errorf("lifetime=%s: expected 1s to %s", lifetime, MaxTokenLifetime)
	}
	claims := jwtClaims{Scope: scope, RegisteredClaims: jwt.RegisteredClaims{
		ID:        rand.Text(),
		Subject:   subject,
		ExpiresAt: jwt.NewNumericDate(time.Now().Add(lifetime)),
	}}
	if err := claims.Validate(); err != nil {
		return "", Claims{}, err
	}
	token, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(*i.key.Load())
	return token, claims.convertToClaims(), err
}

// TokenVerifier checks tokens. It is safe for concurrent use.
type TokenVerifier struct {
	directory string
	key       atomic.Pointer[verificationKey]
	parser    *jwt.Parser
}

// verificationKey is a public key with a context that ends when the key is replaced.
type verificationKey struct {
	publicKey ed25519.PublicKey
	ctx       context.Context
	retire    context.CancelFunc
}

// LoadTokenVerifier reads the public key from a credentials directory.
func LoadTokenVerifier(directory string) (*TokenVerifier, error) {
	parser := jwt.NewParser(jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}), jwt.WithExpirationRequired())
	verifier := &TokenVerifier{directory: directory, parser: parser}
	return verifier, verifier.reloadKey()
}

func (v *TokenVerifier) reloadKey() error {
	loaded, err := loadKey(filepath.Join(v.directory, tokenPublicKeyFileName), jwt.ParseEdPublicKeyFromPEM)
	if err != nil {
		return err
	}
	next, previous := &verificationKey{publicKey: loaded.(ed25519.PublicKey)}, v.key.Load()
	if previous != nil {
		if previous.publicKey.Equal(next.publicKey) {
			return nil
		}
		defer previous.retire()
	}
	next.ctx, next.retire = context.WithCancel(context.Background())
	v.key.Store(next)
	return nil
}

// GetKeyContext returns a context that ends when the current key is replaced. A
// later result of VerifyToken holds at least until then.
func (v *TokenVerifier) GetKeyContext() context.Context { return v.key.Load().ctx }

// VerifyToken checks the signature and the expiry, but not revocation. It costs
// about 60 µs, so a server caches the result until Claims.ExpiresAt.
func (v *TokenVerifier) VerifyToken(token string) (Claims, error) {
	var claims jwtClaims
	getKey := func(*jwt.Token) (any, error) { return v.key.Load().publicKey, nil }
	if _, err := v.parser.ParseWithClaims(token, &claims, getKey); err != nil {
		return Claims{}, err
	}
	return claims.convertToClaims(), nil
}

func loadKey[Key any](path string, parse func([]byte) (Key, error)) (key Key, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return key, err
	}
	if key, err = parse(content); err != nil {
		return key, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

// CreateTokenKeys generates the token key pair in directory. A gateway that
// loads it refuses every earlier token.
func CreateTokenKeys(directory string) error {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return fmt.Errorf("generate token key: %w", err)
	}
	privatePEM, err := encodePrivateKey(privateKey)
	if err != nil {
		return err
	}
	publicDER, err := x509.MarshalPKIXPublicKey(publicKey)
	if err != nil {
		return fmt.Errorf("encode token key: %w", err)
	}
	return errors.Join(
		atomicfile.Write(filepath.Join(directory, tokenPrivateKeyFileName), privatePEM),
		atomicfile.Write(filepath.Join(directory, tokenPublicKeyFileName),
			pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: publicDER})),
	)
}
