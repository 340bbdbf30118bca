package streams

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/journal"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxHeldPages bounds the pages of events that have been read and not yet sent.
	maxHeldPages = 8
	// maxCursorStep is less than the cursors that a restore or an accepted loss skips. Only the ledger can tell which
	// cursors it has undone, so a subscription ends at a larger step.
	maxCursorStep = 1 << 15
)

var (
	errCursorsSkipped = errors.New("the ledger has skipped cursors")
	errNamesChanged   = errors.New("the ledger has given an account's number to another name")
)

// eventFeed shares one subscription to a ledger among all participants' streams, and holds it only while there is one.
// See journal/decisions/connected-members.md.
type eventFeed struct {
	ledger *groupclient.Ledger
	tips   tipReader
	shared *eventFeeds
	// heldPages has maxHeldPages slots for each caller and participant.
	heldPages *concurrent.KeyedSemaphore
	// historyReads has an element for each read of a page of history that is running.
	historyReads chan struct{}

	mutex         sync.Mutex
	followerCount int
	// current is nil until a follower asks for it.
	current *feedSubscription
}

// eventFeeds holds the eventFeed of each ledger, and what they share.
type eventFeeds struct {
	byLedger sync.Map
	metrics  feedMetrics
	pacer    flushPacer
}

func (f *eventFeeds) getFeed(ledger *groupclient.Ledger) *eventFeed {
	feed, found := f.byLedger.Load(ledger.Number)
	if !found {
		feed, _ = f.byLedger.LoadOrStore(ledger.Number, newEventFeed(ledger, f))
	}
	return feed.(*eventFeed)
}

func newEventFeed(ledger *groupclient.Ledger, shared *eventFeeds) *eventFeed {
	return &eventFeed{
		ledger: ledger, tips: tipReader{ledger: ledger}, heldPages: concurrent.NewKeyedSemaphore(maxHeldPages),
		historyReads: make(chan struct{}, maxHistoryReads), shared: shared,
	}
}

// addFollowers changes the number of followers by count, and returns it.
func (f *eventFeed) addFollowers(count int) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.followerCount += count
	if f.followerCount == 0 && f.current != nil {
		f.current.cancel()
		f.current = nil
	}
	return f.followerCount
}

// getSubscription returns a subscription that has its position, or has ended. The caller must count as a follower.
func (f *eventFeed) getSubscription(ctx context.Context) (*feedSubscription, error) {
	f.mutex.Lock()
	if f.current == nil || f.current.ctx.Err() != nil {
		f.current = newSubscription(f.ledger, &f.shared.pacer)
		go f.current.receiveRecords()
	}
	subscription := f.current
	f.mutex.Unlock()
	subscription.waitForCursor(ctx, 0)
	return subscription, ctx.Err()
}

// feedSubscription passes each record of a ledger to the listeners of its parties, and keeps the latest in a window.
type feedSubscription struct {
	pacer  *flushPacer
	ledger *groupclient.Ledger
	// ctx is done once the subscription has ended.
	ctx    context.Context
	cancel context.CancelFunc
	// progress has no events. It is stored after the listeners have got every batch up to its cursor, and is nil until
	// the ledger's first answer, which has initialCursor.
	progress      atomic.Pointer[eventBatch]
	initialCursor uint64
	backfill      windowBackfill

	mutex    sync.Mutex
	accounts accountTable
	// lastHeader is that of the last record.
	lastHeader journal.Header
	window     recordWindow
	renderer   eventRenderer
	// listeners is indexed by name. listenersByAccount has those whose account is indexed in accounts.
	listeners          map[string]*participantListeners
	listenersByAccount map[uint32]*participantListeners
	// concerned has the listeners of the record that is being distributed.
	concerned []*participantListeners
	// advanced, unless nil, is closed at the next change of progress.
	advanced chan struct{}
}

// participantListeners holds the followers of one participant.
type participantListeners struct {
	followers []*ledgerFollower
	// batch is nil unless the participant is a party of the record that is being distributed.
	batch *eventBatch
}

func newSubscription(ledger *groupclient.Ledger, pacer *flushPacer) *feedSubscription {
	s := &feedSubscription{
		ledger: ledger, pacer: pacer,
		listeners: map[string]*participantListeners{}, listenersByAccount: map[uint32]*participantListeners{},
	}
	s.window.accounts, s.accounts.onIndexed = &s.accounts, s.linkListenersLocked
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.backfill.slot = make(chan struct{}, 1)
	return s
}

func (s *feedSubscription) receiveRecords() {
	// Whatever ends the subscription, its listeners recover from the ledger's history.
	_ = s.ledger.Client.Subscribe(s.ctx, machine.StreamEvents, replica.CursorTip, s.addRecord)
	s.cancel()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, listeners := range s.listeners {
		for _, listener := range listeners.followers {
			listener.dropQueue()
		}
	}
}

