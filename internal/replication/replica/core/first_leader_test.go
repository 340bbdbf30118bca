package core

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The members of a new group stay fenced until its leader has logged an entry with a time.
func TestNewGroupStartsAfterAPauseOfItsFirstLeader(t *testing.T) {
	g := startGroup(t, Config{})
	for _, m := range g.members {
		m.record = VotingRecord{}
		g.startMember(m.getID(), vfs.NewMem())
	}
	for !slices.ContainsFunc(g.members, func(m *testMember) bool { return m.core.leadership.isLeading }) {
		g.runFor(testStep)
	}
	g.now += 2 * testElectionTimeout
	g.runFor(3 * time.Second)
	g.expectServing(0, g.members...)
}
