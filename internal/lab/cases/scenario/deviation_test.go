package scenario_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/cases/scenario/testbed"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const noError = pb.ErrorCode_ERROR_CODE_UNSPECIFIED

func TestClaimWithoutTheSecretChangesNothing(t *testing.T) {
	runAtEveryStep(t, func(t *testing.T, bed *testbed.Bed, bob *agent) {
		hashlock := bed.Shard.GetRecord(triangleID).GetTerms().GetHashlock()
		for _, ledger := range bed.GetLedgers() {
			requireCode(t, ledger, buildClaim(bytes.Repeat([]byte{7}, swap.SecretSize), 0), pb.ErrorCode_ERROR_CODE_NOT_FOUND)
			requireCode(t, ledger, buildClaim([]byte("short"), 0), pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT)
			if hashlock != nil {
				requireCode(t, ledger, buildClaim(hashlock, 0), pb.ErrorCode_ERROR_CODE_NOT_FOUND)
			}
		}
		runWithAgent(bed, bob, 2_000/testbed.StepMS)
		requireTriangleResult(t, bed, settled)
	})
}

func TestClaimOutOfOrderSettlesOnce(t *testing.T) {
	runWithEachSetting(t, "early", func(t *testing.T, bed *testbed.Bed) {
		record, release := startRevealedTriangle(bed)
		release()
		bed.RunUntilLegs(triangleID, 1, legClaimed, time.Second)
		// Bob takes his payment before the leg that he pays is claimed, and tries again.
		for range 2 {
			requireCode(t, bed.GetLedger(3), buildClaim(record.Secret, 0), noError)
		}
		requireLegCount(t, bed, legClaimed, 2)
		bed.RequireOutcome(triangleID, time.Second, settled)
		requireTriangleResult(t, bed, settled)
	})
}

func TestClaimAfterTheTimeoutChangesNothing(t *testing.T) {
	runWithEachSetting(t, "late", func(t *testing.T, bed *testbed.Bed) {
		record, _ := startRevealedTriangle(bed)
		for index := len(record.Legs) - 1; index >= 0; index-- {
			ledger := record.Legs[index].Ledger
			runUntilLedgerTime(bed, ledger, swap.GetLegTimeoutMS(record.Terms, index)+testbed.StepMS)
			requireCode(t, bed.GetLedger(ledger), buildClaim(record.Secret, 0), pb.ErrorCode_ERROR_CODE_EXPIRED)
		}
		bed.RunFor(time.Second)
		requireTriangleResult(t, bed, refunded)
	})
}

func TestHeldFundsAndDebtsCannotBeWithdrawn(t *testing.T) {
	for _, state := range []pb.LegState{legReserved, legLocked} {
		bed := testbed.New(t, "reservation=ordered")
		startTriangle(bed)
		bed.RunUntilLegs(triangleID, 3, state, 2*time.Second)
		ledger := bed.GetLedger(2)
		for _, payee := range []string{swap.Issuer, "carol"} {
			requireCode(t, ledger, bed.BuildTransfer("bob", payee, 1), pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS)
		}
		amend := &pb.AmendCommand{RequestId: "amend", Debtor: "bob", Id: triangleID, Amount: 1}
		requireCode(t, ledger, &pb.LedgerCommand{Kind: &pb.LedgerCommand_Amend{Amend: amend}}, pb.ErrorCode_ERROR_CODE_AMOUNT_COMMITTED)
		// A cancellation is accepted, and spares the part that the cycle holds.
		cancel := &pb.CancelObligationCommand{RequestId: "cancel", Debtor: "bob", Id: triangleID}
		requireCode(t, ledger, &pb.LedgerCommand{Kind: &pb.LedgerCommand_CancelObligation{CancelObligation: cancel}}, noError)
		bed.WithdrawMandate(testbed.NewTriangle()[1])
		bed.RequireOutcome(triangleID, 2*time.Second, settled)
		requireTriangleResult(t, bed, settled)
	}
}

func TestLockAfterTheLockTimeoutChangesNothing(t *testing.T) {
	runWithEachSetting(t, "late lock", func(t *testing.T, bed *testbed.Bed) {
		bed.WithdrawMandate(testbed.NewTriangle()[1])
		startTriangle(bed)
		bed.RunFor(2 * time.Second)
		hashlock := bed.Shard.GetRecord(triangleID).Terms.Hashlock
		requireCode(t, bed.GetLedger(2), buildLock(hashlock, 1, "alice"), pb.ErrorCode_ERROR_CODE_NOT_FOUND)
		bed.RunUntil("ABORT", 3*time.Second, func() bool {
			return bed.Shard.GetRecord(triangleID).Phase == pb.CyclePhase_CYCLE_PHASE_ABORTED
		})
		// The first lock overtakes the cancellation, and the second follows it.
		requireCode(t, bed.GetLedger(2), buildLock(hashlock, 1, "bob"), noError)
		bed.RunFor(time.Second)
		requireCode(t, bed.GetLedger(2), buildLock(hashlock, 1, "bob"), pb.ErrorCode_ERROR_CODE_INVALID_LEG_STATE)
		requireTriangleResult(t, bed, refused)
	})
}
