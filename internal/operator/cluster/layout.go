package cluster

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
)

const (
	credentialsDirectoryName = machines.CredentialsDirectoryName
	nodeFileName             = "node.toml"
	dataDirectoryName        = "data"
	logFileName              = "node.log"
	// copiedHostsDirectoryName holds the directories that release 0.4.0 wrote for the operator to copy.
	copiedHostsDirectoryName = "hosts"
)

// layout locates the files of a cluster directory:
//
//	cluster.toml
//	credentials/             the authority, the token keys and the admin's certificate
//	cluster.state            on separate machines
//	accepted-terms/          for each group that has accepted a loss, its term afterwards
//	nodes/NAME/              in a local cluster: node.toml, credentials/, data/ and node.log
type layout struct {
	clusterFile string
}

func newLayout(directory string) layout {
	return layout{clusterFile: filepath.Join(directory, config.ClusterFileName)}
}

// locateLayout accepts the path of a cluster file or of its directory.
func locateLayout(path string) layout {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return newLayout(path)
	}
	return layout{clusterFile: path}
}

// LocateCredentials returns the operator's credentials directory of the cluster at path, which need not exist.
func LocateCredentials(path string) string {
	if !isRegularFile(path) {
		return newLayout(path).getOperatorCredentials()
	}
	return locateLayout(path).getOperatorCredentials()
}

func isRegularFile(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular()
}

func (l layout) getDirectory() string { return filepath.Dir(l.clusterFile) }

func (l layout) getOperatorCredentials() string {
	return filepath.Join(l.getDirectory(), credentialsDirectoryName)
}

func (l layout) getNodePath(id config.NodeID, name string) string {
	return filepath.Join(l.getDirectory(), "nodes", id.String(), name)
}

func (l layout) getAcceptedTermPath(clusterID string, group config.NodeID) string {
	return filepath.Join(l.getDirectory(), "accepted-terms", clusterID+"-"+group.GetGroupName())
}

// hasHosts reports whether the cluster runs on separate machines.
func (l layout) hasHosts() bool {
	_, err := os.Stat(filepath.Join(l.getDirectory(), copiedHostsDirectoryName))
	return err == nil || isRegularFile(filepath.Join(l.getDirectory(), machines.StateFileName))
}

// hasNoLocalNodes reports whether no node has ever been set up or run from this directory.
func (l layout) hasNoLocalNodes() bool {
	_, nodesErr := os.Stat(filepath.Join(l.getDirectory(), "nodes"))
	_, lockErr := os.Stat(filepath.Join(l.getDirectory(), lockFileName))
	return errors.Is(nodesErr, fs.ErrNotExist) && errors.Is(lockErr, fs.ErrNotExist)
}

func (l layout) getNodeCredentials(node config.Node) string {
	return l.getNodePath(node.ID, credentialsDirectoryName)
}

// writeNodeFile completes file with paths that stay valid when its directory moves.
func (l layout) writeNodeFile(node config.Node, file config.NodeFile) error {
	file.ID = node.ID
	file.ClusterFile = filepath.Join("..", "..", config.ClusterFileName)
	file.CredentialsDirectory = credentialsDirectoryName
	return file.Save(l.getNodePath(node.ID, nodeFileName))
}

// issueNodeCredentials gives each of the nodes a new key and certificate.
func (l layout) issueNodeCredentials(authority *auth.Authority, nodes ...config.Node) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error {
			identity := auth.Identity{NodeID: node.ID, Generation: node.Generation}
			return authority.IssueCredentials(l.getNodeCredentials(node), identity, auth.ListAPIHosts(node))
		})
	}
	return group.Wait()
}

func generateClusterID() string { return strings.ToLower(rand.Text()[:16]) }
