package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/cervane/cervane/internal/base/compact"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

const (
	defaultMaxInFlight = 200_000
	// Each message becomes one request to each ledger, whose cost hardly depends
	// on its size; see journal/decisions/gateway-data-path.md.
	defaultBatchInterval = 10 * time.Millisecond
	// A message is closed at either limit. Small messages keep latency even.
	pipelineBatchItems = 2000
	pipelineBatchBytes = 1 << 20
	encodingBlockBytes = 16 << 10
	entriesPerBlock    = 32
	// itemsField is the number of WriteBatchRequest.writes and of SubmitCyclesRequest.submissions.
	itemsField = field.WriteBatchRequestWrites
	// itemRetryInterval is how often items with a retryable result are resent, if due.
	itemRetryInterval = 200 * time.Millisecond
	maxItemBackoff    = 3 * time.Second
)

// ErrClosed is returned by Send and Flush after Close.
var ErrClosed = errors.New("client: pipeline is closed")

// PipelineOptions tunes a Writer or a Submitter. The zero value is a good default.
type PipelineOptions struct {
	// MaxInFlight is the number of items without a result at which Send blocks.
	// The default is 200,000.
	MaxInFlight int
	// BatchInterval is the least time between two batches. An item is sent at
	// once if the pipeline has been idle for that long. The default is 10 ms.
	BatchInterval time.Duration
	// ReportOverload makes OVERLOADED the result of an item's first attempt,
	// instead of a reason to resend it. The item has then had no effect. It is off
	// because most callers want every item applied; turn it on to shed load, which
	// then takes milliseconds instead of the RetryTimeout (journal/decisions/overload.md).
	ReportOverload bool
}

// Writer is a pipeline of posts, amendments, cancellations and transfers.
type Writer = Pipeline[*pb.Write, *pb.WriteResult]

// Submitter is a pipeline of cycle submissions.
type Submitter = Pipeline[*pb.CycleSubmission, *pb.SubmitResult]

type pipelineItem = pb.SizedMarshaler

type pipelineResult interface {
	GetIndex() uint64
	GetError() *pb.Error
}

// Pipeline sends items in batches on one stream, without waiting for results.
// It resends an item, unchanged, after a retryable error or the loss of the
// stream, until the client's RetryTimeout. While a ledger is overloaded, its
// items queue here, oldest first, for the same time. The writes of one obligation apply in the
// order of Send: each is sent once the previous one has its verdict. Other items may apply
// in any order: wait for an item's result before sending one that depends on it.
// A Pipeline is safe for concurrent use.
type Pipeline[Item pipelineItem, Result pipelineResult] struct {
	openStream func(context.Context) (*itemStream[Result], error)
	newFailure func(*pb.Error) Result
	// getLedger selects an item's overload queue.
	getLedger func(Item) uint32
	// getOrderKey returns the same key for the items that must apply in order, or 0.
	getOrderKey    func(Item) uint64
	httpClient     *authorizingClient
	maxInFlight    int
	batchInterval  time.Duration
	retryTimeout   time.Duration
	reportOverload bool
	wakeup         chan struct{}
	cancel         context.CancelFunc
	done           chan struct{}
	// lastBatchAt belongs to the sending goroutine.
	lastBatchAt time.Time
	// completionMutex runs the handlers of overlapping streams one at a time.
	completionMutex sync.Mutex

	mutex  sync.Mutex
	closed bool
	// spareBytes is the unused capacity of the block that holds the last item's encoding.
	spareBytes []byte
	// spareEntries is the unused part of the block that holds the last entry.
	spareEntries []pipelineEntry[Result]
	// added holds the entries that orderAddedLocked has yet to take. Those of queued precede them.
	added, queued []*pipelineEntry[Result]
	// delayed holds the entries that wait for the next retry.
	delayed        []*pipelineEntry[Result]
	overloadQueues map[uint32]*overloadQueue[Result]
	// lastEntries holds the last entry without a result, by order key.
	lastEntries compact.Map[*pipelineEntry[Result]]
	prefetcher  compact.Prefetcher
	// activeCount is the number of items without a result.
	activeCount int
	// idle is closed when activeCount reaches zero, and space, if not nil, when it falls.
	idle, space chan struct{}
}

