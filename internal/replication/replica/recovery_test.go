package replica

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

func useSmallSnapshots(config *Config) { config.SnapshotBytes = 16 << 10 }

func TestLeaderFailureLosesNoAcknowledgedCommand(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	g := startGroup(t, func(config *Config) { config.CommitDelay = 10 * time.Millisecond })
	load := g.startLoad()
	for range 3 {
		leader, _ := g.waitForLeader()
		load.waitForProgress(100)
		g.killMember(leader)
		load.waitForProgress(100)
		g.startMember(leader)
		g.waitUntilCaughtUp()
	}
	load.finishLoad()
}

func TestClientLeavesIsolatedLeader(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	g := startGroup(t, useSmallSnapshots)
	load := g.startLoad()
	load.waitForProgress(100)
	leader, _ := g.waitForLeader()
	leader.dropsPeerMessages.Store(true)
	load.waitForProgress(2000)
	leader.dropsPeerMessages.Store(false)
	load.finishLoad()
}

func TestWholeGroupRestartsByItself(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	g := startGroup(t, useSmallSnapshots)
	load := g.startLoad()
	for range 2 {
		load.waitForProgress(500)
		for _, member := range g.members {
			g.killMember(member)
		}
		for _, member := range g.members {
			g.startMember(member)
		}
	}
	load.finishLoad()
}

// editLogSegments rewrites each segment of the Raft log in directory.
func editLogSegments(t *testing.T, directory string, edit func(content []byte) []byte) {
	editCount := 0
	requireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.HasSuffix(path, ".log") {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		editCount++
		return os.WriteFile(path, edit(content), 0o600)
	}))
	if editCount == 0 {
		t.Fatalf("found no log segment in %s", directory)
	}
}

// getWrittenLength excludes the zeros that preallocate a segment.
func getWrittenLength(content []byte) int { return len(strings.TrimRight(string(content), "\x00")) }

func TestDamagedMemberCatchesUpUnderLoad(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	testCases := map[string]func(t *testing.T, directory, oldCopy string){
		"wiped": func(t *testing.T, directory, _ string) { requireNoError(t, os.RemoveAll(directory)) },
		"rolled back": func(t *testing.T, directory, oldCopy string) {
			requireNoError(t, errors.Join(os.RemoveAll(directory), os.Rename(oldCopy, directory)))
		},
		"torn tail": func(t *testing.T, directory, _ string) {
			editLogSegments(t, directory, func(content []byte) []byte {
				return content[:max(getWrittenLength(content)-5, 0)]
			})
		},
		"corrupt log": func(t *testing.T, directory, _ string) {
			editLogSegments(t, directory, func(content []byte) []byte {
				content[getWrittenLength(content)/2] ^= 0x40
				return content
			})
		},
	}
	for name, damage := range testCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startGroup(t, useSmallSnapshots)
			load := g.startLoad()
			load.waitForProgress(200)
			_, followers := g.waitForLeader()
			damaged, oldCopy := followers[0], filepath.Join(t.TempDir(), "copy")
			g.killMember(damaged)
			requireNoError(t, os.CopyFS(oldCopy, os.DirFS(damaged.directory)))
			g.startMember(damaged)
			load.waitForProgress(2000)
			g.waitUntilCaughtUp()

			g.killMember(damaged)
			damage(t, damaged.directory, oldCopy)
			g.startMember(damaged)
			g.waitUntilCaughtUp()

			// The damaged member is now needed for every quorum.
			g.killMember(g.members[(slices.Index(g.members, damaged)+1)%3])
			load.waitForProgress(200)
			load.finishLoad()
		})
	}
}

// The only other copy of a command is lost while the leader is down. Without the
// fence, the two followers would elect a leader that lacks the command.
func TestWipedMemberWaitsForTheOnlyCopy(t *testing.T) {
	t.Parallel()
	g := startGroup(t, nil)
	leader, followers := g.waitForLeader()
	wiped, behind := followers[0], followers[1]
	g.killMember(behind)
	expectedOrdinal := g.addKey("only on two members")
	leaderID := leader.node.GetStatus().GetMemberId()
	g.killMember(wiped)
	g.killMember(leader)
	requireNoError(t, os.RemoveAll(wiped.directory))
	g.startMember(wiped)
	g.startMember(behind)

	ctx, cancel := context.WithTimeout(t.Context(), 3*defaultElectionTimeout)
	defer cancel()
	if _, err := g.client.Query(ctx, []byte("only on two members"), Stale); !errors.Is(err, ErrUnavailable) {
		t.Fatalf("Query = %v, expected ErrUnavailable", err)
	}
	waitUntil(t, "the wiped member to await only the leader", func() bool {
		return slices.Equal(wiped.node.GetStatus().GetAwaitedMemberIds(), []uint64{leaderID})
	})

	g.startMember(leader)
	if ordinal := g.addKey("another"); ordinal != expectedOrdinal+1 {
		t.Errorf("next ordinal = %d, expected %d", ordinal, expectedOrdinal+1)
	}
}

