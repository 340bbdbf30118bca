// Package longtest marks the tests that "go test -short" omits, and limits how many clusters the tests run at once.
package longtest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	// minSlotCount is the most tests that "go test ./..." runs at once on two cores.
	minSlotCount = 4
	// coresPerSlot leaves a loaded cluster of 15 processes enough CPU time for its election timeouts.
	coresPerSlot = 3
	pollInterval = 50 * time.Millisecond
)

var (
	// waitMutex lets one test of this process compete at a time, so that each package gets an equal share of the slots.
	waitMutex sync.Mutex
	// holders has the name of each test of this process that holds a slot.
	holders sync.Map
)

// SkipIfShort skips a test that takes over a few seconds.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("runs only without -short")
	}
}

// AcquireClusterSlot calls SkipIfShort, and then waits for one of the slots that all test processes of the user share.
// Without that limit, parallel tests of parallel packages start hundreds of clusters. The slot covers the test's further
// clusters and its subtests, and is released when the test ends. A parallel test calls t.Parallel first.
func AcquireClusterSlot(t testing.TB) {
	t.Helper()
	SkipIfShort(t)
	if holdsSlot(t.Name()) {
		return
	}
	waitMutex.Lock()
	defer waitMutex.Unlock()
	slotCount := max(minSlotCount, runtime.NumCPU()/coresPerSlot)
	release, err := waitForSlot(filepath.Join(os.TempDir(), fmt.Sprint("cervane-test-slots-", os.Getuid())), slotCount)
	if err != nil {
		t.Fatalf("acquire a cluster slot: %v", err)
	}
	holders.Store(t.Name(), nil)
	t.Cleanup(func() {
		holders.Delete(t.Name())
		release()
	})
}

// holdsSlot reports whether the test with name, or one of its ancestors, holds a slot.
func holdsSlot(name string) bool {
	if _, isHolder := holders.Load(name); isHolder {
		return true
	}
	separatorIndex := strings.LastIndexByte(name, '/')
	return separatorIndex >= 0 && holdsSlot(name[:separatorIndex])
}

// waitForSlot locks one of slotCount files in directory.
func waitForSlot(directory string, slotCount int) (release func(), err error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	for ; ; time.Sleep(pollInterval) {
		for index := range slotCount {
			file, err := os.Create(filepath.Join(directory, fmt.Sprint(index)))
			if err != nil {
				return nil, err
			}
			err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
			if err == nil {
				return func() { file.Close() }, nil
			}
			file.Close()
			if !errors.Is(err, syscall.EWOULDBLOCK) {
				return nil, err
			}
		}
	}
}
