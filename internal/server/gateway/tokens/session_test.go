package tokens_test

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/require"
	"github.com/cervane/cervane/internal/lab/apitest"
	"github.com/cervane/cervane/internal/lab/fault"
	"github.com/cervane/cervane/internal/operator/cluster/clustertest"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

const gateErrorText = "cannot read the revoked tokens"

// readMethodPattern includes RenewToken, whose result has the ID of the revoked token.
var readMethodPattern = regexp.MustCompile(`^(Get|List|Watch|Stream|Explain|RenewToken$)`)

// getFirstItemError sends one message on the write stream named method, and returns the error of its first result.
func getFirstItemError(t *testing.T, api *client.Client, method string) *pb.Error {
	switch ctx := apitest.NewTestContext(t); method {
	case "WriteStream":
		stream, err := api.WriteStream(ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&pb.WriteBatchRequest{Writes: []*pb.Write{apitest.NewDeposit(1, "added", "wire", 1)}}))
		response, err := stream.Receive()
		require.NoError(t, err)
		return response.Results[0].Error
	case "SubmitCycleStream":
		stream, err := api.SubmitCycleStream(ctx)
		require.NoError(t, err)
		submissions := []*pb.CycleSubmission{apitest.NewSubmission("submitted", 1, 1, 1)}
		require.NoError(t, stream.Send(&pb.SubmitCyclesRequest{Submissions: submissions}))
		response, err := stream.Receive()
		require.NoError(t, err)
		return response.Results[0].Error
	}
	t.Fatalf("method=%s is a write stream without a test case", method)
	return nil
}

func TestRevokedTokenCallsNoWriteMethodOnAGatewayWithoutLedgers(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.TwoGateways...), apitest.NewTestContext(t)
	f.Operator = f.NewGatewayClient(t, 1)
	leaked, valid := issueOperatorToken(t, f.Operator, "leaked"), issueOperatorToken(t, f.Operator, "valid")
	leakedAuditor := f.IssueThroughGateway(t, &pb.IssueTokenRequest{Role: pb.TokenRole_TOKEN_ROLE_AUDITOR, Subject: "attestor"})
	staleAPI, staleHTTP, auditorHTTP := f.NewGatewayClient(t, 0), f.NewPlainClient(t), f.NewPlainClient(t)
	staleHTTP.Token, auditorHTTP.Token = leaked.Token, leakedAuditor.Token
	require.NoError(t, apitest.GetError(staleAPI.GetIdentity(ctx, &pb.GetIdentityRequest{})))

	_, resumeGateway := f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "gateway-1"})
	for _, token := range []string{leaked.Token, leakedAuditor.Token} {
		require.NoError(t, apitest.GetError(f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: token})))
	}
	restartLedger := f.KillNodes("ledger/1")
	// The calls begin after the promised 2.5 s.
	time.Sleep(3 * time.Second)
	resumeGateway()

	// The other methods get an empty request, which their handlers would refuse with another error.
	requests := map[string]proto.Message{
		"AddMember":   &pb.AddMemberRequest{Participant: "added"},
		"SubmitCycle": apitest.NewSubmission("submitted", 1, 1, 1),
		"RevokeToken": &pb.RevokeTokenRequest{Token: valid.Token},
	}
	var calls sync.WaitGroup
	methods := pb.File_cervane_v1_api_proto.Services().Get(0).Methods()
	for index := range methods.Len() {
		method, name := methods.Get(index), string(methods.Get(index).Name())
		if readMethodPattern.MatchString(name) {
			continue
		}
		checkRefusal := func(t *testing.T) {
			if method.IsStreamingClient() {
				apitest.ExpectError(t, getFirstItemError(t, staleAPI.WithToken(leaked.Token), name), apierror.Unavailable, gateErrorText)
				return
			}
			body := "{}"
			if request := requests[name]; request != nil {
				body = protojson.Format(request)
			}
			caller := staleHTTP
			if name == "AttestEvents" {
				caller = auditorHTTP
			}
			status, _, content := caller.SendRequest(t, http.MethodPost,
				"/"+cervanev1connect.ClearingServiceName+"/"+name, "application/json", body)
			if status != http.StatusServiceUnavailable || !strings.Contains(string(content), gateErrorText) {
				t.Errorf("status=%d body=%s, expected 503 and %q", status, content, gateErrorText)
			}
		}
		calls.Go(func() { t.Run(name, checkRefusal) })
	}
	calls.Wait()
	require.NoError(t, apitest.GetError(staleAPI.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})))

	restartLedger()
	clustertest.WaitUntil(t, func() error {
		if _, err := staleAPI.WithToken(valid.Token).GetIdentity(ctx, &pb.GetIdentityRequest{}); err != nil {
			return fmt.Errorf("the token that a revoked caller has revoked has error=%w, expected none", err)
		}
		return nil
	})
	apitest.ExpectRevoked(t, staleAPI, leaked.Token)
	require.NoError(t, apitest.GetError(f.Operator.WithToken(valid.Token).GetIdentity(ctx, &pb.GetIdentityRequest{})))
	apitest.ExpectError(t, apitest.GetError(f.Operator.GetCycle(ctx, &pb.GetCycleRequest{SubmissionId: "submitted"})), apierror.NotFound)
	if members, err := f.Operator.ListMembers(ctx, &pb.ListMembersRequest{}); err != nil || members.MemberCount != 0 {
		t.Errorf("ListMembers returned {%v}, %v, expected no member", members, err)
	}
}

