package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// lossPollInterval bounds the delay from the report of a loss to the rebuild.
	lossPollInterval = 100 * time.Millisecond
	// copyPollInterval separates the requests for a copy while the loss lasts.
	copyPollInterval = time.Second
	// copyHeaderTimeout bounds the wait for the first answer of the archive.
	copyHeaderTimeout = 5 * time.Second
	// rebuildWitnessTimeout bounds the wait for silent witnesses. Only a witness can show that the group had
	// continued while it was detached.
	rebuildWitnessTimeout = 10 * time.Second
)

// ErrRebuilt stops a replica that has replaced its data with the log archive's copy. The caller starts it again, with
// a new state machine.
var ErrRebuilt = errors.New("the replica has been rebuilt from the log archive")

// errRebuilding is the rebuildState.obstacle while the archive's copy is being requested or loaded.
var errRebuilding = errors.New("the replica is loading the log archive's copy")

// rebuildState is the log archive's part in a loss of data. coreMutex guards it.
type rebuildState struct {
	// isExhausted is true if the archive has nothing to add to the replica's log.
	isExhausted bool
	// failure ended the last request for a copy, unless a later one has been answered.
	failure error
}

// getRebuildObstacle returns why a loss of data is not final yet, or nil. The caller holds coreMutex.
func (n *Node) getRebuildObstacle() error {
	switch _, isReplaceable := n.core.GetReplaceableLog(); {
	case n.archive == nil || !isReplaceable || n.rebuild.isExhausted:
		return nil
	case n.rebuild.failure != nil:
		return fmt.Errorf("the log archive may hold the data, but sends no copy; start or replace it: %w", n.rebuild.failure)
	default:
		return errRebuilding
	}
}

// convertRebuildObstacle gives errRebuilding the code after which Client.AcceptDataLoss repeats its attempt.
func convertRebuildObstacle(obstacle error) error {
	if errors.Is(obstacle, errRebuilding) {
		return status.Error(codes.Unavailable, obstacle.Error())
	}
	return status.Error(codes.FailedPrecondition, obstacle.Error())
}

// addRebuildStatus reports no loss that the archive may be about to repair. The caller holds coreMutex.
func (n *Node) addRebuildStatus(replicaStatus *pb.MemberStatus) {
	switch obstacle := n.getRebuildObstacle(); {
	case errors.Is(obstacle, errRebuilding):
		replicaStatus.DataLoss, replicaStatus.IsRebuilding = "", true
	case obstacle != nil && replicaStatus.DataLoss != "":
		replicaStatus.DataLoss += "; " + obstacle.Error()
	}
}

func (n *Node) getReplaceableLog() (last *pb.ArchivePosition, isReplaceable bool) {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	return n.core.GetReplaceableLog()
}

func (n *Node) setRebuildState(state rebuildState) {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	n.rebuild = state
}

// runRebuild asks the archive for a copy whenever the survey shows a loss, until the replica has caught up.
func (n *Node) runRebuild() {
	for interval := lossPollInterval; !n.isCaughtUp.Load() && wait.SleepUnlessDone(n.ctx, interval); {
		last, isReplaceable := n.getReplaceableLog()
		if interval = lossPollInterval; !isReplaceable {
			n.setRebuildState(rebuildState{})
			continue
		}
		interval = copyPollInterval
		isLoaded, err := n.stageArchiveCopy(last)
		n.driveCore(func(core.Instant) {
			// The others may have rebuilt the group meanwhile, and this replica may have voted in it.
			if _, isReplaceable := n.core.GetReplaceableLog(); isLoaded && isReplaceable {
				n.cancel(ErrRebuilt)
			}
			if err != nil && isReplaceable && n.rebuild.failure == nil && !n.awaitsBootstrap() {
				n.config.Logger.Error("cannot load the log archive's copy", "error", err)
			}
			n.rebuild = rebuildState{isExhausted: err == nil && !isLoaded, failure: err}
		})
		if !errors.Is(context.Cause(n.ctx), ErrRebuilt) {
			n.discardStagedCopy()
		}
	}
}

// stageArchiveCopy writes the archive's copy beside the replica's data, if that copy is later than last.
func (n *Node) stageArchiveCopy(last *pb.ArchivePosition) (isLoaded bool, err error) {
	link := n.getArchiveLink()
	var witnesses sync.WaitGroup
	defer witnesses.Wait()
	ctx, cancel := context.WithCancel(link.ctx)
	defer cancel()
	watchdog := time.AfterFunc(copyHeaderTimeout, cancel)
	defer watchdog.Stop()
	stream, err := link.routes[directRouteIndex].FetchCopy(ctx, last)
	if err != nil {
		return false, err
	}
	first, err := stream.Recv()
	if errors.Is(err, io.EOF) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	n.setRebuildState(rebuildState{})
	n.config.Logger.Warn("rebuilding from the log archive", "last", last, "copy", first.Header)
	witnesses.Go(func() { n.waitForWitnesses(ctx) })
	store, err := storage.OpenReplacement(n.config.getStorageOptions())
	if err != nil {
		return false, err
	}
	err = core.LoadArchiveCopy(store, first.Header, func() (*pb.ArchiveCopyPart, error) {
		watchdog.Reset(transferStallTimeout)
		if n.isCaughtUp.Load() {
			cancel()
		}
		return stream.Recv()
	})
	if err = errors.Join(err, store.Close()); err != nil {
		return false, err
	}
	watchdog.Stop()
	witnesses.Wait()
	return true, nil
}

// waitForWitnesses returns once each witness has answered, so that the survey after the rebuild hears it too.
func (n *Node) waitForWitnesses(ctx context.Context) {
	if n.config.ListWitnesses == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, rebuildWitnessTimeout)
	defer cancel()
	for silent := n.config.ListWitnesses(); ; {
		var calls sync.WaitGroup
		for index, witness := range silent {
			calls.Go(func() {
				if _, err := witness(ctx, &pb.WitnessQuery{}); err == nil {
					silent[index] = nil
				}
			})
		}
		calls.Wait()
		silent = slices.DeleteFunc(silent, func(witness Witness) bool { return witness == nil })
		if len(silent) == 0 || !wait.SleepUnlessDone(ctx, lossPollInterval) {
			return
		}
	}
}

func (n *Node) discardStagedCopy() {
	if err := storage.DiscardReplacement(n.config.getStorageOptions()); err != nil {
		n.config.Logger.Warn("cannot remove an unused copy of the log archive", "error", err)
	}
}

// installStagedCopy follows ErrRebuilt, once the store is closed. A log with entries goes to the quarantine.
func (n *Node) installStagedCopy() error {
	options := n.config.getStorageOptions()
	if n.core.HasLog() {
		if err := storage.Quarantine(options); err != nil {
			return err
		}
	}
	return storage.InstallReplacement(options)
}
