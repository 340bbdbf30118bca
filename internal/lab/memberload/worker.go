package memberload

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/dayfile"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	waitTimeout  = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
	// maxUnansweredPosts bounds a member's concurrent calls. It leaves out a post that is due beyond that.
	maxUnansweredPosts = 16
	// maxConnectingMembers keeps a worker's own backlog of handshakes below its clients' timeouts. Real members do not
	// share their processors.
	maxConnectingMembers = 200
)

// worker is the state of one worker process.
type worker struct {
	operator  *client.Client
	generator *workload.Generator
	members   map[string]*member
	// stopStreams ends the goroutines that streams tracks.
	stopStreams    context.CancelFunc
	streams, posts sync.WaitGroup
	// startTime is that of schedule, or nil.
	startTime atomic.Pointer[time.Time]

	mutex    sync.Mutex
	schedule postCommand
	result   Result
}

type member struct {
	name string
	api  *client.Client
	// records is indexed by ledger - 1.
	records                                []streamRecord
	unansweredCount, acknowledgedPostCount atomic.Int64
	// postedEventCount counts the events of the member's own posts.
	postedEventCount int64
}

// RunWorker executes the commands of a Pool until input ends.
func RunWorker(ctx context.Context, input io.Reader, output io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w := &worker{members: map[string]*member{}, result: Result{StreamErrors: map[string]int64{}}}
	for decoder, encoder := json.NewDecoder(input), json.NewEncoder(output); ; {
		var next command
		if err := decoder.Decode(&next); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		result, err := w.executeCommand(ctx, next)
		if err == nil {
			err = encoder.Encode(result)
		}
		if err != nil {
			return err
		}
	}
}

func (w *worker) executeCommand(ctx context.Context, next command) (Result, error) {
	switch {
	case next.Start != nil:
		if err := w.connectMembers(ctx, next.Start); err != nil {
			return Result{}, err
		}
		return w.waitForCursors(ctx, slices.Repeat([]uint64{1}, next.Start.Day.LedgerCount)), nil
	case next.Post != nil:
		w.mutex.Lock()
		w.schedule = *next.Post
		w.mutex.Unlock()
		w.startTime.Store(&next.Post.StartTime)
		w.posts.Go(func() { w.postDebts(ctx, next.Post.StartTime) })
		return Result{}, nil
	case next.Verify:
		w.posts.Wait()
		return w.verifyEvents(ctx)
	}
	return w.waitForCursors(ctx, next.WaitForCursors), nil
}

func (w *worker) connectMembers(ctx context.Context, start *startCommand) (err error) {
	if w.generator, err = workload.New(start.Day); err != nil {
		return err
	}
	if w.operator, err = client.New(start.Operator); err != nil {
		return err
	}
	for name, token := range start.Tokens {
		api, err := client.New(client.Config{Addresses: start.Operator.Addresses, CAFile: start.Operator.CAFile, Token: token})
		if err != nil {
			return err
		}
		w.members[name] = &member{name: name, api: api, records: make([]streamRecord, start.Day.LedgerCount)}
	}
	ctx, w.stopStreams = context.WithCancel(ctx)
	connecting, timeout := make(chan struct{}, maxConnectingMembers), time.After(waitTimeout)
	for _, follower := range w.members {
		select {
		case connecting <- struct{}{}:
		case <-timeout:
			return nil
		}
		w.streams.Go(func() { w.followEvents(ctx, follower, sync.OnceFunc(func() { <-connecting })) })
	}
	return nil
}

func (w *worker) followEvents(ctx context.Context, follower *member, markConnected func()) {
	defer markConnected()
	request := &pb.StreamParticipantEventsRequest{FromTip: true, StartAgeMs: client.StartAtFirstAnswer}
	err := follower.api.FollowParticipant(ctx, request, func(batch *pb.LedgerEventBatch) error {
		markConnected()
		follower.records[batch.Ledger-1].addBatch(batch)
		w.countEvents(len(batch.Events))
		for _, event := range batch.Events {
			switch change := event.GetObligation(); {
			case change.GetAction() != pb.ObligationAction_OBLIGATION_ACTION_POSTED:
			case change.Obligation.Debtor == follower.name:
				follower.postedEventCount++
			default:
				w.recordEventLatency(workload.ParseScheduledMS(change.Obligation.Id))
			}
		}
		return nil
	})
	if ctx.Err() == nil {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.result.StreamErrors[err.Error()]++
	}
}

func (w *worker) waitForCursors(ctx context.Context, cursors []uint64) Result {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	lateMembers := slices.Collect(maps.Values(w.members))
	for len(lateMembers) > 0 && wait.SleepUnlessDone(ctx, pollInterval) {
		lateMembers = slices.DeleteFunc(lateMembers, func(candidate *member) bool {
			for index, cursor := range cursors {
				if candidate.records[index].lastCursor.Load() < cursor {
					return false
				}
			}
			return true
		})
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return Result{LateMemberCount: len(lateMembers), StreamErrors: maps.Clone(w.result.StreamErrors)}
}

func (w *worker) postDebts(ctx context.Context, startTime time.Time) {
	for event := range w.generator.GenerateEvents() {
		debtor := w.members[event.Participant]
		if debtor == nil || event.Action != dayfile.ActionPost {
			continue
		}
		delay := time.Until(startTime.Add(time.Duration(event.AtMS) * time.Millisecond))
		if delay > 0 && !wait.SleepUnlessDone(ctx, delay) {
			return
		}
		w.updatePhase(event.AtMS, func(phase *Phase) { phase.OfferedCount++ })
		if debtor.unansweredCount.Load() < maxUnansweredPosts {
			debtor.unansweredCount.Add(1)
			w.posts.Go(func() { w.postDebt(ctx, debtor, event, startTime) })
		}
	}
}

func (w *worker) postDebt(ctx context.Context, debtor *member, event dayfile.Event, startTime time.Time) {
	defer debtor.unansweredCount.Add(-1)
	request := &pb.PostObligationRequest{Ledger: event.Ledger, Id: event.ID, Creditor: event.Counterparty, Amount: event.Amount}
	if _, err := debtor.api.PostObligation(ctx, request); err == nil {
		debtor.acknowledgedPostCount.Add(1)
		w.updatePhase(event.AtMS, func(phase *Phase) { phase.AcceptedCount++ })
		w.updatePhase(time.Since(startTime).Milliseconds(), func(phase *Phase) { phase.AnsweredCount++ })
	}
}

// countEvents leaves out the events that precede the posts.
func (w *worker) countEvents(count int) {
	if startTime := w.startTime.Load(); count > 0 && startTime != nil && time.Now().After(*startTime) {
		w.updatePhase(time.Since(*startTime).Milliseconds(), func(phase *Phase) { phase.EventCount += int64(count) })
	}
}

func (w *worker) recordEventLatency(scheduledMS int64) {
	w.updatePhase(scheduledMS, func(phase *Phase) {
		phase.EventLatencies[time.Since(w.schedule.StartTime).Milliseconds()-scheduledMS]++
	})
}

// updatePhase calls update, with the mutex held, for the phase that includes atMS.
func (w *worker) updatePhase(atMS int64, update func(*Phase)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := int(atMS / w.schedule.PhaseDuration.Milliseconds())
	for len(w.result.Phases) <= index {
		w.result.Phases = append(w.result.Phases, MergePhases())
	}
	update(&w.result.Phases[index])
}
