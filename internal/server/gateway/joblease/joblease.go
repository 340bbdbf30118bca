// Package joblease lets one gateway at a time do a background job, and lets that job continue without the ledgers that
// are down. The ledgers check every swap, but two gateways that plan moves from the same state would take more than the
// spare cash. See journal/decisions/job-leases.md.
package joblease

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/base/concurrent"
	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/server/groupclient"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// renewalInterval leaves time for an election before the lease ends.
	renewalInterval = time.Duration(swap.JobLeaseMS) * time.Millisecond / 3
	// yieldDuration exceeds the interval at which the other gateways claim a lease.
	yieldDuration = 1500 * time.Millisecond
)

// Lease is one gateway's claim to one job. It is not safe for concurrent use, but its job may call IsHeld.
type Lease struct {
	Job, Holder string
	// acquiredAt is when the lease was last granted after a release, and claimsFrom when it may be claimed again.
	acquiredAt, claimsFrom time.Time

	mutex sync.Mutex
	// renewedAt has the start of each ledger's last grant.
	renewedAt map[*groupclient.Ledger]time.Time
}

// RunJob calls run unless another gateway has the lease on one of ledgers, and renews it until run returns. run reports
// whether an unreachable group has impeded it. The lease then goes to any other gateway, which may reach that group.
func (l *Lease) RunJob(ctx context.Context, ledgers []*groupclient.Ledger, run func() (isImpeded bool)) {
	if time.Now().Before(l.claimsFrom) {
		return
	}
	// The first ledger decides between gateways that reach the same ledgers, so that they do not divide them.
	if !l.IsHeld(ledgers[:1]) {
		if l.renewLease(ctx, ledgers[:1]); !l.IsHeld(ledgers[:1]) {
			return
		}
		l.acquiredAt = time.Now()
	}
	if l.renewLease(ctx, ledgers); !l.IsHeld(ledgers) {
		l.ReleaseLease(ctx, ledgers)
		return
	}
	var renewals sync.WaitGroup
	renewalCtx, stopRenewals := context.WithCancel(ctx)
	renewals.Go(func() {
		for wait.SleepUnlessDone(renewalCtx, renewalInterval/4) {
			l.renewLease(renewalCtx, ledgers)
		}
	})
	isImpeded := run()
	stopRenewals()
	renewals.Wait()
	if isImpeded && time.Since(l.acquiredAt) >= renewalInterval {
		l.ReleaseLease(ctx, ledgers)
		l.claimsFrom = time.Now().Add(yieldDuration)
	}
}

// IsHeld reports whether each of ledgers has granted the lease for at least another renewalInterval.
func (l *Lease) IsHeld(ledgers []*groupclient.Ledger) bool {
	return len(l.selectLedgers(ledgers, 2*renewalInterval, true)) == len(ledgers)
}

// ReleaseLease ends the lease on those of ledgers that have granted it. After an error, it expires.
func (l *Lease) ReleaseLease(ctx context.Context, ledgers []*groupclient.Ledger) {
	l.sendCommands(ctx, l.selectLedgers(ledgers, 3*renewalInterval, true), true)
}

func (l *Lease) renewLease(ctx context.Context, ledgers []*groupclient.Ledger) {
	l.sendCommands(ctx, l.selectLedgers(ledgers, renewalInterval, false), false)
}

// selectLedgers returns the ledgers that have granted the lease within period, or the others.
func (l *Lease) selectLedgers(ledgers []*groupclient.Ledger, period time.Duration, hasGranted bool) []*groupclient.Ledger {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(ledgers), func(ledger *groupclient.Ledger) bool {
		return time.Since(l.renewedAt[ledger]) < period != hasGranted
	})
}

func (l *Lease) sendCommands(ctx context.Context, ledgers []*groupclient.Ledger, releases bool) {
	ctx, cancel := context.WithTimeout(ctx, renewalInterval)
	defer cancel()
	startedAt, command := time.Now(), &pb.JobLease{Job: l.Job, Holder: l.Holder, Releases: releases}
	results := concurrent.MapItems(ledgers, func(ledger *groupclient.Ledger) *pb.LedgerResult {
		return ledger.ExecuteCommand(ctx, &pb.LedgerCommand{Kind: &pb.LedgerCommand_LeaseJob{LeaseJob: command}})
	})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.renewedAt == nil {
		l.renewedAt = map[*groupclient.Ledger]time.Time{}
	}
	for index, result := range results {
		if releases || result.Duplicate {
			delete(l.renewedAt, ledgers[index])
		} else if result.Error == nil {
			l.renewedAt[ledgers[index]] = startedAt
		}
	}
}
