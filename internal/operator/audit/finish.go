package audit

import (
	"slices"
	"sync"
)

// LedgerResult is what the checks across ledgers need of one ledger's audit.
type LedgerResult struct {
	Ledger uint32
	TimeMS int64
	// IsComplete is true if the stream was read up to the ledger's final state.
	IsComplete bool
	// StatusCursor is the event cursor of the final state. Whatever caused an
	// event up to it was read from the other ledgers too.
	StatusCursor uint64
	// Names holds the owner of each account, after its length.
	Names  []byte
	Counts Counts
}

// PartResult is one part's share of a Report.
type PartResult struct {
	Outcomes           map[string]int64
	InFlightCycleCount int
	DeviationLosses    []string
	Findings           FindingList
}

// historyEnd is what the final checks know about the end of the history.
type historyEnd struct {
	nowMS      int64
	sinceMS    int64
	outages    outageSchedule
	deviations map[string]bool
	// ledgers is zero from ledgerCount on.
	ledgers     [MaxLedgerCount]ledgerEnd
	ledgerCount int
}

type ledgerEnd struct {
	LedgerResult
	// getNames returns the participants that have an account.
	getNames func() map[fingerprint]string
}

func (a *Auditor) describeEnd(nowMS int64, ledgers []LedgerResult) *historyEnd {
	end := &historyEnd{nowMS: nowMS, outages: newOutageSchedule(a.outages), deviations: a.deviations}
	end.sinceMS, end.ledgerCount = a.config.SinceMS, len(a.listLedgers())
	for _, result := range ledgers {
		getNames := sync.OnceValue(func() map[fingerprint]string { return indexNames(result.Names) })
		end.ledgers[result.Ledger-1] = ledgerEnd{LedgerResult: result, getNames: getNames}
	}
	return end
}

// Finish runs the checks that need the end of the history, as of nowMS on the
// clients' clock. Call it once, after every other call has returned. The parts
// of a divided audit call its three steps instead, and exchange their results.
func (a *Auditor) Finish(nowMS int64) *Report {
	ledgers := a.FinishLedgers(nowMS)
	return a.BuildReport(nowMS, ledgers, []PartResult{a.FinishCycles(nowMS, ledgers)})
}

// FinishLedgers ends the audit of this part's ledgers.
func (a *Auditor) FinishLedgers(nowMS int64) (results []LedgerResult) {
	end := a.describeEnd(nowMS, nil)
	a.findingsBeforeEnd = a.findings.FindingList
	for _, l := range a.listLedgers() {
		if a.config.Partition.HasLedger(l.ledger) {
			l.finishAudit(end)
			results = append(results, LedgerResult{
				Ledger: l.ledger, TimeMS: l.timeMS, IsComplete: l.complete, StatusCursor: l.statusCursor,
				Names: l.names, Counts: l.counts,
			})
		}
	}
	return results
}

// FinishCycles ends the audit of this part's submissions. It takes the ledgers
// of every part, and follows every message that those have forwarded.
func (a *Auditor) FinishCycles(nowMS int64, ledgers []LedgerResult) (result PartResult) {
	a.cycles.finishAudit(a.describeEnd(nowMS, ledgers), &result)
	result.Findings = a.findings.FindingList
	return result
}

// BuildReport combines the results of every part.
func (a *Auditor) BuildReport(nowMS int64, ledgers []LedgerResult, parts []PartResult) *Report {
	end, combined := a.describeEnd(nowMS, ledgers), &findings{}
	report := &Report{SinceMS: a.config.SinceMS, Outcomes: map[string]int64{}}
	for _, part := range parts {
		for status, count := range part.Outcomes {
			report.Outcomes[status] += count
		}
		report.InFlightCycleCount += part.InFlightCycleCount
		report.DeviationLosses = slices.Concat(report.DeviationLosses, part.DeviationLosses)
		combined.addList(&part.Findings)
	}
	for index, ledger := range end.ledgers[:end.ledgerCount] {
		if ledger.Ledger == 0 {
			combined.addFinding(checkStream, "no part has audited ledger=%d", index+1)
		}
		report.Counts.Add(ledger.Counts)
		if !ledger.IsComplete {
			report.UnreadLedgers = append(report.UnreadLedgers, uint32(index+1))
		}
	}
	combined.finishReport(end, report)
	return report
}
