package gateway

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// cutoffSeparator separates the fields of a revocationCutoff in the ID of its entry.
	cutoffSeparator = "/cutoff/"
	// cutoffMargin separates a revocationCutoff from both the start and the answer of its call. It covers the default
	// clock_skew_margin and the interval between an idle ledger's entries.
	cutoffMargin = 3 * time.Second
)

// revocationCutoff accompanies a member's revocation that was made without the registry's list. Each gateway that
// reads it revokes by ID the member's postdated tokens that it had verified, or the registry had recorded, by timeMS.
type revocationCutoff struct {
	// entry has the expiry of the member's revocation.
	entry              *pb.RevokedToken
	memberRevocationID string
	// timeMS is a time of the replicated groups, so that no gateway's clock affects the result.
	timeMS int64
}

func parseRevocationCutoff(entry *pb.RevokedToken) (_ revocationCutoff, isCutoff bool) {
	id, timeText, _ := strings.Cut(entry.TokenId, cutoffSeparator)
	timeMS, err := strconv.ParseInt(timeText, 10, 64)
	return revocationCutoff{entry: entry, memberRevocationID: id, timeMS: timeMS}, err == nil
}

// ledgerClocks converts between the monotonic clock and the median of the ledgers' times. The latency of a sample makes
// the result of either direction earlier, so that a cutoff covers no later token.
type ledgerClocks struct {
	mutex sync.Mutex
	// samples is keyed by ledger number.
	samples map[uint32]ledgerClockSample
}

// ledgerClockSample is a ledger's timeMS at an instant between sentAt and receivedAt.
type ledgerClockSample struct {
	timeMS             int64
	sentAt, receivedAt time.Time
}

func (c *ledgerClocks) setSample(ledger uint32, timeMS int64, sentAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.samples == nil {
		c.samples = map[uint32]ledgerClockSample{}
	}
	c.samples[ledger] = ledgerClockSample{timeMS: timeMS, sentAt: sentAt, receivedAt: time.Now()}
}

// computeMedian returns the median of convert over the samples, or 0 without a sample.
func (c *ledgerClocks) computeMedian(convert func(ledgerClockSample) int64) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var values []int64
	for _, sample := range c.samples {
		values = append(values, convert(sample))
	}
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

func (c *ledgerClocks) convertToLedgerTime(localTime time.Time) (timeMS int64) {
	return c.computeMedian(func(sample ledgerClockSample) int64 {
		return sample.timeMS + localTime.Sub(sample.receivedAt).Milliseconds()
	})
}

func (c *ledgerClocks) convertToLocalTime(timeMS int64) time.Time {
	now := time.Now()
	offsetMS := c.computeMedian(func(sample ledgerClockSample) int64 {
		return timeMS - sample.timeMS + sample.sentAt.Sub(now).Milliseconds()
	})
	return now.Add(time.Duration(offsetMS) * time.Millisecond)
}

// storeCutoff stores the cutoff of the member's revocation whose call began at startedAt. It stores none if the
// client has left or another attempt has finished the call, because new tokens may then precede the cutoff.
func (g *Gateway) storeCutoff(
	ctx context.Context, revocation *pb.RevokedToken, startedAt time.Time, finishedCallID string,
	unreachableLedgers []uint32,
) *pb.Error {
	if !wait.SleepUnlessDone(ctx, 2*cutoffMargin-time.Since(startedAt)) {
		return getFirstError(getTokenEnd(ctx), g.members.host.convertError(ctx.Err()))
	}
	if err := g.refreshRevocations(ctx); err != nil || g.tokens.getRevocation(finishedCallID) != nil {
		return err
	}
	timeMS := g.tokens.ledgerClocks.convertToLedgerTime(startedAt.Add(cutoffMargin))
	entry := &pb.RevokedToken{
		TokenId: revocation.TokenId + cutoffSeparator + strconv.FormatInt(timeMS, 10), ExpiresAtMs: revocation.ExpiresAtMs,
	}
	g.addRevocations(0, entry)
	return g.storeOnReachableLedgers(entry, unreachableLedgers)
}

// addCutoff applies cutoff to the verified tokens, and queues it for completeRevocations.
func (r *tokenRegistry) addCutoff(cutoff revocationCutoff) {
	cutoffTime := r.ledgerClocks.convertToLocalTime(cutoff.timeMS)
	var further []*pb.RevokedToken
	r.mutex.Lock()
	r.cutoffs = append(r.cutoffs, cutoff)
	for _, token := range r.verified {
		if subject := token.claims.Subject; token.verifiedAt.Before(cutoffTime) &&
			isPostdated(token.claims, subject, cutoff.entry) && getMemberRevocationID(subject) == cutoff.memberRevocationID {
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
			// RecordedAtMs is 0 before version 5.
			isEarlier := record.RecordedAtMs != 0 && record.RecordedAtMs <= cutoff.timeMS
			if claims := convertTokenRecord(record); isEarlier && isPostdated(claims, participant, cutoff.entry) {
				g.addRevocations(0, newFurtherRevocation(claims, cutoff.entry))
			}
		})
		if err != nil {
			return
		}
		g.tokens.removeCutoff(cutoff)
	}
}