func TestEmptyReplacementCompletesColdStart(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	g := startGroup(t, useSmallSnapshots)
	load := g.startLoad()
	load.waitForProgress(1000)
	lost, _ := g.waitForLeader()
	for _, member := range g.members {
		g.killMember(member)
	}
	requireNoError(t, os.RemoveAll(lost.directory))
	for _, member := range g.members {
		g.startMember(member)
	}
	load.waitForProgress(100)
	load.finishLoad()
}

func TestGroupThatLostEveryCopyDoesNotStartAgain(t *testing.T) {
	t.Parallel()
	g := startGroup(t, nil)
	g.addKey("lost")
	for _, member := range g.members {
		g.killMember(member)
		requireNoError(t, os.RemoveAll(member.directory))
	}
	// One marker is enough.
	requireNoError(t,
		errors.Join(os.Remove(g.members[0].directory+markerSuffix), os.Remove(g.members[1].directory+markerSuffix)))
	for _, member := range g.members {
		g.startMember(member)
	}
	for _, member := range g.members {
		waitUntil(t, "a complete survey", func() bool {
			return len(member.node.GetStatus().GetAwaitedMemberIds()) == 0
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*defaultElectionTimeout)
	defer cancel()
	if _, err := g.client.Execute(ctx, []byte("new"), PriorityNormal); !errors.Is(err, ErrUnavailable) {
		t.Errorf("Execute = %v, expected ErrUnavailable", err)
	}
}

func TestStopHandsOverLeadership(t *testing.T) {
	t.Parallel()
	// Neither a timeout nor a broken stream can start the election in time.
	g := startGroup(t, func(config *Config) { config.ElectionTimeout = 20 * time.Second })
	g.addKey("first")
	leader, followers := g.waitForLeader()
	requireNoError(t, leader.node.Stop())
	if role := leader.node.GetStatus().GetRole(); role != pb.MemberRole_MEMBER_ROLE_FOLLOWER {
		t.Errorf("role after Stop = %s, expected a follower", role)
	}
	if successor, _ := g.waitForLeader(); !slices.Contains(followers, successor) {
		t.Error("the stopped member is still the leader")
	}
	if ordinal := g.addKey("second"); ordinal != 2 {
		t.Errorf("ordinal = %d, expected 2", ordinal)
	}
}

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

func TestLeaderReadsAFollowersBacklogOutsideItsCore(t *testing.T) {
	longtest.SkipIfShort(t)
	const entryCount = 48
	var readCounts, coreReadCounts [3]atomic.Int64
	g := startGroup(t, func(config *Config) {
		memberIndex := config.MemberID - 1
		config.SnapshotBytes, config.ElectionTimeout = 1<<30, 5*time.Second
		config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			// A new segment keeps the name under which it was opened.
			if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".spare") {
				readCounts[memberIndex].Add(1)
				if bytes.Contains(debug.Stack(), []byte("driveCore")) {
					coreReadCounts[memberIndex].Add(1)
				}
			}
			return nil
		}))
	})
	leader, followers := g.waitForLeader()
	g.killMember(followers[0])
	incompressible := make([]byte, 1<<20)
	_, _ = rand.Read(incompressible)
	for index := range entryCount {
		g.addKey(fmt.Sprint(index, string(incompressible)))
	}
	g.startMember(followers[0])
	g.waitUntilCaughtUp()
	leaderIndex := leader.node.config.MemberID - 1
	readCount, coreReadCount := readCounts[leaderIndex].Load(), coreReadCounts[leaderIndex].Load()
	// A probe may precede the follower's first response.
	if readCount < entryCount/2 || coreReadCount > entryCount/8 {
		t.Errorf("read_count=%d, core_read_count=%d; expected at least %d and at most %d",
			readCount, coreReadCount, entryCount/2, entryCount/8)
	}
}
