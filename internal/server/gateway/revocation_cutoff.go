package gateway

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The date of a token from a clock that is ahead cannot show whether the token preceded a member's revocation. A
// ledger's log can: a gateway reads the ledgers after it first sees a token, and a revocation that a ledger then lacks,
// but stores before its call answers, follows the token.

// cutoffSeparator separates the fields of a revocationCutoff in the ID of its entry.
const cutoffSeparator = "/ledgers/"

// revocationCutoff names the ledgers that stored a member's revocation before any attempt of its call succeeded.
type revocationCutoff struct {
	// entry has the expiry of the member's revocation.
	entry              *pb.RevokedToken
	memberRevocationID string
	ledgerMask         uint64
}

func parseRevocationCutoff(entry *pb.RevokedToken) (_ revocationCutoff, isCutoff bool) {
	id, maskText, _ := strings.Cut(entry.TokenId, cutoffSeparator)
	ledgerMask, err := strconv.ParseUint(maskText, 16, 64)
	return revocationCutoff{entry: entry, memberRevocationID: id, ledgerMask: ledgerMask},
		err == nil && !isRevocationExpired(entry, time.Now())
}

// coversToken reports whether the token with claims is dated after the revocation, but observation precedes it.
func (c revocationCutoff) coversToken(claims auth.Claims, observation *pb.TokenObservation) bool {
	return observation.GetLedgerMask()&c.ledgerMask != 0 && observation.RevocationExpiresAtMs < c.entry.ExpiresAtMs &&
		isPostdated(claims, claims.Subject, c.entry) && getMemberRevocationID(claims.Subject) == c.memberRevocationID
}

// getMaskBit returns the bit of l in pb.TokenObservation.ledger_mask.
func getMaskBit(l *groupclient.Ledger) uint64 { return 1 << (l.Number - 1) }

// observedToken has a token's first observation on this gateway, which is replaced, never modified.
type observedToken struct {
	claims      auth.Claims
	observation *pb.TokenObservation
	// isComplete is false until the read of each ledger has ended.
	isComplete bool
}

// observeTokens returns copies of records with their observations, after readObservations.
func (g *Gateway) observeTokens(records []*pb.TokenRecord) []*pb.TokenRecord {
	g.readObservations(context.Background(), records)
	return g.tokens.attachObservations(records)
}

// readObservations reads the ledgers if records has a participant's token without a complete observation.
func (g *Gateway) readObservations(ctx context.Context, records []*pb.TokenRecord) {
	unobserved := g.tokens.listUnobserved(records)
	if len(unobserved) == 0 {
		return
	}
	concurrent.MapItems(g.groups.ListLedgers(), func(ledger *groupclient.Ledger) bool {
		isRead := g.readRevocations(ctx, ledger, groupclient.ProbeTimeout)
		if isRead {
			g.tokens.addObservations(unobserved, getMaskBit(ledger))
		}
		return isRead
	})
	if ctx.Err() == nil {
		g.tokens.completeObservations(unobserved)
	}
}

func (r *tokenRegistry) listUnobserved(records []*pb.TokenRecord) []*pb.TokenRecord {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(records), func(record *pb.TokenRecord) bool {
		return r.observed[record.TokenId].isComplete || auth.Scope(record.Scope) != auth.ScopeParticipant
	})
}

func (r *tokenRegistry) completeObservations(records []*pb.TokenRecord) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, record := range records {
		if token, isObserved := r.observed[record.TokenId]; isObserved {
			token.isComplete = true
			r.observed[record.TokenId] = token
		}
	}
}

func (r *tokenRegistry) attachObservations(records []*pb.TokenRecord) []*pb.TokenRecord {
	copies := make([]*pb.TokenRecord, len(records))
	for index, record := range records {
		copies[index] = proto.CloneOf(record)
		r.mutex.Lock()
		copies[index].Observation = r.observed[record.TokenId].observation
		r.mutex.Unlock()
	}
	return copies
}

