package testbed

import (
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
	"github.com/cervane/cervane/internal/settlement/ledger"
	"github.com/cervane/cervane/internal/settlement/watcher"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// Ledger is one ledger with its watcher.
type Ledger struct {
	group
	ID uint32
	// WatcherLag delays what the watcher reads from the other ledgers.
	WatcherLag time.Duration
	// IsWatcherPaused stops the watcher's polls.
	IsWatcherPaused bool
	// OnLegEvent, if set, receives each committed leg event.
	OnLegEvent func(event *pb.LegEvent)

	commitDelayMS int64
	state         *ledger.Ledger
	watcher       *watcher.Watcher
}

func newLedger(bed *Bed, id uint32) *Ledger {
	settings := bed.Settings.GetLedger(id)
	l := &Ledger{ID: id, commitDelayMS: settings.CommitDelay.Milliseconds()}
	l.group = group{bed: bed, history: memory.NewHistory(), SkewMS: settings.ClockSkew.Milliseconds(), receiveRecord: l.publishRecord}
	l.createProcess()
	l.stateMachine = l.state
	return l
}

func (l *Ledger) createProcess() {
	ledgerCount := l.bed.Settings.LedgerCount
	l.state, l.watcher = ledger.New(ledger.Config{ID: l.ID, LedgerCount: ledgerCount}), watcher.New(l.ID, ledgerCount)
}

// Restart replaces the ledger with one restored from a snapshot, and its
// watcher with a new one. Requests that are on their way still arrive.
func (l *Ledger) Restart() {
	l.createProcess()
	l.replaceStateMachine(l.state)
}

// GetStatus returns the ledger's totals.
func (l *Ledger) GetStatus() *pb.LedgerStatus { return l.state.GetStatus() }

func (l *Ledger) runStep() {
	if l.IsDown {
		return
	}
	l.commitDueMessages()
	if !l.IsWatcherPaused && l.bed.nowMS%watcher.PollInterval.Milliseconds() == 0 {
		for _, source := range l.bed.ledgers {
			if source != l && !source.IsDown {
				l.pollSource(source)
			}
		}
	}
}

func (l *Ledger) pollSource(source *Ledger) {
	poller := l.watcher
	answer := source.executeQuery(poller.BuildQuery(source.ID, l.state.GetWatermarkMS(source.ID), l.WatcherLag))
	relay, err := poller.BuildRelay(source.ID, answer)
	l.bed.requireNoError(err)
	if relay != nil {
		l.submitMessage(&Message{
			Request: machine.Request{Caller: machine.RoleSelf, Payload: relay},
			respond: func(response []byte) { poller.HandleResponse(source.ID, response) },
		})
	}
}

func (l *Ledger) submitMessage(message *Message) {
	message.Ledger, message.CommitAtMS = l.ID, l.bed.nowMS+l.commitDelayMS
	l.bed.sendMessage(&l.group, message)
}

func (l *Ledger) publishRecord(stream machine.Stream, record []byte) {
	if stream == machine.StreamNotices {
		l.bed.Shard.deliverNotices(record)
		return
	}
	batch := &pb.LedgerEventBatch{}
	l.bed.requireNoError(batch.UnmarshalVT(record))
	l.bed.Auditor.ObserveBatch(batch)
	for _, event := range batch.Events {
		if leg := event.GetLeg(); leg != nil {
			l.bed.monitor.observeLeg(leg)
			if l.OnLegEvent != nil {
				l.OnLegEvent(leg)
			}
		}
	}
}

// Execute commits commands now, without the commit delay, and returns their results.
func (l *Ledger) Execute(caller machine.Role, commands ...*pb.LedgerCommand) []*pb.LedgerResult {
	return l.ExecuteAt(l.bed.nowMS+l.SkewMS, caller, commands...)
}

// ExecuteAt is Execute in an entry whose ledger time is exactly timeMS.
func (l *Ledger) ExecuteAt(timeMS int64, caller machine.Role, commands ...*pb.LedgerCommand) []*pb.LedgerResult {
	l.bed.t.Helper()
	if timeMS < l.timeMS && timeMS != l.bed.nowMS+l.SkewMS {
		l.bed.t.Fatalf("ledger=%d has time_ms=%d, which is past the requested %d", l.ID, l.timeMS, timeMS)
	}
	request := machine.Request{Caller: caller, Payload: pb.Encode(&pb.LedgerRequest{Commands: commands})}
	response := &pb.LedgerResponse{}
	l.bed.requireNoError(response.UnmarshalVT(l.applyEntry(timeMS, request)[0]))
	return response.Results
}

// Query answers a query, also while the ledger is down.
func (l *Ledger) Query(query *pb.LedgerQuery) *pb.LedgerQueryResult {
	l.bed.t.Helper()
	result := &pb.LedgerQueryResult{}
	l.bed.requireNoError(result.UnmarshalVT(l.executeQuery(pb.Encode(query))))
	if result.Error != nil {
		l.bed.t.Fatalf("query of ledger=%d: %v", l.ID, result.Error)
	}
	return result
}

// GetAccount returns the account of participant.
func (l *Ledger) GetAccount(participant string) *pb.Account {
	l.bed.t.Helper()
	accounts := l.Query(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Accounts{Accounts: &pb.AccountsQuery{Participant: participant}}}).Accounts
	if len(accounts) != 1 {
		l.bed.t.Fatalf("ledger=%d has %d accounts of participant=%q, expected 1", l.ID, len(accounts), participant)
	}
	return accounts[0]
}

func (l *Ledger) listAccounts() (accounts []*pb.Account) {
	for query := (&pb.AccountsQuery{Limit: 1000}); ; {
		result := l.Query(&pb.LedgerQuery{Kind: &pb.LedgerQuery_Accounts{Accounts: query}})
		accounts = append(accounts, result.Accounts...)
		if query.PageToken = result.NextPageToken; len(query.PageToken) == 0 {
			return accounts
		}
	}
}
