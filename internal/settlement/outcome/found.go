package outcome

import (
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// ClockInterval is the pause between calls of FoundTracker.ReadClocks.
	ClockInterval = time.Second
	// admissionAllowance is the time by which a found cycle's deadline follows the first timeout of a prompt admission.
	// It leaves 20 s of the outcome bound for the markers.
	admissionAllowance = 10 * time.Second
	// minBatchAge lets most cycles finish before the shard is asked for the others.
	minBatchAge = time.Second
)

// FoundTracker gives the cycles of one finder their outcomes while their shard cannot. It keeps each until the shard
// has finished it. After its deadline, a cycle of which no ledger has a trace gets refusal markers: no ledger
// reserves for it any more. It is safe for concurrent use.
type FoundTracker struct {
	*Resolver
	getSettings func() Settings

	mutex sync.Mutex
	// clocks is indexed by ledger - 1, and shardStates by shard - 1.
	clocks      []clockReading
	shardStates []foundShard
}

// clockReading is a ledger's time at readAt.
type clockReading struct {
	timeMS int64
	readAt time.Time
}

type foundShard struct {
	batches []*foundBatch
	// silentSince is the start of the first unanswered query since the last answered one, or zero.
	silentSince time.Time
}

// foundBatch is one request to a shard.
type foundBatch struct {
	sentAt time.Time
	// firstTimeout is the setting at sentAt.
	firstTimeout time.Duration
	// submissions is the wire batch of the cycles that may lack an outcome. Only CheckShard uses it.
	submissions []byte
	// admittedAtMS is the shard's time of its reply, or 0 without one. results are those of that reply.
	// The tracker's mutex guards both.
	admittedAtMS int64
	results      []*pb.SubmissionResult
}

func (b *foundBatch) isDue(now time.Time) bool {
	return now.Sub(b.sentAt) >= b.firstTimeout+admissionAllowance
}

// retainSubmissions removes the submissions for which isRetained returns false.
func (b *foundBatch) retainSubmissions(isRetained func(submission *wire.Submission) bool) {
	var submission wire.Submission
	reader := wire.NewSubmissionReader(b.submissions)
	for b.submissions = nil; reader.ReadSubmission(&submission); {
		if isRetained(&submission) {
			b.submissions = wire.AppendSubmission(b.submissions, &submission)
		}
	}
}

// NewFoundTracker returns the FoundTracker of a finder. It takes each ledger's clock for its own until it has read it.
func (r *Resolver) NewFoundTracker(getSettings func() Settings) *FoundTracker {
	now := r.environment.GetTime()
	return &FoundTracker{
		Resolver: r, getSettings: getSettings, shardStates: make([]foundShard, len(r.shards)),
		clocks: slices.Repeat([]clockReading{{now.UnixMilli(), now}}, len(r.ledgers)),
	}
}

// ReadClocks reads the time of each ledger.
func (t *FoundTracker) ReadClocks(ctx context.Context) {
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: &pb.SubmissionsQuery{}}}
	t.environment.RunConcurrently(len(t.ledgers), len(t.ledgers), func(index int) {
		if result := t.environment.QueryLedger(ctx, t.ledgers[index], query, probeTimeout); result != nil {
			reading := clockReading{result.TimeMs, t.environment.GetTime()}
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.clocks[index] = reading
		}
	})
}

// ListDeadlines returns a time for each ledger. The deadline of a cycle that is submitted now is the latest of its own.
func (t *FoundTracker) ListDeadlines() (deadlinesMS []int64) {
	deadline := t.environment.GetTime().Add(t.getSettings().FirstTimeout + admissionAllowance)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, clock := range t.clocks {
		deadlinesMS = append(deadlinesMS, clock.timeMS+deadline.Sub(clock.readAt).Milliseconds())
	}
	return deadlinesMS
}

// IsShardSilent reports whether shard should get no batch, because each of its cycles would only need markers.
func (t *FoundTracker) IsShardSilent(shard int) bool {
	now := t.environment.GetTime()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	since := t.shardStates[shard-1].silentSince
	return !since.IsZero() && now.Sub(since) > shardTimeout
}

// SubmitBatch sends a wire batch of submissions with deadlines, and retains it. It does not block, and calls done once.
func (t *FoundTracker) SubmitBatch(shard int, submissions []byte, done func(response *pb.CoordinatorResponse)) {
	batch := &foundBatch{
		sentAt: t.environment.GetTime(), firstTimeout: t.getSettings().FirstTimeout, submissions: submissions,
	}
	t.mutex.Lock()
	t.shardStates[shard-1].batches = append(t.shardStates[shard-1].batches, batch)
	t.mutex.Unlock()
	request := &pb.CoordinatorRequest{SubmissionBatch: submissions}
	t.environment.SubmitToShard(shard, request, func(response *pb.CoordinatorResponse, _ bool) {
		t.mutex.Lock()
		batch.admittedAtMS, batch.results = response.TimeMs, response.Results
		if response.Error.GetCode() == pb.ErrorCode_ERROR_CODE_OVERLOADED {
			// No copy of the request has had an effect, so the next answer of the shard removes the batch.
			batch.admittedAtMS = 1
		}
		t.mutex.Unlock()
		done(response)
	})
}

