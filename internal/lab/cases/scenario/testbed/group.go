package testbed

import (
	"bytes"
	"slices"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage/memory"
)

// group stands in for the replicas of one state machine.
type group struct {
	// IsDown stops the group. Requests queue up and commit when it returns, and queries get no answer.
	IsDown bool
	// SkewMS is added to the Bed's clock.
	SkewMS int64

	bed          *Bed
	stateMachine machine.StateMachine
	history      *memory.History
	inbox        []*Message
	index        uint64
	timeMS       int64
	// receiveRecord is called for each record of an entry.
	receiveRecord func(stream machine.Stream, record []byte)
}

// GetTimeMS returns the group's clock at its last entry.
func (g *group) GetTimeMS() int64 { return g.timeMS }

// commitDueMessages applies the messages that are due, as one entry.
func (g *group) commitDueMessages() {
	var due []*Message
	g.inbox = slices.DeleteFunc(g.inbox, func(message *Message) bool {
		isDue := !message.IsHeld && message.CommitAtMS <= g.bed.nowMS
		if isDue {
			due = append(due, message)
		}
		return isDue
	})
	if len(due) == 0 && g.bed.nowMS%idleIntervalMS != 0 {
		return
	}
	requests := make([]machine.Request, len(due))
	for index, message := range due {
		requests[index] = message.Request
	}
	for index, response := range g.applyEntry(g.bed.nowMS+g.SkewMS, requests...) {
		if !due[index].IsResponseLost {
			due[index].respond(response)
		}
	}
}

func (g *group) applyEntry(timeMS int64, requests ...machine.Request) [][]byte {
	g.index++
	g.timeMS = max(g.timeMS, timeMS)
	responses := g.history.Apply(g.stateMachine, &machine.Entry{
		Index: g.index, TimeMS: g.timeMS, Entropy: g.bed.drawEntropy(), Requests: requests, NeedsResponses: true,
	})
	for stream := range machine.StreamCount {
		g.bed.requireNoError(g.history.GetReader().ReadRecords(stream, g.index-1, func(_ uint64, record []byte) bool {
			g.receiveRecord(stream, record)
			return true
		}))
	}
	return responses
}

func (g *group) executeQuery(payload []byte) []byte {
	response, err := g.stateMachine.Query(machine.Request{Caller: machine.RoleGateway, Payload: payload})(g.history.GetReader())
	g.bed.requireNoError(err)
	return response
}

// replaceStateMachine restores a snapshot into fresh, as a restarted replica does.
func (g *group) replaceStateMachine(fresh machine.StateMachine) {
	var snapshot bytes.Buffer
	g.bed.requireNoError(g.stateMachine.Snapshot()(&snapshot))
	g.bed.requireNoError(fresh.Restore(&snapshot))
	g.stateMachine = fresh
}

// ExpireHistory discards what the group has archived, as its retention period does.
func (g *group) ExpireHistory() {
	g.history.BeginEntry(g.index, g.timeMS, g.timeMS)
}
