package auth

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/server/config"
)

const (
	authorityLifetime = 10 * 365 * 24 * time.Hour
	// CertificateLifetime is the validity period of a node's certificate.
	CertificateLifetime = 365 * 24 * time.Hour
	// backdating lets a machine whose clock is behind accept a new authority.
	backdating = time.Hour
)

// Authority issues the certificates of one cluster.
type Authority struct {
	directory string
	signer    tls.Certificate
}

// CreateAuthority generates a certificate authority, a token key pair and the
// admin's certificate in directory.
func CreateAuthority(directory string) (*Authority, error) {
	signer, err := generateAuthority()
	if err != nil {
		return nil, err
	}
	if err := writeKeyPair(filepath.Join(directory, AuthorityFileName), signer); err != nil {
		return nil, err
	}
	if err := atomicfile.Write(filepath.Join(directory, CAFileName), encodeCertificate(signer.Leaf.Raw)); err != nil {
		return nil, err
	}
	if err := CreateTokenKeys(directory); err != nil {
		return nil, err
	}
	authority := &Authority{directory: directory, signer: signer}
	return authority, authority.RenewAdminCredentials()
}

// LoadAuthority opens a directory written by CreateAuthority.
func LoadAuthority(directory string) (*Authority, error) {
	signer, err := loadKeyPair(filepath.Join(directory, AuthorityFileName))
	if err != nil {
		return nil, err
	}
	return &Authority{directory: directory, signer: signer}, nil
}

// IssueCredentials writes a new certificate and key for identity into
// directory, with the other files that its role needs. Clients of a gateway
// verify its certificate against one of hosts.
func (a *Authority) IssueCredentials(directory string, identity Identity, hosts []string) error {
	sharedFileNames := []string{CAFileName}
	if identity.Role == config.RoleGateway {
		sharedFileNames = append(sharedFileNames, TokenFileNames...)
	}
	for _, name := range sharedFileNames {
		content, err := os.ReadFile(filepath.Join(a.directory, name))
		if err != nil {
			return err
		}
		if err := atomicfile.Write(filepath.Join(directory, name), content); err != nil {
			return err
		}
	}
	keyPair, err := generateKeyPair(buildNodeTemplate(identity, hosts), CertificateLifetime, &a.signer)
	if err != nil {
		return err
	}
	return writeKeyPair(filepath.Join(directory, identityFileName), keyPair)
}

func buildNodeTemplate(identity Identity, hosts []string) *x509.Certificate {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: identity.String()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		URIs:        []*url.URL{identity.buildURI()},
		DNSNames:    []string{getServerName(identity.NodeID)},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

// RenewAdminCredentials replaces the admin's certificate in the authority's directory.
func (a *Authority) RenewAdminCredentials() error {
	return a.IssueCredentials(a.directory, Identity{NodeID: AdminID}, nil)
}

func generateAuthority() (tls.Certificate, error) {
	return generateKeyPair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Cervane authority " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, authorityLifetime, nil)
}

// generateKey uses P-256 because browsers do not accept Ed25519 certificates.
func generateKey() (*ecdsa.PrivateKey, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }

// generateKeyPair certifies a new key; a nil signer makes it self-signed.
func generateKeyPair(
	template *x509.Certificate, lifetime time.Duration, signer *tls.Certificate,
) (tls.Certificate, error) {
	key, err := generateKey()
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("generate key for %q: %w", template.Subject, err)
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der, err := signCertificate(template, lifetime, key.Public(), signer)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}

func signCertificate(
	template *x509.Certificate, lifetime time.Duration, publicKey crypto.PublicKey, signer *tls.Certificate,
) (der []byte, err error) {
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-backdating), now.Add(lifetime)
	// The signer's clock may be ahead by more than backdating, and its authority is valid on every right clock.
	if signer.Leaf.NotBefore.Before(template.NotBefore) {
		template.NotBefore = signer.Leaf.NotBefore
	}
	if der, err = x509.CreateCertificate(rand.Reader, template, signer.Leaf, publicKey, signer.PrivateKey); err != nil {
		return nil, fmt.Errorf("sign certificate %q: %w", template.Subject, err)
	}
	return der, nil
}

func writeKeyPair(path string, keyPair tls.Certificate) error {
	key, err := encodePrivateKey(keyPair.PrivateKey)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, append(encodeCertificate(keyPair.Leaf.Raw), key...))
}

func loadKeyPair(path string) (tls.Certificate, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	keyPair, err := tls.X509KeyPair(content, content)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("%s: %w", path, err)
	}
	return keyPair, nil
}
