package cluster

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	scrapeTargetsFileName = "prometheus-targets.json"
	// rejectedEditSuffix names the copy of a cluster file that the operator had edited when a newer one arrived.
	rejectedEditSuffix = ".rejected"
)

// stateStore is the operator's copy of the cluster state. It implements machines.Store.
type stateStore struct {
	layout layout
	state  atomic.Pointer[machines.State]
	// onSaved may be nil.
	onSaved func(*machines.State)
}

// openStateStore describes a deployment of release 0.4.0 with a state that is stored at its first change.
func openStateStore(layout layout) (*stateStore, error) {
	state, err := machines.LoadState(layout.getDirectory())
	if errors.Is(err, fs.ErrNotExist) {
		state, err = describeCopiedDeployment(layout)
	}
	store := &stateStore{layout: layout}
	store.state.Store(state)
	return store, err
}

func describeCopiedDeployment(layout layout) (*machines.State, error) {
	cluster, err := config.LoadCluster(layout.clusterFile)
	if err != nil {
		return nil, err
	}
	first := cluster.Nodes[0]
	hostLayout := newLayout(filepath.Join(layout.getDirectory(), copiedHostsDirectoryName, first.GetHost()))
	file, err := config.LoadNodeFile(hostLayout.getNodePath(first.ID, nodeFileName))
	stored := &pb.ClusterState{
		MachinePort: uint32(findMachinePort(cluster)), DataDirectory: DefaultDataDirectory, Machines: map[string]*pb.MachineRecord{},
	}
	// The operator may have moved the directories to the machines, where each node keeps its own file.
	if err == nil {
		stored.DataDirectory, stored.BindHost = filepath.Dir(file.DataDirectory), file.BindHost
	}
	// Release 0.4.0 starts its groups without "cluster bootstrap".
	stored.IsBootstrapped = true
	for _, node := range cluster.Nodes {
		stored.Machines[node.GetHost()] = &pb.MachineRecord{HasCopiedFiles: true}
	}
	state, err := machines.NewState(cluster, stored, layout.getOperatorCredentials())
	if err == nil {
		// Another encoding of the same file is no edit.
		state.ClusterFile, err = os.ReadFile(layout.clusterFile)
	}
	return state, err
}

// GetState implements machines.Store.
func (s *stateStore) GetState() *machines.State { return s.state.Load() }

// SaveState implements machines.Store. Other commands may use the directory at the same time.
func (s *stateStore) SaveState(next *machines.State) error {
	unlock, err := s.layout.lockClusterFile()
	if err != nil {
		return err
	}
	defer unlock()
	stored, err := machines.LoadState(s.layout.getDirectory())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = s.writeFiles(s.GetState(), next)
	case err != nil:
		return err
	case stored.DescendsFrom(next):
		next = stored
	case next.DescendsFrom(stored):
		err = s.writeFiles(stored, next)
	default:
		next, err = stored, fmt.Errorf("another command has changed %s: %w", s.layout.clusterFile, machines.ErrNotDecided)
	}
	s.state.Store(next)
	if s.onSaved != nil {
		s.onSaved(next)
	}
	return err
}

// reloadState takes over what another command has stored.
func (s *stateStore) reloadState() {
	if stored, err := machines.LoadState(s.layout.getDirectory()); err == nil && !s.GetState().DescendsFrom(stored) {
		// Nothing is written for a state that is stored.
		_ = s.SaveState(stored)
	}
}

// writeFiles keeps an edit of the cluster file, in place for as long as it is based on the present file.
func (s *stateStore) writeFiles(previous, next *machines.State) error {
	if previous == nil || !bytes.Equal(previous.ClusterFile, next.ClusterFile) {
		edited, err := os.ReadFile(s.layout.clusterFile)
		if err == nil && previous != nil && !isSameCluster(edited, previous) && !isSameCluster(edited, next) {
			if err := atomicfile.Write(s.layout.clusterFile+rejectedEditSuffix, edited); err != nil {
				return err
			}
		}
		if err := atomicfile.Write(s.layout.clusterFile, next.ClusterFile); err != nil {
			return err
		}
	}
	targets, err := next.EncodeScrapeTargets()
	if err != nil {
		return err
	}
	if err := atomicfile.Write(filepath.Join(s.layout.getDirectory(), scrapeTargetsFileName), targets); err != nil {
		return err
	}
	return machines.WriteMessage(filepath.Join(s.layout.getDirectory(), machines.StateFileName), next.ClusterState)
}

// isSameCluster reports whether content is the cluster file of state, in any formatting.
func isSameCluster(content []byte, state *machines.State) bool {
	cluster, err := config.ParseCluster("", content)
	if err != nil {
		return false
	}
	encoded, err := cluster.Encode()
	expected, expectedErr := state.Cluster.Encode()
	return err == nil && expectedErr == nil && bytes.Equal(encoded, expected)
}

// readClusterFile returns the stored state, and the operator's cluster file if that has been edited since.
func (s *stateStore) readClusterFile() (stored *machines.State, edited *config.Cluster, err error) {
	unlock, err := s.layout.lockClusterFile()
	if err != nil {
		return nil, nil, err
	}
	defer unlock()
	if stored, err = machines.LoadState(s.layout.getDirectory()); errors.Is(err, fs.ErrNotExist) {
		return s.GetState(), nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	content, err := os.ReadFile(s.layout.clusterFile)
	if err != nil || isSameCluster(content, stored) {
		return stored, nil, err
	}
	edited, err = config.ParseCluster(s.layout.clusterFile, content)
	return stored, edited, err
}
