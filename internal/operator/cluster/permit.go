package cluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func (l layout) getPermitDirectory(node config.Node) string {
	return config.GetPermitDirectory(l.getNodeCredentials(node))
}

// writePermits gives the permit called name to each replica among nodes.
func (l layout) writePermits(name string, nodes ...config.Node) error {
	return l.writePermitFiles(name, nil, nodes)
}

// writeAddedPermits starts the logs of a restored cluster's new group above every cursor of the previous cluster,
// which may have had that group.
func (l layout) writeAddedPermits(nodes []config.Node) error {
	firstIndex, err := l.chooseAddedFirstIndex()
	if err != nil {
		return err
	}
	if firstIndex == 0 {
		return l.writePermits(config.GenesisPermitName, nodes...)
	}
	return l.writePermitFiles(config.GenesisPermitName, strconv.AppendUint(nil, firstIndex, 10), nodes)
}

func (l layout) writePermitFiles(name string, content []byte, nodes []config.Node) error {
	var group errgroup.Group
	for _, node := range nodes {
		if node.ID.Role.IsReplicated() {
			path := filepath.Join(l.getPermitDirectory(node), name)
			group.Go(func() error { return atomicfile.Write(path, content) })
		}
	}
	return group.Wait()
}

func (l layout) removePermits(node config.Node) error {
	return config.RemovePermits(l.getPermitDirectory(node))
}

// passOnPermit gives successor the genesis permit of predecessor, if the members of its group that have answered are
// waiting for their first election. Otherwise a successor has no permit.
func (l layout) passOnPermit(statuses map[config.NodeID]*pb.NodeStatus, predecessor, successor config.Node) error {
	var terms []uint64
	for id, status := range statuses {
		if id.GetGroupName() == successor.ID.GetGroupName() {
			terms = append(terms, status.GetTerm())
		}
	}
	content, err := os.ReadFile(filepath.Join(l.getPermitDirectory(predecessor), config.GenesisPermitName))
	if err != nil || len(terms) == 0 || slices.Max(terms) > 0 {
		return l.removePermits(predecessor)
	}
	return l.writePermitFiles(config.GenesisPermitName, content, []config.Node{successor})
}

// hasNoLocalNodes reports whether no node has ever been set up or run from this directory.
func (l layout) hasNoLocalNodes() bool {
	_, nodesErr := os.Stat(filepath.Join(l.getDirectory(), "nodes"))
	_, lockErr := os.Stat(filepath.Join(l.getDirectory(), lockFileName))
	return errors.Is(nodesErr, fs.ErrNotExist) && errors.Is(lockErr, fs.ErrNotExist)
}

// removeUsedPermits cleans the operator's copy of the files of each node that is ready, from which a machine that has
// lost all its disks would be set up again.
func (a *Access) removeUsedPermits(statuses map[config.NodeID]*pb.NodeStatus) {
	if a.IsLocal() {
		return
	}
	for _, node := range a.Config.Nodes {
		if status := statuses[node.ID]; status.GetAppliedIndex() > 0 && status.GetNotReadyReason() == "" {
			// The copy may be read-only, and each node deletes a permit that it is given again.
			_ = a.layout.removePermits(node)
		}
	}
}
