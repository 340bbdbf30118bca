package replica

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/storage"
)

func TestScrubReplacesDamagedFilesOnceEveryPeerServes(t *testing.T) {
	t.Parallel()
	const period = 50 * time.Millisecond
	g := startGroup(t, func(config *Config) { config.ScrubPeriod = period })
	g.addKey("first")
	_, followers := g.waitForLeader()
	member, damaged := followers[0], followers[0].node
	g.killMember(followers[1])
	damaged.takeSnapshot(true)
	paths, err := filepath.Glob(filepath.Join(member.directory, "current", "files", "*.data"))
	requireNoError(t, err)
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		requireNoError(t, err)
		_, err = file.WriteAt([]byte("damage"), 4)
		requireNoError(t, errors.Join(err, file.Close()))
	}
	damaged.handleScrubResult(storage.ErrCorrupt)
	if damaged.ctx.Err() != nil {
		t.Fatal("the member has stopped, although its group needs it")
	}
	g.startMember(followers[1])
	waitUntil(t, "the quarantine", func() bool { return storage.HasQuarantine(damaged.config.getStorageOptions()) })
	<-damaged.Done()
	member.node = nil
	member.server.Stop()
	g.startMember(member)
	g.waitUntilCaughtUp()
}
