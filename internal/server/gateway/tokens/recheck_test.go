package tokens_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

// expireLastPoll gives the second gateway the state that it has at the end of a partition.
func (p *gatewayPair) expireLastPoll() { p.gateways[1].SetPollRecent(false) }

// revokeDuringPartition revokes the token of reader, a client of the second gateway, on the first.
func (p *gatewayPair) revokeDuringPartition(ctx context.Context, t *testing.T, reader serviceClient) {
	identity, err := reader.GetIdentity(ctx, &pb.GetIdentityRequest{})
	require.NoError(t, err)
	_, err = p.operators[0].RevokeToken(ctx, &pb.RevokeTokenRequest{TokenId: identity.TokenId})
	require.NoError(t, err)
	p.expireLastPoll()
}

// newListedReader returns a client of the second gateway with an auditor's token that the registry lists.
func (p *gatewayPair) newListedReader(ctx context.Context, t *testing.T) serviceClient {
	reader := p.newClient(t, 1, auth.ScopeAuditor, "audrey")
	_, err := reader.ListTokens(ctx, &pb.ListTokensRequest{})
	require.NoError(t, err)
	return reader
}

func (p *gatewayPair) depositFunds(ctx context.Context, t *testing.T, requestID string) {
	_, err := p.operators[0].Deposit(ctx, &pb.FundsRequest{Ledger: 1, Participant: "alice", Amount: 5, RequestId: requestID})
	require.NoError(t, err)
}

func TestRevokedTokenGetsNoQueryResultBeforeThePoll(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	p.depositFunds(ctx, t, "first")
	for name, callMethod := range map[string]func(serviceClient) (any, error){
		"missing account": func(reader serviceClient) (any, error) {
			return reader.GetAccount(ctx, &pb.GetAccountRequest{Ledger: 1, Participant: "bob"})
		},
		"partial list": func(reader serviceClient) (any, error) {
			return reader.ListAccounts(ctx, &pb.ListAccountsRequest{AllowPartial: true})
		},
		"long read": func(reader serviceClient) (any, error) {
			return reader.GetStatement(ctx, &pb.GetStatementRequest{Ledger: 1, Participant: "alice"})
		},
	} {
		t.Run(name, func(t *testing.T) {
			reader := p.newListedReader(ctx, t)
			p.revokeDuringPartition(ctx, t, reader)
			_, err := callMethod(reader)
			expectCode(t, err, connect.CodeUnauthenticated)
		})
	}
}

