package auth

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"fmt"
	"regexp"
)

// A token ID has 100 random bits, and a checksum of 30 bits. One of release 0.3.0 or earlier is random throughout.
const (
	tokenIDRandomLength   = 20
	tokenIDChecksumLength = 6
)

var tokenIDPattern = regexp.MustCompile(`^[A-Z2-7]{26,128}$`)

func newTokenID() string { return appendTokenIDChecksum(rand.Text()[:tokenIDRandomLength]) }

func appendTokenIDChecksum(random string) string {
	digest := sha256.Sum256([]byte(random))
	return random + base32.StdEncoding.EncodeToString(digest[:])[:tokenIDChecksumLength]
}

// ValidateTokenID refuses what cannot be a token's ID.
func ValidateTokenID(tokenID string) error {
	if !tokenIDPattern.MatchString(tokenID) {
		return fmt.Errorf("token_id=%.128q, expected 26 characters from A-Z and 2-7", tokenID)
	}
	return nil
}

// HasTokenIDChecksum reports whether tokenID ends with its checksum, and so is not mistyped.
func HasTokenIDChecksum(tokenID string) bool {
	return len(tokenID) > tokenIDRandomLength && tokenID == appendTokenIDChecksum(tokenID[:tokenIDRandomLength])
}
