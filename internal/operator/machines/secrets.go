package machines

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/backup"
	"github.com/cervane/cervane/internal/server/config"
)

// BackupFileNames are the secrets of the log archive that runs the backup.
var BackupFileNames = []string{backup.KeyFileName, config.BackupFileName}

// SecretFileNames lists every file that ClusterState.secret_digests can name.
var SecretFileNames = slices.Concat([]string{auth.AuthorityFileName}, auth.TokenFileNames, BackupFileNames)

// ListNodeSecrets returns the secrets that node id needs, whether or not the cluster has them.
func ListNodeSecrets(id config.NodeID) []string {
	switch {
	case id.Role == config.RoleGateway:
		return auth.TokenFileNames
	case id == config.BackupArchiveID:
		return BackupFileNames
	}
	return nil
}

// IsSecretAssigned reports whether the cluster has the secret, and host needs it.
func (s *State) IsSecretAssigned(host, name string) bool {
	isNeeded := func(node config.Node) bool { return slices.Contains(ListNodeSecrets(node.ID), name) }
	return s.SecretDigests[name] != nil && s.HasJoined(host) &&
		(slices.Contains(s.ListControllers(), host) || slices.ContainsFunc(s.Cluster.ListNodesOn(host), isNeeded))
}

// IsSecretCurrent reports whether content is the secret that the state names.
func (s *State) IsSecretCurrent(name string, content []byte) bool {
	digest := sha256.Sum256(content)
	return slices.Equal(s.SecretDigests[name], digest[:])
}

// ReadCurrentSecret returns nil unless credentialsDirectory has the secret that the state names.
func (s *State) ReadCurrentSecret(credentialsDirectory, name string) []byte {
	content, err := os.ReadFile(filepath.Join(credentialsDirectory, name))
	if err != nil || !s.IsSecretCurrent(name, content) {
		return nil
	}
	return content
}

// PublishCredentials makes the state name the authorities and the token keys in credentialsDirectory.
func (s *State) PublishCredentials(credentialsDirectory string) (err error) {
	previous := s.Authorities
	if err := s.CheckNotRetired(credentialsDirectory, auth.CAFileName); err != nil {
		return err
	}
	if s.Authorities, err = os.ReadFile(filepath.Join(credentialsDirectory, auth.CAFileName)); err != nil {
		return err
	}
	if digest := sha256.Sum256(previous); previous != nil && !slices.Equal(previous, s.Authorities) {
		s.RetiredDigests = append(s.RetiredDigests, digest[:])
	}
	return s.PublishSecrets(credentialsDirectory, append([]string{auth.AuthorityFileName}, auth.TokenFileNames...))
}

// PublishSecrets makes the state name those of the secrets that credentialsDirectory has, and drops the others.
func (s *State) PublishSecrets(credentialsDirectory string, names []string) error {
	if err := s.CheckNotRetired(credentialsDirectory, names...); err != nil {
		return err
	}
	if s.SecretDigests == nil {
		s.SecretDigests = map[string][]byte{}
	}
	for _, name := range names {
		switch content, err := os.ReadFile(filepath.Join(credentialsDirectory, name)); {
		case errors.Is(err, fs.ErrNotExist):
			delete(s.SecretDigests, name)
		case err != nil:
			return err
		default:
			digest := sha256.Sum256(content)
			// The backup's file is no key, and may return to an earlier content.
			if previous := s.SecretDigests[name]; previous != nil && !slices.Equal(previous, digest[:]) && name != config.BackupFileName {
				s.RetiredDigests = append(s.RetiredDigests, previous)
			}
			s.SecretDigests[name] = digest[:]
		}
	}
	return nil
}

// CheckNotRetired fails if the cluster has replaced one of the named files of credentialsDirectory, which is then an
// outdated copy of the operator's.
func (s *State) CheckNotRetired(credentialsDirectory string, names ...string) error {
	for _, name := range names {
		path := filepath.Join(credentialsDirectory, name)
		content, err := os.ReadFile(path)
		digest := sha256.Sum256(content)
		if err == nil && slices.ContainsFunc(s.RetiredDigests, func(retired []byte) bool { return slices.Equal(retired, digest[:]) }) {
			return fmt.Errorf("the cluster has replaced %s; copy %s/ from the operator's directory that replaced it, or from a controller",
				path, CredentialsDirectoryName)
		}
	}
	return nil
}
