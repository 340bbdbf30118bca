package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/archivestore"
	"github.com/cervane/cervane/internal/replication/logarchive"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// archiveSnapshotFactor is the least size of a group's archived entries between two snapshots, in snapshot_bytes.
	archiveSnapshotFactor = 2
	// movedGroupTimeout is the silence after which an archive drops a group that the cluster file assigns to another.
	movedGroupTimeout = time.Minute
	// archiveMemberBits of an archive's ID hold its number, and the others its generation.
	archiveMemberBits = 8
)

// startArchive runs a log archive. It takes its settings from the cluster file, because it must serve while no group does.
func startArchive(e *Environment) error {
	e.settings.followFileOnly()
	clock := logarchive.NewClock()
	store, err := e.openArchiveStore(clock)
	if err != nil {
		return err
	}
	service := logarchive.NewService(logarchive.ServiceConfig{
		Store: store, Clock: clock, ID: e.node.Generation<<archiveMemberBits | e.ID.Member,
		IdentifyGroup: identifyReplicaGroup, OnCommitted: e.witness.ObserveCommit,
		OnFailure: func(err error) { e.cancel(fmt.Errorf("log archive: %w", err)) },
	})
	pb.RegisterLogArchiveServiceServer(e.Server, service)
	e.startBackup(store, service)
	e.addStages(store.ListStages)
	e.monitorArchiveDisk(store.GetSizeBytes)
	e.OnShutdown(func() error {
		service.RevokeLeases()
		e.Server.Stop()
		service.WaitForCalls()
		return store.Close()
	})
	e.Go("remove moved groups", func(ctx context.Context) (err error) {
		for err == nil && wait.SleepUntilMultiple(ctx, movedGroupTimeout) {
			err = removeMovedGroups(store, e.network.GetCluster().Settings, e.ID, clock.GetTime().Add(-movedGroupTimeout))
		}
		return err
	})
	e.Go("scrub", func(ctx context.Context) error {
		scrubArchive(ctx, store, e.Logger)
		return nil
	})
	e.Metrics.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "cervane_archive_size_bytes", Help: "Size of the log archive's entries and snapshots."},
		func() float64 { return float64(store.GetSizeBytes()) }))
	return nil
}

// scrubArchive has the groups replace damaged files before a rebuild needs them. It returns when ctx ends.
func scrubArchive(ctx context.Context, store *archivestore.Store, logger *slog.Logger) {
	storage.RunScrub(ctx, storage.DefaultScrubPeriod, store.ListNeededFiles, func(name string, pacer io.Writer) {
		if err := store.VerifyFile(name, pacer); err != nil && ctx.Err() == nil {
			logger.Error("the scrub cannot read a file", "error", err)
		}
	})
}

// removeMovedGroups drops the chains of other archives' groups that have had no entry since idleSince. Such a chain would
// keep every later segment of the store.
func removeMovedGroups(store *archivestore.Store, settings config.Settings, ownID config.NodeID, idleSince time.Time) error {
	for _, group := range settings.ListGroups() {
		archiveID, _ := settings.GetArchiveID(group)
		state := store.GetGroup(group.GetGroupName())
		if archiveID == ownID || !state.HasChain || state.LastAppendTime.After(idleSince) {
			continue
		}
		if err := store.RemoveGroup(state.Name); err != nil {
			return err
		}
	}
	return nil
}

// openArchiveStore sets damaged files aside. The groups then refill the archive.
func (e *Environment) openArchiveStore(clock *logarchive.Clock) (*archivestore.Store, error) {
	device := disk.NewDeviceLoad(e.file.DataDirectory)
	options := archivestore.Options{
		FS: e.getFileSystem(), Directory: config.GetArchiveDirectory(e.file.DataDirectory), ClusterID: e.Cluster.ID, Now: clock.GetTime,
		SnapshotLogBytes: archiveSnapshotFactor * int64(e.GetSettings().SnapshotBytes),
		IsDeviceBusy:     func() bool { return device.IsBusy(time.Now()) },
	}
	store, err := archivestore.Open(options)
	if !errors.Is(err, storage.ErrCorrupt) {
		return store, err
	}
	e.Logger.Error("the log archive is corrupt, and starts empty", "directory", options.Directory, "error", err)
	if err := storage.Quarantine(storage.Options{FS: options.FS, Directory: options.Directory}); err != nil {
		return nil, err
	}
	return archivestore.Open(options)
}

// identifyReplicaGroup gives a replica access to its own group's chain, which holds the same secrets as its disk.
func identifyReplicaGroup(ctx context.Context) (string, error) {
	if err := auth.RequireRole(ctx, config.RoleLedger, config.RoleCoordinator); err != nil {
		return "", err
	}
	caller, err := auth.GetPeerIdentity(ctx)
	if err != nil {
		return "", status.Error(codes.Unauthenticated, err.Error())
	}
	return caller.GetGroupName(), nil
}

// connectToArchive returns the connection to the log archive that settings assign to this node, or nil. It connects at
// once, so that a new leader needs no handshake.
func (e *Environment) connectToArchive(settings config.Settings) grpc.ClientConnInterface {
	id, hasArchive := settings.GetArchiveID(e.ID)
	if !hasArchive {
		return nil
	}
	connection := e.network.GetConnection(id)
	connection.Connect()
	return connection
}

// dialArchive implements replica.Config.DialArchive.
func (e *Environment) dialArchive() *grpc.ClientConn {
	id, _ := e.network.GetCluster().Settings.GetArchiveID(e.ID)
	return e.network.NewConnection(id)
}
