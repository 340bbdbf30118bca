package gateway

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// An attempt that its client has abandoned can reach a gateway after another attempt has succeeded. A call that changes
// a membership or revokes a member's tokens therefore records its key as its last step, and an attempt that finds the
// key changes nothing. The registry holds the keys of the former calls, and the ledgers those of the latter, which must
// work without the registry.

// buildCallKey returns "" for an empty requestID.
func buildCallKey(method, requestID string, participants ...string) (string, *pb.Error) {
	if err := apierror.ValidateOptionalID("request_id", requestID); err != nil || requestID == "" {
		return "", err
	}
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%s %+q %+q", method, requestID, participants))), nil
}

// finishCall records callKey in the registry, unless it is empty.
func (d *memberDirectory) finishCall(ctx context.Context, callKey string) *pb.Error {
	if callKey == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, registryTimeout)
	defer cancel()
	_, err := d.executeCommand(ctx, &pb.RegistryCommand{Kind: &pb.RegistryCommand_FinishCall{FinishCall: callKey}})
	// The registry refuses the command before version 5.
	if err == nil || err.Code == apierror.InvalidArgument {
		return nil
	}
	return newUnfinishedCallError(err)
}

// finishMemberCall is finishCall for a call that changes one member. With subject, "cluster reapply" can omit the
// call's key if it cannot repeat that change.
func (d *memberDirectory) finishMemberCall(ctx context.Context, subject registry.CallSubject) *pb.Error {
	if subject.CallKey == "" {
		return nil
	}
	if err := d.finishCall(ctx, subject.EncodeKey()); err != nil {
		return err
	}
	return d.finishCall(ctx, subject.CallKey)
}

// readCallState is readTotals that also sets IsCallFinished for callKey.
func (d *memberDirectory) readCallState(ctx context.Context, callKey string) (*pb.RegistryResult, *pb.Error) {
	kind := &pb.RegistryQuery_FindMembers{FindMembers: &pb.MemberNames{}}
	return d.executeQuery(ctx, &pb.RegistryQuery{Kind: kind, CallKey: callKey})
}

func newUnfinishedCallError(cause *pb.Error) *pb.Error {
	return pb.NewError(apierror.Unavailable, "the call is in effect, but its last step has failed: %s", cause.Message)
}

// getFinishedCallID names the entry for callKey among the ledgers' revocations, or is empty if callKey is.
// No token has such an ID.
func getFinishedCallID(callKey string) string {
	if callKey == "" {
		return ""
	}
	return "call/" + callKey
}

// repeatFinishedRevocation answers a finished call. It stores the present revocation of participant again.
// isListed is false if the registry has not answered this attempt, which then does not wait for it again.
func (g *Gateway) repeatFinishedRevocation(
	ctx context.Context, participant string, isListed bool,
) (*pb.RevokeTokenResponse, error) {
	revocation := g.tokens.getRevocation(getMemberRevocationID(participant))
	if revocation == nil {
		// The entries are copied between the ledgers in any order.
		return nil, errRevocationsUnknown
	}
	response, err := g.revokeTokens(ctx, []*pb.RevokedToken{revocation}, participant)
	if err != nil {
		return nil, err
	}
	if isListed {
		g.sendRevocationAction(ctx, revocation)
	}
	response.Duplicate = true
	response.Unchecked = !isListed && slices.ContainsFunc(g.tokens.listCutoffs(), func(cutoff revocationCutoff) bool {
		return cutoff.memberRevocationID == revocation.TokenId
	})
	return response, nil
}
