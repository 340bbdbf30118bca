package cluster

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/server/backup"
	"github.com/cervane/cervane/internal/server/config"
)

// GetCredentialsDirectory returns the operator's directory, which also holds the backup's file and key.
func (a *Access) GetCredentialsDirectory() string { return a.layout.getOperatorCredentials() }

// GetConnection returns the shared connection to a node.
func (a *Access) GetConnection(id config.NodeID) grpc.ClientConnInterface {
	return a.network.GetConnection(id)
}

// HasPublishedBackupKey reports whether the machines have a backup's key, which another copy of the operator's
// directory may have created.
func (a *Access) HasPublishedBackupKey() bool {
	return !a.IsLocal() && a.store.GetState().SecretDigests[backup.KeyFileName] != nil
}

// PublishBackupFiles gives the archive that runs the backup the operator's backup file and key, or neither if the
// operator has no such file.
func (a *Access) PublishBackupFiles(ctx context.Context) error {
	if a.IsLocal() {
		return a.layout.publishBackupFiles(a.Config)
	}
	return a.changeAdoptedState(ctx, "changed the continuous backup", func(next *machines.State) error {
		return next.PublishSecrets(a.layout.getOperatorCredentials(), machines.BackupFileNames)
	})
}

func (l layout) publishBackupFiles(cluster *config.Cluster) error {
	if cluster.Settings.ArchiveCount == 0 {
		return nil
	}
	node, err := cluster.GetNode(config.BackupArchiveID)
	if err != nil {
		return err
	}
	source, target := l.getOperatorCredentials(), l.getNodeCredentials(node)
	if _, err := os.Stat(filepath.Join(source, config.BackupFileName)); errors.Is(err, fs.ErrNotExist) {
		return errors.Join(atomicfile.Remove(filepath.Join(target, config.BackupFileName)), atomicfile.Remove(filepath.Join(target, backup.KeyFileName)))
	}
	for _, name := range machines.BackupFileNames {
		content, err := os.ReadFile(filepath.Join(source, name))
		if err == nil {
			err = atomicfile.Write(filepath.Join(target, name), content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
