package cluster

import (
	"bytes"
	"fmt"
	"os"
	"syscall"
)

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
