package members

import (
	"context"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// removalTimeout bounds the steps of a removal. Each call of the registry also has RegistryTimeout.
	removalTimeout = time.Minute
	// removalPollInterval separates the reads of an attempt that awaits a later removal of its name.
	removalPollInterval = 50 * time.Millisecond
)

// Revoker writes to the ledgers' revocations.
type Revoker interface {
	// PublishRemoval stores on every ledger that participant was removed with removalSequence. A gateway that can write to
	// a ledger thus learns of the removal, also if it cannot reach the registry, and the ledger refuses its writes until then.
	PublishRemoval(participant string, removalSequence uint64) *pb.Error
	// PrepareRevocation returns a function that revokes the tokens that participant has now.
	PrepareRevocation(ctx context.Context, participant string) (revokeTokens func() *pb.Error, _ *pb.Error)
}

// RemoveMember implements ClearingService. The member's empty accounts and its history stay.
func (s *Service) RemoveMember(ctx context.Context, request *pb.RemoveMemberRequest) (*pb.RemoveMemberResponse, error) {
	name := request.Participant
	callKey, keyError := BuildCallKey("RemoveMember", request.RequestId, name)
	if err := apierror.GetFirst(swap.ValidateParticipant("participant", name), keyError); err != nil {
		return nil, err
	}
	// This read comes first, because the client may repeat the call elsewhere and add the name again during any wait.
	totals, err := s.members.readCallState(ctx, callKey)
	if err != nil {
		return nil, err
	}
	if totals.IsCallFinished {
		return &pb.RemoveMemberResponse{Duplicate: true}, nil
	}
	matches, err := s.members.MatchNames(ctx, []string{name}, nil)
	if err != nil {
		return nil, err
	}
	attempt := &removal{service: s, name: name, callKey: callKey, wasRemoved: matches[name].isRemoved}
	if !attempt.wasRemoved {
		if lookalike := matches[name].Member; lookalike != name {
			return nil, s.members.ExplainNonMember(Reference{Field: "participant", Name: name}, Match{Member: lookalike})
		}
		if err := s.checkUnused(ctx, name); err != nil {
			return nil, err
		}
	}
	// The second check must run even if the client leaves.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), removalTimeout)
	defer cancel()
	isDuplicate, err := attempt.removeMember(ctx, totals.RemovalSequence)
	if err.GetRetryable() {
		return nil, pb.NewError(apierror.Unavailable, "the removal may be incomplete: %s", err.Message)
	} else if err != nil {
		return nil, err
	}
	access.LogAction(ctx, s.logger, "member removed", "participant", name, "duplicate", isDuplicate)
	return &pb.RemoveMemberResponse{Duplicate: isDuplicate}, nil
}

// removal is one attempt of RemoveMember.
type removal struct {
	service       *Service
	name, callKey string
	// wasRemoved is true if an earlier call has removed the name. It may have failed after that step.
	wasRemoved bool
	// sequence is the removal_sequence of this attempt's command.
	sequence uint64
	// isTracked is true if the registry stores that command as unfinished, which keeps gateways from issuing a token.
	isTracked bool
}

// removeMember removes the name unless it was added again after knownSequence. isDuplicate is true if another attempt has
// finished the call. After an error that is not retryable, the name is a member and has its tokens.
func (r *removal) removeMember(ctx context.Context, knownSequence uint64) (isDuplicate bool, _ *pb.Error) {
	directory := r.service.members
	r.isTracked = directory.Host.Client.GetVersion() >= machine.VersionUnfinishedRemovals
	result, err := directory.ExecuteCommand(ctx, &pb.RegistryCommand{
		Kind: &pb.RegistryCommand_RemoveMember{RemoveMember: r.name}, Action: access.NewActionTemplate(ctx),
		KnownRemovalSequence: &knownSequence, CallKey: r.callKey,
	})
	if err != nil || result.IsCallFinished {
		return err == nil, apierror.EnsureRetryable(err)
	}
	r.sequence = result.RemovalSequence
	directory.Cache.AddRemoval(r.name, r.sequence)
	// Each write that names the member either precedes the published removal on its ledger, or is refused.
	if err = r.service.revoker.PublishRemoval(r.name, r.sequence); err == nil {
		err = r.service.checkUnused(ctx, r.name)
	}
	if err != nil {
		return false, r.undoRemoval(ctx, err)
	}
	// The remaining steps cannot be undone.
	if isDuplicate, err = r.revokeTokens(ctx); isDuplicate || err != nil {
		return isDuplicate, apierror.EnsureRetryable(err)
	}
	directory.confirmRemoval(ctx, r.name, r.sequence)
	return false, directory.finishCall(ctx, r.callKey)
}

