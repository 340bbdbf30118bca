package tokens_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

// runInBothVersions calls run with gateways that use epochs, and with gateways whose groups still log version 6.
func runInBothVersions(t *testing.T, run func(context.Context, *testing.T, *gatewayPair)) {
	for _, version := range []uint32{machine.VersionTokenEpochs - 1, machine.VersionTokenEpochs} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			t.Parallel()
			ctx, p := startGatewayPairInVersion(t, version)
			run(ctx, t, p)
		})
	}
}

// revokeAlice revokes all tokens of alice through the gateway with index, by her removal if isRemoval.
func (p *gatewayPair) revokeAlice(ctx context.Context, index int, isRemoval bool) error {
	if isRemoval {
		return apitest.GetError(p.operators[index].RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "alice"}))
	}
	return apitest.GetError(p.operators[index].RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"}))
}

func TestMemberRevocationCoversEveryTokenOfAFastClock(t *testing.T) {
	t.Parallel()
	for _, isRemoval := range []bool{false, true} {
		ctx, p := startGatewayPair(t)
		// The registry lists neither token.
		unused, used := p.newPostdatedClient(t), p.newPostdatedClient(t)
		require.NoError(t, checkToken(ctx, used))
		require.NoError(t, p.revokeAlice(ctx, 1, isRemoval))
		p.gateways[0].PollOnce(t)
		expectCode(t, checkToken(ctx, unused), connect.CodeUnauthenticated)
		expectCode(t, checkToken(ctx, used), connect.CodeUnauthenticated)
	}
}

func TestMemberRevocationCoversListedTokensAndNoLaterOne(t *testing.T) {
	t.Parallel()
	runInBothVersions(t, func(ctx context.Context, t *testing.T, p *gatewayPair) {
		for _, isRemoval := range []bool{false, true, false} {
			issued, postdated := p.issueMemberClient(ctx, t), p.newPostdatedClient(t)
			require.NoError(t, checkToken(ctx, issued))
			// This lists the token, unless an epoch has ended it already.
			_, _ = postdated.ListTokens(ctx, &pb.ListTokensRequest{})
			require.NoError(t, p.revokeAlice(ctx, 1, isRemoval))
			p.gateways[0].PollOnce(t)
			expectCode(t, checkToken(ctx, issued), connect.CodeUnauthenticated)
			expectCode(t, checkToken(ctx, postdated), connect.CodeUnauthenticated)
		}
	})
}

func TestMemberRevocationNeedsTheRegistryOnlyForPostdatedTokensInVersion6(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	runInBothVersions(t, func(ctx context.Context, t *testing.T, p *gatewayPair) {
		alice, hasEpochs := p.issueMemberClient(ctx, t), p.ledgerFilter.version >= machine.VersionTokenEpochs
		p.registryFilter.blockAllQueries()
		response, err := p.operators[0].RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})
		if err != nil || response.Unchecked == hasEpochs || response.Epoch > 0 != hasEpochs {
			t.Errorf("RevokeToken = {%v}, %v with has_epochs=%t", response, err, hasEpochs)
		}
		expectCode(t, checkToken(ctx, alice), connect.CodeUnauthenticated)
	})
}

func TestRemovalInVersion6IsUnavailableWithoutTheTokenList(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	ctx, p := startGatewayPairInVersion(t, machine.VersionTokenEpochs-1)
	alice := p.newPostdatedClient(t)
	require.NoError(t, apitest.GetError(alice.ListTokens(ctx, &pb.ListTokensRequest{})))
	p.registryFilter.isBlocked.Store(new(func(payload []byte) bool { return decodeRegistryQuery(payload).GetTokens() != nil }))
	expectCode(t, p.revokeAlice(ctx, 0, true), connect.CodeUnavailable)
	p.registryFilter.isBlocked.Store(nil)
	require.NoError(t, p.revokeAlice(ctx, 0, true))
	expectCode(t, checkToken(ctx, alice), connect.CodeUnauthenticated)
}

