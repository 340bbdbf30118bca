package scenario_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/sim"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

const noError = pb.ErrorCode_ERROR_CODE_UNSPECIFIED

func TestClaimWithoutTheSecretChangesNothing(t *testing.T) {
	longtest.SkipIfShort(t)
	runAtEveryStep(t, func(t *testing.T, cluster *sim.Cluster, bob *agent) {
		hashlock := cluster.Shard.GetRecord(triangleID).GetTerms().GetHashlock()
		for _, ledger := range cluster.GetLedgers() {
			requireCode(t, ledger, buildClaim(bytes.Repeat([]byte{7}, swap.SecretSize), 0),
				pb.ErrorCode_ERROR_CODE_NOT_FOUND)
			requireCode(t, ledger, buildClaim([]byte("short"), 0), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
			if hashlock != nil {
				requireCode(t, ledger, buildClaim(hashlock, 0), pb.ErrorCode_ERROR_CODE_NOT_FOUND)
			}
		}
		runWithAgent(cluster, bob, 2_000/sim.StepMS)
		requireTriangleResult(t, cluster, settled)
	})
}

func TestClaimOutOfOrderSettlesOnce(t *testing.T) {
	runWithEachSetting(t, "early", func(t *testing.T, cluster *sim.Cluster) {
		record, release := startRevealedTriangle(cluster)
		release()
		cluster.RunUntilLegs(triangleID, 1, legClaimed, time.Second)
		// Bob takes his payment before the leg that he pays is claimed, and tries again.
		for range 2 {
			requireCode(t, cluster.GetLedger(3), buildClaim(record.Secret, 0), noError)
		}
		requireLegCount(t, cluster, legClaimed, 2)
		cluster.RequireOutcome(triangleID, time.Second, settled)
		requireTriangleResult(t, cluster, settled)
	})
}

func TestClaimAfterTheTimeoutChangesNothing(t *testing.T) {
	runWithEachSetting(t, "late", func(t *testing.T, cluster *sim.Cluster) {
		record, _ := startRevealedTriangle(cluster)
		for index := len(record.Legs) - 1; index >= 0; index-- {
			ledger := record.Legs[index].Ledger
			runUntilLedgerTime(cluster, ledger, swap.GetLegTimeoutMS(record.Terms, index)+sim.StepMS)
			requireCode(t, cluster.GetLedger(ledger), buildClaim(record.Secret, 0), pb.ErrorCode_ERROR_CODE_EXPIRED)
		}
		cluster.RunFor(time.Second)
		requireTriangleResult(t, cluster, refunded)
	})
}

func TestHeldFundsAndDebtsCannotBeWithdrawn(t *testing.T) {
	for _, state := range []pb.LegState{legReserved, legLocked} {
		cluster := sim.NewCluster(t, "reservation=ordered")
		startTriangle(cluster)
		cluster.RunUntilLegs(triangleID, 3, state, 2*time.Second)
		ledger := cluster.GetLedger(2)
		for _, payee := range []string{swap.Issuer, "carol"} {
			requireCode(t, ledger, cluster.BuildTransfer("bob", payee, 1), pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS)
		}
		amend := &pb.AmendCommand{RequestId: "amend", Debtor: "bob", Id: triangleID, Amount: 1}
		requireCode(t, ledger, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Amend{Amend: amend}},
			pb.ErrorCode_ERROR_CODE_AMOUNT_COMMITTED)
		// A cancellation is accepted, and spares the part that the cycle holds.
		cancel := &pb.CancelObligationCommand{RequestId: "cancel", Debtor: "bob", Id: triangleID}
		requireCode(t, ledger, &pb.LedgerCommand{Kind: &pb.LedgerCommand_CancelObligation{CancelObligation: cancel}},
			noError)
		cluster.WithdrawMandate(sim.NewTriangle()[1])
		cluster.RequireOutcome(triangleID, 2*time.Second, settled)
		requireTriangleResult(t, cluster, settled)
	}
}

func TestLockAfterTheLockTimeoutChangesNothing(t *testing.T) {
	runWithEachSetting(t, "late lock", func(t *testing.T, cluster *sim.Cluster) {
		cluster.WithdrawMandate(sim.NewTriangle()[1])
		startTriangle(cluster)
		cluster.RunFor(2 * time.Second)
		hashlock := cluster.Shard.GetRecord(triangleID).Terms.Hashlock
		requireCode(t, cluster.GetLedger(2), buildLock(hashlock, 1, "alice"), pb.ErrorCode_ERROR_CODE_NOT_FOUND)
		cluster.RunUntil("ABORT", 3*time.Second, func() bool {
			return cluster.Shard.GetRecord(triangleID).Phase == pb.CyclePhase_CYCLE_PHASE_ABORTED
		})
		// The first lock overtakes the cancellation, and the second follows it.
		requireCode(t, cluster.GetLedger(2), buildLock(hashlock, 1, "bob"), noError)
		cluster.RunFor(time.Second)
		requireCode(t, cluster.GetLedger(2), buildLock(hashlock, 1, "bob"), pb.ErrorCode_ERROR_CODE_INVALID_LEG_STATE)
		requireTriangleResult(t, cluster, refused)
	})
}
