package scenario_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/cases/scenario/testbed"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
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

	// Most tests follow one cycle of testbed.NewTriangle, whose last leg is on ledger 1.
	triangleID     = "triangle"
	triangleAmount = 100
)

// runWithEachSetting runs test on a new cluster for each strategy, with and without the refund guard.
func runWithEachSetting(t *testing.T, name string, test func(t *testing.T, bed *testbed.Bed)) {
	for _, strategy := range []string{"ordered", "optimistic"} {
		for _, guard := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/%s/guard=%t", name, strategy, guard), func(t *testing.T) {
				test(t, testbed.New(t, "reservation="+strategy, fmt.Sprint("refund_guard=", guard)))
			})
		}
	}
}

func startTriangle(bed *testbed.Bed) {
	bed.StartCycle(triangleID, triangleAmount, testbed.NewTriangle()...)
}

func isCoordinatorClaim(message *testbed.Message) bool {
	return testbed.HasCommand(message, (*pb.LedgerCommand).GetClaim)
}

// startRevealedTriangle runs until REVEAL has committed and the first claim is
// on its way, and holds that claim until release is called.
func startRevealedTriangle(bed *testbed.Bed) (record *pb.CycleRecord, release func() int) {
	release = bed.HoldMessages(isCoordinatorClaim)
	startTriangle(bed)
	bed.RunUntil("REVEAL", 3*time.Second, func() bool {
		return bed.Shard.GetRecord(triangleID).GetPhase() == pb.CyclePhase_CYCLE_PHASE_REVEALED
	})
	return bed.Shard.GetRecord(triangleID), release
}

// runUntilLedgerTime stops at the last step before ledger's clock passes timeMS.
func runUntilLedgerTime(bed *testbed.Bed, ledger uint32, timeMS int64) {
	bed.RunFor(time.Duration(timeMS-bed.GetLedger(ledger).SkewMS-bed.GetNowMS()) * time.Millisecond)
}

// runUntilReleaseBound stops when the ledger whose clock is furthest ahead reaches the final timeout plus 30 s.
func runUntilReleaseBound(bed *testbed.Bed, terms *pb.SwapTerms) {
	runUntilLedgerTime(bed, 2, swap.GetFinalTimeoutMS(terms)+swap.ReleaseBoundMS)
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
func requireCode(t *testing.T, ledger *testbed.Ledger, command *pb.LedgerCommand, expected pb.ErrorCode) {
	t.Helper()
	if result := ledger.Execute(machine.RoleGateway, command)[0]; result.Error.GetCode() != expected {
		t.Fatalf("ledger=%d answered %T with %v, expected code=%s", ledger.ID, command.Kind, result, expected)
	}
}

func requireLegCount(t *testing.T, bed *testbed.Bed, state pb.LegState, expected int) {
	t.Helper()
	if count := bed.CountLegs(triangleID, state); count != expected {
		t.Fatalf("%d legs have state=%s, expected %d", count, state, expected)
	}
}

// requireTriangleResult checks that every payer paid and was paid exactly once
// if the ledgers give SETTLED, and that nothing moved otherwise.
func requireTriangleResult(t *testing.T, bed *testbed.Bed, expected pb.CycleStatus) *audit.Report {
	t.Helper()
	if cycle := bed.DeriveCycle(triangleID); cycle.GetStatus() != expected {
		t.Fatalf("the ledgers give cycle=%v, expected status=%s", cycle, expected)
	}
	var paid int64
	if expected == settled {
		paid = triangleAmount
	}
	hops := testbed.NewTriangle()
	for index, hop := range hops {
		ledger := bed.GetLedger(hop.Ledger)
		payer, payee := ledger.GetAccount(hop.Payer), ledger.GetAccount(hops[(index+1)%len(hops)].Payer)
		query := &pb.ObligationsQuery{Debtor: hop.Payer, Id: triangleID}
		obligation := ledger.Query(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Obligations{Obligations: query}}).Obligations[0]
		if payer.Balance != triangleAmount-paid || payer.Reserved+payer.Escrowed != 0 || payee.Balance != paid ||
			obligation.Settled != paid || obligation.Pending != 0 {
			t.Errorf("payer=%v, payee=%v and obligation=%v, expected %d paid and nothing held", payer, payee, obligation, paid)
		}
	}
	return bed.RequireCleanAudit()
}