func TestFinishedRevocationEndsNoLaterToken(t *testing.T) {
	t.Parallel()
	runInBothVersions(t, func(ctx context.Context, t *testing.T, p *gatewayPair) {
		request := &pb.RevokeTokenRequest{Participant: "alice", RequestId: "first"}
		require.NoError(t, apitest.GetError(p.operators[1].RevokeToken(ctx, request)))
		alice := p.issueMemberClient(ctx, t)
		if response, err := p.operators[0].RevokeToken(ctx, request); !response.GetDuplicate() {
			t.Errorf("the repetition has response={%v} and error=%v, expected duplicate=true", response, err)
		}
		require.NoError(t, checkToken(ctx, alice))
		require.NoError(t, p.revokeAlice(ctx, 0, false))
		expectCode(t, checkToken(ctx, alice), connect.CodeUnauthenticated)
	})
}

func TestRepeatedRevocationWithoutItsLedgersEndsNoLaterToken(t *testing.T) {
	t.Parallel()
	longtest.SkipIfShort(t)
	for name, testCase := range map[string]struct{ knowsEpoch, isProvisional bool }{
		"unknown epoch": {}, "unknown epoch, provisional": {isProvisional: true},
		"known epoch": {knowsEpoch: true}, "known epoch, provisional": {knowsEpoch: true, isProvisional: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, p := startGatewayPair(t)
			earlier, request := p.issueMemberClient(ctx, t), &pb.RevokeTokenRequest{Participant: "alice", RequestId: "first"}
			require.NoError(t, apitest.GetError(p.operators[1].RevokeToken(ctx, request)))
			later := p.issueMemberClient(ctx, t)
			if testCase.knowsEpoch {
				p.gateways[0].PollOnce(t)
			}
			p.ledgerFilter.blockAllQueries()
			p.gateways[0].SetPollRecent(!testCase.isProvisional)
			for range 2 {
				// Only the queries are blocked, so the repetition of a known call can succeed.
				_, _ = p.operators[0].RevokeToken(ctx, request)
			}
			expectCode(t, checkToken(ctx, earlier), connect.CodeUnauthenticated)
			if err := checkToken(ctx, later); connect.CodeOf(err) == connect.CodeUnauthenticated {
				t.Errorf("the later token has error=%v during the outage, expected no revocation", err)
			}
			p.ledgerFilter.isBlocked.Store(nil)
			p.gateways[0].PollOnce(t)
			require.NoError(t, checkToken(ctx, later))
		})
	}
}

// pauseRevocation starts request on the gateway with index, and returns when that is about to store its entries.
func (p *gatewayPair) pauseRevocation(ctx context.Context, t *testing.T, index int, request *pb.RevokeTokenRequest) (resume func() (*pb.RevokeTokenResponse, error)) {
	paused, resumed := make(chan struct{}), make(chan struct{})
	p.beforeRevocation.Store(new(func() {
		close(paused)
		select {
		case <-resumed:
		case <-t.Context().Done():
		}
	}))
	var call errgroup.Group
	var response *pb.RevokeTokenResponse
	call.Go(func() (err error) {
		response, err = p.operators[index].RevokeToken(ctx, request)
		return err
	})
	select {
	case <-paused:
	case <-ctx.Done():
		t.Fatalf("RevokeToken has error=%v, expected it to reach its write", call.Wait())
	}
	return func() (*pb.RevokeTokenResponse, error) {
		close(resumed)
		err := call.Wait()
		return response, err
	}
}

func TestDelayedAttemptEndsNoLaterToken(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ hasOtherCall, losesQuorum bool }{
		"alone": {}, "beside another revocation": {hasOtherCall: true}, "without its second read": {losesQuorum: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, p := startGatewayPair(t)
			earlier, request := p.issueMemberClient(ctx, t), &pb.RevokeTokenRequest{Participant: "alice", RequestId: "repeated"}
			resumeSucceeding := p.pauseRevocation(ctx, t, 1, request)
			if testCase.hasOtherCall {
				require.NoError(t, p.revokeAlice(ctx, 0, false))
			}
			var queryCount atomic.Int64
			p.ledgerFilter.isBlocked.Store(new(func([]byte) bool { return testCase.losesQuorum && queryCount.Add(1) == 2 }))
			resumeDelayed := p.pauseRevocation(ctx, t, 0, request)
			response, err := resumeSucceeding()
			require.NoError(t, err)
			issued := p.issueMemberClient(ctx, t)
			signed, _, err := p.issuer.SignToken(auth.TokenTerms{Scope: auth.ScopeParticipant, Subject: "alice", Lifetime: time.Hour, Epoch: response.Epoch})
			require.NoError(t, err)
			if _, err := resumeDelayed(); (err != nil) != testCase.losesQuorum {
				t.Errorf("the delayed attempt has error=%v with loses_quorum=%t", err, testCase.losesQuorum)
			}
			expectCode(t, checkToken(ctx, earlier), connect.CodeUnauthenticated)
			later := []serviceClient{issued, p.newTokenClient(0, signed)}
			for _, api := range later {
				require.NoError(t, checkToken(ctx, api))
			}
			require.NoError(t, p.revokeAlice(ctx, 0, true))
			for _, api := range later {
				expectCode(t, checkToken(ctx, api), connect.CodeUnauthenticated)
			}
		})
	}
}

