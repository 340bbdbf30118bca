package streams_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// startGatedProxy returns an address whose connections reach target only after openGate is called. accepted reports
// the first connection.
func startGatedProxy(t *testing.T, target string) (address string, accepted <-chan struct{}, openGate func()) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	arrivals, gate := make(chan struct{}, 1), make(chan struct{})
	go func() {
		for source, err := listener.Accept(); err == nil; source, err = listener.Accept() {
			wait.NotifyWaiter(arrivals)
			go func() {
				defer source.Close()
				<-gate
				if destination, err := new(net.Dialer).DialContext(t.Context(), "tcp", target); err == nil {
					go func() { _, _ = io.Copy(destination, source); _ = destination.Close() }()
					_, _ = io.Copy(source, destination)
				}
			}()
		}
	}()
	return listener.Addr().String(), arrivals, func() { close(gate) }
}

func TestFollowersFromTheTipSkipNothingBeforeTheirFirstBatch(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "replica_count=1", "ledger_count=1", "finder_count=0")
	var requestID string
	awaitEvent := func(batch *pb.LedgerEventBatch) error {
		for _, event := range batch.Events {
			if event.GetTransfer().GetRequestId() == requestID {
				return errLastEvent
			}
		}
		return nil
	}
	followers := map[string]func(context.Context, *client.Client) error{
		"FollowParticipant": func(ctx context.Context, api *client.Client) error {
			return api.FollowParticipant(ctx, &pb.StreamParticipantEventsRequest{Participant: "alice", FromTip: true}, awaitEvent)
		},
		"FollowLedger": func(ctx context.Context, api *client.Client) error {
			return api.FollowLedger(ctx, &pb.StreamLedgerEventsRequest{Ledger: 1, FromTip: true}, awaitEvent)
		},
		"FollowEncodedLedger": func(ctx context.Context, api *client.Client) error {
			request := &pb.StreamLedgerEventsRequest{Ledger: 1, FromTip: true}
			return api.FollowEncodedLedger(ctx, request, func(_ *pb.LedgerEventBatch, events [][]byte) error {
				if bytes.Contains(slices.Concat(events...), []byte(requestID)) {
					return errLastEvent
				}
				return nil
			})
		},
	}
	for name, follow := range followers {
		requestID = name
		var accepted <-chan struct{}
		var openGate func()
		api := f.NewClient(t, func(config *client.Config) {
			config.Addresses = config.Addresses[:1]
			config.Addresses[0], accepted, openGate = startGatedProxy(t, config.Addresses[0])
		})
		ctx, result := apitest.NewTestContext(t), make(chan error, 1)
		go func() { result <- follow(ctx, api) }()
		<-accepted
		f.ApplyWrites(t, apitest.NewDeposit(1, "alice", name, 1))
		openGate()
		if err := <-result; !errors.Is(err, errLastEvent) {
			t.Errorf("%s has ended with error=%v, expected the deposit's event", name, err)
		}
	}
}

// checkStartBeforeClockChange deposits just after a start, calls changeClock, and then follows ledger 1 from that start.
func checkStartBeforeClockChange(t *testing.T, changeClock func(f *apitest.Fixture)) error {
	f := apitest.StartFixture(t, "replica_count=1", "ledger_count=1", "finder_count=0")
	startedAt := time.Now()
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "early", 1))
	changeClock(f)
	requestIDs, err := listRequestIDsSince(t, f, startedAt)
	if err == nil && !slices.Contains(requestIDs, "early") {
		return fmt.Errorf("the stream has skipped request_id=early, and has request_ids=%q", requestIDs)
	}
	return err
}

// listRequestIDsSince follows ledger 1 from startedAt, up to a deposit that it sends after the first batch.
func listRequestIDsSince(t *testing.T, f *apitest.Fixture, startedAt time.Time) (requestIDs []string, _ error) {
	markerID := rand.Text()
	sendMarker := sync.OnceFunc(func() { f.ApplyWrites(t, apitest.NewDeposit(1, "alice", markerID, 1)) })
	request := &pb.StreamLedgerEventsRequest{Ledger: 1, FromTip: true, StartAgeMs: time.Since(startedAt).Milliseconds() + 1}
	err := f.Operator.FollowLedger(apitest.NewTestContext(t), request, func(batch *pb.LedgerEventBatch) error {
		sendMarker()
		for _, event := range batch.Events {
			requestIDs = append(requestIDs, event.GetTransfer().GetRequestId())
		}
		if slices.Contains(requestIDs, markerID) {
			return errLastEvent
		}
		return nil
	})
	if !errors.Is(err, errLastEvent) {
		return nil, err
	}
	return requestIDs, nil
}

