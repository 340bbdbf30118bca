package clustertest

import (
	"fmt"
	"io/fs"
	"os"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/server/config"
)

// meminfoSuffix, after the path of a node's file, names the file that replaces its /proc/meminfo while it exists.
const meminfoSuffix = ".meminfo"

// systemFiles is the file system of the node with nodeFilePath.
type systemFiles struct{ nodeFilePath string }

func (s systemFiles) Open(name string) (fs.File, error) {
	if name == "proc/meminfo" {
		if file, err := os.Open(s.nodeFilePath + meminfoSuffix); err == nil {
			return file, nil
		}
	}
	return os.DirFS("/").Open(name)
}

// SetAvailableMemory makes the node id see a machine of 8 GiB, of which availableMiB are available.
func (c *Cluster) SetAvailableMemory(id config.NodeID, availableMiB int) {
	content := fmt.Appendf(nil, "MemTotal: %d kB\nMemAvailable: %d kB\n", 8<<20, availableMiB<<10)
	require.NoError(c.t, atomicfile.Write(c.GetNodeFilePath(id)+meminfoSuffix, content))
}
