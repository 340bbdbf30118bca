package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// itemStream is a bidirectional stream of items and their results.
type itemStream[Result any] struct {
	send                        func(encodedItems []byte) error
	receive                     func() ([]Result, error)
	closeRequest, closeResponse func() error
	// buffer is reused by each batch.
	buffer    []byte
	sentBytes int64
}

// adaptStream hides the message types of a streaming method.
func adaptStream[Result, Request, Response any, RequestPointer interface {
	*Request
	proto.Message
}](
	open func(context.Context) (*connect.BidiStreamForClientSimple[Request, Response], error),
	getResults func(*Response) []Result,
) func(context.Context) (*itemStream[Result], error) {
	return func(ctx context.Context) (*itemStream[Result], error) {
		stream, err := open(ctx)
		if err != nil {
			return nil, err
		}
		return &itemStream[Result]{
			send: func(encodedItems []byte) error {
				// The encoder copies unknown fields.
				request := RequestPointer(new(Request))
				request.ProtoReflect().SetUnknown(encodedItems)
				return stream.Send(request)
			},
			receive: func() ([]Result, error) {
				response, err := stream.Receive()
				return getResults(response), err
			},
			closeRequest:  stream.CloseRequest,
			closeResponse: stream.CloseResponse,
		}, nil
	}
}

// maxUnavailableTime is how long a stream may have no result but UNAVAILABLE before it moves to another gateway.
const maxUnavailableTime = 2 * time.Second

// sentBlockSize entries share one map entry.
const sentBlockSize = 128

// sentEntries holds the entries of one stream that have no result, by their index in the stream.
type sentEntries[Result any] struct {
	mutex sync.Mutex
	// blocks is keyed by index / sentBlockSize.
	blocks    map[uint64]*sentBlock[Result]
	nextIndex uint64
	// hasResults is set once the gateway has answered an item.
	hasResults bool
}

type sentBlock[Result any] struct {
	entries       [sentBlockSize]*pipelineEntry[Result]
	answeredCount int
}

func (s *sentEntries[Result]) addEntries(entries []*pipelineEntry[Result]) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(entries) > 0 {
		key, offset := s.nextIndex/sentBlockSize, s.nextIndex%sentBlockSize
		if offset == 0 {
			s.blocks[key] = &sentBlock[Result]{}
		}
		count := copy(s.blocks[key].entries[offset:], entries)
		entries, s.nextIndex = entries[count:], s.nextIndex+uint64(count)
	}
}

// takeEntryLocked returns nil unless the item at index is in flight.
func (s *sentEntries[Result]) takeEntryLocked(index uint64) *pipelineEntry[Result] {
	block := s.blocks[index/sentBlockSize]
	if block == nil || block.entries[index%sentBlockSize] == nil {
		return nil
	}
	entry := block.entries[index%sentBlockSize]
	block.entries[index%sentBlockSize] = nil
	block.answeredCount++
	s.hasResults = true
	if block.answeredCount == sentBlockSize {
		delete(s.blocks, index/sentBlockSize)
	}
	return entry
}

// listEntries returns the entries in the order in which they were sent. The stream must have ended.
func (s *sentEntries[Result]) listEntries() (entries []*pipelineEntry[Result]) {
	for _, key := range slices.Sorted(maps.Keys(s.blocks)) {
		entries = append(entries, s.blocks[key].entries[:]...)
	}
	return slices.DeleteFunc(entries, func(entry *pipelineEntry[Result]) bool { return entry == nil })
}

// runStreams opens a stream whenever there is work and none is open.
func (p *Pipeline[Item, Result]) runStreams(ctx context.Context) {
	defer close(p.done)
	retryTicker := time.NewTicker(itemRetryInterval)
	defer retryTicker.Stop()
	var draining errgroup.Group
	draining.SetLimit(maxDrainingStreams)
	for ctx.Err() == nil {
		for entries := p.waitForEntries(ctx, retryTicker.C); len(entries) > 0; {
			if entries = p.runStream(ctx, entries, retryTicker.C, &draining); len(entries) == 0 {
				time.Sleep(minRetryDelay)
			}
		}
	}
	_ = draining.Wait() // No task returns an error.
	p.abandonEntries()
}

// waitForEntries returns the next entries to send, or nil when ctx ends.
func (p *Pipeline[Item, Result]) waitForEntries(
	ctx context.Context, retryTicks <-chan time.Time,
) []*pipelineEntry[Result] {
	select {
	case <-p.wakeup:
		time.Sleep(p.batchInterval - time.Since(p.lastBatchAt))
		p.lastBatchAt = time.Now()
		return p.takeQueued(time.Time{})
	case <-retryTicks:
		return p.takeQueued(time.Now())
	case <-ctx.Done():
		return nil
	}
}

