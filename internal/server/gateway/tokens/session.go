package tokens

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxCachedTokens bounds the cache of verified tokens, which is emptied when full.
	maxCachedTokens = 500_000
	// pollWaitTimeout is as long as a write would wait for a ledger that does not answer.
	pollWaitTimeout = 3 * time.Second
)

var (
	errTokenExpired       = pb.NewError(apierror.Unauthenticated, "the token has expired")
	errTokenRevoked       = pb.NewError(apierror.Unauthenticated, "the token is revoked")
	errTokenKeyReplaced   = pb.NewError(apierror.Unauthenticated, "the key that signed the token has been replaced")
	errRevocationsUnknown = pb.NewError(apierror.Unavailable, "the gateway cannot read the revoked tokens from any ledger")
)

// verifiedToken is valid until its claims expire or keyContext ends.
type verifiedToken struct {
	claims     auth.Claims
	keyContext context.Context
}

// StartSession authenticates a call of method. Its context carries the caller, and ends when token expires, is revoked
// or loses its key. The caller calls endSession.
func (s *Service) StartSession(
	parent context.Context, token, method string,
) (ctx context.Context, endSession func(), err *pb.Error) {
	verified, err := s.verifyToken(token)
	if err != nil {
		return nil, nil, err
	}
	if !s.replicator.isLoaded.Load() {
		return nil, nil, errRevocationsUnknown
	}
	// A gateway that was paused asks the ledgers before it trusts a token. It does not require an answer, because the
	// cluster's status needs no ledger.
	s.replicator.lastPoll.waitUntilRecent(parent, time.Now().Add(pollWaitTimeout))
	if err := s.checkEpoch(parent, verified.claims); err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancelCause(parent)
	started := &session{replicator: s.replicator, claims: verified.claims, cancel: cancel}
	if access.ReadsCycles(method) {
		started.checkOtherGateways = func(ctx context.Context) bool { return s.checkOtherGateways(ctx, token) }
	}
	if !s.revocations.addSession(started) {
		cancel(nil)
		return nil, nil, addEndAge(errTokenRevoked, s.revocations.getRevocationTime(verified.claims))
	}
	expiry := time.AfterFunc(time.Until(verified.claims.ExpiresAt), func() { cancel(addEndAge(errTokenExpired, time.Now())) })
	stopKeyWatch := context.AfterFunc(verified.keyContext, func() { cancel(addEndAge(errTokenKeyReplaced, time.Now())) })
	client := &access.Caller{Claims: verified.claims, KeyContext: verified.keyContext, Session: started}
	if access.IsReadOnly(method) {
		client.RecheckRead = started.recheckRead
	}
	return access.WithCaller(ctx, client), func() {
		expiry.Stop()
		stopKeyWatch()
		cancel(nil)
		s.revocations.removeSession(started)
	}, nil
}

// PeekCaller returns the caller of token without a session, or nil if the token is known to be invalid. It never waits for
// the revocations, so the result serves only to prioritize a call, and authorizes nothing.
func (s *Service) PeekCaller(token string) *access.Caller {
	verified, err := s.verifyToken(token)
	if err != nil || s.revocations.isRevoked(verified.claims) {
		return nil
	}
	return &access.Caller{Claims: verified.claims}
}

func (s *Service) verifyToken(token string) (verifiedToken, *pb.Error) {
	s.mutex.Lock()
	verified, isCached := s.verified[token]
	s.mutex.Unlock()
	if isCached && verified.keyContext.Err() == nil {
		if !time.Now().Before(verified.claims.ExpiresAt) {
			return verified, addEndAge(errTokenExpired, verified.claims.ExpiresAt)
		}
		return verified, nil
	}
	verified.keyContext = s.config.Verifier.GetKeyContext()
	var err error
	verified.claims, err = s.config.Verifier.VerifyToken(token)
	if err != nil {
		rejection := pb.NewError(apierror.Unauthenticated, "verify the token: %v", err)
		if errors.Is(err, jwt.ErrTokenExpired) {
			if claims, err := s.config.Verifier.VerifySignature(token); err == nil {
				rejection = addEndAge(rejection, claims.ExpiresAt)
			}
		} else if replacedAt, isReplaced := s.config.Verifier.GetKeyReplacementTime(token); isReplaced {
			rejection = addEndAge(rejection, replacedAt)
		}
		return verified, rejection
	}
	s.queueRecord(verified.claims)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.verified) >= maxCachedTokens {
		clear(s.verified)
	}
	s.verified[token] = verified
	return verified, nil
}

// addEndAge returns a copy of rejection with the pb.Error.expired_for_ms of a token that has ended at endedAt.
func addEndAge(rejection *pb.Error, endedAt time.Time) *pb.Error {
	rejection = proto.CloneOf(rejection)
	rejection.ExpiredForMs = max(time.Since(endedAt).Milliseconds(), 0) + 1
	return rejection
}

