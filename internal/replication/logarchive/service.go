package logarchive

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/chunks"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// stopTimeout bounds the wait for the leaders to learn of a stop.
	stopTimeout = 250 * time.Millisecond
	// commitReportInterval separates two calls of OnCommitted for one stream, in the group's time or, while that stands
	// still, in the archive's.
	commitReportInterval = 100 * time.Millisecond
	leasePollInterval    = 5 * time.Millisecond
	// maxSyncDelay limits pb.ArchiveRequest.max_sync_delay_ns to a small part of a leader's timeouts.
	maxSyncDelay = 25 * time.Millisecond
)

var errStatusStopped = status.Error(codes.Unavailable, ErrStopped.Error())

// ServiceConfig connects a Service to its process.
type ServiceConfig struct {
	Store *archivestore.Store
	// ID is the pb.ArchiveLeaseToken.archive_id.
	ID uint32
	// Clock is the source of the store's times.
	Clock *Clock
	// IdentifyGroup authenticates the sender of an RPC, and fails with a gRPC status unless it is a replica.
	IdentifyGroup func(ctx context.Context) (group string, err error)
	// OnCommitted receives a commit of group that is durable in the archive.
	OnCommitted func(group string, committed core.CommitBound)
	// OnFailure receives a failure of the store, after which the process must stop.
	OnFailure func(err error)
}

// Service implements pb.LogArchiveServiceServer.
type Service struct {
	pb.UnimplementedLogArchiveServiceServer
	config    ServiceConfig
	archive   *Archive
	startTime time.Time
	// stopped is closed after Archive.Stop.
	stopped         chan struct{}
	openStreamCount atomic.Int32
	congestion      disk.Congestion
	// callsMutex is held for reading by each call that uses the store's files.
	callsMutex sync.RWMutex
}

// NewService takes a store that has just been opened.
func NewService(config ServiceConfig) *Service {
	return &Service{config: config, archive: New(config.Store, config.ID, rand.Uint64()), startTime: time.Now(), stopped: make(chan struct{})}
}

// RevokeLeases starts a graceful stop, so that no group waits for the end of its lease.
func (s *Service) RevokeLeases() {
	s.archive.Stop()
	close(s.stopped)
	for deadline := time.Now().Add(stopTimeout); s.openStreamCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}

// ConfirmLeases returns once each group is either marked as detached, or has shown that the store has all that it had
// committed before the call. Without it, a group that is cut off stays attached until another one sends a request.
func (s *Service) ConfirmLeases(ctx context.Context) error {
	for since := time.Since(s.startTime); ; {
		if areRenewed, err := s.archive.CheckLeases(time.Since(s.startTime), since); areRenewed || err != nil {
			return err
		}
		if err := wait.SleepFor(ctx, leasePollInterval); err != nil {
			return err
		}
	}
}

// WaitForCalls follows RevokeLeases and the stop of the server. The store may then be closed.
func (s *Service) WaitForCalls() {
	s.callsMutex.Lock()
	defer s.callsMutex.Unlock()
	s.config.Store = nil
}

// serveCall runs handle with the caller's group.
func (s *Service) serveCall(ctx context.Context, handle func(group string) error) error {
	group, err := s.config.IdentifyGroup(ctx)
	if err != nil {
		return err
	}
	s.callsMutex.RLock()
	defer s.callsMutex.RUnlock()
	if s.config.Store == nil {
		return errStatusStopped
	}
	return handle(group)
}

// Ping implements the log archive service.
func (s *Service) Ping(_ *pb.ArchiveEmpty, stream pb.LogArchiveService_PingServer) error {
	return s.serveCall(stream.Context(), func(string) error { return nil })
}

// pendingResponse awaits a synchronization. It replaces an earlier one, which it covers.
type pendingResponse struct {
	response  *pb.ArchiveResponse
	committed core.CommitBound
	// Until syncDueAt, the response may wait for another group's sync, which closes synced.
	syncDueAt time.Time
	synced    <-chan struct{}
}

// waitForOtherSync reports whether the response needs no sync of its own.
func (r *pendingResponse) waitForOtherSync() bool {
	delay := time.Until(r.syncDueAt)
	if delay <= 0 {
		return false
	}
	timer := time.NewTimer(delay)
	defer timer.Stop()
	select {
	case <-r.synced:
		return true
	case <-timer.C:
		return false
	}
}

// commitReport describes a call of OnCommitted.
type commitReport struct {
	timeMS int64
	sentAt time.Time
}