type pipelineEntry[Result any] struct {
	// encoded is the item as a field of its batch.
	encoded []byte
	ledger  uint32
	handle  func(Result)
	// retry is nil until the entry has failed or been held back.
	retry *retryState[Result]
	// successor is the next entry with orderKey. It is not queued until this one has its verdict.
	orderKey  uint64
	successor *pipelineEntry[Result]
	// isUncertain is set once an attempt may have applied.
	isUncertain bool
}

// finishedEntry is an entry with its final result.
type finishedEntry[Result any] struct {
	entry  *pipelineEntry[Result]
	result Result
}

type retryState[Result any] struct {
	backoff           time.Duration
	retryAt, deadline time.Time
	// releasedBy is set while the entry counts in the window of that queue.
	releasedBy *overloadQueue[Result]
}

// NewWriter starts a Writer. Close it after use.
func (c *Client) NewWriter(options PipelineOptions) *Writer {
	open := adaptStream(c.WriteStream, (*pb.WriteBatchResponse).GetResults)
	newFailure := func(err *pb.Error) *pb.WriteResult { return &pb.WriteResult{Error: err} }
	return startPipeline(c, options, open, newFailure, getWriteLedger, newOrderKeyFunction(c.httpClient.getToken()))
}

// NewSubmitter starts a Submitter. Close it after use.
func (c *Client) NewSubmitter(options PipelineOptions) *Submitter {
	open := adaptStream(c.SubmitCycleStream, (*pb.SubmitCyclesResponse).GetResults)
	newFailure := func(err *pb.Error) *pb.SubmitResult { return &pb.SubmitResult{Error: err} }
	return startSubmitter(c, options, open, newFailure)
}

// startSubmitter starts a pipeline without overload queues and order keys.
func startSubmitter[Result pipelineResult](
	c *Client, options PipelineOptions,
	openStream func(context.Context) (*itemStream[Result], error), newFailure func(*pb.Error) Result,
) *Pipeline[*pb.CycleSubmission, Result] {
	return startPipeline(c, options, openStream, newFailure,
		func(*pb.CycleSubmission) uint32 { return 0 }, func(*pb.CycleSubmission) uint64 { return 0 })
}

func startPipeline[Item pipelineItem, Result pipelineResult](
	c *Client, options PipelineOptions,
	openStream func(context.Context) (*itemStream[Result], error), newFailure func(*pb.Error) Result,
	getLedger func(Item) uint32, getOrderKey func(Item) uint64,
) *Pipeline[Item, Result] {
	ctx, cancel := context.WithCancel(context.Background())
	p := &Pipeline[Item, Result]{
		openStream:     openStream,
		newFailure:     newFailure,
		batchInterval:  cmp.Or(options.BatchInterval, defaultBatchInterval),
		retryTimeout:   c.retryTimeout,
		reportOverload: options.ReportOverload,
		getLedger:      getLedger,
		getOrderKey:    getOrderKey,
		httpClient:     c.httpClient,
		maxInFlight:    cmp.Or(max(options.MaxInFlight, 0), defaultMaxInFlight),
		overloadQueues: map[uint32]*overloadQueue[Result]{},
		wakeup:         make(chan struct{}, 1),
		cancel:         cancel,
		done:           make(chan struct{}),
	}
	go p.runStreams(ctx)
	return p
}

