package cluster_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	loadWorkerCount = 8
	loadDebt        = 1_000_000_000
)

// load keeps cycles in flight. Each worker has its own ring of three debts, one
// on each ledger, and settles one minor unit of it at a time. It needs a cluster
// without a finder.
type load struct {
	t       *testing.T
	api     *client.Client
	stopped chan struct{}
	stop    func()
	workers sync.WaitGroup

	mutex sync.Mutex
	// settledCounts is by worker.
	settledCounts [loadWorkerCount]int64
	// failures holds every answer other than SETTLED.
	failures []string
}

func buildRing(worker int) (legs []*pb.Leg) {
	for index := range 3 {
		legs = append(legs, &pb.Leg{
			Ledger:      uint32(index + 1),
			Payer:       fmt.Sprintf("participant-%d-%d", worker, index),
			Payee:       fmt.Sprintf("participant-%d-%d", worker, (index+1)%3),
			Allocations: []*pb.Allocation{{ObligationId: "debt", Amount: 1}},
		})
	}
	return legs
}

func startLoad(t *testing.T, api *client.Client) *load {
	t.Helper()
	var writes []*pb.Write
	for worker := range loadWorkerCount {
		for _, leg := range buildRing(worker) {
			writes = append(writes,
				&pb.Write{Kind: &pb.Write_Deposit{Deposit: &pb.FundsRequest{
					Ledger: leg.Ledger, Participant: leg.Payer, Amount: loadDebt, RequestId: leg.Payer,
				}}},
				&pb.Write{Kind: &pb.Write_Post{Post: &pb.PostObligationRequest{
					Ledger: leg.Ledger, Debtor: leg.Payer, Creditor: leg.Payee, Id: "debt", Amount: loadDebt,
				}}})
		}
	}
	response, err := api.WriteBatch(t.Context(), &pb.WriteBatchRequest{Writes: writes})
	if err != nil {
		t.Fatal(err)
	}
	for _, result := range response.Results {
		if result.Error != nil {
			t.Fatal(result.Error)
		}
	}
	l := &load{t: t, api: api, stopped: make(chan struct{})}
	l.stop = sync.OnceFunc(func() {
		close(l.stopped)
		l.workers.Wait()
	})
	t.Cleanup(l.stop)
	for worker := range loadWorkerCount {
		l.workers.Go(func() { l.runWorker(t.Context(), worker) })
	}
	l.waitForProgress()
	return l
}

func (l *load) runWorker(ctx context.Context, worker int) {
	for sequence := 0; ctx.Err() == nil; sequence++ {
		select {
		case <-l.stopped:
			return
		default:
		}
		id := fmt.Sprintf("cycle-%d-%d", worker, sequence)
		cycle, err := l.api.SubmitCycle(ctx, &pb.CycleSubmission{SubmissionId: id, Amount: 1, Legs: buildRing(worker)})
		// An answer that is not final is repeated until it is.
		status := cycle.GetStatus()
		if status == pb.CycleStatus_CYCLE_STATUS_IN_DOUBT || (err != nil && client.GetError(err).Retryable) {
			sequence--
		}
		l.mutex.Lock()
		if cycle.GetStatus() == pb.CycleStatus_CYCLE_STATUS_SETTLED {
			l.settledCounts[worker]++
		} else {
			l.failures = append(l.failures,
				fmt.Sprintf("%s: %s %s, error %v", id, cycle.GetStatus(), cycle.GetReason(), err))
		}
		l.mutex.Unlock()
	}
}

func (l *load) getSettledCounts() [loadWorkerCount]int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.settledCounts
}

// waitForProgress returns when each worker has settled a cycle that began after the call.
func (l *load) waitForProgress() {
	l.t.Helper()
	initial := l.getSettledCounts()
	clustertest.WaitUntil(l.t, func() error {
		for worker, count := range l.getSettledCounts() {
			if count < initial[worker]+2 {
				return fmt.Errorf("worker %d has settled %d cycles, expected at least %d",
					worker, count, initial[worker]+2)
			}
		}
		return nil
	})
}

// requireNoFailure stops the load.
func (l *load) requireNoFailure() {
	l.t.Helper()
	l.stop()
	if len(l.failures) > 0 {
		l.t.Errorf("%d cycles failed; the first is %s", len(l.failures), l.failures[0])
	}
}

// readSettledCounts returns what the ledgers hold, and fails if a ring's legs disagree.
func readSettledCounts(t *testing.T, api *client.Client) (counts [loadWorkerCount]int64) {
	t.Helper()
	for worker := range counts {
		for index, leg := range buildRing(worker) {
			obligation, err := api.GetObligation(t.Context(),
				&pb.GetObligationRequest{Ledger: leg.Ledger, Debtor: leg.Payer, Id: "debt"})
			if err != nil {
				t.Fatal(err)
			}
			if index > 0 && obligation.Settled != counts[worker] {
				t.Errorf("ring %d has settled=%d on ledger %d, but settled=%d on the previous ledger",
					worker, obligation.Settled, leg.Ledger, counts[worker])
			}
			counts[worker] = obligation.Settled
		}
	}
	return counts
}

// requireLedgersAgree stops the load, and compares the ledgers with what it was told.
func (l *load) requireLedgersAgree(api *client.Client) {
	l.t.Helper()
	l.stop()
	if actual, expected := readSettledCounts(l.t, api), l.getSettledCounts(); actual != expected {
		l.t.Errorf("the ledgers hold %v settled cycles, but the workers were told of %v", actual, expected)
	}
}
