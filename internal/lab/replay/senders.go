package replay

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/operator/dayfile"
)

const (
	// A batch is passed on at maxSenderBatchLength rows, or when the schedule waits.
	maxSenderBatchLength = 256
	// maxQueuedSenderBatches blocks the schedule behind a ledger whose pipeline is full.
	maxQueuedSenderBatches = 256
)

// senderGroup has one goroutine for each ledger, which encodes and sends that ledger's due rows in order. A single
// goroutine sends only about 350,000 rows a second. See journal/decisions/overload.md.
type senderGroup struct {
	// ctx ends when a sender fails.
	ctx     context.Context
	group   *errgroup.Group
	senders []ledgerSender
}

type ledgerSender struct {
	// batch belongs to the caller of addEvent.
	batch             []dayfile.Event
	queued, reusables chan []dayfile.Event
}

// startSenders starts senders that stop when scheduleContext ends. Their resent changes run until ctx ends.
func (r *run) startSenders(ctx, scheduleContext context.Context) *senderGroup {
	g := &senderGroup{senders: make([]ledgerSender, r.settings.LedgerCount)}
	g.group, g.ctx = errgroup.WithContext(scheduleContext)
	for index := range g.senders {
		sender := &g.senders[index]
		sender.queued = make(chan []dayfile.Event, maxQueuedSenderBatches)
		sender.reusables = make(chan []dayfile.Event, maxQueuedSenderBatches+2)
		g.group.Go(func() error {
			var prefetcher compact.Prefetcher
			for batch := range sender.queued {
				if err := context.Cause(g.ctx); err != nil {
					return err
				}
				r.recorder.recordLateness(batch[0].AtMS)
				for index := range batch {
					prefetcher.PrefetchString(batch[index].Participant)
					prefetcher.PrefetchString(batch[index].Counterparty)
				}
				prefetcher.Flush()
				for index := range batch {
					if err := r.writer.sendEvent(ctx, &batch[index]); err != nil {
						return err
					}
				}
				sender.reusables <- batch[:0]
			}
			return nil
		})
	}
	return g
}

// addEvent takes a row that is due.
func (g *senderGroup) addEvent(event dayfile.Event) {
	sender := &g.senders[event.Ledger-1]
	if sender.batch = append(sender.batch, event); len(sender.batch) == maxSenderBatchLength {
		g.flushBatch(sender)
	}
}

// flushBatches passes on every row that has been added.
func (g *senderGroup) flushBatches() {
	for index := range g.senders {
		if sender := &g.senders[index]; len(sender.batch) > 0 {
			g.flushBatch(sender)
		}
	}
}

func (g *senderGroup) flushBatch(sender *ledgerSender) {
	select {
	case sender.queued <- sender.batch:
	case <-g.ctx.Done():
	}
	select {
	case sender.batch = <-sender.reusables:
	default:
		sender.batch = nil
	}
}

// finishSending returns once every added row is in its pipeline, or a sender has failed.
func (g *senderGroup) finishSending() error {
	g.flushBatches()
	for _, sender := range g.senders {
		close(sender.queued)
	}
	return g.group.Wait()
}
