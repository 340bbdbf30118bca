package replay

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/supervisor"
	"github.com/cervane/cervane/internal/server/config"
)

// WithLocalCluster starts a fresh local cluster, calls use, and stops the cluster.
// Without options.Directory it works in a temporary directory, which it removes;
// if use fails, it keeps the nodes' logs there and says so in the error.
func WithLocalCluster(ctx context.Context, options cluster.Options, use func(*cluster.Local) error) (err error) {
	isTemporary := options.Directory == ""
	if isTemporary {
		options.Directory, err = os.MkdirTemp("", "cervane-")
		if err != nil {
			return err
		}
	} else if _, err := os.Stat(filepath.Join(options.Directory, config.ClusterFileName)); err == nil {
		return fmt.Errorf("%s already holds a cluster, and this command needs a fresh one: name another directory",
			options.Directory)
	}
	options.RegisterSupervisor = fault.RegisterSupervisor
	local, err := cluster.Start(ctx, options)
	if err == nil {
		err = use(local)
		local.Kill()
	}
	if !isTemporary {
		return err
	}
	if err == nil || local == nil || ctx.Err() != nil {
		return errors.Join(err, os.RemoveAll(options.Directory))
	}
	for _, node := range local.Config.Nodes {
		err = errors.Join(err, os.RemoveAll(local.GetDataDirectory(node.ID)))
	}
	return fmt.Errorf("%w\nthe nodes' logs are in %s", err, options.Directory)
}

// RunLocal is Run on a fresh local cluster. It also fails if a node panicked.
func RunLocal(
	ctx context.Context, clusterOptions cluster.Options, day *Day, options Options,
) (report *Report, err error) {
	clusterOptions.EnableFaults = len(day.Faults) > 0 || clusterOptions.SimulatesSites
	if options.Observer != nil {
		options.Observer.ObservePhase(PhaseStart)
	}
	err = WithLocalCluster(ctx, clusterOptions, func(local *cluster.Local) error {
		options.clusterDirectory = filepath.Dir(local.ClusterFile)
		if options.Before != nil {
			if err := options.Before(ctx, local); err != nil {
				return err
			}
		}
		report, err = Run(ctx, local.Access, day, options)
		if err == nil && options.After != nil {
			err = options.After(ctx, local)
		}
		for _, crash := range local.GetCrashes() {
			if _, isPanic := supervisor.FindRuntimeFailure(crash.LogOutput); isPanic {
				return errors.Join(err, crash)
			}
		}
		return err
	})
	return report, err
}
