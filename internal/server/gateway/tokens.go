package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/api/contract"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/settlement/registry"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	defaultTokenLifetime = 24 * time.Hour
	// revocationPollInterval plus two probeTimeouts bounds how long another gateway accepts a revoked token.
	revocationPollInterval = 500 * time.Millisecond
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
	if scope == auth.ScopeParticipant {
		if err := g.members.registerMember(ctx, "subject", request.Subject); err != nil {
			return nil, err
		}
	}
	token, claims, err := g.config.TokenIssuer.IssueRenewableToken(
		scope, request.Subject, time.Duration(lifetimeMS)*time.Millisecond, renewalPeriod)
	if err != nil {
		return nil, pb.NewError(codeInternal, "sign the token: %v", err)
	}
	g.tokens.noteToken(claims)
	g.logAction(ctx, "token issued", "token_id", claims.TokenID, "scope", scope, "subject", claims.Subject)
	g.recordActions(ctx, registry.DescribeIssue(buildTokenRecord(claims)))
	return &pb.IssueTokenResponse{Token: token, Identity: describeClaims(claims)}, nil
}

// RenewToken implements ClearingService.
func (g *Gateway) RenewToken(ctx context.Context, _ *pb.RenewTokenRequest) (*pb.IssueTokenResponse, error) {
	previous := getCaller(ctx).claims
	token, claims, err := g.config.TokenIssuer.RenewToken(previous)
	if err != nil {
		return nil, pb.NewError(codeInternal, "sign the token: %v", err)
	}
	if claims.ExpiresAt.After(previous.ExpiresAt) {
		g.tokens.noteToken(claims)
	}
	return &pb.IssueTokenResponse{Token: token, Identity: describeClaims(claims)}, nil
}

// RevokeToken implements ClearingService.
func (g *Gateway) RevokeToken(ctx context.Context, request *pb.RevokeTokenRequest) (*pb.RevokeTokenResponse, error) {
	revokedID, err := g.findRevokedID(ctx, request)
	// A leaked token must be revocable while the registry is down.
	isUnchecked := err.GetRetryable()
	if err != nil && !isUnchecked {
		return nil, err
	}
	// No renewal outlasts the longest lifetime.
	revocation := &pb.RevokedToken{TokenId: revokedID, ExpiresAtMs: time.Now().Add(auth.MaxTokenLifetime).UnixMilli()}
	// The revocation ends this call if it is of the caller's own token.
	ctx = context.WithoutCancel(ctx)
	results := mapConcurrently(g.ledgers, func(ledger *ledgerGroup) *pb.LedgerResult {
		return ledger.executeCommand(ctx, newRevokeCommand(revocation))
	})
	response := &pb.RevokeTokenResponse{Unchecked: isUnchecked}
	action := &pb.OperatorAction{
		Kind: pb.ActionKind_ACTION_KIND_REVOKE_TOKEN, Participant: request.Participant, Details: "all tokens",
	}
	if request.Participant == "" {
		response.TokenId, action.Details = revokedID, "token_id="+revokedID
	}
	for index, result := range results {
		if result.Error != nil {
			response.UnreachableLedgers = append(response.UnreachableLedgers, g.ledgers[index].number)
		}
	}
	if len(response.UnreachableLedgers) == len(g.ledgers) {
		return nil, results[0].Error
	}
	g.tokens.addRevocations([]*pb.RevokedToken{revocation})
	g.logAction(ctx, "token revoked", "token_id", response.TokenId, "participant", request.Participant)
	g.recordActions(ctx, action)
	return response, nil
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
		return getMemberRevocationID(given), g.members.resolveMembers(ctx, []memberReference{reference})(reference)
	}
	return "", pb.NewError(codeInvalidArgument, "expected exactly one of token, token_id and participant")
}

func newRevokeCommand(revocation *pb.RevokedToken) *pb.LedgerCommand {
	return &pb.LedgerCommand{Kind: &pb.LedgerCommand_RevokeToken{RevokeToken: revocation}}
}

// pollRevocations keeps the union of the ledgers' revocations, and copies each
// to the ledgers that were down when it was made.
func (g *Gateway) pollRevocations(ctx context.Context) {
	for {
		statuses := probeLedgers(ctx, g.ledgers)
		for _, status := range statuses {
			g.tokens.addRevocations(status.GetRevokedTokens())
			for _, revocation := range status.GetRevokedTokens() {
				if revocation.RemovedMember != "" {
					g.members.cache.addRemoval(revocation.RemovedMember, revocation.RemovalSequence)
				}
			}
		}
		if slices.ContainsFunc(statuses, func(status *pb.LedgerStatus) bool { return status != nil }) {
			revoked := g.tokens.finishRefresh()
			for index, status := range statuses {
				if status != nil {
					copyRevocations(g.ledgers[index], revoked, status.RevokedTokens)
				}
			}
		}
		if !wait.SleepUntilMultiple(ctx, revocationPollInterval) {
			return
		}
	}
}

func copyRevocations(ledger *ledgerGroup, revoked map[string]*pb.RevokedToken, recorded []*pb.RevokedToken) {
	missing := maps.Clone(revoked)
	for _, token := range recorded {
		if token.ExpiresAtMs >= missing[token.TokenId].GetExpiresAtMs() {
			delete(missing, token.TokenId)
		}
	}
	var commands []*pb.LedgerCommand
	for _, revocation := range missing {
		if len(commands) < contract.MaxBatchItems {
			commands = append(commands, newRevokeCommand(revocation))
		}
	}
	if len(commands) > 0 {
		// The next poll shows whether they applied.
		ledger.submitCommands(commands, replica.PriorityNormal, func(*pb.LedgerResponse) {})
	}
}
