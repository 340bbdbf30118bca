package core

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/proto/cervane/v1/field"
)

const (
	// ArchiveLeaseDuration is the longest wait for a silent log archive.
	ArchiveLeaseDuration = time.Second
	// maxArchiveLatency is the latest response that renews the lease. A cycle waits for about five commits in a row.
	maxArchiveLatency = 300 * time.Millisecond
	// Each stall beyond maxArchiveLatency adds archiveBackoffFactor times its duration to the back-off, and the lease is
	// not renewed while that exceeds toleratedArchiveBackoff. So an erratic archive stalls a tenth of the time at most.
	archiveBackoffFactor    = 10
	toleratedArchiveBackoff = 20 * time.Second
)

// archiveLease keeps a replica from applying an entry that the log archive lacks, for as long as the archive may count
// the group as attached.
//
// The archive counts from the issue of a token. The leader marks an entry that it proposes after receiving the token, and
// returns the token once that entry has committed. Every later leader has appended the entry, and each replica counts
// from its append, so its lease ends after the archive's. See journal/decisions/log-archive.md and spec/archive_lease.pml.
type archiveLease struct {
	endsAt time.Duration
	// archiveID is that of the archive that holds the lease, or 0 if it is unknown.
	archiveID uint32
	// graceEndsAt gives a new leader the time to obtain its first token.
	graceEndsAt time.Duration
	// releaseIndex is the last entry that the archive is known to have, or that has been released without it.
	releaseIndex uint64

	// The remaining fields concern a leader. token awaits the next entry, and markedToken that entry's append.
	token, markedToken *pb.ArchiveLeaseToken
	renewals           []leaseRenewal
	// attachedUntil is the end of the lease of the last token, or 0 after a detachment.
	attachedUntil   time.Duration
	backoffEndsAt   time.Duration
	stallCountedAt  time.Duration
	detachmentCount uint64
}

// leaseRenewal is a token that may be returned once the entry at index has committed.
type leaseRenewal struct {
	index uint64
	token *pb.ArchiveLeaseToken
}

// getReleaseTime returns the earliest time at which the committed entry at index may be applied.
func (l *archiveLease) getReleaseTime(index uint64) time.Duration {
	if index <= l.releaseIndex {
		return 0
	}
	return max(l.endsAt, l.graceEndsAt)
}

// observeCommitIndex takes the result of limitCommitIndex on a leader.
func (l *archiveLease) observeCommitIndex(message *raftpb.Message) {
	if carriesCommitIndex(message) {
		l.releaseIndex = max(l.releaseIndex, message.GetCommit())
	}
}

// revealCommitIndex returns the commit index for a follower or for the disk, which omits the commits that wait for the
// archive. Any other may then be applied elsewhere, so it never waits again: a read on the leader must include it.
func (l *archiveLease) revealCommitIndex(now time.Duration, commitIndex uint64) uint64 {
	if now < l.getReleaseTime(commitIndex) {
		return l.releaseIndex
	}
	l.releaseIndex = max(l.releaseIndex, commitIndex)
	return commitIndex
}

func (l *archiveLease) limitCommitIndex(now time.Duration, message *raftpb.Message) {
	if carriesCommitIndex(message) {
		message.Commit = new(l.revealCommitIndex(now, message.GetCommit()))
	}
}

// limitHardState keeps a restart from replaying an entry that waits for the archive.
func (l *archiveLease) limitHardState(now time.Duration, state *raftpb.HardState) *raftpb.HardState {
	return &raftpb.HardState{Term: state.Term, Vote: state.Vote, Commit: new(l.revealCommitIndex(now, state.GetCommit()))}
}

func carriesCommitIndex(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgHeartbeat
}

// markEntry makes logEntry renew the lease if a token has arrived since the last entry.
func (l *archiveLease) markEntry(logEntry *pb.LogEntry) {
	if l.token != nil {
		logEntry.RenewsArchiveLease, logEntry.LeaseArchiveId = true, l.token.ArchiveId
		l.markedToken, l.token = l.token, nil
	}
}

// observeEntries takes the entries that the replica appends to its log.
func (l *archiveLease) observeEntries(now time.Duration, entries []*raftpb.Entry) {
	for _, entry := range entries {
		archiveID, isMarked := decodeLeaseMark(entry)
		if !isMarked {
			continue
		}
		l.endsAt, l.archiveID = now+ArchiveLeaseDuration, archiveID
		if l.markedToken != nil {
			l.renewals, l.markedToken = append(l.renewals, leaseRenewal{entry.GetIndex(), l.markedToken}), nil
		}
	}
}

func decodeLeaseMark(entry *raftpb.Entry) (archiveID uint32, isMarked bool) {
	if findEntryField(entry.GetData(), field.LogEntryRenewsArchiveLease) == nil {
		return 0, false
	}
	value, _ := protowire.ConsumeVarint(findEntryField(entry.GetData(), field.LogEntryLeaseArchiveID))
	return uint32(value), true
}

// isHeldByAnother reports whether another archive than that of token may count the group as attached. An entry that
// only the new archive has would then spoil the cuts of the old one.
func (l *archiveLease) isHeldByAnother(now time.Duration, token *pb.ArchiveLeaseToken) bool {
	return now < l.endsAt && l.archiveID != 0 && l.archiveID != token.GetArchiveId()
}

// takeCommittedToken returns the latest token whose entry is at or before index, or nil.
func (l *archiveLease) takeCommittedToken(index uint64) (token *pb.ArchiveLeaseToken) {
	for len(l.renewals) > 0 && l.renewals[0].index <= index {
		token = popFront(&l.renewals).token
	}
	return token
}

func (l *archiveLease) isBackingOff(now time.Duration) bool {
	return l.backoffEndsAt > now+toleratedArchiveBackoff
}

// acceptToken starts to wait for the archive at once, although the archive counts on that only after the renewal.
func (l *archiveLease) acceptToken(now time.Duration, token *pb.ArchiveLeaseToken) {
	l.token, l.attachedUntil, l.endsAt = token, now+ArchiveLeaseDuration, now+ArchiveLeaseDuration
	l.archiveID = token.GetArchiveId()
}

// countStall adds to the back-off the time for which an attached group has waited too long since waitingSince.
func (l *archiveLease) countStall(now, waitingSince time.Duration) {
	stall := min(now, l.attachedUntil) - max(l.stallCountedAt, min(waitingSince, now)+maxArchiveLatency)
	if stall > 0 {
		l.backoffEndsAt = max(l.backoffEndsAt, now) + archiveBackoffFactor*stall
	}
	l.stallCountedAt = now
}

// discardTokens follows the end of a term or of the archive's process.
func (l *archiveLease) discardTokens() { l.token, l.markedToken, l.renewals = nil, nil, nil }
