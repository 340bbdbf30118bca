package replica

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

// testSuccessors holds at most one successor. Every caller of a testGroup has generation 0.
type testSuccessors struct {
	successor atomic.Pointer[pb.MemberSuccessor]
}

func (s *testSuccessors) ListSuccessors() []*pb.MemberSuccessor {
	if successor := s.successor.Load(); successor != nil {
		return []*pb.MemberSuccessor{successor}
	}
	return nil
}

func (s *testSuccessors) AdoptSuccessors(reported []*pb.MemberSuccessor) {
	for _, successor := range reported {
		if successor.Generation > s.successor.Load().GetGeneration() {
			s.successor.Store(&pb.MemberSuccessor{
				MemberId: successor.MemberId, Generation: successor.Generation, IsAdopted: true,
			})
		}
	}
}

func TestPredecessorFormsNoMajorityWithAStalePeer(t *testing.T) {
	t.Parallel()
	var successors [3]testSuccessors
	g := startGroup(t, func(config *Config) { config.Successors = &successors[config.MemberID-1] })
	successors[0].successor.Store(&pb.MemberSuccessor{MemberId: 3, Generation: 1})
	waitUntil(t, "member 2 to learn of the successor", func() bool { return successors[1].successor.Load() != nil })
	g.killMember(g.members[0])

	ctx, cancel := context.WithTimeout(t.Context(), 4*defaultElectionTimeout)
	defer cancel()
	if _, err := g.client.Execute(ctx, []byte("third"), PriorityNormal); !errors.Is(err, ErrUnavailable) {
		t.Errorf("Execute = %v, expected ErrUnavailable", err)
	}
}

func TestPredecessorConfirmsNoRecordOfARestartedPeer(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	var successors testSuccessors
	recordDirectory := t.TempDir()
	g := startGroup(t, func(config *Config) {
		config.RecordPath = filepath.Join(recordDirectory, fmt.Sprint(RecordPrefix, config.MemberID))
		if config.MemberID == 2 {
			config.Successors = &successors
		}
	})
	// Member 2 would commit nothing while it ignores its leader.
	if leader, _ := g.waitForLeader(); leader == g.members[2] {
		g.killMember(leader)
		g.waitForLeader()
		g.startMember(leader)
		g.waitUntilCaughtUp()
	}
	waitUntil(t, "member 3 to know the record of member 2", func() bool {
		record, _ := readRecordFile(filepath.Join(recordDirectory, RecordPrefix+"3"))
		return record.PeerRecordIDs[1] != 0
	})
	successors.successor.Store(&pb.MemberSuccessor{MemberId: 3, Generation: 1})
	peer := g.members[1]
	commitIndex := peer.node.GetStatus().GetCommitIndex()
	waitUntil(t, "a commit without member 3", func() bool { return peer.node.GetStatus().GetCommitIndex() > commitIndex+1 })
	g.killMember(g.members[0])
	g.killMember(peer)
	successors.successor.Store(nil)
	g.startMember(peer)

	ctx, cancel := context.WithTimeout(t.Context(), 6*defaultElectionTimeout)
	defer cancel()
	if _, err := g.client.Execute(ctx, []byte("third"), PriorityNormal); !errors.Is(err, ErrUnavailable) {
		t.Errorf("Execute = %v, expected ErrUnavailable", err)
	}
}

func TestEmptySuccessorAwaitsAPeerThatMayForgetIt(t *testing.T) {
	t.Parallel()
	var successors [3]testSuccessors
	g := startGroup(t, func(config *Config) { config.Successors = &successors[config.MemberID-1] })
	successor := g.members[2]
	g.killMember(successor)
	requireNoError(t, os.RemoveAll(successor.directory))
	successors[1].successor.Store(&pb.MemberSuccessor{MemberId: 3, IsAdopted: true})
	g.startMember(successor)
	waitUntil(t, "the successor to await only member 2", func() bool {
		return slices.Equal(successor.node.GetStatus().GetAwaitedMemberIds(), []uint64{2})
	})
	time.Sleep(defaultElectionTimeout)
	if !successor.node.GetStatus().GetFenced() {
		t.Fatal("fenced = false, expected true until member 2 has the successor in its configuration")
	}
	successors[1].successor.Store(&pb.MemberSuccessor{MemberId: 3})
	g.waitUntilCaughtUp()
}
