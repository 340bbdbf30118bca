package driver_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/settlement/driver"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// These are answers of checkAnswer.
const (
	answerSettled        = "CYCLE_STATUS_SETTLED REFUSAL_REASON_UNSPECIFIED"
	answerRefused        = "CYCLE_STATUS_REFUSED REFUSAL_REASON_LEDGER_UNAVAILABLE"
	answerDerivedRefusal = "CYCLE_STATUS_REFUSED REFUSAL_REASON_UNSPECIFIED"
	answerConflict       = "ERROR_CODE_ID_CONFLICT"
)

// prepareLocalCycle funds a cycle with the ID of lossSubmission and both legs on ledger id.
func (c *lossCluster) prepareLocalCycle(id uint32) *pb.CycleSubmission {
	submission := proto.CloneOf(lossSubmission)
	for _, leg := range submission.Legs {
		leg.Ledger = id
		c.fundLeg(leg)
	}
	return submission
}

// cutOffLedger makes ledger id, and no other, unavailable to the shard.
func (c *lossCluster) cutOffLedger(id uint32) {
	c.isCallLost = func(call *driver.Call) bool { return call.Ledger == id }
	c.runFor(5 * time.Second)
}

// checkAnswer submits submission through a gateway, and compares the answer within timeout with expected.
func (c *lossCluster) checkAnswer(submission *pb.CycleSubmission, timeout time.Duration, expected string) error {
	result := c.submitThroughGateway(submission, timeout)
	answer := fmt.Sprint(result.GetCycle().GetStatus(), result.GetCycle().GetReason())
	if result.GetError() != nil {
		answer = result.Error.Code.String()
	}
	if answer != expected {
		return fmt.Errorf("answer=%s, expected %s", answer, expected)
	}
	return nil
}

// loseRefusal has the shard refuse submission without unavailableLedger, and then lose its data.
func (c *lossCluster) loseRefusal(submission *pb.CycleSubmission, unavailableLedger uint32) {
	c.cutOffLedger(unavailableLedger)
	require.NoError(c.t, c.checkAnswer(submission, time.Second, answerRefused))
	c.restoreCalls()
	c.resetShard(c.nowMS)
}

// loseSettlement has the shard settle a cycle on ledger 1, and then lose its data.
func loseSettlement(t *testing.T) *lossCluster {
	c := newLossCluster(t)
	require.NoError(t, c.checkAnswer(c.prepareLocalCycle(1), time.Second, answerSettled))
	c.resetShard(c.nowMS)
	return c
}

func TestRefusalAtAdmissionSurvivesTheShardsLoss(t *testing.T) {
	for name, deadlineMS := range map[string]int64{"admitted": 0, "past its deadline": 1} {
		t.Run(name, func(t *testing.T) {
			c, submission := newLossCluster(t), proto.CloneOf(lossSubmission)
			c.loseRefusal(submission, 2)
			submission.DeadlineMs = deadlineMS
			require.NoError(t, c.checkAnswer(invertNoWait(submission), time.Second, answerConflict))
			require.NoError(t, c.checkAnswer(submission, time.Second, answerDerivedRefusal))
			c.requireOutcome(pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED)
		})
	}
}

func TestReuseOnOtherLedgersAfterAShardsLossIsAConflict(t *testing.T) {
	for name, deadlineMS := range map[string]int64{"admitted": 0, "past its deadline": 1} {
		t.Run(name, func(t *testing.T) {
			afterRefusal := newLossCluster(t)
			afterRefusal.loseRefusal(lossSubmission, 2)
			for _, c := range []*lossCluster{afterRefusal, loseSettlement(t)} {
				reuse := c.prepareLocalCycle(2)
				reuse.DeadlineMs = deadlineMS
				require.NoError(t, c.checkAnswer(reuse, time.Second, answerConflict))
				c.requireOutcome(pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED)
				query := &pb.LedgerQuery_Submissions{Submissions: &pb.SubmissionsQuery{SubmissionIds: []string{"cycle"}}}
				result := (&lossGateway{lossCluster: c}).QueryLedger(t.Context(), 2, &pb.LedgerQuery{Kind: query}, 0)
				if record := result.Submissions[0]; record.SizeVT() > 0 {
					t.Errorf("ledger=2 has record={%v}, expected no trace of the reuse", record)
				}
			}
		})
	}
}

// checkPartlyReachableReuse has the shard lose submission, whose answer is expected. The ID is then reused on
// ledgers 2 and 3 while ledger 3 is cut off.
func (c *lossCluster) checkPartlyReachableReuse(submission *pb.CycleSubmission, expected string) error {
	require.NoError(c.t, c.checkAnswer(submission, time.Second, expected))
	c.resetShard(c.nowMS)
	reuse := proto.CloneOf(lossSubmission)
	reuse.Legs[1].Ledger = 3
	c.fundLeg(reuse.Legs[1])
	c.cutOffLedger(3)
	return c.checkAnswer(reuse, 15*time.Second, answerConflict)
}

