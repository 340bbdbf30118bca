// Package itemstream collects the results of the independent items of a batch or a bidirectional stream, which the
// groups answer in any order.
package itemstream

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/access"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxUnsentResults is the backlog of a stream at which the gateway stops
	// reading from it, until its client reads (S10).
	maxUnsentResults = 20_000
	// maxResponseBytes bounds a message of a stream. The largest result is a tenth of it.
	maxResponseBytes = 1 << 20
	// responseInterval lets the replies of several ledgers share one message of a busy stream.
	responseInterval = 5 * time.Millisecond
)

// Queue carries results from the groups' callbacks, which must not block, to one call.
type Queue[Result any] struct {
	// added and taken each hold at most one pending notification.
	added, taken chan struct{}

	mutex   sync.Mutex
	results []Result
}

// NewQueue returns an empty queue.
func NewQueue[Result any]() *Queue[Result] {
	return &Queue[Result]{added: make(chan struct{}, 1), taken: make(chan struct{}, 1)}
}

// AddResults never blocks.
func (q *Queue[Result]) AddResults(results ...Result) {
	q.mutex.Lock()
	wasEmpty := len(q.results) == 0
	q.results = append(q.results, results...)
	q.mutex.Unlock()
	if wasEmpty {
		wait.NotifyWaiter(q.added)
	}
}

func (q *Queue[Result]) takeAll() []Result {
	q.mutex.Lock()
	results := q.results
	q.results = nil
	q.mutex.Unlock()
	wait.NotifyWaiter(q.taken)
	return results
}

func (q *Queue[Result]) waitForSpace(ctx context.Context) error {
	for {
		q.mutex.Lock()
		hasSpace := len(q.results) < maxUnsentResults
		q.mutex.Unlock()
		if hasSpace {
			return nil
		}
		select {
		case <-q.taken:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// CollectResults waits for the results of a batch, and returns them in the batch's order.
func CollectResults[Result interface{ GetIndex() uint64 }](
	ctx context.Context, queue *Queue[Result], count int,
) ([]Result, error) {
	ctx, cancel := access.NewResponseGraceContext(ctx)
	defer cancel()
	ordered := make([]Result, count)
	for count > 0 {
		select {
		case <-queue.added:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		for _, result := range queue.takeAll() {
			ordered[result.GetIndex()] = result
			count--
		}
	}
	return ordered, nil
}

// GetOnlyResult turns the error of a call's single item into the call's error.
func GetOnlyResult[Result interface {
	GetError() *pb.Error
	GetDuplicate() bool
	GetResent() bool
}](results []Result, err error) (none Result, _ error) {
	if err != nil {
		return none, err
	}
	itemError := results[0].GetError()
	if itemError == nil {
		return results[0], nil
	}
	if results[0].GetDuplicate() && !results[0].GetResent() {
		// The call's error has no field for this, and its message may quote an outdated balance.
		itemError.Message += " (a duplicate of an earlier request, whose answer this is)"
	}
	return none, itemError
}

// itemStarter begins the items of one message, numbered from firstIndex, and returns their count. Each later adds one
// result to queue. If gateError is not nil, it sends no item, and that is their result.
type itemStarter[Request, Result any] func(
	request *Request, firstIndex uint64, gateError *pb.Error, queue *Queue[Result],
) (int, *pb.Error)

// ServeStream runs a stream of independent items. The stream ends when its input or its token has ended,
// or the input was refused, and every item that began has been answered.
func ServeStream[Request, Response any, Result pb.Sizer](
	ctx context.Context,
	stream *connect.BidiStream[Request, Response],
	start itemStarter[Request, Result],
	newResponse func([]Result) *Response,
) error {
	ctx, cancel := context.WithCancel(ctx)
	verdictCtx, cancelVerdicts := access.NewResponseGraceContext(ctx)
	defer cancelVerdicts()
	queue, inputDone := NewQueue[Result](), make(chan struct{})
	// Only the receiver uses these until it closes inputDone.
	var startedCount uint64
	var inputError error
	go func() {
		defer close(inputDone)
		startedCount, inputError = receiveItems(ctx, stream, queue, start)
	}()
	// What fails a send or ends ctx also fails the receiver's read.
	defer func() { cancel(); <-inputDone }()

	var sentCount uint64
	for pendingInput := inputDone; pendingInput != nil || sentCount < startedCount; {
		select {
		case <-pendingInput:
			pendingInput = nil
		case <-queue.added:
		case <-verdictCtx.Done():
			return ctx.Err()
		}
		for results := queue.takeAll(); len(results) > 0; {
			count := pb.CountFittingItems(results, maxResponseBytes)
			if err := stream.Send(newResponse(results[:count])); err != nil {
				return err
			}
			results, sentCount = results[count:], sentCount+uint64(count)
		}
		time.Sleep(responseInterval)
	}
	if tokenEnd := access.GetTokenEnd(ctx); tokenEnd != nil && inputError != nil {
		return tokenEnd
	}
	return inputError
}

func receiveItems[Request, Response, Result any](
	ctx context.Context,
	stream *connect.BidiStream[Request, Response],
	queue *Queue[Result],
	start itemStarter[Request, Result],
) (startedCount uint64, err error) {
	for {
		if err := queue.waitForSpace(ctx); err != nil {
			return startedCount, err
		}
		request, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return startedCount, nil
		}
		// A message that was buffered can still be read after the token has ended.
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return startedCount, err
		}
		gateError := access.GetCaller(ctx).Session.AdmitWrites(ctx)
		if tokenEnd := access.GetTokenEnd(ctx); tokenEnd != nil {
			return startedCount, tokenEnd
		}
		count, refusal := start(request, startedCount, gateError, queue)
		if refusal != nil {
			return startedCount, refusal
		}
		startedCount += uint64(count)
	}
}
