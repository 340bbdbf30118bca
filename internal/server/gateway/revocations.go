package gateway

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/auth"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// revocationPollInterval plus two probeTimeouts bounds how long another gateway accepts a revoked token.
	revocationPollInterval = 500 * time.Millisecond
	// revocationSlack keeps a revocation past its expiry, for a token that the revoked one issued just afterwards.
	// It also separates the passes that drop expired revocations.
	revocationSlack = time.Hour
	// maxCopiedRevocations keeps a batch below 2 MB.
	maxCopiedRevocations = 2000
	// maxSlowPolls lets a poll of one page start in every revocationPollInterval.
	maxSlowPolls = int64(revocationDelay/revocationPollInterval) + 1
)

// getMemberRevocationID names the revocation of all of a participant's tokens. No token has such an ID.
func getMemberRevocationID(participant string) string {
	return fmt.Sprintf("member/%x", sha256.Sum256([]byte(participant)))
}

func newRevokeCommand(revocation *pb.RevokedToken) *pb.LedgerCommand {
	sent := proto.CloneOf(revocation)
	sent.SentAtMs, sent.ExpiryDelayMs = time.Now().UnixMilli(), 0
	return &pb.LedgerCommand{Kind: &pb.LedgerCommand_RevokeToken{RevokeToken: sent}}
}

func isRevocationExpired(revocation *pb.RevokedToken, now time.Time) bool {
	return revocation.ExpiresAtMs < now.Add(-revocationSlack).UnixMilli()
}

func (r *tokenRegistry) isRevoked(claims auth.Claims) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isRevokedLocked(claims)
}

func (r *tokenRegistry) isRevokedLocked(claims auth.Claims) bool {
	return isCovered(claims, r.revoked) || isCovered(claims, r.provisional)
}

// isCovered reports whether one of revocations, which are keyed like tokenRegistry.revoked, ends the token with claims.
func isCovered(claims auth.Claims, revocations map[string]*pb.RevokedToken) bool {
	if len(revocations) == 0 {
		return false
	}
	isListed := func(tokenID string) bool { return revocations[tokenID] != nil }
	if isListed(claims.TokenID) || slices.ContainsFunc(claims.AncestorIDs, isListed) {
		return true
	}
	revocation, isRevoked := revocations[getMemberRevocationID(claims.Subject)]
	return isRevoked && claims.Scope == auth.ScopeParticipant && claims.IssuedAtMS <= getLastRevokedIssueMS(revocation)
}

// getLastRevokedIssueMS returns the latest time of issue that a member's revocation covers, which is negative for nil.
// The revocation expires one MaxTokenLifetime after it was made.
func getLastRevokedIssueMS(revocation *pb.RevokedToken) int64 {
	return revocation.GetExpiresAtMs() - auth.MaxTokenLifetime.Milliseconds()
}

// getRevocation returns the latest revocation with id, or nil.
func (r *tokenRegistry) getRevocation(id string) *pb.RevokedToken {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.revoked[id]
}

// addRevocations records revocations that ledger holds, or no ledger for 0, and ends their tokens' calls.
// It returns those that it did not know.
func (r *tokenRegistry) addRevocations(ledger uint32, revocations ...*pb.RevokedToken) (added []*pb.RevokedToken) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	for _, revocation := range revocations {
		id, knownExpiryMS := revocation.TokenId, r.revoked[revocation.TokenId].GetExpiresAtMs()
		if revocation.ExpiresAtMs != knownExpiryMS {
			added = append(added, revocation)
		}
		if revocation.ExpiresAtMs > knownExpiryMS {
			r.revoked[id], r.revocationReadTimes[id] = revocation, now
			for _, missing := range r.missing {
				missing[id] = revocation
			}
		}
		if revocation.ExpiresAtMs >= knownExpiryMS {
			delete(r.missing[ledger], id)
		}
	}
	if len(added) > 0 {
		r.cancelRevokedSessionsLocked()
	}
	return added
}