// undoRemoval adds the name again after cause, and returns the call's error. A name that was removed before this attempt
// stays removed unless it is in use.
func (r *removal) undoRemoval(ctx context.Context, cause *pb.Error) *pb.Error {
	if r.wasRemoved && cause.Retryable {
		return cause
	}
	if err := r.service.members.undoRemoval(ctx, r.name, r.sequence); err != nil {
		return apierror.EnsureRetryable(err)
	}
	r.service.members.confirmRemoval(ctx, r.name, r.sequence)
	return cause
}

// revokeTokens revokes the tokens only if the removal is still unfinished after they were read, because it could otherwise
// end a token that follows a later addition.
func (r *removal) revokeTokens(ctx context.Context) (isDuplicate bool, _ *pb.Error) {
	revokeTokens, err := r.service.revoker.PrepareRevocation(ctx, r.name)
	if err != nil {
		return false, err
	}
	for {
		state, err := r.service.members.readRemovalState(ctx, r.name, r.callKey)
		if err != nil || state.IsCallFinished {
			return err == nil, err
		}
		switch isRemoved := len(state.RemovedNames) > 0; {
		case state.UnfinishedRemovalSequence == r.sequence, isRemoved && !r.isTracked:
			return false, revokeTokens()
		case state.UnfinishedRemovalSequence != 0:
			// Another attempt has repeated the removal, and will revoke the tokens or undo it.
			wait.SleepUnlessDone(ctx, removalPollInterval)
		case isRemoved:
			// A jump of the registry's clock also ends an unfinished removal, so the tokens may not be revoked.
			return false, pb.NewError(apierror.Unavailable, "another call has removed participant=%+q", r.name)
		default:
			return false, pb.NewError(apierror.Unavailable, "participant=%+q has been added again during this call", r.name)
		}
	}
}

// readRemovalState looks up name, its unfinished removal and callKey.
func (d *Directory) readRemovalState(ctx context.Context, name, callKey string) (*pb.RegistryResult, *pb.Error) {
	kind := &pb.RegistryQuery_FindMembers{FindMembers: &pb.MemberNames{Names: []*pb.MemberName{{Name: name}}}}
	query := &pb.RegistryQuery{Kind: kind, CallKey: callKey}
	if d.Host.Client.GetVersion() >= machine.VersionUnfinishedRemovals {
		query.UnfinishedRemovalName = name
	}
	return d.ExecuteQuery(ctx, query)
}

// HasActiveRemoval reports whether name is removed, or a removal may yet revoke its tokens.
func (d *Directory) HasActiveRemoval(ctx context.Context, name string) (bool, *pb.Error) {
	state, err := d.readRemovalState(ctx, name, "")
	return len(state.GetRemovedNames()) > 0 || state.GetUnfinishedRemovalSequence() != 0, err
}

// checkUnused fails if participant has funds or an open debt, in either direction, on any ledger.
// An open leg towards it pays such a debt.
func (s *Service) checkUnused(ctx context.Context, participant string) *pb.Error {
	return apierror.GetFirst(concurrent.MapItems(s.groups.ListLedgers(), func(ledger *groupclient.Ledger) *pb.Error {
		executeQuery := func(query *pb.LedgerQuery) (*pb.LedgerQueryResult, *pb.Error) {
			return ledger.ExecuteQuery(ctx, query)
		}
		return swap.CheckUnused(participant, ledger.Name, access.GetCaller(ctx).MayRead(), executeQuery)
	})...)
}
