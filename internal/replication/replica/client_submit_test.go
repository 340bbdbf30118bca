package replica

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
)

// silentConnection opens no stream.
type silentConnection struct{ grpc.ClientConnInterface }

func (silentConnection) NewStream(ctx context.Context, _ *grpc.StreamDesc, _ string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestOnlyATransferHasATimeoutThatCoversItsPayload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		client := NewClient(ClientConfig{Group: testGroupName, Members: []grpc.ClientConnInterface{silentConnection{}}})
		defer client.Close()
		const transferSeconds = 100
		for _, priority := range []Priority{PriorityTransfer, PriorityHigh, PriorityTransfer, PriorityNormal, PriorityNormal} {
			expected, startedAt := defaultSubmitTimeout, time.Now()
			if priority == PriorityTransfer {
				expected += transferSeconds * time.Second
			}
			client.Submit(make([]byte, transferSeconds*minTransferBitsPerSecond/8), priority, func(_ []byte, err error) {
				if actual := time.Since(startedAt); actual != expected || !errors.Is(err, errSubmitTimeout) {
					t.Errorf("priority=%d ended after %s with err=%v, expected a timeout after %s", priority, actual, err, expected)
				}
			})
			time.Sleep(time.Second)
		}
		time.Sleep(2 * transferSeconds * time.Second)
		if client.commands.hasCommands() {
			t.Error("a command has not timed out")
		}
	})
}
