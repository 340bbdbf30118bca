package shortage

import (
	"fmt"
	"syscall"
	"time"
)

const (
	// A disk with less than fullDiskBytes free cannot take a few more log segments.
	fullDiskBytes = 64 << 20
	// A disk's reserve is 1/diskReserveDivisor of its size, within these bounds. It is for the writes that end open debts.
	minDiskReserveBytes, maxDiskReserveBytes = 2 * fullDiskBytes, 2 << 30
	diskReserveDivisor                       = 8
	// Before a snapshot frees space, the log grows by twice the state's size, and the new state is written beside the old.
	stateReserveFactor = 3
	// A log archive's reserve grows by 1/archiveReserveDivisor of its size, for its next snapshots and the log until then.
	archiveReserveDivisor = 3
	// obsoleteDataRetention is the time that an operator has to examine a quarantined or retired directory.
	obsoleteDataRetention = 24 * time.Hour
)

// DiskSpace describes a file system. A SizeBytes of 0 means that it is unknown, and then nothing is short.
type DiskSpace struct{ FreeBytes, SizeBytes int64 }

// ReadDiskSpace describes the file system of path, as far as this user may fill it.
func ReadDiskSpace(path string) DiskSpace {
	var status syscall.Statfs_t
	if syscall.Statfs(path, &status) != nil {
		return DiskSpace{}
	}
	return DiskSpace{FreeBytes: int64(status.Bavail * uint64(status.Bsize)), SizeBytes: int64(status.Blocks * uint64(status.Bsize))}
}

// IsFull reports whether a node cannot run on the disk.
func (s DiskSpace) IsFull() bool { return s.SizeBytes > 0 && s.FreeBytes < fullDiskBytes }

// DescribeShortage returns the reason for Reporter.Set of a replica whose snapshot has stateBytes.
func (s DiskSpace) DescribeShortage(stateBytes int64, wasShort bool) string {
	return s.describeMissingReserve(stateReserveFactor*stateBytes, wasShort)
}

// DescribeArchiveShortage is DescribeShortage for a log archive that holds storedBytes.
func (s DiskSpace) DescribeArchiveShortage(storedBytes int64, wasShort bool) string {
	return s.describeMissingReserve(storedBytes/archiveReserveDivisor, wasShort)
}

func (s DiskSpace) describeMissingReserve(growthBytes int64, wasShort bool) string {
	requiredBytes := min(max(s.SizeBytes/diskReserveDivisor, minDiskReserveBytes), maxDiskReserveBytes) + growthBytes
	if wasShort {
		requiredBytes += requiredBytes / hysteresisDivisor
	}
	if s.SizeBytes == 0 || s.FreeBytes >= requiredBytes {
		return ""
	}
	return fmt.Sprintf("its disk has %d MiB free, and needs %d MiB", s.FreeBytes>>20, requiredBytes>>20)
}

// GetExpiry returns the time before which obsolete data must have been set aside to be deleted now.
func GetExpiry(isDiskShort bool) time.Time {
	if isDiskShort {
		return time.Now()
	}
	return time.Now().Add(-obsoleteDataRetention)
}
