package replica

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// failingTransfers is a connection on which every snapshot transfer fails.
type failingTransfers struct {
	grpc.ClientConnInterface
	observeAttempt func()
}

func (c failingTransfers) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	if strings.HasSuffix(method, "/InstallSnapshot") {
		c.observeAttempt()
		return nil, status.Error(codes.Aborted, "no space left on device")
	}
	return c.ClientConnInterface.NewStream(ctx, description, method, options...)
}

func TestFailedSnapshotTransfersBackOff(t *testing.T) {
	var mutex sync.Mutex
	attemptTimes := map[uint64][]time.Time{}
	g := startGroup(t, func(config *Config) {
		senderID := config.MemberID
		for index, connection := range config.Members {
			config.Members[index] = failingTransfers{connection, func() {
				mutex.Lock()
				defer mutex.Unlock()
				attemptTimes[senderID] = append(attemptTimes[senderID], time.Now())
			}}
		}
	})
	_, followers := g.waitForLeader()
	g.killMember(followers[0])
	requireNoError(t, os.RemoveAll(followers[0].directory))
	for round := range 3 {
		g.addKey(fmt.Sprint(round))
		for _, member := range g.members {
			if member.node != nil {
				member.node.takeSnapshot(true)
			}
		}
	}
	g.startMember(followers[0])

	const attemptCount = 5
	var times []time.Time
	waitUntil(t, "five attempts of one sender", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		for _, senderTimes := range attemptTimes {
			if len(senderTimes) >= attemptCount {
				times = slices.Clone(senderTimes)
			}
		}
		return times != nil
	})
	// The sum of the four pauses is 15 times the first. A new term would skip one of them.
	if duration := times[attemptCount-1].Sub(times[0]); duration < 7*minTransferBackoff {
		t.Errorf("%d attempts took %s, expected at least %s", attemptCount, duration, 7*minTransferBackoff)
	}
}
