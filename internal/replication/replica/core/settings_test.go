package core

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// startMembersWithRetentions replaces the group by a new one whose members are configured differently.
func (g *testGroup) startMembersWithRetentions(retentions [3]time.Duration) {
	for index, retention := range retentions {
		g.config.Retention = retention
		g.members[index].record = VotingRecord{}
		g.startMember(uint64(index+1), vfs.NewMem())
	}
	g.runFor(3 * time.Second)
}

// getLastEntry returns the newest entry in the leader's log.
func (g *testGroup) getLastEntry() *pb.LogEntry {
	leader, _ := g.getRoles()
	index := leader.applier.GetPosition().Index
	entries, err := (&raftStorage{store: leader.store}).Entries(index, index+1, maxAppendBytes)
	g.requireNoError(err)
	logEntry, err := decodeEntry(entries[0].GetData())
	g.requireNoError(err)
	return logEntry
}

func (g *testGroup) requireRetention(expected time.Duration) {
	g.t.Helper()
	if logEntry := g.getLastEntry(); logEntry.TimeMs-logEntry.HorizonMs != expected.Milliseconds() {
		g.t.Fatalf("time_ms - horizon_ms = %d, expected %s", logEntry.TimeMs-logEntry.HorizonMs, expected)
	}
}

// getClockOffsetMS returns the leader's group clock less the wall clock.
func (g *testGroup) getClockOffsetMS() int64 {
	leader, _ := g.getRoles()
	return leader.core.GetTimeMS(g.getInstant()) - g.getInstant().Wall.Milliseconds()
}

func TestNewGroupStoresSettingsOfMajority(t *testing.T) {
	for deviantIndex := range 3 {
		t.Run(fmt.Sprint("member ", deviantIndex+1), func(t *testing.T) {
			retentions := [3]time.Duration{time.Hour, time.Hour, time.Hour}
			retentions[deviantIndex] = time.Second
			g := startGroup(t, Config{})
			g.startMembersWithRetentions(retentions)
			g.requireRetention(time.Hour)
		})
	}
}

func TestNewGroupWithoutMajorityLogsNoEntry(t *testing.T) {
	g := startGroup(t, Config{})
	g.startMembersWithRetentions([3]time.Duration{time.Second, time.Minute, time.Hour})
	for index, m := range g.members {
		if position := m.applier.GetPosition(); position.TimeMS != 0 || position.Settings != nil {
			t.Errorf("member %d has position = %+v, expected no time and no settings", index+1, position)
		}
	}
}

func TestLeaderUsesStoredSettingsInsteadOfItsConfiguration(t *testing.T) {
	g := startGroup(t, Config{Retention: time.Hour})
	g.config.Retention, g.config.ClockSkew, g.config.ClockDriftPPM = time.Second, 30*time.Second, 10_000
	for index, m := range g.members {
		g.startMember(uint64(index+1), m.disk)
	}
	g.runFor(3 * time.Second)
	g.requireRetention(time.Hour)
	if offsetMS := g.getClockOffsetMS(); max(offsetMS, -offsetMS) > 2 {
		t.Errorf("clock offset = %d ms, expected 0", offsetMS)
	}
}

func TestDriftChangeAppliesOnlyToLaterTime(t *testing.T) {
	g := startGroup(t, Config{ClockDriftPPM: 10_000})
	g.runFor(20 * time.Second)
	for index, driftPPM := range []int64{-10_000, 0, 10_000} {
		leader, followers := g.getRoles()
		settings := &pb.GroupSettings{Revision: uint64(index + 2), ClockDriftPpm: driftPPM}
		if err := followers[0].core.ProposeSettings(settings, nil); !errors.Is(err, ErrNotLeader) {
			t.Fatalf("ProposeSettings on a follower = %v, expected ErrNotLeader", err)
		}
		startOffsetMS := g.getClockOffsetMS()
		g.requireNoError(leader.core.ProposeSettings(settings, nil))
		g.runFor(10 * time.Second)
		// The previous rate holds until the next entry, which is at most idleInterval later.
		actualMS, expectedMS := g.getClockOffsetMS()-startOffsetMS, driftPPM/100
		if max(actualMS-expectedMS, expectedMS-actualMS) > 6 {
			t.Errorf("clock_drift_ppm=%d moved the offset by %d ms in 10 s, expected %d",
				driftPPM, actualMS, expectedMS)
		}
	}
}

func TestShorterRetentionIsDeferredByMinRetention(t *testing.T) {
	g := startGroup(t, Config{Retention: time.Hour, MinRetention: 5 * time.Second})
	leader, _ := g.getRoles()
	for _, revision := range []uint64{2, 3} {
		g.requireNoError(leader.core.ProposeSettings(&pb.GroupSettings{Revision: revision, RetentionMs: 1000}, nil))
		g.runFor(2 * time.Second)
		g.requireRetention(time.Hour)
	}
	g.runFor(2 * time.Second)
	g.requireRetention(time.Second)

	g.requireNoError(leader.core.ProposeSettings(&pb.GroupSettings{Revision: 3, RetentionMs: 9000}, nil))
	g.runFor(time.Second)
	g.requireRetention(time.Second)
}

func TestSettingsAndTheirCommandAreAppliedTogether(t *testing.T) {
	g := startGroup(t, Config{CommitDelay: 20 * time.Millisecond})
	leader, _ := g.getRoles()
	g.requireNoError(g.submitCommand(leader, []byte("earlier"), false))
	g.requireNoError(leader.core.ProposeSettings(&pb.GroupSettings{Revision: 2}, []byte("policy")))
	for range time.Second / testStep {
		g.runFor(testStep)
		for index, m := range g.members {
			revision, requests := m.applier.GetPosition().Settings.GetRevision(), m.state.requests
			if hasPolicy := len(requests) > 1 && requests[1].payload == "policy"; hasPolicy != (revision == 2) {
				t.Fatalf("member %d has revision=%d with requests=%v", index+1, revision, requests)
			}
		}
	}
	if revision := leader.applier.GetPosition().Settings.GetRevision(); revision != 2 {
		t.Errorf("revision = %d, expected 2", revision)
	}
}