// addObservations notes that the ledger with maskBit has been read since the tokens of records existed.
func (r *tokenRegistry) addObservations(records []*pb.TokenRecord, maskBit uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.observed) >= maxCachedTokens {
		clear(r.observed)
	}
	for _, record := range records {
		expiresAtMS := r.revoked[getMemberRevocationID(record.Subject)].GetExpiresAtMs()
		if first := r.observed[record.TokenId].observation; first == nil || first.RevocationExpiresAtMs == expiresAtMS {
			r.observed[record.TokenId] = observedToken{
				claims:      convertTokenRecord(record),
				observation: &pb.TokenObservation{LedgerMask: first.GetLedgerMask() | maskBit, RevocationExpiresAtMs: expiresAtMS},
				isComplete:  r.observed[record.TokenId].isComplete,
			}
		}
	}
}

// storeCutoff stores the cutoff of a member's revocation that all ledgers but unreachableLedgers have stored. It stores
// none if another attempt has finished the call, because a new token may then precede the revocation on the ledgers.
func (g *Gateway) storeCutoff(revocation *pb.RevokedToken, finishedCallID string, unreachableLedgers []uint32) *pb.Error {
	ledgers := g.listReachableLedgers(unreachableLedgers)
	if finishedCallID != "" {
		isRead := concurrent.MapItems(ledgers, func(ledger *groupclient.Ledger) bool {
			return g.readRevocations(context.Background(), ledger, revocationDelay)
		})
		if !slices.Contains(isRead, true) {
			return errRevocationsUnknown
		}
		if g.tokens.getRevocation(finishedCallID) != nil {
			return nil
		}
	}
	var ledgerMask uint64
	for _, ledger := range ledgers {
		ledgerMask |= getMaskBit(ledger)
	}
	entry := &pb.RevokedToken{
		TokenId: revocation.TokenId + cutoffSeparator + strconv.FormatUint(ledgerMask, 16), ExpiresAtMs: revocation.ExpiresAtMs,
	}
	g.addRevocations(0, entry)
	return g.storeOnReachableLedgers(entry, unreachableLedgers)
}

// addCutoff applies cutoff to the observed tokens, and queues it for completeRevocations.
func (r *tokenRegistry) addCutoff(cutoff revocationCutoff) {
	var further []*pb.RevokedToken
	r.mutex.Lock()
	r.cutoffs = append(r.cutoffs, cutoff)
	for _, token := range r.observed {
		if cutoff.coversToken(token.claims, token.observation) {
			further = append(further, newFurtherRevocation(token.claims, cutoff.entry))
		}
	}
	r.mutex.Unlock()
	r.addRevocations(0, further...)
}

func (r *tokenRegistry) listCutoffs() []revocationCutoff {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.cutoffs)
}

func (r *tokenRegistry) removeCutoff(cutoff revocationCutoff) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.cutoffs = slices.DeleteFunc(r.cutoffs, func(other revocationCutoff) bool { return other == cutoff })
}

// completeRevocations applies the queued cutoffs to the registry's list, until a read fails. pollRevocations copies the
// resulting revocations to the ledgers.
func (g *Gateway) completeRevocations(ctx context.Context) {
	for _, cutoff := range g.tokens.listCutoffs() {
		participant := g.tokens.getRevocation(cutoff.memberRevocationID).GetAction().GetParticipant()
		if participant == "" {
			// The member's revocation has yet to be read.
			continue
		}
		err := g.visitTokenRecords(ctx, &pb.TokensQuery{Subject: participant}, func(record *pb.TokenRecord) {
			if claims := convertTokenRecord(record); cutoff.coversToken(claims, record.Observation) {
				g.addRevocations(0, newFurtherRevocation(claims, cutoff.entry))
			}
		})
		if err != nil {
			return
		}
		g.tokens.removeCutoff(cutoff)
	}
}
