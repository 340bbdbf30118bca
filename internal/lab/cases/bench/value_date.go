package bench

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/audit/live"
	"github.com/cervane/cervane/internal/operator/usage"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// pairInterval leaves the finder idle between two pairs, which is how the case sees the end of the netting.
	pairInterval = 700 * time.Millisecond
	// midnightLead is the time before the value date at which the first pair is posted.
	midnightLead = 2 * time.Second
	// maxAuditedInvoiceCount invoices take the audit about a minute.
	maxAuditedInvoiceCount = 2_000_000
)

// executeValueDate lets every invoice fall due at one midnight.
func executeValueDate(ctx context.Context, s *session) error {
	return s.withInvoiceCluster(ctx, 5*medianInvoiceAmount, func(c *invoiceCluster) error {
		today, err := c.startNextDate(ctx)
		if err != nil {
			return err
		}
		count, dueAtMS := s.load.InvoiceCount, int64(today+1)*swap.DayMS
		if _, err := c.sendWrites(ctx, 0, count, func(index int) *pb.Write { return wrapPost(c.createInvoice(index, today+1, 1)) }); err != nil {
			return err
		}
		if _, err := c.waitUntilNetted(ctx, count); err != nil {
			return err
		}
		if err := c.advanceTime(ctx, dueAtMS-midnightLead.Milliseconds(), 24*time.Hour); err != nil {
			return err
		}
		if err := c.measureNetting(ctx, dueAtMS); err != nil || count > maxAuditedInvoiceCount {
			return err
		}
		return c.runAudit(ctx, 0)
	})
}

func (c *invoiceCluster) measureNetting(ctx context.Context, dueAtMS int64) error {
	pairs, meter := &pairSeries{invoiceCluster: c}, usage.StartMeter(ctx, c.local.Access)
	defer meter.Stop()
	pairCtx, stopPairs := context.WithCancel(ctx)
	defer stopPairs()
	var posting errgroup.Group
	posting.Go(func() error {
		for index := 0; wait.SleepUnlessDone(pairCtx, pairInterval); index++ {
			posting.Go(func() error { return pairs.settlePair(ctx, index) })
		}
		return nil
	})
	released, err := c.waitForStatus(ctx, func(status *pb.ClusterStatus) bool { return getLedgerStatus(status).DeferredObligationCount == 0 })
	var netted *pb.LedgerStatus
	if err == nil {
		netted, err = c.waitUntilNetted(ctx, 0)
	}
	stopPairs()
	if err := errors.Join(err, posting.Wait()); err != nil {
		return err
	}
	c.AddFigure("released after", float64(getLedgerStatus(released).TimeMs-dueAtMS)/1000, "s")
	c.AddFigure("netted after", float64(netted.TimeMs-dueAtMS)/1000, "s")
	c.AddFigure("legs settled", float64(netted.ClaimedLegCount), "")
	c.AddFigure("invoices discharged", float64(netted.DischargedObligationCount), "")
	report := meter.GetUsage(ctx)
	for _, role := range []config.Role{config.RoleLedger, config.RoleFinder, config.RoleCoordinator} {
		c.AddFigure(string(role)+"'s CPU", report.ByRole[role].CPUSeconds, "s")
	}
	c.addLatencyFigures("unrelated post", pairs.postLatencies)
	c.addLatencyFigures("unrelated pair", pairs.settlementLatencies)
	return nil
}

// pairSeries times pairs of mutual debts between members that have no others.
type pairSeries struct {
	*invoiceCluster
	mutex                              sync.Mutex
	postLatencies, settlementLatencies []time.Duration
}

func (p *pairSeries) settlePair(ctx context.Context, index int) error {
	names := [2]string{probePrefix + "-a-" + strconv.Itoa(index), probePrefix + "-b-" + strconv.Itoa(index)}
	for _, name := range names {
		if _, err := p.api.Deposit(ctx, &pb.FundsRequest{Ledger: invoiceLedger, Participant: name, Amount: 1, RequestId: name}); err != nil {
			return err
		}
	}
	startTime := time.Now()
	var posts errgroup.Group
	for side, debtor := range names {
		post := &pb.PostObligationRequest{Ledger: invoiceLedger, Debtor: debtor, Creditor: names[1-side], Id: probePrefix, Amount: probeAmounts[0]}
		posts.Go(func() error { return getError(p.api.PostObligation(ctx, post)) })
	}
	err := posts.Wait()
	postLatency := time.Since(startTime)
	for found := new(pb.Obligation); err == nil && found.GetState() != pb.ObligationState_OBLIGATION_STATE_SETTLED; {
		if err = wait.SleepFor(ctx, statusPollInterval); err == nil {
			found, err = p.api.GetObligation(ctx, &pb.GetObligationRequest{Ledger: invoiceLedger, Debtor: names[0], Id: probePrefix})
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.postLatencies, p.settlementLatencies = append(p.postLatencies, postLatency), append(p.settlementLatencies, time.Since(startTime))
	return err
}

// runAudit takes audit.Config.SinceMS.
func (c *invoiceCluster) runAudit(ctx context.Context, sinceMS int64) error {
	auditor := audit.New(audit.Config{LedgerCount: c.Settings.LedgerCount, Detached: true, SinceMS: sinceMS})
	result, err := live.Follow(ctx, c.api, auditor, live.Options{}).Finish(ctx)
	if err != nil {
		return err
	}
	c.AddCheck(result.Report.Passed, "the audit passes", "%v", result.Report.GetError())
	return nil
}
