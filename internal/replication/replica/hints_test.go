package replica

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
)

// echoPredictor gives each request's payload as its hint.
type echoPredictor struct{}

func (echoPredictor) PredictRecords(admissions machine.Admissions, _ machine.HistoryReader) (hints []machine.Hint, _ error) {
	for _, request := range admissions.Requests {
		hints = append(hints, machine.Hint{Cursor: request.Cursor, Data: request.Payload})
	}
	return hints, nil
}

func TestHintsFollowTheLeaderAndNameTheirEntries(t *testing.T) {
	t.Parallel()
	entryCursors := make(chan uint64, 3)
	var awaitedKey atomic.Value
	g := startGroup(t, func(config *Config) {
		config.CommitDelay = 100 * time.Millisecond
		config.Hooks.NewPredictor = func() machine.Predictor { return echoPredictor{} }
		config.Hooks.OnApplied = func(entry *machine.Entry) {
			if len(entry.Requests) > 0 && awaitedKey.CompareAndSwap(string(entry.Requests[0].Payload), "") {
				entryCursors <- entry.Index
			}
		}
	})
	var lastHint atomic.Pointer[machine.Hint]
	var endCount atomic.Int64
	go g.newClient(Caller{Role: machine.RoleFinder}).SubscribeHints(t.Context(), //nolint:errcheck // It ends with the test.
		func(hint machine.Hint) { lastHint.Store(&hint) }, func() { endCount.Add(1) })
	keyCount := 0
	waitForHint := func() {
		waitUntil(t, "a hint with the cursor of its entry", func() bool {
			keyCount++
			key := fmt.Sprint("key", keyCount)
			awaitedKey.Store(key)
			g.addKey(key)
			cursor, hint := <-entryCursors, lastHint.Load()
			return hint != nil && string(hint.Data) == key && hint.Cursor == cursor
		})
	}
	waitForHint()
	leader, _ := g.waitForLeader()
	previousEndCount := endCount.Load()
	g.killMember(leader)
	waitForHint()
	if endCount.Load() == previousEndCount {
		t.Error("the stream of the lost leader has not ended")
	}

	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if err := g.client.SubscribeHints(ctx, func(machine.Hint) {}, func() {}); err == nil || ctx.Err() != nil {
		t.Errorf("a gateway's subscription ended with error=%v, expected a refusal", err)
	}
}

func TestResendDelayLetsAnotherClientRepeatItsCommandFirst(t *testing.T) {
	t.Parallel()
	g := startGroup(t, func(config *Config) { config.CommitDelay = 100 * time.Millisecond })
	delayed := NewClient(ClientConfig{
		Group: testGroupName, Members: g.dialMembers(Caller{Role: machine.RoleCoordinator}), SubmitTimeout: testTimeout,
		ResendDelay: time.Second,
	})
	t.Cleanup(delayed.Close)
	_, err := delayed.Execute(t.Context(), []byte("first"), PriorityNormal)
	requireNoError(t, err)
	leader, _ := g.waitForLeader()
	g.killMember(leader)
	responses := make(chan []byte, 1)
	delayed.Submit([]byte("reservation"), PriorityNormal, func(response []byte, _ error) { responses <- response })
	g.addKey("election")
	postOrdinal := g.addKey("post")
	if response := <-responses; len(response) == 0 || binary.BigEndian.Uint64(response) < postOrdinal {
		t.Errorf("the delayed command has response=%v, expected an ordinal after %d", response, postOrdinal)
	}
}
