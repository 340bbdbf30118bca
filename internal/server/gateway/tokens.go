package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/api/wire"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/auth"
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
}

func describeClaims(claims auth.Claims) *pb.Identity {
	role := pb.TokenRole_TOKEN_ROLE_PARTICIPANT
	if claims.Scope == auth.ScopeOperator {
		role = pb.TokenRole_TOKEN_ROLE_OPERATOR
	}
	return &pb.Identity{Role: role, Subject: claims.Subject, TokenId: claims.TokenID, ExpiresAtMs: claims.ExpiresAt.UnixMilli()}
}

// GetIdentity implements ClearingService.
func (g *Gateway) GetIdentity(ctx context.Context, _ *pb.GetIdentityRequest) (*pb.Identity, error) {
	return describeClaims(getCaller(ctx).claims), nil
}

// IssueToken implements ClearingService.
func (g *Gateway) IssueToken(ctx context.Context, request *pb.IssueTokenRequest) (*pb.IssueTokenResponse, error) {
	scope, isKnown := tokenScopes[request.Role]
	if !isKnown {
		return nil, pb.NewError(codeInvalidArgument, "role=%s, expected TOKEN_ROLE_PARTICIPANT or TOKEN_ROLE_OPERATOR", request.Role)
	}
	if err := swap.ValidateParticipant("subject", request.Subject); err != nil {
		return nil, err
	}
	lifetimeMS, maxLifetimeMS := cmp.Or(request.LifetimeMs, defaultTokenLifetime.Milliseconds()), auth.MaxTokenLifetime.Milliseconds()
	if lifetimeMS < 1000 || lifetimeMS > maxLifetimeMS {
		return nil, pb.NewError(codeInvalidArgument, "lifetime_ms=%d, expected 1000 to %d", lifetimeMS, maxLifetimeMS)
	}
	if !g.tokens.isFresh(maxRevocationAge) {
		return nil, errRevocationsUnknown
	}
	if scope == auth.ScopeParticipant {
		if err := g.members.registerMember(ctx, "subject", request.Subject); err != nil {
			return nil, err
		}
	}
	token, claims, err := g.config.TokenIssuer.IssueToken(scope, request.Subject, time.Duration(lifetimeMS)*time.Millisecond)
	if err != nil {
		return nil, pb.NewError(codeInternal, "sign the token: %v", err)
	}
	g.logAction(ctx, "token issued", "token_id", claims.TokenID, "scope", scope, "subject", claims.Subject)
	return &pb.IssueTokenResponse{Token: token, Identity: describeClaims(claims)}, nil
}

// RevokeToken implements ClearingService.
func (g *Gateway) RevokeToken(ctx context.Context, request *pb.RevokeTokenRequest) (*pb.RevokeTokenResponse, error) {
	revocation, err := g.parseRevocation(request)
	if err != nil {
		return nil, err
	}
	// The revocation ends this call if it is of the caller's own token.
	ctx = context.WithoutCancel(ctx)
	results := mapConcurrently(g.ledgers, func(ledger *ledgerGroup) *pb.LedgerResult {
		return ledger.executeCommand(ctx, newRevokeCommand(revocation))
	})
	response := &pb.RevokeTokenResponse{TokenId: revocation.TokenId}
	for index, result := range results {
		if result.Error != nil {
			response.UnreachableLedgers = append(response.UnreachableLedgers, g.ledgers[index].number)
		}
	}
	if len(response.UnreachableLedgers) == len(g.ledgers) {
		return nil, results[0].Error
	}
	g.tokens.addRevocations([]*pb.RevokedToken{revocation})
	g.logAction(ctx, "token revoked", "token_id", revocation.TokenId)
	return response, nil
}

func (g *Gateway) parseRevocation(request *pb.RevokeTokenRequest) (*pb.RevokedToken, *pb.Error) {
	if (request.Token == "") == (request.TokenId == "") {
		return nil, pb.NewError(codeInvalidArgument, "expected exactly one of token and token_id")
	}
	if request.Token == "" {
		if err := auth.ValidateTokenID(request.TokenId); err != nil {
			return nil, pb.NewError(codeInvalidArgument, "%v", err)
		}
		// An ID does not tell when its token expires, so the longest lifetime applies.
		return &pb.RevokedToken{TokenId: request.TokenId, ExpiresAtMs: time.Now().Add(auth.MaxTokenLifetime).UnixMilli()}, nil
	}
	claims, err := g.config.TokenVerifier.VerifyToken(request.Token)
	if err != nil {
		return nil, pb.NewError(codeInvalidArgument, "token: %v", err)
	}
	return &pb.RevokedToken{TokenId: claims.TokenID, ExpiresAtMs: claims.ExpiresAt.UnixMilli()}, nil
}

func newRevokeCommand(revocation *pb.RevokedToken) *pb.LedgerCommand {
	return &pb.LedgerCommand{Kind: &pb.LedgerCommand_RevokeToken{RevokeToken: revocation}}
}

// pollRevocations keeps the union of the ledgers' revocations, and copies each
// to the ledgers that were down when it was made.
func (g *Gateway) pollRevocations(ctx context.Context) {
	for {
		statuses := g.probeLedgers(ctx)
		for _, status := range statuses {
			g.tokens.addRevocations(status.GetRevokedTokens())
		}
		if slices.ContainsFunc(statuses, func(status *pb.LedgerStatus) bool { return status != nil }) {
			revoked := g.tokens.finishRefresh()
			for index, status := range statuses {
				if status != nil {
					copyRevocations(g.ledgers[index], revoked, status.RevokedTokens)
				}
			}
		}
		if !wait.SleepUnlessDone(ctx, revocationPollInterval) {
			return
		}
	}
}

func copyRevocations(ledger *ledgerGroup, revoked map[string]int64, recorded []*pb.RevokedToken) {
	missing := maps.Clone(revoked)
	for _, token := range recorded {
		delete(missing, token.TokenId)
	}
	var commands []*pb.LedgerCommand
	for tokenID, expiresAtMS := range missing {
		if len(commands) < wire.MaxBatchItems {
			commands = append(commands, newRevokeCommand(&pb.RevokedToken{TokenId: tokenID, ExpiresAtMs: expiresAtMS}))
		}
	}
	if len(commands) > 0 {
		// The next poll shows whether they applied.
		ledger.submitCommands(commands, replica.PriorityNormal, func(*pb.LedgerResponse) {})
	}
}
