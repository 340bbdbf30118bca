package verify

import (
	"slices"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// outageToleranceMS plus the stagger is the documented length of a whole-ledger outage up to which every bound
	// holds: 54 s by default.
	outageToleranceMS = 24_000
	// outageRecoveryMS is how long after an outage a late release or outcome is still attributed to it.
	outageRecoveryMS = 15_000
	// maxClockDifferenceMS covers the skew between the ledger that had the outage and the one that released.
	maxClockDifferenceMS = 10_000
	// minSilenceMS exceeds the interval between the heartbeats of a healthy stream.
	minSilenceMS = 2000
	// maxCommitIntervalMS exceeds the mean interval between the commits of an idle ledger.
	maxCommitIntervalMS = 1000
)

type interval struct{ startMS, endMS int64 }

// outageDetector finds the outages of one group as silences of its stream. It measures them on the client's clock,
// because a partitioned group keeps committing, and so leaves no gap in its own time.
type outageDetector struct {
	lastGroupMS, lastClientMS int64
	// Each outage is in both lists: on the group's clock, and on the client's.
	groupOutages, clientOutages []interval
}

// addMessage notes a message with the group's time groupMS that arrived at receipt.
func (d *outageDetector) addMessage(receipt time.Duration, groupMS, minOutageMS int64) {
	if silenceMS := receipt.Milliseconds() - d.lastClientMS; d.lastGroupMS != 0 && silenceMS >= minOutageMS {
		d.groupOutages = append(d.groupOutages, interval{d.lastGroupMS, d.lastGroupMS + silenceMS})
		d.clientOutages = append(d.clientOutages, interval{d.lastClientMS, receipt.Milliseconds()})
	}
	d.lastGroupMS, d.lastClientMS = max(d.lastGroupMS, groupMS), receipt.Milliseconds()
}

// isExplainedByOutage reports whether one outage began before deadlineMS and lasted until shortly before actualMS.
func isExplainedByOutage(outages []interval, deadlineMS, actualMS int64) bool {
	return slices.ContainsFunc(outages, func(outage interval) bool {
		return outage.startMS <= deadlineMS+maxClockDifferenceMS && actualMS <= outage.endMS+outageRecoveryMS
	})
}

// stopDetector finds the periods in which a ledger's time has advanced without the commits that advance its cursor.
type stopDetector struct {
	lastMS     int64
	lastCursor uint64
	periods    []interval
}

func (d *stopDetector) addBatch(batch *pb.LedgerEventBatch) {
	gapMS, commitCount := batch.TimeMs-d.lastMS, int64(batch.Cursor)-int64(d.lastCursor)
	if d.lastMS != 0 && gapMS >= minSilenceMS && gapMS > commitCount*maxCommitIntervalMS {
		d.periods = append(d.periods, interval{d.lastMS, batch.TimeMs})
	}
	d.lastMS, d.lastCursor = max(d.lastMS, batch.TimeMs), max(d.lastCursor, batch.Cursor)
}

func sumOverlapsMS(periods []interval, other interval) (totalMS int64) {
	for _, period := range periods {
		totalMS += max(min(period.endMS, other.endMS)-max(period.startMS, other.startMS), 0)
	}
	return totalMS
}

// listOwnOutages returns the outages of a ledger on its clock, without the gateway's: while every stream is silent, only
// a ledger that commits nothing counts as down.
func (v *verifier) listOwnOutages(number uint32) (outages []interval) {
	ledger := v.getLedger(number)
	for index, outage := range ledger.groupOutages {
		gatewayOutageMS := sumOverlapsMS(v.commonSilences.clientOutages, ledger.clientOutages[index]) -
			sumOverlapsMS(ledger.stops.periods, outage)
		if outage.endMS-outage.startMS-max(gatewayOutageMS, 0) >= v.network.MinStaggerMs+outageToleranceMS {
			outages = append(outages, outage)
		}
	}
	return outages
}
