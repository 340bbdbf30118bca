package sim

import (
	"slices"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/settlement/wire"
)

// Message is one request on its way to a group's log.
type Message struct {
	// Ledger is the destination, or 0 for the shard.
	Ledger uint32
	machine.Request
	// IsNewWork is true if an overloaded ledger may refuse the message.
	IsNewWork bool
	// CommitAtMS is the earliest time, on the Cluster's clock, at which it is applied.
	CommitAtMS int64
	// IsLost loses the request, and IsResponseLost its response, without notice to the sender.
	IsLost, IsResponseLost bool
	// IsRefused loses the request and reports the failure to the sender.
	IsRefused bool

	// isHeld leaves the call of schedule to HoldMessages.
	isHeld   bool
	schedule func()
}

// route carries the requests to one group of a Cluster. It never retries, so the sender sees each injected fault.
type route struct {
	cluster     *Cluster
	member      *member
	ledger      uint32
	commitDelay time.Duration
}

// sendMessage passes request through Cluster.Intercept, and schedules its delivery at the end of a later step.
func (r *route) sendMessage(sender *process, request machine.Request, isHighPriority bool, done func(response []byte)) {
	c, incarnation := r.cluster, sender.incarnation
	message := &Message{
		Ledger: r.ledger, Request: request, IsNewWork: !isHighPriority,
		CommitAtMS: c.GetNowMS() + r.commitDelay.Milliseconds(),
	}
	respond := func(response []byte) {
		if sender.incarnation == incarnation && !message.IsResponseLost {
			sender.runAfter(0, func() { done(response) })
		}
	}
	deliver := func() {
		// A crash of the shard loses its uncommitted proposals.
		if r.ledger != 0 || sender.incarnation == incarnation {
			r.member.deliverAction(func() {
				r.member.admitCommand(request, isHighPriority, respond)
				r.member.runAfter(0, r.member.wakeCore)
			})
		}
	}
	message.schedule = func() {
		commitAtMS := (max(message.CommitAtMS, c.GetNowMS()+1) + StepMS - 1) / StepMS * StepMS
		c.world.scheduleEvent(time.Duration(commitAtMS)*time.Millisecond-c.world.getWallTime(), deliver)
	}
	if c.Intercept != nil {
		c.Intercept(message)
	}
	switch {
	case message.IsRefused:
		done(nil)
	case !message.IsLost && !message.isHeld:
		message.schedule()
	}
}

// HoldMessages holds each later message that matches, until the result is
// called. That ends the interception and returns the number that were held.
func (c *Cluster) HoldMessages(matches func(message *Message) bool) (release func() int) {
	var held []*Message
	c.Intercept = func(message *Message) {
		if matches(message) {
			message.isHeld = true
			held = append(held, message)
		}
	}
	return func() int {
		c.Intercept = nil
		for _, message := range held {
			message.schedule()
		}
		return len(held)
	}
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
