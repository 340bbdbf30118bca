package auth

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/server/config"
)

// Credentials holds one identity's certificate and the authorities that it
// trusts. It is safe for concurrent use.
type Credentials struct {
	directory string
	current   atomic.Pointer[keyMaterial]

	// mutex serializes reloads, and guards reloadTokenKeys.
	mutex           sync.Mutex
	reloadTokenKeys func() error
}

type keyMaterial struct {
	identity    Identity
	keyPair     tls.Certificate
	authorities *x509.CertPool
	fingerprint string
	// authorityExpiry belongs to the authority that signed keyPair.
	authorityExpiry time.Time
}

// LoadCredentials opens a directory written by Authority.IssueCredentials.
func LoadCredentials(directory string) (*Credentials, error) {
	credentials := &Credentials{directory: directory}
	if err := credentials.Reload(); err != nil {
		return nil, err
	}
	return credentials, nil
}

// LoadTokenKeys reads the token keys beside the certificate. They follow Reload.
func (c *Credentials) LoadTokenKeys() (*TokenIssuer, *TokenVerifier, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	issuer, issuerErr := LoadTokenIssuer(c.directory)
	verifier, verifierErr := LoadTokenVerifier(c.directory)
	if err := errors.Join(issuerErr, verifierErr); err != nil {
		return nil, nil, err
	}
	c.reloadTokenKeys = func() error { return errors.Join(issuer.reloadKey(), verifier.reloadKey()) }
	return issuer, verifier, nil
}

// Reload reads the files again; later handshakes use their content. If they are
// invalid, or belong to another node, the previous content stays in use.
func (c *Credentials) Reload() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	bundle, err := os.ReadFile(filepath.Join(c.directory, CAFileName))
	if err != nil {
		return err
	}
	// An invalid bundle gives an empty pool, which fails the verification below.
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(bundle)
	path := filepath.Join(c.directory, identityFileName)
	keyPair, err := loadKeyPair(path)
	if err != nil {
		return err
	}
	chains, err := keyPair.Leaf.Verify(x509.VerifyOptions{Roots: authorities})
	if err != nil {
		return fmt.Errorf("verify %s against %s: %w", path, CAFileName, err)
	}
	identity, err := parseIdentity(keyPair.Leaf)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if previous := c.current.Load(); previous != nil && previous.identity.NodeID != identity.NodeID {
		return fmt.Errorf("%s belongs to %s, expected %s", path, identity, previous.identity)
	}
	fingerprint := fmt.Sprintf("%x", sha256.Sum256(append(bundle, keyPair.Leaf.Raw...)))
	// A rotation writes the token keys before the certificate, so a new
	// fingerprint implies that they are in use.
	if c.reloadTokenKeys != nil {
		if err := c.reloadTokenKeys(); err != nil {
			return err
		}
	}
	c.current.Store(&keyMaterial{
		identity: identity, keyPair: keyPair, authorities: authorities, fingerprint: fingerprint,
		authorityExpiry: chains[0][len(chains[0])-1].NotAfter,
	})
	return nil
}

// GetIdentity returns the identity in the certificate.
func (c *Credentials) GetIdentity() Identity { return c.current.Load().identity }

// GetExpiry returns when the certificate or its authority expires, whichever is first.
func (c *Credentials) GetExpiry() time.Time {
	material := c.current.Load()
	if material.authorityExpiry.Before(material.keyPair.Leaf.NotAfter) {
		return material.authorityExpiry
	}
	return material.keyPair.Leaf.NotAfter
}

// GetAuthorityExpiry returns when the authority that signed the certificate expires.
func (c *Credentials) GetAuthorityExpiry() time.Time { return c.current.Load().authorityExpiry }

// GetFingerprint changes with the certificate and with the trusted authorities.
func (c *Credentials) GetFingerprint() string { return c.current.Load().fingerprint }

// IsTrusted reports whether an authority that is trusted now signed a peer's
// certificate. The handshake has checked its validity period.
func (c *Credentials) IsTrusted(certificate *x509.Certificate) bool {
	return verifyAtIssue(certificate, c.current.Load().authorities) == nil
}

// NewServerConfig returns the configuration for one handshake with another
// node, which must present a certificate of this cluster.
func (c *Credentials) NewServerConfig() *tls.Config {
	material := c.current.Load()
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{material.keyPair},
		ClientCAs:    material.authorities,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		// A resumed session would outlive the rotation of a certificate.
		SessionTicketsDisabled: true,
	}
}

// NewClientConfig returns the configuration for one handshake with server,
// which must present the certificate of exactly that node.
func (c *Credentials) NewClientConfig(server config.NodeID) *tls.Config {
	material := c.current.Load()
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{material.keyPair},
		RootCAs:      material.authorities,
		ServerName:   getServerName(server),
	}
}

// NewAPIServerConfig returns the configuration of a gateway's public listener,
// whose clients authenticate with tokens. It follows Reload.
func (c *Credentials) NewAPIServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		NextProtos: []string{"h2", "http/1.1"},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &c.current.Load().keyPair, nil
		},
	}
}
