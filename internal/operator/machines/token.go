package machines

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// DefaultTokenLifetime covers the installation of all machines of a new cluster.
	DefaultTokenLifetime = 2 * time.Hour
	// MaxTokenLifetime keeps a forgotten token from admitting a machine.
	MaxTokenLifetime = 7 * 24 * time.Hour
	tokenPrefix      = "cervane-join-1."
)

// IssueJoinToken returns the token with which host can join once, and replaces its earlier one. The state keeps only the
// public half.
func (s *State) IssueJoinToken(host string, authority *auth.Authority, lifetime time.Duration) (string, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return "", err
	}
	if record := s.Machines[host]; record == nil || record.IsRemoved {
		// A removed machine's key may be in other hands.
		s.Machines[host] = &pb.MachineRecord{}
	}
	record := s.Machines[host]
	record.JoinKey, record.JoinExpiryMs = publicKey, time.Now().Add(lifetime).UnixMilli()
	content, err := encodeChecked(&pb.StoredJoinToken{
		ClusterId: s.Cluster.ID, Host: host, MachinePort: s.MachinePort, DataDirectory: s.DataDirectory, BindHost: s.BindHost,
		AuthorityDigest: DigestPublicKey(authority.GetKeyPair().Leaf), JoinSeed: privateKey.Seed(), ExpiryMs: record.JoinExpiryMs,
	})
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(content), err
}

// HasValidJoinToken reports whether host may still present its token.
func (s *State) HasValidJoinToken(host string) bool {
	record := s.Machines[host]
	return len(record.GetJoinKey()) > 0 && time.Now().UnixMilli() < record.JoinExpiryMs
}

// ParseJoinToken is the inverse of IssueJoinToken. It does not check the expiry.
func ParseJoinToken(text string) (*pb.StoredJoinToken, error) {
	encoded, hasPrefix := strings.CutPrefix(strings.TrimSpace(text), tokenPrefix)
	if !hasPrefix {
		return nil, fmt.Errorf(`join token: expected the prefix %q, as printed by "cervane machine add"`, tokenPrefix)
	}
	token := &pb.StoredJoinToken{}
	content, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || decodeChecked(content, token) != nil || len(token.JoinSeed) != ed25519.SeedSize {
		return nil, errors.New("join token: it is incomplete or mistyped")
	}
	return token, nil
}

// ValidateDirectory accepts a path that a systemd unit can name without quoting.
func ValidateDirectory(name, path string) error {
	if !filepath.IsAbs(path) || strings.ContainsAny(path, " \t\n%\"'\\") {
		return fmt.Errorf("%s %q: expected an absolute path without spaces, quotes, backslashes or %%", name, path)
	}
	return nil
}

// encodeChecked appends a CRC-32 to the encoded message.
func encodeChecked(message proto.Message) ([]byte, error) {
	content, err := proto.Marshal(message)
	return binary.BigEndian.AppendUint32(content, crc32.ChecksumIEEE(content)), err
}

func decodeChecked(content []byte, message proto.Message) error {
	length := len(content) - crc32.Size
	if length <= 0 || binary.BigEndian.Uint32(content[length:]) != crc32.ChecksumIEEE(content[:length]) {
		return errors.New("the checksum does not match")
	}
	return proto.Unmarshal(content[:length], message)
}
