package core

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/knownissue"
)

const (
	modelStep = 100 * time.Millisecond
	// modelTolerance covers an own clock that a start keeps, and the slew during a start.
	modelTolerance = maxEstimateError + time.Second
)

// clockModel runs groups of real replicas on machines with wall clocks. Each machine also has a gateway.
type clockModel struct {
	t      *testing.T
	random *rand.Rand
	groups []*testGroup
	// hostIndexes is indexed by group, then by member.
	hostIndexes [][]int
	wallErrors  []time.Duration
	// gatewayClocks has nil for a gateway that is down.
	gatewayClocks []*SteadyClock
	// delaysReports lets the members of a group end their surveys in any order.
	delaysReports bool
}

func newClockModel(t *testing.T, seed uint64, memberCount int) *clockModel {
	m := &clockModel{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	hostCount := max(3+m.random.IntN(5), memberCount)
	m.wallErrors, m.gatewayClocks = make([]time.Duration, hostCount), make([]*SteadyClock, hostCount)
	for index := range 3 + m.random.IntN(2) {
		g := startGroup(t, Config{MemberCount: memberCount, MaxVersion: machine.VersionTermIDs})
		g.config.HasWitnesses = true
		m.groups, m.hostIndexes = append(m.groups, g), append(m.hostIndexes, m.random.Perm(hostCount)[:memberCount])
		if memberCount == 1 {
			// The running groups are a majority only on two machines.
			m.hostIndexes[index][0] = index % hostCount
		}
	}
	for host := range hostCount {
		m.startGateway(host)
	}
	return m
}

func (m *clockModel) readClocks(host int) Instant {
	now := m.groups[0].getInstant()
	now.Wall += m.wallErrors[host]
	return now
}

func (m *clockModel) setWallError(host int, wallError time.Duration) {
	m.wallErrors[host] = wallError
	for index, g := range m.groups {
		var wallErrors [5]time.Duration
		for member, memberHost := range m.hostIndexes[index] {
			wallErrors[member] = m.wallErrors[memberHost]
		}
		g.wallErrors, g.extraWallErrors = [3]time.Duration(wallErrors[:3]), [2]time.Duration(wallErrors[3:])
	}
}

func (m *clockModel) stepEveryClock(step time.Duration) {
	for host, wallError := range m.wallErrors {
		m.setWallError(host, wallError+step)
	}
}

// isMinority reports whether selectedHosts are a minority of the cluster and of each group.
func (m *clockModel) isMinority(selectedHosts []int) bool {
	return 2*len(selectedHosts) < len(m.wallErrors) && !slices.ContainsFunc(m.hostIndexes, func(hosts []int) bool {
		others := slices.DeleteFunc(slices.Clone(hosts), func(host int) bool { return slices.Contains(selectedHosts, host) })
		return 2*len(others) < len(hosts)
	})
}

// drawMinority returns machines to which isMinority allows no addition.
func (m *clockModel) drawMinority() (hosts []int) {
	for _, host := range m.random.Perm(len(m.wallErrors)) {
		if extended := append(slices.Clone(hosts), host); m.isMinority(extended) {
			hosts = extended
		}
	}
	return hosts
}

// breakMinority adds errors of up to limit to clocks that are a minority of the cluster and of each group.
func (m *clockModel) breakMinority(limit time.Duration) {
	for _, host := range m.drawMinority() {
		m.setWallError(host, m.wallErrors[host]+time.Duration(m.random.Int64N(int64(2*limit)))-limit)
	}
}

func (m *clockModel) startGateway(host int) {
	m.gatewayClocks[host] = new(NewSteadyClock(m.readClocks(host)))
}

// startReplica sets the new process's steady clock from its own machine's wall clock, unless it has a voting record.
func (m *clockModel) startReplica(index, member int, isRebooted bool) {
	g := m.groups[index]
	if isRebooted {
		g.members[member].record = VotingRecord{}
	}
	g.restartMembers(uint64(member + 1))
	if started := g.members[member].core; started.config.SteadyTime == 0 {
		started.clock = NewSteadyClock(m.readClocks(m.hostIndexes[index][member]))
	}
}

// listReadings returns the answers of the running nodes outside the group own. Each is lost with lossProbability.
func (m *clockModel) listReadings(own int, lossProbability float64) (readings []ClockReading) {
	for host, clock := range m.gatewayClocks {
		if now := m.readClocks(host); clock != nil {
			readings = append(readings, ClockReading{Host: fmt.Sprint(host), Steady: clock.Update(now), Wall: now.Wall})
		}
	}
	for index, g := range m.groups {
		for member, host := range m.hostIndexes[index] {
			if index == own || g.members[member].isPaused {
				continue
			}
			now := m.readClocks(host)
			reading := ClockReading{Host: fmt.Sprint(host), Steady: now.Wall, Wall: now.Wall}
			if median := g.members[member].core.GetMedianTime(now); median != 0 {
				reading.Group, reading.Steady = fmt.Sprint(index), median
			}
			readings = append(readings, reading)
		}
	}
	return slices.DeleteFunc(readings, func(ClockReading) bool { return m.random.Float64() < lossProbability })
}

// runFor answers the requests for witness reports, and compares the clocks as the driver does.
func (m *clockModel) runFor(duration time.Duration, lossProbability float64) {
	for range duration / modelStep {
		for _, g := range m.groups {
			g.runFor(modelStep)
		}
		for index, g := range m.groups {
			for member, host := range m.hostIndexes[index] {
				replica, now := g.members[member], m.readClocks(host)
				if replica.isPaused {
					continue
				}
				if replica.core.loss.isWitnessReportPending && (!m.delaysReports || m.random.IntN(3) == 0) {
					report := &pb.WitnessReport{}
					SetWitnessedTime(report, m.listReadings(index, lossProbability), len(m.wallErrors))
					replica.core.ReceiveWitnessReport(now, report)
				}
				phase := time.Duration(3*index+member) * 7 * modelStep
				if (g.now+phase)%ClockComparisonInterval == 0 && replica.core.IsClockSlewing(now) {
					replica.core.CompareGroupClocks(now, m.listReadings(index, 0))
				}
			}
		}
	}
}

func (m *clockModel) skipTime(duration time.Duration) {
	for _, g := range m.groups {
		g.now += duration
	}
}

func (m *clockModel) restartEveryProcess(outage time.Duration, isRebooted bool) {
	m.restartGroups(len(m.groups), outage, 0.6, func(int) bool { return isRebooted })
}

// restartGroups starts the gateways and the first groupCount groups in a random order after outage. It loses up to
// maxLossProbability of the witnesses' answers. isRebooted gets the index of a machine.
func (m *clockModel) restartGroups(groupCount int, outage time.Duration, maxLossProbability float64, isRebooted func(int) bool) {
	var starts []func()
	for host := range m.gatewayClocks {
		m.gatewayClocks[host] = nil
		starts = append(starts, func() { m.startGateway(host) })
	}
	m.skipTime(outage)
	for index, g := range m.groups[:groupCount] {
		for member, replica := range g.members {
			replica.isPaused = true
			starts = append(starts, func() { m.startReplica(index, member, isRebooted(m.hostIndexes[index][member])) })
		}
	}
	lossProbability := m.random.Float64() * maxLossProbability
	for _, index := range m.random.Perm(len(starts)) {
		starts[index]()
		m.runFor(time.Duration(m.random.IntN(4))*modelStep, lossProbability)
	}
	m.runFor(3*time.Second, lossProbability)
}

// rebootGroup leaves the other groups running.
func (m *clockModel) rebootGroup(index int) {
	for member := range m.hostIndexes[index] {
		m.startReplica(index, member, true)
	}
	m.runFor(3*time.Second, 0)
}

// listErrors returns each group's clock less the time of a machine without a wall error.
func (m *clockModel) listErrors() (clockErrors []time.Duration) {
	for index, g := range m.groups {
		leader, _ := g.getRoles()
		clockErrors = append(clockErrors, leader.core.GetMedianTime(m.readClocks(m.hostIndexes[index][leader.getID()-1]))-g.getInstant().Wall)
	}
	return clockErrors
}

// expectErrors requires groups that agree, with errors between the two bounds, in either order.
func (m *clockModel) expectErrors(first, second time.Duration) {
	m.t.Helper()
	actual := m.listErrors()
	lowest, highest := slices.Min(actual), slices.Max(actual)
	if lowest < min(first, second)-modelTolerance || highest > max(first, second)+modelTolerance || highest-lowest > modelTolerance {
		m.t.Fatalf("clock_errors=%v, expected one value between %s and %s; wall_errors=%v host_indexes=%v",
			actual, first, second, m.wallErrors, m.hostIndexes)
	}
}

func (m *clockModel) drawDuration(durations ...time.Duration) time.Duration {
	return durations[m.random.IntN(len(durations))]
}

// expectSlewSince requires groups that agree, and have followed step by no more than the slew since steppedAt.
func (m *clockModel) expectSlewSince(steppedAt, step time.Duration) {
	m.t.Helper()
	slewLimit := (m.groups[0].now - steppedAt) / clockSlewDivisor
	m.expectErrors(0, min(max(step, -slewLimit), slewLimit))
}

// seedCounts has the number of seeds for each number of replicas in a group.
type seedCounts map[int]uint64

func runClockModel(t *testing.T, counts seedCounts, check func(*clockModel)) {
	t.Parallel()
	for memberCount, seedCount := range counts {
		for seed := range seedCount {
			t.Run(fmt.Sprint("member_count=", memberCount, "/seed=", seed), func(t *testing.T) { check(newClockModel(t, seed, memberCount)) })
		}
	}
}

func TestMinorityOfWrongClocksSetsNoTimeInAnyStartOrder(t *testing.T) {
	runClockModel(t, seedCounts{1: 20, 3: 40, 5: 8}, func(m *clockModel) {
		m.breakMinority(m.drawDuration(20*time.Second, time.Minute, 30*time.Minute, wrongClockError))
		// A wrong machine's steady clocks follow its wall clock meanwhile.
		m.skipTime(m.drawDuration(0, 10*time.Minute))
		m.runFor(2*time.Second, 0)
		m.restartEveryProcess(m.drawDuration(0, 50*time.Minute), m.random.IntN(2) == 0)
		m.expectErrors(0, 0)
	})
}

// The third replica starts last, so the other two have no majority of right clocks.
func TestRestartAfterALastingErrorOfOneClockKeepsTheTime(t *testing.T) {
	g := startRecordingGroup(t)
	g.wallErrors[0] = -25 * time.Second
	g.now += 10 * time.Minute
	g.runFor(3 * time.Second)
	g.crashMember(g.members[2])
	g.restartMembers(1, 2)
	g.runFor(5 * time.Second)
	g.expectTimeError(time.Second)
}

// The outage is longer than the step, so the log does not refute the rebooted member's wall clock.
func TestRecordBreaksATieWithARebootedMember(t *testing.T) {
	const step = -20 * time.Second
	g := startGroup(t, Config{MemberCount: 5, MaxVersion: machine.VersionTermIDs})
	g.crashMember(g.members[4])
	g.runFor(3 * time.Second)
	g.wallErrors, g.extraWallErrors = [3]time.Duration{step, step, step}, [2]time.Duration{step, step}
	g.now += time.Minute
	g.rebootMembers(1, 2)
	g.restartMembers(3, 4)
	g.runFor(10 * time.Second)
	g.expectTimeError(modelTolerance)
}

func TestStartDuringACorrectionKeepsTheTimeOfTheCluster(t *testing.T) {
	runClockModel(t, seedCounts{1: 20, 3: 30, 5: 8}, func(m *clockModel) {
		step, startedAt := m.drawDuration(-10*time.Minute, -55*time.Second, 55*time.Second, 8*time.Hour), m.groups[0].now
		m.stepEveryClock(step)
		m.breakMinority(30 * time.Minute)
		m.runFor(time.Second, 0)
		if m.random.IntN(2) == 0 {
			m.restartEveryProcess(0, false)
		}
		m.rebootGroup(m.random.IntN(len(m.groups)))
		m.expectSlewSince(startedAt, step)
	})
}

func TestRebootOfAMinorityDuringACorrectionKeepsTheRecordedTime(t *testing.T) {
	runClockModel(t, seedCounts{3: 30, 5: 10}, func(m *clockModel) {
		step, steppedAt := m.drawDuration(-200*time.Second, -45*time.Second, -20*time.Second, 20*time.Second, time.Hour), m.groups[0].now
		m.stepEveryClock(step)
		m.runFor(time.Second, 0)
		m.delaysReports = true
		rebootedHosts, outage := m.drawMinority(), m.drawDuration(0, 150*time.Second)
		m.restartGroups(len(m.groups), outage, 0.6, func(host int) bool { return slices.Contains(rebootedHosts, host) })
		// A recorded clock does not slew during the outage.
		m.expectSlewSince(steppedAt+outage, step)
	})
}

func TestRebootDuringABackwardCorrectionTakesTheTimeOfOneRunningGroup(t *testing.T) {
	runClockModel(t, seedCounts{1: 20, 3: 8, 5: 4}, func(m *clockModel) {
		step, steppedAt := m.drawDuration(-10*time.Minute, -45*time.Second), m.groups[0].now
		m.stepEveryClock(step)
		m.runFor(time.Second, 0)
		m.restartGroups(len(m.groups)-1, 0, 0, func(int) bool { return true })
		m.expectSlewSince(steppedAt, step)
	})
}

// Some groups' machines get the correction a minute before the others'.
func TestGroupsConvergeBeforeACorrectionEnds(t *testing.T) {
	runClockModel(t, seedCounts{3: 4}, func(m *clockModel) {
		const delay = time.Minute
		step := m.drawDuration(-time.Hour, time.Hour)
		for _, g := range m.groups[:1+m.random.IntN(len(m.groups)-1)] {
			g.wallErrors = [3]time.Duration{step, step, step}
		}
		m.skipTime(delay)
		m.runFor(modelStep, 0)
		m.stepEveryClock(step)
		m.runFor(delay+ClockComparisonInterval, 0)
		slewed := step / step.Abs() * (delay + ClockComparisonInterval) / clockSlewDivisor
		m.expectErrors(slewed, slewed)
	})
}

func TestGroupWithUncorrectedClocksSuspendsNoSlew(t *testing.T) {
	const own = testEpoch
	for _, direction := range []time.Duration{-1, 1} {
		wall, trailing := own+direction*time.Hour, own-direction*time.Minute
		for correctedCount, expected := range []time.Duration{0, 0, time.Minute, time.Minute} {
			readings := slices.Repeat([]ClockReading{{Group: "ledger-2", Steady: trailing, Wall: trailing}}, 3)
			for index := range correctedCount {
				readings[index].Wall = wall
			}
			if actual := measureTrailingDistance(readings, 3, own, wall); actual != expected {
				t.Errorf("direction=%d corrected_count=%d: distance=%s, expected %s", direction, correctedCount, actual, expected)
			}
		}
	}
}

// checkLeadOfOneRunningGroup fails if a start with wall clocks 10 s behind the log takes the time of a group with lead.
func checkLeadOfOneRunningGroup(t *testing.T, lead time.Duration) error {
	leader, _ := startGroup(t, Config{MemberCount: 3, MaxVersion: machine.VersionTermIDs}).getRoles()
	c := leader.core
	loggedTime := time.Duration(c.getLoggedTimeMS()) * time.Millisecond
	c.loss.witnessedTime.groupOffsets = []time.Duration{loggedTime + lead - c.now.Monotonic}
	if jump := c.continueLog(loggedTime-10*time.Second) - loggedTime; jump > 0 {
		return fmt.Errorf("the group's time jumps by %s", jump)
	}
	return nil
}

func TestOneRunningGroupSetsNoTimeBeyondAGap(t *testing.T) {
	if err := checkLeadOfOneRunningGroup(t, time.Hour); err != nil {
		t.Error(err)
	}
}

func TestKnownIssueOneRunningGroupPassesOnNoLead(t *testing.T) {
	knownissue.ExpectFailure(t, "jumps by 30m", checkLeadOfOneRunningGroup(t, 30*time.Minute))
}
