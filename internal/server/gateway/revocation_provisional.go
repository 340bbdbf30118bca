package gateway

import (
	"context"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/auth"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A gateway that reaches no ledger cannot tell whether the caller of RevokeToken is revoked itself. The revocation is
// then provisional: it acts on this gateway only, until a ledger has answered and the caller is checked again.

// maxProvisionalRequests bounds the memory that a revoked caller can use during an outage.
const maxProvisionalRequests = 100_000

// revocationRequest is one call of RevokeToken.
type revocationRequest struct {
	callerClaims auth.Claims
	revocations  []*pb.RevokedToken
	// finishedCallID is a result of getFinishedCallID.
	finishedCallID string
}

// revokeProvisionally is revokeTokens for a call that the revocationGate has refused. It returns the call's error.
func (g *Gateway) revokeProvisionally(
	ctx context.Context, revocations []*pb.RevokedToken, participant, finishedCallID string,
) *pb.Error {
	request := revocationRequest{callerClaims: access.GetCaller(ctx).Claims, revocations: revocations, finishedCallID: finishedCallID}
	if !g.tokens.addProvisionalRequest(request) {
		return errRevocationsUnknown
	}
	access.LogAction(ctx, g.config.Logger, "token revoked provisionally", "revocation_id", revocations[0].TokenId, "participant", participant)
	return pb.NewError(apierror.Unavailable, "only this gateway has the revocation: %s", errRevocationsUnknown.Message)
}

// addProvisionalRequest returns false if there are maxProvisionalRequests already.
func (r *tokenRegistry) addProvisionalRequest(request revocationRequest) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.provisionalRequests) >= maxProvisionalRequests {
		return false
	}
	r.provisionalRequests = append(r.provisionalRequests, request)
	r.indexProvisionalLocked(request)
	r.cancelRevokedSessionsLocked()
	return true
}

func (r *tokenRegistry) indexProvisionalLocked(request revocationRequest) {
	if r.provisional == nil {
		r.provisional = map[string]*pb.RevokedToken{}
	}
	for _, revocation := range request.revocations {
		if revocation.ExpiresAtMs > r.provisional[revocation.TokenId].GetExpiresAtMs() {
			r.provisional[revocation.TokenId] = revocation
		}
	}
}

// listConfirmedRevocations returns the number of provisional requests, and the revocations of those whose caller is
// not revoked, and whose call no other attempt has finished.
func (r *tokenRegistry) listConfirmedRevocations() (requestCount int, confirmed []*pb.RevokedToken) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, request := range r.provisionalRequests {
		if !isCovered(request.callerClaims, r.revoked) && r.revoked[request.finishedCallID] == nil {
			confirmed = append(confirmed, request.revocations...)
		}
	}
	return len(r.provisionalRequests), confirmed
}

// removeProvisionalRequests removes the oldest requestCount requests.
func (r *tokenRegistry) removeProvisionalRequests(requestCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.provisional = nil
	r.provisionalRequests = append([]revocationRequest(nil), r.provisionalRequests[requestCount:]...)
	for _, request := range r.provisionalRequests {
		r.indexProvisionalLocked(request)
	}
}

// confirmRevocationsPeriodically leaves the confirmed revocations to pollRevocations, which copies them to the ledgers.
func (g *Gateway) confirmRevocationsPeriodically(ctx context.Context) {
	for wait.SleepUnlessDone(ctx, revocationPollInterval) {
		if g.tokens.lastAnswer.isRecent() {
			requestCount, confirmed := g.tokens.listConfirmedRevocations()
			g.addRevocations(0, confirmed...)
			g.tokens.removeProvisionalRequests(requestCount)
		}
	}
}
