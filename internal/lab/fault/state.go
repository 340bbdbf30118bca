package fault

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// State holds the faults that are active inside one node. It implements
// node.Faults, and is safe for concurrent use.
type State struct {
	setMutex sync.Mutex
	current  atomic.Pointer[stateVersion]
}

type stateVersion struct {
	*pb.FaultState
	// replaced is closed when a later version takes effect.
	replaced chan struct{}
}

// NewState returns a state without faults.
func NewState() *State {
	state := &State{}
	state.current.Store(&stateVersion{FaultState: &pb.FaultState{}, replaced: make(chan struct{})})
	return state
}

// Set replaces every active fault, unless faults is older than the current state.
func (s *State) Set(faults *pb.FaultState) {
	s.setMutex.Lock()
	defer s.setMutex.Unlock()
	if previous := s.current.Load(); faults.Sequence >= previous.Sequence {
		s.current.Store(&stateVersion{FaultState: faults, replaced: make(chan struct{})})
		close(previous.replaced)
	}
}

// GetWatcherLag returns how long the watcher must hold back what it hears.
func (s *State) GetWatcherLag() time.Duration {
	return convertMilliseconds(s.current.Load().WatcherLagMs)
}

// GetTimeShift returns what to add to the time of the node's group.
func (s *State) GetTimeShift() time.Duration {
	return convertMilliseconds(s.current.Load().TimeShiftMs)
}

// GetClockOffset returns the skew to add to the node's wall clock.
func (s *State) GetClockOffset() time.Duration {
	return convertMilliseconds(s.current.Load().ClockSkewMs)
}

// DrawCopyCount returns how many copies of a message to send: 0, 1 or 2.
func (s *State) DrawCopyCount() int {
	faults := s.current.Load()
	switch {
	case rand.Uint32N(100) < faults.LossPercent:
		return 0
	case rand.Uint32N(100) < faults.DuplicatePercent:
		return 2
	}
	return 1
}

// WrapFileSystem subjects a file system to the disk faults.
func (s *State) WrapFileSystem(fileSystem vfs.FS) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		faults := s.current.Load()
		switch operation.Kind {
		case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
			if faults.DiskFull {
				return syscall.ENOSPC
			}
		case errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo:
			time.Sleep(convertMilliseconds(faults.DiskDelayMs))
		}
		return nil
	}))
}

// direction is that of a message, as seen from this node.
type direction bool

const (
	inbound  direction = false
	outbound direction = true
)

// clientName stands for every client of a gateway among the names of peers.
const clientName = ""

// isBlocked reports whether a partition stops messages from or to a peer.
func (v *stateVersion) isBlocked(peerName string, direction direction) bool {
	return slices.ContainsFunc(v.LinkBlocks, func(block *pb.LinkBlock) bool {
		coversDirection := (direction == inbound && block.Inbound) || (direction == outbound && block.Outbound)
		return coversDirection && !slices.Contains(block.ReachableNodes, peerName)
	})
}

// waitForLink blocks while a partition stops the messages, as TCP does.
func (s *State) waitForLink(ctx context.Context, peerName string, direction direction) error {
	for {
		version := s.current.Load()
		if !version.isBlocked(peerName, direction) {
			return nil
		}
		select {
		case <-version.replaced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
