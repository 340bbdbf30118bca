package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/gateway/members"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// tokenListTimeout lets both requests of findTokens use their RegistryTimeout.
const tokenListTimeout = 2 * members.RegistryTimeout

// RevokeToken implements ClearingService.
func (g *Gateway) RevokeToken(ctx context.Context, request *pb.RevokeTokenRequest) (*pb.RevokeTokenResponse, error) {
	callKey, keyError := members.BuildCallKey("RevokeToken", request.RequestId, request.Participant)
	if keyError != nil {
		return nil, keyError
	}
	// A member's revocation is built before any wait, during which the client may repeat the call elsewhere and issue
	// a new token.
	var revocations []*pb.RevokedToken
	isListed, finishedCallID := true, ""
	if name := request.Participant; request.Token+request.TokenId == "" && swap.ValidateParticipant("participant", name) == nil {
		revocations, isListed = g.buildRevocations(ctx, getMemberRevocationID(name), name, tokenListTimeout)
		finishedCallID = getFinishedCallID(callKey)
	}
	gateError := (&revocationGate{tokens: g.tokens}).admitWrites(ctx)
	if gateError == nil && finishedCallID != "" {
		// Unless this read shows that another attempt has finished the call, revocations predates the call's end.
		gateError = g.refreshRevocations(ctx)
	}
	if tokenEnd := access.GetTokenEnd(ctx); tokenEnd != nil {
		return nil, tokenEnd
	}
	if g.tokens.getRevocation(finishedCallID) != nil {
		return g.repeatFinishedRevocation(ctx, request.Participant, isListed)
	}
	if finishedCallID != "" && isListed {
		// After a restore, the registry has the key. A failed read must not prevent a revocation.
		if state, _ := g.members.ReadCallState(ctx, callKey); state.GetIsCallFinished() {
			return &pb.RevokeTokenResponse{Duplicate: true}, nil
		}
	}
	revokedID, lookupError := g.findRevokedID(ctx, request)
	// A leaked token must be revocable while the registry is down.
	if lookupError != nil && !lookupError.Retryable {
		return nil, lookupError
	}
	if revocations == nil {
		revocations, _ = g.buildRevocations(ctx, revokedID, "", tokenListTimeout)
	}
	if gateError != nil {
		return nil, g.revokeProvisionally(ctx, revocations, request.Participant, finishedCallID)
	}
	response, err := g.revokeTokens(ctx, revocations, request.Participant)
	if err != nil {
		return nil, err
	}
	if !isListed {
		// A token that the registry lists only now may follow this call's first step, so only a repetition may revoke it.
		var further []*pb.RevokedToken
		further, isListed = g.listFurtherRevocations(ctx, revocations[0], request.Participant, groupclient.ProbeTimeout)
		if slices.ContainsFunc(further, func(r *pb.RevokedToken) bool { return g.tokens.getRevocation(r.TokenId) == nil }) {
			return nil, pb.NewError(apierror.Unavailable, "the revocation is in effect, but not for the tokens of "+
				"participant=%q with a later date, which the registry has listed too late", request.Participant)
		}
	}
	response.Unchecked = lookupError != nil || !isListed
	// Another RegistryTimeout could exceed the client's deadline.
	if !response.Unchecked {
		g.sendRevocationAction(ctx, revocations[0])
	}
	if request.Participant != "" {
		if err := g.storeCutoff(revocations[0], finishedCallID, response.UnreachableLedgers); err != nil {
			return nil, members.NewUnfinishedCallError(err)
		}
	}
	if lookupError != nil && !auth.HasTokenIDChecksum(revokedID) {
		return nil, pb.NewError(apierror.Unavailable,
			"the revocation is in effect, but the ID or name may be mistyped, which only the registry can tell: %s",
			lookupError.Message)
	}
	if finishedCallID != "" {
		finishedCall := &pb.RevokedToken{TokenId: finishedCallID, ExpiresAtMs: revocations[0].ExpiresAtMs}
		if err := g.storeOnReachableLedgers(finishedCall, response.UnreachableLedgers); err != nil {
			return nil, members.NewUnfinishedCallError(err)
		}
	}
	return response, nil
}

func (g *Gateway) listReachableLedgers(unreachableLedgers []uint32) []*groupclient.Ledger {
	return slices.DeleteFunc(slices.Clone(g.groups.Ledgers), func(ledger *groupclient.Ledger) bool {
		return slices.Contains(unreachableLedgers, ledger.Number)
	})
}