// The paused attempt stands for a gateway that has crashed after its reservation.
func TestRevocationEndsTheTokensOfAReservedEpoch(t *testing.T) {
	t.Parallel()
	for _, hasQuorum := range []bool{true, false} {
		ctx, p := startGatewayPair(t)
		resume := p.pauseRevocation(ctx, t, 1, &pb.RevokeTokenRequest{Participant: "alice"})
		alice := p.issueMemberClient(ctx, t)
		require.NoError(t, checkToken(ctx, alice))
		p.ledgerFilter.isBlocked.Store(new(func([]byte) bool { return !hasQuorum }))
		if err := p.revokeAlice(ctx, 0, false); (err == nil) != hasQuorum {
			t.Errorf("RevokeToken has error=%v with has_quorum=%t", err, hasQuorum)
		}
		expectCode(t, checkToken(ctx, alice), connect.CodeUnauthenticated)
		p.ledgerFilter.isBlocked.Store(nil)
		require.NoError(t, apitest.GetError(resume()))
	}
}

// A gateway of release 0.5.0 would refuse a token of a reserved epoch, and its revocation would not end it.
func TestVersion7ReservesNoEpoch(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPairInVersion(t, machine.VersionReservedEpochs-1)
	resume := p.pauseRevocation(ctx, t, 1, &pb.RevokeTokenRequest{Participant: "alice"})
	if issued, err := p.operators[0].IssueToken(ctx, newIssueRequest("alice")); err != nil || issued.Identity.Epoch != 0 {
		t.Errorf("IssueToken = {%v}, %v; expected epoch=0", issued.GetIdentity(), err)
	}
	require.NoError(t, apitest.GetError(resume()))
}

func TestTokenIsValidOnlyInThePresentEpoch(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	// The first gateway has not read this revocation.
	response, err := p.operators[1].RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})
	if response.GetEpoch() != 1 {
		t.Fatalf("RevokeToken = {%v}, %v; expected epoch=1", response, err)
	}
	for _, epoch := range []uint64{1, 0, 2} {
		token, _, err := p.issuer.SignToken(auth.TokenTerms{Scope: auth.ScopeParticipant, Subject: "alice", Lifetime: time.Hour, Epoch: epoch})
		require.NoError(t, err)
		renewed, err := p.newTokenClient(0, token).RenewToken(ctx, &pb.RenewTokenRequest{})
		if epoch != 1 {
			expectCode(t, err, connect.CodeUnauthenticated)
			continue
		}
		require.NoError(t, err)
		require.NoError(t, checkToken(ctx, p.newTokenClient(1, renewed.Token)))
	}
}

// decodeRegistryQuery skips the first byte, which marks a request of the registry.
func decodeRegistryQuery(payload []byte) *pb.RegistryQuery {
	query := &pb.RegistryQuery{}
	_ = query.UnmarshalVT(payload[1:])
	return query
}

func TestTokenThatIsIssuedDuringARemovalFollowsItsRevocation(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	earlier, issueChecks := p.newPostdatedClient(t), make(chan struct{}, 1)
	var issue errgroup.Group
	var issued *pb.IssueTokenResponse
	var checkCount atomic.Int64
	// The first check of the registry is the removal's last step before it revokes. It waits until the issue has added the
	// name again, and has either finished or made its second check.
	p.registryFilter.isBlocked.Store(new(func(payload []byte) bool {
		if decodeRegistryQuery(payload).UnfinishedRemovalName == "" {
			return false
		}
		if count := checkCount.Add(1); count > 2 {
			wait.NotifyWaiter(issueChecks)
		} else if count == 1 {
			issue.Go(func() (err error) {
				defer wait.NotifyWaiter(issueChecks)
				issued, err = p.operators[1].IssueToken(ctx, newIssueRequest("alice"))
				return err
			})
			<-issueChecks
		}
		return false
	}))
	require.NoError(t, p.revokeAlice(ctx, 0, true))
	require.NoError(t, issue.Wait())
	expectCode(t, checkToken(ctx, earlier), connect.CodeUnauthenticated)
	require.NoError(t, checkToken(ctx, p.newTokenClient(0, issued.Token)))
}

