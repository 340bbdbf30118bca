package core

import (
	"errors"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
)

// sendCostlyCommands submits 40 small commands a second for 10 s, which take costlyApplyTime each and have the owners
// of getOwner. It returns the longest latency of the cheap commands of another owner, and the number of their refusals.
func sendCostlyCommands(g *testGroup, getOwner func(number uint64) uint64) (maxLatency time.Duration, refusedCount int) {
	leader, _ := g.getRoles()
	submitCommand := func(payload string, owner uint64, done func()) error {
		err := leader.core.Submit(g.getInstant(), Command{
			Request: machine.Request{Payload: []byte(payload)}, Owner: owner,
			Done: func(_ []byte, err error) { g.requireNoError(err); done() },
		})
		if !errors.Is(err, ErrOverloaded) {
			g.requireNoError(err)
		}
		return err
	}
	for number := range uint64(400) {
		_ = submitCommand(costlyPayload, getOwner(number), func() {})
		sentAt := g.now
		if submitCommand("cheap", 1, func() { maxLatency = max(maxLatency, g.now-sentAt) }) != nil {
			refusedCount++
		}
		g.runFor(25 * time.Millisecond)
	}
	g.runFor(400 * costlyApplyTime)
	g.commitCommand()
	if costs := &leader.core.batcher.costs; costs.total.pendingBytes != 0 || len(costs.byOwner) != 0 {
		g.t.Errorf("an idle leader has pending_bytes=%d and %d owners, expected none", costs.total.pendingBytes, len(costs.byOwner))
	}
	return maxLatency, refusedCount
}

func TestCostlyCommandsOfOneOwnerDelayNoOther(t *testing.T) {
	maxLatency, refusedCount := sendCostlyCommands(startGroup(t, Config{}), func(uint64) uint64 { return 2 })
	if maxLatency > maxLag || refusedCount > 0 {
		t.Errorf("another owner has max_latency=%v and refused_count=%d, expected at most %v and 0", maxLatency, refusedCount, maxLag)
	}
}

func TestCostlyCommandsOfManyOwnersBuildABoundedBacklog(t *testing.T) {
	const expectedMaxLatency = 5 * time.Second
	maxLatency, _ := sendCostlyCommands(startGroup(t, Config{}), func(number uint64) uint64 { return 2 + number })
	if maxLatency > expectedMaxLatency {
		t.Errorf("max_latency=%v, expected at most %v", maxLatency, expectedMaxLatency)
	}
}

// Each entry also does a step of earlier work, such as a round of payments.
func TestCostlyEntriesAreMergedInsteadOfQueued(t *testing.T) {
	g := startGroup(t, Config{})
	leader, _ := g.getRoles()
	leader.state.entryTime = 50 * time.Millisecond
	var maxLatency time.Duration
	for range 5 * time.Second / testBatchWindow {
		sentAt := g.now
		g.requireNoError(leader.core.Submit(g.getInstant(), Command{Done: func([]byte, error) { maxLatency = max(maxLatency, g.now-sentAt) }}))
		g.runFor(testBatchWindow)
	}
	if g.runFor(maxLag); maxLatency > maxLag || len(leader.core.batcher.released) > 1 {
		t.Errorf("max_latency=%v with %d entries left, expected at most %v and 1", maxLatency, len(leader.core.batcher.released), maxLag)
	}
}

// A rate limit makes its member pause between bursts of batches.
func TestCostOfBatchesOutlastsAPause(t *testing.T) {
	g := startGroup(t, Config{})
	leader, _ := g.getRoles()
	submitBatch := func() error {
		payload := append([]byte(costlyPayload), make([]byte, minBulkBytes)...)
		return leader.core.Submit(g.getInstant(), Command{Request: machine.Request{Payload: payload}, Owner: 1, Done: func([]byte, error) {}})
	}
	for range 8 {
		g.requireNoError(submitBatch())
	}
	g.runFor(2 * rateWindow)
	g.commitCommand()
	if err := errors.Join(submitBatch(), submitBatch(), submitBatch()); !errors.Is(err, ErrOverloaded) {
		t.Errorf("three further batches have error=%v, expected ErrOverloaded", err)
	}
}