// Send encodes and queues item, and blocks only while MaxInFlight items have no result.
// Unless Send fails, handle is called exactly once with the item's result.
// Handlers run one at a time and must not block, nor call Send, Flush or Close.
func (p *Pipeline[Item, Result]) Send(ctx context.Context, item Item, handle func(Result)) error {
	size := item.SizeVT()
	if size > pipelineBatchBytes {
		return pb.NewError(pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE,
			"item has size=%d bytes, expected at most %d", size, pipelineBatchBytes)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for !p.closed && p.activeCount >= p.maxInFlight {
		if err := p.waitForSpaceLocked(ctx); err != nil {
			return err
		}
	}
	if p.closed {
		return ErrClosed
	}
	if len(p.spareEntries) == 0 {
		p.spareEntries = make([]pipelineEntry[Result], entriesPerBlock)
	}
	entry := &p.spareEntries[0]
	p.spareEntries = p.spareEntries[1:]
	entry.encoded, entry.handle = p.encodeItemLocked(item, size), handle
	entry.ledger, entry.orderKey = p.getLedger(item), p.getOrderKey(item)
	p.activeCount++
	if p.activeCount == 1 {
		p.idle = make(chan struct{})
	}
	if p.added = append(p.added, entry); len(p.added) == 1 {
		p.wakeSender()
	}
	return nil
}

func (p *Pipeline[Item, Result]) queueEntryLocked(entry *pipelineEntry[Result]) {
	p.queued = append(p.queued, entry)
	if len(p.queued) == 1 {
		p.wakeSender()
	}
}

// encodeItemLocked runs while item is in the caller's cache, and puts a batch's items next to each other.
func (p *Pipeline[Item, Result]) encodeItemLocked(item Item, size int) []byte {
	if fieldSize := protowire.SizeTag(itemsField) + protowire.SizeBytes(size); fieldSize > cap(p.spareBytes) {
		p.spareBytes = make([]byte, 0, max(fieldSize, encodingBlockBytes))
	}
	encoded, _ := pb.AppendField(p.spareBytes, itemsField, item)
	p.spareBytes = encoded[len(encoded):]
	return encoded
}

// waitForSpaceLocked releases the mutex while it waits.
func (p *Pipeline[Item, Result]) waitForSpaceLocked(ctx context.Context) error {
	if p.space == nil {
		p.space = make(chan struct{})
	}
	space := p.space
	p.mutex.Unlock()
	defer p.mutex.Lock()
	select {
	case <-space:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Flush waits until no item is without a result.
func (p *Pipeline[Item, Result]) Flush(ctx context.Context) error {
	p.mutex.Lock()
	idle, closed := p.idle, p.closed
	p.mutex.Unlock()
	if closed {
		return ErrClosed
	}
	if idle == nil {
		return nil
	}
	select {
	case <-idle:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Close stops the pipeline. Each item without a result gets UNAVAILABLE.
func (p *Pipeline[Item, Result]) Close() {
	p.mutex.Lock()
	p.closed = true
	p.mutex.Unlock()
	p.cancel()
	<-p.done
}

func (p *Pipeline[Item, Result]) wakeSender() {
	select {
	case p.wakeup <- struct{}{}:
	default:
	}
}

// takeQueued removes the queued entries and, unless dueAt is zero, the delayed ones that are due by then.
func (p *Pipeline[Item, Result]) takeQueued(dueAt time.Time) (entries []*pipelineEntry[Result]) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !dueAt.IsZero() {
		p.delayed = slices.DeleteFunc(p.delayed, func(entry *pipelineEntry[Result]) bool {
			isDue := !entry.retry.retryAt.After(dueAt)
			if isDue {
				entries = append(entries, entry)
			}
			return isDue
		})
	}
	p.orderAddedLocked()
	queued := p.queued
	p.queued = make([]*pipelineEntry[Result], 0, min(2*len(queued), pipelineBatchItems))
	if len(p.overloadQueues) > 0 {
		queued = p.limitEntriesLocked(queued)
	}
	if len(entries) == 0 {
		return queued
	}
	return append(entries, queued...)
}

// abandonEntries gives every entry that has no result UNAVAILABLE. No stream may be open.
func (p *Pipeline[Item, Result]) abandonEntries() {
	p.mutex.Lock()
	p.orderAddedLocked()
	entries := p.delayed
	for _, queue := range p.overloadQueues {
		entries = slices.Concat(entries, queue.refused, queue.held)
	}
	entries = append(entries, p.queued...)
	p.mutex.Unlock()
	err := pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "the pipeline was closed before the result arrived")
	p.deliverFailures(entries, err)
}

// deliverFailures makes err the final result of entries.
func (p *Pipeline[Item, Result]) deliverFailures(entries []*pipelineEntry[Result], err *pb.Error) {
	finished := make([]finishedEntry[Result], len(entries))
	for index, entry := range entries {
		finished[index] = finishedEntry[Result]{entry, p.newFailure(err)}
	}
	p.deliverResults(finished)
}

func (p *Pipeline[Item, Result]) deliverResults(finished []finishedEntry[Result]) {
	for _, item := range finished {
		if item.entry.isUncertain {
			markResent(item.result)
		}
	}
	finished = p.releaseSuccessors(finished)
	for _, item := range finished {
		item.entry.handle(item.result)
		// The entry's block may outlive it.
		item.entry.handle, item.entry.successor = nil, nil
	}
	p.countResults(len(finished))
}

func (p *Pipeline[Item, Result]) countResults(resultCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.activeCount -= resultCount
	if p.activeCount == 0 && p.idle != nil {
		close(p.idle)
		p.idle = nil
	}
	if p.space != nil {
		close(p.space)
		p.space = nil
	}
}

// scheduleRetry reports whether an entry that ended with result is sent again.
func (p *Pipeline[Item, Result]) scheduleRetry(entry *pipelineEntry[Result], result Result, now time.Time) bool {
	err := result.GetError()
	isOverloaded := err.GetCode() == pb.ErrorCode_ERROR_CODE_OVERLOADED
	if entry.retry == nil {
		if !err.GetRetryable() || isOverloaded && p.reportOverload {
			return false
		}
		entry.retry = &retryState[Result]{deadline: now.Add(p.retryTimeout)}
	}
	retry := entry.retry
	var expired []*pipelineEntry[Result]
	isRetried := err.GetRetryable() && now.Before(retry.deadline)
	entry.isUncertain = entry.isUncertain || isRetried && isUncertain(err)
	p.mutex.Lock()
	if retry.releasedBy != nil {
		retry.releasedBy.countResult(err)
		retry.releasedBy = nil
		p.wakeSender()
	}
	// A submission stays unanswered until its cycle ends, so a window would hold later ones past their outcome bound.
	if isOverloaded && entry.ledger != 0 && !isApplied(result) {
		expired = p.handleRefusalLocked(entry, isRetried, now)
	} else if isRetried {
		// Resending at a fixed rate would multiply the load that caused a refusal.
		if err.Code != pb.ErrorCode_ERROR_CODE_UNAVAILABLE {
			retry.backoff = min(max(2*retry.backoff, itemRetryInterval), maxItemBackoff)
			retry.retryAt = now.Add(retry.backoff)
		}
		p.delayed = append(p.delayed, entry)
	}
	p.mutex.Unlock()
	if len(expired) > 0 {
		p.deliverFailures(expired, err)
	}
	return isRetried
}

// completeEntries delivers each entry's result, or schedules its retry.
func (p *Pipeline[Item, Result]) completeEntries(
	entries []*pipelineEntry[Result], getResult func(index int) Result,
) {
	p.completionMutex.Lock()
	defer p.completionMutex.Unlock()
	now, finished := time.Now(), make([]finishedEntry[Result], 0, len(entries))
	for index, entry := range entries {
		if result := getResult(index); !p.scheduleRetry(entry, result, now) {
			finished = append(finished, finishedEntry[Result]{entry, result})
		}
	}
	p.deliverResults(finished)
}

func (p *Pipeline[Item, Result]) failEntries(entries []*pipelineEntry[Result], err *pb.Error) {
	p.completeEntries(entries, func(int) Result { return p.newFailure(err) })
}
