package gateway

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxCachedTokens bounds the cache of verified tokens, which is emptied when full.
const maxCachedTokens = 500_000

var (
	errTokenExpired       = pb.NewError(apierror.Unauthenticated, "the token has expired")
	errTokenRevoked       = pb.NewError(apierror.Unauthenticated, "the token is revoked")
	errTokenKeyReplaced   = pb.NewError(apierror.Unauthenticated, "the key that signed the token has been replaced")
	errRevocationsUnknown = pb.NewError(apierror.Unavailable, "the gateway cannot read the revoked tokens from any ledger")
)

// tokenRegistry verifies each token once, and ends the calls of a token that
// expires, is revoked or loses its key.
type tokenRegistry struct {
	verifier *auth.TokenVerifier
	// loaded is closed when the revocations have first been read. Until then no
	// token is accepted, so that a restart does not revive a revoked one.
	loaded chan struct{}
	// lastPoll is the last finished poll of the revocations, and lastAnswer the last one that a ledger has answered.
	lastPoll, lastAnswer pollTime
	// createdAt is the origin of the intervals of readSharedRevocations on the monotonic clock.
	createdAt time.Time
	// ledgers is indexed by number - 1.
	ledgers [wire.MaxLedgers]ledgerPosition

	mutex    sync.Mutex
	verified map[string]verifiedToken
	// observed is keyed by token ID.
	observed map[string]observedToken
	// unrecorded holds the tokens that the registry has yet to confirm, by ID.
	unrecorded map[string]*pb.TokenRecord
	// revoked is keyed by a token ID, or a result of getMemberRevocationID. A revocation
	// expires when every token that it covers has expired.
	revoked map[string]*pb.RevokedToken
	// revocationReadTimes holds the time at which each element of revoked was added.
	revocationReadTimes map[string]time.Time
	// provisional holds the revocations of provisionalRequests, keyed like revoked.
	provisional         map[string]*pb.RevokedToken
	provisionalRequests []revocationRequest
	// cutoffs holds the elements of revoked that are a revocationCutoff and have yet to be applied to the registry's list.
	cutoffs []revocationCutoff
	// missing holds, by ledger number, the elements of revoked that have not been read from that ledger.
	missing               map[uint32]map[string]*pb.RevokedToken
	refreshedAt, purgedAt time.Time
	sessions              map[*session]struct{}
}

// verifiedToken is valid until its claims expire or keyContext ends.
type verifiedToken struct {
	claims     auth.Claims
	keyContext context.Context
}

// session is one call in progress.
type session struct {
	claims auth.Claims
	cancel context.CancelCauseFunc
}

func newTokenRegistry(verifier *auth.TokenVerifier) *tokenRegistry {
	return &tokenRegistry{
		verifier:   verifier,
		createdAt:  time.Now(),
		loaded:     make(chan struct{}),
		verified:   map[string]verifiedToken{},
		observed:   map[string]observedToken{},
		unrecorded: map[string]*pb.TokenRecord{},
		revoked:    map[string]*pb.RevokedToken{},
		missing:    map[uint32]map[string]*pb.RevokedToken{},
		sessions:   map[*session]struct{}{},

		revocationReadTimes: map[string]time.Time{},
	}
}

// startSession authenticates a call, which the caller ends with endSession.
func (r *tokenRegistry) startSession(
	parent context.Context, token string,
) (ctx context.Context, verified verifiedToken, endSession func(), err *pb.Error) {
	verified, err = r.verifyToken(token)
	claims := verified.claims
	if err != nil {
		return nil, verified, nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.refreshedAt.IsZero() {
		return nil, verified, nil, errRevocationsUnknown
	}
	if r.isRevokedLocked(claims) {
		return nil, verified, nil, errTokenRevoked
	}
	ctx, cancel := context.WithCancelCause(parent)
	expiry := time.AfterFunc(time.Until(claims.ExpiresAt), func() { cancel(errTokenExpired) })
	stopKeyWatch := context.AfterFunc(verified.keyContext, func() { cancel(errTokenKeyReplaced) })
	started := &session{claims: claims, cancel: cancel}
	r.sessions[started] = struct{}{}
	return ctx, verified, func() {
		expiry.Stop()
		stopKeyWatch()
		cancel(nil)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.sessions, started)
	}, nil
}

func (r *tokenRegistry) verifyToken(token string) (verifiedToken, *pb.Error) {
	r.mutex.Lock()
	verified, isCached := r.verified[token]
	r.mutex.Unlock()
	if isCached && verified.keyContext.Err() == nil {
		if !time.Now().Before(verified.claims.ExpiresAt) {
			return verified, errTokenExpired
		}
		return verified, nil
	}
	verified.keyContext = r.verifier.GetKeyContext()
	var err error
	verified.claims, err = r.verifier.VerifyToken(token)
	if err != nil {
		return verified, pb.NewError(apierror.Unauthenticated, "verify the token: %v", err)
	}
	r.noteToken(verified.claims)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.verified) >= maxCachedTokens {
		clear(r.verified)
	}
	r.verified[token] = verified
	return verified, nil
}

// ledgerPosition is how far the revocations of one ledger have been read.
type ledgerPosition struct {
	// revocationSequence is that of the last revocation read, whose removal the member cache reflects.
	revocationSequence atomic.Uint64
	// revocationCursor is a cursor up to which every revocation of this ledger has been read.
	revocationCursor atomic.Uint64
	// revocationReads holds the running reads of readSharedRevocations.
	revocationReads singleflight.Group
}
