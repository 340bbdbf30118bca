package auth

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/x509"
)

// DeriveKey returns a 256-bit secret for purpose, which is equal on every
// holder of the signing key and reveals nothing about that key.
func (i *TokenIssuer) DeriveKey(purpose string) ([]byte, error) {
	secret, err := x509.MarshalPKCS8PrivateKey(*i.key.Load())
	if err != nil {
		return nil, err
	}
	return hkdf.Key(sha256.New, secret, nil, purpose, sha256.Size)
}
