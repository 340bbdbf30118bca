package gateway_test

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/client"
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
	switch ctx := newTestContext(t); method {
	case "WriteStream":
		stream, err := api.WriteStream(ctx)
		requireNoError(t, err)
		requireNoError(t, stream.Send(&pb.WriteBatchRequest{Writes: []*pb.Write{newDeposit(1, "added", "wire", 1)}}))
		response, err := stream.Receive()
		requireNoError(t, err)
		return response.Results[0].Error
	case "SubmitCycleStream":
		stream, err := api.SubmitCycleStream(ctx)
		requireNoError(t, err)
		submissions := []*pb.CycleSubmission{newSubmission("submitted", 1, 1, 1)}
		requireNoError(t, stream.Send(&pb.SubmitCyclesRequest{Submissions: submissions}))
		response, err := stream.Receive()
		requireNoError(t, err)
		return response.Results[0].Error
	}
	t.Fatalf("method=%s is a write stream without a test case", method)
	return nil
}

func TestRevokedTokenCallsNoWriteMethodOnAGatewayWithoutLedgers(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, twoGateways...), newTestContext(t)
	f.operator = f.newGatewayClient(t, 1)
	leaked, valid := issueOperatorToken(t, f.operator, "leaked"), issueOperatorToken(t, f.operator, "valid")
	staleAPI, staleHTTP := f.newGatewayClient(t, 0), f.newPlainClient(t)
	staleHTTP.token = leaked.Token
	requireNoError(t, getError(staleAPI.GetIdentity(ctx, &pb.GetIdentityRequest{})))

	_, resumeGateway := f.InjectFault(fault.Fault{Action: fault.ActionPause, Target: "gateway-1"})
	requireNoError(t, getError(f.operator.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: leaked.Token})))
	restartLedger := f.killNodes("ledger/1")
	// The calls begin after the promised 2.5 s.
	time.Sleep(3 * time.Second)
	resumeGateway()

	// The other methods get an empty request, which their handlers would refuse with another error.
	requests := map[string]proto.Message{
		"AddMember":   &pb.AddMemberRequest{Participant: "added"},
		"SubmitCycle": newSubmission("submitted", 1, 1, 1),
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
				expectError(t, getFirstItemError(t, staleAPI.WithToken(leaked.Token), name), unavailableCode, gateErrorText)
				return
			}
			body := "{}"
			if request := requests[name]; request != nil {
				body = protojson.Format(request)
			}
			status, _, content := staleHTTP.sendRequest(t, http.MethodPost,
				"/"+cervanev1connect.ClearingServiceName+"/"+name, "application/json", body)
			if status != http.StatusServiceUnavailable || !strings.Contains(string(content), gateErrorText) {
				t.Errorf("status=%d body=%s, expected 503 and %q", status, content, gateErrorText)
			}
		}
		calls.Go(func() { t.Run(name, checkRefusal) })
	}
	calls.Wait()
	requireNoError(t, getError(staleAPI.GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})))

	restartLedger()
	clustertest.WaitUntil(t, func() error {
		if _, err := staleAPI.WithToken(valid.Token).GetIdentity(ctx, &pb.GetIdentityRequest{}); err != nil {
			return fmt.Errorf("the token that a revoked caller has revoked has error=%w, expected none", err)
		}
		return nil
	})
	expectRevoked(t, staleAPI, leaked.Token)
	requireNoError(t, getError(f.operator.WithToken(valid.Token).GetIdentity(ctx, &pb.GetIdentityRequest{})))
	expectError(t, getError(f.operator.GetCycle(ctx, &pb.GetCycleRequest{SubmissionId: "submitted"})), notFoundCode)
	if members, err := f.operator.ListMembers(ctx, &pb.ListMembersRequest{}); err != nil || members.MemberCount != 0 {
		t.Errorf("ListMembers returned {%v}, %v, expected no member", members, err)
	}
}

func TestRevocationDuringAnOutageOfEveryLedgerActsAndIsPassedOn(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, twoGateways...), newTestContext(t)
	first := f.newClient(t, func(config *client.Config) {
		config.Addresses, config.RetryTimeout = config.Addresses[:1], -1
	})
	token, second := issueOperatorToken(t, first, "leaked").Token, f.newGatewayClient(t, 1)
	restartLedger := f.killNodes("ledger/1")
	// The gateway's last answer from a ledger must be older than 2.5 s.
	time.Sleep(3 * time.Second)
	expectError(t, getError(first.RevokeToken(ctx, &pb.RevokeTokenRequest{Token: token})), unavailableCode)
	expectRevoked(t, first, token)
	restartLedger()
	clustertest.WaitUntil(t, func() error {
		expectRevoked(t, first, token)
		_, err := second.WithToken(token).GetIdentity(ctx, &pb.GetIdentityRequest{})
		if client.GetError(err).GetCode() != unauthenticatedCode {
			return fmt.Errorf("the other gateway answers with error=%w, expected a revoked token", err)
		}
		return nil
	})
}
