// Package live feeds an auditor from a running cluster, through the public API.
package live

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/audit"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// DefaultUnreachableTimeout covers the restart of a whole group.
const DefaultUnreachableTimeout = 30 * time.Second

const (
	growthPollInterval = 2 * time.Second
	// maxQueuedBatches lets one core receive a ledger's batches while another audits them.
	maxQueuedBatches = 4
)

// Options tunes a Follower.
type Options struct {
	// Reread makes Finish read every ledger's history a second time and compare
	// it with the first reading, which shows that no crash has changed it.
	Reread bool
	// UnreachableTimeout is how long Finish waits for a ledger that does not
	// answer. 0 selects DefaultUnreachableTimeout.
	UnreachableTimeout time.Duration
	// StreamClients, if not empty, carry the streams in turn, which spreads them
	// over gateways and connections. Queries use the follower's own client.
	StreamClients []*client.Client
	// Recording, if set, is that of traffic that has ended. The auditor gets its acknowledgements and times of receipt.
	Recording *Recording
	// Exchange is set if the auditor has a Partition. The follower then reads only its share of the streams.
	Exchange Exchange
	// Cursors is the Result.Cursors of the audit that the auditor continues, or zero.
	Cursors Cursors
	// OnStreamedOutcome, if set, receives each outcome as it arrives, before any check. It must not keep cycle.
	OnStreamedOutcome func(cycle *pb.Cycle)
}

// Cursors is the position of every stream. Both lists are indexed by the group's number - 1.
type Cursors struct {
	// ClusterID is empty if no stream has delivered anything.
	ClusterID       string
	Ledgers, Shards []uint64
}

// Follower reads every ledger's events and every shard's outcomes from their
// beginning or from audit.Config.SinceMS, and queries the outcomes that no shard delivers.
type Follower struct {
	api       *client.Client
	auditor   *audit.Auditor
	options   Options
	startedAt time.Time

	// failure ends with the first error that is not retryable as its cause.
	failure context.Context
	fail    context.CancelCauseFunc

	// started is closed once the fields below are set.
	started  chan struct{}
	network  *pb.Network
	events   *taskGroup
	outcomes *taskGroup

	// streamMutex guards the lists of streams, which grow with the cluster.
	streamMutex     sync.Mutex
	ledgers, shards []*streamPosition
	growth          *taskGroup
	// slowestPartTimeMS is the recorded time of the slowest stream in any part, while synchronizeParts runs.
	slowestPartTimeMS atomic.Int64
	// clusterID is that of a ledger's batches, or nil.
	clusterID atomic.Pointer[string]
}

// Follow starts to feed auditor. The api client needs an operator's token. The
// follower runs until Finish returns or ctx ends.
func Follow(ctx context.Context, api *client.Client, auditor *audit.Auditor, options Options) *Follower {
	if options.UnreachableTimeout == 0 {
		options.UnreachableTimeout = DefaultUnreachableTimeout
	}
	if len(options.StreamClients) == 0 {
		options.StreamClients = []*client.Client{api}
	}
	f := &Follower{api: api, auditor: auditor, options: options, startedAt: time.Now(), started: make(chan struct{})}
	f.slowestPartTimeMS.Store(math.MaxInt64)
	f.failure, f.fail = context.WithCancelCause(ctx)
	f.events, f.outcomes = newTaskGroup(f.failure, f.fail), newTaskGroup(f.failure, f.fail)
	f.growth = newTaskGroup(f.failure, f.fail)
	go func() {
		defer close(f.started)
		if err := f.startStreams(); err != nil {
			f.fail(err)
		}
	}()
	return f
}

func (f *Follower) startStreams() (err error) {
	f.network, err = f.api.GetNetwork(f.failure, &pb.GetNetworkRequest{})
	if err != nil {
		return fmt.Errorf("read the network: %w", err)
	}
	f.observeUpgrades()
	f.addStreams(len(f.network.Ledgers), int(f.network.ShardCount))
	f.growth.startTask(f.followGrowth)
	if !f.auditor.GetConfig().Detached && f.options.Recording == nil {
		f.outcomes.startTask(f.pollMissingOutcomes)
	}
	return nil
}

