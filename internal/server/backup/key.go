// Package backup copies the log archives of a cluster to a directory or a bucket, and reads such a backup.
package backup

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"os"

	"filippo.io/age"

	"github.com/cervane/cervane/internal/base/atomicfile"
)

// KeyFileName is the name of the key in a credentials directory, and in a self-contained backup.
const KeyFileName = "backup.key"

// Key encrypts and authenticates a backup. Its file is an identity file of age.
type Key struct {
	identity *age.X25519Identity
}

// GenerateKey returns a new key.
func GenerateKey() (Key, error) {
	identity, err := age.GenerateX25519Identity()
	return Key{identity: identity}, err
}

// LoadKey reads the file at path.
func LoadKey(path string) (Key, error) {
	file, err := os.Open(path)
	if err != nil {
		return Key{}, fmt.Errorf("read the backup key: %w", err)
	}
	defer file.Close()
	// The parser's error may quote the secret.
	if identities, _ := age.ParseIdentities(file); len(identities) == 1 {
		if identity, isX25519 := identities[0].(*age.X25519Identity); isX25519 {
			return Key{identity: identity}, nil
		}
	}
	return Key{}, fmt.Errorf("%s is no backup key: expected one line that starts with AGE-SECRET-KEY-1", path)
}

// Save replaces the file at path.
func (k Key) Save(path string) error { return atomicfile.Write(path, []byte(k.identity.String()+"\n")) }

// computeMAC identifies content without revealing it.
func (k Key) computeMAC(content []byte) []byte {
	mac := hmac.New(sha256.New, []byte(k.identity.String()))
	mac.Write(content)
	return mac.Sum(nil)
}