func TestRevocationDuringAnOutageOfEveryLedgerActsAndIsPassedOn(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, apitest.TwoGateways...), apitest.NewTestContext(t)
	first := f.NewClient(t, func(config *client.Config) {
		config.Addresses, config.RetryTimeout = config.Addresses[:1], -1
	})
	token, second := issueOperatorToken(t, first, "leaked").Token, f.NewGatewayClient(t, 1)
	restartLedger := f.KillNodes("ledger/1")
	// The gateway's last answer from a ledger must be older than 2.5 s.
	time.Sleep(3 * time.Second)
	apitest.ExpectError(t, apitest.GetError(first.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: token})), apierror.Unavailable)
	apitest.ExpectRevoked(t, first, token)
	restartLedger()
	clustertest.WaitUntil(t, func() error {
		apitest.ExpectRevoked(t, first, token)
		_, err := second.WithToken(token).GetIdentity(ctx, &pb.GetIdentityRequest{})
		if client.GetError(err).GetCode() != apierror.Unauthenticated {
			return fmt.Errorf("the other gateway answers with error=%w, expected a revoked token", err)
		}
		return nil
	})
}

func TestRevokedTokenDoesNotWriteThroughAGatewayThatMissedTheRevocation(t *testing.T) {
	t.Parallel()
	for _, action := range []fault.Action{fault.ActionPause, fault.ActionPartition} {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			f := apitest.StartFixture(t, apitest.TwoGateways...)
			f.Operator = f.NewGatewayClient(t, 0)
			f.ApplyWrites(t, apitest.NewDeposit(1, "alice", "wire", 5))
			token, ctx := f.IssueParticipantToken("alice"), apitest.NewTestContext(t)
			alice, key := f.NewGatewayClient(t, 1).WithToken(token), &pb.GetAccountRequest{Ledger: 1, Participant: "alice"}
			require.NoError(t, apitest.GetError(alice.GetAccount(ctx, key)))
			_, endFault := f.InjectFault(fault.Fault{Action: action, Target: "gateway-2"})
			require.NoError(t, apitest.GetError(f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: token})))
			// The withdrawal is sent after the promised 2.5 s, and is in the gateway when that returns.
			time.Sleep(3 * time.Second)
			time.AfterFunc(500*time.Millisecond, endFault)
			_, err := alice.Withdraw(ctx, &pb.FundsRequest{Ledger: 1, RequestId: "theft", Amount: 5})
			account, readError := f.Operator.GetAccount(ctx, key)
			if err == nil || account.GetBalance() != 5 {
				t.Errorf("error=%v and balance=%d (%v), expected an error and 5", err, account.GetBalance(), readError)
			}
		})
	}
}

