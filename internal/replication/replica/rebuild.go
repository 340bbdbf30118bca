package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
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
	// archiveStartTimeout bounds the first wait of a rebooted group for its archive, from the start of the replica. The
	// survey then reports any loss that it finds without the archive.
	archiveStartTimeout = 10 * time.Second
	// peerRebuildTimeout bounds the time in which a peer that has loaded the copy restarts, or one has yet to request it.
	peerRebuildTimeout = 10 * time.Second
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
	switch _, isNeeded := n.core.GetArchiveQuery(); {
	case n.archive == nil || !isNeeded || n.rebuild.isExhausted:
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
	_, isReplaceable := n.core.GetReplaceableLog()
	switch obstacle := n.getRebuildObstacle(); {
	case errors.Is(obstacle, errRebuilding) && isReplaceable, replicaStatus.DataLoss != "" && n.awaitsRebuildOfPeers():
		replicaStatus.DataLoss, replicaStatus.AwaitedWrites, replicaStatus.IsRebuilding = "", nil, true
	case obstacle != nil && !errors.Is(obstacle, errRebuilding) && replicaStatus.DataLoss != "":
		replicaStatus.DataLoss += "; " + obstacle.Error()
	}
}

// awaitsRebuildOfPeers reports whether the replica has a proven copy that a peer is loading too. The caller holds coreMutex.
func (n *Node) awaitsRebuildOfPeers() bool {
	return n.core.HasProvenCopy() && time.Since(n.startedAt)-n.peerRebuildingAt < peerRebuildTimeout
}

// observeRebuildOfPeers counts only a peer with a shorter log, because one with the copy may itself await this replica.
func (n *Node) observeRebuildOfPeers() {
	n.coreMutex.Lock()
	hasProvenCopy, own := n.core.HasProvenCopy(), n.core.GetStatus(n.readClocks())
	n.coreMutex.Unlock()
	isLoading := func(peer *pb.MemberStatus) bool { return peer.GetIsRebuilding() && peer.LastIndex < own.LastIndex }
	if hasProvenCopy && own.DataLoss != "" && slices.ContainsFunc(n.fetchPeerStatuses(), isLoading) {
		n.driveCore(func(now core.Instant) { n.peerRebuildingAt = now.Monotonic })
	}
}

func (n *Node) getArchiveQuery() (last *pb.ArchivePosition, isNeeded bool) {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	return n.core.GetArchiveQuery()
}

func (n *Node) setRebuildState(state rebuildState) {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	n.rebuild = state
}

// runRebuild asks the archive for a copy whenever the survey shows a loss, until the replica has caught up.
func (n *Node) runRebuild() {
	for interval := lossPollInterval; !n.isCaughtUp.Load() && wait.SleepUnlessDone(n.ctx, interval); {
		n.observeRebuildOfPeers()
		last, isNeeded := n.getArchiveQuery()
		if interval = lossPollInterval; !isNeeded {
			n.setRebuildState(rebuildState{})
			continue
		}
		interval = copyPollInterval
		header, err := n.stageArchiveCopy(last)
		isLoaded := header != nil
		n.driveCore(func(core.Instant) {
			// The others may have rebuilt the group meanwhile, and this replica may have voted in it.
			if isLoaded && n.core.AcceptsArchiveCopy(header) {
				n.cancel(ErrRebuilt)
			}
			if err != nil && n.rebuild.failure == nil && !n.awaitsBootstrap() {
				n.config.Logger.Error("cannot load the log archive's copy", "error", err)
			}
			n.rebuild = rebuildState{isExhausted: err == nil && !isLoaded, failure: err}
		})
		if !errors.Is(context.Cause(n.ctx), ErrRebuilt) {
			n.discardStagedCopy()
		}
	}
}

// stageArchiveCopy writes the archive's copy beside the replica's data, if that copy is later than last and may
// replace the log. Otherwise the header is nil.
func (n *Node) stageArchiveCopy(last *pb.ArchivePosition) (*pb.ArchiveCopyPart_Header, error) {
	link := n.getArchiveLink()
	var witnesses sync.WaitGroup
	defer witnesses.Wait()
	ctx, cancel := context.WithCancel(link.ctx)
	defer cancel()
	watchdog := time.AfterFunc(copyHeaderTimeout, cancel)
	defer watchdog.Stop()
	stream, err := link.routes[directRouteIndex].FetchCopy(ctx, last)
	if err != nil {
		return nil, err
	}
	first, err := stream.Recv()
	if errors.Is(err, io.EOF) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	header, isAccepted, isProven := first.Header, false, false
	if n.driveCore(func(core.Instant) { isAccepted = n.core.AcceptsArchiveCopy(header) }); !isAccepted {
		return nil, nil
	}
	if err := n.store.MergeAttachment(header); err != nil {
		return nil, err
	}
	n.setRebuildState(rebuildState{})
	n.config.Logger.Warn("rebuilding from the log archive", "last", last, "copy", header)
	witnesses.Go(func() { isProven = n.proveCopy(ctx, header) })
	store, err := storage.OpenReplacement(n.config.getStorageOptions())
	if err != nil {
		return nil, err
	}
	err = core.LoadArchiveCopy(store, header, func() (*pb.ArchiveCopyPart, error) {
		watchdog.Reset(transferStallTimeout)
		if n.isCaughtUp.Load() {
			cancel()
		}
		return stream.Recv()
	})
	if err == nil {
		watchdog.Stop()
		witnesses.Wait()
		header.IsProven = isProven
		err = store.RecordArchiveCopy(header)
	}
	if err = errors.Join(err, store.Close()); err != nil {
		return nil, err
	}
	return header, nil
}

// waitForArchiveAfterReboot precedes a query of the witnesses. If their disks are old too, only the archive knows of the
// later commits, and a leader that is elected without its answer serves the old log.
func (n *Node) waitForArchiveAfterReboot() {
	n.coreMutex.Lock()
	link, mayBeRolledBack, isRepeated := n.archive, n.core.MayBeRolledBack(), n.core.AwaitsArchive() || n.core.AwaitsTimeSource()
	n.coreMutex.Unlock()
	deadline := n.startedAt.Add(archiveStartTimeout)
	if isRepeated {
		// The archive may answer a ping but no query.
		wait.SleepUnlessDone(n.ctx, lossPollInterval)
		deadline = time.Now().Add(copyHeaderTimeout)
	}
	if link == nil || !mayBeRolledBack && !isRepeated {
		return
	}
	ctx, cancel := context.WithDeadline(link.ctx, deadline)
	defer cancel()
	if stream, err := link.routes[directRouteIndex].Ping(ctx, &pb.ArchiveEmpty{}, grpc.WaitForReady(true)); err == nil {
		// The query follows after any result.
		_, _ = stream.Recv()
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
