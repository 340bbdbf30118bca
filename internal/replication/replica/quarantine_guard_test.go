package replica

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cervane/cervane/internal/replication/replica/core"
	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestReadFailureOfEveryMemberQuarantinesNone(t *testing.T) {
	t.Parallel()
	configs := map[uint64]Config{}
	g := startGroup(t, func(config *Config) { configs[config.MemberID] = *config })
	expectedOrdinal := g.addKey("first") + 1
	for _, member := range g.members {
		g.killMember(member)
	}
	for _, config := range configs {
		config.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileRead {
				return syscall.EIO
			}
			return nil
		}))
		node, err := Start(config)
		if err == nil {
			requireNoError(t, node.Stop())
		}
		if !errors.Is(err, syscall.EIO) || storage.HasQuarantine(config.getStorageOptions()) {
			t.Fatalf("member_id=%d: Start = %v, expected EIO and no quarantine", config.MemberID, err)
		}
	}
	for _, member := range g.members {
		g.startMember(member)
	}
	if actual := g.addKey("second"); actual != expectedOrdinal {
		t.Errorf("ordinal=%d after the failure, expected %d", actual, expectedOrdinal)
	}
}

func TestRunningMemberKeepsTheLastCopy(t *testing.T) {
	t.Parallel()
	g := startGroup(t, nil)
	g.killMember(g.members[1])
	g.killMember(g.members[2])
	last := g.members[0].node
	last.stopIfCorrupt(storage.ErrCorrupt)
	<-last.Done()
	g.members[0].node = nil
	g.members[0].server.Stop()
	if storage.HasQuarantine(last.config.getStorageOptions()) {
		t.Error("the only running member has quarantined its data")
	}
}

func TestMemberThatCatchesUpKeepsEveryQuarantine(t *testing.T) {
	t.Parallel()
	g := startGroup(t, nil)
	member := g.members[0]
	g.killMember(member)
	path := filepath.Join(member.directory, "quarantine-1")
	requireNoError(t, os.Mkdir(path, 0o700))
	g.startMember(member)
	g.waitUntilCaughtUp()
	g.killMember(member)
	_, err := os.Stat(path)
	requireNoError(t, err)
}

func TestCorruptReplicaIsQuarantinedWhileAThirdIsDown(t *testing.T) {
	t.Parallel()
	g := startGroup(t, nil)
	g.addKey("first")
	followers := slices.DeleteFunc(slices.Clone(g.members), func(member *testMember) bool {
		return member.node.GetStatus().Role == pb.MemberRole_MEMBER_ROLE_LEADER
	})
	g.killMember(followers[0])
	corrupt := followers[1].node
	corrupt.stopIfCorrupt(storage.ErrCorrupt)
	<-corrupt.Done()
	followers[1].node = nil
	followers[1].server.Stop()
	if !storage.HasQuarantine(corrupt.config.getStorageOptions()) {
		t.Error("the follower has kept its corrupt data, although the leader has every entry")
	}
}

func TestOnlyAnExpiredQuarantineOfDamagedFilesIsDeletedInAnIntactGroup(t *testing.T) {
	t.Parallel()
	g := startGroup(t, nil)
	g.addKey("first")
	member := g.members[0]
	for _, cause := range []error{core.ErrContradicted, storage.ErrCorrupt} {
		member.node.stopIfCorrupt(cause)
		<-member.node.Done()
		member.node = nil
		member.server.Stop()
		g.startMember(member)
		g.waitUntilCaughtUp()
	}
	expectQuarantines := func(expiry time.Time, expected ...string) {
		t.Helper()
		for range 2 {
			requireNoError(t, member.node.RemoveObsoleteQuarantine(expiry))
		}
		names, _ := fs.Glob(os.DirFS(member.directory), "[qd]*")
		if !slices.Equal(names, expected) {
			t.Errorf("names=%v, expected %v", names, expected)
		}
	}
	expectQuarantines(time.Now().Add(-time.Hour), "quarantine", "quarantine-1")
	g.killMember(g.members[1])
	expectQuarantines(time.Now(), "quarantine", "quarantine-1")
	g.startMember(g.members[1])
	for deadline := time.Now().Add(time.Minute); member.node.RemoveObsoleteQuarantine(time.Now()) == nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if _, err := os.Stat(filepath.Join(member.directory, "quarantine")); err != nil {
			break
		}
	}
	expectQuarantines(time.Now(), "quarantine-1")
}

func TestOnlyACompleteUnfencedLogIsAServingCopy(t *testing.T) {
	t.Parallel()
	own := &pb.MemberStatus{LastTerm: 2, LastIndex: 7}
	for name, testCase := range map[string]struct {
		peer     *pb.MemberStatus
		expected bool
	}{
		"equal":        {&pb.MemberStatus{LastTerm: 2, LastIndex: 7}, true},
		"later term":   {&pb.MemberStatus{LastTerm: 3, LastIndex: 6}, true},
		"shorter":      {&pb.MemberStatus{LastTerm: 2, LastIndex: 6}, false},
		"earlier term": {&pb.MemberStatus{LastTerm: 1, LastIndex: 9}, false},
		"fenced":       {&pb.MemberStatus{LastTerm: 2, LastIndex: 7, Fenced: true}, false},
		"silent":       {nil, false},
	} {
		if actual := hasServingCopy(own, []*pb.MemberStatus{nil, testCase.peer}); actual != testCase.expected {
			t.Errorf("%s: hasServingCopy = %t, expected %t", name, actual, testCase.expected)
		}
	}
}
