package disk

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A device is busy if it has a request for minBusyShare of the time and writes minBusyBytesPerSecond. Neither suffices:
// syncs occupy a slow device, and a fast one takes more bytes. See journal/decisions/latency-of-long-runs.md.
const (
	minBusyShare          = 0.4
	minBusyBytesPerSecond = 128 << 20
	deviceSampleInterval  = 2 * time.Second
	// busyHoldDuration keeps one quiet sample from starting the deferred work of every process at once.
	busyHoldDuration = 10 * time.Second
)

// These describe a device's stat file, as in Linux's Documentation/block/stat.rst.
const (
	writtenSectorsField = 6
	activeMSField       = 9
	sectorBytes         = 512
)

// DeviceLoad observes the writes of all processes to one block device. It is safe for concurrent use.
type DeviceLoad struct {
	statPath string

	mutex     sync.Mutex
	last      deviceSample
	busyUntil time.Time
}

type deviceSample struct {
	takenAt      time.Time
	isValid      bool
	writtenBytes int64
	activeTime   time.Duration
}

// NewDeviceLoad observes the device that holds path. It is never busy unless Linux has counters for that device, which it
// has not for a tmpfs or a network file system.
func NewDeviceLoad(path string) *DeviceLoad {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return &DeviceLoad{}
	}
	device := uint64(status.Dev) //nolint:unconvert // The type of Dev depends on the system.
	return &DeviceLoad{statPath: fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device))}
}

// IsBusy reads the counters at most once in deviceSampleInterval.
func (d *DeviceLoad) IsBusy(now time.Time) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if elapsed := now.Sub(d.last.takenAt); elapsed >= deviceSampleInterval {
		sample := d.readSample(now)
		if sample.isValid && d.last.isValid && (sample.activeTime-d.last.activeTime).Seconds() >= minBusyShare*elapsed.Seconds() &&
			float64(sample.writtenBytes-d.last.writtenBytes) >= minBusyBytesPerSecond*elapsed.Seconds() {
			d.busyUntil = now.Add(busyHoldDuration)
		}
		d.last = sample
	}
	return now.Before(d.busyUntil)
}

func (d *DeviceLoad) readSample(now time.Time) deviceSample {
	content, err := os.ReadFile(d.statPath)
	fields := strings.Fields(string(content))
	if err != nil || len(fields) <= activeMSField {
		return deviceSample{takenAt: now}
	}
	sectorCount, sectorErr := strconv.ParseInt(fields[writtenSectorsField], 10, 64)
	activeMS, activeErr := strconv.ParseInt(fields[activeMSField], 10, 64)
	return deviceSample{
		takenAt: now, isValid: sectorErr == nil && activeErr == nil,
		writtenBytes: sectorCount * sectorBytes, activeTime: time.Duration(activeMS) * time.Millisecond,
	}
}
