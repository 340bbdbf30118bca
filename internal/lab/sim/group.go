package sim

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/replica/core"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// callTimeout and attemptTimeout stand for replica.Client's submit timeout and
	// for the time in which it learns of a new leader.
	callTimeout    = 3 * time.Second
	attemptTimeout = 700 * time.Millisecond
	retryInterval  = 50 * time.Millisecond
)

// group is a ledger or a coordinator shard.
type group struct {
	world   *world
	name    string
	config  core.Config
	members []*member
	newRole func(*member) role
	// route, if set, takes each command in place of the network.
	route func(sender *process, request machine.Request, isHighPriority bool, done func(response []byte))
	// clockOffset is added to the wall clock of every member.
	clockOffset time.Duration
	// timeShift is the part of clockOffset that bypasses the members' steady clocks.
	timeShift time.Duration

	reference     *reference
	subscriptions []*subscription

	// The fault model allows one member at a time to have lost data. damaged is
	// that member until it has caught up. Corruption can stay unnoticed, so
	// corrupted remains the only member that may lose data.
	damaged, corrupted *member
}

func (w *world) newGroup(name string, config core.Config, newRole func(*member) role) *group {
	config.MemberCount, config.ElectionTimeout = w.settings.ReplicaCount, electionTimeout
	config.BatchWindow, config.Retention = w.settings.BatchWindow, w.settings.HistoryRetention
	config.IDRetention = max(w.settings.IDRetention, w.settings.HistoryRetention)
	g := &group{world: w, name: name, config: config, newRole: newRole}
	for id := range uint64(config.MemberCount) {
		g.members = append(g.members, &member{
			process: w.newProcess(fmt.Sprintf("%s/%d", name, id+1)),
			group:   g,
			id:      id + 1,
			disk:    vfs.NewCrashableMem(),
		})
	}
	w.groups = append(w.groups, g)
	return g
}

func listProcesses(members []*member) (processes []*process) {
	for _, m := range members {
		processes = append(processes, m.process)
	}
	return processes
}

func (m *member) isLeading() bool {
	if m.incarnationState == nil {
		return false
	}
	_, isLeading := m.core.GetLeadership()
	return isLeading
}

// drawLeader returns any member that claims to lead, deposed or not, or nil.
func (g *group) drawLeader() *member {
	leaders := slices.DeleteFunc(slices.Clone(g.members), func(m *member) bool { return !m.isLeading() })
	if len(leaders) == 0 {
		return nil
	}
	return drawElement(g.world, leaders)
}

// caller is a process with the role of its certificate.
type caller struct {
	*process
	role machine.Role
}

// handler serves one attempt of a call at a member. It passes nil to reply if
// the attempt has failed.
type handler func(server *member, reply func(response []byte))

// callWithRetries repeats serve until one attempt succeeds or callTimeout passes, and gives
// done the response or nil. Abandoned attempts can still arrive and take effect.
func (g *group) callWithRetries(client *process, drawServer func() *member, serve handler, done func(response []byte)) {
	w, incarnation, isFinished := g.world, client.incarnation, false
	deadline := w.now + callTimeout
	finish := func(response []byte) {
		if !isFinished && client.incarnation == incarnation {
			isFinished = true
			done(response)
		}
	}
	var attempt func()
	attempt = func() {
		if isFinished || w.now >= deadline {
			finish(nil)
			return
		}
		server := drawServer()
		if server == nil {
			client.runAfter(retryInterval, attempt)
			return
		}
		client.runAfter(attemptTimeout, attempt)
		relay := w.findRelay(client, server)
		w.sendThroughRelay(client, relay, server.process, func() {
			serve(server, func(response []byte) {
				if response != nil {
					w.sendThroughRelay(server.process, relay, client, func() { finish(response) })
				}
			})
		})
	}
	attempt()
}

func (g *group) submitCommand(client caller, payload []byte, isHighPriority bool, done func(response []byte)) {
	request := machine.Request{Caller: client.role, Payload: payload}
	if g.route != nil {
		g.route(client.process, request, isHighPriority, done)
		return
	}
	g.callWithRetries(client.process, g.drawLeader, func(server *member, reply func([]byte)) {
		server.submitCommand(request, isHighPriority, reply)
	}, done)
}

// submitCommand gives done the response, or nil after a failure.
func (m *member) submitCommand(request machine.Request, isHighPriority bool, done func(response []byte)) {
	m.admitCommand(request, isHighPriority, done)
	m.wakeCore()
}

// admitCommand is submitCommand without the Core's step, so that further commands can share the entry.
func (m *member) admitCommand(request machine.Request, isHighPriority bool, done func(response []byte)) {
	arrivedAt := m.world.now
	command := core.Command{Request: request, HighPriority: isHighPriority, Done: func(response []byte, err error) {
		if err != nil {
			done(nil)
			return
		}
		m.group.reference.observeAcknowledgement(m, arrivedAt)
		// An empty response is a success.
		done(append([]byte{}, response...))
	}}
	if m.core.Submit(m.readClocks(), command) != nil {
		m.runAfter(0, func() { done(nil) })
		return
	}
	m.publishAdmission(request)
}

