package core

import (
	"bytes"
	"cmp"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
)

const (
	testEpoch           = 1_800_000_000 * time.Second
	testElectionTimeout = 600 * time.Millisecond
	testBatchWindow     = 10 * time.Millisecond
	// testStep is the time that a message, a write or a task takes.
	testStep = time.Millisecond
)

// appliedRequest is what a recordingMachine saw of one request.
type appliedRequest struct {
	payload string
	timeMS  int64
	at      time.Duration
}

type recordingMachine struct {
	machine.StateMachine
	group    *testGroup
	requests []appliedRequest
	// defect is added to the value that each request stores.
	defect string
	// stateBytes is the size of a snapshot.
	stateBytes int
}

func (m *recordingMachine) Apply(entry *machine.Entry, history machine.History) [][]byte {
	for _, request := range entry.Requests {
		m.requests = append(m.requests, appliedRequest{string(request.Payload), entry.TimeMS, m.group.now})
		history.Put([]byte("key"), []byte("value"+m.defect))
	}
	return make([][]byte, len(entry.Requests))
}

type testMember struct {
	disk    vfs.FS
	store   *storage.Store
	core    *Core
	applier *Applier
	state   *recordingMachine
	pending Output
	inbox   []Message

	// record and served are what the next process of the member finds in memory.
	record VotingRecord
	served TermStart

	leadershipCalls []bool
	// err is the failure that stopped the member, if the group allows failures.
	err error
	// A paused member does nothing. A member with a stalled disk or state machine does everything else.
	isPaused, isDiskStalled, isApplyStalled bool
	// applyBytesPerStep limits the state machine's speed, unless it is 0. applyCreditBytes is what it may apply now.
	applyBytesPerStep, applyCreditBytes int
}

// testGroup runs three members in lockstep, without goroutines.
type testGroup struct {
	t              *testing.T
	config         Config
	now            time.Duration
	members        []*testMember
	allowsFailures bool
	// transfersSnapshots makes the group carry out Output.Transfers.
	transfersSnapshots bool
	// wallErrors holds the error of each member's wall clock, by member ID - 1.
	wallErrors [3]time.Duration
	// witnessedTerm is the committed term that runWithWitnesses reports.
	witnessedTerm uint64
	// observe sees each message, and returns false to lose it.
	observe func(Message) bool
}

func startGroup(t *testing.T, config Config) *testGroup {
	config.MemberCount, config.BatchWindow, config.ElectionTimeout = 3, testBatchWindow, testElectionTimeout
	config.MaxVersion = max(config.MaxVersion, machine.OldestVersion)
	config.Entropy, config.Logger = rand.NewChaCha8([32]byte{}), slog.New(slog.DiscardHandler)
	g := &testGroup{t: t, config: config, members: make([]*testMember, 3), observe: func(Message) bool { return true }}
	for id := range uint64(3) {
		g.startMember(id+1, vfs.NewMem())
	}
	g.runFor(2 * time.Second)
	return g
}

func (g *testGroup) getInstant() Instant { return Instant{Monotonic: g.now, Wall: testEpoch + g.now} }

// startMember replaces the member's process.
func (g *testGroup) startMember(id uint64, disk vfs.FS) *testMember {
	m := &testMember{disk: disk, state: &recordingMachine{group: g}}
	if previous := g.members[id-1]; previous != nil {
		g.requireNoError(previous.store.Close())
		if m.record = previous.record; m.record.ID != 0 {
			m.served = previous.served
		}
	}
	var err error
	m.store, err = storage.Open(storage.Options{
		FS: disk, Directory: "data", Group: "group", Member: id, Synchronous: true,
	})
	g.requireNoError(err)
	m.applier, err = NewApplier(ApplierConfig{
		StateMachine: m.state,
		MaxVersion:   g.config.MaxVersion,
		OnLeadership: func(isLeader bool) { m.leadershipCalls = append(m.leadershipCalls, isLeader) },
	}, m.store)
	g.requireNoError(err)
	config := g.config
	config.MemberID, config.VotingRecord, config.ServedTermStart = id, new(m.record), m.served
	m.core, err = New(config, m.store, m.applier.GetPosition(), g.getInstant())
	g.requireNoError(err)
	g.members[id-1] = m
	return m
}