// runStream sends entries, and later ones, until the stream fails or reaches the limit of its size. It then returns the
// entries for the next stream, and draining awaits the results of this one.
func (p *Pipeline[Item, Result]) runStream(
	ctx context.Context, entries []*pipelineEntry[Result], retryTicks <-chan time.Time, draining *errgroup.Group,
) (unsent []*pipelineEntry[Result]) {
	ctx, cancel := context.WithCancelCause(ctx)
	transport := p.httpClient.transport
	openingToken, gatewayIndex := p.httpClient.getToken(), transport.currentIndex.Load()
	stream, err := p.openStream(ctx)
	if err != nil {
		cancel(nil)
		p.failEntries(entries, classifyError(err))
		return nil
	}
	sent := &sentEntries[Result]{blocks: map[uint64]*sentBlock[Result]{}}
	var receiver sync.WaitGroup
	receiver.Go(func() { cancel(p.receiveResults(stream, sent)) })
	for {
		entries, unsent = splitAtBodyLimit(entries, stream.sentBytes, transport.bodyLimit.Load())
		// After io.EOF, the receiver gets the gateway's reason.
		if err := sendEntries(stream, sent, entries); err != nil && !errors.Is(err, io.EOF) {
			cancel(err)
		}
		if ctx.Err() != nil || len(unsent) > 0 {
			break
		}
		entries = p.waitForEntries(ctx, retryTicks)
	}
	// The HTTP/2 transport notices a cancellation only once the request body ends. The receiver reports a failure.
	_ = stream.closeRequest()
	finishStream := func() error {
		receiver.Wait()
		_ = stream.closeResponse()
		unanswered, streamError := sent.listEntries(), context.Cause(ctx)
		if len(unanswered) == 0 && len(unsent) > 0 {
			return nil
		}
		cause := classifyError(streamError)
		// Only a stream that was refused at its start says something about its items, and only for that token.
		if sent.hasResults || p.httpClient.isRenewed(cause, openingToken) {
			cause = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the stream ended before the result: %v", cause)
		}
		if len(unanswered) > 0 && errors.Is(streamError, errCallReset) {
			transport.bodyLimit.lowerBelow(stream.sentBytes)
		}
		if !errors.Is(streamError, context.Canceled) {
			transport.leaveIfUnavailable(gatewayIndex, cause)
		}
		p.failEntries(unanswered, cause)
		return nil
	}
	if len(unsent) > 0 {
		draining.Go(finishStream)
	} else {
		_ = finishStream()
	}
	return unsent
}

func sendEntries[Result any](
	stream *itemStream[Result], sent *sentEntries[Result], entries []*pipelineEntry[Result],
) error {
	sent.addEntries(entries)
	itemCount := 0
	for index, entry := range entries {
		stream.buffer, itemCount = append(stream.buffer, entry.encoded...), itemCount+1
		if itemCount == pipelineBatchItems || len(stream.buffer) >= pipelineBatchBytes || index == len(entries)-1 {
			err := stream.send(stream.buffer)
			stream.sentBytes += int64(len(stream.buffer))
			stream.buffer, itemCount = stream.buffer[:0], 0
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// receiveResults completes entries until the stream fails, and returns the cause.
func (p *Pipeline[Item, Result]) receiveResults(stream *itemStream[Result], sent *sentEntries[Result]) error {
	var answered []*pipelineEntry[Result]
	lastProgressAt := time.Now()
	for {
		results, err := stream.receive()
		if err != nil {
			return err
		}
		answered = answered[:0]
		sent.mutex.Lock()
		for _, result := range results {
			entry := sent.takeEntryLocked(result.GetIndex())
			if entry == nil {
				err = fmt.Errorf("the gateway sent a result for index=%d, which is not in flight", result.GetIndex())
				break
			}
			answered = append(answered, entry)
		}
		sent.mutex.Unlock()
		p.completeEntries(answered, func(index int) Result { return results[index] })
		if err != nil {
			return err
		}
		if slices.ContainsFunc(results, func(result Result) bool { return !isUncertain(result.GetError()) }) {
			lastProgressAt = time.Now()
		} else if p.httpClient.transport.mayHaveAlternative && time.Since(lastProgressAt) > maxUnavailableTime {
			return errors.New("the gateway reaches no ledger or shard")
		}
	}
}