func TestDelayedRemovalEndsNoLaterToken(t *testing.T) {
	t.Parallel()
	for _, requestID := range []string{"", "first"} {
		ctx, p := startGatewayPair(t)
		// The delayed attempt reads the epoch that the other one begins.
		var hasRepeated atomic.Bool
		laterTokens := make(chan string, 1)
		p.ledgerFilter.isBlocked.Store(new(func(payload []byte) bool {
			var query pb.LedgerQuery
			if query.UnmarshalVT(payload) == nil && query.GetStatus() != nil && !hasRepeated.Swap(true) {
				_, removalError := p.operators[1].RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "alice", RequestId: requestID})
				issued, issueError := p.operators[1].IssueToken(ctx, newIssueRequest("alice"))
				if err := errors.Join(removalError, issueError); err != nil {
					t.Errorf("the other attempt and the issue have error=%v, expected none", err)
				}
				laterTokens <- issued.GetToken()
			}
			return false
		}))
		response, err := p.operators[0].RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: "alice", RequestId: requestID})
		if err == nil && !response.Duplicate {
			t.Errorf("the delayed attempt with request_id=%q has succeeded, expected an error or a duplicate", requestID)
		}
		require.NoError(t, checkToken(ctx, p.newTokenClient(0, <-laterTokens)))
	}
}

func TestTokenFromAConcurrentRemovalIsValidIfItsSubjectIsAMember(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.TwoGateways...), apitest.NewTestContext(t)
	remover, issuer := f.NewGatewayClient(t, 0), f.NewGatewayClient(t, 1)
	var rounds errgroup.Group
	rounds.SetLimit(10)
	for index := range 100 {
		name := fmt.Sprint("member-", index)
		f.AddMembers(t, name)
		rounds.Go(func() error {
			removalErrors := make(chan error, 1)
			go func() {
				removalErrors <- apitest.GetError(remover.RemoveMember(ctx, &pb.RemoveMemberRequest{Participant: name}))
			}()
			time.Sleep(time.Duration(index) * time.Millisecond / 2)
			issued, issueError := issuer.IssueToken(ctx, newIssueRequest(name))
			if err := errors.Join(<-removalErrors, issueError); err != nil {
				return err
			}
			listed, err := remover.ListMembers(ctx, &pb.ListMembersRequest{Participant: name})
			if tokenError := checkToken(ctx, remover.WithToken(issued.Token)); err == nil && (tokenError == nil) != (listed.MemberCount == 1) {
				return fmt.Errorf("participant=%q has member_count=%d and token_error=%w", name, listed.MemberCount, tokenError)
			}
			return err
		})
	}
	require.NoError(t, rounds.Wait())
}

func TestRevocationWithoutShard1AndALedgerMeetsItsDeadline(t *testing.T) {
	t.Parallel()
	f := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "ledger_count=2")...)
	f.AddMembers(t, "alice")
	token := f.IssueTokenOfFastClock(t, "alice")
	f.KillNodes("coordinator")
	f.KillNodes("ledger/2")
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	response, err := f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})
	if err != nil || response.Unchecked || !slices.Equal(response.UnreachableLedgers, []uint32{2}) {
		t.Errorf("RevokeToken = {%v}, %v; expected unchecked=false and unreachable_ledgers=[2]", response, err)
	}
	apitest.ExpectRevoked(t, f.Operator, token)
}

