package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/cervane/cervane/internal/lab/grouptest"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// runOnSlowLink calls run in virtual time, with a gateway whose one ledger is behind link.
func runOnSlowLink(
	t *testing.T, link grpc.ClientConnInterface, run func(context.Context, *Gateway) *pb.Error,
) (err error) {
	synctest.Test(t, func(t *testing.T) {
		client := replica.NewClient(replica.ClientConfig{Group: "ledger", Members: []grpc.ClientConnInterface{link}})
		defer client.Close()
		g := &Gateway{groups: grouptest.NewTestCluster([]*replica.Client{client}), tokens: newTokenRegistry(nil), config: Config{
			GetSettings: func() *config.Settings { return &config.Settings{} },
		}}
		if rejection := run(t.Context(), g); rejection != nil {
			err = rejection
		}
	})
	return err
}

// admitWritesForAMinute returns the first refusal of one write in every 100 ms.
func admitWritesForAMinute(ctx context.Context, g *Gateway) *pb.Error {
	go g.pollRevocations(ctx)
	// The first answer follows a poll that has timed out.
	time.Sleep(2 * revocationDelay)
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if err := (&revocationGate{tokens: g.tokens}).admitWrites(ctx); err != nil {
			return err
		}
	}
	return nil
}

func TestWritesAreAdmittedWithARoundTripAboveTheProbeTimeout(t *testing.T) {
	for _, roundTrip := range []time.Duration{1100 * time.Millisecond, 2 * time.Second, 2400 * time.Millisecond} {
		if err := runOnSlowLink(t, grouptest.SlowLink{RoundTrip: roundTrip}, admitWritesForAMinute); err != nil {
			t.Errorf("admitWrites returned %v with round_trip=%s, expected no error", err, roundTrip)
		}
	}
}

func TestKnownIssueWritesAreAdmittedWithARoundTripAboveTheRevocationDelay(t *testing.T) {
	knownissue.ExpectFailure(t, errRevocationsUnknown.Message,
		runOnSlowLink(t, grouptest.SlowLink{RoundTrip: revocationDelay + 100*time.Millisecond}, admitWritesForAMinute))
}

// The link delays the answer's header and every probe by more than QueryTimeout.
func TestKnownIssueStatementCrossesAVerySlowLink(t *testing.T) {
	link := grouptest.SlowLink{RoundTrip: groupclient.QueryTimeout + time.Second, TransferTime: time.Minute}
	knownissue.ExpectFailure(t, "did not answer", runOnSlowLink(t, link, func(ctx context.Context, g *Gateway) *pb.Error {
		query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Statement{Statement: &pb.StatementQuery{}}}
		_, err := g.groups.Ledgers[0].ExecuteQuery(ctx, query)
		return err
	}))
}
