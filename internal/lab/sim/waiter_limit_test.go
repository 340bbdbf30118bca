package sim

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestWaitersOfUnreachableLedgerDoNotBlockOtherSubmissions(t *testing.T) {
	// The waiter limit is 2 with max_in_flight_cycles=3, and 1 with max_in_flight_cycles=2.
	require.NoError(t, submitAfterBlockedWaiter(t, 3))
	require.NoError(t, submitAfterBlockedWaiter(t, 2))
}

// submitAfterBlockedWaiter stops the shards and ledger 1, and submits a cycle on that ledger. It returns an error
// unless a cycle on ledger 2 then gets an outcome through the same gateway.
func submitAfterBlockedWaiter(t *testing.T, maxInFlightCycles int) (err error) {
	const timeout = 30 * time.Second
	runPair(t, []string{"shard_count=1", fmt.Sprint("max_in_flight_cycles=", maxInFlightCycles)}, func(p *pairRun) {
		buildSubmission := func(ledger uint32) *pb.CycleSubmission {
			submission := proto.CloneOf(p.submission)
			submission.SubmissionId = fmt.Sprint("ledger-", ledger)
			submission.Legs[0].Ledger, submission.Legs[1].Ledger = ledger, ledger
			return submission
		}
		p.loseCoordinators()
		p.killMembers(p.ledgers[0].members, false)
		p.gateways[0].submitCycle(buildSubmission(1), func(*pb.SubmitResult) {})
		var lastResult *pb.SubmitResult
		for deadline := p.now + timeout; p.now < deadline; p.runFor(10 * time.Second) {
			p.gateways[0].submitCycle(buildSubmission(2), func(result *pb.SubmitResult) { lastResult = result })
		}
		if !lastResult.GetCycle().GetStatus().IsFinal() {
			err = fmt.Errorf("result={%v} after timeout=%s, expected a final status", lastResult, timeout)
		}
	})
	return err
}