func TestRevocationThatKnowsAnOldEpochIsConfirmedOnlyByAQuorum(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "ledger_count=3")...), apitest.NewTestContext(t)
	first := f.IssueThroughGateway(t, newIssueRequest("alice"))
	restartThird := f.KillNodes("ledger/3")
	require.NoError(t, apitest.GetError(f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})))
	second := f.IssueThroughGateway(t, newIssueRequest("alice"))

	// The new gateway reaches only the ledger that lacks epoch 1.
	restartGateway, restartMajority := f.KillNodes("gateway"), []func(){f.KillNodes("ledger/1"), f.KillNodes("ledger/2")}
	restartThird()
	restartGateway()
	clustertest.WaitUntil(t, func() error { return checkToken(ctx, f.Operator) })
	api, request := f.NewClientWithoutRetries(t), &pb.RevokeTokenRequest{Participant: "alice", RequestId: "second"}
	apitest.ExpectError(t, apitest.GetError(api.RevokeToken(ctx, request)), apierror.Unavailable, "not confirmed", "majority")
	apitest.ExpectRevoked(t, api, first.Token)
	apitest.ExpectError(t, apitest.GetError(api.IssueToken(ctx, newIssueRequest("alice"))), apierror.Unavailable, "majority")

	restartMajority[1]()
	if response, err := f.Operator.RevokeToken(ctx, request); response.GetEpoch() != 2 {
		t.Errorf("RevokeToken = {%v}, %v with a quorum, expected epoch=2", response, err)
	}
	apitest.ExpectRevoked(t, f.Operator, second.Token)
	require.NoError(t, checkToken(ctx, f.Operator.WithToken(f.IssueThroughGateway(t, newIssueRequest("alice")).Token)))
}

func TestDatedRevocationKeepsItsMeaningBesideEpochs(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.SingleProcessGroups...), apitest.NewTestContext(t)
	f.AddMembers(t, "alice")
	storeDatedRevocation(t, f, "alice", time.Now().Add(time.Hour))
	for _, isRegistryDown := range []bool{false, true} {
		issued := f.IssueThroughGateway(t, newIssueRequest("alice"))
		require.NoError(t, checkToken(ctx, f.Operator.WithToken(issued.Token)))
		if isRegistryDown {
			f.KillNodes("coordinator")
		}
		require.NoError(t, apitest.GetError(f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Participant: "alice"})))
		apitest.ExpectRevoked(t, f.Operator, issued.Token)
	}
}

// storeDatedRevocation revokes the tokens of participant like a gateway of release 0.4.0 whose clock is ahead at revokedAt.
// It returns once a gateway refuses them.
func storeDatedRevocation(t *testing.T, f *apitest.Fixture, participant string, revokedAt time.Time) {
	t.Helper()
	ledger := f.NewGroupClient(config.RoleLedger, 1)
	defer ledger.Close()
	command := &pb.LedgerCommand{Kind: &pb.LedgerCommand_RevokeToken{RevokeToken: &pb.RevokedToken{
		TokenId:     fmt.Sprintf("member/%x", sha256.Sum256([]byte(participant))),
		ExpiresAtMs: revokedAt.Add(auth.MaxTokenLifetime).UnixMilli(),
	}}}
	batch := wire.AppendLedgerCommand(wire.StartWrites(nil, wire.Actor{}), command)
	if _, err := ledger.Execute(t.Context(), batch, replica.PriorityHigh); err != nil {
		t.Fatalf("revoke the tokens of participant=%q: %v", participant, err)
	}
	api := f.Operator.WithToken(f.IssueParticipantToken(participant))
	clustertest.WaitUntil(t, func() error {
		_, err := api.GetIdentity(t.Context(), &pb.GetIdentityRequest{})
		if client.GetError(err).GetCode() != pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED {
			return fmt.Errorf("a token of participant=%q has error=%w, expected a revoked token", participant, err)
		}
		return nil
	})
}

func TestRemovalIsVisibleOnEveryGatewayWhenItReturns(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	require.NoError(t, apitest.GetError(p.operators[1].AddMember(ctx, &pb.AddMemberRequest{Participant: "bob"})))
	require.NoError(t, p.revokeAlice(ctx, 0, true))
	posts := []*pb.PostObligationRequest{apitest.NewPost(1, "bob", "1", "alice", 5).GetPost()}
	checked, err := p.operators[1].CheckObligations(ctx, &pb.PostObligationsRequest{Obligations: posts})
	if err != nil || checked.Results[0].Error.GetCode() != apierror.NotFound {
		t.Errorf("CheckObligations = {%v}, %v for a removed creditor, expected NOT_FOUND", checked, err)
	}
	// The ledger accepts this addition only from a gateway that has read the removal.
	p.depositFunds(ctx, t, "addition")
}
