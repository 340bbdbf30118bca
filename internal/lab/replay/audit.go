package replay

import (
	"context"
	"errors"
	"time"

	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/operator/audit/live"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// lostNodeTimeout shortens the audit's wait for a group that may never return.
// Every other group has just answered, in the wait for quiescence.
const lostNodeTimeout = 10 * time.Second

// startAudit starts to follow the cluster or, if the audit is deferred, to record what the runner is told.
func (r *run) startAudit(ctx context.Context) (err error) {
	// Only an audit that follows the legs notices, and asks for, the outcomes that a lost shard withholds.
	if r.day.DeferAudit && r.day.hasLastingFault() {
		return errors.New("--defer-audit takes no fault that never ends, and no wipe")
	}
	r.divideLedgers()
	r.auditor = r.createAuditor()
	if err := r.connectRunners(ctx); err != nil {
		return err
	}
	options := r.getAuditOptions()
	if r.isTimedOnArrival() {
		options.OnStreamedOutcome = r.recordOutcome
	}
	if !r.day.DeferAudit {
		r.follower = live.Follow(ctx, r.client, r.auditor, options)
		return nil
	}
	r.recording, err = live.NewRecording(r.options.clusterDirectory, r.settings.LedgerCount)
	if err == nil && r.isTimedOnArrival() {
		r.recording.RecordOutcomes(ctx, r.fail, r.partition, r.settings.ShardCount, options)
	}
	return err
}

func (r *run) finishAudit(ctx context.Context) (*live.Result, error) {
	for _, outage := range r.faults.listOutages() {
		r.auditor.ObserveOutage(outage)
	}
	r.faults.visitLostGroups(config.RoleLedger, r.auditor.ObserveLostLedger)
	r.faults.visitLostGroups(config.RoleCoordinator, r.auditor.ObserveLostShard)
	if r.recording != nil {
		if err := r.recording.StopOutcomes(ctx, r.client); err != nil {
			return nil, err
		}
		r.follower = live.Follow(ctx, r.client, r.auditor, r.getAuditOptions())
	}
	return r.follower.Finish(ctx)
}

// isTimedOnArrival reports whether outcomes are measured as their stream delivers them, and not by the auditor.
func (r *run) isTimedOnArrival() bool {
	return r.isDivided() || r.day.DeferAudit && r.day.Pool == nil
}

func (r *run) getAuditOptions() live.Options {
	options := live.Options{
		Reread: len(r.day.Faults) > 0, StreamClients: r.streamClients, Recording: r.recording, Exchange: r.exchange,
	}
	if r.day.hasLastingFault() {
		options.UnreachableTimeout = lostNodeTimeout
	}
	return options
}

func (r *run) createAuditor() *audit.Auditor {
	var clockSkewsMS [audit.MaxLedgerCount]int64
	for index, ledger := range r.settings.GetLedgers() {
		clockSkewsMS[index] = ledger.ClockSkew.Milliseconds()
	}
	recordCounts := r.recorder.recordCounts
	if r.day.DeferAudit {
		recordCounts = r.recorder.recordPastCounts
	}
	auditConfig := audit.Config{
		LedgerCount:    r.settings.LedgerCount,
		FirstTimeoutMS: r.settings.FirstTimeout.Milliseconds(),
		StaggerMS:      r.settings.Stagger.Milliseconds(),
		OnCounts: func(ledger uint32, timeMS int64, added audit.Counts) {
			recordCounts(ledger, timeMS-clockSkewsMS[ledger-1], added)
		},
		HasWindows: r.day.HasAuditWindows,
		Partition:  r.partition,
		OnOutcome:  r.observeAuditedOutcome,
		OnLegRow:   r.options.OnLegRow,
	}
	// One runner does not see every event of a cycle's funding.
	if (r.day.IsFundingScarce || r.day.HasChanges) && !r.isDivided() {
		r.funding = newFundingTracker(r.settings, r.day.IsFundingScarce)
		auditConfig.OnFunds = r.funding.observeFunds
	}
	if r.output != nil {
		auditConfig.OnLegRow = func(row audit.LegRow) {
			r.output.writeLeg(row)
			if r.options.OnLegRow != nil {
				r.options.OnLegRow(row)
			}
		}
	}
	return audit.New(auditConfig)
}

func (r *run) observeAuditedOutcome(cycle *pb.Cycle, receivedAtMS int64) {
	if !r.isTimedOnArrival() && !r.isAuditingRecordedReplies {
		r.recordOutcome(cycle)
	}
	if r.output != nil {
		r.output.writeCycle(cycle, receivedAtMS)
	}
	if r.funding == nil {
		return
	}
	startMS := r.recorder.startMS.Load()
	fundableMS := r.funding.takeFundableMS(cycle, startMS)
	if cycle.Status == pb.CycleStatus_CYCLE_STATUS_SETTLED && receivedAtMS != 0 {
		fundableMS = max(fundableMS, r.day.getCycleScheduledMS(cycle, startMS))
		r.recorder.recordFundedLatency(receivedAtMS - startMS - fundableMS)
	}
}

func (r *run) recordOutcome(cycle *pb.Cycle) {
	r.recorder.recordOutcomes(r.sampleOutcome(cycle, time.Now()))
}

// sampleOutcome passes cycle to Options.OnOutcome, and returns its sample for the recorder.
func (r *run) sampleOutcome(cycle *pb.Cycle, receivedAt time.Time) outcomeSample {
	if r.options.OnOutcome != nil {
		r.options.OnOutcome(cycle)
	}
	return outcomeSample{
		status: cycle.Status, reason: cycle.Reason, supersededCount: len(cycle.SupersededCycleIds),
		scheduledMS:   r.day.getCycleScheduledMS(cycle, r.recorder.startMS.Load()),
		submittedAtMS: cycle.SubmittedAtMs, receivedAt: receivedAt,
	}
}