func TestWritesAreAnsweredAfterTheirTokenHasEnded(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "ledger.2.commit_delay=2s")...), apitest.NewTestContext(t)
	f.AddMembers(t, "alice", "bob")
	token := f.IssueParticipantToken("alice")
	alice := f.NewClientWithoutRetries(t).WithToken(token)
	// Once the post on ledger 1 has applied, the one on ledger 2 has been sent.
	newRequest := func(id string) *pb.WriteBatchRequest {
		return &pb.WriteBatchRequest{Writes: []*pb.Write{apitest.NewPost(2, "", id, "bob", 1), apitest.NewPost(1, "", id, "bob", 1)}}
	}
	var calls errgroup.Group
	calls.Go(func() error { return apitest.GetError(alice.WriteBatch(ctx, newRequest("batch"))) })
	stream, err := alice.WriteStream(ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(newRequest("stream")))
	for _, id := range []string{"batch", "stream"} {
		clustertest.WaitUntil(t, func() error {
			return apitest.GetError(f.Operator.GetObligation(ctx, &pb.GetObligationRequest{Ledger: 1, Debtor: "alice", Id: id}))
		})
	}
	require.NoError(t, apitest.GetError(f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: token})))
	if err := calls.Wait(); err != nil {
		t.Errorf("the batch failed with %v, expected its verdicts", err)
	}
	for resultCount := 0; resultCount < 2; {
		response, err := stream.Receive()
		require.NoError(t, err)
		resultCount += len(response.Results)
	}
	apitest.ExpectError(t, apitest.GetError(stream.Receive()), apierror.Unauthenticated, "revoked")
}

func TestSubmissionIsUncertainAfterItsTokenHasEnded(t *testing.T) {
	t.Parallel()
	f, ctx := apitest.StartFixture(t, append(apitest.SingleProcessGroups, "lock_timeout=20s")...), apitest.NewTestContext(t)
	submission := f.PrepareCycle(t, "pending", 5, 1, 2)
	f.WithdrawMandate(t, "pending-0")
	token := issueOperatorToken(t, f.Operator, "olga").Token
	olga := f.NewClientWithoutRetries(t).WithToken(token)
	var calls errgroup.Group
	calls.Go(func() error { return apitest.GetError(olga.SubmitCycle(ctx, submission)) })
	f.WaitForLeg(t, "pending-0", pb.LegReserved)
	require.NoError(t, apitest.GetError(f.Operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: token})))
	apitest.ExpectError(t, calls.Wait(), apierror.Unavailable, "revoked")
}

// The first gateway has verified the token before its expiry, and the second has not.
func TestRefusalOfAnExpiredTokenHasItsAge(t *testing.T) {
	t.Parallel()
	ctx, p := startGatewayPair(t)
	request := newIssueRequest("alice")
	request.LifetimeMs = 2000
	issued, err := p.operators[0].IssueToken(ctx, request)
	require.NoError(t, err)
	_, _ = p.newTokenClient(0, issued.Token).GetIdentity(ctx, &pb.GetIdentityRequest{})
	expiresAt := time.UnixMilli(issued.Identity.ExpiresAtMs)
	time.Sleep(time.Until(expiresAt) + 100*time.Millisecond)
	for index := range 2 {
		_, err := p.newTokenClient(index, issued.Token).GetIdentity(ctx, &pb.GetIdentityRequest{})
		if ageMS := client.GetError(err).GetExpiredForMs(); ageMS < 100 || ageMS > time.Since(expiresAt).Milliseconds()+1 {
			t.Errorf("gateway %d has error=%v and expired_for_ms=%d, expected the time since %s", index, err, ageMS, expiresAt)
		}
	}
}
