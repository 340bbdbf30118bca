package sim

import (
	"bytes"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
)

// steppedGroup runs a group without members: its reference is the only copy, as
// if its replication were perfect, and commits once in each step of a Cluster.
type steppedGroup struct {
	// IsDown stops the group. Requests queue up and commit when it returns, and queries get no answer.
	IsDown bool
	// SkewMS is added to the Cluster's clock.
	SkewMS int64

	cluster *Cluster
	group   *group
	// ledger is the group's ledger ID, or 0 for the shard.
	ledger uint32
	inbox  []*Message
}

func (s *steppedGroup) attachGroup(cluster *Cluster, g *group, ledger uint32) {
	*s = steppedGroup{cluster: cluster, group: g, ledger: ledger, SkewMS: g.config.ClockSkew.Milliseconds()}
	g.stepped = s
}

// GetTimeMS returns the group's clock at its last entry.
func (s *steppedGroup) GetTimeMS() int64 { return s.group.reference.timeMS }

func (s *steppedGroup) readClockMS() int64 { return s.cluster.GetNowMS() + s.SkewMS }

// submitCommand passes request through Cluster.Intercept and queues it.
func (s *steppedGroup) submitCommand(request machine.Request, isHighPriority bool, done func(response []byte)) {
	message := &Message{
		Ledger: s.ledger, Request: request, IsNewWork: !isHighPriority, respond: done,
		CommitAtMS: s.cluster.GetNowMS() + s.group.config.CommitDelay.Milliseconds(),
	}
	if s.cluster.Intercept != nil {
		s.cluster.Intercept(message)
	}
	switch {
	case message.IsRefused:
		done(nil)
	case !message.IsLost:
		s.inbox = append(s.inbox, message)
	}
}

func (s *steppedGroup) submitToSelf(payload []byte, done func(response []byte)) {
	s.submitCommand(machine.Request{Caller: machine.RoleSelf, Payload: payload}, true, done)
}

// answerQuery returns nil while the group is down.
func (s *steppedGroup) answerQuery(payload []byte) []byte {
	if s.IsDown {
		return nil
	}
	return s.group.reference.runQuery(payload)
}

// commitDueMessages applies the messages that are due, as one entry.
func (s *steppedGroup) commitDueMessages() {
	var due []*Message
	nowMS := s.cluster.GetNowMS()
	s.inbox = slices.DeleteFunc(s.inbox, func(message *Message) bool {
		isDue := !message.IsHeld && message.CommitAtMS <= nowMS
		if isDue {
			due = append(due, message)
		}
		return isDue
	})
	if len(due) == 0 && nowMS%idleIntervalMS != 0 {
		return
	}
	requests := make([]machine.Request, len(due))
	for index, message := range due {
		requests[index] = message.Request
	}
	for index, response := range s.applyEntry(s.readClockMS(), requests...) {
		if !due[index].IsResponseLost {
			due[index].respond(response)
		}
	}
}

func (s *steppedGroup) applyEntry(timeMS int64, requests ...machine.Request) [][]byte {
	r := s.group.reference
	entry := machine.Entry{
		Version: machine.NewestVersion, Index: r.index + 1, TimeMS: max(r.timeMS, timeMS), Requests: requests,
	}
	_, _ = s.cluster.world.entropy.Read(entry.Entropy[:]) // ChaCha8 never fails.
	responses, records := r.executeEntry(&entry)
	if notices := records[machine.StreamNotices]; s.ledger != 0 && notices != nil {
		s.cluster.Shard.deliverNotices(notices)
	}
	return responses
}

// replaceStateMachine restores a snapshot of source into fresh, as a restarted replica does.
func (w *world) replaceStateMachine(source *reference, fresh machine.StateMachine) {
	var snapshot bytes.Buffer
	w.requireNoError(source.stateMachine.Snapshot()(&snapshot))
	w.requireNoError(fresh.Restore(&snapshot))
	source.stateMachine = fresh
}

// ExpireHistory discards all that the group has archived, also what unfinished cycles would retain.
func (s *steppedGroup) ExpireHistory() {
	r := s.group.reference
	r.history.BeginEntry(r.index, r.timeMS, r.timeMS)
}
