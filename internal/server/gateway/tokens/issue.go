package tokens

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/gateway/members"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	defaultTokenLifetime = 24 * time.Hour
	// removalWaitTimeout covers the three commits of a removal at the longest usual commit delays.
	removalWaitTimeout = 3 * time.Second
	removalWaitStep    = 50 * time.Millisecond
)

var tokenScopes = map[pb.TokenRole]auth.Scope{
	pb.TokenRole_TOKEN_ROLE_PARTICIPANT: auth.ScopeParticipant,
	pb.TokenRole_TOKEN_ROLE_OPERATOR:    auth.ScopeOperator,
	pb.TokenRole_TOKEN_ROLE_AUDITOR:     auth.ScopeAuditor,
}

func describeClaims(claims auth.Claims) *pb.Identity {
	identity := &pb.Identity{
		Subject: claims.Subject, TokenId: claims.TokenID,
		ExpiresAtMs: claims.ExpiresAt.UnixMilli(), RenewableUntilMs: claims.RenewableUntilMS, Epoch: claims.Epoch,
		Permissions: claims.GetPermissions().ListNames(), IsDelegated: len(claims.AncestorIDs) > 0,
	}
	for role, scope := range tokenScopes {
		if scope == claims.Scope {
			identity.Role = role
		}
	}
	return identity
}

// GetIdentity implements ClearingService.
func (s *Service) GetIdentity(ctx context.Context, _ *pb.GetIdentityRequest) (*pb.Identity, error) {
	return describeClaims(access.GetCaller(ctx).Claims), nil
}

// IssueToken implements ClearingService.
func (s *Service) IssueToken(ctx context.Context, request *pb.IssueTokenRequest) (*pb.IssueTokenResponse, error) {
	scope, isKnown := tokenScopes[request.Role]
	if !isKnown {
		return nil, pb.NewError(apierror.InvalidArgument,
			"role=%s, expected TOKEN_ROLE_PARTICIPANT, TOKEN_ROLE_OPERATOR or TOKEN_ROLE_AUDITOR", request.Role)
	}
	if client := access.GetCaller(ctx); !client.IsOperator() {
		request.Subject = cmp.Or(request.Subject, client.Claims.Subject)
	}
	if err := swap.ValidateParticipant("subject", request.Subject); err != nil {
		return nil, err
	}
	lifetimeMS := cmp.Or(request.LifetimeMs, defaultTokenLifetime.Milliseconds())
	maxLifetimeMS := auth.MaxTokenLifetime.Milliseconds()
	if lifetimeMS < 1000 || lifetimeMS > maxLifetimeMS {
		return nil, pb.NewError(apierror.InvalidArgument, "lifetime_ms=%d, expected 1000 to %d", lifetimeMS, maxLifetimeMS)
	}
	renewalPeriod := auth.GetDefaultRenewalPeriod(scope)
	if renewableMS := request.GetRenewableMs(); renewableMS < 0 || renewableMS > maxLifetimeMS {
		return nil, pb.NewError(apierror.InvalidArgument, "renewable_ms=%d, expected 0 to %d", renewableMS, maxLifetimeMS)
	} else if request.RenewableMs != nil {
		renewalPeriod = time.Duration(renewableMS) * time.Millisecond
	}
	client := access.GetCaller(ctx)
	if count := len(client.Claims.AncestorIDs); count >= auth.MaxAncestorCount {
		return nil, pb.NewError(apierror.PermissionDenied,
			"the caller's token has ancestor_count=%d, the maximum; use one that is signed with the cluster's key",
			count)
	}
	terms := auth.TokenTerms{
		Scope: scope, Subject: request.Subject, Lifetime: time.Duration(lifetimeMS) * time.Millisecond,
		RenewalPeriod: renewalPeriod, AncestorIDs: append(slices.Clip(client.Claims.AncestorIDs), client.Claims.TokenID),
	}
	if err := s.completeTerms(ctx, &terms, request.Permissions); err != nil {
		return nil, err
	}
	token, claims, err := s.config.Issuer.SignToken(terms)
	if err := s.checkSignature(client, token, err); err != nil {
		return nil, err
	}
	if err := s.recordIssue(ctx, claims); err != nil {
		return nil, err
	}
	access.LogAction(ctx, s.config.Logger, "token issued",
		"token_id", claims.TokenID, "scope", scope, "subject", claims.Subject)
	return &pb.IssueTokenResponse{Token: token, Identity: describeClaims(claims)}, nil
}

