package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica"
	"github.com/cervane/cervane/internal/server/config"
	"github.com/cervane/cervane/internal/settlement/coordinator"
	"github.com/cervane/cervane/internal/settlement/driver"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// resubscribeDelay is the pause before a failed notice stream is opened again.
	resubscribeDelay = 200 * time.Millisecond
	// quorumProbeInterval is the period, and the timeout, of the probes of a ledger that has no leader.
	quorumProbeInterval = 100 * time.Millisecond
)

// driverTerm is the driver of one term of leadership.
type driverTerm struct {
	role   *coordinatorRole
	ctx    context.Context
	cancel context.CancelFunc
	// mutex guards driver and settings. It is never held together with the state lock.
	mutex sync.Mutex
	// driver is nil until startDriver has built it from inherited.
	driver    *driver.Driver
	inherited coordinator.Changes
	standby   driver.Standby
	// settings is the revision with which driver is configured.
	settings *config.Settings
	// followedLedgerCount is that of the last followLedgers.
	followedLedgerCount int
}

// followLedgers starts the tasks for each ledger that t.settings has added. The caller holds t.mutex.
func (t *driverTerm) followLedgers() {
	for ; t.followedLedgerCount < t.settings.LedgerCount; t.followedLedgerCount++ {
		go t.followNotices(uint32(t.followedLedgerCount + 1))
		go t.probeQuorum(uint32(t.followedLedgerCount + 1))
	}
}

// startDriver resumes the inherited cycles before any newer one. Meanwhile the replica applies the
// submissions that have waited for a leader, and the clients connect to the ledgers.
func (t *driverTerm) startDriver() {
	driverConfig := t.role.environment.buildCoordinatorConfig(t.settings)
	t.mutex.Lock()
	t.followLedgers()
	t.driver = driver.New(driverConfig, t.inherited, t.standby, t.role.getNowMS())
	t.inherited, t.standby = coordinator.Changes{}, driver.Standby{}
	output := t.driver.Advance(t.role.getNowMS())
	t.mutex.Unlock()
	t.sendOutput(output)
}

func (t *driverTerm) advanceDriver(changes coordinator.Changes) {
	t.mutex.Lock()
	nowMS := t.role.getNowMS()
	if settings := t.role.environment.GetSettings(); settings != t.settings {
		t.settings = settings
		t.driver.SetConfig(t.role.environment.buildCoordinatorConfig(settings))
		t.followLedgers()
	}
	t.driver.HandleChanges(changes, nowMS)
	output := t.driver.Advance(nowMS)
	t.mutex.Unlock()
	t.sendOutput(output)
}

func (t *driverTerm) getBatchWindow() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	window := time.Duration(t.driver.GetCycleCount()) * driverBatchWindowPerCycle
	return min(max(window, minDriverBatchWindow), maxDriverBatchWindow)
}

func (t *driverTerm) sendOutput(output driver.Output) {
	for _, proposal := range output.Proposals {
		// The driver repeats a proposal until it sees the effect.
		t.role.member.Submit(proposal, replica.PriorityHigh, func([]byte, error) {})
	}
	for _, call := range output.Calls {
		t.sendCall(call)
	}
}

func (t *driverTerm) sendCall(call *driver.Call) {
	client := t.role.environment.GetLedgerClient(call.Ledger)
	receive := func(response []byte, err error) {
		if err != nil {
			t.role.environment.Logger.Debug("ledger call failed", "ledger", call.Ledger, "error", err)
			response = nil
		}
		t.deliverInput(func(nowMS int64) error { return t.driver.HandleResponse(call, response, nowMS) })
	}
	switch call.Kind {
	case driver.CallHighPriority:
		client.Submit(call.Payload, replica.PriorityHigh, receive)
	case driver.CallNewWork:
		client.Submit(call.Payload, replica.PriorityNormal, receive)
	default:
		go func() {
			ctx, cancel := context.WithTimeout(t.ctx, driver.CallTimeoutMS*time.Millisecond)
			defer cancel()
			receive(client.Query(ctx, call.Payload, replica.Linearizable))
		}()
	}
}

// deliverInput gives one input to the driver, unless the term has ended.
func (t *driverTerm) deliverInput(handle func(nowMS int64) error) {
	if t.ctx.Err() != nil {
		return
	}
	t.mutex.Lock()
	err := handle(t.role.getNowMS())
	t.mutex.Unlock()
	if err != nil {
		t.role.environment.Logger.Error("driver discarded a malformed input", "error", err)
	}
	t.role.wakeDriver()
}

// followNotices starts at the tip, also after a failure: the driver's polls cover any gap.
func (t *driverTerm) followNotices(ledger uint32) {
	client := t.role.environment.GetLedgerClient(ledger)
	for t.ctx.Err() == nil {
		handleRecord := func(_ uint64, timeMS int64, record []byte) error {
			t.mutex.Lock()
			t.driver.HandleStreamTime(ledger, timeMS, t.role.getNowMS())
			t.mutex.Unlock()
			if len(record) > 0 {
				t.deliverInput(func(nowMS int64) error { return t.driver.HandleNotices(record, nowMS) })
			}
			return nil
		}
		err := client.Subscribe(t.ctx, machine.StreamNotices, replica.CursorTip, handleRecord)
		t.role.environment.Logger.Debug("notice stream ended", "ledger", ledger, "error", err)
		time.Sleep(resubscribeDelay)
	}
}

// probeQuorum tells a dead ledger from one that holds an election. A member
// that is merely slow does not count as lost.
func (t *driverTerm) probeQuorum(ledger uint32) {
	client := t.role.environment.GetLedgerClient(ledger)
	for ; client.WaitForLeaderLoss(t.ctx); time.Sleep(quorumProbeInterval) {
		ctx, cancel := context.WithTimeout(t.ctx, quorumProbeInterval)
		startTime, members := time.Now(), client.GetStatus(ctx)
		cancel()
		memberCount := len(members)
		answering := slices.DeleteFunc(members, func(member *pb.MemberStatus) bool { return member.Error != "" })
		if time.Since(startTime) < quorumProbeInterval/2 && 2*len(answering) <= memberCount {
			t.mutex.Lock()
			t.driver.HandleQuorumLoss(ledger)
			t.mutex.Unlock()
		}
	}
}

func (t *driverTerm) inspectCycle(cycle *pb.Cycle) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.driver != nil {
		t.driver.Inspect(cycle)
	}
}
