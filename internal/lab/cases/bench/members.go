package bench

import (
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	"github.com/cervane/cervane/internal/lab/memberload"
	"github.com/cervane/cervane/internal/lab/replay"
	"github.com/cervane/cervane/internal/lab/workload"
	"github.com/cervane/cervane/internal/operator/cluster"
	"github.com/cervane/cervane/internal/operator/dayfile"
	"github.com/cervane/cervane/internal/server/config"
)

const (
	// gatewayCoreCount, or a quarter of a smaller machine, is divided among the gateways.
	gatewayCoreCount = 8
	// The traffic has periods of equal duration, each of which has phasesPerPeriod phases.
	phasesPerPeriod = 2
	// A gateway is killed at the start of failoverPeriod. overloadPeriod has overloadFactor times the rate.
	steadyPeriod, overloadPeriod, recoveryPeriod, failoverPeriod = "steady", "overload", "recovery", "failover"
	// maxIdleDuration covers several reports of progress to each member.
	maxIdleDuration = 20 * time.Second
)

func listMemberCases(peak Load) []Benchmark {
	const resumptionTarget = "every stream resumed in 15 s, and no event lost or repeated"
	// A chain and its share of the unmatched debts are 4.2 posts.
	peak.Rate, peak.Duration, peak.ChangesPerSecond, peak.DeferAudit = 4750, 2*time.Minute, 0, true
	newCase := func(name, summary, target string, periods ...string) Benchmark {
		return Benchmark{
			Name: name, Summary: summary, Target: target, Load: peak, NeedsOwnClusters: true,
			// Three gateways hold all connections under a limit of 16,384 open files.
			Overrides: []string{"gateway_count=4"},
			execute:   func(ctx context.Context, s *session) error { return executeMembers(ctx, s, periods) },
		}
	}
	return []Benchmark{
		newCase("members", "40,000 connected members: idle, at 20,000 single posts/s, at three times that, and with a gateway killed",
			"idle on 3 GiB and 0.5 cores of gateways; p99 <= 1 s to the event on 8; no collapse; "+resumptionTarget,
			steadyPeriod, overloadPeriod, recoveryPeriod, failoverPeriod),
		newCase("members-failover", "A gateway killed while 40,000 connected members send 20,000 single posts/s",
			resumptionTarget, steadyPeriod, failoverPeriod),
	}
}

// membersRun is the state of one execution of the members case.
type membersRun struct {
	*session
	day            workload.Parameters
	names, periods []string
	phaseDuration  time.Duration
	gateways       []config.NodeID
	local          *cluster.Local
	pool           *memberload.Pool
}

func executeMembers(ctx context.Context, s *session, periods []string) error {
	phaseCount := phasesPerPeriod * len(periods)
	r := &membersRun{session: s, day: s.load.Parameters, periods: periods, phaseDuration: s.load.Duration / time.Duration(phaseCount)}
	if r.phaseDuration < time.Second {
		return fmt.Errorf("duration=%s, expected at least %d s", s.load.Duration, phaseCount)
	}
	r.day.LedgerCount = s.Settings.LedgerCount
	if index := slices.Index(periods, overloadPeriod); index >= 0 {
		start, end := r.getPeriodStart(index), r.getPeriodStart(index+1)
		r.day.Variations = append(slices.Clone(r.day.Variations), workload.Variation{Name: "rate", Points: []workload.Point{
			{Factor: 1}, {Offset: start, Factor: 1}, {Offset: start, Factor: overloadFactor},
			{Offset: end, Factor: overloadFactor}, {Offset: end, Factor: 1}, {Offset: r.day.Duration, Factor: 1},
		}})
	}
	generator, err := workload.New(r.day)
	if err != nil {
		return err
	}
	r.names = generator.GetNames()
	r.gateways = slices.DeleteFunc(s.Settings.ListNodeIDs(), func(id config.NodeID) bool { return id.Role != config.RoleGateway })
	// The replay funds the accounts and audits the result, and the members post the debts.
	day := replay.NewGeneratedDay(generator)
	day.Events, day.DeferAudit, day.HasAuditWindows = slices.Values([]dayfile.Event{}), s.load.DeferAudit, true
	defer func() {
		if r.pool != nil {
			r.pool.Close()
		}
	}()
	_, err = s.Replay(ctx, s.name, day, replay.Options{Before: r.measureIdleMembers, During: r.measureTraffic})
	return err
}

func (r *membersRun) getPeriodStart(index int) time.Duration {
	return time.Duration(phasesPerPeriod*index) * r.phaseDuration
}

// limitGatewayCores restarts each gateway with its share of gatewayCoreCount.
func (r *membersRun) limitGatewayCores(ctx context.Context) error {
	for _, id := range r.gateways {
		path := r.local.GetNodeFilePath(id)
		file, err := config.LoadNodeFile(path)
		if err != nil {
			return err
		}
		file.MaxProcs = max(min(gatewayCoreCount, runtime.NumCPU()/4)/len(r.gateways), 1)
		if err := file.Save(path); err != nil {
			return err
		}
		r.local.StopProcess(id, true)()
	}
	return r.local.WaitUntilReady(ctx)
}

