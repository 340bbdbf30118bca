package client_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/cervane/cervane/client"
	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/require"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/cervanev1connect"
)

const codeUnauthenticated = pb.ErrorCode_ERROR_CODE_UNAUTHENTICATED

func TestOnlyAVerdictEndsUncertainty(t *testing.T) {
	expectedCodes := map[pb.ErrorCode]pb.ErrorCode{
		codeUnauthenticated:                        codeUnavailable,
		pb.ErrorCode_ERROR_CODE_INTERNAL:           codeUnavailable,
		pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER:     codeUnavailable,
		pb.ErrorCode_ERROR_CODE_BATCH_TOO_LARGE:    codeUnavailable,
		pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS: pb.ErrorCode_ERROR_CODE_INSUFFICIENT_FUNDS,
	}
	for lastCode, expectedCode := range expectedCodes {
		for methodName, post := range postMethods {
			t.Run(lastCode.String()+"/"+methodName, func(t *testing.T) {
				_, config := startServer(t, &scriptedGateway{failures: []pb.ErrorCode{codeUnavailable, lastCode}})
				err := post(t.Context(), newClient(t, config), &pb.PostObligationRequest{Id: "debt"})
				if client.GetError(err).GetCode() != expectedCode {
					t.Errorf("error is %v, expected code=%s", err, expectedCode)
				}
			})
		}
	}
}

func TestOverloadAtTheRetryTimeoutKeepsUncertainty(t *testing.T) {
	for methodName, post := range postMethods {
		t.Run(methodName, func(t *testing.T) {
			failures := []pb.ErrorCode{codeUnavailable}
			for range 100 {
				failures = append(failures, codeOverloaded)
			}
			_, config := startServer(t, &scriptedGateway{failures: failures})
			config.RetryTimeout = client.DefaultRetryTimeout / 100
			err := post(t.Context(), newClient(t, config), &pb.PostObligationRequest{Id: "debt"})
			if client.GetError(err).GetCode() != codeUnavailable {
				t.Errorf("error is %v, expected code=%s", err, codeUnavailable)
			}
		})
	}
}

// lostReplyGateway applies its first batch, and loses the reply.
type lostReplyGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
	hasApplied atomic.Bool
}

func (g *lostReplyGateway) WriteBatch(context.Context, *pb.WriteBatchRequest) (*pb.WriteBatchResponse, error) {
	if err := g.loseFirstReply(); err != nil {
		return nil, err
	}
	return &pb.WriteBatchResponse{Results: []*pb.WriteResult{
		{Duplicate: true}, {Index: 1, Error: pb.NewError(codeOverloaded, "ledger=2 is overloaded")},
	}}, nil
}

func (g *lostReplyGateway) loseFirstReply() error {
	if !g.hasApplied.Swap(true) {
		return contract.EncodeError(pb.NewError(codeUnavailable, "the reply was lost"))
	}
	return nil
}

func (g *lostReplyGateway) RemoveMember(context.Context, *pb.RemoveMemberRequest) (*pb.RemoveMemberResponse, error) {
	return &pb.RemoveMemberResponse{Duplicate: true}, g.loseFirstReply()
}

func (g *lostReplyGateway) RevokeToken(context.Context, *pb.RevokeTokenRequest) (*pb.RevokeTokenResponse, error) {
	return &pb.RevokeTokenResponse{Duplicate: true}, g.loseFirstReply()
}

func TestOnlyAResentDuplicateOfAMemberCallIsMarked(t *testing.T) {
	_, removalConfig := startServer(t, &lostReplyGateway{})
	_, revocationConfig := startServer(t, &lostReplyGateway{})
	for _, isResent := range []bool{true, false} {
		removed, err := newClient(t, removalConfig).RemoveMember(t.Context(), &pb.RemoveMemberRequest{})
		require.NoError(t, err)
		revoked, err := newClient(t, revocationConfig).RevokeToken(t.Context(), &pb.RevokeTokenRequest{})
		require.NoError(t, err)
		if removed.Resent != isResent || revoked.Resent != isResent {
			t.Errorf("removal=%v and revocation=%v, expected resent=%t", removed, revoked, isResent)
		}
	}
}

func TestItemsOfAResentBatchKeepUncertainty(t *testing.T) {
	_, config := startServer(t, &lostReplyGateway{})
	api := newClient(t, config)
	for _, isResent := range []bool{true, false} {
		response, err := api.WriteBatch(t.Context(), &pb.WriteBatchRequest{})
		require.NoError(t, err)
		if results := response.Results; results[0].Resent != isResent ||
			(results[1].Error.Code == codeUnavailable) != isResent {
			t.Errorf("results=%v, expected resent and UNAVAILABLE to be %t", results, isResent)
		}
	}
}

// expiringGateway answers the first write of its first stream, and ends that stream at the second.
// It refuses later streams unless they have renewedToken.
type expiringGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
	streamCount atomic.Int64
}

const renewedToken = "renewed"

func (g *expiringGateway) RenewToken(context.Context, *pb.RenewTokenRequest) (*pb.IssueTokenResponse, error) {
	return &pb.IssueTokenResponse{Token: renewedToken, Identity: &pb.Identity{}}, nil
}

