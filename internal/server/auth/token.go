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
	// Permissions is 0 unless the token has a limit.
	Permissions Permissions `json:"permissions,omitempty"`
	// Subject is the participant's ID or the operator's name.
	Subject   string    `json:"subject"`
	ExpiresAt time.Time `json:"expires_at"`
	// IssuedAtMS is the time of the first issue, which a renewal keeps. It is 0 in a token of release 0.1.0.
	IssuedAtMS int64 `json:"-"`
	// A renewal is valid for LifetimeMS, but not beyond RenewableUntilMS.
	LifetimeMS       int64 `json:"-"`
	RenewableUntilMS int64 `json:"renewable_until_ms,omitempty"`
	// Issuer names the admin in a token whose issue no gateway has recorded. The cluster does so at its first use.
	Issuer string `json:"-"`
	// AncestorIDs names the token that issued this one through a gateway, after that token's own ancestors.
	// A revocation of any of them covers this token.
	AncestorIDs []string `json:"-"`
	// Epoch is that of a participant at the token's issue. Each revocation of all its tokens begins a higher epoch.
	Epoch uint64 `json:"epoch,omitempty"`
}

// GetLastExpiry returns the time after which no renewal of the token is valid.
func (c *Claims) GetLastExpiry() time.Time {
	return time.UnixMilli(max(c.ExpiresAt.UnixMilli(), c.RenewableUntilMS))
}

type jwtClaims struct {
	jwt.RegisteredClaims
	Scope            string   `json:"scope"`
	IssuedAtMS       int64    `json:"issued_ms"`
	LifetimeMS       int64    `json:"lifetime_ms"`
	RenewableUntilMS int64    `json:"renewable_until_ms"`
	AncestorIDs      []string `json:"ancestors,omitempty"`
	Epoch            uint64   `json:"epoch,omitempty"`
}

// Validate is called by the JWT parser after its own checks.
func (c jwtClaims) Validate() error {
	if _, _, err := parseScopeClaim(c.Scope); err != nil {
		return err
	}
	if c.Subject == "" || c.ID == "" {
		return errors.New("the subject and the token ID must not be empty")
	}
	return nil
}

// convertToClaims requires valid claims.
func (c jwtClaims) convertToClaims() Claims {
	scope, permissions, _ := parseScopeClaim(c.Scope)
	return Claims{
		TokenID: c.ID, Scope: scope, Permissions: permissions, Subject: c.Subject, ExpiresAt: c.ExpiresAt.UTC(), Issuer: c.Issuer,
		IssuedAtMS: c.IssuedAtMS, LifetimeMS: c.LifetimeMS, RenewableUntilMS: c.RenewableUntilMS,
		AncestorIDs: c.AncestorIDs, Epoch: c.Epoch,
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

// TokenTerms describes a new token. The fields that Claims also has are copied to it.
type TokenTerms struct {
	Scope       Scope
	Permissions Permissions
	Subject     string
	Lifetime    time.Duration
	// RenewalPeriod is how long from now renewals can keep the token valid.
	RenewalPeriod time.Duration
	Issuer        string
	AncestorIDs   []string
	Epoch         uint64
	// MinIssuedAtMS can postpone the time of issue, but not the expiry.
	MinIssuedAtMS int64
	// NotAfter, unless it is zero, limits the expiry and the renewals.
	NotAfter time.Time
}

// IssueToken is SignToken with the default renewal period, in epoch 0.
func (i *TokenIssuer) IssueToken(scope Scope, subject string, lifetime time.Duration) (string, Claims, error) {
	return i.SignToken(TokenTerms{
		Scope: scope, Subject: subject, Lifetime: lifetime, RenewalPeriod: GetDefaultRenewalPeriod(scope),
	})
}

// SignToken returns a new token with terms, and its content.
func (i *TokenIssuer) SignToken(terms TokenTerms) (string, Claims, error) {
	if terms.Lifetime < time.Second || terms.Lifetime > MaxTokenLifetime {
		return "", Claims{}, fmt.Errorf("lifetime=%s: expected 1s to %s", terms.Lifetime, MaxTokenLifetime)
	}
	if terms.RenewalPeriod < 0 || terms.RenewalPeriod > MaxTokenLifetime {
		return "", Claims{}, fmt.Errorf("renewal period=%s: expected 0s to %s", terms.RenewalPeriod, MaxTokenLifetime)
	}
	now := time.Now()
	claims := Claims{
		TokenID: newTokenID(), Scope: terms.Scope, Subject: terms.Subject, ExpiresAt: now.Add(terms.Lifetime),
		IssuedAtMS: max(now.UnixMilli(), terms.MinIssuedAtMS), LifetimeMS: terms.Lifetime.Milliseconds(),
		Issuer: terms.Issuer, AncestorIDs: terms.AncestorIDs, Epoch: terms.Epoch, Permissions: terms.Permissions,
	}
	if terms.RenewalPeriod > terms.Lifetime {
		claims.RenewableUntilMS = roundUpExpiry(now.Add(terms.RenewalPeriod)).UnixMilli()
	}
	if limitMS := terms.NotAfter.UnixMilli(); !terms.NotAfter.IsZero() {
		claims.ExpiresAt = time.UnixMilli(min(claims.ExpiresAt.UnixMilli(), limitMS))
		claims.RenewableUntilMS = min(claims.RenewableUntilMS, limitMS)
	}
	return i.signClaims(claims)
}

// IssueRenewableToken is IssueToken for a token that renewals can keep valid for renewalPeriod from now.
func (i *TokenIssuer) IssueRenewableToken(
	scope Scope, subject string, lifetime, renewalPeriod time.Duration,
) (string, Claims, error) {
	return i.SignToken(TokenTerms{Scope: scope, Subject: subject, Lifetime: lifetime, RenewalPeriod: renewalPeriod})
}

// RenewToken signs claims again, with the latest expiry that they allow now. The
// ID, the epoch and the time of issue stay, so a revocation covers every renewal.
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
		Scope: formatScopeClaim(content.Scope, content.Permissions), IssuedAtMS: content.IssuedAtMS,
		LifetimeMS: content.LifetimeMS, RenewableUntilMS: content.RenewableUntilMS, AncestorIDs: content.AncestorIDs,
		Epoch: content.Epoch,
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
	// previousKey is nil unless this key has replaced another one, at loadedAt.
	previousKey ed25519.PublicKey
	loadedAt    time.Time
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
		next.previousKey, next.loadedAt = previous.publicKey, time.Now()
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

// GetKeyReplacementTime reports whether token is signed with the key that the current one has replaced, and when that was.
func (v *TokenVerifier) GetKeyReplacementTime(token string) (replacedAt time.Time, isReplaced bool) {
	key := v.key.Load()
	if key.previousKey == nil {
		return time.Time{}, false
	}
	_, err := newTokenParser(jwt.WithoutClaimsValidation()).Parse(token, func(*jwt.Token) (any, error) { return key.previousKey, nil })
	return key.loadedAt, err == nil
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
