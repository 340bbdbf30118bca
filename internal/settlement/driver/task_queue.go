package driver

import (
	"slices"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxCallTasks and maxCallBytes end a call. The latter is far below the replica's payload limit.
	maxCallTasks = 2048
	maxCallBytes = 256 << 10
	// maxQueryTasks keeps the time for which a query holds a ledger's state lock short.
	maxQueryTasks = 512
	// maxUnansweredQueries keeps polls, which cost a ledger more than commands, from delaying its status.
	maxUnansweredQueries = 4 * maxQueryTasks
	// maxUnansweredCommands bounds the commands that finish work in progress on their way to one ledger.
	// At a commit delay of 250 ms it allows 260,000 commands/s.
	maxUnansweredCommands = 65_536
	// A ledger may have up to baseUnansweredReserves, and reservesPerMS more for each millisecond of its commit delay.
	// The rest of a backlog waits in the Driver. On the ledger, it would delay the claims of older cycles, and
	// make the ledger refuse postings. See journal/decisions/shard-takeover.md.
	baseUnansweredReserves = 16_384
	reservesPerMS          = 200
	// It may also have 1/reserveWindowDivisor of its window, which it answers in about 100 ms. With the fixed part alone, an
	// answer time of 160 ms would limit the busiest ledger of 540,000 postings/s.
	reserveWindowDivisor = 10
)

// taskQueue holds the tasks of one CallKind for one ledger: a few at most for each cycle in flight.
type taskQueue struct {
	// A task goes straight into the open call, while its cycle is in the cache, unless it must wait.
	// retried tasks are older than deferred ones, and are sent first.
	retried, deferred []task
	// The open call has openTasks, and either their commands or their submission IDs.
	openTasks   []task
	openPayload []byte
	openIDs     []string
	// closedCalls await the next Advance.
	closedCalls []*Call
	// unansweredCount includes the tasks of the open and closed calls.
	unansweredCount int
	window          commandWindow
	pause           deadline
}

// maySend reports whether another task of kind may be added to a call.
func (l *link) maySend(kind CallKind, nowMS int64) bool {
	limit, queue := maxUnansweredCommands, &l.queues[kind]
	switch kind {
	case CallNewWork:
		limit = baseUnansweredReserves + reservesPerMS*int(l.commitDelayMS) + queue.window.size/reserveWindowDivisor
	case CallQuery:
		limit = maxUnansweredQueries
	}
	return !l.health.isUnavailable && queue.unansweredCount < min(limit, l.getWindowSize(kind)) && queue.pause.hasPassed(nowMS, 0)
}

func (d *Driver) addTask(target *link, added task) {
	kind := added.kind.getCallKind()
	queue := &target.queues[kind]
	if len(queue.retried)+len(queue.deferred) == 0 && target.maySend(kind, d.nowMS) {
		d.addToOpenCall(queue, added)
		return
	}
	if target.health.isUnavailable && len(queue.deferred) == cap(queue.deferred) {
		queue.removeOutdatedTasks()
	}
	queue.deferred = append(queue.deferred, added)
}

// removeOutdatedTasks bounds the deferred tasks during a ledger's outage (S10). It leaves room for as many as remain.
func (q *taskQueue) removeOutdatedTasks() {
	q.deferred = slices.DeleteFunc(q.deferred, func(waiting task) bool {
		if waiting.isCurrent() {
			return false
		}
		waiting.finish()
		return true
	})
	q.deferred = slices.Grow(q.deferred, len(q.deferred))
}

func (d *Driver) addToOpenCall(queue *taskQueue, added task) {
	// A copy of the whole task would wait for every earlier store.
	queue.openTasks = append(queue.openTasks, task{})
	stored := &queue.openTasks[len(queue.openTasks)-1]
	stored.cycle, stored.sequence = added.cycle, added.sequence
	stored.attempt, stored.kind, stored.legs = added.attempt, added.kind, added.legs
	queue.unansweredCount++
	if added.kind == taskQuery {
		queue.openIDs = append(queue.openIDs, added.cycle.record.Terms.SubmissionID)
	} else {
		queue.openPayload = d.appendCommand(queue.openPayload, added)
	}
	if len(queue.openTasks) == maxCallTasks || len(queue.openPayload) >= maxCallBytes ||
		len(queue.openIDs) == maxQueryTasks {
		queue.closeCall()
	}
}

func (q *taskQueue) closeCall() {
	if len(q.openTasks) == 0 {
		return
	}
	call := &Call{Kind: q.openTasks[0].kind.getCallKind(), tasks: slices.Clone(q.openTasks)}
	if call.Kind == CallQuery {
		call.Payload, q.openIDs = encodeSubmissionsQuery(q.openIDs), nil
	} else {
		call.Payload = slices.Clone(q.openPayload)
	}
	q.closedCalls = append(q.closedCalls, call)
	q.openTasks, q.openPayload = q.openTasks[:0], q.openPayload[:0]
}

func encodeSubmissionsQuery(submissionIDs []string) []byte {
	query := &pb.SubmissionsQuery{SubmissionIds: submissionIDs}
	return pb.Encode(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: query}})
}

// resumeTasks adds waiting tasks to calls while that is allowed, and drops those that are no longer needed.
// It returns the others.
func (d *Driver) resumeTasks(target *link, kind CallKind, waiting []task) []task {
	for index, next := range waiting {
		if !target.maySend(kind, d.nowMS) {
			return waiting[index:]
		}
		if index%prefetchCount == 0 {
			d.prefetchCommands(waiting[index:min(index+prefetchCount, len(waiting))])
		}
		if next.isNeeded() {
			d.addToOpenCall(&target.queues[kind], next)
		} else {
			next.finish()
		}
	}
	return nil
}