func (r *membersRun) measureIdleMembers(ctx context.Context, local *cluster.Local) (err error) {
	r.local = local
	if err := r.limitGatewayCores(ctx); err != nil {
		return err
	}
	if r.pool, err = memberload.StartPool(ctx, local.Access, r.day, r.names); err != nil {
		return err
	}
	startTime := time.Now()
	result, err := r.pool.ConnectMembers()
	if err != nil {
		return err
	}
	if result.LateMemberCount > 0 {
		return fmt.Errorf("%d of %d members have no stream; each takes one of a gateway's open files; errors: %v",
			result.LateMemberCount, len(r.names), result.StreamErrors)
	}
	r.AddFigure("all members connected after", time.Since(startTime).Seconds(), "s")
	idleDuration := min(2*r.phaseDuration, maxIdleDuration)
	if err := wait.SleepFor(ctx, idleDuration/2); err != nil {
		return err
	}
	return r.measureGateways(ctx, "idle", time.Now().Add(idleDuration))
}

// measureGateways reports the CPU time of the gateways from now until endTime, and their memory then.
func (r *membersRun) measureGateways(ctx context.Context, period string, endTime time.Time) error {
	startCPUSeconds, _ := r.readGatewayUsage(ctx)
	startTime := time.Now()
	if err := wait.SleepFor(ctx, time.Until(endTime)); err != nil {
		return err
	}
	cpuSeconds, residentBytes := r.readGatewayUsage(ctx)
	r.AddFigure(period+": CPU of the gateways", 100*(cpuSeconds-startCPUSeconds)/time.Since(startTime).Seconds(), "% of a core")
	r.AddFigure(period+": memory of the gateways", residentBytes/(1<<20), "MiB")
	return ctx.Err()
}

// readGatewayUsage asks until every gateway has answered, which an overloaded one may not do in time.
func (r *membersRun) readGatewayUsage(ctx context.Context) (cpuSeconds, residentBytes float64) {
	statuses := r.local.GetNodeStatuses(ctx, r.gateways)
	for len(statuses) < len(r.gateways) && wait.SleepUnlessDone(ctx, 100*time.Millisecond) {
		maps.Copy(statuses, r.local.GetNodeStatuses(ctx, r.gateways))
	}
	for _, status := range statuses {
		cpuSeconds, residentBytes = cpuSeconds+status.CpuSeconds, residentBytes+float64(status.ResidentBytes)
	}
	return cpuSeconds, residentBytes
}

func (r *membersRun) measureTraffic(ctx context.Context, traffic replay.Traffic) error {
	if err := r.pool.StartPosts(traffic.StartTime, r.phaseDuration); err != nil {
		return err
	}
	for index, period := range r.periods {
		if period == failoverPeriod && len(r.gateways) > 1 {
			// The gateway stays down until the members have been verified.
			defer r.local.StopProcess(r.gateways[len(r.gateways)-1], false)()
			if err := r.measureResumption(ctx, traffic); err != nil {
				return err
			}
		} else if err := r.measureGateways(ctx, period, traffic.StartTime.Add(r.getPeriodStart(index+1))); err != nil {
			return err
		}
	}
	result, err := r.pool.VerifyEvents()
	if err != nil {
		return err
	}
	phases := append(result.Phases, make([]memberload.Phase, phasesPerPeriod*len(r.periods))...)
	for index, period := range r.periods {
		r.addPostFigures(period, phases[phasesPerPeriod*index:][:phasesPerPeriod])
	}
	r.AddFigure("events delivered and verified", float64(result.EventCount), "events")
	r.AddCheck(result.EventCount > 0 && result.WrongStreamCount == 0 && result.MissingPostCount == 0,
		"every member gets each of its events once and in order", "%d streams differ from their ledger's; %d posts have no event",
		result.WrongStreamCount, result.MissingPostCount)
	r.AddCheck(result.LateMemberCount == 0 && len(result.StreamErrors) == 0, "every stream lasts until the end",
		"%d members are behind; errors: %v", result.LateMemberCount, result.StreamErrors)
	return nil
}

// measureResumption waits until every member has a cursor that the killed gateway cannot have sent. Members of the other
// gateways need their next report of progress for that, so the figure is rarely below 5 s.
func (r *membersRun) measureResumption(ctx context.Context, traffic replay.Traffic) error {
	killTime := time.Now()
	cursors, err := memberload.ReadEventCursors(ctx, traffic.Client)
	if err != nil {
		return err
	}
	for index := range cursors {
		cursors[index]++
	}
	result, err := r.pool.WaitForCursors(cursors)
	r.AddFigure("failover: every stream has caught up after", time.Since(killTime).Seconds(), "s")
	r.AddCheck(result.LateMemberCount == 0, "every stream resumes", "%d members have none", result.LateMemberCount)
	return err
}

func (r *membersRun) addPostFigures(period string, phases []memberload.Phase) {
	sum, seconds := memberload.MergePhases(phases...), float64(len(phases))*r.phaseDuration.Seconds()
	r.AddFigure(period+": offered", float64(sum.OfferedCount)/seconds, "posts/s")
	r.AddFigure(period+": acknowledged", float64(sum.AnsweredCount)/seconds, "posts/s")
	r.AddFigure(period+": given up", float64(sum.OfferedCount-sum.AcceptedCount)/seconds, "posts/s")
	r.AddFigure(period+": events for each acknowledged post", float64(sum.EventCount)/float64(max(sum.AnsweredCount, 1)), "events")
	r.AddFigure(period+": p50 to the creditor's event", float64(sum.GetLatencyMS(0.5)), "ms")
	r.AddFigure(period+": p99 to the creditor's event", float64(sum.GetLatencyMS(0.99)), "ms")
	r.AddFigure(period+": p99 in its second half", float64(phases[len(phases)-1].GetLatencyMS(0.99)), "ms")
}
