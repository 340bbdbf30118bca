package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	defaultTokenLifetime = 24 * time.Hour
	// maxRevocationAge is how long a gateway that reaches no ledger still issues
	// tokens. After that, the operator that asks may have been revoked.
	maxRevocationAge = 5 * time.Second
)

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
	return describeClaims(getCaller(ctx).claims), nil
}

// IssueToken implements ClearingService.
func (g *Gateway) IssueToken(ctx context.Context, request *pb.IssueTokenRequest) (*pb.IssueTokenResponse, error) {
	scope, isKnown := tokenScopes[request.Role]
	if !isKnown {
		return nil, pb.NewError(codeInvalidArgument,
			"role=%s, expected TOKEN_ROLE_PARTICIPANT, TOKEN_ROLE_OPERATOR or TOKEN_ROLE_AUDITOR", request.Role)
	}
	if err := swap.ValidateParticipant("subject", request.Subject); err != nil {
		return nil, err
	}
	lifetimeMS := cmp.Or(request.LifetimeMs, defaultTokenLifetime.Milliseconds())
	maxLifetimeMS := auth.MaxTokenLifetime.Milliseconds()
	if lifetimeMS < 1000 || lifetimeMS > maxLifetimeMS {
		return nil, pb.NewError(codeInvalidArgument, "lifetime_ms=%d, expected 1000 to %d", lifetimeMS, maxLifetimeMS)
	}
	renewalPeriod := auth.GetDefaultRenewalPeriod(scope)
	if renewableMS := request.GetRenewableMs(); renewableMS < 0 || renewableMS > maxLifetimeMS {
		return nil, pb.NewError(codeInvalidArgument, "renewable_ms=%d, expected 0 to %d", renewableMS, maxLifetimeMS)
	} else if request.RenewableMs != nil {
		renewalPeriod = time.Duration(renewableMS) * time.Millisecond
	}
	if !g.tokens.isFresh(maxRevocationAge) {
		return nil, errRevocationsUnknown
	}
	client := getCaller(ctx)
	if count := len(client.claims.AncestorIDs); count >= auth.MaxAncestorCount {
		return nil, pb.NewError(codePermissionDenied,
			"the caller's token has ancestor_count=%d, the maximum; use one that is signed with the cluster's key",
			count)
	}
	if scope == auth.ScopeParticipant {
		reference := memberReference{field: "subject", name: request.Subject, mayRegister: true}
		if err := g.members.resolveMember(ctx, reference); err != nil {
			return nil, err
		}
	}
	token, claims, err := g.config.TokenIssuer.IssueDerivedToken(
		client.claims, scope, request.Subject, time.Duration(lifetimeMS)*time.Millisecond, renewalPeriod)
	if err := g.checkSignature(client, token, err); err != nil {
		return nil, err
	}
	if err := g.recordIssue(ctx, claims); err != nil {
		return nil, err
	}
	g.logAction(ctx, "token issued", "token_id", claims.TokenID, "scope", scope, "subject", claims.Subject)
	return &pb.IssueTokenResponse{Token: token, Identity: describeClaims(claims)}, nil
}

// checkSignature refuses a token that was signed for client with another key than verified client. It would let the
// holder of a token outlast the rotation of its key.
func (g *Gateway) checkSignature(client *caller, token string, signingError error) *pb.Error {
	if signingError != nil {
		return pb.NewError(codeInternal, "sign the token: %v", signingError)
	}
	if !g.config.TokenVerifier.IsSignedWithKey(client.keyContext, token) {
		return pb.NewError(codeUnavailable, "the key that signs the tokens is being replaced")
	}
	return nil
}

// RenewToken implements ClearingService.
func (g *Gateway) RenewToken(ctx context.Context, _ *pb.RenewTokenRequest) (*pb.IssueTokenResponse, error) {
	previous := getCaller(ctx).claims
	token, claims, err := g.config.TokenIssuer.RenewToken(previous)
	if err := g.checkSignature(getCaller(ctx), token, err); err != nil {
		return nil, err
	}
	if claims.ExpiresAt.After(previous.ExpiresAt) {
		g.tokens.noteToken(claims)
	}
	return &pb.IssueTokenResponse{Token: token, Identity: describeClaims(claims)}, nil
}

