package sim

import (
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/watcher"
	"github.com/cervane/cervane/internal/settlement/wire"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Ledger is one ledger of a Cluster, with its watcher.
type Ledger struct {
	groupControl
	ID uint32
	// WatcherLag delays what the watcher reads from the other ledgers.
	WatcherLag time.Duration
	// IsWatcherPaused stops the watcher's polls.
	IsWatcherPaused bool
	// OnLegEvent, if set, receives each committed leg event.
	OnLegEvent func(event *pb.LegEvent)
}

// Restart replaces the ledger with one restored from a snapshot, and its watcher with a
// new one, which polls in the next step. Requests that are on their way still arrive.
func (l *Ledger) Restart() {
	l.stopMember()
	l.startMember()
	l.member.runAfter(StepMS*time.Millisecond, l.member.role.(*ledgerRole).pollSources)
}

// scheduleClockEntries commits an empty request in the step before each poll of the watchers. A watcher's
// lag is then WatcherLag to within one step, instead of to within idleInterval.
func (l *Ledger) scheduleClockEntries() {
	clock := l.cluster.world.newProcess(l.member.group.name + "/clock")
	commitEntry := func() bool {
		if !l.IsDown {
			l.member.submitCommand(machine.Request{Caller: machine.RoleGateway}, true, func([]byte) {})
		}
		return true
	}
	phase := watcher.PollInterval - StepMS*time.Millisecond
	clock.runAfter(phase, func() { clock.runEvery(watcher.PollInterval, commitEntry) })
}

// GetStatus returns the ledger's totals.
func (l *Ledger) GetStatus() *pb.LedgerStatus {
	return l.getStateMachine().(*ledger.Ledger).GetStatus()
}

// Execute commits commands now, without the commit delay, and returns their results.
func (l *Ledger) Execute(caller machine.Role, commands ...*pb.LedgerCommand) []*pb.LedgerResult {
	return l.ExecuteAt(l.readClockMS(), caller, commands...)
}

// ExecuteAt is Execute in an entry whose ledger time is exactly timeMS.
func (l *Ledger) ExecuteAt(timeMS int64, caller machine.Role, commands ...*pb.LedgerCommand) []*pb.LedgerResult {
	l.cluster.t.Helper()
	if timeMS < l.GetTimeMS() && timeMS != l.readClockMS() {
		l.cluster.t.Fatalf("ledger=%d has time_ms=%d, which is past the requested %d", l.ID, l.GetTimeMS(), timeMS)
	}
	request := machine.Request{Caller: caller, Payload: pb.Encode(&pb.LedgerRequest{Commands: commands})}
	return decodeMessage[pb.LedgerResponse](l.cluster.world, l.commitRequest(timeMS, request)).Results
}

// ExecuteSwapCommand applies command as a shard sends it, and returns its result with the reported legs.
func (l *Ledger) ExecuteSwapCommand(command *wire.Command) (wire.Result, []wire.LegStatus) {
	var reader wire.ResultReader
	request := machine.Request{Caller: machine.RoleCoordinator, Payload: wire.AppendCommand(nil, command)}
	reader.Reset(l.commitRequest(l.readClockMS(), request))
	result, legs, _ := reader.ReadResult()
	l.cluster.world.requireNoError(reader.GetError())
	return result, legs
}

// Query answers a query, also while the ledger is down.
func (l *Ledger) Query(query *pb.LedgerQuery) *pb.LedgerQueryResult {
	l.cluster.t.Helper()
	result := decodeMessage[pb.LedgerQueryResult](l.cluster.world, l.runQuery(pb.Encode(query)))
	if result.Error != nil {
		l.cluster.t.Fatalf("query of ledger=%d: %v", l.ID, result.Error)
	}
	return result
}

// GetAccount returns the account of participant.
func (l *Ledger) GetAccount(participant string) *pb.Account {
	l.cluster.t.Helper()
	query := &pb.LedgerQuery_Accounts{Accounts: &pb.AccountsQuery{Participant: participant}}
	accounts := l.Query(&pb.LedgerQuery{Kind: query}).Accounts
	if len(accounts) != 1 {
		l.cluster.t.Fatalf("ledger=%d has %d accounts of participant=%q, expected 1", l.ID, len(accounts), participant)
	}
	return accounts[0]
}
