package finderrole

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/cervane/cervane/internal/base/fairshare"
	"github.com/cervane/cervane/internal/netting/finder"
	"github.com/cervane/cervane/internal/replication/replica"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// An explanation keeps its slot for explainPauseRatio times its duration. One caller therefore
	// gets at most a tenth of the planning goroutine's time, and all of them together a fifth.
	explainSlotCount  = 2
	explainPauseRatio = 9
	// notDueLookupTimeout bounds an explanation's queries for debts that are not due. It is right without them too.
	notDueLookupTimeout = time.Second
)

// ExplainObligation implements pb.FinderServiceServer.
func (r *Role) ExplainObligation(
	ctx context.Context, request *pb.FinderExplainRequest,
) (*pb.ObligationExplanation, error) {
	view, err := r.getStartedView(ctx)
	if err != nil {
		return nil, err
	}
	release, err := r.explainSlots.AcquireSlot(ctx, fairshare.GetCaller(ctx))
	if err != nil {
		return nil, status.FromContextError(err).Err()
	}
	result, planningTime, err := view.explainObligation(ctx, request)
	if err != nil {
		release()
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	time.AfterFunc(explainPauseRatio*planningTime, release)
	if result == nil {
		return nil, status.Errorf(codes.NotFound, "the finder knows no open obligation id=%q of debtor=%q on ledger=%d",
			request.Id, request.Debtor, request.Ledger)
	}
	return result, nil
}

// explainObligation also returns the time that it has taken from the planning goroutine.
func (v *graphView) explainObligation(
	ctx context.Context, request *pb.FinderExplainRequest,
) (*pb.ObligationExplanation, time.Duration, error) {
	var (
		result       *pb.ObligationExplanation
		planningTime time.Duration
		lookup       finder.NotDueLookup
	)
	lookupCtx, cancel := context.WithTimeout(ctx, notDueLookupTimeout)
	defer cancel()
	for {
		err := v.executeInput(context.WithoutCancel(ctx), func() {
			startTime := time.Now()
			result = v.core.Explain(request, &lookup)
			planningTime += time.Since(startTime)
		})
		if err != nil {
			return nil, 0, err
		}
		if !v.fetchNotDueDebts(lookupCtx, &lookup) {
			return result, planningTime, nil
		}
	}
}

// fetchNotDueDebts sends the query of lookup, if it has one, and reports whether a ledger has returned a debt.
func (v *graphView) fetchNotDueDebts(ctx context.Context, lookup *finder.NotDueLookup) (hasNewDebts bool) {
	query, ledgerIDs := lookup.TakeQuery()
	answers, failures := make([][]byte, len(ledgerIDs)), make([]error, len(ledgerIDs))
	var running sync.WaitGroup
	for index, ledgerID := range ledgerIDs {
		running.Go(func() {
			answers[index], failures[index] = v.ledgers[ledgerID-1].client.Query(ctx, query, replica.LinearizableOnFollower)
		})
	}
	running.Wait()
	for index, ledgerID := range ledgerIDs {
		hasDebts, err := false, failures[index]
		if err == nil {
			hasDebts, err = lookup.AddAnswer(ledgerID, answers[index])
		}
		if err != nil {
			v.role.config.Logger.Debug("explanation omits debts that are not due", "ledger", ledgerID, "cause", err)
		}
		hasNewDebts = hasNewDebts || hasDebts
	}
	return hasNewDebts
}
