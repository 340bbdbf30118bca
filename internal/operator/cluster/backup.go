package cluster

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxPauseLimit is the longest lease that a ledger accepts.
const maxPauseLimit = 24 * time.Hour

// backupJob holds the state of one call of CreateBackup.
type backupJob struct {
	api      *client.Client
	manifest *Manifest
	// groups has the order of manifest.Groups: the ledgers, then the shards.
	groups []*replica.Client
	// exporters has the same order. Their connections are separate, so that no query waits behind a transfer.
	exporters   []*replica.Client
	ledgerCount int
}

// CreateBackup writes a snapshot of every group into a new directory, while the
// cluster keeps serving.
//
// Snapshots taken at different moments could hold one leg of a cycle as claimed
// and miss another. So new cycles are paused until no leg is open and every
// group has captured its snapshot, for at most maxPause; the transfer follows.
// The pause is a lease, so it also ends if this process does. See journal/decisions/backup.md.
func (a *Access) CreateBackup(ctx context.Context, directory string, maxPause time.Duration) (*Manifest, error) {
	if maxPause < time.Millisecond || maxPause > maxPauseLimit {
		return nil, fmt.Errorf("max pause %s: expected 1ms to %s", maxPause, maxPauseLimit)
	}
	clientConfig, err := a.NewClientConfig()
	if err != nil {
		return nil, err
	}
	job := &backupJob{manifest: newManifest(a.Config), ledgerCount: a.Config.Settings.LedgerCount}
	job.api, err = client.New(clientConfig)
	if err != nil {
		return nil, err
	}
	defer job.api.Close()
	transfers := a.openConnections()
	defer transfers.Close()
	for _, id := range listGroups(a.Config.Settings) {
		group, exporter := a.NewGroupClient(id.Role, id.Group), transfers.NewGroupClient(id.Role, id.Group)
		defer group.Close()
		defer exporter.Close()
		exporter.Connect()
		job.groups, job.exporters = append(job.groups, group), append(job.exporters, exporter)
	}
	return job.manifest, atomicfile.CreateDirectory(directory, config.ClusterFileName, func(staging string) error {
		if err := job.exportSnapshots(ctx, staging, maxPause); err != nil {
			return err
		}
		// The operator's file may hold a change that is not stored.
		described := *a.Config
		described.Settings, err = a.GetStoredSettings(ctx)
		if err != nil {
			return err
		}
		return errors.Join(described.Save(filepath.Join(staging, config.ClusterFileName)),
			saveJSON(filepath.Join(staging, manifestFileName), job.manifest))
	})
}

func (j *backupJob) exportSnapshots(ctx context.Context, directory string, maxPause time.Duration) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	pauseTimer := time.AfterFunc(maxPause, func() { cancel(fmt.Errorf("the pause reached its limit of %s", maxPause)) })
	defer pauseTimer.Stop()
	// A backup that lacks a ledger fails before it pauses the others.
	if _, err := j.getLedgerStatuses(ctx); err != nil {
		return err
	}

	exports, isConsistent := &errgroup.Group{}, false
	pauseTime := time.Now()
	err := j.leasePause(ctx, maxPause)
	for err == nil && !isConsistent {
		attemptContext, cancelAttempt := context.WithCancel(ctx)
		defer cancelAttempt()
		if isConsistent, err = j.captureSnapshots(attemptContext, directory, exports); err == nil && !isConsistent {
			cancelAttempt()
			// The next attempt replaces these files, whatever has become of them.
			_, exports = exports.Wait(), &errgroup.Group{}
		}
	}
	pauseTimer.Stop()
	if err != nil {
		err = errors.Join(err, context.Cause(ctx))
		cancel(err)
	}
	resumeContext, cancelResume := context.WithTimeout(context.WithoutCancel(ctx), maxPause)
	defer cancelResume()
	if resumeErr := j.leasePause(resumeContext, 0); resumeErr != nil {
		err = errors.Join(err, fmt.Errorf("a ledger stays paused until its lease of %s ends: %w", maxPause, resumeErr))
	}
	j.manifest.PauseMS = time.Since(pauseTime).Milliseconds()
	return errors.Join(err, exports.Wait())
}