func TestPartlyReachableReuseDoesNotTakeASettledID(t *testing.T) {
	c := newLossClusterWithLedgers(t, 3)
	submission := c.prepareLocalCycle(1)
	require.NoError(t, c.checkPartlyReachableReuse(submission, answerSettled))
	c.restoreCalls()
	c.runFor(10 * time.Second)
	c.requireOutcome(pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED)
	require.NoError(t, c.checkAnswer(submission, time.Second, answerSettled))
}

func TestPartlyReachableReuseDoesNotTakeAnUnsettledID(t *testing.T) {
	c := newLossClusterWithLedgers(t, 3)
	submission := c.prepareLocalCycle(1)
	submission.Legs[1].Allocations[0].ObligationId = "unknown"
	require.NoError(t, c.checkPartlyReachableReuse(submission, "CYCLE_STATUS_REFUSED REFUSAL_REASON_STALE_OBLIGATION"))
	require.NoError(t, c.checkAnswer(submission, time.Second, answerDerivedRefusal))
}

// The shard loses its data twice. Ledger 3 has the only record of the first use.
func TestPartlyReachableRepetitionAfterAWithdrawnReuseIsNoConflict(t *testing.T) {
	c := newLossClusterWithLedgers(t, 3)
	submission := c.prepareLocalCycle(3)
	require.NoError(t, c.checkAnswer(submission, time.Second, answerSettled))
	c.resetShard(c.nowMS)
	require.NoError(t, c.checkAnswer(c.prepareLocalCycle(1), time.Second, answerConflict))
	c.resetShard(c.nowMS)
	c.cutOffLedger(3)
	c.submitCycle(submission)
	c.restoreCalls()
	require.NoError(t, c.checkAnswer(submission, 15*time.Second, answerSettled))
}

// Ledger 1 answers the shard's status queries, and so stays available.
func TestOtherLedgerThatIgnoresACycleDelaysItsOutcomeByATimeout(t *testing.T) {
	for _, expected := range []string{answerSettled, answerRefused} {
		c := newLossCluster(t)
		if expected == answerSettled {
			c.resetShard(c.nowMS)
		}
		c.isCallLost = func(call *driver.Call) bool {
			return call.Ledger == 1 && bytes.Contains(call.Payload, []byte("cycle")) ||
				call.Ledger == 2 && expected == answerRefused
		}
		c.runFor(5 * time.Second)
		require.NoError(t, c.checkAnswer(c.prepareLocalCycle(2), 13*time.Second, expected))
	}
}

func TestNewCycleSettlesAfterAShardsLossWithoutAnotherLedger(t *testing.T) {
	c := newLossCluster(t)
	c.resetShard(c.nowMS)
	c.cutOffLedger(1)
	require.NoError(t, c.checkAnswer(c.prepareLocalCycle(2), time.Second, answerSettled))
}

// The shard and ledger 2 have the same state as in the preceding test, so a fix refuses the cycles of both.
func TestKnownIssueLostIDDoesNotSettleWithoutAnyLedgerThatHasIt(t *testing.T) {
	c := loseSettlement(t)
	c.cutOffLedger(1)
	result := c.submitThroughGateway(c.prepareLocalCycle(2), time.Second)
	var err error
	if status := result.GetCycle().GetStatus(); status != pb.CycleStatus_CYCLE_STATUS_REFUSED && result.GetError().GetCode() != pb.ErrorCode_ERROR_CODE_ID_CONFLICT {
		err = fmt.Errorf("status=%s and code=%s, expected REFUSED or ID_CONFLICT", status, result.GetError().GetCode())
	}
	knownissue.ExpectFailure(t, "status=CYCLE_STATUS_SETTLED", err)
}

func TestRefusalWithoutAnyOfItsLedgersSurvivesTheShardsLoss(t *testing.T) {
	for name, isRepetition := range map[string]bool{"repetition": true, "reuse": false} {
		t.Run(name, func(t *testing.T) {
			c := newLossCluster(t)
			submission := c.prepareLocalCycle(2)
			c.loseRefusal(submission, 2)
			if isRepetition {
				require.NoError(t, c.checkAnswer(submission, time.Second, answerRefused))
			} else {
				require.NoError(t, c.checkAnswer(invertNoWait(submission), time.Second, answerConflict))
				require.NoError(t, c.checkAnswer(submission, time.Second, answerDerivedRefusal))
			}
		})
	}
}

func TestLostCopyOfARefusalIsSentAgainBeforeTheOutcome(t *testing.T) {
	c := newLossCluster(t)
	submission, lostCount := c.prepareLocalCycle(2), 0
	c.isCallLost = func(call *driver.Call) bool {
		if call.Ledger == 1 && bytes.Contains(call.Payload, []byte("cycle")) && lostCount == 0 {
			lostCount++
			return true
		}
		return call.Ledger == 2
	}
	c.runFor(5 * time.Second)
	require.NoError(t, c.checkAnswer(submission, 3*time.Second, answerRefused))
	c.restoreCalls()
	c.resetShard(c.nowMS)
	require.NoError(t, c.checkAnswer(submission, time.Second, answerRefused))
}

func invertNoWait(original *pb.CycleSubmission) *pb.CycleSubmission {
	reuse := proto.CloneOf(original)
	reuse.NoWait = !original.NoWait
	return reuse
}
