package cluster

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
)

const (
	credentialsDirectoryName = "credentials"
	nodeFileName             = "node.toml"
	dataDirectoryName        = "data"
	hostsDirectoryName       = "hosts"
	logFileName              = "node.log"
)

// layout locates the files of a cluster directory:
//
//	cluster.toml
//	credentials/             the authority, the token keys and the admin's certificate
//	nodes/NAME/node.toml
//	nodes/NAME/credentials/
//	nodes/NAME/data/         in a local cluster
//	nodes/NAME/node.log      in a local cluster
//
// For separate machines, nodes/ is inside hosts/HOST/, beside a copy of the
// cluster file. That directory is all that the machine needs.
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

// hasHosts reports whether the cluster runs on separate machines.
func (l layout) hasHosts() bool {
	_, err := os.Stat(filepath.Join(l.getDirectory(), hostsDirectoryName))
	return err == nil
}

// hasNoLocalNodes reports whether no node has ever been set up or run from this directory.
func (l layout) hasNoLocalNodes() bool {
	_, nodesErr := os.Stat(filepath.Join(l.getDirectory(), "nodes"))
	_, lockErr := os.Stat(filepath.Join(l.getDirectory(), lockFileName))
	return errors.Is(nodesErr, fs.ErrNotExist) && errors.Is(lockErr, fs.ErrNotExist)
}

// getHostLayout returns the layout that holds a node's files.
func (l layout) getHostLayout(node config.Node) layout {
	if !l.hasHosts() {
		return l
	}
	return newLayout(filepath.Join(l.getDirectory(), hostsDirectoryName, node.GetHost()))
}

func (l layout) getNodeCredentials(node config.Node) string {
	return l.getHostLayout(node).getNodePath(node.ID, credentialsDirectoryName)
}

// writeNodeFile completes file with paths that stay valid when its directory moves.
func (l layout) writeNodeFile(node config.Node, file config.NodeFile) error {
	file.ID = node.ID
	file.ClusterFile = filepath.Join("..", "..", config.ClusterFileName)
	file.CredentialsDirectory = credentialsDirectoryName
	return file.Save(l.getHostLayout(node).getNodePath(node.ID, nodeFileName))
}

// issueNodeCredentials gives each of the nodes a new key and certificate.
func (l layout) issueNodeCredentials(authority *auth.Authority, nodes ...config.Node) error {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error {
			identity := auth.Identity{NodeID: node.ID, Generation: node.Generation}
			return authority.IssueCredentials(l.getNodeCredentials(node), identity, listAPIHosts(node))
		})
	}
	return group.Wait()
}

// listAPIHosts returns the names under which clients reach a gateway.
func listAPIHosts(node config.Node) []string {
	host, _, err := net.SplitHostPort(node.APIAddress)
	if err != nil {
		return nil
	}
	hosts := append([]string{host}, node.APINames...)
	if net.ParseIP(host).IsLoopback() {
		hosts = append(hosts, "localhost")
	}
	return hosts
}

func generateClusterID() string { return strings.ToLower(rand.Text()[:16]) }
