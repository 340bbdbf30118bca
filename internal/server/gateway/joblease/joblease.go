// Package joblease lets one gateway at a time do a background job. No promise depends on that, because the ledgers check
// every swap. Two gateways that plan from the same state would only get refusals, or move more cash than is needed.
package joblease

import (
	"context"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// renewalInterval leaves time for an election before the lease ends.
const renewalInterval = time.Duration(swap.JobLeaseMS) * time.Millisecond / 3

// Lease is one gateway's claim to one job. It is not safe for concurrent use.
type Lease struct {
	Job, Holder string
	// ledger has granted the lease at about renewedAt.
	ledger    *groupclient.Ledger
	renewedAt time.Time
}

// RunJob calls run unless another gateway has the lease on ledger, and renews it until run returns.
func (l *Lease) RunJob(ctx context.Context, ledger *groupclient.Ledger, run func() *pb.Error) (hasRun bool, err *pb.Error) {
	if isHeld, err := l.renewLease(ctx, ledger); !isHeld {
		return false, err
	}
	var renewals sync.WaitGroup
	defer renewals.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	renewals.Go(func() {
		for wait.SleepUnlessDone(ctx, renewalInterval/4) {
			_, _ = l.renewLease(ctx, ledger)
		}
	})
	return true, run()
}

func (l *Lease) renewLease(ctx context.Context, ledger *groupclient.Ledger) (isHeld bool, _ *pb.Error) {
	now := time.Now()
	if ledger == l.ledger && now.Sub(l.renewedAt) < renewalInterval {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, renewalInterval)
	defer cancel()
	result := ledger.ExecuteCommand(ctx, &pb.LedgerCommand{Kind: &pb.LedgerCommand_LeaseJob{LeaseJob: &pb.JobLease{Job: l.Job, Holder: l.Holder}}})
	if result.Error != nil || result.Duplicate {
		return false, result.Error
	}
	l.ledger, l.renewedAt = ledger, now
	return true, nil
}
