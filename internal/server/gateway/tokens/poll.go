package tokens

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	pollInterval = 500 * time.Millisecond
	// revocationDelay is the time for which a gateway trusts a poll, and so for which a revocation awaits a silent gateway.
	revocationDelay = pollInterval + 2*groupclient.ProbeTimeout
	// maxSlowPolls lets a poll of one page start in every pollInterval.
	maxSlowPolls = int64(revocationDelay/pollInterval) + 1
	// maxBatchEntries keeps a batch below 2 MB.
	maxBatchEntries = 2000
)

// replicator exchanges the entries of a revocationSet with the ledgers.
type replicator struct {
	groups *groupclient.Cluster
	// initialLedgerCount is the number of ledgers that count towards a quorum. An added ledger only gets copies.
	initialLedgerCount int
	revocations        *revocationSet
	// positions is indexed by ledger number - 1.
	positions [wire.MaxLedgers]ledgerPosition
	// isLoaded is true once a poll has read a ledger.
	isLoaded atomic.Bool
	// lastPoll is the last finished poll, and lastAnswer the last one that a ledger has answered.
	lastPoll, lastAnswer pollTime
	// lastHalfAnswer is the last one that half of the initial ledgers have answered. One of them has each complete revocation.
	lastHalfAnswer pollTime
	// createdAt is the origin of the intervals of readLedgerShared on the monotonic clock.
	createdAt time.Time
	// sharedReads holds the running reads that several calls can await.
	sharedReads singleflight.Group
}

// ledgerPosition is how far the entries of one ledger have been read.
type ledgerPosition struct {
	// sequence is that of the last entry read, whose removal the member cache reflects.
	sequence atomic.Uint64
	// cursor is a cursor up to which every entry has been read.
	cursor atomic.Uint64
}

func newReplicator(groups *groupclient.Cluster, initialLedgerCount int, revocations *revocationSet) *replicator {
	for _, ledger := range groups.Ledgers {
		revocations.markAllMissing(ledger.Number)
	}
	return &replicator{groups: groups, initialLedgerCount: initialLedgerCount, revocations: revocations, createdAt: time.Now()}
}

// pollPeriodically reads every ledger in each pollInterval, until ctx ends.
func (r *replicator) pollPeriodically(ctx context.Context) {
	var slowPolls sync.WaitGroup
	defer slowPolls.Wait()
	// A ledger is polled only after markAllMissing.
	var polledLedgers atomic.Pointer[[]*groupclient.Ledger]
	polledLedgers.Store(&r.groups.Ledgers)
	slowPolls.Go(func() { r.runSlowPolls(ctx, &polledLedgers) })
	for {
		ledgers := r.groups.ListLedgers()
		for _, added := range ledgers[len(*polledLedgers.Load()):] {
			r.revocations.markAllMissing(added.Number)
		}
		polledLedgers.Store(&ledgers)
		startedAt := time.Now()
		r.pollLedgers(ctx, ledgers, groupclient.ProbeTimeout)
		r.lastPoll.advanceStart(startedAt)
		if !wait.SleepUntilMultiple(ctx, pollInterval) {
			return
		}
	}
}

// runSlowPolls polls with a timeout of revocationDelay while lastHalfAnswer is older than groupclient.ProbeTimeout. These
// polls overlap, because the last answer would otherwise become two round trips old. After a failure only one runs, so
// that they do not compete for a saturated link.
func (r *replicator) runSlowPolls(ctx context.Context, ledgers *atomic.Pointer[[]*groupclient.Ledger]) {
	var polls sync.WaitGroup
	defer polls.Wait()
	var runningCount atomic.Int64
	var wasAnswered atomic.Bool
	for wait.SleepUntilMultiple(ctx, pollInterval) {
		count := runningCount.Load()
		if r.lastHalfAnswer.isWithin(groupclient.ProbeTimeout) || count == maxSlowPolls || count > 0 && !wasAnswered.Load() {
			continue
		}
		runningCount.Add(1)
		polls.Go(func() {
			defer runningCount.Add(-1)
			wasAnswered.Store(r.pollLedgers(ctx, *ledgers.Load(), revocationDelay))
		})
	}
}

// pollLedgers reads ledgers, copies the missing entries to those that have answered, and reports whether any has.
// timeout applies to each page.
func (r *replicator) pollLedgers(ctx context.Context, ledgers []*groupclient.Ledger, timeout time.Duration) bool {
	startedAt := time.Now()
	var initialAnswerCount atomic.Int64
	errs := concurrent.MapItems(ledgers, func(ledger *groupclient.Ledger) *pb.Error {
		err := r.readLedger(ctx, ledger, timeout)
		if err == nil {
			r.lastAnswer.advanceStart(startedAt)
			if int(ledger.Number) <= r.initialLedgerCount && 2*int(initialAnswerCount.Add(1)) >= r.initialLedgerCount {
				r.lastHalfAnswer.advanceStart(startedAt)
			}
		}
		return err
	})
	if !slices.Contains(errs, nil) {
		return false
	}
	r.isLoaded.Store(true)
	r.revocations.purgeExpiredEntries()
	for index, ledger := range ledgers {
		if errs[index] == nil {
			r.copyMissingEntries(ledger)
		}
	}
	return true
}