// observeUpgrades tells the auditor which entries precede an upgrade. For a ledger without a status, every check applies.
func (f *Follower) observeUpgrades() {
	f.auditor.ObserveLedgerCount(len(f.network.Ledgers))
	cluster, _ := fetchStatus(f.failure, f.api, func(group groupID) bool { return group.ledger != 0 })
	for _, ledger := range cluster.GetLedgers() {
		if status := ledger.Status; status.GetCursor() != 0 {
			f.auditor.ObserveFirstVersion8Cursor(status.Ledger, cmp.Or(status.FirstVersion8Cursor, math.MaxUint64))
		}
	}
}

// addStreams starts to follow the ledgers and shards, up to the given counts, that have no stream.
func (f *Follower) addStreams(ledgerCount, shardCount int) {
	f.streamMutex.Lock()
	defer f.streamMutex.Unlock()
	f.auditor.ObserveLedgerCount(ledgerCount)
	partition := f.auditor.GetConfig().Partition
	for number := len(f.ledgers) + 1; number <= ledgerCount; number++ {
		position := newStreamPosition()
		f.ledgers = append(f.ledgers, position)
		if !partition.HasLedger(uint32(number)) {
			position.markRemote()
			continue
		}
		f.events.startTask(func(ctx context.Context) error { return f.followLedger(ctx, uint32(number), position) })
	}
	for number := len(f.shards) + 1; number <= shardCount; number++ {
		position := newStreamPosition()
		f.shards = append(f.shards, position)
		if !hasShard(partition, number) {
			position.markRemote()
			continue
		}
		f.outcomes.startTask(func(ctx context.Context) error { return f.followShard(ctx, uint32(number), position) })
	}
}

// followGrowth adds the streams of new ledgers and shards.
func (f *Follower) followGrowth(ctx context.Context) error {
	for {
		if err := sleepFor(ctx, growthPollInterval); err != nil {
			return err
		}
		f.addStreamsOfNetwork(ctx)
	}
}

// addStreamsOfNetwork takes the smallest counts among the gateways that carry streams. They differ
// during a rolling restart, and a gateway refuses a stream that it does not know.
func (f *Follower) addStreamsOfNetwork(ctx context.Context) {
	ledgerCount, shardCount := audit.MaxLedgerCount, math.MaxInt
	for _, api := range append([]*client.Client{f.api}, f.options.StreamClients...) {
		network, err := api.GetNetwork(ctx, &pb.GetNetworkRequest{})
		if err != nil {
			return // The next call adds them.
		}
		ledgerCount, shardCount = min(ledgerCount, len(network.Ledgers)), min(shardCount, int(network.ShardCount))
	}
	f.addStreams(ledgerCount, shardCount)
}

