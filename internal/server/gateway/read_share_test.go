package gateway_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func TestReadPassesAnotherCallersBacklog(t *testing.T) {
	f := startFixture(t, "replica_count=1")
	var writes []*pb.Write
	for index := range 100_000 {
		writes = append(writes, newPost(1, "hub", fmt.Sprint(index), fmt.Sprint("creditor-", index%20_000), 1))
	}
	for batch := range slices.Chunk(append(writes, newPost(1, "small", "0", "hub", 1)), client.MaxBatchItems) {
		f.applyWrites(t, batch...)
	}
	issued := f.issueThroughGateway(t, &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_AUDITOR, Subject: "auditor"})
	// Each has a connection of its own.
	auditor := f.newClientWithoutRetries(t).WithToken(issued.Token)
	member := f.newClientWithoutRetries(t).WithToken(f.IssueParticipantToken("small"))
	explain := func(ctx context.Context, c *client.Client, debtor string) error {
		return getError(c.ExplainObligation(ctx, &pb.GetObligationRequest{Ledger: 1, Debtor: debtor, Id: "0"}))
	}
	clustertest.WaitUntil(t, func() error { return explain(t.Context(), member, "small") })

	t.Run("ledger", func(t *testing.T) {
		request := &pb.ListPositionsRequest{Ledger: 1, Participant: "hub", ByCounterparty: true}
		expectReadBeforeBacklog(t, func(ctx context.Context) error {
			return getError(auditor.ListPositions(ctx, request))
		},
			func(ctx context.Context) error {
				return getError(member.ListPayments(ctx, &pb.ListPaymentsRequest{Ledger: 1, Id: "0"}))
			})
	})
	t.Run("finder", func(t *testing.T) {
		expectReadBeforeBacklog(t, func(ctx context.Context) error { return explain(ctx, auditor, "hub") },
			func(ctx context.Context) error { return explain(ctx, member, "small") })
	})
	t.Run("funding advice", func(t *testing.T) {
		request := &pb.GetFundingAdviceRequest{Participant: "small"}
		expectReadBeforeBacklog(t, func(ctx context.Context) error {
			return getError(auditor.GetFundingAdvice(ctx, request))
		},
			func(ctx context.Context) error {
				return getError(member.GetFundingAdvice(ctx, &pb.GetFundingAdviceRequest{}))
			})
	})
}

// expectReadBeforeBacklog starts many calls of backlogRead, and then read, which must succeed before most of them.
func expectReadBeforeBacklog(t *testing.T, backlogRead, read func(context.Context) error) {
	const backlogSize, warmUpCount = 800, 20
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(newTestContext(t))
	defer cancel()
	results := make(chan error, backlogSize)
	for range backlogSize {
		calls.Go(func() { results <- backlogRead(ctx) })
	}
	for range warmUpCount {
		requireNoError(t, <-results)
	}
	requireNoError(t, read(ctx))
	if count := len(results); count > backlogSize*3/4 {
		t.Errorf("%d calls of the backlog ended before the read, expected at most %d", count, backlogSize*3/4)
	}
}
