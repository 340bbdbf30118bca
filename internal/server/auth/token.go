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
	"math"
	"os"
	"path/filepath"
	"slices"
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
	// ScopeAuditor reads what ScopeOperator does, and changes nothing.
	ScopeAuditor Scope = "auditor"
)

// MaxTokenLifetime bounds how long the ledgers must remember a revocation.
const MaxTokenLifetime = 366 * 24 * time.Hour

// MaxAncestorCount keeps a token within the gateway's limit on headers.
const MaxAncestorCount = 128

// Claims is the content of a token.
type Claims struct {
	// TokenID names the token in a revocation.
	TokenID string `json:"token_id"`
	Scope   Scope  `json:"scope"`
	// Subject is the participant's ID or the operator's name.
	Subject   string    `json:"subject"`
	ExpiresAt time.Time `json:"expires_at"`
	// IssuedAtMS is the time of the first issue, which a renewal keeps. It is 0 in a token of release 0.1.0.
	IssuedAtMS int64 `json:"-"`
	// A renewal is valid for LifetimeMS, but not beyond RenewableUntilMS.
	LifetimeMS       int64 `json:"-"`
	RenewableUntilMS int64 `json:"renewable_until_ms,omitempty"`
	// Issuer is set by IssueAdminToken.
	Issuer string `json:"-"`
	// AncestorIDs names the token that issued this one through a gateway, after that token's own ancestors.
	// A revocation of any of them covers this token.
	AncestorIDs []string `json:"-"`
}

type jwtClaims struct {
	jwt.RegisteredClaims
	Scope            Scope    `json:"scope"`
	IssuedAtMS       int64    `json:"issued_ms"`
	LifetimeMS       int64    `json:"lifetime_ms"`
	RenewableUntilMS int64    `json:"renewable_until_ms"`
	AncestorIDs      []string `json:"ancestors,omitempty"`
}

// Validate is called by the JWT parser after its own checks.
func (c jwtClaims) Validate() error {
	if c.Scope != ScopeParticipant && c.Scope != ScopeOperator && c.Scope != ScopeAuditor {
		return fmt.Errorf("scope=%q: expected %s, %s or %s", c.Scope, ScopeParticipant, ScopeOperator, ScopeAuditor)
	}
	if c.Subject == "" || c.ID == "" {
		return errors.New("the subject and the token ID must not be empty")
	}
	return nil
}

