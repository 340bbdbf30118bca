package disk

import (
	"errors"
	"fmt"
	"syscall"
)

// ConvertMediaError adds ErrCorrupt to an error with which the device or the
// file system reports damaged blocks. Every later read would fail the same way.
func ConvertMediaError(err error) error {
	return markCorrupt(ConvertWriteError(err), syscall.EIO)
}

// ConvertWriteError is ConvertMediaError for an operation that also writes. EIO may then be
// transient, but a file system's report of a bad checksum or a damaged structure is not.
func ConvertWriteError(err error) error {
	return markCorrupt(markCorrupt(err, syscall.EBADMSG), errStructureDamaged)
}

func markCorrupt(err, cause error) error {
	if errors.Is(err, cause) && !errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("%w: %w", err, ErrCorrupt)
	}
	return err
}
