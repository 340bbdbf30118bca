package cluster

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"syscall"

	"github.com/cervane/cervane/internal/server/config"
)

// ChangeCluster applies change to a copy of the cluster file, stores the result and makes it a.Config. change may run
// more than once, and must derive its result from its argument. description names the change in the operator's log.
func (a *Access) ChangeCluster(_ context.Context, _ string, change func(*config.Cluster) error) error {
	changed := *a.Config.Clone()
	if err := change(&changed); err != nil {
		return err
	}
	if err := a.changeClusterFile(func() error { return a.layout.saveCluster(&changed) }); err != nil {
		return err
	}
	a.Config = &changed
	a.network.SetCluster(&changed)
	return nil
}

// changeClusterFile calls write, which saves a change of a.Config, unless another command has changed the cluster file
// since it was read. That change would be lost.
func (a *Access) changeClusterFile(write func() error) error {
	directory, err := os.Open(a.layout.getDirectory())
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock directory %s: %w", directory.Name(), err)
	}
	content, err := os.ReadFile(a.ClusterFile)
	if err != nil {
		return err
	}
	if !bytes.Equal(content, a.clusterFileContent) {
		return fmt.Errorf("another command has changed %s, and this one has changed nothing; repeat it afterwards",
			a.ClusterFile)
	}
	if err := write(); err != nil {
		return err
	}
	a.clusterFileContent, err = os.ReadFile(a.ClusterFile)
	return err
}
