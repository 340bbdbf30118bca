package cases

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cervane/cervane/internal/lab/deployment"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/operator/cluster"
)

const deploymentStartTimeout = 3 * time.Minute

// ReplayOnMachines runs day on a fresh cluster with one machine in each of three sites, "1@a", "2@b" and "3@c". The log
// archive has "4@b", and "5@a" is a spare. during runs beside the traffic.
func (r *Runner) ReplayOnMachines(
	ctx context.Context, day *replay.Day, during func(context.Context, *deployment.Deployment, replay.Traffic) error,
) (report *replay.Report, err error) {
	if r.options.Access != nil {
		return nil, errors.New("the case kills machines, and needs a fresh cluster")
	}
	directory := r.options.Cluster.Directory
	if directory == "" {
		if directory, err = os.MkdirTemp("", "cervane-"); err != nil {
			return nil, err
		}
		defer func() {
			if err == nil || ctx.Err() != nil {
				err = errors.Join(err, os.RemoveAll(directory))
			} else {
				err = fmt.Errorf("%w\nthe machines' files are in %s", err, directory)
			}
		}()
	}
	started, err := deployment.New(directory)
	if err != nil {
		return nil, err
	}
	defer started.Stop()
	startCtx, cancel := context.WithTimeout(ctx, deploymentStartTimeout)
	defer cancel()
	if err := started.Start(startCtx, "1@a 2@b 3@c", "4@b", "5@a", r.options.Cluster.Overrides); err != nil {
		return nil, err
	}
	// The replay reads its configuration while during changes the cluster.
	access, err := cluster.Open(started.GetOperatorDirectory())
	if err != nil {
		return nil, err
	}
	defer access.Close()
	report, err = replay.Run(ctx, access, day, replay.Options{
		Observer: r.options.Observer,
		During:   func(ctx context.Context, traffic replay.Traffic) error { return during(ctx, started, traffic) },
	})
	if report != nil {
		r.result.Runs = append(r.result.Runs, Run{Report: report})
	}
	return report, err
}
