package finder

import (
	"maps"
	"math"
	"slices"

	"github.com/cervane/cervane/internal/netting/graph"
	"github.com/cervane/cervane/internal/settlement/swap"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// An unresponsive participant is probed after minProbeDelayMS, and then at
	// doubling intervals for probePeriodMS. Later probes need a change of its
	// account, which a gateway makes when the participant connects.
	minProbeDelayMS = 2_000
	probePeriodMS   = 60_000
	// While no usable ledger has the participant as unresponsive, no gateway makes that change. Probes then
	// continue every unrecordedProbeDelayMS.
	unrecordedProbeDelayMS = 15_000
	neverMS                = math.MaxInt64

	maxListedBackOffCount = 1000
)

// backOff describes a participant that has missed a lock. It follows from the
// ledgers' lock records, so a standby and a restarted finder have it too.
type backOff struct {
	// misses is on the finder's clock. Its back-off leaves the participant out of every
	// ledger, with or without a mandate, whatever else it locks.
	misses swap.MissHistory
	// loadedMisses holds what each ledger had counted when the finder loaded it, and the later misses until all are.
	loadedMisses []swap.LedgerMisses
	// clearedAtMS is the time of the last known resumption by an operator.
	clearedAtMS int64
	// firstMissAtMS is the time of the earliest miss that a ledger has reported since then, or neverMS.
	firstMissAtMS int64
	// An unresponsive participant has not locked since its last miss. Where it
	// has no mandate, it takes part only in probes, one at a time, from probeAtMS on.
	isUnresponsive                 bool
	unresponsiveSinceMS, probeAtMS int64
	// missedAtMS is the time of the last report of a miss, and recordedLedgers have it as unresponsive.
	missedAtMS      int64
	recordedLedgers graph.LedgerSet
	// Each sign of the agent's presence also allows one probe of a debt without a missed probe, from otherProbeAtMS on.
	otherProbeAtMS int64
	// probeNumber is that of the probe in flight, if hasProbe.
	hasProbe    bool
	probeNumber uint64
}

// lockReport is the pb.LockRecord of an account that has changed or was loaded.
type lockReport struct {
	// source holds the ledger of the account, and is empty for what the finder has observed itself.
	source        graph.LedgerSet
	missCount     uint32
	earlierMisses swap.EarlierMisses
	// missAgeMS is the ledger time from the last counted miss to the report.
	missAgeMS                int64
	isUnresponsive, isLoaded bool
	// isCleared tells that an operator has just cleared the record.
	isCleared bool
	// hasClearTime tells that missAgeMS counts from such a clearing.
	hasClearTime bool
}

type participantReport struct {
	participant int32
	lockReport
}

type backOffTable struct {
	records map[int32]*backOff
	// reports wait for the next call of Plan, which supplies the time.
	reports []participantReport
	// nextChangeMS is at most the next end of a back-off or start of a probe.
	nextChangeMS int64
	retractions  retractionTable
	imported     checkpointImport
}

// getBackOffLedgers returns the ledgers on which participant is left out for missed locks.
func (f *Finder) getBackOffLedgers(participant int32) graph.LedgerSet {
	switch record := f.backOffs.records[participant]; {
	case record == nil:
	case record.misses.IsBackedOff(f.nowMS):
		return graph.AllLedgers
	case record.isUnresponsive && (record.hasProbe || f.nowMS < min(f.getProbeAtMS(record), record.otherProbeAtMS)):
		return f.participants.selfLocking[participant]
	}
	return 0
}

// getProbeAtMS returns the time from which any debt of an unresponsive participant may be probed.
func (f *Finder) getProbeAtMS(record *backOff) int64 {
	if record.probeAtMS == neverMS && record.recordedLedgers&f.usableLedgers == 0 {
		return record.missedAtMS + unrecordedProbeDelayMS
	}
	return record.probeAtMS
}

func (f *Finder) queueLockReport(participant int32, report lockReport) {
	f.backOffs.reports = append(f.backOffs.reports, participantReport{participant, report})
}

func (f *Finder) applyLockReport(report participantReport) {
	record := f.backOffs.records[report.participant]
	if record == nil {
		record = &backOff{otherProbeAtMS: neverMS, clearedAtMS: math.MinInt64, firstMissAtMS: neverMS}
		f.backOffs.records[report.participant] = record
		// From now on it sees only rounded funds, also with a mandate.
		f.participants.selfLocking[report.participant] |= 0
	}
	if report.hasClearTime {
		record.clearedAtMS = max(record.clearedAtMS, f.nowMS-report.missAgeMS)
	}
	if report.isCleared {
		record.misses, record.loadedMisses, record.firstMissAtMS = swap.MissHistory{}, nil, neverMS
		f.forgiveMissedDebts(report.participant)
	} else if report.missCount > 0 {
		f.countMisses(record, report.lockReport)
	}
	record.recordedLedgers &^= report.source
	if report.isUnresponsive {
		record.missedAtMS, record.recordedLedgers = f.nowMS, record.recordedLedgers|report.source
	} else if record.isUnresponsive && report.source != 0 && !report.isLoaded {
		record.otherProbeAtMS = min(record.otherProbeAtMS, f.nowMS+minProbeDelayMS)
	}
	if report.isUnresponsive && !record.isUnresponsive {
		record.isUnresponsive, record.unresponsiveSinceMS = true, f.nowMS
		f.resetLockWindow(report.participant)
		if report.isLoaded {
			record.unresponsiveSinceMS -= report.missAgeMS
		}
	}
	switch durationMS := f.nowMS - record.unresponsiveSinceMS; {
	case !report.isUnresponsive || report.isLoaded:
		// After a restart, the participant may have locked on another ledger since.
		record.probeAtMS = min(record.probeAtMS, f.nowMS+minProbeDelayMS)
	case durationMS < probePeriodMS:
		record.probeAtMS = f.nowMS + max(durationMS, minProbeDelayMS)
	default:
		record.probeAtMS = neverMS
	}
	f.refreshBackOff(report.participant, record)
}

