package live

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/audit"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const statusRetryInterval = 200 * time.Millisecond

// Result is the end of an audit.
type Result struct {
	Report *audit.Report
	// Accounts holds the accounts, the issuer's included, of the ledgers that this part audits, as of their last events.
	Accounts []*pb.Account
	// Cursors is where the auditor's streams have stopped, and EndMS the time of the report.
	Cursors Cursors
	EndMS   int64
}

// Finish reads everything that has happened so far, stops the follower and
// finishes the auditor. A broken promise is a result; an error means that the
// history could not be read.
func (f *Follower) Finish(ctx context.Context) (*Result, error) {
	defer context.AfterFunc(ctx, func() { f.fail(context.Cause(ctx)) })()
	<-f.started
	f.growth.stopTasks()
	defer func() {
		f.fail(errFinished)
		f.outcomes.stopTasks()
		f.events.stopTasks()
	}()
	result, err := f.readToEnd(f.failure)
	if f.failure.Err() != nil {
		return nil, context.Cause(f.failure)
	}
	return result, err
}

// readToEnd keeps the order that Auditor.ObserveFinalState explains, across every part of the audit.
func (f *Follower) readToEnd(ctx context.Context) (*Result, error) {
	if err := f.synchronizeParts(ctx); err != nil {
		return nil, err
	}
	readable, err := f.readLastOutcomes(ctx)
	if err != nil {
		return nil, err
	}
	endMS := time.Now().UnixMilli()
	finalStatus, err := f.readStatus(ctx, readable)
	if err != nil {
		return nil, err
	}
	f.observeAcceptedLosses(finalStatus)
	partition := f.auditor.GetConfig().Partition
	for index, ledger := range finalStatus.Ledgers {
		if !partition.HasLedger(uint32(index + 1)) {
			ledger.Status = nil
		}
	}
	accounts, err := f.readAccounts(ctx, finalStatus)
	if err != nil {
		return nil, err
	}
	trades, err := f.readOpenTrades(ctx, finalStatus)
	if err != nil {
		return nil, err
	}
	readable, err = f.readLastEvents(ctx, readable)
	if err != nil {
		return nil, err
	}
	var rereads errgroup.Group
	for index, ledger := range finalStatus.Ledgers {
		if ledger.Status == nil || !readable[index] {
			continue
		}
		f.auditor.ObserveFinalState(ledger.Status, accounts[index])
		f.auditor.ObserveLedgerLosses(uint32(index+1), ledger.Replicas)
		f.auditor.ObserveOpenTrades(uint32(index+1), trades[index].pending, trades[index].legs)
		accounts[index] = f.auditor.AdvanceAccounts(uint32(index+1), accounts[index])
		if f.options.Reread {
			rereads.Go(func() error { return f.rereadLedger(ctx, uint32(index+1)) })
		}
	}
	if err := rereads.Wait(); err != nil {
		return nil, err
	}
	report, err := f.buildReport(ctx, endMS)
	return &Result{Report: report, Accounts: slices.Concat(accounts...), Cursors: f.getCursors(), EndMS: endMS}, err
}

func (f *Follower) getCursors() Cursors {
	cursors := Cursors{ClusterID: f.options.Cursors.ClusterID}
	if id := f.clusterID.Load(); id != nil {
		cursors.ClusterID = *id
	}
	for _, position := range f.ledgers {
		cursors.Ledgers = append(cursors.Ledgers, position.cursor.Load())
	}
	for _, position := range f.shards {
		cursors.Shards = append(cursors.Shards, position.cursor.Load())
	}
	return cursors
}

// observeAcceptedLosses concerns only a detached audit. Any other knows the writes that were confirmed in its period.
func (f *Follower) observeAcceptedLosses(status *pb.ClusterStatus) {
	if !f.auditor.GetConfig().Detached {
		return
	}
	for index, ledger := range status.Ledgers {
		f.auditor.ObserveAcceptedLosses(fmt.Sprint("ledger-", index+1), ledger.Replicas)
	}
	for _, shard := range status.Shards {
		f.auditor.ObserveAcceptedLosses(fmt.Sprint("coordinator-", shard.Shard), shard.Replicas)
	}
}

// readLastOutcomes stops the shards' streams, and reports which ledgers can be read.
func (f *Follower) readLastOutcomes(ctx context.Context) (readable []bool, err error) {
	f.addStreamsOfNetwork(ctx)
	// A ledger that does not answer within the timeout is left out from here on.
	status, err := f.readStatus(ctx, slices.Repeat([]bool{true}, len(f.ledgers)))
	if err != nil {
		return nil, err
	}
	f.waitForShards(ctx, status)
	readable = f.waitForLedgers(ctx, status)
	if err := f.options.Exchange.WaitForParts(ctx); err != nil {
		return nil, err
	}
	f.resolveOutcomes(ctx)
	f.outcomes.stopTasks()
	return readable, f.options.Exchange.WaitForParts(ctx)
}

