package core

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	archiveProbeInterval = 100 * time.Millisecond
	// archiveSilenceTimeout leaves most of the lease for a change of the route.
	archiveSilenceTimeout = 200 * time.Millisecond
	// archiveResponseTimeout is the silence after which the requests in flight count as lost.
	archiveResponseTimeout = 5 * time.Second
	// The archive may wait for another group's sync during 1/commitDelayPerSyncDelay of the commit delay beyond
	// archiveRoundReserve. See journal/decisions/shared-archive-syncs.md.
	archiveRoundReserve     = 20 * time.Millisecond
	commitDelayPerSyncDelay = 4
	// archiveSnapshotInterval separates the end of a snapshot's transfer from the next one.
	archiveSnapshotInterval = time.Second
	// maxArchiveBacklogBytes bounds the log that a leader keeps for an archive that is behind or down.
	maxArchiveBacklogBytes = 256 << 20
	// maxRenewalDistance bounds the entries that a start reads. Each response of the archive leads to a renewal.
	maxRenewalDistance = 32
)

// archiveLink is a leader's replication to the log archive. Like a follower, the archive receives each entry when it is
// proposed, so its write overlaps the Raft round.
type archiveLink struct {
	// term is 0 unless the replica leads a group that has an archive.
	term uint64
	// nextIndex is the next entry to send, or 0 while the leader probes.
	nextIndex uint64
	// chainStart goes into the next append.
	chainStart *pb.ArchiveChainStart
	// unwritten holds the entries of term that the store may lack.
	unwritten []*raftpb.Entry

	// Responses up to ignoredSequence concern requests that precede the present probes or appends.
	sequence, ignoredSequence uint64
	inflight                  []archiveAppend
	inflightBytes             int
	nextProbeAt, respondedAt  time.Duration
	// waitingSince is the time of the first request that no append's response has covered, or never.
	waitingSince time.Duration

	// response is the last one of term, or nil.
	response *pb.ArchiveResponse
	// acknowledged is the last append that the archive has made durable.
	acknowledged archiveAppend
	// conflictIndex is 0 unless the archive has a commit that the log lacks. It is then the next entry at that time.
	conflictIndex uint64
	// nextSnapshotAt is never during a transfer.
	nextSnapshotAt time.Duration
}

// archiveAppend describes one request with entries.
type archiveAppend struct {
	sequence uint64
	sentAt   time.Duration
	bytes    int
	last     logPosition
	// timeMS is the latest time of its entries, or 0.
	timeMS int64
	// isCurrent is true if last was the end of the log at sentAt.
	isCurrent bool
}

// startArchiveLease follows a start or a snapshot, whose last entries may have renewed the lease.
func (c *Core) startArchiveLease() {
	c.lease.releaseIndex = max(c.lease.releaseIndex, c.getCommitIndex())
	if c.config.HasArchive {
		c.lease.endsAt = c.now.Monotonic + ArchiveLeaseDuration
	}
}

// restoreLeaseHolder finds the last renewal in the log of a replica that starts.
func (c *Core) restoreLeaseHolder() {
	for distance := range min(maxRenewalDistance, c.last.index) {
		var isMarked bool
		if c.lease.archiveID, isMarked = decodeLeaseMark(c.readStoredEntry(c.last.index - distance)); isMarked {
			return
		}
	}
}

// ChangeArchive reports that the group has got a log archive, or another one.
func (c *Core) ChangeArchive(now Instant) {
	c.now, c.config.HasArchive = now, true
	c.resetArchiveLink(0)
}

// updateArchiveTerm follows each change of Raft's state.
func (c *Core) updateArchiveTerm() {
	var term uint64
	if c.config.HasArchive && c.state.RaftState == raft.StateLeader {
		term = c.hardState.GetTerm()
	}
	if term != c.archive.term {
		c.resetArchiveLink(term)
	}
}

func (c *Core) resetArchiveLink(term uint64) {
	previous, now := c.archive, c.now.Monotonic
	c.archive = archiveLink{
		term: term, sequence: previous.sequence, ignoredSequence: previous.sequence, waitingSince: now,
		acknowledged: archiveAppend{timeMS: c.applied.TimeMS}, nextSnapshotAt: previous.nextSnapshotAt,
	}
	c.lease.discardTokens()
	c.lease.attachedUntil = 0
	if term != 0 {
		c.lease.graceEndsAt = now + maxArchiveLatency
	}
}

// observeEntriesForArchive takes the entries that the replica appends to its log.
func (c *Core) observeEntriesForArchive(entries []*raftpb.Entry) {
	c.updateArchiveTerm()
	c.lease.observeEntries(c.now.Monotonic, entries)
	if c.archive.term != 0 {
		c.archive.unwritten = append(c.archive.unwritten, entries...)
	}
}

