package driver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/blackbox/record"
)

const (
	pollInterval = 200 * time.Millisecond
	// finalPageSize is small, so that the final lists and statements span pages.
	finalPageSize = 200
)

var errEndOfHistory = errors.New("end of history")

// WaitUntilQuiescent waits for every reply, pauses the ledgers so that the finder starts no further cycle, and waits
// until nothing is open and the recorded streams are complete.
func (d *Driver) WaitUntilQuiescent(ctx context.Context) error {
	answered := make(chan struct{})
	go func() {
		d.pendingCalls.Wait()
		close(answered)
	}()
	select {
	case <-answered:
	case <-ctx.Done():
	}
	d.actors.stopAndWait() // Records each call that is still outstanding.
	<-answered
	if err := d.SetLedgersPaused(ctx, true); err != nil {
		return err
	}
	var status *pb.ClusterStatus
	// Two idle samples in sequence exclude a cycle that moved between a shard and a ledger during one sample.
	for idleCount := 0; idleCount < 2; {
		if !sleepUnlessDone(ctx, pollInterval) {
			return fmt.Errorf("cycles or legs are still open: {%.2000v}", status)
		}
		status, _ = recordCall(ctx, d.operator, record.Call, d.operator.GetClusterStatus, &pb.GetClusterStatusRequest{})
		idleCount++
		if !d.isIdle(ctx, status) {
			idleCount = 0
		}
	}
	for !d.areStreamsComplete(status) {
		if !sleepUnlessDone(ctx, pollInterval) {
			return errors.New("an event stream has not reached the last cursor of its group")
		}
	}
	d.streams.stopAndWait()
	d.finalStatus = status
	return nil
}

func (d *Driver) isIdle(ctx context.Context, status *pb.ClusterStatus) bool {
	for _, ledger := range status.GetLedgers() {
		if s := ledger.Status; s == nil || s.QueuedLegCount+s.ReservedLegCount+s.LockedLegCount > 0 {
			return false
		}
	}
	inFlight, err := d.operator.ListCycles(ctx,
		&pb.ListCyclesRequest{Selection: pb.CycleSelection_CYCLE_SELECTION_IN_FLIGHT})
	return status != nil && err == nil && len(inFlight.Cycles) == 0
}

func (d *Driver) areStreamsComplete(status *pb.ClusterStatus) bool {
	for _, ledger := range status.Ledgers {
		if d.ledgerCursors[ledger.Status.Ledger-1].Load() < ledger.Status.EventCursor {
			return false
		}
	}
	for _, shard := range status.Shards {
		for _, replica := range shard.Replicas {
			if d.shardCursors[shard.Shard-1].Load() < replica.AppliedIndex {
				return false
			}
		}
	}
	return true
}

// SetLedgersPaused stops or resumes new cycles on every ledger.
func (d *Driver) SetLedgersPaused(ctx context.Context, isPaused bool) error {
	return d.runOnLedgers(func(ledger uint32) error {
		_, err := recordCall(ctx, d.operator, record.Call, d.operator.PauseLedger,
			&pb.PauseLedgerRequest{RequestId: d.createID(), Ledger: ledger, Paused: isPaused})
		return err
	})
}

func (d *Driver) runOnLedgers(step func(ledger uint32) error) error {
	var group errgroup.Group
	for _, ledger := range d.network.Ledgers {
		group.Go(func() error { return step(ledger.Ledger) })
	}
	return group.Wait()
}

// ReadFinalState reads each ledger's whole history again, all accounts, and samples of the other data.
func (d *Driver) ReadFinalState(ctx context.Context) error {
	s := d.operator
	err := d.runOnLedgers(func(ledger uint32) error {
		return errors.Join(d.rereadHistory(ctx, ledger), d.readLedgerState(ctx, ledger))
	})
	cycles := &pb.ListCyclesRequest{Selection: pb.CycleSelection_CYCLE_SELECTION_FINISHED, Limit: 10_000}
	return errors.Join(err, readPages(ctx, s, s.ListCycles, cycles, &cycles.PageToken), d.readLateOutcomes(ctx))
}

func (d *Driver) rereadHistory(ctx context.Context, ledger uint32) error {
	lastCursor := d.ledgerCursors[ledger-1].Load()
	err := d.operator.FollowLedger(ctx, &pb.StreamLedgerEventsRequest{Ledger: ledger},
		func(batch *pb.LedgerEventBatch) error {
			if batch.Cursor <= lastCursor {
				d.recorder.Append(record.Entry{Label: record.LedgerReread, Response: batch})
			}
			if batch.Cursor >= lastCursor {
				return errEndOfHistory
			}
			return nil
		})
	if errors.Is(err, errEndOfHistory) {
		return nil
	}
	return err
}

func (d *Driver) readLedgerState(ctx context.Context, ledger uint32) error {
	s := d.operator
	accounts := &pb.ListAccountsRequest{Ledger: ledger, Limit: finalPageSize}
	err := readPages(ctx, s, s.ListAccounts, accounts, &accounts.PageToken)
	endMS, durationMS := d.finalStatus.Ledgers[ledger-1].Status.TimeMs+1, d.options.Duration.Milliseconds()
	for _, name := range []string{
		d.population.ample[1], d.population.scarce[0].name, d.population.selfLocking[0].name,
	} {
		obligations := &pb.ListObligationsRequest{Ledger: ledger, Participant: name, Limit: finalPageSize}
		err = errors.Join(err, readPages(ctx, s, s.ListObligations, obligations, &obligations.PageToken))
		for _, period := range [][2]int64{{0, endMS}, {endMS - durationMS, endMS - durationMS/2}} {
			statement := &pb.GetStatementRequest{
				Ledger: ledger, Participant: name, FromMs: period[0], UntilMs: period[1], Limit: finalPageSize,
			}
			err = errors.Join(err, readPages(ctx, s, s.GetStatement, statement, &statement.PageToken))
		}
	}
	return err
}

type page interface {
	proto.Message
	GetNextPageToken() string
}

// readPages records every page of request. pageToken points to the request's page_token.
func readPages[Request proto.Message, Response page](
	ctx context.Context, s session, method func(context.Context, Request) (Response, error),
	request Request, pageToken *string,
) error {
	for {
		response, err := recordCall(ctx, s, record.FinalRead, method, request)
		if err != nil {
			return fmt.Errorf("read {%v}: %w", request, err)
		}
		*pageToken = response.GetNextPageToken()
		if *pageToken == "" {
			return nil
		}
	}
}
