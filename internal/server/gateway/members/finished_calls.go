package members

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/cervane/cervane/internal/api/apierror"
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

// FinishCall records callKey in the registry, unless it is empty.
func (d *Directory) FinishCall(ctx context.Context, callKey string) *pb.Error {
	if callKey == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, RegistryTimeout)
	defer cancel()
	_, err := d.ExecuteCommand(ctx, &pb.RegistryCommand{Kind: &pb.RegistryCommand_FinishCall{FinishCall: callKey}})
	// The registry refuses the command before version 5.
	if err == nil || err.Code == apierror.InvalidArgument {
		return nil
	}
	return NewUnfinishedCallError(err)
}

// FinishMemberCall is finishCall for a call that changes one member. With subject, "cluster reapply" can omit the
// call's key if it cannot repeat that change.
func (d *Directory) FinishMemberCall(ctx context.Context, subject registry.CallSubject) *pb.Error {
	if subject.CallKey == "" {
		return nil
	}
	if err := d.FinishCall(ctx, subject.EncodeKey()); err != nil {
		return err
	}
	return d.FinishCall(ctx, subject.CallKey)
}

// ReadCallState is readTotals that also sets IsCallFinished for callKey.
func (d *Directory) ReadCallState(ctx context.Context, callKey string) (*pb.RegistryResult, *pb.Error) {
	kind := &pb.RegistryQuery_FindMembers{FindMembers: &pb.MemberNames{}}
	return d.ExecuteQuery(ctx, &pb.RegistryQuery{Kind: kind, CallKey: callKey})
}

func NewUnfinishedCallError(cause *pb.Error) *pb.Error {
	return pb.NewError(apierror.Unavailable, "the call is in effect, but its last step has failed: %s", cause.Message)
}
