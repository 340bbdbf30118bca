package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/operator/usage"
	"github.com/cervane/cervane/internal/server/config"
)

// playAndSample starts the run's clock and plays the day while it samples the use of resources.
func (r *run) playAndSample(
	ctx context.Context, meter *usage.Meter,
) (samples []usageSample, footprints []Footprint, err error) {
	meter.ResetStages()
	samples = []usageSample{takeUsageSample(ctx, meter)}
	// The runners' clocks then start within the network's delay of each other.
	if err := r.exchange.WaitForParts(ctx); err != nil {
		r.fail(err)
		return nil, nil, err
	}
	r.startTime = r.recorder.startClock()
	sampling, stopSampling := context.WithCancel(ctx)
	var samplers sync.WaitGroup
	samplers.Go(func() { samples = append(samples, r.sampleEachSecond(sampling, meter)...) })
	samplers.Go(func() { footprints = r.sampleFootprints(sampling) })
	err = r.playDay(ctx, meter)
	stopSampling()
	samplers.Wait()
	return append(samples, takeUsageSample(ctx, meter)), footprints, err
}

// sampleEachSecond reports each second as it ends, and returns the usage at those moments.
func (r *run) sampleEachSecond(ctx context.Context, meter *usage.Meter) (samples []usageSample) {
	for second := 1; wait.SleepFor(ctx, time.Duration(second)*time.Second-time.Since(r.startTime)) == nil; second++ {
		r.options.Observer.ObserveSecond(r.recorder.getSecond(second - 1))
		// A paused node answers late, and must not delay the next sample.
		sampleContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), 500*time.Millisecond)
		samples = append(samples, takeUsageSample(sampleContext, meter))
		cancel()
	}
	return samples
}

// playDay sends the day's traffic and waits for quiescence.
func (r *run) playDay(ctx context.Context, meter *usage.Meter) error {
	sendErr := r.sendTraffic(ctx)
	r.stages = meter.GetStages()
	// The audit follows a failure too, so every runner must reach the same exchanges.
	if err := errors.Join(sendErr, r.exchange.WaitForParts(ctx)); err != nil {
		return err
	}
	if err := r.waitForQuiescence(ctx); err != nil {
		return err
	}
	return r.preventLateCycles(ctx)
}

// sendTraffic injects the day's faults, and returns when its rows have their results.
func (r *run) sendTraffic(ctx context.Context) error {
	r.options.Observer.ObservePhase(PhaseTraffic)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return r.injectFaults(groupContext) })
	// Agents and resent changes outlive the group.
	group.Go(func() error { return r.sendEvents(ctx, groupContext) })
	if r.day.Pool != nil {
		group.Go(func() error { return r.submitCycles(groupContext) })
	}
	if during := r.options.During; during != nil {
		group.Go(func() error { return during(groupContext, Traffic{Client: r.client, StartTime: r.startTime}) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := r.restoreGateways(ctx); err != nil {
		return err
	}
	return r.waitForWrites(ctx)
}

// sendEvents stops when scheduleContext ends. What it has started runs until ctx ends.
func (r *run) sendEvents(ctx, scheduleContext context.Context) error {
	senders := r.startSenders(ctx, scheduleContext)
	scheduleErr := r.scheduleEvents(ctx, senders)
	if err := cmp.Or(senders.finishSending(), scheduleErr); err != nil || r.day.Pool != nil {
		return err
	}
	return wait.SleepFor(scheduleContext, r.day.Length-time.Since(r.startTime))
}

// scheduleEvents gives each row to senders when it is due.
func (r *run) scheduleEvents(ctx context.Context, senders *senderGroup) error {
	clock, events := r.newPacer(senders.flushBatches), r.day.Events
	if r.isDivided() {
		events = r.day.generator.GenerateLedgerEvents(r.partition.IsLocalLedger)
	}
	for event := range events {
		if err := clock.waitUntilDue(senders.ctx, event.AtMS); err != nil {
			return err
		}
		switch event.Action {
		case dayfile.ActionVanish:
			r.auditor.ObserveDeviation(event.Participant)
			r.agents.stopAgent(event.Participant)
		case dayfile.ActionReturn:
			r.agents.resumeAgent(ctx, event.Participant)
		default:
			if event.Action != dayfile.ActionPost && r.funding != nil {
				r.funding.observeChange(event)
			}
			senders.addEvent(event)
		}
	}
	return nil
}

// waitForWrites waits for the result of every write, except on a ledger that is permanently down.
func (r *run) waitForWrites(ctx context.Context) error {
	timeout := r.getStallTimeout()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ledger := uint32(1); int(ledger) <= r.settings.LedgerCount; ledger++ {
		if r.faults.isPermanentlyDown(config.RoleLedger, ledger) {
			continue
		}
		if err := r.writer.waitForResults(ctx, ledger); err != nil {
			return fmt.Errorf("wait up to %s for the writes to ledger %d: %w", timeout, ledger, err)
		}
	}
	return nil
}
