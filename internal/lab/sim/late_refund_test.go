package sim

import (
	"fmt"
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
	isFlagged, recordLeg := false, p.onLegEvent
	p.onLegEvent = func(ledger uint32, event *pb.LegEvent) {
		isFlagged = isFlagged || ledger == 2 && len(event.GetStatus().GetAwaitedLedgers()) > 0
		recordLeg(ledger, event)
	}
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
	isLate := len(report.Overdue) > 0
	if isLate != isEscrowHeld || isFlagged != isEscrowHeld || len(report.LateOutcomes) > 0 {
		p.failRun("script", "is_late=%t, is_flagged=%t, late_outcome_count=%d; expected %[4]t, %[4]t and 0",
			isLate, isFlagged, len(report.LateOutcomes), isEscrowHeld)
	}
	if isLate && status.GetReleasedAtMs() != report.Overdue[0].ObservedAtMS {
		p.failRun("script", "released_at_ms=%d, expected the commit time %d",
			status.GetReleasedAtMs(), report.Overdue[0].ObservedAtMS)
	}
}
