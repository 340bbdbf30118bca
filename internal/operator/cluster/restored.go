package cluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/replication/storage"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// UsedIndexFileName holds a UsedIndexRecord, in a backup that has been restored and in a restored cluster's directory.
const UsedIndexFileName = "used-index.json"

// UsedIndexRecord keeps a restore on a slow clock from using the cursors of an earlier one.
type UsedIndexRecord struct {
	// UsedIndex is a log index that a right clock has passed, unless an earlier restore had a fast one.
	UsedIndex uint64 `json:"used_index"`
}

// ChooseFirstIndex returns a log index above those of the original cluster and of every earlier restore, which may be
// unreachable. It derives from the time, which no log can outrun. If the record shows that this clock or an earlier one
// is wrong, it continues after the highest known index instead.
func (r UsedIndexRecord) ChooseFirstIndex(now time.Time) (uint64, error) {
	firstIndex := storage.ConvertTimeToCursor(now)
	if firstIndex <= r.UsedIndex {
		firstIndex = r.UsedIndex + storage.MaxLogLength
	}
	if firstIndex > storage.MaxFirstCursor {
		return 0, fmt.Errorf("first_index=%d, expected at most %d; check this machine's time=%s and used_index=%d",
			firstIndex, uint64(storage.MaxFirstCursor), now.UTC().Format(time.RFC3339), r.UsedIndex)
	}
	return firstIndex, nil
}

// Encode returns the content of UsedIndexFileName.
func (r UsedIndexRecord) Encode() []byte {
	return fmt.Appendf(nil, "{\"used_index\": %d}\n", r.UsedIndex)
}

// chooseAddedFirstIndex returns 0 unless the cluster is a restored one, whose predecessor may have had the added group.
func (l layout) chooseAddedFirstIndex() (uint64, error) {
	path := filepath.Join(l.getDirectory(), UsedIndexFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	var record UsedIndexRecord
	if err := cmp.Or(err, json.Unmarshal(content, &record)); err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	return record.ChooseFirstIndex(time.Now())
}

// Restoration describes a new cluster whose logs continue a backup.
type Restoration struct {
	Settings   config.Settings
	Deployment Deployment
	Ancestors  []config.Ancestor
	FirstIndex uint64
}

// WriteFiles fills directory with the files of the cluster: a local one, or one for the deployment's hosts if it has
// any. The caller writes each replica's data to its path in replicaDirectories.
func (r Restoration) WriteFiles(directory string) (_ *config.Cluster, replicaDirectories map[config.NodeID]string, err error) {
	cluster, layout := newCluster(r.Settings), newLayout(directory)
	cluster.Ancestors = r.Ancestors
	if len(r.Deployment.Hosts) > 0 {
		err = r.Deployment.writeFiles(layout, cluster, true)
	} else {
		err = writeStoppedLocalCluster(layout, cluster)
	}
	if err != nil {
		return nil, nil, err
	}
	replicaDirectories = map[config.NodeID]string{}
	for _, node := range cluster.Nodes {
		if node.ID.Role.IsReplicated() {
			replicaDirectories[node.ID] = config.GetReplicaDirectory(layout.getRestoredData(node))
		}
	}
	return cluster, replicaDirectories, errors.Join(layout.writeLocalPermits(cluster.Nodes, &pb.StoredPermit{IsRestore: true}),
		atomicfile.Write(filepath.Join(directory, UsedIndexFileName), UsedIndexRecord{UsedIndex: r.FirstIndex}.Encode()))
}

// getRestoredData returns a node's data directory, or for a separate machine the
// directory that is uploaded to it when it joins.
func (l layout) getRestoredData(node config.Node) string {
	if l.hasHosts() {
		return filepath.Join(l.getDirectory(), dataDirectoryName, node.GetHost(), node.ID.String())
	}
	return l.getNodePath(node.ID, dataDirectoryName)
}

// InheritOptions gives each empty option of d the value that previous had, or else its default. dataDirectory and
// bindHost are those of previous, or empty. Sites, spares and the log archives' own hosts stay only if the other hosts stay too.
func (d Deployment) InheritOptions(previous *config.Cluster, dataDirectory, bindHost string) Deployment {
	d.DataDirectory, d.BindHost = cmp.Or(d.DataDirectory, dataDirectory, DefaultDataDirectory), cmp.Or(d.BindHost, bindHost)
	if d.APINames == nil {
		d.APINames = previous.ListNodes(config.RoleGateway, 0)[0].APINames
	}
	// A local cluster has random ports.
	if d.BasePort == 0 && (len(previous.ListMachines()) > 1 || dataDirectory != "") {
		d.BasePort = uint16(findMachinePort(previous))
	}
	d.BasePort = cmp.Or(d.BasePort, DefaultBasePort)
	return d.inheritMachines(previous)
}
