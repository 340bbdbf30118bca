package sim

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/outcome"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// errTaskStopped unwinds a task that is still blocked at the end of a run.
var errTaskStopped = errors.New("the run has ended")

// gateway runs package outcome, and is its outcome.Environment. That package's
// goroutines are coroutines here, which only the scheduler's events resume.
type gateway struct {
	caller
	resolver *outcome.Resolver
	// trackers is indexed by shard - 1.
	trackers []*outcome.Tracker
	// runningTask is the task that has control, and liveTasks holds those that have not returned.
	runningTask *task
	liveTasks   map[*task]struct{}
}

type task struct {
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	stop   func()
}

func (w *world) startGateway(name string) {
	g := &gateway{caller: caller{w.newProcess(name), machine.RoleGateway}, liveTasks: map[*task]struct{}{}}
	g.resolver = outcome.NewResolver(g, len(w.ledgers), w.settings.GetShards())
	for index, shard := range w.shards {
		tracker := g.resolver.NewTracker(outcome.TrackerConfig{
			Shard: index + 1, GetSettings: w.settings.BuildOutcomeSettings,
			GetTracker:   func(shard int) *outcome.Tracker { return g.trackers[shard-1] },
			OnRegistered: func(int) {}, OnAnswered: func(time.Duration) {},
			OnDerived: func() { w.statistics["derived outcomes"]++ },
		})
		g.trackers = append(g.trackers, tracker)
		shard.subscriptions = append(shard.subscriptions, &subscription{
			subscriber: g.process, stream: machine.StreamEvents, isActive: func() bool { return true },
			onRestart: tracker.RestartStream,
			handle: func(cursor uint64, record []byte) {
				w.requireNoError(tracker.HandleRecord(shard.reference.getTimeMSAt(cursor), record))
			},
		})
		g.startTask(func() {
			for {
				g.awaitCompletion(outcome.CheckInterval, func(func()) {})
				tracker.CheckWaiters(context.Background())
			}
		})
		g.startTask(func() {
			for {
				g.awaitCompletion(outcome.CollectInterval, func(func()) {})
				tracker.CollectRefusals(context.Background())
			}
		})
	}
	w.gateways = append(w.gateways, g)
}

func (g *gateway) startTask(run func()) {
	started := &task{}
	started.resume, started.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			if recovered := recover(); recovered != nil && recovered != any(errTaskStopped) {
				panic(recovered)
			}
		}()
		started.yield = yield
		run()
		delete(g.liveTasks, started)
	})
	g.liveTasks[started] = struct{}{}
	g.scheduleResume(started)
}

func (g *gateway) scheduleResume(blocked *task) {
	g.runAfter(0, func() {
		g.runningTask = blocked
		blocked.resume()
	})
}

func (g *gateway) stopTasks() {
	for blocked := range g.liveTasks {
		blocked.stop()
	}
}

// awaitCompletion blocks the running task until start's callback is called, or a timeout other than 0 passes.
func (g *gateway) awaitCompletion(timeout time.Duration, start func(complete func())) {
	blocked, isComplete := g.runningTask, false
	complete := func() {
		if !isComplete {
			isComplete = true
			g.scheduleResume(blocked)
		}
	}
	if timeout > 0 {
		g.runAfter(timeout, complete)
	}
	start(complete)
	if !blocked.yield(struct{}{}) {
		panic(errTaskStopped)
	}
}

// awaitResponse returns nil if call has no response within timeout.
func (g *gateway) awaitResponse(timeout time.Duration, call func(done func([]byte))) (response []byte) {
	g.awaitCompletion(timeout, func(complete func()) {
		call(func(received []byte) {
			response = received
			complete()
		})
	})
	return response
}

func (g *gateway) GetTime() time.Time { return time.Unix(0, int64(g.world.getWallTime())) }

func (g *gateway) Sleep(_ context.Context, duration time.Duration) {
	g.awaitCompletion(duration, func(func()) {})
}

func (g *gateway) RunConcurrently(taskCount, limit int, run func(index int)) {
	nextIndex, workerCount := 0, min(taskCount, limit)
	if workerCount == 0 {
		return
	}
	g.awaitCompletion(0, func(complete func()) {
		for range workerCount {
			g.startTask(func() {
				for nextIndex < taskCount {
					nextIndex++
					run(nextIndex - 1)
				}
				workerCount--
				if workerCount == 0 {
					complete()
				}
			})
		}
	})
}