// advanceArchive needs no deadline of its own, because a leader ticks at least once per archiveProbeInterval.
func (c *Core) advanceArchive() {
	c.updateArchiveTerm()
	a, now := &c.archive, c.now.Monotonic
	if a.term == 0 {
		return
	}
	c.lease.countStall(now, a.waitingSince)
	if c.lease.attachedUntil != 0 && now >= c.lease.attachedUntil {
		c.lease.attachedUntil = 0
		c.lease.detachmentCount++
		c.config.Logger.Warn("continuing without the log archive", "reason", c.describeDetachment())
	}
	// A commit after the response proves that this leader had not been deposed.
	if a.conflictIndex != 0 && c.hardState.GetCommit() >= a.conflictIndex {
		c.config.Logger.Error("the log archive has a commit that the log lacks", "committed", a.response.GetCommitted())
		c.stopAfterLostCommit()
	}
	c.output.IsArchiveSilent = now-archiveSilenceTimeout >= max(a.waitingSince, a.respondedAt)
	if len(a.inflight) > 0 && now-max(a.inflight[0].sentAt, a.respondedAt) > archiveResponseTimeout {
		a.startProbing()
	}
	if a.nextIndex != 0 {
		c.sendArchiveAppend()
	} else if now >= a.nextProbeAt {
		a.nextProbeAt = now + archiveProbeInterval
		c.sendArchiveRequest(&pb.ArchiveRequest{})
	}
	for len(a.unwritten) > 0 && a.unwritten[0].GetIndex() <= c.leadership.durableIndex {
		popFront(&a.unwritten)
	}
}

func (a *archiveLink) startProbing() {
	a.nextIndex, a.chainStart, a.inflight, a.inflightBytes, a.ignoredSequence = 0, nil, nil, 0, a.sequence
	// The archive may have lost its disk.
	a.acknowledged = archiveAppend{timeMS: a.acknowledged.timeMS}
}

func (c *Core) sendArchiveRequest(request *pb.ArchiveRequest) {
	a := &c.archive
	a.sequence++
	a.waitingSince = min(a.waitingSince, c.now.Monotonic)
	request.Term, request.Sequence, request.AppliedIndex = a.term, a.sequence, c.applied.Index
	request.MedianTimeNs = int64(c.GetMedianTime(c.now))
	c.output.ArchiveRequests = append(c.output.ArchiveRequests, request)
}

// sendArchiveAppend sends at most one request, which bounds the time for which a catch-up reads the disk.
func (c *Core) sendArchiveAppend() {
	a := &c.archive
	if a.nextIndex > c.last.index || a.inflightBytes >= maxInflightBytes || len(a.inflight) >= maxInflightMessages {
		return
	}
	entries := c.readUnarchivedEntries()
	if len(entries) == 0 {
		return
	}
	last := entries[len(entries)-1]
	sent := archiveAppend{
		sequence: a.sequence + 1, sentAt: c.now.Monotonic, bytes: countEntryBytes(entries...),
		last: logPosition{term: last.GetTerm(), index: last.GetIndex()}, isCurrent: last.GetIndex() == c.last.index,
	}
	for _, entry := range entries {
		sent.timeMS = max(sent.timeMS, decodeEntryTimeMS(entry.GetData()))
	}
	request := &pb.ArchiveRequest{
		Entries: EncodeArchiveEntries(entries), ChainStart: a.chainStart,
		LeaseToken: c.lease.takeCommittedToken(min(c.hardState.GetCommit(), sent.last.index)),
		Committed:  c.describePosition(sent.last),
	}
	if sent.isCurrent {
		request.MaxSyncDelayNs = int64(max(c.getCommitDelay()-archiveRoundReserve, 0) / commitDelayPerSyncDelay)
	}
	if c.applied.Index <= sent.last.index {
		request.Committed = c.describePosition(logPosition{term: c.applied.Term, index: c.applied.Index})
		request.CommittedTimeMs = c.applied.TimeMS
	}
	a.nextIndex, a.chainStart = sent.last.index+1, nil
	a.inflight, a.inflightBytes = append(a.inflight, sent), a.inflightBytes+sent.bytes
	c.sendArchiveRequest(request)
}

