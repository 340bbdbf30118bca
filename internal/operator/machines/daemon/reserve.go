package daemon

import (
	"errors"
	"os"
	"syscall"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/atomicfile"
	"github.com/cervane/cervane/internal/operator/machines"
	"github.com/cervane/cervane/internal/server/shortage"
)

// The reserve file holds space for the cluster state and the vote. The daemon acts only on a state that it has stored, so it could
// otherwise never give up the nodes that have filled its disk.
const (
	reserveFileName = "reserve"
	reserveBytes    = 4 << 20
	// reserveStepBytes are released for each failed write, because the nodes may take what is left.
	reserveStepBytes = reserveBytes / 16
)

// refillReserve ignores a failure, which the next call repeats.
func (d *daemon) refillReserve() {
	path := d.getPath(reserveFileName)
	if info, err := os.Stat(path); (err != nil || info.Size() < reserveBytes) && !shortage.ReadDiskSpace(d.Directory).IsFull() {
		_ = atomicfile.Write(path, make([]byte, reserveBytes))
	}
}

// writeWithReserve takes space from the reserve while the disk is full.
func (d *daemon) writeWithReserve(fileName string, message proto.Message) error {
	for {
		err := machines.WriteMessage(d.getPath(fileName), message)
		info, statErr := os.Stat(d.getPath(reserveFileName))
		if !errors.Is(err, syscall.ENOSPC) || statErr != nil || info.Size() == 0 ||
			os.Truncate(d.getPath(reserveFileName), max(info.Size()-reserveStepBytes, 0)) != nil {
			return err
		}
	}
}