// submitToSelf is replica.Node.Submit. A few commands are delayed, and go to the
// leader of that time, because a role's goroutine can be preempted across a change of
// leadership, and then submits a relay or a decision that is out of date.
func (m *member) submitToSelf(payload []byte, done func(response []byte)) {
	w, request := m.world, machine.Request{Caller: machine.RoleSelf, Payload: payload}
	if m.group.route != nil {
		m.group.route(m.process, request, true, done)
		return
	}
	if w.now >= faultDuration || !w.drawPercent(w.stalePercent) {
		m.submitCommand(request, true, done)
		return
	}
	delay := w.drawDuration(0, maxMessageDelay)
	m.runAfter(delay, func() { done(nil) })
	w.scheduleEvent(delay, func() {
		if leader := m.group.drawLeader(); leader != nil {
			leader.deliverAction(func() { leader.submitCommand(request, true, func([]byte) {}) })
		}
	})
}

func (g *group) queryLinearizable(client caller, payload []byte, done func(response []byte)) {
	// Any member that has applied an entry may have shown it to a client, on a stream.
	visibleIndex := g.reference.index
	g.callWithRetries(client.process, g.drawLeader, func(server *member, reply func([]byte)) {
		barrier := func(err error) {
			if err != nil {
				return
			}
			server.runAfter(0, func() {
				if index := server.applier.GetPosition().GetCursor(); index < visibleIndex {
					g.world.failRun("S11", "%s reads at index=%d after a member applied index=%d",
						server.name, index, visibleIndex)
				}
				reply(server.runQuery(client.role, payload))
			})
		}
		// A refusal is left to the attempt's timeout.
		server.driveCore(func(now core.Instant) { _ = server.core.AddReadBarrier(now, barrier) })
	}, done)
}

func (g *group) queryStale(client caller, payload []byte, done func(response []byte)) {
	drawServer := func() *member { return drawElement(g.world, g.members) }
	g.callWithRetries(client.process, drawServer, func(server *member, reply func([]byte)) {
		if server.core.IsFenced() {
			return
		}
		if role, isLedger := server.role.(*ledgerRole); !isLedger || !role.forwardQuery(payload, reply) {
			reply(server.runQuery(client.role, payload))
		}
	}, done)
}

func (m *member) runQuery(role machine.Role, payload []byte) []byte {
	continuation := m.role.getStateMachine().Query(machine.Request{Caller: role, Payload: payload})
	response, err := continuation(m.store.History.GetReader())
	if m.checkStorage(err) {
		return nil
	}
	if m.applier.GetPosition().TimeMS == 0 {
		m.world.failRun("clock", "%s answers a query before its clock is set", m.name)
	}
	m.world.rules.checkSecrecy(m.name+" answers a query", response)
	return append([]byte{}, response...)
}

// subscription follows one stream for as long as isActive holds.
type subscription struct {
	subscriber *process
	stream     machine.Stream
	cursor     uint64
	isActive   func() bool
	// onRestart, if set, is called when the cursor has expired and moves to the tip.
	onRestart func()
	// handle takes an empty record as a heartbeat.
	handle func(cursor uint64, record []byte)
}

// publishRecords sends each subscriber what follows its cursor, so the next
// entry makes up for a lost message.
func (m *member) publishRecords() {
	g := m.group
	if !m.isLeading() || m.core.IsFenced() {
		return
	}
	type record struct {
		cursor uint64
		data   []byte
	}
	g.subscriptions = slices.DeleteFunc(g.subscriptions, func(s *subscription) bool { return !s.isActive() })
	for _, s := range g.subscriptions {
		var records []record
		err := m.store.History.GetReader().ReadRecords(s.stream, s.cursor, func(cursor uint64, data []byte) bool {
			records = append(records, record{cursor, data})
			return true
		})
		if rejection, _ := errors.AsType[*pb.Error](err); rejection.GetBackupCursor() != 0 {
			s.cursor = rejection.BackupCursor
			continue
		}
		if errors.Is(err, machine.ErrCursorExpired) {
			s.cursor = m.applier.GetPosition().GetCursor()
			if s.onRestart != nil {
				s.onRestart()
			}
			continue
		}
		if m.checkStorage(err) {
			return
		}
		records = append(records, record{cursor: m.applier.GetPosition().GetCursor()})
		m.world.sendThroughRelay(m.process, m.world.findRelay(s.subscriber, m), s.subscriber, func() {
			for _, next := range records {
				if next.cursor > s.cursor && s.isActive() {
					s.cursor = next.cursor
					s.handle(next.cursor, next.data)
				}
			}
		})
	}
}
