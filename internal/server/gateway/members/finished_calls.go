package members

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// An attempt that its client has abandoned can reach a gateway after another attempt has succeeded. A call that changes
// a membership or revokes a member's tokens therefore records its key as its last step, and an attempt that finds the
// key changes nothing. The registry holds the keys of the former calls, and the ledgers those of the latter, which must
// work without the registry.

// BuildCallKey returns "" for an empty requestID.
func BuildCallKey(method, requestID string, participants ...string) (string, *pb.Error) {
	if err := apierror.ValidateOptionalID("request_id", requestID); err != nil || requestID == "" {
		return "", err
	}
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%s %+q %+q", method, requestID, participants))), nil
}

// finishCall records callKey in the registry, unless it is empty.
func (d *Directory) finishCall(ctx context.Context, callKey string) *pb.Error {
	if callKey == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, RegistryTimeout)
	defer cancel()
	_, err := d.ExecuteCommand(ctx, &pb.RegistryCommand{Kind: &pb.RegistryCommand_FinishCall{FinishCall: callKey}})
	if err != nil {
		return pb.NewError(apierror.Unavailable, "the call is in effect, but its last step has failed: %s", err.Message)
	}
	return nil
}

// finishMemberCall is finishCall for a call that changes one member. With subject, "cluster reapply" can omit the
// call's key if it cannot repeat that change.
func (d *Directory) finishMemberCall(ctx context.Context, subject registry.CallSubject) *pb.Error {
	if subject.CallKey == "" {
		return nil
	}
	if err := d.finishCall(ctx, subject.EncodeKey()); err != nil {
		return err
	}
	return d.finishCall(ctx, subject.CallKey)
}

// readCallState is readTotals that also sets IsCallFinished for callKey.
func (d *Directory) readCallState(ctx context.Context, callKey string) (*pb.RegistryResult, *pb.Error) {
	kind := &pb.RegistryQuery_FindMembers{FindMembers: &pb.MemberNames{}}
	return d.ExecuteQuery(ctx, &pb.RegistryQuery{Kind: kind, CallKey: callKey})
}

// IsReappliedCall reports whether "cluster reapply" has stored the key of a revocation in the registry. It returns false
// without a quick answer, because a revocation must work without the registry.
func (d *Directory) IsReappliedCall(ctx context.Context, callKey string) bool {
	if callKey == "" {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, groupclient.ProbeTimeout)
	defer cancel()
	state, _ := d.readCallState(ctx, callKey)
	return state.GetIsCallFinished()
}
