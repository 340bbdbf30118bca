package replica

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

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

func TestPeersWithoutData(t *testing.T) {
	withData, empty := &pb.MemberStatus{LastIndex: 7}, &pb.MemberStatus{Fenced: true}
	excluding := &pb.MemberStatus{LastIndex: 7, ExcludedMemberIds: []uint64{3}}
	fenced := &pb.MemberStatus{LastIndex: 7, ExcludedMemberIds: []uint64{3}, Fenced: true}
	for name, testCase := range map[string]struct {
		statuses []*pb.MemberStatus
		expected []uint64
	}{
		"all have data":               {[]*pb.MemberStatus{nil, withData, withData}, nil},
		"empty and silent":            {[]*pb.MemberStatus{nil, empty, nil}, []uint64{2, 3}},
		"excluded":                    {[]*pb.MemberStatus{nil, excluding, nil}, nil},
		"excluded in an outdated log": {[]*pb.MemberStatus{nil, fenced, nil}, []uint64{3}},
	} {
		if actual := listPeersWithoutData(1, testCase.statuses); !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: member_ids=%v, expected %v", name, actual, testCase.expected)
		}
	}
}