func (c jwtClaims) convertToClaims() Claims {
	return Claims{
		TokenID: c.ID, Scope: c.Scope, Subject: c.Subject, ExpiresAt: c.ExpiresAt.UTC(), Issuer: c.Issuer,
		IssuedAtMS: c.IssuedAtMS, LifetimeMS: c.LifetimeMS, RenewableUntilMS: c.RenewableUntilMS,
		AncestorIDs: c.AncestorIDs,
	}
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

// GetDefaultRenewalPeriod returns how long the holder of a new token of scope can keep it valid.
func GetDefaultRenewalPeriod(scope Scope) time.Duration {
	if scope == ScopeParticipant {
		return MaxTokenLifetime
	}
	return 0
}

// IssueToken returns a signed token that expires after lifetime, and its content.
func (i *TokenIssuer) IssueToken(scope Scope, subject string, lifetime time.Duration) (string, Claims, error) {
	return i.IssueRenewableToken(scope, subject, lifetime, GetDefaultRenewalPeriod(scope))
}

// IssueRenewableToken is IssueToken for a token that renewals can keep valid for renewalPeriod from now.
func (i *TokenIssuer) IssueRenewableToken(
	scope Scope, subject string, lifetime, renewalPeriod time.Duration,
) (string, Claims, error) {
	if lifetime < time.Second || lifetime > MaxTokenLifetime {
		return "", Claims{}, fmt.Errorf("lifetime=%s: expected 1s to %s", lifetime, MaxTokenLifetime)
	}
	if renewalPeriod < 0 || renewalPeriod > MaxTokenLifetime {
		return "", Claims{}, fmt.Errorf("renewal period=%s: expected 0s to %s", renewalPeriod, MaxTokenLifetime)
	}
	now := time.Now()
	claims := Claims{
		TokenID: newTokenID(), Scope: scope, Subject: subject, ExpiresAt: now.Add(lifetime),
		IssuedAtMS: now.UnixMilli(), LifetimeMS: lifetime.Milliseconds(),
	}
	if renewalPeriod > lifetime {
		claims.RenewableUntilMS = roundUpExpiry(now.Add(renewalPeriod)).UnixMilli()
	}
	return i.signClaims(claims)
}

// IssueAdminToken is IssueRenewableToken for a token that names the admin as its issuer, because no gateway records
// that issue. The cluster does so at the token's first use.
func (i *TokenIssuer) IssueAdminToken(
	scope Scope, subject string, lifetime, renewalPeriod time.Duration,
) (string, Claims, error) {
	_, claims, err := i.IssueRenewableToken(scope, subject, lifetime, renewalPeriod)
	if err != nil {
		return "", Claims{}, err
	}
	claims.Issuer = AdminID.String()
	return i.signClaims(claims)
}

// IssueDerivedToken is IssueRenewableToken at the request of the token with the claims parent. Its time of
// issue is at least minIssuedAtMS, which does not move its expiry.
func (i *TokenIssuer) IssueDerivedToken(
	parent Claims, scope Scope, subject string, lifetime, renewalPeriod time.Duration, minIssuedAtMS int64,
) (string, Claims, error) {
	_, claims, err := i.IssueRenewableToken(scope, subject, lifetime, renewalPeriod)
	if err != nil {
		return "", Claims{}, err
	}
	claims.AncestorIDs = append(slices.Clip(parent.AncestorIDs), parent.TokenID)
	claims.IssuedAtMS = max(claims.IssuedAtMS, minIssuedAtMS)
	return i.signClaims(claims)
}

// RenewToken signs claims again, with the latest expiry that they allow now. The
// ID and the time of issue stay, so a revocation covers every renewal.
func (i *TokenIssuer) RenewToken(claims Claims) (string, Claims, error) {
	expiresAtMS := min(time.Now().UnixMilli()+claims.LifetimeMS, claims.RenewableUntilMS)
	claims.ExpiresAt = time.UnixMilli(max(expiresAtMS, claims.ExpiresAt.UnixMilli()))
	return i.signClaims(claims)
}

// roundUpExpiry keeps a JWT, which truncates its times to seconds, from expiring early.
func roundUpExpiry(expiry time.Time) time.Time {
	return expiry.Add(jwt.TimePrecision - 1).Truncate(jwt.TimePrecision)
}

func (i *TokenIssuer) signClaims(content Claims) (string, Claims, error) {
	claims := jwtClaims{
		RegisteredClaims: jwt.RegisteredClaims{
			ID: content.TokenID, Subject: content.Subject, Issuer: content.Issuer,
			ExpiresAt: jwt.NewNumericDate(roundUpExpiry(content.ExpiresAt)),
		},
		Scope: content.Scope, IssuedAtMS: content.IssuedAtMS,
		LifetimeMS: content.LifetimeMS, RenewableUntilMS: content.RenewableUntilMS, AncestorIDs: content.AncestorIDs,
	}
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
	verifier := &TokenVerifier{directory: directory, parser: newTokenParser()}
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
	return v.parseToken(v.parser, token)
}

// IsSignedWithKey reports whether token is signed with the current key, and that is the key of keyContext.
func (v *TokenVerifier) IsSignedWithKey(keyContext context.Context, token string) bool {
	_, err := v.VerifySignature(token)
	return err == nil && v.GetKeyContext() == keyContext
}

// VerifySignature is VerifyToken that also accepts an expired token, whose renewals may still be valid.
func (v *TokenVerifier) VerifySignature(token string) (Claims, error) {
	return v.parseToken(newTokenParser(jwt.WithLeeway(math.MaxInt64)), token)
}

func newTokenParser(options ...jwt.ParserOption) *jwt.Parser {
	methods := jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()})
	return jwt.NewParser(append(options, methods, jwt.WithExpirationRequired())...)
}

func (v *TokenVerifier) parseToken(parser *jwt.Parser, token string) (Claims, error) {
	var claims jwtClaims
	getKey := func(*jwt.Token) (any, error) { return v.key.Load().publicKey, nil }
	if _, err := parser.ParseWithClaims(token, &claims, getKey); err != nil {
		return Claims{}, err
	}
	return claims.convertToClaims(), nil
}

func loadKey[Key any](path string, parse func([]byte) (Key, error)) (key Key, err error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return key, err
	}
	key, err = parse(content)
	if err != nil {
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
