package streams_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/lab/apitest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The gateway is down at the call, so that the deposit precedes each follower's first batch.
func TestFollowersFromTheTipSkipNothingBeforeTheirFirstBatch(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, "replica_count=1", "ledger_count=1", "finder_count=0")
	f.AddMembers(t, "alice")
	alice, ctx := f.NewParticipantClient("alice"), apitest.NewTestContext(t)
	awaitEvent := func(batch *pb.LedgerEventBatch) error {
		for _, event := range batch.Events {
			if event.GetTransfer() != nil {
				return errLastEvent
			}
		}
		return nil
	}
	followers := map[string]func(context.Context) error{
		"FollowParticipant": func(ctx context.Context) error {
			return alice.FollowParticipant(ctx, &pb.StreamParticipantEventsRequest{FromTip: true}, awaitEvent)
		},
		"FollowLedger": func(ctx context.Context) error {
			return f.Operator.FollowLedger(ctx, &pb.StreamLedgerEventsRequest{Ledger: 1, FromTip: true}, awaitEvent)
		},
		"FollowEncodedLedger": func(ctx context.Context) error {
			request := &pb.StreamLedgerEventsRequest{Ledger: 1, FromTip: true}
			return f.Operator.FollowEncodedLedger(ctx, request, func(_ *pb.LedgerEventBatch, events [][]byte) error {
				if len(events) > 0 {
					return errLastEvent
				}
				return nil
			})
		},
	}
	restartGateway := f.KillNodes("gateway")
	results := make(chan error, len(followers))
	for name, follow := range followers {
		go func() { results <- errors.Join(errors.New(name), follow(ctx)) }()
	}
	// The followers' backoff grows meanwhile.
	time.Sleep(3 * time.Second)
	restartGateway()
	f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "wire", 1))
	for range followers {
		if err := <-results; !errors.Is(err, errLastEvent) {
			t.Errorf("error=%v, expected the deposit's event", err)
		}
	}
}