// storeOnReachableLedgers sends entry to the ledgers that are not in unreachableLedgers, of which there must be one.
// It fails if none stores it.
func (g *Gateway) storeOnReachableLedgers(entry *pb.RevokedToken, unreachableLedgers []uint32) *pb.Error {
	errs := concurrent.MapItems(g.listReachableLedgers(unreachableLedgers), func(ledger *groupclient.Ledger) *pb.Error {
		return storeRevocations(ledger, []*pb.RevokedToken{entry})
	})
	if slices.Contains(errs, nil) {
		return nil
	}
	return errs[0]
}

// buildRevocations returns the revocation with id, which is that of participant's tokens unless that is empty, and then
// the results of listFurtherRevocations.
func (g *Gateway) buildRevocations(
	ctx context.Context, id, participant string, listTimeout time.Duration,
) (_ []*pb.RevokedToken, isListed bool) {
	revocation := g.buildRevocation(ctx, id, participant)
	further, isListed := g.listFurtherRevocations(ctx, revocation, participant, listTimeout)
	return slices.Insert(further, 0, revocation), isListed
}

// revokeTokens makes revocations, which is a result of buildRevocations for participant.
func (g *Gateway) revokeTokens(
	ctx context.Context, revocations []*pb.RevokedToken, participant string,
) (*pb.RevokeTokenResponse, *pb.Error) {
	// The revocation ends this call if it is of the caller's own token.
	ctx = context.WithoutCancel(ctx)
	revocation, response := revocations[0], &pb.RevokeTokenResponse{}
	// The token must not outlast this call here, even if it keeps every ledger from answering.
	g.addRevocations(0, revocations...)
	if participant == "" {
		response.TokenId = revocation.TokenId
	}
	errs := concurrent.MapItems(g.groups.Ledgers, func(ledger *groupclient.Ledger) *pb.Error {
		return storeRevocations(ledger, revocations)
	})
	for index, err := range errs {
		if err != nil {
			response.UnreachableLedgers = append(response.UnreachableLedgers, g.groups.Ledgers[index].Number)
		}
	}
	access.LogAction(ctx, g.config.Logger, "token revoked", "token_id", response.TokenId, "participant", participant)
	if len(response.UnreachableLedgers) == len(g.groups.Ledgers) {
		return nil, pb.NewError(apierror.Unavailable,
			"only this gateway is known to have the revocation: %s", errs[0].Message)
	}
	return response, nil
}

// sendRevocationAction may fail or be omitted, because each gateway that has revocation also queues its action.
func (g *Gateway) sendRevocationAction(ctx context.Context, revocation *pb.RevokedToken) {
	if revocation.Action != nil {
		_ = g.actions.SendActions(context.WithoutCancel(ctx), buildRevocationBatch(revocation))
	}
}

// storeRevocations stops at the first batch that fails.
func storeRevocations(l *groupclient.Ledger, revocations []*pb.RevokedToken) *pb.Error {
	for batch := range slices.Chunk(revocations, maxCopiedRevocations) {
		commands, responses := make([]*pb.LedgerCommand, len(batch)), make(chan *pb.LedgerResponse, 1)
		for index, revocation := range batch {
			commands[index] = newRevokeCommand(revocation)
		}
		l.SubmitCommands(commands, replica.PriorityHigh, func(response *pb.LedgerResponse) { responses <- response })
		if err := (<-responses).Results[0].Error; err != nil {
			return err
		}
	}
	return nil
}

// listFurtherRevocations revokes by ID the listed tokens whose own claims may hide them from revocation. Those are
// participant's tokens from a clock that is ahead or, without participant, the descendants of the revoked token,
// which lose their ancestors if a gateway of release 0.3.0 renews them. isListed is false if the registry has not
// reported all of them within timeout.
func (g *Gateway) listFurtherRevocations(
	ctx context.Context, revocation *pb.RevokedToken, participant string, timeout time.Duration,
) (further []*pb.RevokedToken, isListed bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	query := &pb.TokensQuery{Subject: participant}
	if participant == "" {
		query.AncestorId = revocation.TokenId
	}
	err := g.visitTokenRecords(ctx, query, func(record *pb.TokenRecord) {
		claims := convertTokenRecord(record)
		if isPostdated(claims, participant, revocation) || slices.Contains(claims.AncestorIDs, revocation.TokenId) {
			further = append(further, newFurtherRevocation(claims, revocation))
		}
	})
	return further, err == nil
}