// leasePause pauses every ledger for duration, or resumes it for 0. It has no
// effect on a ledger that an operator has paused.
func (j *backupJob) leasePause(ctx context.Context, duration time.Duration) error {
	var group errgroup.Group
	for index := range uint32(j.ledgerCount) {
		group.Go(func() error {
			request := &pb.PauseLedgerRequest{RequestId: "backup-" + rand.Text(), Ledger: index + 1, Paused: true,
				LeaseMs: new(duration.Milliseconds()), ForBackup: true}
			if _, err := j.api.PauseLedger(ctx, request); err != nil {
				return fmt.Errorf("set the pause of ledger %d to %s: %w", request.Ledger, duration, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// captureSnapshots returns when every snapshot is fixed; exports then still transfers them.
// isConsistent is false if they must be captured again, because the result of readEpochs has changed meanwhile.
func (j *backupJob) captureSnapshots(
	ctx context.Context, directory string, exports *errgroup.Group,
) (isConsistent bool, err error) {
	before, err := j.waitUntilDrained(ctx)
	if err != nil {
		return false, err
	}
	epochsBefore, err := j.readEpochs(ctx)
	if err != nil {
		return false, err
	}
	releaseShards, err := j.drainShards(ctx)
	defer releaseShards()
	if err != nil {
		return false, err
	}
	j.manifest.CapturedAt = time.Now().UTC()
	var captures sync.WaitGroup
	for index, group := range j.exporters {
		captures.Add(1)
		exports.Go(func() error {
			onCaptured := sync.OnceFunc(captures.Done)
			defer onCaptured()
			return exportSnapshot(ctx, group, directory, &j.manifest.Groups[index], onCaptured)
		})
	}
	captures.Wait()
	after, err := j.getLedgerStatuses(ctx)
	if err != nil {
		return false, err
	}
	for index, status := range after {
		if !status.Paused || countOpenLegs(status) > 0 || status.ClaimedLegCount != before[index].ClaimedLegCount {
			return false, fmt.Errorf("ledger %d was resumed during the backup", status.Ledger)
		}
		entry := &j.manifest.Groups[index]
		entry.Cursor, entry.EventCursor = before[index].Cursor, before[index].EventCursor
	}
	epochsAfter, err := j.readEpochs(ctx)
	return slices.Equal(epochsBefore, epochsAfter), err
}

func (j *backupJob) waitUntilDrained(ctx context.Context) ([]*pb.LedgerStatus, error) {
	for {
		statuses, err := j.getLedgerStatuses(ctx)
		if err != nil {
			return nil, fmt.Errorf("wait for the cycles in flight: %w", err)
		}
		var openLegCount uint64
		for _, status := range statuses {
			openLegCount += countOpenLegs(status)
		}
		if openLegCount == 0 {
			return statuses, nil
		}
		if !wait.SleepUnlessDone(ctx, pollInterval) {
			return nil, fmt.Errorf("%d legs are still open", openLegCount)
		}
	}
}

func (j *backupJob) getLedgerStatuses(ctx context.Context) ([]*pb.LedgerStatus, error) {
	statuses := make([]*pb.LedgerStatus, j.ledgerCount)
	var group errgroup.Group
	for index := range statuses {
		group.Go(func() (err error) {
			statuses[index], err = getLedgerStatus(ctx, j.groups[index])
			return err
		})
	}
	return statuses, group.Wait()
}

func getLedgerStatus(ctx context.Context, ledger *replica.Client) (*pb.LedgerStatus, error) {
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Status{Status: &pb.LedgerStatusQuery{}}}
	result, err := queryLedger(ctx, ledger, query)
	return result.GetStatus(), err
}

// queryLedger is linearizable, and returns a rejection as its error.
func queryLedger(ctx context.Context, ledger *replica.Client, query *pb.LedgerQuery) (*pb.LedgerQueryResult, error) {
	answer, err := ledger.Query(ctx, pb.Encode(query), replica.Linearizable)
	if err != nil {
		return nil, err
	}
	result := &pb.LedgerQueryResult{}
	if err := result.UnmarshalVT(answer); err != nil {
		return nil, err
	}
	if result.Error != nil {
		return nil, result.Error
	}
	return result, nil
}

func countOpenLegs(status *pb.LedgerStatus) uint64 {
	return status.QueuedLegCount + status.ReservedLegCount + status.LockedLegCount
}

// exportSnapshot calls onCaptured with the first bytes, which prove that the snapshot is fixed.
func exportSnapshot(
	ctx context.Context, group *replica.Client, directory string, entry *GroupSnapshot, onCaptured func(),
) error {
	file, err := os.OpenFile(entry.getPath(directory), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	digest := sha256.New()
	entry.Bytes = 0
	err = group.ExportSnapshot(ctx, io.MultiWriter(file, digest, writeObserver(func(byteCount int) {
		entry.Bytes += int64(byteCount)
		onCaptured()
	})))
	entry.SHA256 = hex.EncodeToString(digest.Sum(nil))
	return errors.Join(err, file.Sync(), file.Close())
}

type writeObserver func(byteCount int)

func (o writeObserver) Write(data []byte) (int, error) {
	o(len(data))
	return len(data), nil
}
