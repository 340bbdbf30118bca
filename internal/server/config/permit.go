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

// GetPermitDirectory returns the directory of the permits of the node that nodeFile describes.
func GetPermitDirectory(nodeFile string) string {
	return filepath.Join(filepath.Dir(nodeFile), "permits")
}

// RemovePermits durably empties a result of GetPermitDirectory. The directory stays, because it may be a mount point.
func RemovePermits(directory string) error {
	return errors.Join(atomicfile.Remove(filepath.Join(directory, GenesisPermitName)),
		atomicfile.Remove(filepath.Join(directory, RestorePermitName)))
}
