package core

import (
	"slices"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ClockReading is what a node outside the group has reported of its clocks. The readings of one slice refer to one instant.
type ClockReading struct {
	Host string
	// Group is the node's group if Steady is that running group's median. Otherwise it is empty.
	Group string
	// Wall is 0 if the node has not reported it.
	Steady, Wall time.Duration
}

// AddTime returns the reading for an instant that is later by elapsed.
func (r ClockReading) AddTime(elapsed time.Duration) ClockReading {
	if r.Steady += elapsed; r.Wall != 0 {
		r.Wall += elapsed
	}
	return r
}

// timeRange is a closed interval.
type timeRange struct{ earliest, latest time.Duration }

// findMajorityRange returns the range that contains the right time if only a minority of voterCount voters is wrong: a
// majority is not before its start, and a majority is not after its end. votes omits the silent voters.
func findMajorityRange(votes []timeRange, voterCount int) (agreed timeRange, isFound bool) {
	majority := voterCount/2 + 1
	if len(votes) < majority {
		return timeRange{}, false
	}
	var starts, ends []time.Duration
	for _, vote := range votes {
		starts, ends = append(starts, vote.earliest), append(ends, vote.latest)
	}
	slices.Sort(starts)
	slices.Sort(ends)
	return timeRange{earliest: starts[len(votes)-majority], latest: ends[majority-1]}, true
}

// collectVotes returns one vote for each result of getVoter, however many readings it has.
func collectVotes(readings []ClockReading, getVoter func(ClockReading) string) (votes []timeRange) {
	rangesByVoter := map[string][]timeRange{}
	for _, reading := range readings {
		voter := getVoter(reading)
		rangesByVoter[voter] = append(rangesByVoter[voter], timeRange{reading.Steady, reading.Steady})
	}
	for _, ranges := range rangesByVoter {
		vote, _ := findMajorityRange(ranges, len(ranges))
		votes = append(votes, vote)
	}
	return votes
}

func (r ClockReading) getHost() string  { return r.Host }
func (r ClockReading) getGroup() string { return r.Group }

// findRunningRange returns the range of the running groups' time. It needs two groups, and two of hostCount machines if
// the cluster has that many, because one of either may be wrong.
func findRunningRange(running []ClockReading, hostCount int) (agreed timeRange, isFound bool) {
	groupVotes, hostVotes := collectVotes(running, ClockReading.getGroup), collectVotes(running, ClockReading.getHost)
	byGroup, hasGroups := findMajorityRange(groupVotes, max(len(groupVotes), 2))
	byHost, hasHosts := findMajorityRange(hostVotes, max(len(hostVotes), min(hostCount, 2)))
	return timeRange{min(byGroup.earliest, byHost.earliest), max(byGroup.latest, byHost.latest)}, hasGroups && hasHosts
}

// SetWitnessedTime sets the clock fields of a merged report to the range of the running groups' time, or else to that of a
// majority of the cluster's hostCount machines. It sets no range if neither has answered. It also lists each running group's time.
func SetWitnessedTime(report *pb.WitnessReport, readings []ClockReading, hostCount int) {
	running := slices.DeleteFunc(slices.Clone(readings), func(reading ClockReading) bool { return reading.Group == "" })
	for _, vote := range collectVotes(running, ClockReading.getGroup) {
		report.GroupTimesNs = append(report.GroupTimesNs, int64(vote.earliest))
	}
	slices.Sort(report.GroupTimesNs)
	agreed, isFound := findRunningRange(running, hostCount)
	if report.IsGroupTime = isFound; !isFound {
		agreed, _ = findMajorityRange(collectVotes(readings, ClockReading.getHost), hostCount)
	}
	report.SteadyTimeNs, report.SteadyTimeSpanNs = int64(agreed.earliest), int64(agreed.latest-agreed.earliest)
}

// witnessedTime is the result of SetWitnessedTime.
type witnessedTime struct {
	// offsets is the range less the member's monotonic clock.
	offsets              timeRange
	isKnown, isGroupTime bool
	// groupOffsets has the running groups' times less that clock, in ascending order.
	groupOffsets []time.Duration
}

func newWitnessedTime(report *pb.WitnessReport, now Instant) witnessedTime {
	offset := time.Duration(report.GetSteadyTimeNs()) - now.Monotonic
	witnessed := witnessedTime{
		offsets: timeRange{offset, offset + time.Duration(report.GetSteadyTimeSpanNs())},
		isKnown: report.GetSteadyTimeNs() != 0, isGroupTime: report.GetIsGroupTime(),
	}
	for _, timeNS := range report.GetGroupTimesNs() {
		witnessed.groupOffsets = append(witnessed.groupOffsets, time.Duration(timeNS)-now.Monotonic)
	}
	return witnessed
}

// clampTime returns the time within the range that is nearest to wallTime.
func (w witnessedTime) clampTime(wallTime time.Duration, now Instant) time.Duration {
	return min(max(wallTime, now.Monotonic+w.offsets.earliest), now.Monotonic+w.offsets.latest)
}

// measureTrailingDistance returns the greatest distance by which a running group of memberCount replicas trails a clock at
// own that slews towards wall. A group counts only if most of its wall clocks lie beyond own too, so that it will reach own.
func measureTrailingDistance(readings []ClockReading, memberCount int, own, wall time.Duration) (distance time.Duration) {
	direction := time.Duration(1)
	if wall < own {
		direction = -1
	}
	distancesByGroup := map[string][]time.Duration{}
	for _, reading := range readings {
		if reading.Group != "" && reading.Wall != 0 && direction*(reading.Wall-own) > 0 {
			distancesByGroup[reading.Group] = append(distancesByGroup[reading.Group], direction*(own-reading.Steady))
		}
	}
	for _, distances := range distancesByGroup {
		if 2*len(distances) > memberCount {
			distance = max(distance, slices.Min(distances))
		}
	}
	return distance
}