// readUnarchivedEntries returns entries from nextIndex on, or none if they are not available yet.
func (c *Core) readUnarchivedEntries() (entries []*raftpb.Entry) {
	a := &c.archive
	if len(a.unwritten) > 0 && a.nextIndex >= a.unwritten[0].GetIndex() {
		entries = a.unwritten[a.nextIndex-a.unwritten[0].GetIndex():]
		for index, bytes := 0, 0; index < len(entries); index++ {
			if bytes += len(entries[index].GetData()); bytes > maxInflightBytes {
				return entries[:index+1]
			}
		}
		return entries
	}
	c.callRaft(func() {
		// The store has all entries of earlier terms, because the vote of this term is durable.
		lastIndex, _ := checkRead(c.store.Log.LastIndex())
		var err error
		if entries, err = checkRead(c.store.Log.Entries(a.nextIndex, lastIndex+1, maxAppendBytes)); err != nil {
			a.startProbing()
		}
	})
	return entries
}

func (c *Core) describePosition(position logPosition) *pb.ArchivePosition {
	return &pb.ArchivePosition{Index: position.index, Term: position.term, TermId: c.findTermID(position.index)}
}

// ReportArchiveFailure reports that requests or responses were lost with their stream.
func (c *Core) ReportArchiveFailure(now Instant) {
	c.now = now
	c.archive.startProbing()
	c.lease.graceEndsAt = 0
}

// ReceiveArchiveResponse handles the response to an element of Output.ArchiveRequests.
func (c *Core) ReceiveArchiveResponse(now Instant, response *pb.ArchiveResponse) {
	c.now = now
	c.drainRaft()
	a := &c.archive
	switch {
	case a.term == 0:
	case response.IsStopping:
		c.lease.discardTokens()
		c.lease.endsAt, c.lease.attachedUntil = 0, 0
		c.ReportArchiveFailure(now)
	case response.Sequence <= a.ignoredSequence || response.Sequence > a.sequence:
	case response.Term > a.term:
		c.raiseTerm(response.Term)
	case a.nextIndex == 0:
		a.response, a.respondedAt, a.ignoredSequence = response, now.Monotonic, a.sequence
		c.matchArchivedChain(response.Committed)
	case !response.IsAppended:
		a.startProbing()
		a.nextProbeAt = 0
	default:
		a.response, a.respondedAt, a.ignoredSequence = response, now.Monotonic, response.Sequence
		c.acknowledgeArchiveAppends(response)
		c.offerSnapshotToArchive(response)
	}
}

// lacksArchivedCommit is false for a compacted entry, unless its term has another ID.
func (c *Core) lacksArchivedCommit(committed *pb.ArchivePosition) bool {
	term, termErr := c.store.Log.Term(committed.GetIndex())
	termID := c.findTermID(committed.GetIndex())
	return committed.GetIndex() > c.last.index || termErr == nil && term != committed.GetTerm() ||
		termID != 0 && committed.GetTermId() != 0 && termID != committed.GetTermId()
}

// matchArchivedChain selects the first entry to send. committed is nil if the archive has no chain.
func (c *Core) matchArchivedChain(committed *pb.ArchivePosition) {
	a := &c.archive
	// A failure means that the entry is compacted, or beyond the log.
	_, termErr := c.store.Log.Term(committed.GetIndex())
	isConflicting := c.lacksArchivedCommit(committed)
	if isConflicting && !c.loss.isAccepted && !hasLaterLossEpoch(a.term, committed.GetTerm()) {
		if a.conflictIndex == 0 {
			a.conflictIndex = c.last.index + 1
		}
		return
	}
	a.conflictIndex = 0
	if committed != nil && termErr == nil && !isConflicting {
		a.nextIndex = committed.Index + 1
		return
	}
	// The new chain follows the latest snapshot, which is nil while the log starts at index 1.
	snapshot := c.store.GetSnapshotMetadata()
	base := c.describePosition(logPosition{term: snapshot.GetTerm(), index: snapshot.GetIndex()})
	a.nextIndex, a.chainStart = base.Index+1, &pb.ArchiveChainStart{Base: base, Replaced: committed}
	c.config.Logger.Info("starting a chain in the log archive", "base_index", base.Index, "replaced", committed)
}

func (c *Core) acknowledgeArchiveAppends(response *pb.ArchiveResponse) {
	a, l, now := &c.archive, &c.lease, c.now.Monotonic
	l.countStall(now, a.waitingSince)
	latency := now - a.inflight[0].sentAt
	for len(a.inflight) > 0 && a.inflight[0].sequence <= response.Sequence {
		timeMS := a.acknowledged.timeMS
		a.acknowledged = popFront(&a.inflight)
		a.inflightBytes -= a.acknowledged.bytes
		if a.acknowledged.timeMS == 0 {
			a.acknowledged.timeMS = timeMS
		}
	}
	if a.waitingSince = never; len(a.inflight) > 0 {
		a.waitingSince = a.inflight[0].sentAt
	}
	// Until the archive has stored an entry of this term, its restart would let an earlier leader replace the others.
	if a.acknowledged.last.term != a.term || l.isHeldByAnother(now, response.LeaseToken) {
		return
	}
	l.releaseIndex = max(l.releaseIndex, a.acknowledged.last.index)
	if a.acknowledged.isCurrent && response.IsComplete && latency <= maxArchiveLatency && !l.isBackingOff(now) {
		if l.attachedUntil == 0 {
			c.config.Logger.Info("attached to the log archive", "index", a.acknowledged.last.index)
		}
		l.acceptToken(now, response.LeaseToken)
	}
}