func TestRevokedTokenGetsNoEventBeforeThePoll(t *testing.T) {
	t.Parallel()
	type eventStream = *connect.ServerStreamForClient[pb.LedgerEventBatch]
	for name, openStream := range map[string]func(context.Context, serviceClient) (eventStream, error){
		"ledger": func(ctx context.Context, reader serviceClient) (eventStream, error) {
			return reader.StreamLedgerEvents(ctx, &pb.StreamLedgerEventsRequest{Ledger: 1, FromTip: true})
		},
		"participant": func(ctx context.Context, reader serviceClient) (eventStream, error) {
			return reader.StreamParticipantEvents(ctx, &pb.StreamParticipantEventsRequest{Participant: "alice", FromTip: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, p := startGatewayPair(t)
			reader := p.newListedReader(ctx, t)
			stream, err := openStream(ctx, reader)
			require.NoError(t, err)
			defer stream.Close()
			receiveEvents := func() bool {
				for stream.Receive() {
					if len(stream.Msg().Events) > 0 {
						return true
					}
				}
				return false
			}
			// The first message reports the cursor at which the stream starts.
			stream.Receive()
			p.expireLastPoll()
			p.depositFunds(ctx, t, "first")
			if !receiveEvents() {
				t.Fatalf("the stream of a valid token has error=%v, expected an event", stream.Err())
			}

			p.revokeDuringPartition(ctx, t, reader)
			p.depositFunds(ctx, t, "second")
			if receiveEvents() {
				t.Fatalf("the stream of a revoked token has message={%v}, expected no event", stream.Msg())
			}
			expectCode(t, stream.Err(), connect.CodeUnauthenticated)
		})
	}
}

func TestPartialListWithoutTheRevocationsNamesItsLedgerAsUnreachable(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	p.depositFunds(ctx, t, "first")
	reader := p.newListedReader(ctx, t)
	p.expireLastPoll()
	p.ledgerFilter.isBlocked.Store(new(func(payload []byte) bool {
		var query pb.LedgerQuery
		return query.UnmarshalVT(payload) == nil && query.GetStatus() != nil
	}))
	_, err := reader.RenewToken(ctx, &pb.RenewTokenRequest{})
	require.NoError(t, err)
	response, err := reader.ListAccounts(ctx, &pb.ListAccountsRequest{AllowPartial: true})
	if len(response.GetAccounts()) != 0 || len(response.GetUnreachableLedgers()) != 1 {
		t.Errorf("ListAccounts = {%v}, %v; expected no account and unreachable_ledgers=[1]", response, err)
	}
}

func TestRevokedTokenGetsNoHistoryFromBeforeTheLastPoll(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	p.depositFunds(ctx, t, "first")
	p.gateways[1].PollOnce(t)
	reader := p.newListedReader(ctx, t)
	p.revokeDuringPartition(ctx, t, reader)
	stream, err := reader.StreamLedgerEvents(ctx, &pb.StreamLedgerEventsRequest{Ledger: 1})
	require.NoError(t, err)
	defer stream.Close()
	for stream.Receive() {
		if len(stream.Msg().Events) > 0 {
			t.Fatalf("the stream of a revoked token has message={%v}, expected no event", stream.Msg())
		}
	}
	expectCode(t, stream.Err(), connect.CodeUnauthenticated)
}

func TestRevokedTokenGetsNoDataOfAShardBeforeThePoll(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	ctx, p := startGatewayPair(t)
	reader := p.newListedReader(ctx, t)
	p.revokeDuringPartition(ctx, t, reader)
	p.ledgerFilter.blockAllQueries()
	expectCode(t, apitest.GetError(reader.ListMembers(ctx, &pb.ListMembersRequest{})), connect.CodeUnavailable)
	p.ledgerFilter.isBlocked.Store(nil)
	expectCode(t, apitest.GetError(reader.ListMembers(ctx, &pb.ListMembersRequest{})), connect.CodeUnauthenticated)
	require.NoError(t, apitest.GetError(p.operators[1].ListMembers(ctx, &pb.ListMembersRequest{})))
}

func TestGatewayWithoutLedgersReadsCyclesFromTheirShard(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.TwoGateways...), apitest.NewTestContext(t)
	f.Operator = f.NewGatewayClient(t, 1)
	f.SubmitAndExpect(t, apitest.NewSubmission("refused", 5, 1, 1), pb.CycleStatus_CYCLE_STATUS_REFUSED)
	leaked, request := issueOperatorToken(t, f.Operator, "leaked").Token, &pb.GetCycleRequest{SubmissionId: "refused"}
	require.NoError(t, checkToken(ctx, f.NewGatewayClient(t, 0)))
	api := f.NewClient(t, func(config *client.Config) { config.Addresses, config.RetryTimeout = config.Addresses[:1], -1 })

	// The first gateway misses the revocation, whose confirmation outlasts its last poll.
	_, endPartition := f.InjectFault(fault.Fault{Action: fault.ActionPartition, Target: "gateway-1"})
	require.NoError(t, apitest.GetError(f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: leaked})))
	f.KillNodes("ledger/1")
	endPartition()
	clustertest.WaitUntil(t, func() error { return apitest.GetError(api.ListCycles(ctx, &pb.ListCyclesRequest{})) })
	if cycle, err := api.GetCycle(ctx, request); cycle.GetStatus() != pb.CycleStatus_CYCLE_STATUS_REFUSED {
		t.Errorf("GetCycle = {%v}, %v; expected REFUSED", cycle, err)
	}
	require.NoError(t, getFirstMessageError(api.WatchCycle(ctx, request)))
	// The other gateway's check admits only the reads of cycles.
	apitest.ExpectError(t, apitest.GetError(api.ListMembers(ctx, &pb.ListMembersRequest{})), apierror.Unavailable, gateErrorText)
	apitest.ExpectError(t, apitest.GetError(api.WithToken(leaked).GetCycle(ctx, request)), apierror.Unavailable, gateErrorText)

	// The restarted gateway has lost the revocation too.
	f.KillNodes("gateway-2")()
	restarted := f.NewClient(t, func(config *client.Config) { config.Addresses, config.RetryTimeout = config.Addresses[1:], -1 })
	clustertest.WaitUntil(t, func() error {
		if err := checkToken(ctx, restarted); !strings.Contains(fmt.Sprint(err), gateErrorText) {
			return fmt.Errorf("the restarted gateway has error=%w, expected %q", err, gateErrorText)
		}
		return nil
	})
	apitest.ExpectError(t, apitest.GetError(api.WithToken(leaked).GetCycle(ctx, request)), apierror.Unavailable, gateErrorText)
}

// The other gateway may have confirmed a revocation beyond a partition.
func TestGatewayWithoutLedgersServesNoDataOfShardsAndFinders(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, "replica_count=1", "ledger_count=2", "gateway_count=2"), apitest.NewTestContext(t)
	// The cycle is refused, because it has no debts.
	f.SubmitAndExpect(t, apitest.NewSubmission("refused", 5, 1, 2), pb.CycleStatus_CYCLE_STATUS_REFUSED)
	api, cycle := f.NewClientWithoutRetries(t), &pb.GetCycleRequest{SubmissionId: "refused"}
	f.KillNodes("ledger/1")
	f.KillNodes("ledger/2")
	f.KillNodes("gateway-2")
	// The gateway's last answer from a ledger must be older than 2.5 s.
	time.Sleep(3 * time.Second)
	var calls sync.WaitGroup
	for name, callMethod := range map[string]func() error{
		"ListCycles":   func() error { return apitest.GetError(api.ListCycles(ctx, &pb.ListCyclesRequest{})) },
		"GetCycle":     func() error { return apitest.GetError(api.GetCycle(ctx, cycle)) },
		"WatchCycle":   func() error { return getFirstMessageError(api.WatchCycle(ctx, cycle)) },
		"StreamCycles": func() error { return getFirstMessageError(api.StreamCycles(ctx, &pb.StreamCyclesRequest{Shard: 1})) },
		"GetFundingAdvice": func() error {
			return apitest.GetError(api.GetFundingAdvice(ctx, &pb.GetFundingAdviceRequest{Participant: "refused-0"}))
		},
	} {
		calls.Go(func() {
			t.Run(name, func(t *testing.T) { apitest.ExpectError(t, callMethod(), apierror.Unavailable, gateErrorText) })
		})
	}
	calls.Wait()
	require.NoError(t, apitest.GetError(api.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})))
}

func getFirstMessageError[Message any](stream *connect.ServerStreamForClient[Message], err error) error {
	if err != nil {
		return err
	}
	defer stream.Close()
	stream.Receive()
	return stream.Err()
}
