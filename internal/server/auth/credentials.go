package auth

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/server/config"
)

// Credentials holds one identity's certificate and the authorities that it
// trusts. It is safe for concurrent use.
type Credentials struct {
	directory string
	current   atomic.Pointer[keyMaterial]
}

type keyMaterial struct {
	identity    Identity
	keyPair     tls.Certificate
	authorities *x509.CertPool
	fingerprint string
}

// LoadCredentials opens a directory written by Authority.IssueCredentials.
func LoadCredentials(directory string) (*Credentials, error) {
	credentials := &Credentials{directory: directory}
	if err := credentials.Reload(); err != nil {
		return nil, err
	}
	return credentials, nil
}

// Reload reads the files again; later handshakes use their content. If they are
// invalid, or belong to another node, the previous content stays in use.
func (c *Credentials) Reload() error {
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
	if _, err := keyPair.Leaf.Verify(x509.VerifyOptions{Roots: authorities}); err != nil {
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
	c.current.Store(&keyMaterial{identity: identity, keyPair: keyPair, authorities: authorities, fingerprint: fingerprint})
	return nil
}

// GetIdentity returns the identity in the certificate.
func (c *Credentials) GetIdentity() Identity { return c.current.Load().identity }

// GetExpiry returns the end of the certificate's validity.
func (c *Credentials) GetExpiry() time.Time { return c.current.Load().keyPair.Leaf.NotAfter }

// GetFingerprint changes with the certificate and with the trusted authorities.
func (c *Credentials) GetFingerprint() string { return c.current.Load().fingerprint }

// IsTrusted reports whether an authority that is trusted now signed a peer's
// certificate. The handshake has checked its validity period.
func (c *Credentials) IsTrusted(certificate *x509.Certificate) bool {
	_, err := certificate.Verify(x509.VerifyOptions{
		Roots:       c.current.Load().authorities,
		CurrentTime: certificate.NotBefore.Add(backdating),
	})
	return err == nil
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
