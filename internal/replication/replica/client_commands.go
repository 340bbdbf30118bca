package replica

import (
	"sync"
	"time"

	"github.com/cervane/cervane/internal/base/wait"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// maxClientBytes bounds a client's unanswered commands. The part above
	// maxClientNormalBytes is kept for those of high priority.
	maxClientBytes       = 96 << 20
	maxClientNormalBytes = 48 << 20
	// callOverheadBytes makes the byte limits bound the number of commands too.
	callOverheadBytes = 256
)

// commandCall is a submitted command. Its zero value marks one that has ended.
type commandCall struct {
	command   *pb.GroupCommand
	deadline  time.Time
	callback  ResendCallback
	sendCount int
	// isTransfer is true for PriorityTransfer. The deadlines of the other calls ascend.
	isTransfer bool
}

func getCallBytes(command *pb.GroupCommand) int { return len(command.GetPayload()) + callOverheadBytes }

// commandTable holds a client's unanswered commands in submission order.
type commandTable struct {
	// added is signalled after each addition.
	added chan struct{}

	mutex sync.Mutex
	// calls[i] has the ID firstID + i. calls[0] has not ended.
	calls    []commandCall
	firstID  uint64
	bytes    int
	isClosed bool
}

func newCommandTable() *commandTable {
	return &commandTable{added: make(chan struct{}, 1)}
}

// addCommand assigns the command's ID.
func (t *commandTable) addCommand(call commandCall) error {
	command, limit := call.command, maxClientNormalBytes
	if command.GetHighPriority() {
		limit = maxClientBytes
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case t.isClosed:
		return ErrUnavailable
	case t.bytes+getCallBytes(command) > limit:
		return ErrOverloaded
	}
	t.bytes += getCallBytes(command)
	command.Id = t.firstID + uint64(len(t.calls))
	t.calls = append(t.calls, call)
	wait.NotifyWaiter(t.added)
	return nil
}

func (t *commandTable) hasCommands() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.calls) > 0
}

// takeUnsent returns about one message of the commands from fromID on, and the
// ID that follows them. The caller sends the message copyCount times.
func (t *commandTable) takeUnsent(fromID uint64, copyCount int) (commands []*pb.GroupCommand, nextID uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := int(max(fromID, t.firstID) - t.firstID)
	for bytes := 0; index < len(t.calls) && bytes < targetMessageBytes; index++ {
		if call := &t.calls[index]; call.command != nil {
			call.sendCount += copyCount
			commands = append(commands, call.command)
			bytes += getCallBytes(call.command)
		}
	}
	return commands, t.firstID + uint64(index)
}

// removeCommand ends the command, unless a duplicate reply or its deadline already has.
func (t *commandTable) removeCommand(id uint64) (call commandCall, isPending bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if id < t.firstID || id-t.firstID >= uint64(len(t.calls)) || t.calls[id-t.firstID].command == nil {
		return commandCall{}, false
	}
	return t.removeLocked(int(id - t.firstID)), true
}

func (t *commandTable) removeLocked(index int) commandCall {
	call := t.calls[index]
	t.calls[index] = commandCall{}
	t.bytes -= getCallBytes(call.command)
	for len(t.calls) > 0 && t.calls[0].command == nil {
		t.calls = t.calls[1:]
		t.firstID++
	}
	return call
}

// removeExpired also returns the time of its next call. timeout is the least one of a new command.
func (t *commandTable) removeExpired(now time.Time, timeout time.Duration) (expired []commandCall, nextDeadline time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	nextDeadline = now.Add(timeout)
	for id := t.firstID; id < t.firstID+uint64(len(t.calls)); id = max(id+1, t.firstID) {
		switch call := &t.calls[id-t.firstID]; {
		case call.command == nil:
		case !call.deadline.After(now):
			expired = append(expired, t.removeLocked(int(id-t.firstID)))
		default:
			if call.deadline.Before(nextDeadline) {
				nextDeadline = call.deadline
			}
			if !call.isTransfer {
				return expired, nextDeadline
			}
		}
	}
	return expired, nextDeadline
}

// close ends every command, and refuses later ones.
func (t *commandTable) close() (remaining []commandCall) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	for len(t.calls) > 0 {
		remaining = append(remaining, t.removeLocked(0))
	}
	return remaining
}