// countMisses counts across ledgers, which denies the participant a fresh start on each.
func (f *Finder) countMisses(record *backOff, report lockReport) {
	reported := swap.MissHistory{Count: report.missCount, LastAtMS: f.nowMS - report.missAgeMS}
	record.firstMissAtMS = min(record.firstMissAtMS, reported.LastAtMS-int64(slices.Max(report.earlierMisses[:])))
	if report.isLoaded || report.missAgeMS == 0 && f.loadedLedgers.GetCount() < len(f.ledgers) {
		loaded := swap.LedgerMisses{MissHistory: reported, Earlier: report.earlierMisses}
		record.loadedMisses = append(record.loadedMisses, loaded)
	}
	if report.isLoaded {
		reported = swap.SumMisses(record.loadedMisses)
	} else if report.missAgeMS == 0 {
		record.misses = record.misses.AddMiss(f.nowMS)
	}
	record.misses = record.misses.MergeWith(reported)
}

func (f *Finder) refreshBackOff(participant int32, record *backOff) {
	if record.misses.IsBackedOff(f.nowMS) {
		f.backOffs.nextChangeMS = min(f.backOffs.nextChangeMS, record.misses.GetBackOffEndMS())
	}
	for _, probeAtMS := range [2]int64{f.getProbeAtMS(record), record.otherProbeAtMS} {
		if record.isUnresponsive && f.nowMS < probeAtMS {
			f.backOffs.nextChangeMS = min(f.backOffs.nextChangeMS, probeAtMS)
		}
	}
	f.rejections.markChanged(participant)
	f.updateBlocked(participant)
}

func (f *Finder) advanceBackOffs() {
	for _, report := range f.backOffs.reports {
		f.applyLockReport(report)
	}
	f.backOffs.reports = f.backOffs.reports[:0]
	f.continueImport()
	if f.nowMS >= f.backOffs.nextChangeMS {
		f.backOffs.nextChangeMS = neverMS
		for _, participant := range slices.Sorted(maps.Keys(f.backOffs.records)) {
			f.refreshBackOff(participant, f.backOffs.records[participant])
		}
	}
	f.updateWithheldDebts()
}

// findProbed returns the back-off of payer if a leg from that account can only be a probe.
func (f *Finder) findProbed(payer graph.Account) *backOff {
	record := f.backOffs.records[payer.Participant]
	if record == nil || !record.isUnresponsive ||
		!f.participants.selfLocking[payer.Participant].Contains(payer.Ledger) {
		return nil
	}
	return record
}

// observeLock ends the probing of a participant that has locked a leg itself.
func (f *Finder) observeLock(payer graph.Account) {
	if record := f.backOffs.records[payer.Participant]; record != nil {
		// The ledger clears its flag without a record of the account.
		record.recordedLedgers &^= payer.Ledger.AsSet()
	}
	if record := f.findProbed(payer); record != nil {
		record.isUnresponsive, record.hasProbe, record.otherProbeAtMS = false, false, neverMS
		f.refreshBackOff(payer.Participant, record)
	}
}

func (f *Finder) startProbe(paid debt, number uint64) {
	if record := f.findProbed(paid.getPayer()); record != nil {
		record.hasProbe, record.probeNumber = true, number
		if !f.rejections.isProbeMissed(paid) {
			record.otherProbeAtMS = neverMS
		}
		f.updateBlocked(paid.Debtor)
	}
}

func (f *Finder) finishProbe(participant int32, number uint64) {
	if record := f.backOffs.records[participant]; record != nil && record.hasProbe && record.probeNumber == number {
		record.hasProbe = false
		f.updateBlocked(participant)
	}
}

func (f *Finder) describeBackOffs(status *pb.FinderStatus) {
	var names []string
	for participant := range f.backOffs.records {
		if f.getBackOffLedgers(participant) != 0 || f.rejections.hasWithheldDebt(participant) {
			names = append(names, f.getName(participant))
		}
	}
	slices.Sort(names)
	status.BackedOffParticipantCount = uint64(len(names))
	status.BackedOffParticipants = names[:min(len(names), maxListedBackOffCount)]
}
