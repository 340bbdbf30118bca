package streams

import (
	"context"
	"sync"

	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/journal"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxListenerBytes is the backlog at which a listener is dropped. Its stream
// then catches up from the ledger's history, so nothing is lost (S10).
const maxListenerBytes = 512 << 10

// maxHeldPages bounds the pages of events that have been read and not yet sent.
const maxHeldPages = 8

// eventFeed shares one subscription to a ledger among all participant streams,
// and holds it only while there is one.
type eventFeed struct {
	ledger *groupclient.Ledger
	// heldPages has maxHeldPages slots for each caller and participant.
	heldPages *concurrent.KeyedSemaphore

	mutex sync.Mutex
	// current is nil while there is no listener.
	current *feedSubscription
}

// eventFeeds holds the eventFeed of each ledger.
type eventFeeds struct{ byLedger sync.Map }

func (f *eventFeeds) getFeed(ledger *groupclient.Ledger) *eventFeed {
	feed, _ := f.byLedger.LoadOrStore(ledger.Number, newEventFeed(ledger))
	return feed.(*eventFeed)
}

// feedSubscription is guarded by its feed's mutex.
type feedSubscription struct {
	cancel    context.CancelFunc
	listeners map[string]map[*feedListener]struct{}
	// started is closed when the subscription has its position, or has ended.
	started chan struct{}
	// Every batch up to cursor has been handed to the listeners.
	cursor uint64
	timeMS int64
}

// feedListener receives one participant's events.
type feedListener struct {
	feed         *eventFeed
	subscription *feedSubscription
	participant  string
	changed      chan struct{}

	// The feed's mutex guards the other fields. The participant's listeners share each batch.
	batches   []*pb.LedgerEventBatch
	byteCount int
	isDropped bool
}

func newEventFeed(ledger *groupclient.Ledger) *eventFeed {
	return &eventFeed{ledger: ledger, heldPages: concurrent.NewKeyedSemaphore(maxHeldPages)}
}

// addListener returns a listener, which the caller closes. Once its
// subscription has started, it gets every event that commits from then on.
func (f *eventFeed) addListener(participant string) *feedListener {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.current == nil {
		ctx, cancel := context.WithCancel(context.Background())
		f.current = &feedSubscription{
			cancel: cancel, listeners: map[string]map[*feedListener]struct{}{}, started: make(chan struct{}),
		}
		go f.runSubscription(ctx, f.current)
	}
	listener := &feedListener{
		feed: f, subscription: f.current, participant: participant, changed: make(chan struct{}, 1),
	}
	if f.current.listeners[participant] == nil {
		f.current.listeners[participant] = map[*feedListener]struct{}{}
	}
	f.current.listeners[participant][listener] = struct{}{}
	return listener
}

func (f *eventFeed) runSubscription(ctx context.Context, subscription *feedSubscription) {
	markStarted := sync.OnceFunc(func() { close(subscription.started) })
	defer markStarted()
	var renderer journal.Renderer
	handleRecord := func(cursor uint64, timeMS int64, record []byte) error {
		err := f.ledger.Names.PrepareRenderer(ctx, &renderer, record)
		if err == nil {
			err = f.distributeEvents(subscription, &renderer, cursor, timeMS, record)
		}
		if err == nil {
			markStarted()
		}
		return err
	}
	// Whatever ends the subscription, its listeners recover from the ledger's history.
	_ = f.ledger.Client.Subscribe(ctx, machine.StreamEvents, replica.CursorTip, handleRecord)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, listeners := range subscription.listeners {
		for listener := range listeners {
			listener.dropLocked()
		}
	}
}

// distributeEvents renders only the events that have a listener.
func (f *eventFeed) distributeEvents(
	subscription *feedSubscription, renderer *journal.Renderer, cursor uint64, timeMS int64, record []byte,
) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	batches := map[string]*pb.LedgerEventBatch{}
	var reader journal.Reader
	for reader.Reset(record); reader.ReadRecord(); {
		payer, payee := renderer.Names.GetName(reader.Payer), renderer.Names.GetName(reader.Payee)
		if subscription.listeners[payer] == nil && subscription.listeners[payee] == nil {
			continue
		}
		event, err := renderer.BuildEvent(&reader)
		if err != nil {
			return err
		}
		for _, participant := range [...]string{payer, payee} {
			if event == nil || subscription.listeners[participant] == nil {
				continue
			}
			batch := batches[participant]
			if batch == nil {
				batch = &pb.LedgerEventBatch{Cursor: cursor}
				batches[participant] = batch
			}
			batch.Events, batch.TimeMs = append(batch.Events, event), event.TimeMs
		}
	}
	if err := reader.GetError(); err != nil {
		return err
	}
	subscription.cursor, subscription.timeMS = cursor, timeMS
	for participant, batch := range batches {
		size := batch.SizeVT()
		for listener := range subscription.listeners[participant] {
			listener.addBatchLocked(batch, size)
		}
	}
	return nil
}

func (l *feedListener) addBatchLocked(batch *pb.LedgerEventBatch, size int) {
	l.byteCount += size
	if l.byteCount > maxListenerBytes {
		l.dropLocked()
		return
	}
	l.batches = append(l.batches, batch)
	wait.NotifyWaiter(l.changed)
}

// takeBatches returns the waiting batches, and a batch without events that
// marks the position after them. ok is false if the listener was dropped.
func (l *feedListener) takeBatches() (batches []*pb.LedgerEventBatch, progress *pb.LedgerEventBatch, ok bool) {
	l.feed.mutex.Lock()
	defer l.feed.mutex.Unlock()
	batches, l.batches, l.byteCount = l.batches, nil, 0
	return batches, &pb.LedgerEventBatch{Cursor: l.subscription.cursor, TimeMs: l.subscription.timeMS}, !l.isDropped
}

func (l *feedListener) close() {
	l.feed.mutex.Lock()
	defer l.feed.mutex.Unlock()
	l.dropLocked()
}

func (l *feedListener) dropLocked() {
	if l.isDropped {
		return
	}
	l.isDropped, l.batches = true, nil
	wait.NotifyWaiter(l.changed)
	listeners := l.subscription.listeners
	delete(listeners[l.participant], l)
	if len(listeners[l.participant]) == 0 {
		delete(listeners, l.participant)
	}
	if len(listeners) == 0 {
		l.subscription.cancel()
		l.feed.current = nil
	}
}
