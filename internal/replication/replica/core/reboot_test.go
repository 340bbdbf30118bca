package core

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// answerWitnessQueries runs the group for four seconds, in which each request for a report gets report.
func (g *testGroup) answerWitnessQueries(report *pb.WitnessReport) {
	for range 8 {
		g.runFor(500 * time.Millisecond)
		for _, m := range g.members {
			if m.core.loss.isWitnessReportPending {
				m.core.ReceiveWitnessReport(g.getInstant(), report)
			}
		}
	}
}

func (g *testGroup) expectAwaitedArchive(members ...*testMember) {
	g.t.Helper()
	g.expectFenced(members...)
	for _, m := range members {
		if status := m.core.GetStatus(g.getInstant()); !status.AwaitsArchive || status.DataLoss != "" {
			g.t.Fatalf("member %d has awaits_archive=%t and data_loss=%q, expected true and none", m.getID(), status.AwaitsArchive, status.DataLoss)
		}
	}
}

func TestRebootedMajorityAwaitsItsArchive(t *testing.T) {
	for name, rebootedIDs := range map[string][]uint64{"two": {1, 2}, "three": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			g := startRecordingGroup(t)
			g.config.HasWitnesses = true
			g.rebootMembers(rebootedIDs...)
			// A restart of the processes ends no wait.
			for range 2 {
				g.answerWitnessQueries(&pb.WitnessReport{IsArchiveSilent: true})
				g.expectAwaitedArchive(g.members[:len(rebootedIDs)]...)
				g.restartMembers(rebootedIDs...)
			}
			g.answerWitnessQueries(&pb.WitnessReport{IsArchiveSilent: true})
			g.answerWitnessQueries(&pb.WitnessReport{})
			g.expectServing(1, g.members...)
		})
	}
}

func TestOneRebootAwaitsNoArchive(t *testing.T) {
	for _, restartedIDs := range [][]uint64{nil, {2}, {2, 3}} {
		g := startRecordingGroup(t)
		g.config.HasWitnesses = true
		g.rebootMembers(1)
		g.restartMembers(restartedIDs...)
		g.answerWitnessQueries(&pb.WitnessReport{IsArchiveSilent: true})
		g.expectServing(1, g.members...)
	}
}

// Three replicas hold the second commit. One is silent, and the other two reboot with earlier disks.
func TestGroupOfFiveWithTwoOldDisksAwaitsItsArchive(t *testing.T) {
	for name, rebootCount := range map[string]int{"the holders reboot": 2, "four reboot": 4} {
		t.Run(name, func(t *testing.T) {
			g := startGroupOfFive(t)
			leader, followers := g.getRoles()
			disks := []vfs.FS{g.copyDisk(followers[0]), g.copyDisk(followers[1]), followers[2].disk, followers[3].disk}
			g.isolateMembers(followers[2:]...)
			g.commitCommand()
			archived := leader.core.getCommitBound().BuildReport()
			g.observe, leader.isPaused, g.config.HasWitnesses = func(Message) bool { return true }, true, true
			for index, m := range followers[:rebootCount] {
				followers[index] = g.rebootOnDisk(m, disks[index])
			}
			g.answerWitnessQueries(&pb.WitnessReport{IsArchiveSilent: true})
			g.expectAwaitedArchive(followers[:rebootCount]...)
			g.answerWitnessQueries(archived)
			g.expectFenced(followers[:rebootCount]...)
			leader.isPaused = false
			g.answerWitnessQueries(archived)
			g.expectServing(2, g.members...)
		})
	}
}

// bootWithUnsynchronizedClocks reboots every replica, and runs the group for five seconds.
func (g *testGroup) bootWithUnsynchronizedClocks(isUnsynchronized *bool) {
	g.config.BootedAt, g.config.IsClockUnsynchronized = g.now, func() bool { return *isUnsynchronized }
	for _, m := range g.members {
		g.rebootMembers(m.getID())
	}
	g.runFor(5 * time.Second)
}

