package replica

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
)

func TestLeaderWitnessesTheTimeOfAGroupThatSendsCommands(t *testing.T) {
	const senderGroup, senderTimeMS = "coordinator-1", 1234
	var witnessedTimeMS atomic.Int64
	g := startGroup(t, func(config *Config) {
		config.OnSenderTime = func(group string, timeMS int64) {
			if group == senderGroup {
				witnessedTimeMS.Store(timeMS)
			}
		}
	})
	g.client = g.newClient(Caller{Role: machine.RoleCoordinator, Group: senderGroup})
	g.client.config.GetSenderTimeMS = func() int64 { return senderTimeMS }
	g.addKey("key")
	if actual := witnessedTimeMS.Load(); actual != senderTimeMS {
		t.Errorf("witnessed time_ms = %d, expected %d", actual, senderTimeMS)
	}
}

func TestSubscriberWitnessesTheTimeOfItsRecords(t *testing.T) {
	g := startGroup(t, nil)
	g.addKey("key")
	var witnessed core.CommitBound
	subscriber, errDone := g.newClient(Caller{Role: machine.RoleFinder}), errors.New("done")
	subscriber.config.OnCommitted = func(committed core.CommitBound) { witnessed = committed }
	err := subscriber.Subscribe(t.Context(), machine.StreamEvents, 0, func(_ uint64, timeMS int64, _ []byte) error {
		if witnessed.TimeMS < timeMS {
			t.Errorf("witnessed time_ms = %d, expected at least %d", witnessed.TimeMS, timeMS)
		}
		return errDone
	})
	if !errors.Is(err, errDone) {
		t.Fatal(err)
	}
}

// A watermark has no term, so the entries of a deposed leader would hide its loss.
func TestQueryWitnessesTheTermOfItsAnswer(t *testing.T) {
	t.Parallel()
	g := startGroup(t, nil)
	g.addKey("key")
	g.waitUntilCaughtUp()
	for _, consistency := range []Consistency{Linearizable, Stale} {
		var witnessed core.CommitBound
		reader := g.newClient(Caller{Role: machine.RoleLedger})
		reader.config.OnCommitted = func(committed core.CommitBound) { witnessed = committed }
		_, err := reader.Query(t.Context(), []byte("key"), consistency)
		if err != nil || witnessed.Term == 0 || witnessed.TimeMS == 0 {
			t.Errorf("consistency=%d: Query = %v and witnessed=%+v, expected a term and a time", consistency, err, witnessed)
		}
	}
}

func TestClientWitnessesTheTermIDOfItsReplies(t *testing.T) {
	g := startGroup(t, nil)
	var witnessed atomic.Pointer[core.TermStart]
	g.client = g.newClient(Caller{Role: machine.RoleCoordinator, Group: "coordinator-1"})
	g.client.config.OnTermID = func(term, termID uint64) { witnessed.Store(&core.TermStart{Term: term, ID: termID}) }
	g.addKey("key")
	expected, isApplied := witnessed.Load(), false
	for _, member := range g.members {
		member.node.WithState(func() {
			for _, start := range member.node.applier.GetPosition().TermStarts {
				isApplied = isApplied || expected != nil && start.Term == expected.Term && start.ID == expected.ID
			}
		})
	}
	if !isApplied {
		t.Errorf("witnessed = %v, expected a term start that a member has applied", expected)
	}
}
