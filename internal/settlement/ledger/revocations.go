package ledger

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxRevokedTokens bounds the list before version 4, which a gateway can only read whole.
	maxRevokedTokens = 100_000
	// revocationSlackMS keeps a revocation past its token's expiry, because the
	// gateway that checks the expiry has another clock.
	revocationSlackMS = 3_600_000
	// revocationsPerPurge revocations separate the passes that drop the expired ones from a longer list.
	revocationsPerPurge = 1024
	// revocationPageSize keeps a page below 2 MB.
	revocationPageSize = 2000
)

// revocationIndex is derived from Ledger.revokedTokens, from version 4 on.
type revocationIndex struct {
	// expiriesMS has the latest expiry of each ID.
	expiriesMS map[string]int64
	// removals has the sequence of each member's latest removal, of which lastRemovalSequence is the highest.
	removals                          map[string]uint64
	lastSequence, lastRemovalSequence uint64
}

func newRevocationIndex(tokens []*pb.RevokedToken) revocationIndex {
	index := revocationIndex{expiriesMS: map[string]int64{}, removals: map[string]uint64{}}
	for _, token := range tokens {
		index.addToken(token)
	}
	return index
}

func (x *revocationIndex) addToken(token *pb.RevokedToken) {
	x.expiriesMS[token.TokenId], x.lastSequence = token.ExpiresAtMs, token.Sequence
	if token.RemovedMember != "" {
		x.removals[token.RemovedMember], x.lastRemovalSequence = token.Sequence, token.Sequence
	}
}

// numberRevocations runs before the first entry of version 4.
func (l *Ledger) numberRevocations() {
	numbered := make([]*pb.RevokedToken, len(l.revokedTokens))
	for index, token := range l.revokedTokens {
		numbered[index] = proto.CloneOf(token)
		numbered[index].Sequence = uint64(index + 1)
	}
	l.revokedTokens, l.revocations = numbered, newRevocationIndex(numbered)
}

// revokeToken records a revocation for the gateways, which keep no state. Query results and snapshots share the
// list, so no element of it is ever overwritten.
func (l *Ledger) revokeToken(token *pb.RevokedToken) *pb.LedgerResult {
	if err := swap.ValidateID("token_id", token.TokenId); err != nil {
		return &pb.LedgerResult{Error: err}
	}
	if l.version < machine.VersionNumberedRevocations {
		return l.revokeTokenVersion3(token)
	}
	if expiryMS, isKnown := l.revocations.expiriesMS[token.TokenId]; isKnown && expiryMS >= token.ExpiresAtMs {
		return &pb.LedgerResult{Duplicate: true}
	}
	token.Sequence = l.revocations.lastSequence + 1
	isPurgeDue := len(l.revokedTokens) < revocationsPerPurge || token.Sequence%revocationsPerPurge == 0
	// Gateways end a token by their own clocks, and the ledger's can be far ahead after a start with wrong clocks.
	sentAtMS := cmp.Or(token.SentAtMs, l.timeMS)
	token.SentAtMs = 0
	if l.version >= machine.VersionTokenExpirySkipsGaps {
		token.ExpiryDelayMs = max(l.timeMS-sentAtMS, 0)
	}
	isExpired := func(other *pb.RevokedToken) bool {
		return l.isRevocationExpired(other) && other.ExpiresAtMs < sentAtMS-revocationSlackMS
	}
	if isPurgeDue && slices.ContainsFunc(l.revokedTokens, isExpired) {
		l.revokedTokens = slices.DeleteFunc(slices.Clone(l.revokedTokens), isExpired)
		l.revocations = newRevocationIndex(l.revokedTokens)
	}
	l.revokedTokens = append(l.revokedTokens, token)
	l.revocations.addToken(token)
	if l.version >= machine.VersionDigestedRevocations {
		l.history.Put(l.buildKey(keyRevocation), binary.AppendUvarint(pb.Encode(token), uint64(len(l.revokedTokens))))
	}
	return accepted
}

func (l *Ledger) isRevocationExpired(token *pb.RevokedToken) bool {
	return token.ExpiresAtMs < l.timeMS-revocationSlackMS-token.ExpiryDelayMs
}

// delayRevocationExpiries runs before the ledger's time advances to timeMS. A gap may be a start with every clock
// ahead, after whose repair the tokens are unexpired again.
func (l *Ledger) delayRevocationExpiries(timeMS int64) {
	gapMS := machine.GetTimeGapMS(l.timeMS, timeMS)
	if gapMS == 0 || l.version < machine.VersionTokenExpirySkipsGaps {
		return
	}
	l.revokedTokens = slices.Clone(l.revokedTokens)
	for index, token := range l.revokedTokens {
		if token.ExpiresAtMs > l.timeMS-token.ExpiryDelayMs {
			l.revokedTokens[index] = proto.CloneOf(token)
			l.revokedTokens[index].ExpiryDelayMs += gapMS
		}
	}
}

func (l *Ledger) revokeTokenVersion3(token *pb.RevokedToken) *pb.LedgerResult {
	if slices.ContainsFunc(l.revokedTokens, func(other *pb.RevokedToken) bool {
		return other.TokenId == token.TokenId && other.ExpiresAtMs >= token.ExpiresAtMs
	}) {
		return &pb.LedgerResult{Duplicate: true}
	}
	retained := slices.DeleteFunc(slices.Clone(l.revokedTokens), l.isRevocationExpired)
	if len(retained) >= maxRevokedTokens {
		return newRejection(pb.ErrorCode_ERROR_CODE_OVERLOADED,
			"ledger=%d holds its maximum of %d unexpired revocations", l.config.ID, maxRevokedTokens)
	}
	l.revokedTokens = append(retained, token)
	return accepted
}

// selectRevocations returns the revocations that answer a status query of caller. query is nil for another query.
func (l *Ledger) selectRevocations(caller machine.Role, query *pb.LedgerStatusQuery) []*pb.RevokedToken {
	switch after := query.GetAfterRevocationSequence(); {
	case query == nil, after == math.MaxUint64, query.AfterRevocationSequence == nil && caller != machine.RoleGateway:
		return nil
	case query.AfterRevocationSequence == nil, l.version < machine.VersionNumberedRevocations:
		return l.revokedTokens
	default:
		first := sort.Search(len(l.revokedTokens), func(index int) bool {
			return l.revokedTokens[index].Sequence > after
		})
		return l.revokedTokens[first:min(first+revocationPageSize, len(l.revokedTokens))]
	}
}

// checkUnreadRemovals refuses a write that gives a debt, funds or an account to a member whose removal follows
// readSequence. The write's gateway could not know of that removal, however long it was paused.
func (l *Ledger) checkUnreadRemovals(write *wire.Write, readSequence uint64) *pb.LedgerResult {
	var command pb.LedgerCommand
	// The execution reports a malformed command.
	_ = command.UnmarshalVT(write.Command)
	for _, name := range [...]string{
		write.Post.Debtor, write.Post.Creditor,
		command.GetTransfer().GetPayee(), command.GetConfigureAccount().GetParticipant(),
	} {
		if command.Rejection == nil && l.revocations.removals[name] > readSequence {
			return newRejection(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"participant=%q has just been removed on ledger=%d; repeat the write", name, l.config.ID)
		}
	}
	return nil
}
