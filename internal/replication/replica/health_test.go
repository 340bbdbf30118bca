package replica

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestMemberWithUnreadableLogCatchesUp(t *testing.T) {
	t.Parallel()
	var unreadablePath atomic.Value
	g := startGroup(t, func(config *Config) {
		config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			// The damaged blocks belong to one file, and a new file of the same name is readable.
			_, err := os.Stat(filepath.Join(config.Directory, "quarantine"))
			if operation.Path == unreadablePath.Load() && operation.Kind == errorfs.OpFileRead && err != nil {
				return syscall.EIO
			}
			return nil
		}))
	})
	load := g.startLoad()
	load.waitForProgress(200)
	_, followers := g.waitForLeader()
	damaged := followers[0]
	g.killMember(damaged)
	segments, err := filepath.Glob(filepath.Join(damaged.directory, "current", "log", "*.log"))
	requireNoError(t, err)
	unreadablePath.Store(segments[0])
	g.startMember(damaged)
	g.waitUntilCaughtUp()

	_, err = os.Stat(strings.Replace(segments[0], "current", "quarantine", 1))
	requireNoError(t, err)
	g.killMember(followers[1])
	load.waitForProgress(200)
	load.finishLoad()
}
