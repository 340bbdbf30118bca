package replica

import (
	"context"
	"math"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/replication/logarchive"
	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// testArchive is a log archive on a loopback socket.
type testArchive struct {
	store      *archivestore.Store
	connection *grpc.ClientConn
	// uploadCount uploads of snapshots have begun. They wait while holdsUploads is set.
	uploadCount  atomic.Int32
	holdsUploads atomic.Bool
}

func startArchive(t *testing.T) *testArchive {
	t.Helper()
	clock, archive := logarchive.NewClock(), new(testArchive)
	var err error
	archive.store, err = archivestore.Open(archivestore.Options{FS: vfs.NewMem(), Directory: "archive", Now: clock.GetTime})
	requireNoError(t, err)
	server := grpc.NewServer(grpc.StreamInterceptor(func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
		if info.FullMethod == pb.LogArchiveService_SaveSnapshot_FullMethodName {
			for archive.uploadCount.Add(1); archive.holdsUploads.Load() && stream.Context().Err() == nil; {
				time.Sleep(time.Millisecond)
			}
			if err := stream.Context().Err(); err != nil {
				return err
			}
		}
		return handle(service, stream)
	}))
	pb.RegisterLogArchiveServiceServer(server, logarchive.NewService(logarchive.ServiceConfig{
		Store: archive.store, Clock: clock, IdentifyGroup: func(context.Context) (string, error) { return testGroupName, nil },
		OnCommitted: func(string, core.CommitBound) {}, OnFailure: func(err error) { t.Error(err) },
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	go server.Serve(listener) //nolint:errcheck // It fails only when the test stops it.
	t.Cleanup(server.Stop)
	archive.connection, err = grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	requireNoError(t, err)
	t.Cleanup(func() { archive.connection.Close() })
	return archive
}

func (g *testGroup) setArchive(archive *testArchive) {
	g.configure = func(config *Config) { config.Archive = archive.connection }
	for _, member := range g.members {
		member.node.SetArchive(archive.connection)
	}
}

// waitForArchiveStatus waits for a detachment whose reason contains expected, or for an empty one until the group is attached.
func (g *testGroup) waitForArchiveStatus(expected string) {
	g.t.Helper()
	waitUntil(g.t, "detachment_reason="+expected, func() bool {
		leader, _ := g.waitForLeader()
		status := leader.node.GetStatus().GetArchive()
		return status != nil && strings.Contains(status.DetachmentReason, expected) && (status.DetachmentReason == "") == (expected == "")
	})
}

// startHeldUpload returns a group whose leader has begun to send the only snapshot to an empty archive.
func startHeldUpload(t *testing.T) (g *testGroup, archive *testArchive, leader *testMember) {
	t.Helper()
	archive, g = startArchive(t), startGroup(t, nil)
	archive.holdsUploads.Store(true)
	g.addKey("first")
	leader, _ = g.waitForLeader()
	leader.node.takeSnapshot(true)
	g.setArchive(archive)
	waitUntil(t, "an upload", func() bool { return archive.uploadCount.Load() > 0 })
	return g, archive, leader
}

func TestNextLeaderCompletesAChainThatStartsAfterItsSnapshot(t *testing.T) {
	t.Parallel()
	g, archive, leader := startHeldUpload(t)
	g.killMember(leader)
	g.waitForLeader()
	archive.holdsUploads.Store(false)
	g.waitForArchiveStatus("")
}

func TestUploadOutlastsAChangeOfTheRoute(t *testing.T) {
	t.Parallel()
	g, archive, leader := startHeldUpload(t)
	leader.node.getArchiveLink().setRoute(directRouteIndex + 1)
	archive.holdsUploads.Store(false)
	g.waitForArchiveStatus("")
	if nextLeader, _ := g.waitForLeader(); nextLeader == leader && archive.uploadCount.Load() != 1 {
		t.Errorf("upload_count=%d, expected 1", archive.uploadCount.Load())
	}
}

func TestIdleGroupReplacesADamagedFileOfTheArchive(t *testing.T) {
	t.Parallel()
	archive, g := startArchive(t), startGroup(t, nil)
	g.setArchive(archive)
	g.waitForArchiveStatus("")
	archive.holdsUploads.Store(true)
	requireNoError(t, archive.store.ReportDamage(1))
	g.waitForArchiveStatus("damaged file")
	archive.holdsUploads.Store(false)
	g.waitForArchiveStatus("")
	if state := archive.store.GetGroup(testGroupName); state.IsDamaged || state.SnapshotIndex == 0 {
		t.Errorf("state=%+v, expected a new snapshot", state)
	}
}

func TestCorruptLastReplicaIsQuarantinedOnlyIfTheArchiveHasItsLog(t *testing.T) {
	t.Parallel()
	for _, isArchived := range []bool{true, false} {
		archive, g := startArchive(t), startGroup(t, nil)
		g.setArchive(archive)
		g.waitForArchiveStatus("")
		leader, followers := g.waitForLeader()
		g.killMember(followers[0])
		g.killMember(followers[1])
		last := leader.node
		// A leader may step down before it has sent its last entry.
		waitUntil(t, "a log that no longer grows and is archived", func() bool {
			status, tailIndex := last.GetStatus(), archive.store.GetGroup(testGroupName).Tail.Index
			if status.Role == pb.MemberRole_MEMBER_ROLE_LEADER {
				return false
			}
			if entries, err := last.store.Log.Entries(tailIndex, status.LastIndex+1, math.MaxInt); err == nil {
				requireNoError(t, archive.store.Append(testGroupName, entries, archivestore.Position{}))
			}
			return status.LastIndex == tailIndex
		})
		if !isArchived {
			requireNoError(t, archive.store.StartChain(testGroupName, archivestore.Position{}))
		}
		last.stopIfCorrupt(storage.ErrCorrupt)
		<-last.Done()
		leader.node = nil
		leader.server.Stop()
		if actual := storage.HasQuarantine(last.config.getStorageOptions()); actual != isArchived {
			t.Errorf("is_archived=%t: has_quarantine=%t", isArchived, actual)
		}
	}
}
