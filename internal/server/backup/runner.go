package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/objectstore"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// filePollInterval is the delay until a new backup file takes effect.
	filePollInterval = time.Second
	maxRetryInterval = 10 * time.Second
	// A copy is overdue after twice the interval, and at least after minOverdueCopy. A store that does not answer fails
	// it only after minutes.
	minOverdueCopy = 10 * time.Second
)

// Runner runs the continuous backup that the files in a credentials directory describe, and follows their changes.
type Runner struct {
	CredentialsDirectory string
	ClusterID            string
	// These are passed to each Copier.
	GetSettings   func() config.Settings
	GetConnection func(archive config.NodeID) grpc.ClientConnInterface
	Logger        *slog.Logger

	status atomic.Pointer[publishedStatus]
	// isRepairDue makes the next copy begin at once, and list the chunks again.
	isRepairDue atomic.Bool

	targetMutex sync.Mutex
	// lastTarget is the last result of loadTarget without an error.
	lastTarget *target

	// The other fields belong to Run. copier is nil unless target is set.
	target     *target
	copier     *Copier
	nextCopyAt time.Time
}

// target is what the files of a continuous backup describe.
type target struct {
	config.Backup
	repository *Repository
}

// publishedStatus is the result of the last copy to target, which may be nil.
type publishedStatus struct {
	*pb.BackupStatus
	target *target
}

// GetStatus may be called at any time.
func (r *Runner) GetStatus() *pb.BackupStatus {
	if status := r.status.Load(); status != nil {
		return status.BackupStatus
	}
	return new(pb.BackupStatus)
}

// CheckStatus is GetStatus for the present files, which Run may have yet to follow. With checksObjects, it also reports
// and has repaired a last state that the location has lost in part, or damaged.
func (r *Runner) CheckStatus(ctx context.Context, checksObjects bool) *pb.BackupStatus {
	current, err := r.loadTarget()
	published := r.status.Load()
	switch {
	case err != nil:
		return &pb.BackupStatus{Location: r.GetStatus().Location, Problem: err.Error()}
	case current == nil && r.GetStatus().Location != "":
		return &pb.BackupStatus{Location: r.GetStatus().Location, Problem: "it has been disabled, and its last copy may still be running"}
	case current == nil:
		return new(pb.BackupStatus)
	case published == nil || published.target != current:
		return &pb.BackupStatus{Location: current.Location.Address}
	case !checksObjects || published.Problem != "" || published.CutTimeMs == 0:
		return published.BackupStatus
	}
	status := proto.CloneOf(published.BackupStatus)
	if err := current.repository.checkLastState(ctx, status.CutTimeMs); err != nil {
		status.Problem = err.Error()
		r.isRepairDue.Store(true)
	}
	return status
}

// RegisterMetrics adds the gauges that the alert rules use.
func (r *Runner) RegisterMetrics(registerer prometheus.Registerer) {
	registerer.MustRegister(
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "cervane_backup_enabled", Help: "1 if a continuous backup is configured.",
		}, func() float64 {
			if status := r.GetStatus(); status.Location == "" && status.Problem == "" {
				return 0
			}
			return 1
		}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "cervane_backup_cut_timestamp_seconds", Help: "The time of the backup's last consistent cut, or 0.",
		}, func() float64 { return float64(r.GetStatus().CutTimeMs) / 1000 }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "cervane_backup_interval_seconds", Help: "The configured time between two copies.",
		}, func() float64 {
			if status := r.status.Load(); status != nil && status.target != nil {
				return status.target.Interval.Seconds()
			}
			return 0
		}),
	)
}

// Run returns when ctx ends. A failure is logged and reported by GetStatus, and never stops the archive.
func (r *Runner) Run(ctx context.Context) error {
	defer r.setTarget(nil)
	for wait.SleepUntilMultiple(ctx, filePollInterval) {
		current, err := r.loadTarget()
		location := r.GetStatus().Location
		if r.setTarget(current); err != nil {
			r.publishStatus(&pb.BackupStatus{Location: location, Problem: err.Error()})
			continue
		}
		if current == nil {
			r.publishStatus(new(pb.BackupStatus))
			continue
		}
		if r.isRepairDue.Swap(false) {
			r.copier.isListingDue, r.nextCopyAt = true, time.Time{}
		}
		if time.Until(r.nextCopyAt) < filePollInterval/2 {
			r.nextCopyAt = time.Now().Add(current.Interval)
			status := &pb.BackupStatus{Location: current.Location.Address}
			if err := r.copyArchives(ctx); err != nil && ctx.Err() == nil {
				status.Problem, r.nextCopyAt = err.Error(), time.Now().Add(min(current.Interval, maxRetryInterval))
			}
			status.CutTimeMs = r.copier.GetCutTimeMS()
			r.publishStatus(status)
		}
	}
	return nil
}

// copyArchives reports an overdue copy while that continues.
func (r *Runner) copyArchives(ctx context.Context) error {
	timeout, result := max(2*r.target.Interval, minOverdueCopy), make(chan error, 1)
	go func() {
		err := r.copier.CopyArchives(ctx)
		if err == nil && r.copier.isUnclaimed {
			err = errUnclaimed
		}
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(timeout):
		r.publishStatus(&pb.BackupStatus{
			Location: r.target.Location.Address, CutTimeMs: r.GetStatus().CutTimeMs,
			Problem: fmt.Sprintf("a copy has not ended within %s; the store or an archive is slow or does not answer", timeout),
		})
		return <-result
	}
}

func (r *Runner) publishStatus(status *pb.BackupStatus) {
	previous := r.GetStatus()
	r.status.Store(&publishedStatus{BackupStatus: status, target: r.target})
	if status.Problem != "" && previous.Problem == "" {
		r.Logger.Error("the backup is falling behind", "location", status.Location, "error", status.Problem)
	} else if status.Problem == "" && status.CutTimeMs != 0 && (previous.Problem != "" || previous.CutTimeMs == 0) {
		r.Logger.Info("the backup is up to date", "location", status.Location)
	}
}

// setTarget replaces the copier if next, which may be nil, is another target.
func (r *Runner) setTarget(next *target) {
	if next == r.target {
		return
	}
	if r.copier != nil {
		r.copier.Close()
	}
	if r.target, r.copier, r.nextCopyAt = next, nil, (time.Time{}); next == nil {
		return
	}
	r.copier = NewCopier(CopierConfig{
		Repository: next.repository, GetSettings: r.GetSettings, GetConnection: r.GetConnection, Retention: next.Retention,
		IsRetentionRecorded: !next.HasUnrecordedRetention,
	})
	r.publishStatus(&pb.BackupStatus{Location: next.Location.Address})
}

// loadTarget reads the files, so that no answer depends on when Run has last done so. It returns nil if there is no
// backup file, and the same pointer while the files stay the same.
func (r *Runner) loadTarget() (*target, error) {
	r.targetMutex.Lock()
	defer r.targetMutex.Unlock()
	files, err := config.LoadBackup(r.CredentialsDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		r.lastTarget = nil
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	key, err := LoadKey(filepath.Join(r.CredentialsDirectory, KeyFileName))
	if err != nil {
		return nil, err
	}
	if last := r.lastTarget; last != nil && files == last.Backup && key.identity.String() == last.repository.key.identity.String() {
		return last, nil
	}
	objects, err := objectstore.Open(files.Location)
	if err != nil {
		return nil, err
	}
	r.lastTarget = &target{Backup: files, repository: NewRepository(objects, key, r.ClusterID)}
	return r.lastTarget, nil
}
