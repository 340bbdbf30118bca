package core

import (
	"bytes"
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

const maxPendingReads = 4096

// reads holds the read barriers. Those that arrive during one quorum round
// share the next.
//
// A confirmed read runs after the entries that have been released, not after all
// that are committed: an entry that still waits out its commit delay has not
// taken effect, and has been acknowledged to nobody. It does wait for the committed
// entries that Raft withholds, as it does until they are on this member's disk: a
// follower may have applied and streamed those.
type reads struct {
	waiting, confirming, confirmed []ReadBarrier

	// context and term identify the round of the confirming reads.
	context    []byte
	term       uint64
	roundCount uint64
	// commitIndex was committed when the round of the confirmed reads began.
	commitIndex uint64
}

// AddReadBarrier admits barrier or returns ErrNotLeader or ErrOverloaded.
func (c *Core) AddReadBarrier(now Instant, barrier ReadBarrier) error {
	c.now = now
	r := &c.reads
	switch {
	case !c.leadership.isLeading:
		return ErrNotLeader
	case len(r.waiting)+len(r.confirming) >= maxPendingReads:
		return ErrOverloaded
	}
	r.waiting = append(r.waiting, barrier)
	return nil
}

func (c *Core) issueReads() {
	r := &c.reads
	if r.term != c.hardState.GetTerm() {
		// Raft forgets a round when the term changes.
		r.term = c.hardState.GetTerm()
		r.waiting, r.confirming = append(r.confirming, r.waiting...), nil
	}
	if len(r.waiting) == 0 || len(r.confirming) > 0 || !c.leadership.isReady || c.state.RaftState != raft.StateLeader {
		return
	}
	if len(r.confirmed) > 0 && c.pipeline.receivedIndex < r.commitIndex {
		return // Another round would keep raising commitIndex.
	}
	r.confirming, r.waiting = r.waiting, nil
	r.roundCount++
	r.context = binary.LittleEndian.AppendUint64(nil, r.roundCount)
	c.callRaft(func() { c.raft.ReadIndex(r.context) })
}

func (c *Core) confirmReads(readState raft.ReadState) {
	r := &c.reads
	if bytes.Equal(readState.RequestCtx, r.context) {
		r.confirmed, r.confirming = append(r.confirmed, r.confirming...), nil
		r.commitIndex = readState.Index
	}
}

func (c *Core) releaseReads() {
	if len(c.reads.confirmed) > 0 && c.pipeline.receivedIndex >= c.reads.commitIndex {
		c.output.Tasks = append(c.output.Tasks, Task{kind: taskRead, reads: c.reads.confirmed})
		c.reads.confirmed = nil
	}
}

func (c *Core) failReads() {
	r := &c.reads
	c.output.Tasks = append(c.output.Tasks,
		Task{kind: taskFail, reads: slices.Concat(r.confirmed, r.confirming, r.waiting)})
	r.waiting, r.confirming, r.confirmed = nil, nil, nil
}
