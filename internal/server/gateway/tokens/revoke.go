package tokens

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/gateway/members"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// RevokeToken implements ClearingService. It calls AdmitWrites by itself, because it has a local effect even if that fails.
func (s *Service) RevokeToken(ctx context.Context, request *pb.RevokeTokenRequest) (*pb.RevokeTokenResponse, error) {
	callKey, err := members.BuildCallKey("RevokeToken", request.RequestId, request.Participant)
	var response *pb.RevokeTokenResponse
	switch given := request.Token + request.TokenId + request.Participant; {
	case err != nil:
	case given == "" || given != request.Token && given != request.TokenId && given != request.Participant:
		err = pb.NewError(apierror.InvalidArgument, "expected exactly one of token, token_id and participant")
	case !access.GetCaller(ctx).IsOperator():
		response, err = s.revokeOwnToken(ctx, request)
	case request.Participant != "":
		response, err = s.revokeMember(ctx, request.Participant, callKey)
	default:
		response, err = s.revokeSingleToken(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	initialCount := s.replicator.initialLedgerCount
	unreachable := slices.DeleteFunc(slices.Clone(response.UnreachableLedgers), func(number uint32) bool { return int(number) > initialCount })
	response.IsIncomplete = 2*len(unreachable) >= initialCount
	return response, nil
}

func (s *Service) revokeSingleToken(ctx context.Context, request *pb.RevokeTokenRequest) (*pb.RevokeTokenResponse, *pb.Error) {
	admissionError := access.GetCaller(ctx).Session.AdmitWrites(ctx)
	if tokenEnd := access.GetTokenEnd(ctx); tokenEnd != nil {
		return nil, tokenEnd
	}
	// A leaked token must be revocable while the registry is down.
	tokenID, lookupError := s.findTokenID(ctx, request)
	if lookupError != nil && !lookupError.Retryable {
		return nil, lookupError
	}
	entry := s.revocations.getEntry(tokenID)
	if entry == nil || isExpired(entry, time.Now()) {
		entry = newActionEntry(tokenID, newRevocationAction(ctx, "", "token_id="+tokenID))
	}
	entries, registryError := []*pb.RevokedToken{entry}, lookupError
	if registryError == nil {
		// A descendant that release 0.3.0 has renewed names its ancestors only in its record.
		var descendants []*pb.RevokedToken
		descendants, registryError = s.listEntriesByID(ctx, &pb.TokensQuery{AncestorId: tokenID}, entry,
			func(auth.Claims) bool { return true })
		entries = append(entries, descendants...)
	}
	if admissionError != nil {
		return nil, s.revokeProvisionally(ctx, entries, "")
	}
	unreachableLedgers, err := s.storeRevocation(ctx, entries, "", registryError == nil)
	if err != nil {
		return nil, err
	}
	if lookupError != nil && !auth.HasTokenIDChecksum(tokenID) {
		return nil, newUncheckedError("token_id", lookupError)
	}
	return &pb.RevokeTokenResponse{TokenId: tokenID, UnreachableLedgers: unreachableLedgers, Unchecked: lookupError != nil}, nil
}

// findTokenID returns the ID of the token that request names, also with a retryable error.
func (s *Service) findTokenID(ctx context.Context, request *pb.RevokeTokenRequest) (string, *pb.Error) {
	if request.Token != "" {
		claims, err := s.config.Verifier.VerifySignature(request.Token)
		if err != nil {
			return "", pb.NewError(apierror.InvalidArgument, "token: %v", err)
		}
		return claims.TokenID, nil
	}
	if err := auth.ValidateTokenID(request.TokenId); err != nil {
		return "", pb.NewError(apierror.InvalidArgument, "%v", err)
	}
	records, err := s.findTokens(ctx, &pb.TokensQuery{TokenId: request.TokenId})
	if err == nil && len(records) == 0 {
		// The record of an expired token is dropped, while the tokens that it has issued may be valid.
		records, err = s.findTokens(ctx, &pb.TokensQuery{AncestorId: request.TokenId, Limit: 1})
	}
	if err == nil && len(records) == 0 {
		err = pb.NewError(apierror.NotFound, "token_id=%q has expired, or no gateway has issued or seen it; "+
			"revoke an unused token by its text or its participant", request.TokenId)
	}
	return request.TokenId, err
}

// listEntriesByID returns an entry for each selected token that the registry lists for query. It lasts as long as cause.
func (s *Service) listEntriesByID(
	ctx context.Context, query *pb.TokensQuery, cause *pb.RevokedToken, isSelected func(auth.Claims) bool,
) (entries []*pb.RevokedToken, _ *pb.Error) {
	for query.Limit = maxRecordedTokens; ; {
		records, err := s.findTokens(ctx, query)
		for _, record := range records {
			if isSelected(convertTokenRecord(record)) {
				expiresAtMS := max(cause.ExpiresAtMs, record.IssuedAtMs+auth.MaxTokenLifetime.Milliseconds())
				entries = append(entries, &pb.RevokedToken{TokenId: record.TokenId, ExpiresAtMs: expiresAtMS})
			}
			query.AfterTokenId = record.TokenId
		}
		if len(records) < maxRecordedTokens {
			return entries, err
		}
	}
}

func newRevocationAction(ctx context.Context, participant, details string) *pb.OperatorAction {
	action := access.NewActionTemplate(ctx)
	action.Kind, action.Participant, action.Details = pb.ActionKind_ACTION_KIND_REVOKE_TOKEN, participant, details
	return action
}

func newUncheckedError(field string, lookupError *pb.Error) *pb.Error {
	return pb.NewError(apierror.Unavailable,
		"the revocation is in effect, but %s may be mistyped, which only the registry can tell: %s", field, lookupError.Message)
}

// storeRevocation is replicator.storeEntries and announceRevocation. With sendsAction, it also waits for the registry to list the
// action of the first entry. That may fail or be omitted, because each gateway that has the entry also queues its action.
func (s *Service) storeRevocation(
	ctx context.Context, entries []*pb.RevokedToken, participant string, sendsAction bool,
) (unreachableLedgers []uint32, _ *pb.Error) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	if sendsAction && entries[0].Action != nil {
		// The revocation ends ctx if it is of the caller's own token.
		tasks.Go(func() { _ = s.actions.SendActions(context.WithoutCancel(ctx), buildActionBatch(entries[0])) })
	}
	access.LogAction(ctx, s.config.Logger, "token revoked", "revocation_id", entries[0].TokenId, "participant", participant)
	unreachableLedgers, err := s.replicator.storeEntries(entries, participant, groupclient.ProbeTimeout)
	if err == nil {
		s.announceRevocation(unreachableLedgers)
	}
	return unreachableLedgers, err
}

// revokeProvisionally is storeRevocation for a call that AdmitWrites has refused. It returns the call's error.
func (s *Service) revokeProvisionally(ctx context.Context, entries []*pb.RevokedToken, callID string) *pb.Error {
	request := provisionalRequest{callerClaims: access.GetCaller(ctx).Claims, entries: entries, callID: callID}
	if !s.revocations.addProvisionalRequest(request) {
		return errRevocationsUnknown
	}
	access.LogAction(ctx, s.config.Logger, "token revoked provisionally",
		"revocation_id", entries[0].TokenId, "participant", entries[0].Action.GetParticipant())
	return pb.NewError(apierror.Unavailable, "only this gateway has the revocation: %s", errRevocationsUnknown.Message)
}
