package sim

import (
	"testing"
	"time"

	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// StepMS is the interval of the instants at which a Cluster delivers requests.
	StepMS = 10
	// idleInterval is the longest interval between a group's entries.
	idleInterval = 200 * time.Millisecond
	// warmUp lets the shard log its policy and measure the ledgers.
	warmUp = 3 * time.Second
	// maxClockStep is the largest change of SkewMS that moves the time of a running member at once.
	maxClockStep = 30 * time.Second
	// admissionOutcomeTimeout bounds the time from a refusal at admission to its logged outcome. The shard
	// takes 2 s to find a ledger unavailable.
	admissionOutcomeTimeout = 5 * time.Second
)

// Cluster is a simulation that a test drives in place of random faults, for cases that need exact
// timing. It has one shard, one member in each group, and no latency but the commit delay. A test
// can delay, hold or lose any request. It is not safe for concurrent use.
type Cluster struct {
	Settings config.Settings
	Shard    *Shard
	Auditor  *audit.Auditor
	// Intercept, if set, may change the delivery of each request that the
	// driver or a watcher sends.
	Intercept func(message *Message)
	// DropNotices loses every notice on its way to the driver.
	DropNotices bool

	t       testing.TB
	world   *world
	ledgers []*Ledger
	// requestCount makes request IDs unique.
	requestCount uint64
	// admissionReasons has, by submission ID, each reason that Submit has returned before the shard's outcome.
	admissionReasons map[string]pb.RefusalReason
	// unloggedRefusalIDs has the keys of admissionReasons whose outcome the shard has yet to log.
	unloggedRefusalIDs map[string]bool
}

// NewCluster starts four ledgers and a shard with the standard settings, changed by overrides.
func NewCluster(t testing.TB, overrides ...string) *Cluster {
	t.Helper()
	return NewClusterInVersion(t, machine.NewestVersion, overrides...)
}

// NewClusterInVersion is NewCluster for groups that log entries of version, as before the end of an upgrade.
func NewClusterInVersion(t testing.TB, version uint8, overrides ...string) *Cluster {
	t.Helper()
	w := newWorld(0)
	w.maxVersion = version
	w.isTestDriven, w.onViolation = true, func(violation *Violation) { t.Fatal(violation) }
	w.applySettings(append([]string{"ledger_count=4", "replica_count=1"}, overrides...)...)
	w.snapshotBytes, w.memtableBytes, w.maxWakeLatency = 32<<20, 1<<20, 0
	w.addGroups()
	c := &Cluster{Settings: w.settings, Auditor: w.auditor, t: t, world: w}
	for id := range uint32(w.settings.LedgerCount) {
		c.ledgers = append(c.ledgers, &Ledger{groupControl: newGroupControl(c, w.ledgers[id], id+1), ID: id + 1})
	}
	w.onLegEvent = func(ledger uint32, event *pb.LegEvent) {
		if handle := c.GetLedger(ledger).OnLegEvent; handle != nil {
			handle(event)
		}
	}
	c.Shard = &Shard{groupControl: newGroupControl(c, w.shards[0], 0)}
	c.admissionReasons, c.unloggedRefusalIDs = map[string]pb.RefusalReason{}, map[string]bool{}
	w.onLoggedOutcome = func(cycle *pb.Cycle) {
		c.checkAdmissionReason(cycle)
		if c.Shard.OnOutcome != nil {
			c.Shard.OnOutcome(cycle)
		}
	}
	for _, ledger := range c.ledgers {
		ledger.startMember()
		ledger.scheduleClockEntries()
	}
	c.Shard.startMember()
	c.RunFor(warmUp)
	t.Cleanup(c.awaitAdmissionOutcomes)
	return c
}

// GetNowMS returns true time, from which each ledger's clock differs by its skew.
func (c *Cluster) GetNowMS() int64 { return c.world.getWallTime().Milliseconds() }

// GetLedger returns a ledger, numbered from 1.
func (c *Cluster) GetLedger(id uint32) *Ledger { return c.ledgers[id-1] }

// GetLedgers returns every ledger.
func (c *Cluster) GetLedgers() []*Ledger { return c.ledgers }

// applyFaults passes the fields that a test has set to the world.
func (c *Cluster) applyFaults() {
	w := c.world
	w.areNoticesLost = c.DropNotices
	for _, ledger := range c.ledgers {
		w.watcherLags[ledger.ID], w.isWatcherPaused[ledger.ID] = ledger.WatcherLag, ledger.IsWatcherPaused
		ledger.applyFaults()
		step := time.Duration(ledger.SkewMS-ledger.appliedSkewMS) * time.Millisecond
		if ledger.appliedSkewMS = ledger.SkewMS; step.Abs() > maxClockStep {
			ledger.Restart()
		}
	}
	c.Shard.applyFaults()
}

// Step advances time by StepMS.
func (c *Cluster) Step() { c.RunFor(StepMS * time.Millisecond) }

// RunFor advances time by duration, rounded down to whole steps.
func (c *Cluster) RunFor(duration time.Duration) {
	c.applyFaults()
	c.world.runFor(max(duration, 0).Truncate(StepMS * time.Millisecond))
}

// RunUntil advances time until condition holds, and fails the test after timeout.
func (c *Cluster) RunUntil(description string, timeout time.Duration, condition func() bool) {
	c.t.Helper()
	for deadlineMS := c.GetNowMS() + timeout.Milliseconds(); !condition(); c.Step() {
		if c.GetNowMS() >= deadlineMS {
			c.t.Fatalf("not reached within timeout=%s of virtual time: %s", timeout, description)
		}
	}
}

// FinishAudit gives the ledgers' final state to the auditor and returns its report.
func (c *Cluster) FinishAudit() *audit.Report {
	c.RunFor(idleInterval)
	return c.world.buildReport()
}

// RequireCleanAudit fails the test unless every promise held and nothing is still reserved or locked.
func (c *Cluster) RequireCleanAudit() *audit.Report {
	c.t.Helper()
	c.RunUntil("every leg is released", time.Second, func() bool { return c.CountOpenLegs() == 0 })
	report := c.FinishAudit()
	if err := report.GetError(); err != nil {
		c.t.Fatal(err)
	}
	return report
}

// CountOpenLegs returns the number of queued, reserved and locked legs on all ledgers.
func (c *Cluster) CountOpenLegs() (count uint64) {
	for _, ledger := range c.ledgers {
		status := ledger.GetStatus()
		count += status.QueuedLegCount + status.ReservedLegCount + status.LockedLegCount
	}
	return count
}