// CheckShard forgets the cycles that shard has finished, and resolves those whose deadline has passed on the ledgers.
// It is called after each CheckInterval. Calls for one shard must not overlap.
func (t *FoundTracker) CheckShard(ctx context.Context, shard int) {
	state, now := &t.shardStates[shard-1], t.environment.GetTime()
	decided, submittedUntilMS, needsQuery := t.listDecidedBatches(state, now)
	if !needsQuery {
		return
	}
	query := &pb.CoordinatorQuery{Kind: &pb.CoordinatorQuery_Status{
		Status: &pb.CoordinatorStatusQuery{UnfinishedPrefix: swap.FinderPrefix, SubmittedUntilMs: submittedUntilMS},
	}}
	result := t.environment.QueryShard(ctx, shard, query, probeTimeout)
	t.mutex.Lock()
	if result != nil {
		state.silentSince = time.Time{}
	} else if state.silentSince.IsZero() {
		state.silentSince = now
	}
	t.mutex.Unlock()
	if result != nil {
		retainUnfinished(decided, result.UnfinishedIds)
	}
	due := slices.DeleteFunc(decided, func(batch *foundBatch) bool { return !batch.isDue(now) })
	t.resolveBatches(ctx, due)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state.batches = slices.DeleteFunc(state.batches, func(batch *foundBatch) bool { return batch.submissions == nil })
}

// listDecidedBatches returns the batches of which the shard has admitted by submittedUntilMS all that it ever will.
func (t *FoundTracker) listDecidedBatches(
	state *foundShard, now time.Time,
) (decided []*foundBatch, submittedUntilMS int64, needsQuery bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	needsQuery = !state.silentSince.IsZero()
	for _, batch := range state.batches {
		if now.Sub(batch.sentAt) < minBatchAge {
			continue
		}
		needsQuery = true
		if batch.admittedAtMS != 0 {
			decided, submittedUntilMS = append(decided, batch), max(submittedUntilMS, batch.admittedAtMS)
		} else if batch.isDue(now) {
			decided, submittedUntilMS = append(decided, batch), math.MaxInt64
		}
	}
	return decided, submittedUntilMS, needsQuery
}

func retainUnfinished(batches []*foundBatch, unfinishedIDs []string) {
	isUnfinished := make(map[string]bool, len(unfinishedIDs))
	for _, id := range unfinishedIDs {
		isUnfinished[id] = true
	}
	for _, batch := range batches {
		batch.retainSubmissions(func(submission *wire.Submission) bool { return isUnfinished[submission.ID] })
	}
}

// resolveBatches removes from batches the cycles that have an outcome on the ledgers, or get one.
func (t *FoundTracker) resolveBatches(ctx context.Context, batches []*foundBatch) {
	var derivations []*derivation
	for _, batch := range batches {
		t.removeRefused(batch)
		var submission wire.Submission
		for reader := wire.NewSubmissionReader(batch.submissions); reader.ReadSubmission(&submission); {
			derivations = append(derivations, &derivation{
				submissionID: strings.Clone(submission.ID), ledgers: listLedgers(submission.BuildMessage()),
				deadlineMS: submission.DeadlineMS,
				// Half of the first timeout is a margin for the errors of the clock readings.
				minFirstTimeoutMS: submission.DeadlineMS - (admissionAllowance + batch.firstTimeout/2).Milliseconds(),
			})
		}
	}
	chunks, round := slices.Collect(slices.Chunk(derivations, maxIDsPerQuery)), newLedgerRound(t.ledgers)
	t.environment.RunConcurrently(len(chunks), maxConcurrentChunks, func(index int) {
		t.deriveCycles(ctx, round, chunks[index])
	})
	isEnded, answers := map[string]bool{}, answerLog{}
	for _, derived := range derivations {
		if derived.cycle.GetStatus().IsFinal() {
			answers.addAnswer(derived)
		}
		isEnded[derived.submissionID] = derived.cycle.GetStatus().IsFinal() || derived.mayHaveExpired()
	}
	t.recordAnswers(ctx, answers)
	for _, batch := range batches {
		batch.retainSubmissions(func(submission *wire.Submission) bool { return !isEnded[submission.ID] })
	}
}

// removeRefused removes the cycles that the shard has refused at admission, which have their outcome.
func (t *FoundTracker) removeRefused(batch *foundBatch) {
	t.mutex.Lock()
	results := batch.results
	batch.results = nil
	t.mutex.Unlock()
	isRefused := map[string]bool{}
	for _, result := range results {
		isRefused[result.Cycle.GetSubmissionId()] = true
	}
	batch.retainSubmissions(func(submission *wire.Submission) bool { return !isRefused[submission.ID] })
}

// mayHaveExpired reports whether a ledger may have lost the facts of the finder's own cycle, which may have settled.
func (d *derivation) mayHaveExpired() bool {
	return slices.ContainsFunc(d.ledgers, func(ledger uint32) bool {
		return d.views[ledger].CompleteFromMS > d.minFirstTimeoutMS
	})
}
