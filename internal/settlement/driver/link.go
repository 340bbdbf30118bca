package driver

import (
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// CallTimeoutMS, plus the commit delay, is the time after which a call counts as lost.
	CallTimeoutMS = 5_000
	// retryDelayMS is the pause of a queue after a failed call.
	retryDelayMS = 100
)

// CallKind says how to send a Call.
type CallKind uint8

const (
	// CallHighPriority is a request that finishes work in progress.
	CallHighPriority CallKind = iota
	// CallNewWork is a request that an overloaded ledger may refuse.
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
	tasks    []task
	sentAtMS int64
	// earlierAnsweredCount is commandWindow.answeredCount at sentAtMS.
	earlierAnsweredCount int
	isFinished           bool
	// readsProgress marks a query of a takeover, which has no tasks either.
	readsProgress bool
	// earlierUseTasks replaces tasks in a call of appendEarlierUseCalls.
	earlierUseTasks []task
	// refusalCopies replaces tasks in a call of appendRefusalCopyCalls.
	refusalCopies []refusalCopy
}

// link is the Driver's connection to one ledger.
type link struct {
	ledger        uint32
	commitDelayMS int64
	health        health
	queues        [callKindCount]taskQueue
	// calls holds the calls with tasks, oldest first, until they are finished.
	calls []*Call
	// earlierUseTasks holds those of readEarlierUse that have yet to be sent.
	earlierUseTasks []task
	// version is that of the ledger's last status. Before the first, it is the shard's own. A ledger rejects a
	// command that its version lacks, and the repeated command is encoded anew.
	version uint8
	// digests holds those of attachDigest that have yet to be sent.
	digests pb.RecordDigestsCommand
	// refusalCopies holds those of queueRefusalCopy that have yet to be sent.
	refusalCopies []refusalCopy
	// backlogDeadline runs while Reserves wait in the Driver. updateBacklog sets it and hasLongBacklog.
	backlogDeadline deadline
	hasLongBacklog  bool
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
		queue.retried = d.resumeTasks(target, kind, queue.retried)
		queue.deferred = d.resumeTasks(target, kind, queue.deferred)
		queue.closeCall()
		calls = target.appendDigestCalls(calls)
		for _, call := range queue.closedCalls {
			call.Ledger, call.sentAtMS, call.earlierAnsweredCount = target.ledger, d.nowMS, queue.window.answeredCount
		}
		calls, target.calls = append(calls, queue.closedCalls...), append(target.calls, queue.closedCalls...)
		queue.closedCalls = slices.Delete(queue.closedCalls, 0, len(queue.closedCalls))
	}
	return target.appendRefusalCopyCalls(target.appendEarlierUseCalls(calls))
}

func (l *link) finishCall(call *Call) {
	call.isFinished = true
	l.queues[call.Kind].unansweredCount -= len(call.tasks)
}

// retryCall queues the tasks of a call that may or may not have taken effect.
func (l *link) retryCall(call *Call, nowMS int64) {
	l.finishCall(call)
	l.observeFailure(call)
	queue := &l.queues[call.Kind]
	queue.retried = append(queue.retried, call.tasks...)
	queue.pause = newDeadline(nowMS + retryDelayMS)
}

func (l *link) expireCalls(nowMS int64) {
	l.calls = slices.DeleteFunc(l.calls, func(call *Call) bool {
		if !call.isFinished && nowMS >= call.sentAtMS+CallTimeoutMS+l.commitDelayMS {
			l.retryCall(call, nowMS)
		}
		return call.isFinished
	})
}

// HandleResponse takes and retains the response to call, or nil if the call failed.
// It returns an error for a malformed response, which it treats as a failure.
func (d *Driver) HandleResponse(call *Call, response []byte, nowMS int64) error {
	d.nowMS = nowMS
	source := &d.links[call.Ledger]
	var err error
	switch {
	case call.isFinished:
		return nil
	case call.readsProgress:
		call.isFinished = true
		return d.handleProgress(source, response)
	case len(call.earlierUseTasks) > 0:
		call.isFinished = true
		return d.handleEarlierUses(call, response)
	case len(call.refusalCopies) > 0:
		call.isFinished = true
		return d.handleRefusalCopies(call, response)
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
	source.observeAnswer(call, nowMS)
	return nil
}

// applyResults changes nothing unless the whole response is well formed.
func (d *Driver) applyResults(source *link, tasks []task, response []byte) error {
	results, resultCount := &d.results, 0
	for results.Reset(response); ; resultCount++ {
		if _, _, isRead := results.ReadResult(); !isRead {
			break
		}
	}
	if err := results.GetError(); err != nil {
		return err
	}
	if resultCount != len(tasks) {
		return fmt.Errorf("the response has %d results, expected %d", resultCount, len(tasks))
	}
	results.Reset(response)
	source.health.observeTime(results.TimeMS, d.nowMS)
	for start := -prefetchDepth * prefetchCount; start < len(tasks); start += prefetchCount {
		d.prefetchAnswered(tasks, start)
		for _, answered := range getChunk(tasks, start) {
			result, legs, _ := results.ReadResult()
			answered.finish()
			if answered.isCurrent() {
				answered.applyResult(result, legs)
				d.advanceAfterAnswer(answered)
			}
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
		answered.finish()
		if answered.isCurrent() {
			view := swap.LedgerView{
				TimeMS: result.TimeMs, Record: result.Submissions[index], LossAcceptedBeforeMS: result.LossAcceptedBeforeMs,
			}
			answered.applyView(source.ledger, view)
			d.observeLoss(answered, view)
			d.advanceAfterAnswer(answered)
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
