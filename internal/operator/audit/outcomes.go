package audit

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

func isFinalStatus(status pb.CycleStatus) bool {
	switch status {
	case pb.CycleStatus_CYCLE_STATUS_SETTLED, pb.CycleStatus_CYCLE_STATUS_REFUSED,
		pb.CycleStatus_CYCLE_STATUS_REFUNDED, pb.CycleStatus_CYCLE_STATUS_PARTIAL:
		return true
	default:
		return false
	}
}

// observeOutcome ignores a status that is not final. Replies and streams race,
// so PENDING may legitimately be observed after the outcome.
func (c *cycleAudit) observeOutcome(cycle *pb.Cycle, receivedAtMS int64, isReply bool) {
	if !isFinalStatus(cycle.Status) || c.config.beginsBeforeAudit(cycle.FirstTimeoutMs) {
		return
	}
	observedAtMS := cmp.Or(receivedAtMS, cycle.FinishedAtMs)
	isFirst := false
	c.updateSubmission(cycle.SubmissionId, observedAtMS, func(record *submission, shard *cycleShard) {
		record.isStreamed = record.isStreamed || !isReply
		if record.reportedStatus != pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED {
			if record.reportedStatus != cycle.Status {
				c.findings.addFinding(checkOutcomeStable, "submission_id=%q was %s and is now %s", record.id,
					record.reportedStatus, cycle.Status)
			}
			return
		}
		isFirst = true
		shard.outcomeCounts[cycle.Status]++
		record.reportedStatus = cycle.Status
		if cycle.Status == pb.CycleStatus_CYCLE_STATUS_SETTLED {
			record.reportedCycleID, record.reportedLegs = strings.Clone(cycle.CycleId), hashLegs(cycle.Amount,
				cycle.Legs)
		}
		c.checkUnsettledOutcome(record)
		if cycle.FirstTimeoutMs != 0 {
			record.setSchedule(cycle.Legs, int(cycle.HopCount), cycle.FirstTimeoutMs, cycle.StaggerMs)
		}
		// The time of a derived outcome is that of its last release, before which nobody can have had it.
		if record.firstTimeoutMS != 0 && c.checkOutcomeBound(record, observedAtMS, true) && cycle.IsDerived && receivedAtMS == 0 {
			c.findings.addUntimedOutcome(record.id)
			c.findings.addFinding(checkOutcomeBound, "submission_id=%q is %s, but no shard or ledger has recorded that outcome by bound_ms=%d",
				record.id, cycle.Status, record.finalTimeoutMS+releaseBoundMS)
		}
	})
	if isFirst && c.config.OnOutcome != nil {
		c.config.OnOutcome(cycle, receivedAtMS)
	}
}

// checkOutcomeBound reports whether observedAtMS is within the record's bound.
func (c *cycleAudit) checkOutcomeBound(record *submission, observedAtMS int64, resolved bool) bool {
	boundMS := record.finalTimeoutMS + releaseBoundMS
	if observedAtMS <= boundMS {
		return true
	}
	c.findings.addLateOutcome(MissedBound{
		SubmissionID: record.id, CycleLedgers: record.listLedgers(), FirstTimeoutMS: record.firstTimeoutMS,
		BoundMS: boundMS, ObservedAtMS: observedAtMS, Resolved: resolved,
	})
	return false
}

// finishAudit judges the submissions that never concluded.
func (c *cycleAudit) finishAudit(end *historyEnd, result *PartResult) {
	result.Outcomes = map[string]int64{}
	var records []*submission
	for index := range c.shards {
		shard := &c.shards[index]
		for _, record := range shard.open.iterateEntries() {
			records = append(records, *record)
		}
		for status, count := range shard.outcomeCounts {
			result.Outcomes[strings.TrimPrefix(status.String(), "CYCLE_STATUS_")] += count
		}
	}
	slices.SortFunc(records, func(a, b *submission) int { return cmp.Compare(a.id, b.id) })
	for _, record := range records {
		isSplit := c.checkAllOrNothing(record, end, result)
		c.compareClaimedAttempt(record)
		switch record.reportedStatus {
		case pb.CycleStatus_CYCLE_STATUS_UNSPECIFIED:
			if c.checkOutcomeBound(record, end.nowMS, false) {
				result.InFlightCycleCount++
			}
		case pb.CycleStatus_CYCLE_STATUS_SETTLED:
			if !record.fullyClaimed && record.lacksClaimOnReadLedger(end) {
				c.findings.addFinding(checkSettledOutcome,
					"submission_id=%q is SETTLED as cycle_id=%s, but not every leg is claimed",
					record.id, record.reportedCycleID)
			}
		case pb.CycleStatus_CYCLE_STATUS_PARTIAL:
			isCompleted := record.findAttempt(func(a *attempt) bool { return a.hasCompletion }) != nil
			if !isSplit && !isCompleted && end.areLedgersComplete(record.listLedgers()) {
				c.findings.addFinding(checkUnsettledOutcome, "submission_id=%q is PARTIAL, but its legs are not mixed",
					record.id)
			}
		}
	}
}

// checkAllOrNothing reports whether an attempt of record is split.
func (c *cycleAudit) checkAllOrNothing(record *submission, end *historyEnd, result *PartResult) (hasSplit bool) {
	for index := range record.attempts {
		current := &record.attempts[index]
		if !current.isFullyClaimed() && current.isClaimedBeforeEnd(end) && end.areLedgersComplete(record.listLedgers()) {
			current.checkFirstClaim(c.findings)
		}
		unpaid, isSplit := current.findUnpaidLegs(end)
		if !isSplit {
			continue
		}
		var losers []string
		for _, leg := range unpaid {
			losers = append(losers, leg.Payee)
		}
		hasSplit = true
		description := fmt.Sprintf("cycle_id=%x has leg states %v; %q paid amount=%d without being paid",
			current.hashlock, current.listStates(), losers, current.amount)
		// The guard refunds before a leg's own timeout only if no leg is claimed, so no deviation explains its split.
		if current.isGuarded || len(losers) == 0 ||
			slices.ContainsFunc(losers, func(loser string) bool { return !end.deviations[loser] }) {
			c.findings.addFinding(checkAllOrNothing, "%s", description)
			c.findings.addUnpaidLegs(unpaid)
		} else {
			result.DeviationLosses = append(result.DeviationLosses, description)
		}
	}
	return hasSplit
}

// lacksClaimOnReadLedger reports whether a ledger that was read to its end
// contradicts the record's being SETTLED.
func (s *submission) lacksClaimOnReadLedger(end *historyEnd) bool {
	claimed := s.findAttempt(func(a *attempt) bool { return a.claimedCount > 0 })
	if claimed == nil {
		ledgers := s.listLedgers()
		return len(ledgers) == 0 && end.areLedgersComplete(nil) ||
			slices.ContainsFunc(ledgers, func(ledger uint32) bool { return end.areLedgersComplete([]uint32{ledger}) })
	}
	for legIndex, ledger := range claimed.ledgers[:claimed.hopCount] {
		if claimed.getState(legIndex) != pb.LegState_LEG_STATE_CLAIMED && end.ledgers[ledger-1].IsComplete {
			return true
		}
	}
	return false
}

// areLedgersComplete reports whether each of ledgers, or every ledger if it is
// empty, was read to its end.
func (e *historyEnd) areLedgersComplete(ledgers []uint32) bool {
	for index, ledger := range e.ledgers[:e.ledgerCount] {
		if !ledger.IsComplete && (len(ledgers) == 0 || slices.Contains(ledgers, uint32(index+1))) {
			return false
		}
	}
	return true
}