// copyMissingEntries sends one batch without blocking. The next poll shows whether it has applied.
func (r *replicator) copyMissingEntries(ledger *groupclient.Ledger) {
	hasEpochs := ledger.Client.GetVersion() >= machine.VersionTokenEpochs
	isSupported := func(entry *pb.RevokedToken) bool { return hasEpochs || entry.Epoch == 0 }
	if entries := r.revocations.listMissing(ledger.Number, isSupported); len(entries) > 0 {
		commands := buildCommands(entries[:min(len(entries), maxBatchEntries)])
		ledger.SubmitCommands(commands, replica.PriorityNormal, func(*pb.LedgerResponse) {})
	}
}

func buildCommands(entries []*pb.RevokedToken) []*pb.LedgerCommand {
	commands := make([]*pb.LedgerCommand, len(entries))
	for index, entry := range entries {
		sent := proto.CloneOf(entry)
		sent.SentAtMs, sent.ExpiryDelayMs = time.Now().UnixMilli(), 0
		commands[index] = &pb.LedgerCommand{Kind: &pb.LedgerCommand_RevokeToken{RevokeToken: sent}}
	}
	return commands
}

// readLedger reads all entries that ledger has added. timeout applies to each page. ctx must have no caller.
func (r *replicator) readLedger(ctx context.Context, ledger *groupclient.Ledger, timeout time.Duration) *pb.Error {
	for position := &r.positions[ledger.Number-1]; ; {
		readSequence, result := position.sequence.Load(), &pb.LedgerQueryResult{}
		pageCtx, cancel := context.WithTimeout(ctx, timeout)
		err := ledger.RunLimitedQuery(pageCtx, pageCtx, groupclient.NewStatusQuery(readSequence), result)
		cancel()
		if err != nil {
			return err
		}
		lastSequence, page := result.Status.GetRevocationSequence(), result.Status.GetRevokedTokens()
		if lastSequence < readSequence {
			// The ledger has been restored to an earlier state.
			position.sequence.Store(0)
			r.revocations.markAllMissing(ledger.Number)
			continue
		}
		r.revocations.addEntries(ledger.Number, page...)
		if len(page) == 0 || page[len(page)-1].Sequence >= lastSequence {
			position.sequence.Store(lastSequence)
			position.cursor.Store(result.Cursor)
			return nil
		}
		position.sequence.Store(page[len(page)-1].Sequence)
	}
}

// readLedgerShared is readLedger for a caller. It joins a running read that began in the same pollInterval, which is
// thus more recent than a poll must be.
func (r *replicator) readLedgerShared(ctx context.Context, ledger *groupclient.Ledger, timeout time.Duration) *pb.Error {
	key := fmt.Sprintf("%d/%d/%d", ledger.Number, time.Since(r.createdAt)/pollInterval, timeout)
	return r.shareRead(ctx, key, func() *pb.Error { return r.readLedger(context.Background(), ledger, timeout) })
}

// shareRead starts read unless one with key is running, and waits for it until ctx ends.
func (r *replicator) shareRead(ctx context.Context, key string, read func() *pb.Error) *pb.Error {
	select {
	case result := <-r.sharedReads.DoChan(key, func() (any, error) { return read(), nil }):
		return result.Val.(*pb.Error)
	case <-ctx.Done():
		return errRevocationsUnknown
	}
}

// pollTime holds the start of a poll. Its end may be much later, after a pause of the process.
type pollTime struct {
	startedAt atomic.Pointer[time.Time]
	// mutex orders the changes of startedAt. advanced, unless nil, is closed at the next one.
	mutex    sync.Mutex
	advanced chan struct{}
}

// advanceStart keeps a later start, because polls overlap.
func (p *pollTime) advanceStart(startedAt time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if previous := p.startedAt.Load(); previous == nil || !previous.After(startedAt) {
		p.startedAt.Store(&startedAt)
	}
	if p.advanced != nil {
		close(p.advanced)
		p.advanced = nil
	}
}

func (p *pollTime) isRecent() bool { return p.isWithin(revocationDelay) }

func (p *pollTime) isWithin(maxAge time.Duration) bool {
	startedAt := p.startedAt.Load()
	return startedAt != nil && time.Since(*startedAt) <= maxAge
}

// waitUntilRecent returns false at deadline, or when ctx ends. It does not poll, because thousands of polling calls
// would take the CPU time that the poll of the ledgers needs.
func (p *pollTime) waitUntilRecent(ctx context.Context, deadline time.Time) bool {
	for !p.isRecent() {
		p.mutex.Lock()
		if p.advanced == nil {
			p.advanced = make(chan struct{})
		}
		advanced := p.advanced
		p.mutex.Unlock()
		if p.isRecent() {
			break
		}
		select {
		case <-advanced:
		case <-time.After(time.Until(deadline)):
			return p.isRecent()
		case <-ctx.Done():
			return false
		}
	}
	return true
}
