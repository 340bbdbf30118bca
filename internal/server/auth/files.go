package auth

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
)

// The files of a credentials directory. Only the operator and the controllers have
// the key of the authority. Only they and the gateways have the token keys.
const (
	// CAFileName holds the certificate of every trusted authority.
	CAFileName = "ca.pem"
	// AuthorityFileName holds the signing authority's certificate and key.
	AuthorityFileName = "ca.key"

	// identityFileName holds a certificate together with its private key, so
	// that one rename replaces both.
	identityFileName        = "identity.pem"
	nextAuthorityFileName   = "ca-next.key"
	tokenPublicKeyFileName  = "token.pub"
	tokenPrivateKeyFileName = "token.key"
)

// TokenFileNames are the files of the keys that sign and verify tokens.
var TokenFileNames = []string{tokenPublicKeyFileName, tokenPrivateKeyFileName}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

func encodePrivateKey(key any) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, fmt.Errorf("encode private key: %w", err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), nil
}
