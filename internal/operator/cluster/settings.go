package cluster

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cervane/cervane/internal/server/config"
)

// ChangeSettings applies "KEY=VALUE" overrides to the cluster file. They take effect with StoreSettings, or for a local
// key with a restart.
func (a *Access) ChangeSettings(ctx context.Context, overrides []string) error {
	return a.ChangeCluster(ctx, "set "+strings.Join(overrides, " "), func(cluster *config.Cluster) error {
		changed, err := changeSettings(*cluster, overrides, cluster.SupervisorAddress != "")
		if err == nil {
			*cluster = *changed
		}
		return err
	})
}

// changeSettings refuses a change that the cluster's data does not allow.
func changeSettings(cluster config.Cluster, overrides []string, hasFaults bool) (*config.Cluster, error) {
	settings, err := cluster.Settings.WithOverrides(overrides...)
	if err != nil {
		return nil, err
	}
	// An earlier release may have stored the value, which the nodes then ignore.
	if err := checkRefundGuard(settings, hasFaults); err != nil && cluster.Settings.RefundGuard {
		return nil, err
	}
	if err := cluster.Settings.ValidateChange(settings); err != nil {
		if len(settings.ListNodeIDs()) > len(cluster.Nodes) && settings.ReplicaCount == cluster.Settings.ReplicaCount {
			err = fmt.Errorf(`%w; use "cervane cluster add"`, err)
		}
		return nil, err
	}
	cluster.Settings = settings
	return &cluster, nil
}

func checkRefundGuard(settings config.Settings, hasFaults bool) error {
	if !settings.RefundGuard && !hasFaults {
		return errors.New(`refund_guard=false lets watcher lag split a cycle, and needs "cluster up --enable-faults"`)
	}
	return nil
}