// offerSnapshotToArchive waits until the archive knows the snapshot's entry to be committed. It has a snapshot taken if
// the latest is too old, as after another leader has started the chain.
func (c *Core) offerSnapshotToArchive(response *pb.ArchiveResponse) {
	a := &c.archive
	if !response.NeedsSnapshot || c.now.Monotonic < a.nextSnapshotAt {
		return
	}
	switch index := c.store.GetSnapshotMetadata().GetIndex(); {
	case index < response.MinSnapshotIndex:
		if c.applied.Index >= response.MinSnapshotIndex {
			c.output.MinSnapshotIndex = response.MinSnapshotIndex
		}
	case index > response.SnapshotIndex && index <= response.Committed.GetIndex():
		a.nextSnapshotAt, c.output.NeedsArchiveSnapshot = never, true
	}
}

// FinishArchiveSnapshot reports the end of the transfer for Output.NeedsArchiveSnapshot, and its duration if it failed.
func (c *Core) FinishArchiveSnapshot(now Instant, wastedDuration time.Duration) {
	c.now = now
	c.archive.nextSnapshotAt = now.Monotonic + max(archiveSnapshotInterval, min(wastedDuration, time.Minute))
}

// limitCompactionForArchive keeps the entries that the archive may lack, so that it needs no snapshot to catch up. A
// follower may become the leader, and keeps those after previousSnapshotIndex.
func (c *Core) limitCompactionForArchive(index, previousSnapshotIndex uint64) uint64 {
	if !c.config.HasArchive {
		return index
	}
	index = min(index, previousSnapshotIndex)
	if a := &c.archive; a.response != nil {
		neededIndex := a.response.Committed.GetIndex()
		if _, err := c.store.Log.Term(neededIndex); err == nil && c.store.Log.GetBytesAfter(neededIndex) < maxArchiveBacklogBytes {
			index = min(index, neededIndex)
		}
	}
	return index
}

// GetArchiveDetachmentCount returns the number of leases that have expired while this replica was the leader.
func (c *Core) GetArchiveDetachmentCount() uint64 { return c.lease.detachmentCount }

// getArchiveStatus returns nil unless the replica leads a group that has an archive.
func (c *Core) getArchiveStatus() *pb.ArchiveStatus {
	if c.archive.term == 0 {
		return nil
	}
	status := &pb.ArchiveStatus{}
	if c.archive.acknowledged.last.index < c.applied.Index && c.archive.acknowledged.timeMS != 0 {
		status.LagMs = max(c.applied.TimeMS-c.archive.acknowledged.timeMS, 0)
	}
	if !c.isAttached() {
		status.DetachmentReason = c.describeDetachment()
	}
	return status
}

// isAttached is false as soon as the archive may have failed, although the group waits for the end of the lease.
func (c *Core) isAttached() bool {
	a, now := &c.archive, c.now.Monotonic
	return now < c.lease.attachedUntil && a.response.GetIsAttached() && !a.response.IsDamaged &&
		a.acknowledged.last.index >= c.lease.releaseIndex && now-min(a.waitingSince, now) <= maxArchiveLatency
}

func (c *Core) describeDetachment() string {
	a, now := &c.archive, c.now.Monotonic
	switch {
	case a.response == nil || now-a.respondedAt >= ArchiveLeaseDuration-maxArchiveLatency || a.nextIndex == 0 && a.conflictIndex == 0:
		return "the archive does not respond"
	case a.conflictIndex != 0:
		return fmt.Sprintf("the archive has another history through index=%d", a.response.Committed.GetIndex())
	case !a.response.IsComplete:
		return "the archive is receiving a snapshot"
	case a.response.IsDamaged:
		return "the archive has a damaged file, and is receiving a snapshot"
	case !a.acknowledged.isCurrent:
		return "the archive is catching up"
	case c.lease.isBackingOff(now):
		return "the archive has stalled repeatedly, and the group backs off"
	case now < c.lease.attachedUntil && !a.response.IsAttached || c.lease.isHeldByAnother(now, a.response.LeaseToken):
		return "the group is attaching"
	default:
		return fmt.Sprintf("the archive has not responded within %s", maxArchiveLatency)
	}
}
