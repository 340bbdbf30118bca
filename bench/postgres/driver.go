//go:build linux

package main

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"time"

	"github.com/jackc/pgx/v5"
)

// cycle is one instalment of a chain in flight.
type cycle struct {
	chain            *chain
	secret, hashlock [sha256.Size]byte
	startTime        time.Time
	// awaitedCount is the number of legs whose present request has not committed.
	awaitedCount int
	// refusedLegs has a bit for each leg that could not be locked.
	refusedLegs uint8
}

// writer is the only connection that changes its share of a ledger's accounts,
// so no transaction waits for a row lock. It has one batch in flight, and the
// next one fills meanwhile.
type writer struct {
	connection      *pgx.Conn
	queued, running *batch
	err             error
}

// driver locks every leg of a cycle at once, and then claims or refunds them at
// once. It is the coordinator, but keeps no log and cannot survive a crash.
type driver struct {
	writers         []*writer
	connectionCount int
	finished        chan *writer
	// idleChains is a queue, so a chain has at most one cycle in flight.
	idleChains    []*chain
	inFlightCount int
	result        *measurement
}

// settleCycles keeps parsed.concurrency cycles in flight through the warm-up and
// the measured period, and then finishes them.
func settleCycles(ctx context.Context, database *server, data *dataset, parsed options) (*measurement, error) {
	writerCount := len(data.openingBalances) * parsed.connectionCount
	d := &driver{
		connectionCount: parsed.connectionCount, finished: make(chan *writer, writerCount),
		result: newMeasurement(database, parsed.warmup, parsed.workload.Duration),
	}
	defer d.closeWriters(ctx)
	for writerIndex := range writerCount {
		connection, err := database.connect(ctx, formatDatabaseName(writerIndex/parsed.connectionCount))
		if err != nil {
			return nil, err
		}
		d.writers = append(d.writers, &writer{connection: connection, queued: new(batch)})
	}
	for chainIndex := range data.chains {
		d.idleChains = append(d.idleChains, &data.chains[chainIndex])
	}
	for {
		now := time.Now()
		for isRunning := d.result.advance(now); isRunning && d.inFlightCount < parsed.concurrency; {
			d.startCycle(now)
		}
		if d.inFlightCount == 0 {
			return d.result, nil
		}
		d.sendBatches(ctx)
		if err := d.finishBatch(<-d.finished); err != nil {
			return nil, err
		}
	}
}

func (d *driver) closeWriters(ctx context.Context) {
	for _, closed := range d.writers {
		for closed.running != nil {
			(<-d.finished).running = nil
		}
		_ = closed.connection.Close(ctx) // The server is stopped next.
	}
}

// getQueue returns the next batch of the writer that owns account.
func (d *driver) getQueue(ledgerIndex int, account int32) *batch {
	return d.writers[ledgerIndex*d.connectionCount+int(account)%d.connectionCount].queued
}

func (d *driver) startCycle(now time.Time) {
	started := &cycle{chain: d.idleChains[0], startTime: now, awaitedCount: len(d.idleChains[0].legs)}
	d.idleChains = d.idleChains[1:]
	d.inFlightCount++
	rand.Read(started.secret[:])
	started.hashlock = sha256.Sum256(started.secret[:])
	for legIndex, locked := range started.chain.legs {
		queue := d.getQueue(locked.ledgerIndex, locked.payer)
		queue.locks = append(queue.locks, request{cycle: started, legIndex: legIndex})
	}
}

func (d *driver) sendBatches(ctx context.Context) {
	for _, sender := range d.writers {
		if sender.running != nil || sender.queued.isEmpty() {
			continue
		}
		sender.running, sender.queued = sender.queued, new(batch)
		go func() {
			sender.err = sender.running.execute(ctx, sender.connection)
			d.finished <- sender
		}()
	}
}

func (d *driver) finishBatch(sender *writer) error {
	committed, now := sender.running, time.Now()
	sender.running = nil
	if sender.err != nil {
		return sender.err
	}
	for _, position := range committed.refusedPositions {
		refused := committed.locks[position-1]
		refused.cycle.refusedLegs |= 1 << refused.legIndex
	}
	for _, lock := range committed.locks {
		lock.cycle.awaitedCount--
		if lock.cycle.awaitedCount == 0 {
			d.releaseLegs(lock.cycle, now)
		}
	}
	for _, release := range append(committed.claims, committed.refunds...) {
		release.cycle.awaitedCount--
		if release.cycle.awaitedCount == 0 {
			d.finishCycle(release.cycle, now)
		}
	}
	return nil
}

// releaseLegs claims every leg if all are locked, and otherwise refunds the locked ones.
func (d *driver) releaseLegs(decided *cycle, now time.Time) {
	for legIndex, released := range decided.chain.legs {
		switch added := (request{cycle: decided, legIndex: legIndex}); {
		case decided.refusedLegs == 0:
			queue := d.getQueue(released.ledgerIndex, released.payee)
			queue.claims = append(queue.claims, added)
		case decided.refusedLegs&(1<<legIndex) == 0:
			queue := d.getQueue(released.ledgerIndex, released.payer)
			queue.refunds = append(queue.refunds, added)
		default:
			continue
		}
		decided.awaitedCount++
	}
	if decided.awaitedCount == 0 {
		d.finishCycle(decided, now)
	}
}

func (d *driver) finishCycle(finished *cycle, now time.Time) {
	isSettled := finished.refusedLegs == 0
	if isSettled {
		finished.chain.settledCount++
	}
	d.result.recordCycle(isSettled, len(finished.chain.legs), now.Sub(finished.startTime))
	d.idleChains = append(d.idleChains, finished.chain)
	d.inFlightCount--
}
