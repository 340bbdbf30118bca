package disk

import (
	"errors"
	"fmt"
	"syscall"
)

// ErrFileSystemDamaged wraps ErrCorrupt for a file system's report of a bad checksum or a damaged structure.
var ErrFileSystemDamaged = fmt.Errorf("file system is damaged: %w", ErrCorrupt)

// ConvertMediaError adds ErrCorrupt to an error with which the device or the file
// system reports damaged blocks. err must come from an operation that only reads.
func ConvertMediaError(err error) error {
	return markError(ConvertWriteError(err), syscall.EIO, ErrCorrupt)
}

// ConvertWriteError is ConvertMediaError for an operation that also writes. EIO may then be transient.
func ConvertWriteError(err error) error {
	return markError(markError(err, syscall.EBADMSG, ErrFileSystemDamaged), errStructureDamaged, ErrFileSystemDamaged)
}

func markError(err, cause, mark error) error {
	if errors.Is(err, cause) && !errors.Is(err, mark) {
		return fmt.Errorf("%w: %w", err, mark)
	}
	return err
}