// The margin for a fast clock is over 1 s. A slow request widens the SDK's own margin, so the start is repeated.
func TestStartHasNoMarginWhileTheClocksAgree(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "replica_count=1", "ledger_count=1", "finder_count=0", "max_clock_skew=0s")
	clustertest.WaitUntil(t, func() error {
		earlierID := rand.Text()
		f.ApplyWrites(t, apitest.NewDeposit(1, "alice", earlierID, 1))
		time.Sleep(400 * time.Millisecond)
		requestIDs, err := listRequestIDsSince(t, f, time.Now())
		if err == nil && slices.Contains(requestIDs, earlierID) {
			return errors.New("the stream has a deposit from 400 ms before its start, expected none")
		}
		return err
	})
}

func TestStartSkipsNoEventWhileTheGroupsTimeRunsFast(t *testing.T) {
	t.Parallel()
	require.NoError(t, checkStartBeforeClockChange(t, func(f *apitest.Fixture) {
		f.InjectFault(fault.Fault{Action: fault.ActionClockSkew, Target: "ledger/1", ValueMS: 60_000})
		// The gain must exceed the part of the margin that does not depend on the age.
		time.Sleep(15 * time.Second)
	}))
}

// startShortRetention returns a cluster with history_retention=20s, whose clocks differ slightly, after a deposit.
func startShortRetention(t *testing.T) (f *apitest.Fixture, startedAt time.Time) {
	f = apitest.StartFixture(t, "replica_count=1", "ledger_count=2", "finder_count=0",
		"first_timeout=2s", "stagger=500ms", "max_stagger=500ms", "max_clock_skew=100ms", "history_retention=20s")
	startedAt = time.Now()
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "early", 1))
	return f, startedAt
}

// The margin for a fast clock reaches beyond the horizon. A slow request ages the start, so it is repeated.
func TestStartNearTheEndOfTheRetentionIsAccepted(t *testing.T) {
	t.Parallel()
	f, _ := startShortRetention(t)
	clustertest.WaitUntil(t, func() error {
		err := f.Operator.FollowLedger(t.Context(), &pb.StreamLedgerEventsRequest{Ledger: 1}, func(*pb.LedgerEventBatch) error {
			return errors.New("the first event is retained, expected CURSOR_EXPIRED")
		})
		if client.GetError(err).GetCode() != pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED {
			return err
		}
		_, err = listRequestIDsSince(t, f, time.Now().Add(-18*time.Second))
		return err
	})
}

func TestStartIsRefusedIfAFastClockHasExpiredALaterEvent(t *testing.T) {
	t.Parallel()
	f, startedAt := startShortRetention(t)
	f.InjectFault(fault.Fault{Action: fault.ActionClockSkew, Target: "ledger/1", ValueMS: 60_000})
	time.Sleep(time.Until(startedAt.Add(19500 * time.Millisecond)))
	requestIDs, err := listRequestIDsSince(t, f, startedAt)
	if client.GetError(err).GetCode() != pb.ErrorCode_ERROR_CODE_CURSOR_EXPIRED && !slices.Contains(requestIDs, "early") {
		t.Errorf("request_ids=%q with error=%v, expected request_id=early or CURSOR_EXPIRED", requestIDs, err)
	}
}

// The shift stands for a reboot of every machine that ends a lag of the group's time.
func TestKnownIssueStartSkipsNoEventAcrossAJumpOfTheGroupsTime(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, "has skipped request_id=early", checkStartBeforeClockChange(t, func(f *apitest.Fixture) {
		f.AdvanceLedgerClock(1, time.Now().Add(time.Minute))
	}))
}

func TestFollowAllCyclesSinceHasAnOutcomeFromBeforeItsCall(t *testing.T) {
	t.Parallel()
	f, startedAt := apitest.StartFixture(t, "replica_count=1", "ledger_count=2", "finder_count=0", "max_clock_skew=0s"), time.Now()
	f.SubmitAndExpect(t, f.PrepareCycle(t, "early", 1, 1, 2), pb.CycleStatus_CYCLE_STATUS_SETTLED)
	// This exceeds the SDK's margin.
	time.Sleep(2 * time.Second)
	err := f.Operator.FollowAllCyclesSince(apitest.NewTestContext(t), startedAt, func(batch *pb.StreamCyclesResponse) error {
		if len(batch.Cycles) > 0 {
			return errLastEvent
		}
		return nil
	})
	if !errors.Is(err, errLastEvent) {
		t.Errorf("error=%v, expected the cycle's outcome", err)
	}
}