func (r *tokenRegistry) cancelRevokedSessionsLocked() {
	for open := range r.sessions {
		if r.isRevokedLocked(open.claims) {
			open.cancel(errTokenRevoked)
		}
	}
}

// markAllMissing notes that ledger holds no revocation that has been read.
func (r *tokenRegistry) markAllMissing(ledger uint32) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.missing[ledger] = maps.Clone(r.revoked)
}

// buildCopyCommands returns commands for some of the revocations that ledger lacks.
func (r *tokenRegistry) buildCopyCommands(ledger uint32) (commands []*pb.LedgerCommand) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	for _, revocation := range r.missing[ledger] {
		// The ledgers would otherwise get an expired revocation back from each other for good.
		if isRevocationExpired(revocation, now) {
			continue
		}
		if commands = append(commands, newRevokeCommand(revocation)); len(commands) == maxCopiedRevocations {
			break
		}
	}
	return commands
}

// finishRefresh notes that a ledger has been read.
func (r *tokenRegistry) finishRefresh() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.refreshedAt.IsZero() {
		close(r.loaded)
	}
	now := time.Now()
	if r.refreshedAt = now; now.Sub(r.purgedAt) < revocationSlack {
		return
	}
	r.purgedAt = now
	for id, revocation := range r.revoked {
		// The wall clock may be ahead, so the monotonic clock must agree.
		if isRevocationExpired(revocation, now) &&
			now.Sub(r.revocationReadTimes[id]) > auth.MaxTokenLifetime+revocationSlack {
			delete(r.revoked, id)
			delete(r.revocationReadTimes, id)
			for _, missing := range r.missing {
				delete(missing, id)
			}
		}
	}
}

// addRevocations is tokenRegistry.addRevocations that also applies the removals and queues the actions.
func (g *Gateway) addRevocations(ledger uint32, revocations ...*pb.RevokedToken) {
	for _, revocation := range revocations {
		if revocation.RemovedMember != "" {
			g.members.Cache.AddRemoval(revocation.RemovedMember, revocation.RemovalSequence)
		}
	}
	retainedFromMS := time.Now().Add(-g.config.GetSettings().HistoryRetention).UnixMilli()
	for _, revocation := range g.tokens.addRevocations(ledger, revocations...) {
		if revocation.Action.GetTimeMs() >= max(retainedFromMS, 1) {
			g.actions.AddBatch(buildRevocationBatch(revocation))
		}
		if cutoff, isCutoff := parseRevocationCutoff(revocation); isCutoff {
			g.tokens.addCutoff(cutoff)
		}
	}
}

// pollRevocations keeps the union of the ledgers' revocations, and copies each
// to the ledgers that were down when it was made.
func (g *Gateway) pollRevocations(ctx context.Context) {
	var slowPolls sync.WaitGroup
	defer slowPolls.Wait()
	// A ledger is polled only after markAllMissing.
	var polledLedgers atomic.Pointer[[]*groupclient.Ledger]
	polledLedgers.Store(new([]*groupclient.Ledger))
	slowPolls.Go(func() { g.runSlowPolls(ctx, &polledLedgers) })
	for knownCount := 0; ; {
		ledgers := g.groups.ListLedgers()
		for ; knownCount < len(ledgers); knownCount++ {
			g.tokens.markAllMissing(ledgers[knownCount].Number)
		}
		polledLedgers.Store(&ledgers)
		startedAt := time.Now()
		g.pollLedgers(ctx, ledgers, groupclient.ProbeTimeout)
		g.tokens.lastPoll.setStart(startedAt)
		if !wait.SleepUntilMultiple(ctx, revocationPollInterval) {
			return
		}
	}
}

