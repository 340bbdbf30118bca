package gateway

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

// slowLink is a connection to a ledger's leader. The header of each answer arrives after roundTrip, and its content
// transferTime later.
type slowLink struct{ roundTrip, transferTime time.Duration }

func (slowLink) Invoke(context.Context, string, any, any, ...grpc.CallOption) error { return nil }

func (l slowLink) NewStream(
	ctx context.Context, _ *grpc.StreamDesc, _ string, _ ...grpc.CallOption,
) (grpc.ClientStream, error) {
	return &slowStream{link: l, ctx: ctx, headerAt: time.Now().Add(l.roundTrip)}, nil
}

type slowStream struct {
	grpc.ClientStream
	link       slowLink
	ctx        context.Context
	headerAt   time.Time
	isAnswered bool
}

func (*slowStream) SendMsg(any) error { return nil }

func (*slowStream) CloseSend() error { return nil }

func (s *slowStream) Header() (metadata.MD, error) {
	if !wait.SleepUnlessDone(s.ctx, time.Until(s.headerAt)) {
		return nil, s.ctx.Err()
	}
	return metadata.MD{}, nil
}

func (s *slowStream) RecvMsg(message any) error {
	wasAnswered := s.isAnswered
	s.isAnswered = true
	switch message := message.(type) {
	case *pb.GroupLeadership:
		if wasAnswered {
			<-s.ctx.Done()
		}
		message.IsLeader, message.Term = true, 1
	case *pb.GroupChunk:
		if wasAnswered {
			return io.EOF
		}
		wait.SleepUnlessDone(s.ctx, time.Until(s.headerAt.Add(s.link.transferTime)))
		message.Data = pb.Encode(&pb.LedgerQueryResult{Status: &pb.LedgerStatus{}})
	}
	return s.ctx.Err()
}

// runOnSlowLink calls run in virtual time, with a gateway whose one ledger is behind link.
func runOnSlowLink(
	t *testing.T, link grpc.ClientConnInterface, run func(context.Context, *Gateway) *pb.Error,
) (err error) {
	synctest.Test(t, func(t *testing.T) {
		client := replica.NewClient(replica.ClientConfig{Group: "ledger", Members: []grpc.ClientConnInterface{link}})
		defer client.Close()
		g := &Gateway{groups: newTestCluster([]*replica.Client{client}), tokens: newTokenRegistry(nil), config: Config{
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
		if err := runOnSlowLink(t, slowLink{roundTrip: roundTrip}, admitWritesForAMinute); err != nil {
			t.Errorf("admitWrites returned %v with round_trip=%s, expected no error", err, roundTrip)
		}
	}
}

func TestKnownIssueWritesAreAdmittedWithARoundTripAboveTheRevocationDelay(t *testing.T) {
	knownissue.ExpectFailure(t, errRevocationsUnknown.Message,
		runOnSlowLink(t, slowLink{roundTrip: revocationDelay + 100*time.Millisecond}, admitWritesForAMinute))
}

// The link delays the answer's header and every probe by more than QueryTimeout.
func TestKnownIssueStatementCrossesAVerySlowLink(t *testing.T) {
	link := slowLink{roundTrip: groupclient.QueryTimeout + time.Second, transferTime: time.Minute}
	knownissue.ExpectFailure(t, "did not answer", runOnSlowLink(t, link, func(ctx context.Context, g *Gateway) *pb.Error {
		query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_Statement{Statement: &pb.StatementQuery{}}}
		_, err := g.groups.Ledgers[0].ExecuteQuery(ctx, query)
		return err
	}))
}

func newTestCluster(ledgers []*replica.Client, shards ...*replica.Client) *groupclient.Cluster {
	return groupclient.NewCluster(groupclient.Config{
		Ledgers: ledgers, Shards: shards, ReadLedgerCount: func() int { return len(ledgers) },
		GetSettings: func() *config.Settings { return new(config.NewStandardSettings()) },
	})
}
