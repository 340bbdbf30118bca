package gateway

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/gateway/members"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/registry"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// removalPropagationDelay is for the gateways of release 0.3.0, whose writes a ledger does not check against its
// removals. It lets them poll the registry or a ledger, and their earlier writes commit.
const removalPropagationDelay = 3 * members.MemberPollInterval

// removalTimeout bounds the steps of a removal. Each call of the registry also has RegistryTimeout.
const removalTimeout = time.Minute

// RemoveMember implements ClearingService. The member's empty accounts and its history stay.
func (g *Gateway) RemoveMember(ctx context.Context, request *pb.RemoveMemberRequest) (*pb.RemoveMemberResponse, error) {
	name := request.Participant
	callKey, keyError := members.BuildCallKey("RemoveMember", request.RequestId, name)
	if err := apierror.GetFirst(swap.ValidateParticipant("participant", name), keyError); err != nil {
		return nil, err
	}
	// This read comes first, because the client may repeat the call elsewhere and add the name again during any wait.
	totals, err := g.members.ReadCallState(ctx, callKey)
	if err != nil {
		return nil, err
	}
	if totals.IsCallFinished {
		return &pb.RemoveMemberResponse{Duplicate: true}, nil
	}
	matches, err := g.members.MatchNames(ctx, []string{name}, nil)
	if err != nil {
		return nil, err
	}
	// An earlier call may have failed after its first step.
	wasRemoved := matches[name].IsRemoved
	if !wasRemoved {
		if lookalike := matches[name].Member; lookalike != name {
			return nil, g.members.ExplainNonMember(members.Reference{Field: "participant", Name: name}, members.Match{Member: lookalike})
		}
		if err := g.checkUnused(ctx, name); err != nil {
			return nil, err
		}
	}
	// The second check must run even if the client leaves.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), removalTimeout)
	defer cancel()
	earlierTokens, isListed := g.buildRevocations(ctx, getMemberRevocationID(name), name, removalTimeout)
	if !isListed {
		return nil, newUnlistedTokensError(name)
	}
	removalSequence, err := g.publishRemoval(ctx, name, totals.RemovalSequence, callKey)
	if err == nil && removalSequence == 0 {
		return &pb.RemoveMemberResponse{Duplicate: true}, nil
	}
	if err == nil {
		time.Sleep(removalPropagationDelay)
		err = g.checkUnused(ctx, name)
	}
	if err != nil && removalSequence != 0 && (!wasRemoved || !err.Retryable) {
		registryError := g.members.UndoRemoval(ctx, name, removalSequence)
		if registryError == nil && !err.Retryable {
			return nil, err
		}
		err = cmp.Or(registryError, err)
	}
	if err == nil {
		// These steps cannot be undone, so they come last.
		g.members.ConfirmRemoval(ctx, name, removalSequence)
		err = g.revokeRemovedMember(ctx, name, callKey, earlierTokens)
	}
	if err == nil {
		err = g.members.FinishMemberCall(ctx, registry.CallSubject{CallKey: callKey, Kind: registry.RemoveMemberKind, Name: name})
	}
	if err != nil {
		return nil, pb.NewError(apierror.Unavailable, "the removal may be incomplete: %s", err.Message)
	}
	access.LogAction(ctx, g.config.Logger, "member removed", "participant", name)
	return &pb.RemoveMemberResponse{}, nil
}

// revokeRemovedMember revokes the tokens of name. Once the removal is not pending, a new token may exist. It then makes
// only the revocations earlierTokens, which predate the removal, and stores no cutoff.
func (g *Gateway) revokeRemovedMember(ctx context.Context, name, callKey string, earlierTokens []*pb.RevokedToken) *pb.Error {
	// The read of isPending must follow the date and the token list of revocations.
	revocations, isListed := g.buildRevocations(ctx, getMemberRevocationID(name), name, removalTimeout)
	isPending, err := g.isRemovalPending(ctx, name, callKey)
	if err != nil {
		return err
	}
	if !isPending {
		g.addRevocations(0, earlierTokens...)
		return apierror.GetFirst(concurrent.MapItems(g.groups.Ledgers, func(ledger *groupclient.Ledger) *pb.Error {
			return storeRevocations(ledger, earlierTokens)
		})...)
	}
	response, err := g.revokeTokens(ctx, revocations, name)
	if err != nil {
		return err
	}
	g.sendRevocationAction(ctx, revocations[0])
	if !isListed {
		return newUnlistedTokensError(name)
	}
	if isPending, err := g.isRemovalPending(ctx, name, callKey); !isPending {
		return err
	}
	return g.storeCutoff(revocations[0], "", response.UnreachableLedgers)
}

// isRemovalPending reports whether name is still removed and no attempt has finished the call with callKey.
func (g *Gateway) isRemovalPending(ctx context.Context, name, callKey string) (bool, *pb.Error) {
	matches, err := g.members.MatchNames(ctx, []string{name}, nil)
	if isRemoved := matches[name].IsRemoved; !isRemoved || callKey == "" {
		return isRemoved, err
	}
	state, err := g.members.ReadCallState(ctx, callKey)
	return err == nil && !state.IsCallFinished, err
}

// newUnlistedTokensError reports that a token of participant from a clock that is ahead may still be valid.
func newUnlistedTokensError(participant string) *pb.Error {
	return pb.NewError(apierror.Unavailable, "the registry did not list the tokens of participant=%q", participant)
}

// publishRemoval removes name from the registry, and records that among every ledger's revocations. A gateway that can
// write to a ledger thus learns of the removal, also if it cannot reach the registry. The sequence is 0 if the
// registry has not answered or, without an error, if another attempt has finished the call with callKey.
func (g *Gateway) publishRemoval(
	ctx context.Context, name string, knownSequence uint64, callKey string,
) (removalSequence uint64, _ *pb.Error) {
	command := &pb.RegistryCommand{
		Kind: &pb.RegistryCommand_RemoveMember{RemoveMember: name}, Action: access.NewActionTemplate(ctx),
		KnownRemovalSequence: &knownSequence, CallKey: callKey,
	}
	result, err := g.members.ExecuteCommand(ctx, command)
	if err != nil || result.IsCallFinished {
		return 0, err
	}
	g.members.Cache.AddRemoval(name, result.RemovalSequence)
	// It never expires, because the ledgers keep the member's accounts.
	revocation := &pb.RevokedToken{
		TokenId:     fmt.Sprintf("%s/removal/%d", getMemberRevocationID(name), result.RemovalSequence),
		ExpiresAtMs: math.MaxInt64, RemovedMember: name, RemovalSequence: result.RemovalSequence,
	}
	return result.RemovalSequence, apierror.GetFirst(concurrent.MapItems(g.groups.ListLedgers(), func(ledger *groupclient.Ledger) *pb.Error {
		return ledger.ExecuteCommand(ctx, newRevokeCommand(revocation)).Error
	})...)
}

// checkUnused fails if participant has funds or an open debt, in either direction, on any ledger.
// An open leg towards it pays such a debt.
func (g *Gateway) checkUnused(ctx context.Context, participant string) *pb.Error {
	return apierror.GetFirst(concurrent.MapItems(g.groups.ListLedgers(), func(ledger *groupclient.Ledger) *pb.Error {
		executeQuery := func(query *pb.LedgerQuery) (*pb.LedgerQueryResult, *pb.Error) {
			return ledger.ExecuteQuery(ctx, query)
		}
		return swap.CheckUnused(participant, ledger.Name, executeQuery)
	})...)
}
