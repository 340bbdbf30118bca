package logarchive

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/base/chunks"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/replication/archivestore/archivetest"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

type groupKey struct{}

// appendStream is a call of Append without a transport.
type appendStream struct {
	grpc.ServerStream
	ctx       context.Context
	requests  chan *pb.ArchiveRequest
	responses chan *pb.ArchiveResponse
}

func (s *appendStream) Context() context.Context { return s.ctx }

func (s *appendStream) Send(response *pb.ArchiveResponse) error {
	s.responses <- response
	return nil
}

func (s *appendStream) Recv() (*pb.ArchiveRequest, error) {
	select {
	case request := <-s.requests:
		return request, nil
	case <-s.ctx.Done():
		return nil, io.EOF
	}
}

func startService(t testing.TB, fileSystem vfs.FS, directory string) *Service {
	t.Helper()
	clock := NewClock()
	store, err := archivestore.Open(archivestore.Options{FS: fileSystem, Directory: directory, Now: clock.GetTime})
	require.NoError(t, err)
	service := NewService(ServiceConfig{
		Store: store, Clock: clock, OnCommitted: func(string, core.CommitBound) {}, OnFailure: func(err error) { t.Error(err) },
		IdentifyGroup: func(ctx context.Context) (string, error) { return ctx.Value(groupKey{}).(string), nil },
	})
	t.Cleanup(func() {
		service.WaitForCalls()
		require.NoError(t, store.Close())
	})
	return service
}

// openAppendStream returns the stream of a leader of term 1 that has appended entry 1.
func openAppendStream(t testing.TB, service *Service, group string) *appendStream {
	stream := &appendStream{
		ctx:      context.WithValue(t.Context(), groupKey{}, group),
		requests: make(chan *pb.ArchiveRequest), responses: make(chan *pb.ArchiveResponse, 1),
	}
	go service.Append(stream) //nolint:errcheck // It returns io.EOF at the end of the test.
	first := buildAppend(1, 1, "a")
	first.ChainStart = &pb.ArchiveChainStart{Base: &pb.ArchivePosition{}}
	for _, request := range []*pb.ArchiveRequest{{Term: 1}, first} {
		stream.requests <- request
		<-stream.responses
	}
	return stream
}

func TestDelayedAppendSharesAnotherGroupsSync(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const syncDuration, syncDelay = time.Millisecond, 10 * time.Millisecond
		var syncCount atomic.Int32
		service := startService(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt {
				time.Sleep(syncDuration)
				syncCount.Add(1)
			}
			return nil
		})), "archive")
		ledger, shard := openAppendStream(t, service, "ledger"), openAppendStream(t, service, "shard")
		for index, step := range []struct{ maxSyncDelay, shardDelay, expectedDelay time.Duration }{
			{expectedDelay: syncDuration},
			{maxSyncDelay: syncDelay, expectedDelay: syncDelay + syncDuration},
			{maxSyncDelay: time.Hour, expectedDelay: maxSyncDelay + syncDuration},
			{maxSyncDelay: syncDelay, shardDelay: syncDelay / 2, expectedDelay: syncDelay/2 + syncDuration},
		} {
			request, start := buildAppend(1, uint64(index+2), "b"), time.Now()
			request.MaxSyncDelayNs = int64(step.maxSyncDelay)
			syncCount.Store(0)
			ledger.requests <- request
			if step.shardDelay > 0 {
				time.Sleep(step.shardDelay)
				shard.requests <- buildAppend(1, 2, "b")
			}
			if response := <-ledger.responses; !response.IsAppended || time.Since(start) != step.expectedDelay || syncCount.Load() != 1 {
				t.Errorf("step_index=%d: is_appended=%t after %v and sync_count=%d, expected true after %v and 1",
					index, response.IsAppended, time.Since(start), syncCount.Load(), step.expectedDelay)
			}
		}
	})
}

// uploadStream is a call of SaveSnapshot without a transport.
type uploadStream struct {
	grpc.ServerStream
	ctx    context.Context
	source io.Reader
}

func (s *uploadStream) Context() context.Context { return s.ctx }

func (s *uploadStream) SendAndClose(*pb.ArchiveEmpty) error { return nil }

func (s *uploadStream) Recv() (*pb.ArchiveSnapshotChunk, error) {
	data := make([]byte, chunks.MaxBytes)
	count, err := s.source.Read(data)
	return &pb.ArchiveSnapshotChunk{Data: data[:count]}, err
}

func TestUploadBesideAFastLogGetsHalfOfItsRate(t *testing.T) {
	t.Parallel()
	const entryBytes, entryInterval, entryCount, stateEntryCount = 1 << 20, 50 * time.Millisecond, 81, 8
	state := make([]byte, stateEntryCount*entryBytes)
	_, _ = rand.Read(state)
	snapshot := archivetest.ExportSnapshot(t, testGroup, 1, state)
	synctest.Test(t, func(t *testing.T) {
		service := startService(t, vfs.NewMem(), "archive")
		stream := openAppendStream(t, service, testGroup)
		// The first segment has no time, so the rate is known from the third one on.
		for range 2 {
			checkpoint, err := service.config.Store.Seal()
			require.NoError(t, err)
			checkpoint.Close()
		}
		for index := uint64(2); index < 2+entryCount; index++ {
			time.Sleep(entryInterval)
			request := buildAppend(1, index, string(state[:entryBytes]))
			request.Committed = &pb.ArchivePosition{Term: 1, Index: index - 1}
			stream.requests <- request
			<-stream.responses
		}
		start := time.Now()
		require.NoError(t, service.SaveSnapshot(&uploadStream{ctx: stream.ctx, source: snapshot}))
		if duration, expected := time.Since(start), 2*stateEntryCount*entryInterval; duration < expected*3/4 || duration > expected*5/4 {
			t.Errorf("the upload took %v, expected about %v", duration, expected)
		}
	})
}

// BenchmarkAppend has 16 groups, each of which awaits the response to one entry of 128 KiB before it sends the next.
func BenchmarkAppend(b *testing.B) {
	const groupCount, entryBytes = 16, 128 << 10
	service, data := startService(b, vfs.Default, b.TempDir()), make([]byte, entryBytes)
	var streams []*appendStream
	for number := range groupCount {
		streams = append(streams, openAppendStream(b, service, fmt.Sprint("group-", number)))
	}
	b.SetBytes(groupCount * entryBytes)
	for index := uint64(2); b.Loop(); index++ {
		for _, stream := range streams {
			request := buildAppend(1, index, "")
			request.Entries.Entries[0].Data, request.Committed = data, &pb.ArchivePosition{Term: 1, Index: index - 1}
			stream.requests <- request
		}
		for _, stream := range streams {
			if !(<-stream.responses).IsAppended {
				b.Fatalf("index=%d was not appended", index)
			}
		}
	}
}