func (r commitReport) isSupersededBy(committed core.CommitBound) bool {
	return committed.TimeMS >= r.timeMS+commitReportInterval.Milliseconds() ||
		committed.TimeMS != 0 && time.Since(r.sentAt) >= commitReportInterval
}

// Append implements the log archive service. It receives requests while the store synchronizes earlier ones.
func (s *Service) Append(stream pb.LogArchiveService_AppendServer) error {
	return s.serveCall(stream.Context(), func(group string) error {
		s.openStreamCount.Add(1)
		defer s.openStreamCount.Add(-1)
		var pending atomic.Pointer[pendingResponse]
		signal, receiveErr := make(chan struct{}, 1), make(chan error, 1)
		go func() { receiveErr <- s.receiveRequests(stream, group, &pending, signal) }()
		var reported commitReport
		for stopped := s.stopped; ; {
			var err error
			select {
			case <-signal:
				next := pending.Swap(nil)
				if next == nil {
					continue
				}
				if err = s.sendResponse(stream, next); err == nil && reported.isSupersededBy(next.committed) {
					reported = commitReport{timeMS: next.committed.TimeMS, sentAt: time.Now()}
					s.config.OnCommitted(group, next.committed)
				}
			case <-stopped:
				// The leader then ends the stream.
				stopped, err = nil, stream.Send(&pb.ArchiveResponse{IsStopping: true})
			case err = <-receiveErr:
			}
			if err != nil {
				return err
			}
		}
	})
}

func (s *Service) receiveRequests(
	stream pb.LogArchiveService_AppendServer, group string, pending *atomic.Pointer[pendingResponse], signal chan struct{},
) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		s.config.Clock.ObserveGroup(group, time.Duration(request.MedianTimeNs))
		response, err := s.archive.HandleRequest(time.Since(s.startTime), group, request)
		if errors.Is(err, ErrStopped) {
			continue
		} else if err != nil {
			return s.reportFailure(err)
		}
		next := &pendingResponse{response: response}
		if response.IsAppended {
			next.committed = core.CommitBound{Term: request.Committed.GetTerm(), Index: request.Committed.GetIndex(), TimeMS: request.CommittedTimeMs}
			next.syncDueAt, next.synced = time.Now().Add(min(time.Duration(request.MaxSyncDelayNs), maxSyncDelay)), s.config.Store.WatchSync()
		}
		if replaced := pending.Load(); replaced != nil && replaced.syncDueAt.Before(next.syncDueAt) {
			next.syncDueAt = replaced.syncDueAt
		}
		pending.Store(next)
		wait.NotifyWaiter(signal)
	}
}

func (s *Service) sendResponse(stream pb.LogArchiveService_AppendServer, next *pendingResponse) error {
	if !next.waitForOtherSync() {
		startedAt := time.Now()
		if err := s.config.Store.Sync(); err != nil {
			return s.reportFailure(err)
		}
		// A call may wait for another's write before its own.
		s.congestion.ObserveLogWrite(time.Since(startedAt) / 2)
	}
	return stream.Send(next.response)
}

func (s *Service) reportFailure(err error) error {
	s.config.OnFailure(err)
	return status.Error(codes.Unavailable, err.Error())
}

// SaveSnapshot implements the log archive service.
func (s *Service) SaveSnapshot(stream pb.LogArchiveService_SaveSnapshotServer) error {
	return s.serveCall(stream.Context(), func(group string) error {
		pause, pacer := s.congestion.NewPacer(), uploadPacer{}
		err := s.config.Store.SaveSnapshot(group, &chunks.Reader{Receive: func() ([]byte, error) {
			chunk, err := stream.Recv()
			bytesPerMS, isUrgent := s.config.Store.GetUploadLimit(group, pacer.receivedBytes)
			delay := pacer.addChunk(time.Now(), len(chunk.GetData()), bytesPerMS)
			if err == nil && !isUrgent {
				pause()
				err = wait.SleepFor(stream.Context(), delay)
			}
			return chunk.GetData(), err
		}})
		if err != nil {
			return status.Errorf(codes.Aborted, "save the snapshot of group=%s: %v", group, err)
		}
		return stream.SendAndClose(&pb.ArchiveEmpty{})
	})
}

// FetchCopy implements the log archive service.
func (s *Service) FetchCopy(last *pb.ArchivePosition, stream pb.LogArchiveService_FetchCopyServer) error {
	return s.serveCall(stream.Context(), func(group string) error {
		return s.archive.SendCopy(group, last, stream.Send)
	})
}
