package gateway

import (
	"context"
	"fmt"
	"time"

	"github.com/cervane/cervane/internal/api/apierror"
	"github.com/cervane/cervane/internal/server/access"
	"github.com/cervane/cervane/internal/server/groupclient"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A read-only method does not pass the revocationGate, because some need no ledger. When a partition ends, a ledger's
// data can arrive before the poll of its revocations, so the token is checked again wherever such data arrives.

// checkedBacklog is the part of a ledger's log that one stream's own last read of the revocations covers.
type checkedBacklog struct {
	lastCursor uint64
	expiresAt  time.Time
}

func (b *checkedBacklog) containsCursor(cursor uint64) bool {
	return cursor <= b.lastCursor && time.Now().Before(b.expiresAt)
}

// recheckRead is Caller.RecheckRead. If no poll is recent, it first reads the revocations of the ledger with number.
func (g *Gateway) recheckRead(ctx context.Context, number uint32, timeout time.Duration) *pb.Error {
	ledger, err := g.groups.GetLedger(number)
	if err != nil {
		return err
	}
	return g.recheckBacklogReader(ctx, ledger, timeout, &checkedBacklog{})
}

// recheckBacklogReader is recheckRead that sets backlog if it has read the revocations.
func (g *Gateway) recheckBacklogReader(
	ctx context.Context, ledger *groupclient.Ledger, timeout time.Duration, backlog *checkedBacklog,
) *pb.Error {
	if !g.tokens.lastAnswer.isRecent() {
		if !g.readSharedRevocations(ctx, ledger, timeout) {
			return apierror.GetFirst(access.GetTokenEnd(ctx), errRevocationsUnknown)
		}
		*backlog = checkedBacklog{
			lastCursor: g.tokens.ledgers[ledger.Number-1].revocationCursor.Load(), expiresAt: time.Now().Add(revocationDelay),
		}
	}
	return access.GetTokenEnd(ctx)
}

// readSharedRevocations is readRevocations without a slot of the caller. It joins a running read that began in the same
// revocationPollInterval, which is thus more recent than a poll must be.
func (g *Gateway) readSharedRevocations(ctx context.Context, ledger *groupclient.Ledger, timeout time.Duration) bool {
	key := fmt.Sprintf("%d/%d", time.Since(g.tokens.createdAt)/revocationPollInterval, timeout)
	results := g.tokens.ledgers[ledger.Number-1].revocationReads.DoChan(key, func() (any, error) {
		return g.readRevocations(context.Background(), ledger, timeout), nil
	})
	select {
	case result := <-results:
		isRead, _ := result.Val.(bool)
		return isRead
	case <-ctx.Done():
		return false
	}
}

// callSession implements access.Session.
type callSession struct {
	gateway *Gateway
	gate    revocationGate
	backlog checkedBacklog
}

func (s *callSession) AdmitWrites(ctx context.Context) *pb.Error { return s.gate.admitWrites(ctx) }

func (s *callSession) GetRevocationSequence(ledger uint32) uint64 {
	return s.gateway.tokens.ledgers[ledger-1].revocationSequence.Load()
}

// RecheckRecord lets one read of the revocations cover many records.
func (s *callSession) RecheckRecord(ctx context.Context, number uint32, cursor uint64) *pb.Error {
	ledger, err := s.gateway.groups.GetLedger(number)
	if err != nil || s.backlog.containsCursor(cursor) {
		return err
	}
	return s.gateway.recheckBacklogReader(ctx, ledger, groupclient.MaxLongReadDuration, &s.backlog)
}
