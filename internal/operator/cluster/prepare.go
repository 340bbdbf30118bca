package cluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/backup"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const lockFileName = "supervisor.lock"

// trueClockOverrides remove the skew that the standard profile injects. Timeouts keep their margin for real errors.
var trueClockOverrides = []string{"max_clock_skew=0s", "clock_skew_margin=2s"}

// prepareDirectory locks the directory, and writes the files of a new cluster
// or updates those of an existing one.
func (l *Local) prepareDirectory(layout layout) error {
	cluster, isNew, err := loadOrDescribeCluster(layout, l.options)
	if err != nil {
		return err
	}
	needsPermits := isNew || layout.hasNoLocalNodes()
	l.lockFile, err = lockDirectory(layout.getDirectory())
	if err != nil {
		return err
	}
	if err := l.reserveAddresses(cluster); err != nil {
		return err
	}
	if needsPermits {
		if err := layout.writeLocalPermits(cluster.Nodes, &pb.StoredPermit{}); err != nil {
			return err
		}
	}
	return writeLocalFiles(layout, cluster, isNew)
}

// writeStoppedLocalCluster writes a new local cluster that Start can run later. Start replaces the ports that are taken by then.
func writeStoppedLocalCluster(layout layout, cluster *config.Cluster) error {
	var local Local
	defer local.ports.ReleaseAll()
	if err := local.reserveAddresses(cluster); err != nil {
		return err
	}
	return writeLocalFiles(layout, cluster, true)
}

func writeLocalFiles(layout layout, cluster *config.Cluster, isNew bool) (err error) {
	var authority *auth.Authority
	if isNew {
		authority, err = auth.CreateAuthority(layout.getOperatorCredentials())
	} else if authority, err = auth.LoadAuthority(layout.getOperatorCredentials()); err == nil {
		_, err = authority.ReplaceIfExpired()
		if err == nil {
			err = authority.RenewAdminCredentials()
		}
	}
	if err != nil {
		return err
	}
	// Certificates are issued at each start, so those of a local cluster never expire at rest.
	var group errgroup.Group
	group.Go(func() error { return layout.issueNodeCredentials(authority, cluster.Nodes...) })
	for _, node := range cluster.Nodes {
		file := config.NodeFile{DataDirectory: dataDirectoryName}
		group.Go(func() error { return layout.writeNodeFile(node, file) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	// The cluster file comes last, so an interrupted first start is simply repeated.
	return cluster.Save(layout.clusterFile)
}

func loadOrDescribeCluster(layout layout, options Options) (cluster *config.Cluster, isNew bool, err error) {
	if isRegularFile(filepath.Join(layout.getDirectory(), backup.DescriptorName)) {
		return nil, false, errors.New(`the directory is a backup; create a cluster from it with "cervane cluster restore"`)
	}
	overrides := options.Overrides
	cluster, err = config.LoadCluster(layout.clusterFile)
	if errors.Is(err, fs.ErrNotExist) {
		if options.HasTrueClocks {
			overrides = slices.Concat(trueClockOverrides, overrides)
		}
		settings, err := config.NewSettings(overrides...)
		if err == nil {
			err = checkRefundGuard(settings, options.EnableFaults)
		}
		if cluster = newCluster(settings); options.SimulatesSites {
			cluster.SimulateSites()
		}
		return cluster, true, err
	}
	if err != nil {
		return nil, false, err
	}
	if layout.hasHosts() {
		return nil, false, errors.New("the directory describes a cluster on separate machines")
	}
	cluster, err = changeSettings(*cluster, overrides, options.EnableFaults)
	return cluster, false, err
}

// newCluster returns a cluster whose nodes have no addresses yet.
func newCluster(settings config.Settings) *config.Cluster {
	cluster := &config.Cluster{ID: generateClusterID(), Settings: settings}
	for _, id := range settings.ListNodeIDs() {
		cluster.Nodes = append(cluster.Nodes, config.Node{ID: id})
	}
	return cluster
}

func lockDirectory(directory string) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = errors.New("another process is running this cluster")
		}
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (l *Local) reserveAddresses(cluster *config.Cluster) (err error) {
	var fixedAddress *string
	if l.options.APIPort != 0 {
		index := slices.IndexFunc(cluster.Nodes, func(node config.Node) bool {
			return node.ID.Role == config.RoleGateway
		})
		fixedAddress = &cluster.Nodes[index].APIAddress
		// This comes first, so that no other node is given the port.
		*fixedAddress, err = l.ports.SharePort(int(l.options.APIPort))
		if err != nil {
			return err
		}
	}
	// API addresses come first, so that no other node is given their previous ports.
	for _, isPublic := range []bool{true, false} {
		for index := range cluster.Nodes {
			node := &cluster.Nodes[index]
			for _, address := range node.ListAddressFields() {
				if address == fixedAddress || (address == &node.APIAddress) != isPublic {
					continue
				}
				*address, err = l.ports.ReserveAddress(*address, isPublic)
				if err != nil {
					return err
				}
			}
		}
	}
	cluster.SupervisorAddress = ""
	if l.options.EnableFaults {
		cluster.SupervisorAddress, err = l.ports.ReserveAddress("", false)
	}
	return err
}