// RevokeToken implements ClearingService.
func (g *Gateway) RevokeToken(ctx context.Context, request *pb.RevokeTokenRequest) (*pb.RevokeTokenResponse, error) {
	revokedID, lookupError := g.findRevokedID(ctx, request)
	// A leaked token must be revocable while the registry is down.
	if lookupError != nil && !lookupError.Retryable {
		return nil, lookupError
	}
	// The revocation ends this call if it is of the caller's own token.
	ctx = context.WithoutCancel(ctx)
	revocation := g.buildRevocation(ctx, revokedID, request.Participant)
	// The token must not outlast this call here, even if it keeps every ledger from answering.
	g.addRevocations(0, revocation)
	results := mapConcurrently(g.ledgers, func(ledger *ledgerGroup) *pb.LedgerResult {
		return ledger.executeCommand(ctx, newRevokeCommand(revocation))
	})
	response := &pb.RevokeTokenResponse{Unchecked: lookupError != nil}
	if request.Participant == "" {
		response.TokenId = revokedID
	}
	for index, result := range results {
		if result.Error != nil {
			response.UnreachableLedgers = append(response.UnreachableLedgers, g.ledgers[index].number)
		}
	}
	g.logAction(ctx, "token revoked", "token_id", response.TokenId, "participant", request.Participant)
	if len(response.UnreachableLedgers) == len(g.ledgers) {
		return nil, pb.NewError(codeUnavailable,
			"only this gateway is known to have the revocation: %s", results[0].Error.Message)
	}
	if response.Unchecked && !auth.HasTokenIDChecksum(revokedID) {
		return nil, pb.NewError(codeUnavailable,
			"the revocation is in effect, but the ID or name may be mistyped, which only the registry can tell: %s",
			lookupError.Message)
	}
	if revocation.Action != nil && !response.Unchecked {
		// After a failure, any gateway that reads the revocation sends its action.
		_ = g.sendActions(ctx, buildRevocationBatch(revocation))
	}
	return response, nil
}

// buildRevocation returns the revocation with id, which is that of participant's tokens unless that is empty.
func (g *Gateway) buildRevocation(ctx context.Context, id, participant string) *pb.RevokedToken {
	previous := g.tokens.getRevocation(id)
	action := newActionTemplate(ctx)
	action.Kind, action.Participant, action.Details = pb.ActionKind_ACTION_KIND_REVOKE_TOKEN, participant, "all tokens"
	if participant == "" {
		if previous != nil {
			return previous
		}
		action.Details = "token_id=" + id
	}
	// No renewal outlasts the longest lifetime. A ledger ignores a revocation that does not extend the previous one.
	expiresAtMS := max(action.TimeMs+auth.MaxTokenLifetime.Milliseconds(), previous.GetExpiresAtMs()+1)
	return &pb.RevokedToken{TokenId: id, ExpiresAtMs: expiresAtMS, Action: action}
}

// findRevokedID returns the ID of the revocation that request asks for, also with a retryable error.
func (g *Gateway) findRevokedID(ctx context.Context, request *pb.RevokeTokenRequest) (string, *pb.Error) {
	switch given := request.Token + request.TokenId + request.Participant; given {
	case "":
	case request.Token:
		claims, err := g.config.TokenVerifier.VerifySignature(given)
		if err != nil {
			return "", pb.NewError(codeInvalidArgument, "token: %v", err)
		}
		return claims.TokenID, nil
	case request.TokenId:
		if err := auth.ValidateTokenID(given); err != nil {
			return "", pb.NewError(codeInvalidArgument, "%v", err)
		}
		records, err := g.findTokens(ctx, &pb.TokensQuery{TokenId: given})
		if err == nil && len(records) == 0 {
			err = pb.NewError(codeNotFound,
				"no gateway has issued or seen token_id=%q; revoke an unused token by its text or its participant",
				given)
		}
		return given, err
	case request.Participant:
		if err := swap.ValidateParticipant("participant", given); err != nil {
			return "", err
		}
		reference := memberReference{field: "participant", name: given}
		return getMemberRevocationID(given), g.members.resolveMember(ctx, reference)
	}
	return "", pb.NewError(codeInvalidArgument, "expected exactly one of token, token_id and participant")
}
