package core

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// checkpointInterval is the distance between the log indexes at which members compare digests.
	checkpointInterval = 32
	// maxCheckpointCount covers a minute of entries at the highest rate.
	maxCheckpointCount = 512
)

// Checkpoint is a member's digest after the entry at Index.
type Checkpoint struct {
	Index, Digest uint64
}

// digestingHistory hashes everything that the state machine writes. Events carry
// the figures that hold after them, so a difference in memory changes the digest
// as soon as it has any effect.
type digestingHistory struct {
	machine.History
	hash xxhash.Digest
	// idSum has the hashes of the rows, and of the used IDs if sumsIDs. Unlike hash, it does not depend on their order.
	idSum   uint64
	sumsIDs bool
	scratch [64]byte
}

// beginEntry chains the entry's writes to the digest of all earlier ones.
func (h *digestingHistory) beginEntry(history machine.History, previousDigest uint64, version uint8) {
	h.History, h.idSum, h.sumsIDs = history, 0, version >= machine.VersionUnorderedIDDigest
	h.hash.ResetWithSeed(previousDigest)
}

func (h *digestingHistory) getDigest() uint64 { return h.hash.Sum64() + h.idSum }

// Writes to an xxhash.Digest do not fail.
func (h *digestingHistory) addBytes(data []byte) { _, _ = h.hash.Write(data) }

func (h *digestingHistory) Put(key, value []byte) {
	h.addBytes(key)
	h.addBytes(value)
	h.History.Put(key, value)
}

func (h *digestingHistory) Append(stream machine.Stream, record []byte) {
	h.addBytes(record)
	h.History.Append(stream, record)
}

func (h *digestingHistory) PutID(key machine.IDKey, record machine.IDRecord) {
	encoded := binary.LittleEndian.AppendUint64(append(h.scratch[:0], key[:]...), record.Digest)
	encoded = binary.LittleEndian.AppendUint64(encoded, record.Cursor)
	encoded = binary.LittleEndian.AppendUint64(encoded, uint64(record.Detail)<<16|uint64(record.Verdict))
	if h.sumsIDs {
		h.idSum += xxhash.Sum64(encoded)
	} else {
		h.addBytes(encoded)
	}
	h.History.PutID(key, record)
}

func (h *digestingHistory) GetRows() machine.RowStore {
	return digestingRows{RowStore: h.History.GetRows(), sum: &h.idSum}
}

// digestingRows adds the hash of each write to sum.
type digestingRows struct {
	machine.RowStore
	sum *uint64
}

func (r digestingRows) PutRows(rows []machine.Row) {
	for index := range rows {
		*r.sum += hashRow(&rows[index])
	}
	r.RowStore.PutRows(rows)
}

func (r digestingRows) ExpireRows(horizonMS int64) {
	*r.sum += hashRow(&machine.Row{ExpiryMS: horizonMS})
	r.RowStore.ExpireRows(horizonMS)
}

func hashRow(row *machine.Row) uint64 {
	var encoded [32]byte
	for index, word := range [...]uint64{row.Key.High, row.Key.Low, uint64(row.ExpiryMS), xxhash.Sum64(row.Value)} {
		binary.LittleEndian.PutUint64(encoded[8*index:], word)
	}
	return xxhash.Sum64(encoded[:])
}

// digestState is what a member has learned by comparing digests.
type digestState struct {
	// checkpoints holds the member's latest ones, in index order.
	checkpoints []Checkpoint
	// mismatchCount counts the comparisons that failed.
	mismatchCount uint64
	// hasRestarted is true once the member has applied an entry of machine.VersionDigestRestart.
	hasRestarted bool
}

// peerDigest is the comparison with one peer, in its present incarnation.
type peerDigest struct {
	incarnation uint64
	// pending is a checkpoint of the peer that this member has not reached.
	pending Checkpoint
	// matchedIndex and mismatchedIndex are those of the last equal and the first unequal checkpoint, or 0.
	matchedIndex, mismatchedIndex uint64
}

func (c *Core) recordCheckpoint(checkpoint Checkpoint) {
	if !c.digests.hasRestarted && c.applied.Version >= machine.VersionDigestRestart {
		c.digests.hasRestarted, c.digests.checkpoints = true, nil
		for _, other := range c.peers {
			other.digest = peerDigest{}
		}
	}
	if checkpoint.Index > c.getLastCheckpoint().Index {
		kept := c.digests.checkpoints
		c.digests.checkpoints = append(kept[max(len(kept)-maxCheckpointCount+1, 0):], checkpoint)
	}
}

func (c *Core) getLastCheckpoint() Checkpoint {
	if count := len(c.digests.checkpoints); count > 0 {
		return c.digests.checkpoints[count-1]
	}
	return Checkpoint{}
}

// getConfirmedIndex returns the last index at which a majority is known to have had this member's digest.
func (c *Core) getConfirmedIndex() uint64 {
	if !c.digests.hasRestarted {
		return 0
	}
	indexes := []uint64{c.getLastCheckpoint().Index}
	for _, other := range c.peers {
		indexes = append(indexes, other.digest.matchedIndex)
	}
	slices.Sort(indexes)
	return indexes[(len(indexes)-1)/2]
}

// compareDigests handles the checkpoint in a peer's answer. A member that a
// majority contradicts fails as corrupt, so that its state is replaced. Without
// such a majority nobody can tell which state is right, and only the alert fires.
func (c *Core) compareDigests(sender *peer, answer *pb.MemberReport) {
	state := &sender.digest
	if state.incarnation != answer.GetIncarnation() {
		*state = peerDigest{incarnation: answer.GetIncarnation()}
	}
	if state.pending.Index <= c.getLastCheckpoint().Index {
		c.compareCheckpoint(sender, state.pending)
		state.pending = Checkpoint{Index: answer.GetCheckpointIndex(), Digest: answer.GetCheckpointDigest()}
		c.compareCheckpoint(sender, state.pending)
	}
	// This member may hold the only copy of the commit that the majority has lost. A peer sets its clock once its survey
	// shows no loss.
	if answer.GetCommittedTimeMs() == LostCommitBound.TimeMS || !answer.GetHasInitializedClock() || c.getDataLoss() != "" {
		return
	}
	if c.digests.hasRestarted && state.mismatchedIndex != 0 && answer.GetConfirmedIndex() >= state.mismatchedIndex {
		cause := ErrContradicted
		if !answer.GetIsFenced() && c.hasOtherTermID(answer) {
			cause = ErrSupersededHistory
		}
		c.err = fmt.Errorf("the state differs from that of a majority at index=%d: %w", state.mismatchedIndex, cause)
	}
}

func (c *Core) compareCheckpoint(sender *peer, reported Checkpoint) {
	position, isFound := slices.BinarySearchFunc(c.digests.checkpoints, reported.Index,
		func(own Checkpoint, index uint64) int { return cmp.Compare(own.Index, index) })
	switch state := &sender.digest; {
	case !isFound:
	case c.digests.checkpoints[position] == reported:
		state.matchedIndex = max(state.matchedIndex, reported.Index)
	default:
		c.digests.mismatchCount++
		if state.mismatchedIndex == 0 {
			state.mismatchedIndex = reported.Index
			c.config.Logger.Error("state differs from a peer's", "peer_id", sender.id, "index", reported.Index)
		}
	}
}