func (g *testGroup) runFor(duration time.Duration) {
	for end := g.now + duration; g.now < end; {
		g.now += testStep
		var messages []Message
		for _, m := range g.members {
			if !m.isPaused {
				messages = append(messages, g.stepMember(m)...)
			}
		}
		for _, message := range messages {
			if receiver := g.members[message.To-1]; g.observe(message) {
				receiver.inbox = append(receiver.inbox, message)
			}
		}
	}
}

func (g *testGroup) stepMember(m *testMember) []Message {
	now := g.getInstant()
	now.Wall += g.wallErrors[m.getID()-1]
	for _, message := range m.inbox {
		m.core.Receive(now, message)
	}
	m.inbox = nil
	if len(m.pending.Writes) > 0 && !m.isDiskStalled {
		g.persistWrites(m)
		m.core.FinishWrites(now, m.pending.Writes)
		m.pending.Writes = nil
	}
	output, err := m.core.Advance(now)
	if g.stopOnError(m, err) {
		return nil
	}
	m.record, m.served = m.core.GetVotingRecord(), cmp.Or(m.core.GetServedTermStart(), m.served)
	if g.transfersSnapshots {
		g.transferSnapshots(m, output.Transfers)
	}
	m.pending.Writes = append(m.pending.Writes, output.Writes...)
	m.pending.Tasks = append(m.pending.Tasks, output.Tasks...)
	if !m.isApplyStalled {
		tasks := m.takeAffordableTasks()
		for _, task := range tasks {
			complete, err := m.applier.Run(task)
			if g.stopOnError(m, err) {
				return nil
			}
			complete()
		}
		m.core.FinishTasks(now, tasks, m.applier.GetPosition())
	}
	return output.Messages
}

func (g *testGroup) persistWrites(m *testMember) {
	for remaining := m.pending.Writes; len(remaining) > 0; {
		var writes []Write
		if writes, remaining = SplitWrites(remaining); writes[0].Snapshot != nil {
			g.requireNoError(m.applier.Install(writes[0].Snapshot))
		}
		g.requireNoError(Persist(m.store, writes))
	}
}

func (g *testGroup) transferSnapshots(sender *testMember, transfers []SnapshotTransfer) {
	for _, transfer := range transfers {
		var exported bytes.Buffer
		g.requireNoError(sender.store.ExportSnapshot(&exported))
		receiver := g.members[transfer.To-1]
		staged, err := receiver.store.ImportSnapshot(&exported)
		g.requireNoError(err)
		if !receiver.core.ReceiveSnapshot(g.getInstant(), sender.getID(), transfer.Term, staged) {
			staged.Discard()
		}
		sender.core.FinishSnapshotTransfer(g.getInstant(), transfer, true)
	}
}

func (m *testMember) takeAffordableTasks() (tasks []Task) {
	m.applyCreditBytes = min(m.applyCreditBytes, 0) + m.applyBytesPerStep
	for len(m.pending.Tasks) > 0 && (m.applyBytesPerStep == 0 || m.applyCreditBytes > 0) {
		task := popFront(&m.pending.Tasks)
		if m.applyBytesPerStep > 0 {
			m.applyCreditBytes -= len(task.entry.GetData())
		}
		tasks = append(tasks, task)
	}
	return tasks
}

// stopOnError pauses a member that has failed, and reports whether it did.
func (g *testGroup) stopOnError(m *testMember, err error) bool {
	if !g.allowsFailures {
		g.requireNoError(err)
	}
	if err != nil {
		m.err, m.isPaused = err, true
	}
	return err != nil
}

// getRoles returns the one running member that leads, and the others.
func (g *testGroup) getRoles() (leader *testMember, followers []*testMember) {
	g.t.Helper()
	for _, m := range g.members {
		if _, isLeading := m.core.GetLeadership(); isLeading && !m.isPaused {
			leader = m
		} else {
			followers = append(followers, m)
		}
	}
	if len(followers) != 2 {
		g.t.Fatalf("the group has %d leaders, expected 1", 3-len(followers))
	}
	return leader, followers
}

// submitCommand returns the refusal. An admitted command must not fail.
func (g *testGroup) submitCommand(m *testMember, payload []byte, isHighPriority bool) error {
	return m.core.Submit(g.getInstant(), Command{
		Request:      machine.Request{Payload: payload},
		HighPriority: isHighPriority,
		Done:         func(_ []byte, err error) { g.requireNoError(err) },
	})
}

func (g *testGroup) requireNoError(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}