// addRecord is a replica.RecordHandler. The first record is a heartbeat.
func (s *feedSubscription) addRecord(cursor uint64, timeMS int64, data []byte) error {
	previous := s.progress.Load()
	if previous != nil && cursor-previous.cursor > maxCursorStep {
		return errCursorsSkipped
	}
	var renderer eventRenderer
	if err := s.ledger.Names.PrepareRenderer(s.ctx, &renderer.Renderer, data); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous == nil {
		s.initialCursor, s.window.startCursor = cursor, cursor
	}
	if len(data) > 0 {
		if !renderer.Names.Covers(&s.lastHeader) {
			return errNamesChanged
		}
		var reader journal.Reader
		reader.Reset(data)
		s.renderer.Ledger, s.renderer.Names, s.accounts.names, s.lastHeader = renderer.Ledger, renderer.Names, renderer.Names, reader.Header
		if err := s.distributeEventsLocked(cursor, data); err != nil {
			return err
		}
		s.window.addRecord(journalRecord{cursor: cursor, data: data})
		s.window.evictRecords(getWindowLimit(len(s.listeners)))
	}
	s.storeProgressLocked(&eventBatch{cursor: cursor, timeMS: timeMS})
	return nil
}

func (s *feedSubscription) storeProgressLocked(progress *eventBatch) {
	s.progress.Store(progress)
	if s.advanced != nil {
		close(s.advanced)
		s.advanced = nil
	}
}

func (s *feedSubscription) distributeEventsLocked(cursor uint64, record []byte) error {
	s.concerned = s.concerned[:0]
	err := s.renderer.renderRecord(record, func(account uint32) *eventBatch {
		if entry := s.accounts.getEntry(account); entry == nil || !entry.hasListeners {
			return nil
		}
		listeners := s.listenersByAccount[account]
		if listeners.batch == nil {
			listeners.batch, s.concerned = &eventBatch{cursor: cursor}, append(s.concerned, listeners)
		}
		return listeners.batch
	})
	if err != nil {
		// The subscription ends, so its batches are not used again.
		return err
	}
	now := time.Now()
	deadline := now.Add(s.pacer.addBatches(len(s.concerned)))
	for _, listeners := range s.concerned {
		for _, listener := range listeners.followers {
			listener.enqueueBatch(listeners.batch, now, deadline)
		}
		listeners.batch = nil
	}
	return nil
}

// waitForCursor returns when the subscription has reached cursor or has ended, or when ctx ends.
func (s *feedSubscription) waitForCursor(ctx context.Context, cursor uint64) {
	hasReachedCursor := func() bool {
		progress := s.progress.Load()
		return progress != nil && progress.cursor >= cursor
	}
	for !hasReachedCursor() {
		s.mutex.Lock()
		if s.advanced == nil {
			s.advanced = make(chan struct{})
		}
		advanced := s.advanced
		s.mutex.Unlock()
		if hasReachedCursor() {
			return
		}
		select {
		case <-advanced:
		case <-s.ctx.Done():
			return
		case <-ctx.Done():
			return
		}
	}
}

// waitForTip is waitForCursor for a cursor that the ledger has applied. A subscription that stands still for tipTimeout
// leaves the caller to read the history. One that is merely behind does not, because those reads would delay it further.
func (s *feedSubscription) waitForTip(ctx context.Context, cursor uint64) {
	const tipTimeout = 2 * time.Second
	for previous := uint64(0); ; {
		progress := s.progress.Load()
		if progress == nil || progress.cursor == previous || progress.cursor >= cursor {
			return
		}
		previous = progress.cursor
		stepCtx, cancel := context.WithTimeout(ctx, tipTimeout)
		s.waitForCursor(stepCtx, cursor)
		cancel()
	}
}

// addListener gives listener every batch after progress, and returns the records from its cursor up to that. progress is
// nil, and nothing is added, if the window lacks any of them or has not reached tipCursor.
//
// isAtTip states that the cursor is that of a linearizable read which began after the subscription had its position.
// That cursor may be ahead of the subscription, or behind initialCursor by entries that the state machine does not see.
func (s *feedSubscription) addListener(
	listener *ledgerFollower, tipCursor uint64, isAtTip bool,
) (records []accountRecord, progress *eventBatch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cursor, progress := listener.cursor, s.progress.Load()
	if isAtTip {
		cursor = max(cursor, s.initialCursor)
	}
	// A partial cursor exceeds every other one.
	if s.ctx.Err() != nil || cursor < s.window.startCursor || !isAtTip && progress.cursor < max(cursor, tipCursor) {
		return nil, nil
	}
	participant := listener.stream.participant
	listener.resetQueue()
	if s.listeners[participant] == nil {
		s.listeners[participant] = &participantListeners{}
	}
	s.listeners[participant].followers = append(s.listeners[participant].followers, listener)
	account := s.accounts.findAccount(participant)
	s.linkListenersLocked(account, participant)
	return s.window.findRecords(account, cursor), progress
}

// linkListenersLocked makes the present listeners of participant those of account, which may be journal.NoAccount.
func (s *feedSubscription) linkListenersLocked(account uint32, participant string) {
	entry, listeners := s.accounts.getEntry(account), s.listeners[participant]
	if entry == nil {
		return
	}
	if entry.hasListeners = listeners != nil; entry.hasListeners {
		s.listenersByAccount[account] = listeners
	} else {
		delete(s.listenersByAccount, account)
	}
}

func (s *feedSubscription) removeListener(listener *ledgerFollower) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	participant := listener.stream.participant
	listeners := s.listeners[participant]
	listeners.followers = slices.DeleteFunc(listeners.followers, func(other *ledgerFollower) bool { return other == listener })
	if len(listeners.followers) == 0 {
		delete(s.listeners, participant)
		s.linkListenersLocked(s.accounts.findAccount(participant), participant)
	}
}

// hasCursor reports whether the window has every record that the subscription has received after cursor.
func (s *feedSubscription) hasCursor(cursor uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return cursor >= s.window.startCursor && !pb.IsPartialCursor(cursor)
}
