// Package localcluster runs "cervane cluster up" as a child process and injects faults into its nodes.
package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

const readyTimeout = 2 * time.Minute

// Cluster is a local cluster whose processes all descend from this one.
type Cluster struct {
	binary, directory string
	settings          []string

	// mutex keeps signals to nodes apart from a restart of the supervisor.
	mutex      sync.Mutex
	supervisor *exec.Cmd
}

// nodeStatus is one element of the output of "cervane cluster status --json".
type nodeStatus struct {
	Name      string `json:"name"`
	IsReady   bool   `json:"ready"`
	IsLeader  bool   `json:"leader"`
	ProcessID int    `json:"process_id"`
}

// StartCluster creates a cluster in directory, with settings of the form KEY=VALUE, and waits until it is ready.
func StartCluster(ctx context.Context, binary, directory string, settings []string) (*Cluster, error) {
	cluster := &Cluster{binary: binary, directory: directory, settings: settings}
	if err := cluster.startSupervisor(); err != nil {
		return nil, err
	}
	if err := cluster.WaitUntilReady(ctx); err != nil {
		cluster.StopProcesses()
		return nil, err
	}
	return cluster, nil
}

// startSupervisor returns once the supervisor has printed the cluster's addresses.
func (c *Cluster) startSupervisor() error {
	arguments := []string{"cluster", "up", c.directory, "--enable-faults", "--json"}
	for _, setting := range c.settings {
		arguments = append(arguments, "--set", setting)
	}
	c.supervisor = exec.Command(c.binary, arguments...)
	c.supervisor.Stderr = os.Stderr
	output, err := c.supervisor.StdoutPipe()
	if err != nil {
		return err
	}
	if err := c.supervisor.Start(); err != nil {
		return err
	}
	if err := json.NewDecoder(output).Decode(&struct{}{}); err != nil {
		return fmt.Errorf("cervane %s: %w", strings.Join(arguments, " "), errors.Join(err, c.supervisor.Wait()))
	}
	return nil
}

// WaitUntilReady waits until every node reports that it can do its job.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	arguments := []string{"cluster", "status", "--cluster", c.directory, "--wait", readyTimeout.String()}
	output, err := exec.CommandContext(ctx, c.binary, arguments...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("cluster is not ready after %s: %w\n%s", readyTimeout, err, output)
	}
	return nil
}

// listNodes returns the nodes whose names start with namePrefix.
func (c *Cluster) listNodes(namePrefix string) ([]nodeStatus, error) {
	// The exit status is not 0 while any node is down, so only the output matters.
	output, runErr := exec.Command(c.binary, "cluster", "status", "--cluster", c.directory, "--json").Output()
	var nodes, selected []nodeStatus
	if err := json.Unmarshal(output, &nodes); err != nil {
		return nil, fmt.Errorf("cervane cluster status: %w", errors.Join(runErr, err))
	}
	for _, node := range nodes {
		if strings.HasPrefix(node.Name, namePrefix) {
			selected = append(selected, node)
		}
	}
	return selected, nil
}

// sendSignal ignores a node that did not report its process ID, and one that has exited since.
func (n nodeStatus) sendSignal(signal syscall.Signal) {
	if n.ProcessID > 0 {
		_ = syscall.Kill(n.ProcessID, signal)
	}
}

// wipeNode removes a node's data directory and kills it. The supervisor restarts it.
func (c *Cluster) wipeNode(node nodeStatus) error {
	node.sendSignal(syscall.SIGSTOP)
	defer node.sendSignal(syscall.SIGKILL)
	return os.RemoveAll(filepath.Join(c.directory, "nodes", node.Name, "data"))
}

// RestartEverything sends SIGKILL to every node and to the supervisor, and starts the cluster again on its data.
func (c *Cluster) RestartEverything() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	nodes, err := c.listNodes("")
	if err != nil {
		return err
	}
	_ = c.supervisor.Process.Signal(syscall.SIGSTOP) // It must not restart the nodes.
	for _, node := range nodes {
		node.sendSignal(syscall.SIGKILL)
	}
	_ = c.supervisor.Process.Kill()
	_ = c.supervisor.Wait() // It reports the signal.
	time.Sleep(time.Second)
	return c.startSupervisor()
}

// StopProcesses ends the supervisor, which ends the nodes.
func (c *Cluster) StopProcesses() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = c.supervisor.Process.Signal(syscall.SIGTERM)
	_ = c.supervisor.Wait()
}
