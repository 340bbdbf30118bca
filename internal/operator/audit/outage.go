package audit

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

// OutageKind says what an injected fault made unavailable.
type OutageKind uint8

const (
	// OutageLedger is the loss of a ledger's quorum, or its partition from the
	// other ledgers. The loss of one replica is no outage and explains nothing.
	OutageLedger OutageKind = iota
	// OutageLag delays what a ledger hears from the others by LagMS: watcher
	// lag, or the magnitude of an injected clock skew.
	OutageLag
	// OutageGateway keeps outcomes from clients. It never explains an escrow.
	OutageGateway
)

// Outage is an injected fault, on the clients' clock.
type Outage struct {
	Kind OutageKind
	// Ledger is the affected ledger, or 0 for all.
	Ledger  uint32
	StartMS int64
	// EndMS is 0 if the fault never ends.
	EndMS int64
	LagMS int64
	// Description appears in the report, for example "kill ledger/3".
	Description string
}

// recoveryMS is the time that the system may take after an outage to restart,
// elect leaders, catch up and relay. It includes the ledgers' clock skew.
const recoveryMS = 30_000

// outageSchedule holds outages in order of their start, each with an EndMS.
type outageSchedule []Outage

const endlessMS = math.MaxInt64 / 2

func newOutageSchedule(outages []Outage) outageSchedule {
	schedule := slices.Clone(outages)
	for index := range schedule {
		schedule[index].EndMS = cmp.Or(schedule[index].EndMS, endlessMS)
		schedule[index].Description = cmp.Or(schedule[index].Description, "injected outage")
	}
	slices.SortStableFunc(schedule, func(a, b Outage) int { return cmp.Compare(a.StartMS, b.StartMS) })
	return schedule
}

func (o Outage) affectsAny(ledgers []uint32) bool {
	return o.Ledger == 0 || slices.Contains(ledgers, o.Ledger)
}

// explainDelay returns the outages that account for all of a missed bound, or "".
//
// A cycle can end once its ledgers have heard each other pass the first timeout.
// Each outage that starts before the system has recovered from the previous one
// postpones that moment to its own end, and lag adds to every recovery.
func (s outageSchedule) explainDelay(missed MissedBound, includeGateway bool) string {
	var causes []string
	allowanceMS := int64(recoveryMS)
	for _, outage := range s {
		if outage.Kind == OutageLag && outage.affectsAny(missed.CycleLedgers) &&
			outage.StartMS <= missed.ObservedAtMS && outage.EndMS > missed.FirstTimeoutMS {
			allowanceMS += min(outage.LagMS, outage.EndMS-missed.FirstTimeoutMS)
			causes = append(causes, outage.Description)
		}
	}
	reachableAtMS := missed.FirstTimeoutMS
	for _, outage := range s {
		relevant := outage.Kind == OutageLedger && outage.affectsAny(missed.CycleLedgers) ||
			outage.Kind == OutageGateway && includeGateway
		if relevant && outage.EndMS > reachableAtMS &&
			outage.StartMS <= max(reachableAtMS+allowanceMS, missed.BoundMS) {
			reachableAtMS = outage.EndMS
			causes = append(causes, outage.Description)
		}
	}
	if missed.ObservedAtMS > reachableAtMS+allowanceMS {
		return ""
	}
	slices.Sort(causes)
	return strings.Join(slices.Compact(causes), ", ")
}

// isUnreadable reports whether an outage keeps clients from ledger at nowMS.
func (s outageSchedule) isUnreadable(ledger uint32, nowMS int64) bool {
	return slices.ContainsFunc(s, func(outage Outage) bool {
		return outage.Kind == OutageLedger && outage.affectsAny([]uint32{ledger}) && outage.EndMS > nowMS
	})
}
