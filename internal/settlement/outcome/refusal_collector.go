package outcome

import (
	"context"
	"slices"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// CollectInterval is the pause between calls of Tracker.CollectRefusals.
const CollectInterval = time.Second

// maxCollectionDelay is the time between the starts of two calls of Tracker.CollectRefusals while groups are silent.
const maxCollectionDelay = CollectInterval + 2*probeTimeout

// refusalPage is the part of one ledger's unlogged refusals that a Tracker has taken and not yet confirmed.
type refusalPage struct {
	// end is nil if there is no such part.
	end *pb.RefusalPosition
	ids map[string]bool
}

// CollectRefusals takes the refusals that the ledgers keep for the shard, whichever gateway has reported
// them, and confirms those that the shard has logged. CheckWaiters logs them.
// It then renews the shard's settlement bound. Calls must not overlap.
func (t *Tracker) CollectRefusals(ctx context.Context) {
	t.environment.RunConcurrently(len(t.ledgers), len(t.ledgers), func(index int) {
		t.collectFromLedger(ctx, t.ledgers[index], &t.refusalPages[index])
	})
	t.readSettlementBound(ctx)
}

func (t *Tracker) collectFromLedger(ctx context.Context, ledger uint32, page *refusalPage) {
	if page.end != nil && !t.hasUnloggedRefusal(page.ids) {
		confirmation := &pb.LedgerCommand{Kind: &pb.LedgerCommand_ConfirmRefusals{ConfirmRefusals: page.end}}
		t.environment.ExecuteOnLedger(ctx, ledger, []*pb.LedgerCommand{confirmation}, queryTimeout)
		*page = refusalPage{}
	}
	query := &pb.LedgerQuery{Kind: &pb.LedgerQuery_UnloggedRefusals{UnloggedRefusals: uint32(t.config.Shard)}}
	result := t.environment.QueryLedger(ctx, ledger, query, probeTimeout)
	if result != nil {
		t.ledgerTimesMS[ledger-1] = result.TimeMs
		if t.config.Shard == 1 {
			t.upgradeMarkers(ctx, ledger)
		}
	}
	if result.GetRefusalPosition() == nil {
		return
	}
	taken := refusalPage{end: result.RefusalPosition, ids: map[string]bool{}}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, refusal := range result.UnloggedRefusals {
		id := refusal.Submission.GetSubmissionId()
		if !page.ids[id] && !t.addRefusalLocked(refusal) {
			return
		}
		taken.ids[id] = true
	}
	*page = taken
}

// hasUnloggedRefusal includes the trackers to which a refusal may have been forwarded.
func (t *Tracker) hasUnloggedRefusal(submissionIDs map[string]bool) bool {
	for id := range submissionIDs {
		for holder := t; holder != nil; holder = holder.getNextTracker(id) {
			holder.mutex.Lock()
			isUnlogged := holder.unloggedRefusals[id] != nil
			holder.mutex.Unlock()
			if isUnlogged {
				return true
			}
		}
	}
	return false
}

// delayRefusal reports whether the waiter's answer must await maxCollectionDelay, because it is a refusal that the shard
// may not know and a ledger has no marker. A reuse of the ID could settle there, unless its gateway has collected the refusal.
func (t *Tracker) delayRefusal(pending *waiter, derived *derivation) (isDelayed bool) {
	isUnmarked := func(ledger uint32) bool {
		return derived.views[ledger].Record.GetRefusal() == pb.RefusalReason_REFUSAL_REASON_UNSPECIFIED
	}
	if derived.cycle.Status != statusRefused || derived.isUsed || derived.binding != bindingUnknown ||
		!pending.refusalDueAt.IsZero() || !slices.ContainsFunc(t.ledgers, isUnmarked) {
		return false
	}
	pending.refusalDueAt = t.environment.GetTime().Add(maxCollectionDelay)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.requestCheckLocked(pending)
	return true
}
