package auth

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"

	"github.com/cervane/cervane/internal/server/config"
)

// SignContent returns a signature by the node's key, and its certificate as PEM. The key also signs TLS handshakes, so
// content must not be chosen by a client.
func (c *Credentials) SignContent(content []byte) (signature, certificate []byte, err error) {
	keyPair, digest := c.current.Load().keyPair, sha256.Sum256(content)
	signature, err = keyPair.PrivateKey.(crypto.Signer).Sign(rand.Reader, digest[:], crypto.SHA256)
	return signature, encodeCertificate(keyPair.Leaf.Raw), err
}

// SignatureVerifier checks what the gateways of a cluster have signed.
type SignatureVerifier struct {
	caFile      string
	authorities *x509.CertPool
}

// LoadSignatureVerifier trusts the authorities in caFile.
func LoadSignatureVerifier(caFile string) (*SignatureVerifier, error) {
	bundle, err := os.ReadFile(caFile)
	if err != nil {
		return nil, err
	}
	verifier := &SignatureVerifier{caFile: caFile, authorities: x509.NewCertPool()}
	if !verifier.authorities.AppendCertsFromPEM(bundle) {
		return nil, fmt.Errorf("%s holds no PEM certificate", caFile)
	}
	return verifier, nil
}

// VerifyContent checks a result of SignContent. It accepts an expired certificate, which a signature outlives.
func (v *SignatureVerifier) VerifyContent(content, signature, certificate []byte) error {
	block, _ := pem.Decode(certificate)
	if block == nil {
		return errors.New("the signer's certificate is not PEM")
	}
	signer, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return fmt.Errorf("parse the signer's certificate: %w", err)
	}
	if err := verifyAtIssue(signer, v.authorities); err != nil {
		return fmt.Errorf("no authority in %s has certified the signer: %w", v.caFile, err)
	}
	identity, err := parseIdentity(signer)
	if err != nil {
		return err
	}
	if identity.Role != config.RoleGateway {
		return fmt.Errorf("the signer is %s, expected a gateway", identity)
	}
	return signer.CheckSignature(x509.ECDSAWithSHA256, content, signature)
}

// verifyAtIssue checks that one of authorities signed certificate, whether or not either has expired since.
func verifyAtIssue(certificate *x509.Certificate, authorities *x509.CertPool) error {
	issuedAt := certificate.NotBefore.Add(backdating)
	_, err := certificate.Verify(x509.VerifyOptions{Roots: authorities, CurrentTime: issuedAt})
	return err
}
