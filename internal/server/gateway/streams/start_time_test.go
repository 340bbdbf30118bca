package streams_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/lab/apitest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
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
