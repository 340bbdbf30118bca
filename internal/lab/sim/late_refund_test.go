package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/operator/audit"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// The shard is down, and ledger 2, which has the last escrow, is down for 50 s from 1 s before the final timeout.
func TestOutageAtTheFinalTimeoutKeepsTheOutcomeAndFlagsALateRefund(t *testing.T) {
	for _, isEscrowHeld := range []bool{false, true} {
		t.Run(fmt.Sprintf("is_escrow_held=%t", isEscrowHeld), func(t *testing.T) {
			t.Parallel()
			runPair(t, buildOutageOverrides(1), func(p *pairRun) { p.checkOutageAtFinalTimeout(isEscrowHeld) })
		})
	}
}

func (p *pairRun) checkOutageAtFinalTimeout(isEscrowHeld bool) {
	refund := p.observeRefund(2)
	reported, terms := p.lockWithoutShard(0)
	members := p.ledgers[1].members
	finalTimeout := p.getFirstTimeout(terms, 2) + time.Duration(terms.GetStaggerMs())*time.Millisecond
	killTime, restartTime := finalTimeout-time.Second, finalTimeout+49*time.Second
	startTime := killTime
	if isEscrowHeld {
		// A partition from before ledger 1's first timeout keeps that ledger's watermark from the refund guard.
		startTime = p.getFirstTimeout(terms, 1) - time.Second
	}
	p.runFor(startTime - p.getWallTime())
	p.auditor.ObserveOutage(audit.Outage{Ledger: 2, StartMS: startTime.Milliseconds(), EndMS: restartTime.Milliseconds()})
	endPartition := p.isolateMembers(members)
	p.runFor(killTime - p.getWallTime())
	restartMembers := p.killMembers(members, false)
	endPartition()

	p.runFor(finalTimeout + 28*time.Second - p.getWallTime())
	if reported.GetStatus() != refunded {
		p.failRun("script", "submission={%v} 28 s after the final timeout, expected status=%s", reported, refunded)
	}
	if found := p.lookUpPair(); found.GetStatus() != refunded {
		p.failRun("script", "lookup={%v} 28 s after the final timeout, expected status=%s", found, refunded)
	}
	p.runFor(restartTime - p.getWallTime())
	restartMembers()
	p.runUntilDone(recoveryTimeout, p.findUnreadyMember)
	p.runUntilDone(time.Minute, p.findOpenWork)

	report, status := p.finishAudit(), p.legs[2].GetStatus()
	p.checkRefundTime(status, refund)
	isLate, isFlagged := len(report.Overdue) > 0, len(refund.awaitedLedgers) > 0
	if isLate != isEscrowHeld || isFlagged != isEscrowHeld || len(report.LateOutcomes) > 0 {
		p.failRun("script", "is_late=%t, is_flagged=%t, late_outcome_count=%d; expected %[4]t, %[4]t and 0",
			isLate, isFlagged, len(report.LateOutcomes), isEscrowHeld)
	}
	if isLate && status.GetReleasedAtMs() != report.Overdue[0].ObservedAtMS {
		p.failRun("script", "released_at_ms=%d, expected the commit time %d",
			status.GetReleasedAtMs(), report.Overdue[0].ObservedAtMS)
	}
}

// Ledger 2 has the slower clock, and stops after ledger 1's watermark has passed the first timeout, 1 s before its own.
func TestLedgerThatAwaitsNoOtherFlagsItselfBeforeALateRefund(t *testing.T) {
	t.Parallel()
	runPair(t, buildOutageOverrides(2), func(p *pairRun) {
		refund := p.observeRefund(2)
		_, terms := p.lockWithoutShard(0)
		killTime := p.getFirstTimeout(terms, 2) - time.Second
		restartTime := killTime + time.Duration(terms.GetStaggerMs())*time.Millisecond + 50*time.Second
		p.runFor(killTime - p.getWallTime())
		p.auditor.ObserveOutage(audit.Outage{Ledger: 2, StartMS: killTime.Milliseconds(), EndMS: restartTime.Milliseconds()})
		restartMembers := p.killMembers(p.ledgers[1].members, false)
		p.runFor(restartTime - p.getWallTime())
		restartMembers()
		p.runUntilDone(recoveryTimeout, p.findUnreadyMember)
		p.runUntilDone(time.Minute, p.findOpenWork)

		if !slices.Equal(refund.awaitedLedgers, []uint32{2}) {
			p.failRun("script", "awaited_ledgers=%v on ledger 2, expected [2]", refund.awaitedLedgers)
		}
		p.checkRefundTime(p.legs[2].GetStatus(), refund)
		if len(p.finishAudit().Overdue) == 0 {
			p.failRun("script", "overdue_count=0, expected a late refund")
		}
	})
}

// refundObservation holds a leg's last non-empty awaited_ledgers, and the time of the log entry that refunded it.
type refundObservation struct {
	awaitedLedgers []uint32
	commitTimeMS   int64
}

func (p *pairRun) observeRefund(observedLedger uint32) *refundObservation {
	refund, recordLeg := &refundObservation{}, p.onLegEvent
	p.onLegEvent = func(ledger uint32, event *pb.LegEvent) {
		recordLeg(ledger, event)
		if ledger != observedLedger {
			return
		}
		if awaitedLedgers := event.GetStatus().GetAwaitedLedgers(); len(awaitedLedgers) > 0 {
			refund.awaitedLedgers = awaitedLedgers
		}
		if event.GetStatus().GetState() == pb.LegState_LEG_STATE_REFUNDED {
			refund.commitTimeMS = p.ledgers[ledger-1].reference.timeMS
		}
	}
	return refund
}

// checkRefundTime compares the commit time with released_at_ms in a look-up and in status, which is from an event.
func (p *pairRun) checkRefundTime(status *pb.LegStatus, refund *refundObservation) {
	storedStatuses := p.lookUpPair().GetLegStatuses()
	if !slices.ContainsFunc(storedStatuses, func(stored *pb.LegStatus) bool {
		return stored.GetLegIndex() == status.GetLegIndex() && stored.GetReleasedAtMs() == refund.commitTimeMS
	}) {
		p.failRun("script", "leg_statuses=%v, expected released_at_ms=%d at leg_index=%d",
			storedStatuses, refund.commitTimeMS, status.GetLegIndex())
	}
	if refund.commitTimeMS == 0 || status.GetReleasedAtMs() != refund.commitTimeMS {
		p.failRun("script", "status={%v}, expected a refund with released_at_ms=%d", status, refund.commitTimeMS)
	}
}
