package tokens

import (
	"cmp"
	"context"
	"crypto/rand"
	"slices"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/gateway/members"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// memberRevocation is one attempt of a call that revokes all tokens of a member.
type memberRevocation struct {
	service *Service
	action  *pb.OperatorAction
	// callKey is common to the attempts of the call.
	callKey string
	// datedEntries is nil if the cluster has epochs. Else listError is not nil if it may omit a token with a later date.
	datedEntries []*pb.RevokedToken
	listError    *pb.Error
	// reservedEpoch is the epoch that reserveEpoch has stored on a quorum, or 0.
	reservedEpoch uint64
}

// beginMemberRevocation must precede the attempt's read of a quorum. Unless that read shows that another attempt has
// finished the call, datedEntries then predates every token that follows the call.
func (s *Service) beginMemberRevocation(ctx context.Context, participant, callKey string) *memberRevocation {
	r := &memberRevocation{
		service: s, action: newRevocationAction(ctx, participant, "all tokens"), callKey: cmp.Or(callKey, rand.Text()),
	}
	if s.replicator.hasEpochs() {
		return r
	}
	// A gateway of release 0.4.0 may still run. It checks no epoch, and issues and renews tokens without one.
	dated := newActionEntry(datedPrefix+digestMember(participant), r.action)
	dated.ExpiresAtMs = max(dated.ExpiresAtMs, s.revocations.getEntry(dated.TokenId).GetExpiresAtMs()+1)
	postdated, err := s.listEntriesByID(ctx, &pb.TokensQuery{Subject: participant}, dated, func(claims auth.Claims) bool {
		return claims.Scope == auth.ScopeParticipant && claims.IssuedAtMS > getLastRevokedIssueMS(dated)
	})
	r.datedEntries, r.listError = slices.Insert(postdated, 0, dated), err
	return r
}

// reserveEpoch follows a read of a quorum. It stores the attempt's epoch as reserved, and reads a quorum again. Unless that
// read shows that another attempt has finished the call, every token that follows the call has at least that epoch, so
// the attempt ends none of them, however long it is delayed.
func (r *memberRevocation) reserveEpoch() *pb.Error {
	known, replicator, participant := r.service.revocations, r.service.replicator, r.action.Participant
	if !replicator.hasVersion(machine.VersionReservedEpochs) || known.getEntry(callPrefix+r.callKey) != nil {
		return nil
	}
	epoch := known.getIssueEpoch(participant) + 1
	reservation := known.getEntry(reservationPrefix + r.callKey)
	if reservation == nil {
		reservation = newActionEntry(reservationPrefix+r.callKey, &pb.OperatorAction{Participant: participant, TimeMs: r.action.TimeMs})
		reservation.Epoch = epoch
	}
	if _, err := replicator.storeEntries([]*pb.RevokedToken{reservation, newReservedEntry(participant, epoch)}, participant, 0); err != nil {
		return err
	}
	r.reservedEpoch = epoch
	return replicator.readQuorum()
}

// buildEntries returns what the attempt must store. isFinal is true if it has read a quorum and found the member, so that
// no later attempt of the call needs to revoke anything. isDuplicate is true if an earlier attempt was final.
func (r *memberRevocation) buildEntries(isFinal bool) (entries []*pb.RevokedToken, isDuplicate bool) {
	known, participant := r.service.revocations, r.action.Participant
	// This read comes first, because the entry of a call arrives before that of its epoch.
	nextEpoch := cmp.Or(r.reservedEpoch, known.getIssueEpoch(participant)+1)
	call := known.getEntry(callPrefix + r.callKey)
	isDuplicate = call != nil
	switch {
	case isDuplicate && call.Epoch == 0:
		if dated := known.getEntry(datedPrefix + digestMember(participant)); dated != nil {
			entries = append(entries, dated)
		}
		return append(entries, call), true
	case isDuplicate:
	case r.datedEntries != nil && isFinal:
		call = &pb.RevokedToken{TokenId: callPrefix + r.callKey, ExpiresAtMs: r.datedEntries[0].ExpiresAtMs}
		return append(r.datedEntries, call), false
	case r.datedEntries != nil:
		return r.datedEntries, false
	case isFinal:
		call = newActionEntry(callPrefix+r.callKey, r.action)
		call.Epoch = nextEpoch
	default:
		// If each retry began another epoch, they could end the one that the final attempt begins on another gateway.
		if call = known.getEntry(attemptPrefix + r.callKey); call == nil {
			call = newActionEntry(attemptPrefix+r.callKey, r.action)
			call.Epoch = cmp.Or(known.getEntry(reservationPrefix+r.callKey).GetEpoch(), nextEpoch)
		}
	}
	return []*pb.RevokedToken{call, newEpochEntry(participant, call.Epoch)}, isDuplicate
}

// revokeMember ends the epoch that this gateway knows, also if it then fails because it cannot read a quorum.
func (s *Service) revokeMember(ctx context.Context, participant, callKey string) (*pb.RevokeTokenResponse, *pb.Error) {
	if err := swap.ValidateParticipant("participant", participant); err != nil {
		return nil, err
	}
	revocation := s.beginMemberRevocation(ctx, participant, callKey)
	admissionError := access.GetCaller(ctx).Session.AdmitWrites(ctx)
	quorumError := admissionError
	if quorumError == nil {
		quorumError = s.replicator.readQuorum()
	}
	lookupError := s.members.ResolveMember(ctx, members.Reference{Field: "participant", Name: participant})
	if tokenEnd := access.GetTokenEnd(ctx); tokenEnd != nil {
		return nil, tokenEnd
	}
	if quorumError == nil && lookupError == nil {
		quorumError = revocation.reserveEpoch()
	}
	entries, isDuplicate := revocation.buildEntries(quorumError == nil && lookupError == nil)
	switch {
	case isDuplicate:
		// The earlier attempt has checked both.
		quorumError, lookupError = nil, nil
	case lookupError != nil && !lookupError.Retryable:
		return nil, lookupError
	}
	if admissionError != nil {
		return nil, s.revokeProvisionally(ctx, entries, callPrefix+revocation.callKey)
	}
	unreachableLedgers, err := s.storeRevocation(ctx, entries, participant, lookupError == nil && revocation.listError == nil)
	if err = cmp.Or(err, quorumError); err != nil {
		return nil, pb.NewError(apierror.Unavailable,
			"the revocation is in effect for the tokens that this gateway knows of, but is not confirmed: %s", err.Message)
	}
	if lookupError != nil {
		return nil, newUncheckedError("participant", lookupError)
	}
	// A concurrent attempt may have reserved a later epoch. The revocation is confirmed even if this read fails.
	_ = s.replicator.readQuorum()
	return &pb.RevokeTokenResponse{
		UnreachableLedgers: unreachableLedgers, Unchecked: revocation.listError != nil, Duplicate: isDuplicate,
		Epoch: s.revocations.getIssueEpoch(participant),
	}, nil
}

// PrepareRevocation implements members.Revoker.
func (s *Service) PrepareRevocation(ctx context.Context, participant string) (revokeTokens func() *pb.Error, _ *pb.Error) {
	revocation := s.beginMemberRevocation(ctx, participant, "")
	if err := cmp.Or(revocation.listError, s.replicator.readQuorum()); err != nil {
		return nil, err
	}
	entries, _ := revocation.buildEntries(true)
	return func() *pb.Error {
		_, err := s.storeRevocation(ctx, entries, participant, true)
		return err
	}, nil
}

// PublishRemoval implements members.Revoker.
func (s *Service) PublishRemoval(participant string, removalSequence uint64) *pb.Error {
	entries := []*pb.RevokedToken{newRemovalEntry(participant, removalSequence)}
	return apierror.GetFirst(concurrent.MapItems(s.replicator.groups.ListLedgers(), func(ledger *groupclient.Ledger) *pb.Error {
		if err := storeOnLedger(ledger, entries); err != nil {
			return err
		}
		// Otherwise the ledger would refuse this gateway's writes that name participant until the next poll.
		return s.replicator.readLedger(context.Background(), ledger, groupclient.QueryTimeout)
	})...)
}