func (f *Follower) followLedger(ctx context.Context, ledger uint32, position *streamPosition) error {
	startCursor, err := f.findStartCursor(ctx, f.newLedgerStream(ledger))
	if err != nil {
		return fmt.Errorf("find the start of ledger=%d: %w", ledger, err)
	}
	if int(ledger) > len(f.options.Cursors.Ledgers) {
		f.auditor.ObserveSkippedHistory(ledger, startCursor)
	}
	position.startCursor = startCursor
	// Only a batch shows that an earlier audit's cursor belongs to this history. It could otherwise pass as the stream's end.
	if f.options.Cursors.ClusterID == "" {
		position.cursor.Store(startCursor)
	}
	request := &pb.StreamLedgerEventsRequest{Ledger: ledger, AfterCursor: startCursor, ClusterId: f.options.Cursors.ClusterID}
	batches := make(chan encodedBatch, maxQueuedBatches)
	stages, ctx := errgroup.WithContext(ctx)
	stages.Go(func() error {
		defer close(batches)
		api := selectClient(f.options.StreamClients, ledger)
		return api.FollowEncodedLedger(ctx, request, func(header *pb.LedgerEventBatch, events [][]byte) error {
			select {
			case batches <- encodedBatch{header, events}:
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		})
	})
	stages.Go(func() error { return f.auditBatches(ctx, ledger, position, batches) })
	return fmt.Errorf("read the events of ledger=%d: %w", ledger, stages.Wait())
}

type encodedBatch struct {
	header *pb.LedgerEventBatch
	events [][]byte
}

func (f *Follower) auditBatches(
	ctx context.Context, ledger uint32, position *streamPosition, batches <-chan encodedBatch,
) error {
	for batch := range batches {
		if err := f.waitForSlowerStreams(ctx, position, batch.header.TimeMs); err != nil {
			return err
		}
		if recording := f.options.Recording; recording != nil {
			if err := recording.replayAcknowledgements(f.auditor, ledger, batch.header.Cursor); err != nil {
				return err
			}
		}
		f.auditor.ObserveEncodedBatch(batch.header, batch.events)
		f.clusterID.CompareAndSwap(nil, &batch.header.ClusterId)
		position.cursor.Store(batch.header.Cursor)
	}
	return nil
}

func selectClient(clients []*client.Client, group uint32) *client.Client {
	return clients[int(group-1)%len(clients)]
}

func (f *Follower) followShard(ctx context.Context, shard uint32, position *streamPosition) error {
	cursor, err := f.findStartCursor(ctx, f.newShardStream(shard))
	for err == nil {
		position.cursor.Store(cursor)
		err = f.readOutcomes(ctx, shard, position)
		if client.GetError(err).GetCode() != pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED || position.timeMS.Load() == 0 {
			break
		}
		// Every replica of the shard came back with an old disk, so its cursors
		// start again from an earlier one. Resume by time: the auditor compares
		// an outcome that is told again, and one that is skipped gets queried.
		err = sleepFor(ctx, statusRetryInterval)
		if err == nil {
			cursor, err = findCursorAtTime(ctx, f.followShardRecords(shard), position.timeMS.Load()-maxLeadMS)
		}
	}
	return fmt.Errorf("read the outcomes of shard=%d: %w", shard, err)
}

func (f *Follower) readOutcomes(ctx context.Context, shard uint32, position *streamPosition) error {
	request := &pb.StreamCyclesRequest{Shard: shard, AfterCursor: position.cursor.Load(), ClusterId: f.options.Cursors.ClusterID}
	api := selectClient(f.options.StreamClients, shard)
	return api.FollowEncodedCycles(ctx, request, func(batch *pb.StreamCyclesResponse, cycles [][]byte) error {
		nowMS, recordedAtMS := time.Now().UnixMilli(), int64(0)
		if err := f.waitForSlowerStreams(ctx, position, batch.TimeMs); err != nil {
			return err
		}
		if recording := f.options.Recording; recording != nil && len(cycles) > 0 {
			recordedAtMS = recording.takeReceipt(f.auditor, shard, batch.Cursor, cycles)
			if err := f.waitForLegs(ctx, position, batch.TimeMs); err != nil {
				return err
			}
		}
		err := f.auditor.ObserveEncodedOutcomes(cycles, func(cycle *pb.Cycle) int64 {
			if f.options.OnStreamedOutcome != nil {
				f.options.OnStreamedOutcome(cycle)
			}
			return cmp.Or(recordedAtMS, f.getReceiptTime(cycle, nowMS), f.findTimelyAnswer(ctx, cycle))
		})
		position.cursor.Store(batch.Cursor)
		return err
	})
}

// getReceiptTime returns nowMS only if this client could have been waiting for cycle, and 0 otherwise.
func (f *Follower) getReceiptTime(cycle *pb.Cycle, nowMS int64) int64 {
	firstTimeoutMS := cycle.GetFirstTimeoutMs()
	isAbsent := f.auditor.GetConfig().Detached || f.options.Recording != nil
	if isAbsent || firstTimeoutMS != 0 && firstTimeoutMS < f.startedAt.UnixMilli() {
		return 0
	}
	return nowMS
}

// taskGroup is a set of goroutines that stop together. One that ends earlier
// fails the follower.
type taskGroup struct {
	ctx    context.Context
	cancel context.CancelFunc
	fail   context.CancelCauseFunc
	tasks  sync.WaitGroup
}

func newTaskGroup(ctx context.Context, fail context.CancelCauseFunc) *taskGroup {
	ctx, cancel := context.WithCancel(ctx)
	return &taskGroup{ctx: ctx, cancel: cancel, fail: fail}
}

func (g *taskGroup) startTask(task func(context.Context) error) {
	g.tasks.Go(func() {
		if err := task(g.ctx); g.ctx.Err() == nil {
			g.fail(err)
		}
	})
}

func (g *taskGroup) stopTasks() {
	g.cancel()
	g.tasks.Wait()
}

// errFinished ends a follower, or one of its streams, that has done its work.
var errFinished = errors.New("the audit has finished")

// sleepFor is the audit's own, because the audit imports no implementation package.
func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}
