package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// StepMS is the resolution of virtual time, and the batch window of every group.
	StepMS = 10
	// idleIntervalMS is the interval between a group's entries without requests.
	idleIntervalMS = 100
	// warmUp lets the shard log its policy and measure the ledgers.
	warmUp = 3 * time.Second
)

// Cluster is a simulation that a test drives step by step, for cases that need exact
// timing. It has the roles, rules and audit of Run, but one shard and no Raft. A test
// can delay, hold or lose any message. It is not safe for concurrent use.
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
}

// Message is one request on its way to a group's log.
type Message struct {
	// Ledger is the destination, or 0 for the shard.
	Ledger uint32
	machine.Request
	// IsNewWork is true if an overloaded ledger may refuse the message.
	IsNewWork bool
	// CommitAtMS is the earliest time, on the Cluster's clock, at which it is applied.
	CommitAtMS int64
	// IsHeld keeps the message uncommitted until the test clears it.
	IsHeld bool
	// IsLost loses the request, and IsResponseLost its response, without notice to the sender.
	IsLost, IsResponseLost bool
	// IsRefused loses the request and reports the failure to the sender.
	IsRefused bool

	respond func(response []byte)
}

// NewCluster starts four ledgers and a shard with the standard settings, changed by overrides.
func NewCluster(t testing.TB, overrides ...string) *Cluster {
	t.Helper()
	w := newWorld(0)
	w.isStepped, w.onViolation = true, func(violation *Violation) { t.Fatal(violation) }
	w.applySettings(append([]string{"ledger_count=4"}, overrides...)...)
	w.addGroups()
	c := &Cluster{Settings: w.settings, Auditor: w.auditor, t: t, world: w}
	for id := range uint32(w.settings.LedgerCount) {
		c.ledgers = append(c.ledgers, newSteppedLedger(c, id+1))
	}
	w.onLegEvent = func(ledger uint32, event *pb.LegEvent) {
		if handle := c.GetLedger(ledger).OnLegEvent; handle != nil {
			handle(event)
		}
	}
	c.Shard = newSteppedShard(c)
	c.RunFor(warmUp)
	return c
}

// GetNowMS returns true time, from which each ledger's clock differs by its skew.
func (c *Cluster) GetNowMS() int64 { return c.world.getWallTime().Milliseconds() }

// GetLedger returns a ledger, numbered from 1.
func (c *Cluster) GetLedger(id uint32) *Ledger { return c.ledgers[id-1] }

// GetLedgers returns every ledger.
func (c *Cluster) GetLedgers() []*Ledger { return c.ledgers }

// Step advances time by StepMS.
func (c *Cluster) Step() {
	c.world.runFor(StepMS * time.Millisecond)
	for _, ledger := range c.ledgers {
		ledger.runStep()
	}
	c.Shard.runStep()
}

// RunFor advances time by duration.
func (c *Cluster) RunFor(duration time.Duration) {
	for range duration.Milliseconds() / StepMS {
		c.Step()
	}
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
	c.RunFor(idleIntervalMS * time.Millisecond)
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

// GetCommands decodes a message to a ledger. It returns nil for one to the shard.
func (m *Message) GetCommands() []wire.Command {
	if m.Ledger == 0 {
		return nil
	}
	commands, _ := decodeCommands(m.Payload)
	return commands
}

// HasCommand reports whether the message has a command of kind.
func (m *Message) HasCommand(kind wire.CommandKind) bool {
	return slices.ContainsFunc(m.GetCommands(), func(command wire.Command) bool { return command.Kind == kind })
}
