package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/gateway/members"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const defaultTokenLifetime = 24 * time.Hour

var tokenScopes = map[pb.TokenRole]auth.Scope{
	pb.TokenRole_TOKEN_ROLE_PARTICIPANT: auth.ScopeParticipant,
	pb.TokenRole_TOKEN_ROLE_OPERATOR:    auth.ScopeOperator,
	pb.TokenRole_TOKEN_ROLE_AUDITOR:     auth.ScopeAuditor,
}

func describeClaims(claims auth.Claims) *pb.Identity {
	identity := &pb.Identity{
		Subject: claims.Subject, TokenId: claims.TokenID,
		ExpiresAtMs: claims.ExpiresAt.UnixMilli(), RenewableUntilMs: claims.RenewableUntilMS,
	}
	for role, scope := range tokenScopes {
		if scope == claims.Scope {
			identity.Role = role
		}
	}
	return identity
}

// GetIdentity implements ClearingService.
func (g *Gateway) GetIdentity(ctx context.Context, _ *pb.GetIdentityRequest) (*pb.Identity, error) {
	return describeClaims(access.GetCaller(ctx).Claims), nil
}

// IssueToken implements ClearingService.
func (g *Gateway) IssueToken(ctx context.Context, request *pb.IssueTokenRequest) (*pb.IssueTokenResponse, error) {
	scope, isKnown := tokenScopes[request.Role]
	if !isKnown {
		return nil, pb.NewError(apierror.InvalidArgument,
			"role=%s, expected TOKEN_ROLE_PARTICIPANT, TOKEN_ROLE_OPERATOR or TOKEN_ROLE_AUDITOR", request.Role)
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
	var minIssuedAtMS int64
	if scope == auth.ScopeParticipant {
		// Another gateway may have revoked the member's tokens since the last poll.
		if err := g.refreshRevocations(ctx); err != nil {
			return nil, err
		}
		reference := members.Reference{Field: "subject", Name: request.Subject, MayRegister: true}
		if err := g.members.ResolveMember(ctx, reference); err != nil {
			return nil, err
		}
		// The clock that dated the member's last revocation may have been ahead of this one.
		minIssuedAtMS = getLastRevokedIssueMS(g.tokens.getRevocation(getMemberRevocationID(request.Subject))) + 1
	}
	token, claims, err := g.config.TokenIssuer.IssueDerivedToken(
		client.Claims, scope, request.Subject, time.Duration(lifetimeMS)*time.Millisecond, renewalPeriod, minIssuedAtMS)
	if err := g.checkSignature(client, token, err); err != nil {
		return nil, err
	}
	if err := g.recordIssue(ctx, claims); err != nil {
		return nil, err
	}
	access.LogAction(ctx, g.config.Logger, "token issued", "token_id", claims.TokenID, "scope", scope, "subject", claims.Subject)
	return &pb.IssueTokenResponse{Token: token, Identity: describeClaims(claims)}, nil
}

// checkSignature refuses a token that was signed for client with another key than verified client. It would let the
// holder of a token outlast the rotation of its key.
func (g *Gateway) checkSignature(client *access.Caller, token string, signingError error) *pb.Error {
	if signingError != nil {
		return pb.NewError(apierror.Internal, "sign the token: %v", signingError)
	}
	if !g.config.TokenVerifier.IsSignedWithKey(client.KeyContext, token) {
		return pb.NewError(apierror.Unavailable, "the key that signs the tokens is being replaced")
	}
	return nil
}

// RenewToken implements ClearingService.
func (g *Gateway) RenewToken(ctx context.Context, _ *pb.RenewTokenRequest) (*pb.IssueTokenResponse, error) {
	previous := access.GetCaller(ctx).Claims
	token, claims, err := g.config.TokenIssuer.RenewToken(previous)
	if err := g.checkSignature(access.GetCaller(ctx), token, err); err != nil {
		return nil, err
	}
	if claims.ExpiresAt.After(previous.ExpiresAt) {
		g.tokens.noteToken(claims)
	}
	return &pb.IssueTokenResponse{Token: token, Identity: describeClaims(claims)}, nil
}
