package tokens

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math"
	"time"

	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/settlement/ledger/revocations"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// An entry of the ledgers' revocations has a token's ID, or an ID with one of these prefixes. They are stored.
const (
	// epochPrefix and a member's digest name the entry with the member's epoch. It never expires.
	epochPrefix = "epoch/"
	// datedPrefix and a member's digest name the revocation of the member's tokens up to a time of issue. Only a cluster
	// that logs version 6 gets new ones.
	datedPrefix = "member/"
	// callPrefix and a call's key name the entry that shows that a call has revoked a member after reading a quorum. It
	// has the epoch that the call has begun, and on each ledger precedes the entry with that epoch or a later one.
	callPrefix = "call/"
	// attemptPrefix is callPrefix for an attempt that could not read a quorum, and so may have missed the present epoch.
	attemptPrefix = "attempt/"
	// reservedPrefix and a member's digest name the entry with the highest epoch that a revocation is about to begin. It
	// ends no token, but later tokens get that epoch. It never expires.
	reservedPrefix = "reserved/"
	// reservationPrefix and a call's key name the entry with the first epoch that the call has reserved. It precedes the
	// entry with reservedPrefix. Its action only names the member.
	reservationPrefix = "reserve/"
)

// expirySlack keeps an entry past its expiry, for a token that the revoked one issued just afterwards. It also
// separates the passes that drop expired entries.
const expirySlack = time.Hour

func digestMember(participant string) string {
	digest := sha256.Sum256([]byte(participant))
	return hex.EncodeToString(digest[:])
}

func newEpochEntry(participant string, epoch uint64) *pb.RevokedToken {
	return &pb.RevokedToken{TokenId: epochPrefix + digestMember(participant), Epoch: epoch, ExpiresAtMs: math.MaxInt64}
}

func newReservedEntry(participant string, epoch uint64) *pb.RevokedToken {
	return &pb.RevokedToken{TokenId: reservedPrefix + digestMember(participant), Epoch: epoch, ExpiresAtMs: math.MaxInt64}
}

// newRemovalEntry never expires, because the ledgers keep the member's accounts.
func newRemovalEntry(participant string, removalSequence uint64) *pb.RevokedToken {
	return &pb.RevokedToken{
		TokenId:     fmt.Sprintf("%s%s/removal/%d", datedPrefix, digestMember(participant), removalSequence),
		ExpiresAtMs: math.MaxInt64, RemovedMember: participant, RemovalSequence: removalSequence,
	}
}

// newActionEntry returns the entry with id that records action. No renewal of an earlier token outlasts it.
func newActionEntry(id string, action *pb.OperatorAction) *pb.RevokedToken {
	return &pb.RevokedToken{TokenId: id, ExpiresAtMs: action.TimeMs + auth.MaxTokenLifetime.Milliseconds(), Action: action}
}

// getLastRevokedIssueMS returns the latest time of issue that a dated entry covers, which is negative for nil.
func getLastRevokedIssueMS(dated *pb.RevokedToken) int64 {
	return dated.GetExpiresAtMs() - auth.MaxTokenLifetime.Milliseconds()
}

func isExpired(entry *pb.RevokedToken, now time.Time) bool {
	return entry.ExpiresAtMs < now.Add(-expirySlack).UnixMilli()
}

// entryMap holds the greatest entry with each ID.
type entryMap map[string]*pb.RevokedToken

// addEntry reports whether entry supersedes the one with its ID.
func (m entryMap) addEntry(entry *pb.RevokedToken) bool {
	isGreater := revocations.Compare(entry, m[entry.TokenId]) > 0
	if isGreater {
		m[entry.TokenId] = entry
	}
	return isGreater
}

// coversToken reports whether an entry revokes the token with claims.
func (m entryMap) coversToken(claims auth.Claims) bool { return m.findCoveringEntry(claims) != nil }

// findCoveringEntry returns an entry that revokes the token with claims, or nil.
func (m entryMap) findCoveringEntry(claims auth.Claims) *pb.RevokedToken {
	if len(m) == 0 {
		return nil
	}
	if entry := m[claims.TokenID]; entry != nil {
		return entry
	}
	for _, tokenID := range claims.AncestorIDs {
		if entry := m[tokenID]; entry != nil {
			return entry
		}
	}
	if claims.Scope != auth.ScopeParticipant {
		return nil
	}
	digest := digestMember(claims.Subject)
	if entry := m[epochPrefix+digest]; claims.Epoch < entry.GetEpoch() {
		return entry
	}
	if entry := m[datedPrefix+digest]; claims.IssuedAtMS <= getLastRevokedIssueMS(entry) {
		return entry
	}
	return nil
}
