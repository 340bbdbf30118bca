package client_test

import (
	"context"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/cervane/cervane/client"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

// fullDebtor has reached its limit of open obligations.
const fullDebtor = "full"

// overloadedGateway refuses the posts to ledger 1 while isOverloaded is set.
type overloadedGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
	isOverloaded atomic.Bool
}

func (g *overloadedGateway) WriteStream(
	_ context.Context, stream *connect.BidiStream[pb.WriteBatchRequest, pb.WriteBatchResponse],
) error {
	for index := uint64(0); ; {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		response, isOverloaded := &pb.WriteBatchResponse{}, g.isOverloaded.Load()
		for _, write := range request.Writes {
			result := &pb.WriteResult{Index: index}
			index++
			if isOverloaded && write.GetPost().Ledger == 1 {
				result.Error = pb.NewError(codeOverloaded, "ledger=1 is overloaded")
			}
			if write.GetPost().Debtor == fullDebtor {
				result.Error, result.Cursor = pb.NewError(codeOverloaded, "the debtor has too many obligations"), 1
			}
			response.Results = append(response.Results, result)
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

// overloadFixture has a writer whose ledger 1 has refused its first posts.
type overloadFixture struct {
	t       *testing.T
	gateway overloadedGateway
	writer  *client.Writer
	// These describe ledger 1's posts, which are numbered from 0.
	sentCount       int
	answeredNumbers []int
	codeCounts      map[pb.ErrorCode]int
}

func newOverloadFixture(t *testing.T, retryTimeout time.Duration) *overloadFixture {
	f := &overloadFixture{t: t, codeCounts: map[pb.ErrorCode]int{}}
	f.gateway.isOverloaded.Store(true)
	_, config := startServer(t, &f.gateway)
	config.RetryTimeout = retryTimeout
	f.writer = newClient(t, config).NewWriter(client.PipelineOptions{})
	t.Cleanup(f.writer.Close)
	f.sendPosts(100)
	f.waitForOtherLedger()
	return f
}

func (f *overloadFixture) sendPost(ledger uint32, handle func(*pb.WriteResult)) {
	post := &pb.PostObligationRequest{Ledger: ledger, Id: strconv.Itoa(f.sentCount)}
	if err := f.writer.Send(f.t.Context(), &pb.Write{Kind: &pb.Write_Post{Post: post}}, handle); err != nil {
		f.t.Fatal(err)
	}
}

func (f *overloadFixture) sendPosts(count int) {
	for range count {
		number := f.sentCount
		f.sendPost(1, func(result *pb.WriteResult) {
			f.answeredNumbers = append(f.answeredNumbers, number)
			f.codeCounts[result.Error.GetCode()]++
		})
		f.sentCount++
	}
}

// waitForOtherLedger returns when a post to ledger 2 has its result, and so has every post that was sent before it.
func (f *overloadFixture) waitForOtherLedger() {
	answered := make(chan struct{})
	f.sendPost(2, func(*pb.WriteResult) { close(answered) })
	select {
	case <-answered:
	case <-time.After(time.Minute):
		f.t.Fatal("the post to ledger=2 has no result")
	}
}

func (f *overloadFixture) flushWriter() {
	if err := f.writer.Flush(f.t.Context()); err != nil {
		f.t.Fatal(err)
	}
}

func TestRefusedWritesPrecedeNewOnes(t *testing.T) {
	f := newOverloadFixture(t, time.Minute)
	f.gateway.isOverloaded.Store(false)
	f.sendPosts(20_000)
	f.flushWriter()
	if f.codeCounts[codeOK] != f.sentCount || slices.Max(f.answeredNumbers[:100]) != 99 {
		t.Errorf("code_counts=%v and first_results=%v, expected %d successes, from the refused posts on",
			f.codeCounts, f.answeredNumbers[:100], f.sentCount)
	}
}

func TestLimitOfOneDebtorHoldsNoOtherWrite(t *testing.T) {
	f := newOverloadFixture(t, time.Hour)
	f.gateway.isOverloaded.Store(false)
	f.flushWriter()
	for index := range 20_000 {
		post := &pb.PostObligationRequest{Ledger: 2, Debtor: fullDebtor, Id: strconv.Itoa(index)}
		write := &pb.Write{Kind: &pb.Write_Post{Post: post}}
		if err := f.writer.Send(t.Context(), write, func(*pb.WriteResult) {}); err != nil {
			t.Fatal(err)
		}
	}
	// The second post follows the refusals.
	f.waitForOtherLedger()
	f.waitForOtherLedger()
}

func TestHeldWritesEndAtTheRetryTimeout(t *testing.T) {
	f := newOverloadFixture(t, 300*time.Millisecond)
	f.sendPosts(20_000)
	f.flushWriter()
	if f.codeCounts[codeOverloaded] != f.sentCount {
		t.Errorf("code_counts=%v, expected %d with code=%s", f.codeCounts, f.sentCount, codeOverloaded)
	}
}

func TestHeldWritesDelayNoOtherLedgerAndAreAnsweredAtClose(t *testing.T) {
	f := newOverloadFixture(t, time.Hour)
	f.sendPosts(20_000)
	f.waitForOtherLedger()
	f.writer.Close()
	if f.codeCounts[codeUnavailable] != f.sentCount {
		t.Errorf("code_counts=%v, expected %d with code=%s", f.codeCounts, f.sentCount, codeUnavailable)
	}
}

// slowCycleCount exceeds the window of an overloaded ledger's writes.
const slowCycleCount = 20_000

// slowCycleGateway refuses its first submission, and answers no other.
type slowCycleGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
	allReceived chan struct{}
}

func (g *slowCycleGateway) SubmitCycleStream(
	_ context.Context, stream *connect.BidiStream[pb.SubmitCyclesRequest, pb.SubmitCyclesResponse],
) error {
	for count := 0; ; {
		request, err := stream.Receive()
		if err != nil {
			return err
		}
		for range request.Submissions {
			count++
			switch count {
			case 1:
				refusal := &pb.SubmitResult{Error: pb.NewError(codeOverloaded, "shard=1 is overloaded")}
				if err := stream.Send(&pb.SubmitCyclesResponse{Results: []*pb.SubmitResult{refusal}}); err != nil {
					return err
				}
			case slowCycleCount:
				close(g.allReceived)
			}
		}
	}
}

func TestUnansweredSubmissionsHoldNoLaterOneAfterARefusal(t *testing.T) {
	gateway := &slowCycleGateway{allReceived: make(chan struct{})}
	_, config := startServer(t, gateway)
	config.RetryTimeout = time.Hour
	submitter := newClient(t, config).NewSubmitter(client.PipelineOptions{})
	defer submitter.Close()
	// The first is refused. The rest follow while its retry is pending or unanswered.
	for index := range slowCycleCount {
		submission := &pb.CycleSubmission{SubmissionId: strconv.Itoa(index)}
		if err := submitter.Send(t.Context(), submission, func(*pb.SubmitResult) {}); err != nil {
			t.Fatal(err)
		}
		if index == 0 {
			time.Sleep(25 * time.Millisecond)
		}
	}
	select {
	case <-gateway.allReceived:
	case <-time.After(20 * time.Second):
		t.Fatalf("the gateway received fewer than %d submissions", slowCycleCount)
	}
}

func TestEveryWriteWithALedgerWaitsInThatLedgersOverloadQueue(t *testing.T) {
	t.Parallel()
	const expectedLedger = 3
	kinds := (&pb.Write{}).ProtoReflect().Descriptor().Fields()
	for index := range kinds.Len() {
		write, kind := &pb.Write{}, kinds.Get(index)
		if field := kind.Message().Fields().ByName("ledger"); field != nil {
			write.ProtoReflect().Mutable(kind).Message().Set(field, protoreflect.ValueOfUint32(expectedLedger))
			if ledger := client.GetWriteLedger(write); ledger != expectedLedger {
				t.Errorf("kind=%s has ledger=%d, expected %d", kind.Name(), ledger, expectedLedger)
			}
		}
	}
}
