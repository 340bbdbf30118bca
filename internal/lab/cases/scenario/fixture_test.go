package scenario_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	settled  = pb.CycleStatus_CYCLE_STATUS_SETTLED
	refused  = pb.CycleStatus_CYCLE_STATUS_REFUSED
	refunded = pb.CycleStatus_CYCLE_STATUS_REFUNDED
	partial  = pb.CycleStatus_CYCLE_STATUS_PARTIAL
	inDoubt  = pb.CycleStatus_CYCLE_STATUS_IN_DOUBT

	legReserved = pb.LegState_LEG_STATE_RESERVED
	legLocked   = pb.LegState_LEG_STATE_LOCKED
	legClaimed  = pb.LegState_LEG_STATE_CLAIMED
	legRefunded = pb.LegState_LEG_STATE_REFUNDED

	// Most tests follow one cycle of sim.NewTriangle, whose last leg is on ledger 1.
	triangleID     = "triangle"
	triangleAmount = 100
)

// runWithEachSetting runs test on a new cluster for each strategy, with each kind of reveal and without the refund guard.
func runWithEachSetting(t *testing.T, name string, test func(t *testing.T, cluster *sim.Cluster)) {
	for _, strategy := range []string{"ordered", "optimistic"} {
		for _, override := range []string{"parallel_reveal=true", "parallel_reveal=false", "refund_guard=false"} {
			t.Run(fmt.Sprintf("%s/%s/%s", name, strategy, override), func(t *testing.T) {
				t.Parallel()
				test(t, sim.NewCluster(t, "reservation="+strategy, override))
			})
		}
	}
}

func startTriangle(cluster *sim.Cluster) {
	cluster.StartCycle(triangleID, triangleAmount, sim.NewTriangle()...)
}

func isCoordinatorClaim(message *sim.Message) bool {
	return message.HasCommand(wire.CommandClaim)
}

// startRevealedTriangle runs until REVEAL has committed and the first claim is
// on its way, and holds that claim until release is called.
func startRevealedTriangle(cluster *sim.Cluster) (record *pb.CycleRecord, release func() int) {
	release = cluster.HoldMessages(isCoordinatorClaim)
	startTriangle(cluster)
	cluster.RunUntil("REVEAL", 3*time.Second, func() bool {
		return cluster.Shard.GetRecord(triangleID).GetPhase() == pb.CyclePhase_CYCLE_PHASE_REVEALED
	})
	return cluster.Shard.GetRecord(triangleID), release
}

// runUntilLedgerTime stops at the last step before ledger's clock passes timeMS.
func runUntilLedgerTime(cluster *sim.Cluster, ledger uint32, timeMS int64) {
	cluster.RunFor(time.Duration(timeMS-cluster.GetLedger(ledger).SkewMS-cluster.GetNowMS()) * time.Millisecond)
}

// runUntilReleaseBound stops when the ledger whose clock is furthest ahead reaches the final timeout plus 30 s.
func runUntilReleaseBound(cluster *sim.Cluster, terms *pb.SwapTerms) {
	runUntilLedgerTime(cluster, 2, swap.GetFinalTimeoutMS(terms)+swap.ReleaseBoundMS)
}

func buildClaim(secret []byte, notAfterMS int64) *pb.LedgerCommand {
	claim := &pb.ClaimCommand{Secret: secret, NotAfterMs: notAfterMS, SubmissionId: triangleID}
	return &pb.LedgerCommand{Kind: &pb.LedgerCommand_Claim{Claim: claim}}
}

func buildLock(hashlock []byte, legIndex uint32, payer string) *pb.LedgerCommand {
	lock := &pb.LockCommand{Hashlock: hashlock, LegIndex: legIndex, Payer: payer, SubmissionId: triangleID}
	return &pb.LedgerCommand{Kind: &pb.LedgerCommand_Lock{Lock: lock}}
}

// requireCode executes a participant's command.
func requireCode(t *testing.T, ledger *sim.Ledger, command *pb.LedgerCommand, expected pb.ErrorCode) {
	t.Helper()
	if result := ledger.Execute(machine.RoleGateway, command)[0]; result.Error.GetCode() != expected {
		t.Fatalf("ledger=%d answered %T with %v, expected code=%s", ledger.ID, command.Kind, result, expected)
	}
}

func requireLegCount(t *testing.T, cluster *sim.Cluster, state pb.LegState, expected int) {
	t.Helper()
	if count := cluster.CountLegs(triangleID, state); count != expected {
		t.Fatalf("%d legs have state=%s, expected %d", count, state, expected)
	}
}

// requireTriangleResult checks that every payer paid and was paid exactly once
// if the ledgers give SETTLED, and that nothing moved otherwise.
func requireTriangleResult(t *testing.T, cluster *sim.Cluster, expected pb.CycleStatus) *audit.Report {
	t.Helper()
	if cycle := cluster.DeriveCycle(triangleID); cycle.GetStatus() != expected {
		t.Fatalf("the ledgers give cycle=%v, expected status=%s", cycle, expected)
	}
	var paid int64
	if expected == settled {
		paid = triangleAmount
	}
	hops := sim.NewTriangle()
	for index, hop := range hops {
		ledger := cluster.GetLedger(hop.Ledger)
		payer, payee := ledger.GetAccount(hop.Payer), ledger.GetAccount(hops[(index+1)%len(hops)].Payer)
		query := &pb.ObligationsQuery{Debtor: hop.Payer, Id: triangleID}
		result := ledger.Query(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Obligations{Obligations: query}})
		obligation := result.Obligations[0]
		if payer.Balance != triangleAmount-paid || payer.Reserved+payer.Escrowed != 0 || payee.Balance != paid ||
			obligation.Settled != paid || obligation.Pending != 0 {
			t.Errorf("payer=%v, payee=%v and obligation=%v, expected %d paid and nothing held",
				payer, payee, obligation, paid)
		}
	}
	return cluster.RequireCleanAudit()
}
