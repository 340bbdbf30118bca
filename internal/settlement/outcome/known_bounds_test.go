package outcome_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// The finder takes no part, as if it had failed with the shard. A running one would do nothing either.
func TestKnownIssueFoundCycleHasAnOutcomeWithoutItsShard(t *testing.T) {
	const id = swap.FinderPrefix + "a/1"
	cluster := sim.NewCluster(t)
	submission := preparePair(cluster, "debt", 1, 2)
	submission.SubmissionId = id
	cluster.HoldMessages(func(message *sim.Message) bool { return message.HasCommand(wire.CommandReserve) })
	cluster.Shard.Execute(machine.RoleFinder, &pb.CoordinatorRequest{SubmissionBatch: wire.EncodeSubmissions(submission)})
	if status := cluster.Shard.GetCycle(id).Status; status != pb.CycleStatus_CYCLE_STATUS_PENDING {
		t.Fatalf("status=%s, expected PENDING", status)
	}
	cluster.Shard.Kill()
	g := newIsolatedGateway(t, cluster)
	g.runFor(answerTimeout)
	var err error
	if cycle := g.lookUpCycle(id); !cycle.GetStatus().IsFinal() {
		err = fmt.Errorf("cycle={%v} has no outcome after its bound", cycle)
	}
	knownissue.ExpectFailure(t, "has no outcome after its bound", err)
}

// A backup pauses the ledgers, and captures every group once no leg is open. The restored cluster starts later.
func TestKnownIssueSubmissionInABackupHasItsOutcomeInTime(t *testing.T) {
	cluster := sim.NewCluster(t)
	submission := preparePair(cluster, "cycle", 1, 2)
	for _, ledger := range cluster.GetLedgers() {
		pause := &pb.LedgerCommand_SetPaused{SetPaused: &pb.SetPausedCommand{RequestId: "backup", Paused: true}}
		ledger.Execute(machine.RoleGateway, &pb.LedgerCommand{Kind: pause})
	}
	cluster.Submit(submission)
	if count := cluster.CountOpenLegs(); count != 0 {
		t.Fatalf("open_leg_count=%d, expected 0", count)
	}
	cluster.Shard.Kill()
	cluster.RunFor(answerTimeout)
	cluster.Shard.Restart()
	cycle := cluster.RequireOutcome("cycle", 10*time.Second, refused)
	var err error
	if lateMS := cycle.FinishedAtMs - cycle.FirstTimeoutMs - cycle.StaggerMs - swap.ReleaseBoundMS; lateMS > 0 {
		err = fmt.Errorf("the outcome is late by %d ms", lateMS)
	}
	knownissue.ExpectFailure(t, "the outcome is late", err)
}

func TestKnownIssueLateCancellationKeepsTheShardsReason(t *testing.T) {
	cluster := sim.NewCluster(t)
	submission := cluster.PostCycle("cycle", 100, sim.Hop{Payer: "alice", Ledger: 2}, sim.Hop{Payer: "bob", Ledger: 2})
	cluster.GetLedger(2).IsDown = true
	cluster.Submit(submission)
	cluster.RunFor(40 * time.Second)
	cluster.GetLedger(2).IsDown = false
	var err error
	reason := cluster.RequireOutcome("cycle", 10*time.Second, refused).Reason
	if reason != pb.RefusalReason_REFUSAL_REASON_LEDGER_UNAVAILABLE {
		err = fmt.Errorf("reason=%s, expected LEDGER_UNAVAILABLE", reason)
	}
	knownissue.ExpectFailure(t, "reason="+swap.ReasonAbandoned.String(), err)
}