func (g *gateway) QueryLedger(
	_ context.Context, ledger uint32, query *pb.LedgerQuery, timeout time.Duration,
) *pb.LedgerQueryResult {
	w := g.world
	response := g.awaitResponse(timeout, func(done func([]byte)) {
		w.ledgers[ledger-1].queryLinearizable(g.caller, pb.Encode(query), done)
	})
	if response == nil {
		return nil
	}
	return decodeMessage[pb.LedgerQueryResult](w, response)
}

func (g *gateway) QueryShard(
	_ context.Context, shard int, query *pb.CoordinatorQuery, timeout time.Duration,
) *pb.CoordinatorQueryResult {
	response := g.awaitResponse(timeout, func(done func([]byte)) {
		g.world.shards[shard-1].queryLinearizable(g.caller, pb.Encode(query), done)
	})
	if response == nil {
		return nil
	}
	return g.world.decodeShardResult(response)
}

// decodeShardResult adds shardLossMS, which the simulated shard's entries lack.
func (w *world) decodeShardResult(response []byte) *pb.CoordinatorQueryResult {
	result := decodeMessage[pb.CoordinatorQueryResult](w, response)
	if bound := result.SettlementBound; bound != nil {
		bound.LossAcceptedBeforeMs = max(bound.LossAcceptedBeforeMs, w.shardLossMS)
	}
	return result
}

func (g *gateway) ExecuteOnLedger(
	_ context.Context, ledger uint32, commands []*pb.LedgerCommand, timeout time.Duration,
) {
	w := g.world
	if commands[0].GetRecordAnswers() == nil {
		w.statistics["gateway markers"] += len(commands)
	}
	g.awaitResponse(timeout, func(done func([]byte)) {
		w.ledgers[ledger-1].submitCommand(g.caller, pb.Encode(&pb.LedgerRequest{Commands: commands}), true, done)
	})
}

func (g *gateway) SubmitToShard(shard int, request *pb.CoordinatorRequest, done func(*pb.CoordinatorResponse, bool)) {
	g.world.shards[shard-1].submitCommand(g.caller, pb.Encode(request), false, func(encoded []byte) {
		response := decodeMessage[pb.CoordinatorResponse](g.world, encoded)
		if encoded == nil {
			response.Error = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "shard=%d did not answer", shard)
		}
		done(response, false)
	})
}

// resultHandler implements outcome.Receiver.
type resultHandler func(result *pb.SubmitResult)

func (h resultHandler) AddResult(result *pb.SubmitResult) { h(result) }

// submitCycle is SubmitCycle. It reports each final outcome to the checks, and then calls done.
func (g *gateway) submitCycle(submission *pb.CycleSubmission, done func(result *pb.SubmitResult)) {
	w := g.world
	w.rules.observeStart(submission.GetSubmissionId())
	receive := func(encoded *pb.SubmitResult) {
		// The tracker holds its lock, and passes a streamed cycle on in its encoded form.
		result := decodeMessage[pb.SubmitResult](w, pb.Encode(encoded))
		g.runAfter(0, func() {
			if result.GetCycle().GetStatus().IsFinal() {
				w.observeOutcome(result.GetCycle())
			}
			done(result)
		})
	}
	tracker := g.trackers[w.settings.GetShards().GetFirst(submission.GetSubmissionId())-1]
	batch := &outcome.Batch{Receiver: resultHandler(receive)}
	batch.AddSubmission(submission, 0)
	tracker.TrackBatch(batch)
}

// lookUpCycle is GetCycle. It reports the answer to the checks, and then calls done with the cycle or nil.
func (g *gateway) lookUpCycle(submissionID string, done func(cycle *pb.Cycle)) {
	w := g.world
	g.startTask(func() {
		_, wasReported := w.rules.outcomes[submissionID]
		cycle, isConclusive := g.resolver.FindBySubmissionID(context.Background(), submissionID)
		if cycle.GetStatus() == pb.CycleStatus_CYCLE_STATUS_SETTLED && cycle.IsDerived && len(cycle.UnreadLedgers) > 0 {
			// The auditor compares every leg of a cycle's first outcome, and gets them from the shard's stream.
			w.rules.observeOutcome(cycle)
		} else if cycle.GetStatus().IsFinal() {
			w.observeOutcome(cycle)
		} else if cycle == nil && isConclusive && wasReported {
			w.rules.observeVanishedOutcome(submissionID)
		}
		done(cycle)
	})
}