// isPostdated reports whether claims are those of a token of participant that is dated after revocation.
func isPostdated(claims auth.Claims, participant string, revocation *pb.RevokedToken) bool {
	return claims.Subject == participant && claims.Scope == auth.ScopeParticipant &&
		claims.IssuedAtMS > getLastRevokedIssueMS(revocation)
}

// newFurtherRevocation revokes by ID the token with claims, on behalf of revocation.
func newFurtherRevocation(claims auth.Claims, revocation *pb.RevokedToken) *pb.RevokedToken {
	return &pb.RevokedToken{
		TokenId:     claims.TokenID,
		ExpiresAtMs: max(revocation.ExpiresAtMs, claims.IssuedAtMS+auth.MaxTokenLifetime.Milliseconds()),
	}
}

func (g *Gateway) buildRevocation(ctx context.Context, id, participant string) *pb.RevokedToken {
	previous := g.tokens.getRevocation(id)
	action := access.NewActionTemplate(ctx)
	action.Kind, action.Participant, action.Details = pb.ActionKind_ACTION_KIND_REVOKE_TOKEN, participant, "all tokens"
	if participant == "" {
		if previous != nil && !isRevocationExpired(previous, time.Now()) {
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
			return "", pb.NewError(apierror.InvalidArgument, "token: %v", err)
		}
		return claims.TokenID, nil
	case request.TokenId:
		if err := auth.ValidateTokenID(given); err != nil {
			return "", pb.NewError(apierror.InvalidArgument, "%v", err)
		}
		records, err := g.findTokens(ctx, &pb.TokensQuery{TokenId: given})
		if err == nil && len(records) == 0 {
			// The record of an expired token is dropped, while the tokens that it has issued may be valid.
			records, err = g.findTokens(ctx, &pb.TokensQuery{AncestorId: given, Limit: 1})
		}
		if err == nil && len(records) == 0 {
			err = pb.NewError(apierror.NotFound,
				"token_id=%q has expired, or no gateway has issued or seen it; "+
					"revoke an unused token by its text or its participant", given)
		}
		return given, err
	case request.Participant:
		if err := swap.ValidateParticipant("participant", given); err != nil {
			return "", err
		}
		reference := members.Reference{Field: "participant", Name: given}
		return getMemberRevocationID(given), g.members.ResolveMember(ctx, reference)
	}
	return "", pb.NewError(apierror.InvalidArgument, "expected exactly one of token, token_id and participant")
}

// buildRevocationBatch gives the same result on every gateway, so the registry lists the action once.
func buildRevocationBatch(revocation *pb.RevokedToken) *pb.ActionBatch {
	return &pb.ActionBatch{
		BatchId: xxhash.Sum64String(revocation.TokenId), Actions: []*pb.OperatorAction{revocation.Action},
	}
}

// getFinishedCallID names the entry for callKey among the ledgers' revocations, or is empty if callKey is.
// No token has such an ID.
func getFinishedCallID(callKey string) string {
	if callKey == "" {
		return ""
	}
	return "call/" + callKey
}

// repeatFinishedRevocation answers a finished call. It stores the present revocation of participant again.
// isListed is false if the registry has not answered this attempt, which then does not wait for it again.
func (g *Gateway) repeatFinishedRevocation(
	ctx context.Context, participant string, isListed bool,
) (*pb.RevokeTokenResponse, error) {
	revocation := g.tokens.getRevocation(getMemberRevocationID(participant))
	if revocation == nil {
		// The entries are copied between the ledgers in any order.
		return nil, errRevocationsUnknown
	}
	response, err := g.revokeTokens(ctx, []*pb.RevokedToken{revocation}, participant)
	if err != nil {
		return nil, err
	}
	if isListed {
		g.sendRevocationAction(ctx, revocation)
	}
	response.Duplicate = true
	response.Unchecked = !isListed && slices.ContainsFunc(g.tokens.listCutoffs(), func(cutoff revocationCutoff) bool {
		return cutoff.memberRevocationID == revocation.TokenId
	})
	return response, nil
}
