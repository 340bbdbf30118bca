package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/node"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A moving replica's voting record goes from memory to memory, so its group sees the restart of a process and no reboot.
// Only one machine may ever start from it. See journal/decisions/sealed-records.md.

// exportedRecordInfix joins the path of a record and the version of the state in which its replica was stopped for a move.
const exportedRecordInfix = ".exported-"

func getRecordPath(state *machines.State, assigned config.Node) string {
	return node.GetRecordPath(state.Cluster.ID, assigned.ID, assigned.Generation)
}

// findExportedRecord returns an empty path unless exportRecord has renamed the file at recordPath.
func findExportedRecord(recordPath string) (path string, stateVersion uint64) {
	// The pattern is valid.
	paths, _ := filepath.Glob(recordPath + exportedRecordInfix + "*")
	for _, candidate := range paths {
		version, err := strconv.ParseUint(strings.TrimPrefix(candidate, recordPath+exportedRecordInfix), 10, 64)
		if err == nil && version >= stateVersion {
			path, stateVersion = candidate, version
		}
	}
	return path, stateVersion
}

// exportRecord takes the record away from a replica that has stopped in stateVersion. The result is nil without a record.
func exportRecord(recordPath string, stateVersion uint64) ([]byte, error) {
	path := fmt.Sprint(recordPath, exportedRecordInfix, stateVersion)
	// A daemon that has restarted finds the record under an earlier version.
	if earlierPath, earlierVersion := findExportedRecord(recordPath); earlierVersion >= stateVersion {
		path = earlierPath
	} else if earlierPath != "" {
		if err := os.Rename(earlierPath, path); err != nil {
			return nil, err
		}
	}
	if err := ignoreAbsence(os.Rename(recordPath, path)); err != nil {
		return nil, err
	}
	return replica.ExportRecord(path), nil
}

// reclaimRecord gives the record back to a replica that starts in stateVersion. Only a later version than that of the
// export proves that the move was abandoned; an earlier one stems from a disk that was rolled back.
func reclaimRecord(recordPath string, stateVersion uint64) error {
	path, exportVersion := findExportedRecord(recordPath)
	if path == "" || stateVersion <= exportVersion {
		return nil
	}
	// Unlike a rename, a link keeps the record of a later run.
	if err := os.Link(path, recordPath); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return os.Remove(path)
}

// importRecord gives a node the record that has come with the copy of move. Without it, the node starts as after a reboot.
func (d *daemon) importRecord(state *machines.State, assigned config.Node, move *pb.NodeMove, dataDirectory string) {
	exported, isFound := d.incomingRecords.LoadAndDelete(move.GetMoveId())
	if !isFound {
		return
	}
	if err := replica.ImportRecord(getRecordPath(state, assigned), config.GetReplicaDirectory(dataDirectory), exported.([]byte)); err != nil {
		d.Logger.Warn("cannot keep the voting record of a moved replica", "node", assigned.ID.String(), "error", err)
	}
}
