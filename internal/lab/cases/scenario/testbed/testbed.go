// Package testbed runs the production ledgers, watchers and one coordinator
// shard in virtual time, for tests that need exact timing. Each group is a
// single state machine, as if its replication were perfect; package sim covers
// Raft. A test can delay, hold or lose any message, and every run is checked
// against the rules S1 to S3 and by the auditor.
package testbed

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/operator/audit"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/server/config"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// StepMS is the resolution of virtual time, and the batch window of every group.
	StepMS = 10
	// startMS is an arbitrary Unix time.
	startMS = 1_800_000_000_000
	// idleIntervalMS is the interval between a group's entries without requests.
	idleIntervalMS = 100
	// warmUp lets the shard log its policy and measure the ledgers.
	warmUp = 3 * time.Second
)

// Bed is one cluster. It is not safe for concurrent use.
type Bed struct {
	Settings config.Settings
	Shard    *Shard
	Auditor  *audit.Auditor
	// Intercept, if set, may change the delivery of each request that the
	// driver or a watcher sends.
	Intercept func(message *Message)
	// DropNotices loses every notice on its way to the driver.
	DropNotices bool

	t       testing.TB
	nowMS   int64
	ledgers []*Ledger
	monitor *monitor
	// requestCount makes request IDs and entropy unique.
	requestCount uint64
}

// Message is one request on its way to a group's log.
type Message struct {
	// Ledger is the destination, or 0 for the shard.
	Ledger uint32
	machine.Request
	// IsNewWork is true if an overloaded ledger may refuse the message.
	IsNewWork bool
	// CommitAtMS is the earliest time, on the Bed's clock, at which it is applied.
	CommitAtMS int64
	// IsHeld keeps the message uncommitted until the test clears it.
	IsHeld bool
	// IsLost loses the request, and IsResponseLost its response, without notice to the sender.
	IsLost, IsResponseLost bool
	// IsRefused loses the request and reports the failure to the sender.
	IsRefused bool

	respond func(response []byte)
}

// New starts a cluster of four ledgers with the standard settings, changed by overrides.
func New(t testing.TB, overrides ...string) *Bed {
	t.Helper()
	settings, err := config.NewSettings(append([]string{"ledger_count=4"}, overrides...)...)
	if err != nil {
		t.Fatal(err)
	}
	b := &Bed{Settings: settings, t: t, nowMS: startMS, monitor: newMonitor(t)}
	b.Auditor = audit.New(audit.Config{
		LedgerCount:    settings.LedgerCount,
		FirstTimeoutMS: settings.FirstTimeout.Milliseconds(),
		StaggerMS:      settings.Stagger.Milliseconds(),
		Detached:       true,
	})
	for id := range uint32(settings.LedgerCount) {
		b.ledgers = append(b.ledgers, newLedger(b, id+1))
	}
	b.Shard = newShard(b)
	b.RunFor(warmUp)
	return b
}

// GetNowMS returns true time, from which each ledger's clock differs by its skew.
func (b *Bed) GetNowMS() int64 { return b.nowMS }

// GetLedger returns a ledger, numbered from 1.
func (b *Bed) GetLedger(id uint32) *Ledger { return b.ledgers[id-1] }

// GetLedgers returns every ledger.
func (b *Bed) GetLedgers() []*Ledger { return b.ledgers }

// Step advances time by StepMS.
func (b *Bed) Step() {
	b.nowMS += StepMS
	for _, ledger := range b.ledgers {
		ledger.runStep()
	}
	b.Shard.runStep()
}

// RunFor advances time by duration.
func (b *Bed) RunFor(duration time.Duration) {
	for range duration.Milliseconds() / StepMS {
		b.Step()
	}
}

// RunUntil advances time until condition holds, and fails the test after timeout.
func (b *Bed) RunUntil(description string, timeout time.Duration, condition func() bool) {
	b.t.Helper()
	for deadlineMS := b.nowMS + timeout.Milliseconds(); !condition(); b.Step() {
		if b.nowMS >= deadlineMS {
			b.t.Fatalf("not reached within timeout=%s of virtual time: %s", timeout, description)
		}
	}
}

// FinishAudit gives the ledgers' final state to the auditor and returns its report.
func (b *Bed) FinishAudit() *audit.Report {
	b.RunFor(idleIntervalMS * time.Millisecond)
	for _, ledger := range b.ledgers {
		b.Auditor.ObserveFinalState(ledger.GetStatus(), ledger.listAccounts())
	}
	return b.Auditor.Finish(b.nowMS)
}

// RequireCleanAudit fails the test unless every promise held and nothing is still reserved or locked.
func (b *Bed) RequireCleanAudit() *audit.Report {
	b.t.Helper()
	b.RunUntil("every leg is released", time.Second, func() bool { return b.CountOpenLegs() == 0 })
	report := b.FinishAudit()
	if err := report.GetError(); err != nil {
		b.t.Fatal(err)
	}
	return report
}

// CountOpenLegs returns the number of queued, reserved and locked legs on all ledgers.
func (b *Bed) CountOpenLegs() (count uint64) {
	for _, ledger := range b.ledgers {
		status := ledger.GetStatus()
		count += status.QueuedLegCount + status.ReservedLegCount + status.LockedLegCount
	}
	return count
}

func (b *Bed) requireNoError(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

// sendMessage passes message through Intercept and queues it at destination.
func (b *Bed) sendMessage(destination *group, message *Message) {
	if b.Intercept != nil {
		b.Intercept(message)
	}
	switch {
	case message.IsRefused:
		message.respond(nil)
	case !message.IsLost:
		destination.inbox = append(destination.inbox, message)
	}
}

func (b *Bed) drawEntropy() (entropy [32]byte) {
	b.requestCount++
	binary.BigEndian.PutUint64(entropy[:], b.requestCount)
	return entropy
}

// GetCommands decodes a message to a ledger. It returns nil for one to the shard.
func (m *Message) GetCommands() []*pb.LedgerCommand {
	request := &pb.LedgerRequest{}
	if m.Ledger == 0 || request.UnmarshalVT(m.Payload) != nil {
		return nil
	}
	return request.Commands
}

// HasCommand reports whether the message has a command for which get, such as
// (*pb.LedgerCommand).GetClaim, is not nil.
func HasCommand[T any](message *Message, get func(*pb.LedgerCommand) *T) bool {
	return slices.ContainsFunc(message.GetCommands(), func(command *pb.LedgerCommand) bool { return get(command) != nil })
}
