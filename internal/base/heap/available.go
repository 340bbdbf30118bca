package heap

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
)

// SystemMemory describes the machine, or the cgroup that leaves this process the least memory.
type SystemMemory struct {
	// UsedBytes excludes the page cache, which the kernel reclaims, and AvailableBytes includes it. Swap does not count.
	UsedBytes, AvailableBytes int64
}

// cgroupLayout names the files of one version of the memory controller.
type cgroupLayout struct {
	directory, usageFile string
	limitFiles           []string
	// cacheKeys are lines of memory.stat. They exclude tmpfs, which the kernel cannot reclaim.
	cacheKeys []string
}

var (
	cgroupVersion1 = cgroupLayout{
		directory: "sys/fs/cgroup/memory", usageFile: "memory.usage_in_bytes", limitFiles: []string{"memory.limit_in_bytes"},
		cacheKeys: []string{"total_active_file", "total_inactive_file"},
	}
	cgroupVersion2 = cgroupLayout{
		directory: "sys/fs/cgroup", usageFile: "memory.current", limitFiles: []string{"memory.max", "memory.high"},
		cacheKeys: []string{"active_file", "inactive_file", "slab_reclaimable"},
	}
)

// ReadSystemMemory takes the root of the file system, and fails without Linux's /proc.
func ReadSystemMemory(root fs.FS) (SystemMemory, error) {
	kibibytes, err := readCounters(root, "proc/meminfo")
	if err != nil {
		return SystemMemory{}, err
	}
	availableKiB, isReported := kibibytes["MemAvailable:"]
	if !isReported {
		return SystemMemory{}, errors.New("/proc/meminfo has no MemAvailable")
	}
	machineBytes := kibibytes["MemTotal:"] << 10
	least := SystemMemory{UsedBytes: machineBytes - availableKiB<<10, AvailableBytes: availableKiB << 10}
	// A kernel without cgroups has no such file.
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(memberships)) {
		_, membership, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(membership, ":")
		layout := cgroupVersion2
		if slices.Contains(strings.Split(controllers, ","), "memory") {
			layout = cgroupVersion1
		} else if controllers != "" {
			continue
		}
		// Each ancestor's limit applies too. A container may see its own cgroup as the root, and lack the other directories.
		for group = path.Join("/", group); ; group = path.Dir(group) {
			if memory, isLimited := layout.readMemory(root, group, machineBytes); isLimited && memory.AvailableBytes < least.AvailableBytes {
				least = memory
			}
			if group == "/" {
				break
			}
		}
	}
	return least, nil
}

// readMemory returns false unless group has a limit below machineBytes.
func (c cgroupLayout) readMemory(root fs.FS, group string, machineBytes int64) (memory SystemMemory, isLimited bool) {
	directory, limitBytes := path.Join(c.directory, group), machineBytes
	for _, name := range c.limitFiles {
		// The file of a group without a limit is absent, or says "max".
		if value, err := readNumber(root, path.Join(directory, name)); err == nil {
			limitBytes = min(limitBytes, value)
		}
	}
	if limitBytes == machineBytes {
		return SystemMemory{}, false
	}
	usedBytes, usageError := readNumber(root, path.Join(directory, c.usageFile))
	counters, counterError := readCounters(root, path.Join(directory, "memory.stat"))
	for _, key := range c.cacheKeys {
		usedBytes = max(usedBytes-counters[key], 0)
	}
	return SystemMemory{UsedBytes: usedBytes, AvailableBytes: max(limitBytes-usedBytes, 0)}, usageError == nil && counterError == nil
}

func readNumber(root fs.FS, name string) (int64, error) {
	content, err := fs.ReadFile(root, name)
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64)
}

// readCounters returns the second word of each line by its first.
func readCounters(root fs.FS, name string) (map[string]int64, error) {
	content, err := fs.ReadFile(root, name)
	if err != nil {
		return nil, fmt.Errorf("read the memory's counters: %w", err)
	}
	counters := map[string]int64{}
	for line := range strings.Lines(string(content)) {
		key, rest, _ := strings.Cut(line, " ")
		word, _, _ := strings.Cut(strings.TrimSpace(rest), " ")
		if value, err := strconv.ParseInt(word, 10, 64); err == nil {
			counters[key] = value
		}
	}
	return counters, nil
}
