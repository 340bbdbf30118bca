package replica

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"time"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// followerBackoff is the time for which a client avoids a follower that has failed a query.
const followerBackoff = 10 * time.Second

// queryFollower makes one attempt at a follower. isAnswered is false if there is none, or if it fails, lags or is silent
// for memberTimeout.
func (c *Client) queryFollower(ctx context.Context, payload []byte) (answer []byte, isAnswered bool) {
	index, hasFollower := c.leaders.selectFollower()
	if !hasFollower {
		return nil, false
	}
	startedAt := time.Now()
	answer, err := c.receiveFollowerAnswer(ctx, c.members[index], payload)
	// The leader would repeat a permanent error. A caller that leaves early says nothing about the follower.
	if err != nil && getPermanentError(err) == nil && (ctx.Err() == nil || time.Since(startedAt) > memberTimeout) {
		c.leaders.avoidFollower(index)
	}
	return answer, err == nil
}

func (c *Client) receiveFollowerAnswer(ctx context.Context, follower pb.GroupServiceClient, payload []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(memberTimeout, cancel)
	defer silence.Stop()
	isTransferring, hasFlag := ctx.Value(transferFlagKey{}).(*atomic.Bool)
	if !hasFlag {
		isTransferring = new(atomic.Bool)
	}
	defer isTransferring.Store(false)
	stream, err := follower.Query(ctx, &pb.GroupQuery{Payload: payload, OnFollower: true})
	var answer bytes.Buffer
	for err == nil {
		var chunk *pb.GroupChunk
		chunk, err = witnessingStream{stream, c.config.OnCommitted}.Recv()
		silence.Reset(memberTimeout)
		answer.Write(chunk.GetData())
		isTransferring.Store(answer.Len() > 0)
	}
	if err != io.EOF { //nolint:errorlint // gRPC returns io.EOF itself.
		return nil, err
	}
	return answer.Bytes(), nil
}

// selectFollower returns the index of the first usable follower after the leader. All clients thereby choose the same
// one, so that only that replica caches the history by account.
func (t *leaderTracker) selectFollower() (index int, isFound bool) {
	leader := t.getLeader()
	if leader.route == nil {
		return 0, false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for distance := range len(t.claims) {
		index = (leader.route.replicaIndex + 1 + distance) % len(t.claims)
		claim := t.claims[index]
		if claim.GetTerm() == leader.term && !claim.GetIsLeader() && time.Now().After(t.avoidedUntil[index]) {
			return index, true
		}
	}
	return 0, false
}

func (t *leaderTracker) avoidFollower(index int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.avoidedUntil[index] = time.Now().Add(followerBackoff)
}