// waitForShards reads each shard's stream up to status. A detached audit has no other source of outcomes,
// so it waits for a shard that does not answer, and fails without it.
func (f *Follower) waitForShards(ctx context.Context, status *pb.ClusterStatus) {
	isDetached, deadline := f.auditor.GetConfig().Detached, time.Now().Add(f.options.UnreachableTimeout)
	for index, position := range f.shards {
		getShardStatus := func() *pb.CoordinatorStatus {
			if index < len(status.GetShards()) {
				return status.Shards[index].Status
			}
			return nil
		}
		for isDetached && getShardStatus() == nil && time.Now().Before(deadline) &&
			sleepFor(ctx, statusRetryInterval) == nil {
			if next, err := fetchStatus(ctx, f.api, func(group groupID) bool { return int(group.shard) == index+1 }); err == nil {
				status = next
			}
		}
		isRead := position.waitForCursor(ctx, getShardStatus().GetEventCursor(), f.options.UnreachableTimeout)
		if isDetached && (!isRead || getShardStatus() == nil) {
			f.auditor.ObserveUnreadShard(index + 1)
		}
	}
}

// readLastEvents stops the ledgers' streams, and reports which of them have reached their end.
func (f *Follower) readLastEvents(ctx context.Context, expected []bool) (readable []bool, err error) {
	if err := f.options.Exchange.WaitForParts(ctx); err != nil {
		return nil, err
	}
	status, err := f.readStatus(ctx, expected)
	if err != nil {
		return nil, err
	}
	readable = f.waitForLedgers(ctx, status)
	f.events.stopTasks()
	if recording := f.options.Recording; recording != nil {
		err = recording.replayRemainder(f.auditor)
	}
	return readable, err
}

// readStatus repeats the reading until every expected ledger answers or the
// unreachable timeout passes.
func (f *Follower) readStatus(ctx context.Context, expected []bool) (*pb.ClusterStatus, error) {
	deadline := time.Now().Add(f.options.UnreachableTimeout)
	isNeeded := func(group groupID) bool {
		if group.shard != 0 {
			return f.auditor.GetConfig().Detached
		}
		return int(group.ledger) <= len(expected) && expected[group.ledger-1]
	}
	for {
		status, err := fetchStatus(ctx, f.api, isNeeded)
		if err != nil && (!client.GetError(err).Retryable || time.Now().After(deadline)) {
			return nil, fmt.Errorf("read the cluster's status: %w", err)
		}
		if err == nil {
			// The audit ends with the ledgers and shards that it follows.
			status.Ledgers = status.Ledgers[:min(len(status.Ledgers), len(f.ledgers))]
			status.Shards = status.Shards[:min(len(status.Shards), len(f.shards))]
		}
		// A gateway that has yet to restart omits an added ledger.
		isComplete := err == nil && !slices.Contains(expected[len(status.Ledgers):], true)
		for index, ledger := range status.GetLedgers() {
			isComplete = isComplete && (ledger.Status != nil || !expected[index])
		}
		if isComplete || err == nil && time.Now().After(deadline) {
			return status, nil
		}
		if err := sleepFor(ctx, statusRetryInterval); err != nil {
			return nil, err
		}
	}
}

// waitForLedgers reports, for each ledger, whether its stream reached status.
func (f *Follower) waitForLedgers(ctx context.Context, status *pb.ClusterStatus) []bool {
	reached := make([]bool, len(f.ledgers))
	for index, ledger := range status.Ledgers {
		reached[index] = ledger.Status != nil &&
			f.ledgers[index].waitForCursor(ctx, ledger.Status.EventCursor, f.options.UnreachableTimeout)
	}
	return reached
}

func (f *Follower) readAccounts(ctx context.Context, status *pb.ClusterStatus) ([][]*pb.Account, error) {
	accounts := make([][]*pb.Account, len(status.Ledgers))
	var readings errgroup.Group
	for index, ledger := range status.Ledgers {
		if ledger.Status == nil {
			continue
		}
		readings.Go(func() error {
			request := &pb.ListAccountsRequest{Ledger: uint32(index + 1), Limit: client.MaxBatchItems}
			for account, err := range f.api.IterateAccounts(ctx, request) {
				if err != nil {
					return fmt.Errorf("read the accounts of ledger=%d: %w", request.Ledger, err)
				}
				accounts[index] = append(accounts[index], account)
			}
			return nil
		})
	}
	return accounts, readings.Wait()
}

func (f *Follower) rereadLedger(ctx context.Context, ledger uint32) error {
	firstCursor, lastCursor := f.auditor.GetRereadRange(ledger)
	if lastCursor == 0 {
		return nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(f.options.UnreachableTimeout, func() {
		cancel(fmt.Errorf("no batch for %s", f.options.UnreachableTimeout))
	})
	defer silence.Stop()
	request := &pb.StreamLedgerEventsRequest{Ledger: ledger, AfterCursor: min(f.ledgers[ledger-1].startCursor, firstCursor-1)}
	api := selectClient(f.options.StreamClients, ledger)
	err := api.FollowEncodedLedger(ctx, request, func(batch *pb.LedgerEventBatch, events [][]byte) error {
		silence.Reset(f.options.UnreachableTimeout)
		f.auditor.ObserveRereadBatch(batch, events)
		if batch.Cursor >= lastCursor {
			return errFinished
		}
		return nil
	})
	if errors.Is(err, errFinished) {
		return nil
	} else if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return fmt.Errorf("reread the events of ledger=%d: %w", ledger, err)
}
