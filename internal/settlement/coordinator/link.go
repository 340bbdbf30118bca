package coordinator

import (
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxCallTasks keeps a call of the largest legs below the replica's payload limit.
	maxCallTasks = 512
	// maxUnansweredTasks bounds each queue's tasks on their way to one ledger, so
	// that a takeover or a ledger's return causes no burst. At a commit delay of
	// 250 ms it allows 65,000 commands/s.
	maxUnansweredTasks = 16_384
	// CallTimeoutMS, plus the commit delay, is the time after which a call counts as lost.
	CallTimeoutMS = 5_000
	// retryDelayMS is the pause of a queue after a failed call.
	retryDelayMS = 100
	// ledgerRequestCommandsField lets a request be encoded one command at a time.
	ledgerRequestCommandsField = 1
)

// CallKind says how to send a Call.
type CallKind uint8

const (
	// CallHighPriority is a LedgerRequest that finishes work in progress.
	CallHighPriority CallKind = iota
	// CallNewWork is a LedgerRequest that an overloaded ledger may refuse.
	CallNewWork
	// CallQuery is a linearizable LedgerQuery.
	CallQuery
	callKindCount
)

// Call is one message to a ledger. Its result goes to Driver.HandleResponse.
type Call struct {
	Ledger  uint32
	Kind    CallKind
	Payload []byte

	// tasks is empty for a status query and for a RetainCommand, whose response is ignored.
	tasks      []task
	deadlineMS int64
	isFinished bool
}

// link is the Driver's connection to one ledger.
type link struct {
	ledger        uint32
	commitDelayMS int64
	health        health
	queues        [callKindCount]taskQueue
	// calls holds the calls with tasks, oldest first, until they are finished.
	calls []*Call
}

// taskQueue holds a few tasks at most for each cycle in flight.
type taskQueue struct {
	tasks           []task
	unansweredCount int
	pause           deadline
}

// appendCalls appends what may be sent to target now. An unavailable ledger
// gets only status queries, and its tasks wait for its return.
func (d *Driver) appendCalls(calls []*Call, target *link) []*Call {
	if target.health.startPoll(d.nowMS) {
		query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Status{Status: &pb.LedgerStatusQuery{}}}
		calls = append(calls, &Call{Ledger: target.ledger, Kind: CallQuery, Payload: pb.Encode(query)})
	}
	for kind := range callKindCount {
		queue := &target.queues[kind]
		if target.health.isUnavailable || !queue.pause.hasPassed(d.nowMS, 0) {
			continue
		}
		for len(queue.tasks) > 0 && queue.unansweredCount < maxUnansweredTasks {
			tasks := queue.takeTasks()
			if len(tasks) == 0 {
				break
			}
			call := &Call{
				Ledger:     target.ledger,
				Kind:       kind,
				Payload:    d.encodeTasks(kind, tasks),
				tasks:      tasks,
				deadlineMS: d.nowMS + CallTimeoutMS + target.commitDelayMS,
			}
			target.calls = append(target.calls, call)
			calls = append(calls, call)
		}
	}
	return calls
}

// takeTasks removes the tasks of the next call, and drops those that are no longer needed.
func (q *taskQueue) takeTasks() []task {
	// The result reuses the array of the tasks that it has passed.
	taken, visitedCount := q.tasks[:0], 0
	for _, next := range q.tasks {
		if len(taken) == maxCallTasks {
			break
		}
		visitedCount++
		if next.isNeeded() {
			taken = append(taken, next)
		} else {
			next.cycle.taskCount--
		}
	}
	if q.tasks = q.tasks[visitedCount:]; len(q.tasks) == 0 {
		q.tasks = nil
	}
	q.unansweredCount += len(taken)
	return taken
}

func (d *Driver) encodeTasks(kind CallKind, tasks []task) []byte {
	if kind == CallQuery {
		query := &pb.SubmissionsQuery{SubmissionIds: make([]string, len(tasks))}
		for index, next := range tasks {
			query.SubmissionIds[index] = next.cycle.record.Terms.SubmissionId
		}
		return pb.Encode(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Submissions{Submissions: query}})
	}
	d.payload = d.payload[:0]
	for _, next := range tasks {
		d.payload, _ = pb.AppendField(d.payload, ledgerRequestCommandsField, d.buildCommand(next))
	}
	return slices.Clone(d.payload)
}

func (l *link) finishCall(call *Call) {
	call.isFinished = true
	l.queues[call.Kind].unansweredCount -= len(call.tasks)
}

// retryCall queues the tasks of a call that may or may not have taken effect.
func (l *link) retryCall(call *Call, nowMS int64) {
	l.finishCall(call)
	queue := &l.queues[call.Kind]
	queue.tasks = append(queue.tasks, call.tasks...)
	queue.pause = deadline{timeMS: nowMS + retryDelayMS, isStarted: true}
}

func (l *link) expireCalls(nowMS int64) {
	l.calls = slices.DeleteFunc(l.calls, func(call *Call) bool {
		if !call.isFinished && nowMS >= call.deadlineMS {
			l.retryCall(call, nowMS)
		}
		return call.isFinished
	})
}

// HandleResponse takes the response to call, or nil if the call failed. It
// returns an error for a malformed response, which it treats as a failure.
func (d *Driver) HandleResponse(call *Call, response []byte, nowMS int64) error {
	d.nowMS = nowMS
	source := d.links[call.Ledger-1]
	var err error
	switch {
	case call.isFinished:
		return nil
	case len(call.tasks) == 0:
		call.isFinished = true
		return d.handleStatus(source, response)
	case response == nil:
		source.retryCall(call, nowMS)
		return nil
	case call.Kind == CallQuery:
		err = d.applyViews(source, call.tasks, response)
	default:
		err = d.applyResults(source, call.tasks, response)
	}
	if err != nil {
		source.retryCall(call, nowMS)
		return fmt.Errorf("response of ledger=%d: %w", call.Ledger, err)
	}
	source.finishCall(call)
	for _, answered := range call.tasks {
		answered.cycle.taskCount--
		if answered.isCurrent() {
			answered.cycle.answered[answered.kind] |= answered.legs
			d.advanceCycle(answered.cycle)
		}
	}
	return nil
}

func (d *Driver) applyResults(source *link, tasks []task, encoded []byte) error {
	response := &pb.LedgerResponse{}
	if err := response.UnmarshalVT(encoded); err != nil {
		return err
	}
	if len(response.Results) != len(tasks) {
		return fmt.Errorf("results has %d entries, expected %d", len(response.Results), len(tasks))
	}
	source.health.observeTime(response.TimeMs, d.nowMS)
	for index, answered := range tasks {
		if answered.isCurrent() {
			answered.applyResult(response.Results[index])
		}
	}
	return nil
}

func (d *Driver) applyViews(source *link, tasks []task, encoded []byte) error {
	result, err := decodeQueryResult(encoded)
	if err != nil {
		return err
	}
	if len(result.Submissions) != len(tasks) {
		return fmt.Errorf("submissions has %d entries, expected %d", len(result.Submissions), len(tasks))
	}
	for index, answered := range tasks {
		if answered.isCurrent() {
			answered.applyView(source.ledger, swap.LedgerView{TimeMS: result.TimeMs, Record: result.Submissions[index]})
		}
	}
	return nil
}

func decodeQueryResult(encoded []byte) (*pb.LedgerQueryResult, error) {
	result := &pb.LedgerQueryResult{}
	if err := result.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	if result.Error != nil {
		return nil, result.Error
	}
	return result, nil
}
