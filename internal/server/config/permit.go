package config

import (
	"errors"
	"path/filepath"

	"github.com/cervane/cervane/internal/base/atomicfile"
)

// A permit is an empty file that the operator's tools give to each replica of a group that has not served yet. Nothing
// in a data directory can tell such a group from one that has lost its disks.
const (
	// GenesisPermitName lets a new group start from an empty log.
	GenesisPermitName = "genesis"
	// RestorePermitName lets a restored group start from its snapshot.
	RestorePermitName = "restore"
)

// GetPermitDirectory returns the directory of a node's permits. It is inside the credentials directory, which is the only
// one that every kind of deployment copies from the operator's files.
func GetPermitDirectory(credentialsDirectory string) string {
	return filepath.Join(credentialsDirectory, "permits")
}

// RemovePermits durably empties a result of GetPermitDirectory. The directory stays, because it may be a mount point.
func RemovePermits(directory string) error {
	return errors.Join(atomicfile.Remove(filepath.Join(directory, GenesisPermitName)),
		atomicfile.Remove(filepath.Join(directory, RestorePermitName)))
}
