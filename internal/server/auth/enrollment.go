package auth

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/cervane/cervane/internal/server/config"
)

// ErrOtherKey reports a certificate that answers another CertificateRequest.
var ErrOtherKey = errors.New("the certificate is for another key")

// CertificateRequest is a new key of a node, which never leaves the node's machine.
type CertificateRequest struct {
	key *ecdsa.PrivateKey
	// PublicKey is the argument of Authority.CertifyNode.
	PublicKey []byte
}

// NewCertificateRequest generates a key.
func NewCertificateRequest() (*CertificateRequest, error) {
	key, err := generateKey()
	if err != nil {
		return nil, err
	}
	publicKey, err := x509.MarshalPKIXPublicKey(key.Public())
	return &CertificateRequest{key: key, PublicKey: publicKey}, err
}

// SaveIdentity writes the key and its DER certificate into a credentials directory.
func (r *CertificateRequest) SaveIdentity(directory string, certificate []byte) error {
	leaf, err := x509.ParseCertificate(certificate)
	if err != nil {
		return err
	}
	if !r.key.PublicKey.Equal(leaf.PublicKey) {
		return ErrOtherKey
	}
	if now := time.Now(); now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
		return fmt.Errorf("the certificate of %s is valid from %s to %s, but the time is %s; the signer's clock or this one is wrong",
			leaf.Subject.CommonName, leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return writeKeyPair(filepath.Join(directory, identityFileName), tls.Certificate{PrivateKey: r.key, Leaf: leaf})
}

// CertifyNode returns a DER certificate of node for the PublicKey of a CertificateRequest.
func (a *Authority) CertifyNode(node config.Node, publicKey []byte) ([]byte, error) {
	key, err := x509.ParsePKIXPublicKey(publicKey)
	if err != nil {
		return nil, err
	}
	template := buildNodeTemplate(Identity{NodeID: node.ID, Generation: node.Generation}, ListAPIHosts(node))
	return signCertificate(template, CertificateLifetime, key, &a.signer)
}

// NewAdminCredentials returns an admin's identity that no file holds, and that Reload therefore cannot read.
func (a *Authority) NewAdminCredentials() (*Credentials, error) {
	bundle, err := os.ReadFile(filepath.Join(a.directory, CAFileName))
	if err != nil {
		return nil, err
	}
	material := &keyMaterial{identity: Identity{NodeID: AdminID}, authorities: x509.NewCertPool(), authorityExpiry: a.signer.Leaf.NotAfter}
	material.authorities.AppendCertsFromPEM(bundle)
	if material.keyPair, err = generateKeyPair(buildNodeTemplate(material.identity, nil), CertificateLifetime, &a.signer); err != nil {
		return nil, err
	}
	credentials := &Credentials{}
	credentials.current.Store(material)
	return credentials, nil
}

// SaveSigner writes the signer into another directory, which LoadAuthority can then open.
func (a *Authority) SaveSigner(directory string) error {
	return writeKeyPair(filepath.Join(directory, AuthorityFileName), a.signer)
}

// GetKeyPair returns the signer's own certificate and key.
func (a *Authority) GetKeyPair() tls.Certificate { return a.signer }

// InspectIdentity returns the identity in a credentials directory, even if its certificate is invalid. isRenewalDue is
// true before that certificate's lifetime, and from its last third on.
func InspectIdentity(directory string) (identity Identity, isRenewalDue bool, err error) {
	keyPair, err := loadKeyPair(filepath.Join(directory, identityFileName))
	if err != nil {
		return Identity{}, true, err
	}
	identity, err = parseIdentity(keyPair.Leaf)
	isRenewalDue = time.Now().Before(keyPair.Leaf.NotBefore) || time.Until(keyPair.Leaf.NotAfter) < CertificateLifetime/3
	return identity, err != nil || isRenewalDue, err
}

// ParseAuthorities returns the certificates in the content of a CAFileName.
func ParseAuthorities(bundle []byte) (certificates []*x509.Certificate, err error) {
	for block, rest := pem.Decode(bundle); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, certificate)
	}
	return certificates, nil
}

// ListAPIHosts returns the names under which clients reach a gateway.
func ListAPIHosts(node config.Node) []string {
	host, _, err := net.SplitHostPort(node.APIAddress)
	if err != nil {
		return nil
	}
	hosts := append([]string{host}, node.APINames...)
	if net.ParseIP(host).IsLoopback() {
		hosts = append(hosts, "localhost")
	}
	return hosts
}
