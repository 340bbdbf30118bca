package replica

import (
	"errors"
	"io/fs"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cervane/cervane/internal/replication/machine"
)

// failingMachine fails the next query of its group with the error in failure.
type failingMachine struct {
	machine.StateMachine
	failure *atomic.Pointer[error]
}

func (m failingMachine) Query(request machine.Request) machine.Continuation {
	if err := m.failure.Swap(nil); err != nil {
		return func(machine.HistoryReader) ([]byte, error) { return nil, *err }
	}
	return m.StateMachine.Query(request)
}

func TestQueryIsRetriedOnlyAfterATransientError(t *testing.T) {
	t.Parallel()
	var failure atomic.Pointer[error]
	g := startGroup(t, func(config *Config) { config.StateMachine = failingMachine{config.StateMachine, &failure} })
	failure.Store(new(error(&fs.PathError{Op: "read", Path: "1.data", Err: syscall.ETIMEDOUT})))
	_, err := g.client.Query(t.Context(), []byte("key"), Linearizable)
	requireNoError(t, err)

	failure.Store(new(errors.New("record is malformed")))
	if _, err := g.client.Query(t.Context(), []byte("key"), Linearizable); err == nil {
		t.Error("Query = nil after a permanent error, expected that error")
	}
}
