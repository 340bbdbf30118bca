package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	restartTimeout      = 5 * time.Minute
	restartPollInterval = 50 * time.Millisecond
)

// executeRestart fills a cluster through a short replay, and then times restarts after SIGKILL, and a rebuild.
func executeRestart(ctx context.Context, s *session) error {
	day, err := s.load.createDay(s.Settings)
	if err != nil {
		return err
	}
	_, err = s.Replay(ctx, s.name, day, replay.Options{After: s.timeRestarts})
	return err
}

func (s *session) timeRestarts(ctx context.Context, local *cluster.Local) error {
	for _, restart := range []struct {
		figure string
		nodes  []config.Node
	}{
		{"until a ledger replica serves", local.Config.ListNodes(config.RoleLedger, 1)[:1]},
		{"until a finder has planned, all finders killed", local.Config.ListNodes(config.RoleFinder, 0)},
		{"until all serve and a finder has planned, every node killed", local.Config.Nodes},
	} {
		elapsed, err := timeRestart(ctx, local, restart.nodes)
		if err != nil {
			return fmt.Errorf("time %s: %w", restart.figure, err)
		}
		s.AddFigure(restart.figure, elapsed.Seconds(), "s")
	}
	if s.Settings.ArchiveCount == 0 {
		return nil
	}
	elapsed, err := timeRebuild(ctx, local)
	if err != nil {
		return fmt.Errorf("time the rebuild of ledger 1: %w", err)
	}
	s.AddFigure("until a destroyed ledger's replicas serve", elapsed.Seconds(), "s")
	return nil
}

// timeRebuild returns the time from the destruction of every disk of ledger 1 until all its replicas are ready.
func timeRebuild(ctx context.Context, local *cluster.Local) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	controller := fault.NewController(local.Config.Settings, local, local)
	injection, err := controller.StartFault(ctx, fault.Fault{Action: fault.ActionDestroy, Target: "ledger/1"})
	if err != nil {
		return 0, err
	}
	startTime := time.Now()
	if err := controller.EndFault(ctx, injection.ID); err != nil {
		return 0, err
	}
	err = local.WaitUntilReady(ctx, injection.Nodes...)
	return time.Since(startTime), err
}

// timeRestart returns the time from starting the killed nodes until they are ready and a finder is idle.
func timeRestart(ctx context.Context, local *cluster.Local, nodes []config.Node) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	var ids []config.NodeID
	var releases []func()
	for _, node := range nodes {
		ids, releases = append(ids, node.ID), append(releases, local.StopProcess(node.ID, false))
	}
	startTime := time.Now()
	for _, release := range releases {
		release()
	}
	if err := local.WaitUntilReady(ctx, ids...); err != nil {
		return 0, err
	}
	if slices.ContainsFunc(ids, func(id config.NodeID) bool { return id.Role == config.RoleFinder }) {
		if err := waitUntilFinderIsIdle(ctx, local); err != nil {
			return 0, err
		}
	}
	return time.Since(startTime), nil
}

// waitUntilFinderIsIdle returns when a finder has loaded every ledger and searched the whole graph.
func waitUntilFinderIsIdle(ctx context.Context, local *cluster.Local) error {
	clientConfig, err := local.NewClientConfig()
	if err != nil {
		return err
	}
	api, err := client.New(clientConfig)
	if err != nil {
		return err
	}
	defer api.Close()
	for {
		status, err := api.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})
		if err != nil ||
			slices.ContainsFunc(status.Finders, func(finder *pb.FinderInfo) bool { return finder.Status.GetIdle() }) {
			return err
		}
		time.Sleep(restartPollInterval)
	}
}
