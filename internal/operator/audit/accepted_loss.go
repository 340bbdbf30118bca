package audit

import (
	"cmp"
	"fmt"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxLostTimeoutMS is how long after an accepted loss a cycle that it has split can have its first timeout.
const maxLostTimeoutMS = 60 * 60 * 1000

// completionBounds compares the events of isCompletion with the accepted losses of their ledger. 0 stands for none.
type completionBounds struct {
	firstEventMS, lastTimeoutMS   int64
	firstLossEndMS, lastLossEndMS int64
	// firstMissingLegMS is when a trade first had pending slices without an open leg.
	firstMissingLegMS int64
}

func (b *completionBounds) addEvent(event *legEvent, timeMS int64) {
	b.firstEventMS, b.lastTimeoutMS = cmp.Or(b.firstEventMS, timeMS), max(b.lastTimeoutMS, event.Terms.FirstTimeoutMs)
}

// ObserveLedgerLosses takes the replicas of ledger at its final state, whose accepted losses allow it to complete legs.
func (a *Auditor) ObserveLedgerLosses(ledger uint32, replicas []*pb.ReplicaInfo) {
	a.withLedger(ledger, func(l *ledgerAudit) {
		b := &l.completions
		for _, replica := range replicas {
			for _, loss := range replica.AcceptedLosses {
				b.firstLossEndMS, b.lastLossEndMS = min(cmp.Or(b.firstLossEndMS, loss.EndMs), loss.EndMs), max(b.lastLossEndMS, loss.EndMs)
			}
		}
	})
}

func (l *ledgerAudit) checkCompletions() {
	if b := l.completions; b.firstMissingLegMS != 0 && (b.firstLossEndMS == 0 || b.firstMissingLegMS < b.firstLossEndMS) {
		l.addViolation(checkDebt, "a trade has pending slices without a leg at time_ms=%d, before any accepted loss", b.firstMissingLegMS)
	}
	switch b := l.completions; {
	case b.firstEventMS == 0:
	case b.firstLossEndMS == 0 || b.firstEventMS < b.firstLossEndMS:
		l.addViolation(checkTimeout, "a leg has the cause COMPLETION at time_ms=%d, before any accepted loss", b.firstEventMS)
	case b.lastTimeoutMS > b.lastLossEndMS+maxLostTimeoutMS:
		l.addViolation(checkTimeout, "a leg with first_timeout_ms=%d has the cause COMPLETION, but the last accepted loss ended at time_ms=%d",
			b.lastTimeoutMS, b.lastLossEndMS)
	}
}

// ObserveAcceptedLosses fails the audit for each decision within its period that one of the replicas of group reports.
// No history shows whether the interval before such a decision had confirmed writes. Only the first part of an audit reports it.
func (a *Auditor) ObserveAcceptedLosses(group string, replicas []*pb.ReplicaInfo) {
	if a.GetConfig().Partition.Index != 0 {
		return
	}
	observedEndsMS := map[int64]bool{}
	for _, replica := range replicas {
		for _, loss := range replica.AcceptedLosses {
			if loss.EndMs >= a.GetConfig().SinceMS && !observedEndsMS[loss.EndMs] {
				observedEndsMS[loss.EndMs] = true
				a.findings.addFinding(checkAcceptedLoss, "%s; reconcile that interval with the members, and audit with a later --since",
					DescribeAcceptedLoss(group, loss.StartMs, loss.EndMs))
			}
		}
	}
}

// DescribeAcceptedLoss returns a pb.AcceptedLoss of group as a sentence without its full stop.
func DescribeAcceptedLoss(group string, startMS, endMS int64) string {
	formatTime := func(timeMS int64) string { return time.UnixMilli(timeMS).UTC().Format("2006-01-02T15:04:05.000Z") }
	interval := "before"
	if startMS != 0 {
		interval = "between " + formatTime(startMS) + " and"
	}
	return fmt.Sprintf("%s: an operator has accepted the loss of any write confirmed %s %s", group, interval, formatTime(endMS))
}