// checkEpoch refuses a token whose epoch is neither begun nor reserved, because the next revocation of its member would not end it.
func (s *Service) checkEpoch(ctx context.Context, claims auth.Claims) *pb.Error {
	if claims.Epoch == 0 || claims.Epoch <= s.revocations.getIssueEpoch(claims.Subject) {
		return nil
	}
	// Another gateway may have issued the token since the last poll.
	err := s.replicator.readQuorumShared(ctx)
	if epoch := s.revocations.getIssueEpoch(claims.Subject); claims.Epoch > epoch {
		return cmp.Or(err, pb.NewError(apierror.Unauthenticated, "the token has epoch=%d, but participant=%q is in epoch=%d",
			claims.Epoch, claims.Subject, epoch))
	}
	return nil
}

// session is one call in progress. It implements access.Session.
//
// While no ledger has answered a poll within revocationDelay, the token may be revoked without this gateway's knowledge.
// A call then sends no write, and gets data only after a read of the revocations that follows that data. For
// cycles, a check by all other gateways can replace that read.
type session struct {
	replicator *replicator
	claims     auth.Claims
	cancel     context.CancelCauseFunc
	// checkOtherGateways is nil unless the call reads cycles.
	checkOtherGateways func(context.Context) bool
	// writeDeadline is shared by a stream's messages during one outage, and else zero.
	writeDeadline time.Time
	// The records up to checkedCursor precede this session's last read of the revocations, which is valid until checkExpiry.
	checkedCursor uint64
	checkExpiry   time.Time
}

func (s *session) AdmitWrites(ctx context.Context) *pb.Error {
	if s.writeDeadline.IsZero() {
		s.writeDeadline = time.Now().Add(pollWaitTimeout)
	}
	if !s.replicator.lastAnswer.waitUntilRecent(ctx, s.writeDeadline) {
		return explainRecheck(ctx, errRevocationsUnknown)
	}
	s.writeDeadline = time.Time{}
	return access.GetTokenEnd(ctx)
}

func (s *session) AdmitChanges(ctx context.Context) *pb.Error {
	if !s.replicator.lastHalfAnswer.waitUntilRecent(ctx, time.Now().Add(pollWaitTimeout)) {
		return explainRecheck(ctx, pb.NewError(apierror.Unavailable, "this gateway hears under half of the first %d ledgers, so the "+
			"token may be revoked without its knowledge", s.replicator.initialLedgerCount))
	}
	return access.GetTokenEnd(ctx)
}

func (s *session) GetRevocationSequence(ledger uint32) uint64 {
	return s.replicator.positions[ledger-1].sequence.Load()
}

func (s *session) ReadRemovals(number uint32) *pb.Error {
	ledger, err := s.replicator.groups.GetLedger(number)
	if err != nil {
		return err
	}
	return s.replicator.readLedger(context.Background(), ledger, groupclient.QueryTimeout)
}

// recheckRead is access.Caller.RecheckRead.
func (s *session) recheckRead(ctx context.Context, number uint32, timeout time.Duration) *pb.Error {
	if s.replicator.lastAnswer.isRecent() {
		return access.GetTokenEnd(ctx)
	}
	ledger, err := s.replicator.groups.GetLedger(number)
	if err == nil {
		err = s.replicator.readLedgerShared(ctx, ledger, timeout)
	}
	return explainRecheck(ctx, err)
}

// RecheckRecord lets one read of the revocations cover many records.
func (s *session) RecheckRecord(ctx context.Context, ledger uint32, cursor uint64) *pb.Error {
	if s.replicator.lastAnswer.isRecent() || cursor <= s.checkedCursor && time.Now().Before(s.checkExpiry) {
		return access.GetTokenEnd(ctx)
	}
	err := s.recheckRead(ctx, ledger, groupclient.MaxLongReadDuration)
	if err == nil {
		s.checkedCursor, s.checkExpiry = s.replicator.positions[ledger-1].cursor.Load(), time.Now().Add(revocationDelay)
	}
	return err
}

func (s *session) RecheckResponse(ctx context.Context) *pb.Error {
	if s.replicator.lastAnswer.isRecent() || s.checkOtherGateways != nil && s.checkOtherGateways(ctx) {
		return access.GetTokenEnd(ctx)
	}
	_, err := callLedgers(s.replicator.groups.Ledgers, func(ledger *groupclient.Ledger) *pb.Error {
		return s.replicator.readLedgerShared(ctx, ledger, groupclient.QueryTimeout)
	}, ledgerSet.hasAnyLedger, 0)
	return explainRecheck(ctx, err)
}

// explainRecheck returns the error of a call whose read of the revocations has ended with readError.
func explainRecheck(ctx context.Context, readError *pb.Error) *pb.Error {
	if tokenEnd := access.GetTokenEnd(ctx); tokenEnd != nil || readError == nil {
		return tokenEnd
	}
	return errRevocationsUnknown
}
