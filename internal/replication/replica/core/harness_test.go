package core

import (
	"bytes"
	"cmp"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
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
	// A request with costlyPayload takes costlyApplyTime more.
	costlyPayload, costlyApplyTime = "costly", 100 * time.Millisecond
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
	// busyUntil is the end of the last entry.
	busyUntil time.Duration
	// entryTime is added to it for each entry.
	entryTime time.Duration
}

func (m *recordingMachine) Apply(entry *machine.Entry, history machine.History) [][]byte {
	m.busyUntil = max(m.busyUntil, m.group.now) + m.entryTime
	entry.FinishStep(machine.NoRequest)
	for index, request := range entry.Requests {
		if bytes.HasPrefix(request.Payload, []byte(costlyPayload)) {
			m.busyUntil += costlyApplyTime
		}
		entry.FinishStep(index)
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

	// record, served and steadyOffset are what the next process of the member finds in memory.
	record       VotingRecord
	served       TermStart
	steadyOffset time.Duration

	leadershipCalls []bool
	// err is the failure that stopped the member, if the group allows failures.
	err error
	// A paused member does nothing. A member with a stalled disk or state machine does everything else.
	isPaused, isDiskStalled, isApplyStalled bool
	// applyBytesPerStep limits the state machine's speed, unless it is 0. applyCreditBytes is what it may apply now.
	applyBytesPerStep, applyCreditBytes int
}

// testGroup runs its members in lockstep, without goroutines.
type testGroup struct {
	t              *testing.T
	config         Config
	now            time.Duration
	members        []*testMember
	allowsFailures bool
	// transfersSnapshots makes the group carry out Output.Transfers.
	transfersSnapshots bool
	// wallErrors holds the errors of the first three members' wall clocks.
	wallErrors [3]time.Duration
	// extraWallErrors holds those of members 4 and 5.
	extraWallErrors [2]time.Duration
	// witnessedTerm is the committed term that runWithWitnesses reports.
	witnessedTerm uint64
	// observe sees each message, and returns false to lose it.
	observe func(Message) bool
	// archive is nil unless config.HasArchive is set.
	archive *testArchive
}

func startGroup(t *testing.T, config Config) *testGroup {
	config.MemberCount, config.BatchWindow, config.ElectionTimeout = cmp.Or(config.MemberCount, 3), testBatchWindow, testElectionTimeout
	config.MaxVersion = max(config.MaxVersion, machine.OldestVersion)
	config.Entropy, config.Logger = rand.NewChaCha8([32]byte{}), slog.New(slog.DiscardHandler)
	g := &testGroup{t: t, config: config, members: make([]*testMember, config.MemberCount), observe: func(Message) bool { return true }}
	if config.HasArchive {
		g.archive = &testArchive{}
	}
	for id := range uint64(config.MemberCount) {
		g.startMember(id+1, vfs.NewMem())
	}
	g.runFor(2 * time.Second)
	return g
}

func (g *testGroup) getInstant() Instant { return Instant{Monotonic: g.now, Wall: testEpoch + g.now} }

func (g *testGroup) getWallError(m *testMember) time.Duration {
	if id := m.getID(); id <= uint64(len(g.wallErrors)) {
		return g.wallErrors[id-1]
	}
	return g.extraWallErrors[int(m.getID())-1-len(g.wallErrors)]
}

// startMember replaces the member's process.
func (g *testGroup) startMember(id uint64, disk vfs.FS) *testMember {
	m := &testMember{disk: disk, state: &recordingMachine{group: g}}
	if previous := g.members[id-1]; previous != nil {
		g.requireNoError(previous.store.Close())
		if m.record = previous.record; m.record.ID != 0 {
			m.served, m.steadyOffset = previous.served, previous.steadyOffset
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
		GetTime:      func() time.Duration { return max(g.now, m.state.busyUntil) },
		OnLeadership: func(isLeader bool) { m.leadershipCalls = append(m.leadershipCalls, isLeader) },
	}, m.store)
	g.requireNoError(err)
	config := g.config
	config.MemberID, config.VotingRecord, config.ServedTermStart = id, new(m.record), m.served
	if m.steadyOffset != 0 {
		config.SteadyTime = g.now + m.steadyOffset
	}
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
	now.Wall += g.getWallError(m)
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
	m.steadyOffset = cmp.Or(m.core.GetSteadyOffset(), m.steadyOffset)
	if g.archive != nil {
		g.archive.exchangeMessages(now, m, output.ArchiveRequests)
	}
	if g.transfersSnapshots {
		g.transferSnapshots(m, output.Transfers)
	}
	m.pending.Writes = append(m.pending.Writes, output.Writes...)
	m.pending.Tasks = append(m.pending.Tasks, output.Tasks...)
	if !m.isApplyStalled && g.now >= m.state.busyUntil {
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
	if m.applyCreditBytes += m.applyBytesPerStep; len(m.pending.Tasks) == 0 {
		m.applyCreditBytes = 0
	}
	for len(m.pending.Tasks) > 0 {
		if entry := m.pending.Tasks[0].entry; m.applyBytesPerStep > 0 && entry.GetIndex() > m.applier.GetPosition().Index {
			if m.applyCreditBytes < len(entry.GetData()) {
				break
			}
			m.applyCreditBytes -= len(entry.GetData())
		}
		task := popFront(&m.pending.Tasks)
		if tasks = append(tasks, task); m.state.entryTime > 0 || bytes.Contains(task.entry.GetData(), []byte(costlyPayload)) {
			break
		}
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
	if len(followers) != len(g.members)-1 {
		g.t.Fatalf("the group has %d leaders, expected 1", len(g.members)-len(followers))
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

func (m *testMember) getID() uint64 { return m.core.config.MemberID }

// crashMember stops m, and ends its streams.
func (g *testGroup) crashMember(m *testMember) {
	m.isPaused = true
	g.runFor(2 * testStep)
	for _, other := range g.members {
		other.core.ReportDisconnect(g.getInstant(), m.getID())
	}
}

// commitCommand submits one command to the leader, and waits for its commit.
func (g *testGroup) commitCommand() {
	g.t.Helper()
	leader, _ := g.getRoles()
	g.requireNoError(g.submitCommand(leader, []byte("command"), false))
	g.runFor(time.Second)
}

// expectServing requires that each member is unfenced and has applied requestCount requests.
func (g *testGroup) expectServing(requestCount int, members ...*testMember) {
	g.t.Helper()
	for _, m := range members {
		if m.core.IsFenced() || len(m.state.requests) != requestCount {
			g.t.Fatalf("member %d has is_fenced=%t and %d requests, expected false and %d",
				m.getID(), m.core.IsFenced(), len(m.state.requests), requestCount)
		}
	}
}

func (g *testGroup) expectAwaited(m *testMember, expectedID uint64) {
	g.t.Helper()
	if ids := m.core.GetStatus(g.getInstant()).GetAwaitedMemberIds(); !slices.Equal(ids, []uint64{expectedID}) {
		g.t.Fatalf("member %d awaits members %v, expected [%d]", m.getID(), ids, expectedID)
	}
}

func (m *recordingMachine) Restore(io.Reader) error { return nil }
