package node

import (
	"context"
	"errors"
	"sync"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/settlement/watcher"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// runInquiries asks the reachable ledgers about the swaps that this one holds, while its member leads.
func (r *ledgerRole) runInquiries(ctx context.Context) error {
	for wait.SleepUnlessDone(ctx, watcher.InquiryInterval) {
		if !r.isLeader.Load() {
			continue
		}
		held, minAgeMS := &pb.HeldSwapsQuery{}, watcher.GetInquiryAgeMS(r.environment.getInjectedWatcherLag())
		r.member.WithState(func() { held = r.state.ListHeldSwaps(minAgeMS) })
		inquiry := watcher.NewInquiry(held)
		var questions sync.WaitGroup
		for _, ledger := range inquiry.ListLedgers() {
			questions.Go(func() { r.reportInquiryError(ledger, r.askLedger(ctx, inquiry, ledger)) })
		}
		questions.Wait()
	}
	return nil
}

// askLedger sends ledger each query of inquiry, and submits the releases that follow from its answers.
func (r *ledgerRole) askLedger(ctx context.Context, inquiry *watcher.Inquiry, ledger uint32) error {
	for {
		r.watcherMutex.Lock()
		route, isReachable := r.router.FindLiveRoute(ledger, 0, r.readMonotonicClock())
		r.watcherMutex.Unlock()
		if !isReachable {
			return nil
		}
		query := inquiry.BuildQuery(ledger)
		if query == nil {
			return nil
		}
		query = r.router.EncodeQuery(route, query, 0, watcher.InquiryTimeout)
		answer, err := r.queryAnyReplica(ctx, route.Via, query, watcher.InquiryTimeout)
		if err != nil {
			return err
		}
		release, err := inquiry.BuildRelease(ledger, answer)
		if err != nil {
			return err
		}
		if release != nil {
			r.member.Submit(release, replica.PriorityHigh, func(_ []byte, err error) {
				r.reportWatcherError(ledger, err)
			})
		}
	}
}

// reportInquiryError expects a rejection: the route may have failed, or the ledger may be of an earlier release.
func (r *ledgerRole) reportInquiryError(ledger uint32, err error) {
	if rejection := (*pb.Error)(nil); errors.As(err, &rejection) {
		r.environment.Logger.Debug("watcher inquiry failed", "source_ledger", ledger, "error", err)
		return
	}
	r.reportWatcherError(ledger, err)
}
