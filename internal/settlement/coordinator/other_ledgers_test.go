package coordinator_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// These are answers of checkAnswer.
const (
	answerSettled  = "CYCLE_STATUS_SETTLED REFUSAL_REASON_UNSPECIFIED"
	answerRefused  = "CYCLE_STATUS_REFUSED REFUSAL_REASON_LEDGER_UNAVAILABLE"
	answerConflict = "ERROR_CODE_ID_CONFLICT"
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
	c.isCallLost = func(call *coordinator.Call) bool { return call.Ledger == id }
	c.runFor(5 * time.Second)
}

// checkAnswer submits submission, and compares the answer to its repetition after duration with expected.
func (c *lossCluster) checkAnswer(submission *pb.CycleSubmission, duration time.Duration, expected string) error {
	var response pb.CoordinatorResponse
	request := pb.Encode(&pb.CoordinatorRequest{SubmissionBatch: wire.EncodeSubmissions(submission)})
	c.applyRequest(0, machine.RoleGateway, request)
	c.runFor(duration)
	require.NoError(c.t, response.UnmarshalVT(c.applyRequest(0, machine.RoleGateway, request)))
	result := response.Results[0]
	answer := fmt.Sprint(result.Cycle.GetStatus(), result.Cycle.GetReason())
	if result.Error != nil && !result.Provisional {
		answer = result.Error.Code.String()
	}
	if answer != expected {
		return fmt.Errorf("answer=%s, expected %s", answer, expected)
	}
	return nil
}

// loseRefusal has the shard refuse a cycle without ledger 2, its only one, and then lose its data.
func loseRefusal(t *testing.T) (*lossCluster, *pb.CycleSubmission) {
	c := newLossCluster(t)
	submission := c.prepareLocalCycle(2)
	c.cutOffLedger(2)
	require.NoError(t, c.checkAnswer(submission, 2500*time.Millisecond, answerRefused))
	c.restoreCalls()
	c.resetShard(c.nowMS)
	return c, submission
}

// loseSettlement has the shard settle a cycle on ledger 1, and then lose its data.
func loseSettlement(t *testing.T) *lossCluster {
	c := newLossCluster(t)
	require.NoError(t, c.checkAnswer(c.prepareLocalCycle(1), time.Second, answerSettled))
	c.resetShard(c.nowMS)
	return c
}

func TestRefusalWithoutALedgerSurvivesTheShardsLoss(t *testing.T) {
	for name, deadlineMS := range map[string]int64{"admitted": 0, "past its deadline": 1} {
		t.Run(name, func(t *testing.T) {
			c, submission := loseRefusal(t)
			submission.DeadlineMs = deadlineMS
			require.NoError(t, c.checkAnswer(submission, time.Second, answerRefused))
			c.requireOutcome(pb.CycleStatus_CYCLE_STATUS_REFUSED)
		})
	}
}

func TestReuseOnOtherLedgersAfterAShardsLossIsAConflict(t *testing.T) {
	for name, deadlineMS := range map[string]int64{"admitted": 0, "past its deadline": 1} {
		t.Run(name, func(t *testing.T) {
			afterRefusal, _ := loseRefusal(t)
			for id, c := range map[uint32]*lossCluster{1: afterRefusal, 2: loseSettlement(t)} {
				reuse := c.prepareLocalCycle(id)
				reuse.DeadlineMs = deadlineMS
				require.NoError(t, c.checkAnswer(reuse, time.Second, answerConflict))
				c.requireOutcome(pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED)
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
	if result := c.submitThroughGateway(submission); result.GetCycle().GetStatus() != pb.CycleStatus_CYCLE_STATUS_SETTLED {
		t.Errorf("result={%v}, expected %s", result, answerSettled)
	}
}

func TestKnownIssuePartlyReachableReuseDoesNotTakeAnUnsettledID(t *testing.T) {
	c := newLossClusterWithLedgers(t, 3)
	submission := c.prepareLocalCycle(1)
	submission.Legs[1].Allocations[0].ObligationId = "unknown"
	err := c.checkPartlyReachableReuse(submission, "CYCLE_STATUS_REFUSED REFUSAL_REASON_STALE_OBLIGATION")
	knownissue.ExpectFailure(t, "answer="+answerRefused, err)
}

// Ledger 1 has only the marker of a withdrawn reuse, and ledger 3 has the only record of the first use.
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
		c.isCallLost = func(call *coordinator.Call) bool {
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

// The shard and ledger 2 have the same state as in the preceding test, so both tests cannot pass.
func TestKnownIssueLostIDIsKnownWithoutAnyLedgerThatHasIt(t *testing.T) {
	afterRefusal, _ := loseRefusal(t)
	for expected, c := range map[string]*lossCluster{answerRefused: afterRefusal, answerConflict: loseSettlement(t)} {
		c.cutOffLedger(1)
		err := c.checkAnswer(c.prepareLocalCycle(2), time.Second, expected)
		t.Run(expected, func(t *testing.T) { knownissue.ExpectFailure(t, "answer="+answerSettled, err) })
	}
}
