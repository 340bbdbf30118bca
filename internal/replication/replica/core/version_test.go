package core

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
)

// restartWithVersion replaces the member by a build whose newest version is maxVersion.
func (g *testGroup) restartWithVersion(id uint64, maxVersion uint8) *testMember {
	g.config.MaxVersion = maxVersion
	m := g.startMember(id, g.members[id-1].disk)
	g.runFor(4 * time.Second)
	return m
}

func TestVersionRisesOnlyWhenEveryMemberSupportsIt(t *testing.T) {
	const nextVersion = machine.OldestVersion + 1
	g := startGroup(t, Config{})
	for index, expectedVersion := range []uint8{machine.OldestVersion, machine.OldestVersion, nextVersion} {
		g.restartWithVersion(uint64(index+1), nextVersion)
		for _, m := range g.members {
			if actual := m.applier.GetPosition().Version; actual != expectedVersion {
				t.Fatalf("version=%d after %d upgrades, expected %d", actual, index+1, expectedVersion)
			}
		}
	}

	g.allowsFailures = true
	downgraded := g.restartWithVersion(1, machine.OldestVersion)
	if !errors.Is(downgraded.err, ErrUnknownVersion) || errors.Is(downgraded.err, storage.ErrCorrupt) {
		t.Errorf("a downgraded member has error=%v, expected only %v", downgraded.err, ErrUnknownVersion)
	}
	if leader, _ := g.getRoles(); leader.applier.GetPosition().Version != nextVersion {
		t.Errorf("version=%d after a downgrade, expected %d", leader.applier.GetPosition().Version, nextVersion)
	}
}

func TestDivergedMemberStopsOnlyIfAMajorityContradictsIt(t *testing.T) {
	testCases := []struct {
		name string
		// The leader is first in both.
		defects           [3]string
		expectedStops     [3]bool
		expectsMismatches bool
	}{
		{name: "equal states"},
		{name: "leader", defects: [3]string{"x"}, expectedStops: [3]bool{true}, expectsMismatches: true},
		{name: "follower", defects: [3]string{2: "x"}, expectedStops: [3]bool{2: true}, expectsMismatches: true},
		{name: "no majority", defects: [3]string{"x", "y", "z"}, expectsMismatches: true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			// A follower trails its leader by more than the interval between reports.
			g := startGroup(t, Config{CommitDelay: 1500 * time.Millisecond, MaxVersion: machine.NewestVersion})
			g.runFor(15 * time.Second)
			g.allowsFailures = true
			leader, followers := g.getRoles()
			members := append([]*testMember{leader}, followers...)
			for index, m := range members {
				m.state.defect = testCase.defects[index]
			}
			g.requireNoError(g.submitCommand(leader, []byte("command"), false))
			g.runFor(20 * time.Second)
			for index, m := range members {
				if isStopped := errors.Is(m.err, storage.ErrCorrupt); isStopped != testCase.expectedStops[index] {
					t.Errorf("member at index=%d has error=%v, expected is_stopped=%t", index, m.err, !isStopped)
				}
				mismatchCount := m.core.GetStatus(g.getInstant()).DigestMismatchCount
				if mismatchCount > 0 != testCase.expectsMismatches {
					t.Errorf("member at index=%d has digest_mismatch_count=%d", index, mismatchCount)
				}
			}
		})
	}
}

func TestSnapshotOfAnUnknownVersionIsRefused(t *testing.T) {
	var snapshot bytes.Buffer
	if err := writeSnapshotHeader(&snapshot, Position{Version: machine.OldestVersion + 1}); err != nil {
		t.Fatal(err)
	}
	applier := &Applier{config: ApplierConfig{MaxVersion: machine.OldestVersion}}
	if err := applier.restoreHeader(&snapshot); !errors.Is(err, ErrUnknownVersion) {
		t.Errorf("restoreHeader = %v, expected %v", err, ErrUnknownVersion)
	}
}

func TestLeadershipGoesOnlyToAnOlderPeer(t *testing.T) {
	g := startGroup(t, Config{})
	if leader, _ := g.getRoles(); leader.core.HandOverToOlderPeer(g.getInstant()) {
		t.Fatal("HandOverToOlderPeer = true with equal versions, expected false")
	}
	g.restartWithVersion(1, machine.OldestVersion+1)
	newer := g.restartWithVersion(3, machine.OldestVersion+1)
	leader, _ := g.getRoles()
	leader.core.callRaft(func() { leader.core.raft.TransferLeader(3) })
	g.runFor(time.Second)
	if g.members[0].core.HandOverToOlderPeer(g.getInstant()) {
		t.Fatal("HandOverToOlderPeer = true on a follower, expected false")
	}
	if !newer.core.HandOverToOlderPeer(g.getInstant()) {
		t.Fatal("HandOverToOlderPeer = false on the newer leader, expected true")
	}
	g.runFor(time.Second)
	if leader, _ := g.getRoles(); leader != g.members[1] {
		t.Errorf("leader_id=%d, expected 2", leader.core.config.MemberID)
	}
}
