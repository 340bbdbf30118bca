package node

import (
	"cmp"
	"context"
	"os"
	"sync"

	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/shortage"
	"github.com/cervane/cervane/internal/settlement/ledger"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// serveShortages precedes the role's start function, whose garbage the monitor limits too.
func (e *Environment) serveShortages() {
	monitor := &shortage.MemoryMonitor{
		Reporter: e.shortages, Root: cmp.Or(e.options.SystemFiles, os.DirFS("/")), GetResidentBytes: getResidentBytes,
	}
	if e.ID.Role == config.RoleLedger || e.ID.Role == config.RoleFinder {
		monitor.GetStateSize = func() shortage.StateSize {
			if !e.isStarted.Load() {
				return shortage.StateSize{}
			}
			return e.getStateSize()
		}
	}
	pb.RegisterShortageServiceServer(e.Server, e.shortages)
	e.Go("monitor the memory", func(ctx context.Context) error {
		if err := monitor.MonitorMemory(ctx); err != nil {
			e.Logger.Warn("the available memory is unknown, so it limits no writes", "error", err)
		}
		return nil
	})
}

// watchShortages returns shortage.Watcher.GetCause of a running watcher.
func (e *Environment) watchShortages() (getCause func(ledger uint32) shortage.Cause) {
	getClient := func(id config.NodeID) pb.ShortageServiceClient {
		return pb.NewShortageServiceClient(e.network.GetConnection(id))
	}
	watcher := shortage.NewWatcher(e.network.GetCluster, getClient, e.Logger, e.Metrics)
	e.Go("watch for shortages", watcher.WatchNodes)
	e.describeRefusals = watcher.DescribeRefusals
	return watcher.GetCause
}

// ledgerSize is a ledger's size after its latest entry. Reading it does not wait for the state lock, which a snapshot's
// installation holds while the memory grows.
type ledgerSize struct {
	mutex sync.Mutex
	size  shortage.StateSize
}

// observeState needs the replica's state lock.
func (s *ledgerSize) observeState(state *ledger.Ledger) {
	deferredCount, deferredBytes := state.EstimateRelease()
	size := shortage.StateSize{RecordCount: state.CountRecords(), DeferredCount: deferredCount, DeferredBytes: deferredBytes}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.size = size
}

func (s *ledgerSize) getSize() shortage.StateSize {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.size
}
