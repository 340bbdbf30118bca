package members

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/cervane/cervane/internal/api/apierror"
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

// readCallState is readTotals that also sets IsCallFinished for callKey.
func (d *Directory) readCallState(ctx context.Context, callKey string) (*pb.RegistryResult, *pb.Error) {
	kind := &pb.RegistryQuery_FindMembers{FindMembers: &pb.MemberNames{}}
	return d.ExecuteQuery(ctx, &pb.RegistryQuery{Kind: kind, CallKey: callKey})
}
