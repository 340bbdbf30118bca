package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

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

	status   atomic.Pointer[pb.BackupStatus]
	interval atomic.Int64
	// dayStore is nil unless a backup is configured.
	dayStore atomic.Pointer[dayStore]
	// The other fields belong to Run. copier is nil unless it was created from files and key.
	files      config.Backup
	key        Key
	copier     *Copier
	nextCopyAt time.Time
}

// GetStatus may be called at any time.
func (r *Runner) GetStatus() *pb.BackupStatus {
	if status := r.status.Load(); status != nil {
		return status
	}
	return new(pb.BackupStatus)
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
		}, func() float64 { return time.Duration(r.interval.Load()).Seconds() }),
	)
}

// Run returns when ctx ends. A failure is logged and reported by GetStatus, and never stops the archive.
func (r *Runner) Run(ctx context.Context) error {
	defer r.closeCopier()
	for wait.SleepUntilMultiple(ctx, filePollInterval) {
		switch err := r.loadFiles(); {
		case err != nil:
			r.closeCopier()
			r.publishStatus(&pb.BackupStatus{Location: r.files.Location.Address, Problem: err.Error()})
		case r.copier == nil:
			r.publishStatus(new(pb.BackupStatus))
		case time.Until(r.nextCopyAt) < filePollInterval/2:
			r.nextCopyAt = time.Now().Add(r.files.Interval)
			status := &pb.BackupStatus{Location: r.files.Location.Address}
			if err := r.copyArchives(ctx); err != nil && ctx.Err() == nil {
				status.Problem, r.nextCopyAt = err.Error(), time.Now().Add(min(r.files.Interval, maxRetryInterval))
			}
			status.CutTimeMs = r.copier.GetCutTimeMS()
			r.publishStatus(status)
		}
	}
	return nil
}

// copyArchives reports an overdue copy while that continues.
func (r *Runner) copyArchives(ctx context.Context) error {
	timeout, result := max(2*r.files.Interval, minOverdueCopy), make(chan error, 1)
	go func() { result <- r.copier.CopyArchives(ctx) }()
	select {
	case err := <-result:
		return err
	case <-time.After(timeout):
		r.publishStatus(&pb.BackupStatus{
			Location: r.files.Location.Address, CutTimeMs: r.GetStatus().CutTimeMs,
			Problem: fmt.Sprintf("a copy has not ended within %s; the store or an archive is slow or does not answer", timeout),
		})
		return <-result
	}
}

func (r *Runner) publishStatus(status *pb.BackupStatus) {
	if previous := r.status.Swap(status); status.Problem != "" && previous.GetProblem() == "" {
		r.Logger.Error("the backup is falling behind", "location", status.Location, "error", status.Problem)
	} else if status.Problem == "" && status.Location != "" && (previous.GetProblem() != "" || previous.GetCutTimeMs() == 0) {
		r.Logger.Info("the backup is up to date", "location", status.Location)
	}
}

func (r *Runner) closeCopier() {
	r.dayStore.Store(nil)
	if r.copier != nil {
		r.copier.Close()
		r.copier = nil
	}
}

// loadFiles replaces the copier if the files have changed.
func (r *Runner) loadFiles() error {
	files, err := config.LoadBackup(r.CredentialsDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		r.closeCopier()
		return nil
	} else if err != nil {
		return err
	}
	key, err := LoadKey(filepath.Join(r.CredentialsDirectory, KeyFileName))
	if err != nil {
		r.files = files
		return err
	}
	if r.copier != nil && files == r.files && key.identity.String() == r.key.identity.String() {
		return nil
	}
	objects, err := objectstore.Open(files.Location)
	if err != nil {
		return err
	}
	r.closeCopier()
	r.files, r.key, r.nextCopyAt = files, key, time.Time{}
	repository := NewRepository(objects, key, r.ClusterID)
	r.dayStore.Store(&dayStore{repository: repository, moveAfter: files.MoveDaysAfter})
	r.copier = NewCopier(CopierConfig{
		Repository: repository, GetSettings: r.GetSettings, GetConnection: r.GetConnection,
		Retention: files.Retention,
	})
	r.interval.Store(int64(files.Interval))
	r.status.Store(&pb.BackupStatus{Location: files.Location.Address})
	return nil
}