func (g *expiringGateway) WriteStream(
	_ context.Context, stream *connect.BidiStream[pb.WriteBatchRequest, pb.WriteBatchResponse],
) error {
	isRenewed := stream.RequestHeader().Get("Authorization") == "Bearer "+renewedToken
	if isFirst := g.streamCount.Add(1) == 1; isFirst || isRenewed {
		if _, err := stream.Receive(); err != nil {
			return err
		}
		if err := stream.Send(&pb.WriteBatchResponse{Results: []*pb.WriteResult{{Duplicate: !isFirst}}}); err != nil {
			return err
		}
		if _, err := stream.Receive(); err != nil {
			return err
		}
	}
	return contract.EncodeError(pb.NewError(codeUnauthenticated, "the token has expired"))
}

func TestWriteInFlightAtTheEndOfAToken(t *testing.T) {
	for _, isRenewed := range []bool{false, true} {
		_, config := startServer(t, &expiringGateway{})
		api := newClient(t, config)
		writer := api.NewWriter(client.PipelineOptions{})
		var last *pb.WriteResult
		for index := range 2 {
			if index == 1 && isRenewed {
				require.NoError(t, api.KeepTokenRenewed(t.Context(), nil))
			}
			require.NoError(t, writer.Send(t.Context(), &pb.Write{}, func(result *pb.WriteResult) { last = result }))
			require.NoError(t, writer.Flush(t.Context()))
		}
		writer.Close()
		if isRenewed && (last.Error != nil || !last.Resent) {
			t.Errorf("with a renewal, result={%v}, expected a resent duplicate", last)
		} else if !isRenewed && last.Error.GetCode() != codeUnavailable {
			t.Errorf("without a renewal, result={%v}, expected code=%s", last, codeUnavailable)
		}
	}
}

// closingGateway accepts successCount calls of CloseDay, and fails the later ones with failureCode.
type closingGateway struct {
	cervanev1connect.UnimplementedClearingServiceHandler
	successCount int64
	failureCode  pb.ErrorCode
	callCount    atomic.Int64
}

func (g *closingGateway) CloseDay(context.Context, *pb.CloseDayRequest) (*pb.BusinessDay, error) {
	if g.callCount.Add(1) > g.successCount {
		return nil, contract.EncodeError(pb.NewError(g.failureCode, "scripted failure"))
	}
	return &pb.BusinessDay{Phase: pb.DayBegun}, nil
}

func TestFailedPollIsNoRejectionOfTheClose(t *testing.T) {
	for _, failureCode := range []pb.ErrorCode{codeUnauthenticated, codeOverloaded} {
		for successCount, expectedCode := range []pb.ErrorCode{failureCode, codeUnavailable} {
			_, config := startServer(t, &closingGateway{successCount: int64(successCount), failureCode: failureCode})
			config.RetryTimeout = -1
			_, err := newClient(t, config).CloseDayAndWait(t.Context(), &pb.CloseDayRequest{Date: "2027-01-04"})
			if client.GetError(err).GetCode() != expectedCode || !strings.Contains(err.Error(), "scripted failure") {
				t.Errorf("success_count=%d: error=%v, expected code=%s and the cause", successCount, err, expectedCode)
			}
		}
	}
}

func (g *scriptedGateway) RemoveMember(
	_ context.Context, request *pb.RemoveMemberRequest,
) (*pb.RemoveMemberResponse, error) {
	if err := g.recordAttempt(request.RequestId); err != nil {
		return nil, contract.EncodeError(err)
	}
	return &pb.RemoveMemberResponse{}, nil
}

func TestOnlyTheAttemptsOfOneCallShareAGeneratedRequestID(t *testing.T) {
	gateway := &scriptedGateway{failures: []pb.ErrorCode{codeUnavailable}}
	_, config := startServer(t, gateway)
	api, reused := newClient(t, config), &pb.RemoveMemberRequest{}
	for _, request := range []*pb.RemoveMemberRequest{reused, reused, {RequestId: "given"}} {
		_, err := api.RemoveMember(t.Context(), request)
		require.NoError(t, err)
	}
	gateway.mutex.Lock()
	defer gateway.mutex.Unlock()
	if ids := gateway.attemptedIDs; len(ids) != 4 || ids[0] != ids[1] || ids[1] == ids[2] || ids[3] != "given" {
		t.Errorf(`the gateway got IDs %q, expected one ID twice, another ID, and "given"`, ids)
	}
}

func TestRejectionByARetiredLedgerIsAVerdict(t *testing.T) {
	for message, isVerdict := range map[string]bool{
		"ledger=2 is retired; once the cause is removed, post it with attempt=1":                    true,
		`request_id="wire" was rejected with UNKNOWN_LEDGER on ledger=2; use a new ID to try again`: true,
		"ledger=4, expected 1 to 3": false,
	} {
		if err := pb.NewError(pb.ErrorCode_ERROR_CODE_UNKNOWN_LEDGER, "%s", message); client.IsVerdict(err) != isVerdict {
			t.Errorf("error=%v, expected IsVerdict=%t", err, isVerdict)
		}
	}
}