// completeTerms gives terms no permission that the caller lacks, and ties a participant's token to its member.
func (s *Service) completeTerms(ctx context.Context, terms *auth.TokenTerms, permissionNames []string) *pb.Error {
	client := access.GetCaller(ctx)
	requested, err := auth.ParsePermissions(permissionNames)
	if err != nil {
		return pb.NewError(apierror.InvalidArgument, "%v", err)
	}
	granted := client.Claims.GetPermissions()
	if terms.Scope == auth.ScopeAuditor {
		if requested&^auth.PermissionRead != 0 {
			return pb.NewError(apierror.InvalidArgument, "permissions=%s, but an auditor only reads", requested)
		}
		requested = auth.PermissionRead
	} else {
		terms.Permissions = cmp.Or(requested, client.Claims.Permissions)
	}
	switch {
	case requested&^granted != 0:
		return pb.NewError(apierror.PermissionDenied, "the caller's token lacks permissions=%s", requested&^granted)
	case (terms.Permissions != 0 || !client.IsOperator()) && !s.replicator.hasEpochs():
		return pb.NewError(apierror.InvalidArgument,
			`a token with permissions, or one that a member issues, needs "cervane cluster finish-upgrade"`)
	case !client.IsOperator():
		return s.deriveMemberTerms(ctx, terms)
	case terms.Scope == auth.ScopeParticipant:
		return s.admitMember(ctx, terms)
	}
	return nil
}

// admitMember makes the subject of terms a member, and sets the terms that keep its earlier revocations from covering the
// token. It waits up to removalWaitTimeout for a concurrent removal.
func (s *Service) admitMember(ctx context.Context, terms *auth.TokenTerms) *pb.Error {
	participant, deadline := terms.Subject, time.Now().Add(removalWaitTimeout)
	for {
		epoch, isStable, err := s.readStableEpoch(ctx, participant)
		if err != nil {
			return err
		}
		if terms.Epoch = epoch; isStable {
			break
		}
		if time.Now().After(deadline) || !wait.SleepUnlessDone(ctx, removalWaitStep) {
			return pb.NewError(apierror.Unavailable,
				"subject=%+q is being removed; if that call was interrupted, repeat it or wait 2 minutes", participant)
		}
	}
	// The clock that dated a revocation may have been ahead of this one.
	terms.MinIssuedAtMS = getLastRevokedIssueMS(s.revocations.getEntry(datedPrefix+digestMember(participant))) + 1
	// The next revocation must find the epoch, even if the call that began it has failed.
	entry := newEpochEntry(participant, terms.Epoch)
	if terms.Epoch > s.revocations.getEpoch(participant) {
		entry = newReservedEntry(participant, terms.Epoch)
	}
	if terms.Epoch > 0 && !s.replicator.isStoredOnQuorum(entry.TokenId) {
		_, err := s.replicator.storeEntries([]*pb.RevokedToken{entry}, participant, 0)
		return err
	}
	return nil
}

// readStableEpoch makes participant a member. isStable is true if it has epoch before and after a moment at which it is a
// member without an unfinished removal. Every removal then either precedes a token of that epoch or revokes it.
func (s *Service) readStableEpoch(ctx context.Context, participant string) (epoch uint64, isStable bool, _ *pb.Error) {
	// This read also evicts a removed member from the cache.
	if err := cmp.Or(s.replicator.readQuorum(), access.GetTokenEnd(ctx)); err != nil {
		return 0, false, err
	}
	epoch = s.revocations.getIssueEpoch(participant)
	reference := members.Reference{Field: "subject", Name: participant, MayRegister: true}
	if err := s.members.ResolveMember(ctx, reference); err != nil {
		return 0, false, err
	}
	if hasRemoval, err := s.members.HasActiveRemoval(ctx, participant); hasRemoval || err != nil {
		return 0, false, err
	}
	err := s.replicator.readQuorum()
	return epoch, s.revocations.getIssueEpoch(participant) == epoch, err
}

// checkSignature refuses a token that was signed for client with another key than verified client. It would let the
// holder of a token outlast the rotation of its key.
func (s *Service) checkSignature(client *access.Caller, token string, signingError error) *pb.Error {
	if signingError != nil {
		return pb.NewError(apierror.Internal, "sign the token: %v", signingError)
	}
	if !s.config.Verifier.IsSignedWithKey(client.KeyContext, token) {
		return pb.NewError(apierror.Unavailable, "the key that signs the tokens is being replaced")
	}
	return nil
}

// RenewToken implements ClearingService.
func (s *Service) RenewToken(ctx context.Context, _ *pb.RenewTokenRequest) (*pb.IssueTokenResponse, error) {
	previous := access.GetCaller(ctx).Claims
	token, claims, err := s.config.Issuer.RenewToken(previous)
	if err := s.checkSignature(access.GetCaller(ctx), token, err); err != nil {
		return nil, err
	}
	if claims.ExpiresAt.After(previous.ExpiresAt) {
		s.queueRecord(claims)
	}
	return &pb.IssueTokenResponse{Token: token, Identity: describeClaims(claims)}, nil
}
