package daemon

import (
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/server/config"
)

// DefaultDirectory holds the files of a machine.
const DefaultDirectory = "/etc/cervane"

const (
	keyFileName   = "machine.key"
	tokenFileName = "join.token"
)

// JoinOptions describes a machine that joins a cluster.
type JoinOptions struct {
	Token, Directory string
	// These default to the values of an earlier join, or else to those in the token.
	DataDirectory, BindHost string
}

// Join prepares options.Directory for Run, which then awaits the machine's admission. A machine that has joined before
// keeps its key and its nodes, so the call can be repeated.
func Join(options JoinOptions) (config.MachineFile, error) {
	token, err := machines.ParseJoinToken(options.Token)
	if err != nil {
		return config.MachineFile{}, err
	}
	previous, err := LoadMachineFile(options.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return config.MachineFile{}, err
	}
	file := config.MachineFile{
		ClusterID: token.ClusterId, Host: token.Host, Port: uint16(token.MachinePort),
		DataDirectory: cmp.Or(options.DataDirectory, previous.DataDirectory, token.DataDirectory),
		BindHost:      cmp.Or(options.BindHost, previous.BindHost, token.BindHost),

		DefaultDataDirectory: token.DataDirectory, DefaultBindHost: token.BindHost,
	}
	if err := errors.Join(machines.ValidateDirectory("data directory", file.DataDirectory), checkOwner(options.Directory, previous, file)); err != nil {
		return file, err
	}
	if expiry := time.UnixMilli(token.ExpiryMs); time.Now().After(expiry) {
		if _, err := machines.LoadState(options.Directory); err == nil {
			return file, nil
		}
		return file, fmt.Errorf(`the join token expired at %s; get another with "cervane machine add %s"`,
			expiry.UTC().Format(time.RFC3339), token.Host)
	}
	keyPath := filepath.Join(options.Directory, keyFileName)
	if _, err := os.Stat(keyPath); errors.Is(err, fs.ErrNotExist) {
		seed := make([]byte, ed25519.SeedSize)
		// Read never fails.
		_, _ = rand.Read(seed)
		if err := atomicfile.Write(keyPath, seed); err != nil {
			return file, err
		}
	}
	if err := machines.WriteMessage(filepath.Join(options.Directory, tokenFileName), token); err != nil {
		return file, err
	}
	return file, file.Save(filepath.Join(options.Directory, config.MachineFileName))
}

// checkOwner refuses the directory of another machine or cluster, and that of an operator.
func checkOwner(directory string, previous, next config.MachineFile) error {
	clusterID := previous.ClusterID
	if copied, err := config.LoadCluster(filepath.Join(directory, config.ClusterFileName)); err == nil {
		clusterID = copied.ID
	}
	_, credentialsErr := os.Stat(filepath.Join(directory, machines.CredentialsDirectoryName))
	switch {
	case clusterID != "" && clusterID != next.ClusterID:
		return fmt.Errorf("%s belongs to cluster_id=%s, but the token is for cluster_id=%s; move that directory away first",
			directory, clusterID, next.ClusterID)
	case previous.Host != "" && previous.Host != next.Host:
		return fmt.Errorf("%s belongs to host=%s, but the token is for host=%s", directory, previous.Host, next.Host)
	case previous.Host == "" && credentialsErr == nil:
		return fmt.Errorf("%s is an operator's directory; a machine needs its own", directory)
	}
	return nil
}

// LoadMachineFile reads the machine file that Join has written into directory.
func LoadMachineFile(directory string) (config.MachineFile, error) {
	file, err := config.LoadMachineFile(filepath.Join(directory, config.MachineFileName))
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf(`%w; run "cervane machine join" first`, err)
	}
	return file, err
}

func getPublicKey(key tls.Certificate) []byte {
	return key.PrivateKey.(ed25519.PrivateKey).Public().(ed25519.PublicKey)
}
