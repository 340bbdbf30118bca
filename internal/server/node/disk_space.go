package node

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/storage/disk"
	"github.com/cervane/cervane/internal/server/shortage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	diskSampleInterval = 500 * time.Millisecond
	// quarantineCheckInterval is the period at which a replica with a quarantine asks its group whether that is obsolete.
	quarantineCheckInterval = 5 * time.Second
	// A start deletes unfinished files, so a suspended node tries one even on a full disk. The delay doubles with each
	// failure, until the node has run for stableRunTime.
	minRetryDelay, maxRetryDelay = time.Second, 24 * time.Hour
	stableRunTime                = 10 * time.Minute
	probeFileName                = "disk-probe"
)

var (
	errResumed  = errors.New("the node tries its disk again")
	probeFormat = disk.Format{Name: "cervane-disk-probe", Version: 1}
)

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// monitorDisk reports a replica's shortage of disk space or a backlog that would cause one, and deletes its obsolete quarantines.
func (e *Environment) monitorDisk() {
	var isShort atomic.Bool
	e.Go("monitor the disk", func(ctx context.Context) error {
		var limiter shortage.BacklogLimiter
		for isRunning := true; isRunning; isRunning = wait.SleepUntilMultiple(ctx, diskSampleInterval) {
			space := shortage.ReadDiskSpace(e.file.DataDirectory)
			limiter.HasCaughtUp = limiter.HasCaughtUp || e.getReadiness() == nil
			backlogBytes, appliedIndex := e.replica.GetBacklog()
			e.shortages.Set(shortage.ResourceCPU, limiter.DescribeShortage(space, backlogBytes, appliedIndex))
			reason := space.DescribeShortage(e.replica.GetStateFileBytes(), isShort.Load())
			isShort.Store(reason != "")
			e.shortages.Set(shortage.ResourceDisk, reason)
		}
		return nil
	})
	e.Go("delete obsolete quarantines", func(ctx context.Context) error {
		for wait.SleepUntilMultiple(ctx, quarantineCheckInterval) {
			if err := e.replica.RemoveObsoleteQuarantine(shortage.GetExpiry(isShort.Load())); err != nil {
				e.Logger.Warn("cannot delete an obsolete quarantine", "error", err)
			}
		}
		return nil
	})
}

// monitorArchiveDisk reports a log archive's shortage of disk space. That refuses no write, and only informs the operator.
func (e *Environment) monitorArchiveDisk(getStoredBytes func() int64) {
	e.Go("monitor the disk", func(ctx context.Context) error {
		for reason := ""; wait.SleepUntilMultiple(ctx, diskSampleInterval); {
			reason = shortage.ReadDiskSpace(e.file.DataDirectory).DescribeArchiveShortage(getStoredBytes(), reason != "")
			e.shortages.Set(shortage.ResourceDisk, reason)
		}
		return nil
	})
}

// startSuspended runs in place of a role that has stopped with the write error cause. It tells operators why, and is
// down to every other caller. It ends with errResumed once the disk has space, or after retryDelay.
func (e *Environment) startSuspended(cause error, retryDelay time.Duration) error {
	e.suspension = fmt.Errorf("its disk is full, and it resumes by itself when space is free: %w", cause)
	e.Logger.Error("the disk is full, so the node is suspended", "data_directory", e.file.DataDirectory, "error", cause)
	metricsListener, err := e.openListener(e.node.MetricsAddress)
	if err != nil {
		return err
	}
	e.serveMonitoring(metricsListener)
	listener, err := e.openListener(e.node.Address)
	if err != nil {
		return err
	}
	server := e.network.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error {
		return status.Errorf(codes.Unavailable, "%s is suspended, because its disk is full", e.ID)
	}))
	pb.RegisterAdminServiceServer(server, &adminServer{environment: e})
	stopServer := e.startInterimServer(server, listener)
	e.OnShutdown(func() error {
		stopServer()
		return nil
	})
	e.Go("reload configuration", e.reloadPeriodically)
	e.Go("await disk space", func(ctx context.Context) error {
		// The stopped role's state is garbage, and the next start loads it again.
		debug.FreeOSMemory()
		for startedAt := time.Now(); wait.SleepUnlessDone(ctx, diskSampleInterval); {
			if time.Since(startedAt) >= retryDelay || e.hasDiskSpace() {
				return errResumed
			}
		}
		return nil
	})
	return nil
}

// hasDiskSpace also writes a file, because the free space does not show a quota.
func (e *Environment) hasDiskSpace() bool {
	if shortage.ReadDiskSpace(e.file.DataDirectory).IsFull() {
		return false
	}
	directory, err := disk.CreateDirectory(e.getFileSystem(), e.file.DataDirectory)
	if err == nil {
		err = errors.Join(directory.WriteMessage(probeFileName, probeFormat, &pb.GroupEmpty{}), directory.FS.RemoveAll(directory.GetPath(probeFileName)))
	}
	return !isDiskFull(err)
}
