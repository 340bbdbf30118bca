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
	var successors [3]testSuccessors
	recordDirectory := t.TempDir()
	g := startGroup(t, func(config *Config) {
		config.RecordPath = filepath.Join(recordDirectory, fmt.Sprint(RecordPrefix, config.MemberID))
		config.Successors = &successors[config.MemberID-1]
	})
	// A follower that ignores a leading predecessor would commit nothing.
	peer, followers := g.waitForLeader()
	peerIndex, predecessorID := slices.Index(g.members, peer), uint64(slices.Index(g.members, followers[0])+1)
	waitUntil(t, "the predecessor to know the peer's record", func() bool {
		record, _ := readRecordFile(filepath.Join(recordDirectory, fmt.Sprint(RecordPrefix, predecessorID)))
		return record.PeerRecordIDs[peerIndex] != 0
	})
	successors[peerIndex].successor.Store(&pb.MemberSuccessor{MemberId: predecessorID, Generation: 1})
	commitIndex := peer.node.GetStatus().GetCommitIndex()
	waitUntil(t, "a commit without the predecessor", func() bool {
		return peer.node.GetStatus().GetCommitIndex() > commitIndex+1
	})
	g.killMember(followers[1])
	g.killMember(peer)
	successors[peerIndex].successor.Store(nil)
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