// runSlowPolls polls with a timeout of revocationDelay while no answer is newer than ProbeTimeout. These polls overlap,
// because the last answer would otherwise become two round trips old. After a failure only one runs, so that they do
// not compete for a saturated link.
func (g *Gateway) runSlowPolls(ctx context.Context, ledgers *atomic.Pointer[[]*groupclient.Ledger]) {
	var polls sync.WaitGroup
	defer polls.Wait()
	var runningCount atomic.Int64
	var wasAnswered atomic.Bool
	for wait.SleepUntilMultiple(ctx, revocationPollInterval) {
		count := runningCount.Load()
		if g.tokens.lastAnswer.isWithin(groupclient.ProbeTimeout) || count == maxSlowPolls || count > 0 && !wasAnswered.Load() {
			continue
		}
		runningCount.Add(1)
		polls.Go(func() {
			defer runningCount.Add(-1)
			wasAnswered.Store(g.pollLedgers(ctx, *ledgers.Load(), revocationDelay))
		})
	}
}

// pollLedgers reads the revocations of ledgers, copies the missing ones to those that have answered, and reports
// whether any has. timeout applies to each page.
func (g *Gateway) pollLedgers(ctx context.Context, ledgers []*groupclient.Ledger, timeout time.Duration) bool {
	startedAt := time.Now()
	isRead := concurrent.MapItems(ledgers, func(ledger *groupclient.Ledger) bool {
		isAnswered := g.readRevocations(ctx, ledger, timeout)
		if isAnswered {
			g.tokens.lastAnswer.advanceStart(startedAt)
		}
		return isAnswered
	})
	if !slices.Contains(isRead, true) {
		return false
	}
	g.tokens.finishRefresh()
	for index, ledger := range ledgers {
		if !isRead[index] {
			continue
		}
		if commands := g.tokens.buildCopyCommands(ledger.Number); len(commands) > 0 {
			// The next poll shows whether they applied.
			ledger.SubmitCommands(commands, replica.PriorityNormal, func(*pb.LedgerResponse) {})
		}
	}
	return true
}

// refreshRevocations reads the revocations of every ledger that answers within a poll's timeouts, and fails if none does.
func (g *Gateway) refreshRevocations(ctx context.Context) *pb.Error {
	for _, timeout := range []time.Duration{groupclient.ProbeTimeout, revocationDelay} {
		isRead := concurrent.MapItems(g.groups.ListLedgers(), func(ledger *groupclient.Ledger) bool {
			return g.readRevocations(ctx, ledger, timeout)
		})
		if slices.Contains(isRead, true) {
			return access.GetTokenEnd(ctx)
		}
	}
	return apierror.GetFirst(access.GetTokenEnd(ctx), errRevocationsUnknown)
}

// readRevocations reads the revocations that ledger has added, and reports whether it has reached their end.
func (g *Gateway) readRevocations(ctx context.Context, ledger *groupclient.Ledger, timeout time.Duration) bool {
	for {
		readSequence := g.tokens.ledgers[ledger.Number-1].revocationSequence.Load()
		pageCtx, cancel := context.WithTimeout(ctx, timeout)
		// ExecuteQuery would call RecheckReader, and so this function.
		result := &pb.LedgerQueryResult{}
		err := ledger.RunLimitedQuery(pageCtx, pageCtx, groupclient.NewStatusQuery(readSequence), result)
		cancel()
		status := result.Status
		if err != nil || status == nil {
			return false
		}
		if status.RevocationSequence < readSequence {
			// The ledger has been restored to an earlier state.
			g.tokens.ledgers[ledger.Number-1].revocationSequence.Store(0)
			g.tokens.markAllMissing(ledger.Number)
			continue
		}
		page := status.RevokedTokens
		g.addRevocations(ledger.Number, page...)
		// Before version 4, the page is the whole list, and has no sequence of this ledger.
		if len(page) == 0 || page[len(page)-1].Sequence >= status.RevocationSequence {
			g.tokens.ledgers[ledger.Number-1].revocationSequence.Store(status.RevocationSequence)
			g.tokens.ledgers[ledger.Number-1].revocationCursor.Store(result.Cursor)
			return true
		}
		g.tokens.ledgers[ledger.Number-1].revocationSequence.Store(page[len(page)-1].Sequence)
	}
}
