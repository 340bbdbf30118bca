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

func (g *testGroup) requireVersion(expected uint8) {
	g.t.Helper()
	for _, m := range g.members {
		if actual := m.applier.GetPosition().Version; actual != expected || m.err != nil {
			g.t.Fatalf("replica=%d has version=%d and error=%v, expected %d and no error",
				m.core.config.MemberID, actual, m.err, expected)
		}
	}
}

func TestNewGroupStartsAtTheNewestVersion(t *testing.T) {
	g := startGroup(t, Config{MaxVersion: machine.NewestVersion})
	g.runFor(time.Second)
	g.requireVersion(machine.NewestVersion)
}

func TestPreviousVersionLastsUntilItIsRaised(t *testing.T) {
	g := startGroup(t, Config{MaxVersion: machine.PreviousVersion - 1})
	for id := range uint64(3) {
		g.restartWithVersion(id+1, machine.NewestVersion)
	}
	g.requireVersion(machine.PreviousVersion)

	// The previous build can return, and then prevents the raise.
	leader, followers := g.getRoles()
	returnedID := followers[0].core.config.MemberID
	g.restartWithVersion(returnedID, machine.PreviousVersion)
	if err := leader.core.RaiseVersion(g.getInstant()); err == nil {
		t.Fatal("RaiseVersion = nil beside the previous build, expected an error")
	}
	g.restartWithVersion(returnedID, machine.NewestVersion)
	g.requireVersion(machine.PreviousVersion)

	leader, followers = g.getRoles()
	if err := followers[0].core.RaiseVersion(g.getInstant()); !errors.Is(err, ErrNotLeader) {
		t.Fatalf("RaiseVersion = %v on a follower, expected %v", err, ErrNotLeader)
	}
	g.requireNoError(leader.core.RaiseVersion(g.getInstant()))
	g.runFor(time.Second)
	g.requireVersion(machine.NewestVersion)
	g.restartWithVersion(leader.core.config.MemberID, machine.NewestVersion)
	g.requireVersion(machine.NewestVersion)
}

func TestGroupThatContinuesEmptyTakesTheVersionOfItsCluster(t *testing.T) {
	for isUnfinished, expected := range map[bool]uint8{true: machine.PreviousVersion, false: machine.NewestVersion} {
		g := startGroup(t, Config{MaxVersion: machine.PreviousVersion})
		g.commitCommand()
		g.config.MaxVersion, g.allowsFailures = machine.NewestVersion, true
		g.config.Committed = CommitBound{Term: g.members[0].core.applied.Term}
		g.rebootOnDisks(createEmptyDisks())
		for _, m := range g.members {
			m.core.SetUnfinishedUpgrade(isUnfinished)
		}
		g.acceptLossOn(g.members...)
		g.commitCommand()
		if version := g.members[0].applier.GetPosition().Version; version != expected {
			t.Errorf("is_upgrade_unfinished=%t: version=%d, expected %d", isUnfinished, version, expected)
		}
	}
}