func TestBootWithClocksAheadAwaitsTheirCorrection(t *testing.T) {
	g, isUnsynchronized := startRecordingGroup(t), true
	g.wallErrors = [3]time.Duration{2 * time.Hour, 2 * time.Hour, 2 * time.Hour}
	g.bootWithUnsynchronizedClocks(&isUnsynchronized)
	// The first corrected machine does not take the others' median.
	g.members[0].core.config.IsClockUnsynchronized, g.wallErrors[0] = func() bool { return false }, 0
	g.runFor(5 * time.Second)
	g.expectFenced(g.members...)
	g.wallErrors, isUnsynchronized = [3]time.Duration{}, false
	g.runFor(3 * time.Second)
	g.expectTimeError(time.Second)
}

func TestEarlierBootAwaitsTheCorrectionOfItsPeers(t *testing.T) {
	g, isUnsynchronized := startRecordingGroup(t), true
	g.wallErrors = [3]time.Duration{0, 2 * time.Hour, 2 * time.Hour}
	g.bootWithUnsynchronizedClocks(&isUnsynchronized)
	first := g.members[0].core
	first.config.BootedAt, first.config.IsClockUnsynchronized = g.now-timeSourceTimeout, func() bool { return false }
	g.runFor(5 * time.Second)
	if !first.GetStatus(g.getInstant()).AwaitsTimeSource {
		t.Fatal("member 1 has awaits_time_source=false, expected true")
	}
	g.wallErrors, isUnsynchronized = [3]time.Duration{}, false
	g.runFor(3 * time.Second)
	g.expectTimeError(time.Second)
}

func TestBootWithSlowClocksAwaitsTheCorrectionOfTheWitnesses(t *testing.T) {
	const clockError = -5 * time.Hour
	g, isUnsynchronized := startRecordingGroup(t), true
	g.now += 48 * time.Hour
	g.config.HasWitnesses, g.wallErrors = true, [3]time.Duration{clockError, clockError, clockError}
	g.bootWithUnsynchronizedClocks(&isUnsynchronized)
	g.wallErrors, isUnsynchronized = [3]time.Duration{}, false
	g.answerWitnessQueries(&pb.WitnessReport{SteadyTimeNs: int64(testEpoch + g.now + clockError)})
	g.expectFenced(g.members...)
	g.runWithWitnesses(0)
	g.runFor(3 * time.Second)
	g.expectTimeError(time.Second)
}

func TestWaitForATimeSourceEndsWithAWitnessReport(t *testing.T) {
	g, isUnsynchronized := startRecordingGroup(t), true
	g.now += 2 * time.Hour
	g.config.HasWitnesses = true
	g.bootWithUnsynchronizedClocks(&isUnsynchronized)
	g.answerWitnessQueries(&pb.WitnessReport{})
	isUnsynchronized = false
	g.runFor(3 * time.Second)
	g.expectFenced(g.members...)
	g.answerWitnessQueries(&pb.WitnessReport{})
	g.expectServing(1, g.members...)
}

func TestWaitForATimeSourceIsBounded(t *testing.T) {
	for name, testCase := range map[string]struct {
		memberCount      int
		outage, wait     time.Duration
		isUnsynchronized bool
	}{
		"short outage":        {3, time.Minute, 0, true},
		"synchronized clocks": {3, 2 * time.Hour, 0, false},
		"no time source":      {3, 2 * time.Hour, timeSourceTimeout, true},
		"one replica":         {1, 2 * time.Hour, timeSourceTimeout, true},
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t, Config{MemberCount: testCase.memberCount})
			g.now += testCase.outage
			g.bootWithUnsynchronizedClocks(&testCase.isUnsynchronized)
			if testCase.wait > 0 {
				g.expectFenced(g.members...)
				g.now += testCase.wait
				g.runFor(3 * time.Second)
			}
			g.expectTimeError(time.Second)
		})
	}
}
