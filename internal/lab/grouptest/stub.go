package grouptest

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
)

// SlowLink is a connection to a ledger's leader. The header of each answer arrives after RoundTrip, and its content
// TransferTime later.
type SlowLink struct{ RoundTrip, TransferTime time.Duration }

func (SlowLink) Invoke(context.Context, string, any, any, ...grpc.CallOption) error { return nil }

func (l SlowLink) NewStream(
	ctx context.Context, _ *grpc.StreamDesc, _ string, _ ...grpc.CallOption,
) (grpc.ClientStream, error) {
	return &SlowStream{link: l, Ctx: ctx, headerAt: time.Now().Add(l.RoundTrip)}, nil
}

// SlowStream is a call on a SlowLink.
type SlowStream struct {
	grpc.ClientStream
	link       SlowLink
	Ctx        context.Context
	headerAt   time.Time
	isAnswered bool
}

func (*SlowStream) SendMsg(any) error { return nil }

func (*SlowStream) CloseSend() error { return nil }

func (s *SlowStream) Header() (metadata.MD, error) {
	if !wait.SleepUnlessDone(s.Ctx, time.Until(s.headerAt)) {
		return nil, s.Ctx.Err()
	}
	return metadata.MD{}, nil
}

func (s *SlowStream) RecvMsg(message any) error {
	wasAnswered := s.isAnswered
	s.isAnswered = true
	switch message := message.(type) {
	case *pb.GroupLeadership:
		if wasAnswered {
			<-s.Ctx.Done()
		}
		message.IsLeader, message.Term = true, 1
	case *pb.GroupChunk:
		if wasAnswered {
			return io.EOF
		}
		wait.SleepUnlessDone(s.Ctx, time.Until(s.headerAt.Add(s.link.TransferTime)))
		message.Data = pb.Encode(&pb.LedgerQueryResult{Status: &pb.LedgerStatus{}})
	}
	return s.Ctx.Err()
}

// NewTestCluster returns the typed clients of ledgers and shards, with the standard settings.
func NewTestCluster(ledgers []*replica.Client, shards ...*replica.Client) *groupclient.Cluster {
	return groupclient.NewCluster(groupclient.Config{
		Ledgers: ledgers, Shards: shards, ReadLedgerCount: func() int { return len(ledgers) },
		GetSettings: func() *config.Settings { return new(config.NewStandardSettings()) },
	})
}

// StubbedGroup is a connection to a leader that answers each query with the result of AnswerQuery.
type StubbedGroup struct {
	SlowLink
	AnswerQuery func(payload []byte) pb.Marshaler
}

func (g StubbedGroup) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := g.SlowLink.NewStream(ctx, description, method, options...)
	return &stubbedQueryStream{ClientStream: stream, group: g}, err
}

type stubbedQueryStream struct {
	grpc.ClientStream
	group StubbedGroup
	query *pb.GroupQuery
}

func (s *stubbedQueryStream) SendMsg(message any) error {
	s.query, _ = message.(*pb.GroupQuery)
	return nil
}

func (s *stubbedQueryStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	if chunk, isChunk := message.(*pb.GroupChunk); isChunk && err == nil {
		chunk.Data = pb.Encode(s.group.AnswerQuery(s.query.GetPayload()))
	}
	return err
}

// RunWithLedger calls run in virtual time, with a cluster whose one ledger is behind link, and returns its error.
func RunWithLedger(
	t *testing.T, link grpc.ClientConnInterface, run func(context.Context, *groupclient.Cluster) *pb.Error,
) (err error) {
	synctest.Test(t, func(t *testing.T) {
		client := replica.NewClient(replica.ClientConfig{Group: "ledger", Members: []grpc.ClientConnInterface{link}})
		defer client.Close()
		if rejection := run(t.Context(), NewTestCluster([]*replica.Client{client})); rejection != nil {
			err = rejection
		}
	})
	return err
}
