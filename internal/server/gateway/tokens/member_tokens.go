package tokens

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/settlement/registry"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A member issues and revokes its own tokens. See journal/decisions/permissions-and-approvals.md.

// deriveMemberTerms limits terms to what the member's own token has. It neither adds the member nor reads its present
// epoch, so whatever ends the caller's token also ends the new one.
func (s *Service) deriveMemberTerms(ctx context.Context, terms *auth.TokenTerms) *pb.Error {
	issuer := access.GetCaller(ctx).Claims
	if terms.Scope != auth.ScopeParticipant || terms.Subject != issuer.Subject {
		return pb.NewError(apierror.PermissionDenied, "a token with role=%s and subject=%q needs an operator's token, "+
			"not that of participant %q", terms.Scope, terms.Subject, issuer.Subject)
	}
	terms.Epoch, terms.MinIssuedAtMS, terms.NotAfter = issuer.Epoch, issuer.IssuedAtMS, issuer.GetLastExpiry()
	// The registry counts again when it records the token, unless it follows an earlier version.
	var held []*pb.TokenRecord
	for query := (&pb.TokensQuery{Subject: issuer.Subject, Limit: maxRecordedTokens}); ; {
		page, err := s.findTokens(ctx, query)
		if held = append(held, page...); err != nil || len(page) < maxRecordedTokens {
			return cmp.Or(err, registry.CheckMemberTokens(slices.Values(held), issuer.Epoch, time.Now().UnixMilli()))
		}
		query.AfterTokenId = page[len(page)-1].TokenId
	}
}

// revokeOwnToken revokes one token of the calling member, and so those that it has issued.
func (s *Service) revokeOwnToken(ctx context.Context, request *pb.RevokeTokenRequest) (*pb.RevokeTokenResponse, *pb.Error) {
	client := access.GetCaller(ctx)
	if request.Participant != "" {
		return nil, pb.NewError(apierror.PermissionDenied, "a revocation by participant needs an operator's token")
	}
	if err := client.Session.AdmitWrites(ctx); err != nil {
		return nil, err
	}
	revoked, err := s.findOwnToken(ctx, request)
	if err != nil {
		return nil, err
	}
	if excess := revoked.GetPermissions() &^ client.Claims.GetPermissions(); excess != 0 {
		return nil, pb.NewError(apierror.PermissionDenied, "token_id=%s has permissions=%s, which the caller's token lacks",
			revoked.TokenID, excess)
	}
	entry := s.revocations.getEntry(revoked.TokenID)
	if entry == nil {
		entry = &pb.RevokedToken{TokenId: revoked.TokenID, ExpiresAtMs: revoked.GetLastExpiry().UnixMilli()}
	}
	unreachableLedgers, err := s.storeRevocation(ctx, []*pb.RevokedToken{entry}, "", false)
	return &pb.RevokeTokenResponse{TokenId: revoked.TokenID, UnreachableLedgers: unreachableLedgers}, err
}

// findOwnToken gives the same error for another subject's token as for an unknown one.
func (s *Service) findOwnToken(ctx context.Context, request *pb.RevokeTokenRequest) (claims auth.Claims, _ *pb.Error) {
	if request.Token != "" {
		var err error
		if claims, err = s.config.Verifier.VerifySignature(request.Token); err != nil {
			return claims, pb.NewError(apierror.InvalidArgument, "token: %v", err)
		}
	} else if err := auth.ValidateTokenID(request.TokenId); err != nil {
		return claims, pb.NewError(apierror.InvalidArgument, "%v", err)
	} else if records, err := s.findTokens(ctx, &pb.TokensQuery{TokenId: request.TokenId}); err != nil {
		return claims, err
	} else if len(records) > 0 {
		claims = convertTokenRecord(records[0])
		claims.RenewableUntilMS = records[0].RenewableUntilMs
	}
	if member := access.GetCaller(ctx).Claims.Subject; claims.Scope != auth.ScopeParticipant || claims.Subject != member {
		return claims, pb.NewError(apierror.NotFound, "participant=%q has no such token that is unexpired and known", member)
	}
	return claims, nil
}
