package core

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/base/chunks"
	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// GetReplaceableLog reports whether the replica asks the log archive for a copy that is later than last in Raft's order.
// AcceptsArchiveCopy decides on the answer.
//
// The archive may hold unconfirmed entries of a history that the group has abandoned. So its copy replaces only a log
// that is empty or is known to lack a commit, and only while the group cannot continue without it. See spec/archive.pml.
func (c *Core) GetReplaceableLog() (last *pb.ArchivePosition, isReplaceable bool) {
	// A commit that only an awaited replica holds would be lost by a decision to continue without that one.
	if c.fence.isLifted || c.loss.description == "" && c.getAwaitedWrites().GetConfirmedUntilMs() == 0 {
		return nil, false
	}
	required := c.getRequiredCommit()
	if required.TimeMS == LostCommitBound.TimeMS {
		// The terms of a group that has continued without a commit do not order its log and the copy.
		return &pb.ArchivePosition{}, true
	}
	lacksCommit := !required.isReachedBy(c.last, c.getLoggedTimeMS())
	return &pb.ArchivePosition{Index: c.last.index, Term: c.last.term}, !c.HasLog() || lacksCommit
}

// GetArchiveQuery is GetReplaceableLog, but also asks while the replica awaits writes of which no witness has told.
// The archive may be the only one that knows them, so the operator must not decide before it has answered.
func (c *Core) GetArchiveQuery() (last *pb.ArchivePosition, isNeeded bool) {
	if last, isReplaceable := c.GetReplaceableLog(); isReplaceable {
		return last, true
	}
	return &pb.ArchivePosition{Index: c.last.index, Term: c.last.term}, !c.fence.isLifted && !c.loss.isAccepted && c.getAwaitedWrites() != nil
}

// AcceptsArchiveCopy reports whether the copy of header may replace the replica's log. If the group has continued
// without a commit of the copy, it may unless a client has written since. The operator must still accept that loss.
func (c *Core) AcceptsArchiveCopy(header *pb.ArchiveCopyPart_Header) bool {
	last, isReplaceable := c.GetReplaceableLog()
	committed := header.GetCommitted()
	if !isReplaceable {
		_, isNeeded := c.GetArchiveQuery()
		return isNeeded && !c.last.coversLog(logPosition{term: committed.GetTerm(), index: committed.GetIndex()})
	}
	if last.Term != 0 || !c.HasLog() {
		return true
	}
	return c.lacksArchivedCommit(committed) && !hasLaterLossEpoch(c.last.term, committed.GetTerm()) && !c.mayHaveClientWriteAfter(header)
}

// mayHaveClientWriteAfter reads the entries with a later term, index or time than the copy of header.
func (c *Core) mayHaveClientWriteAfter(header *pb.ArchiveCopyPart_Header) bool {
	isFromClient := func(request *pb.LoggedRequest) bool {
		return machine.Role(request.Caller) == machine.RoleGateway || machine.Role(request.Caller) == machine.RoleAdmin
	}
	for index := c.last.index; index > 0; index-- {
		entry := c.readStoredEntry(index)
		if entry == nil {
			return true
		}
		timeMS := decodeEntryTimeMS(entry.GetData())
		if timeMS == 0 {
			continue
		}
		if entry.GetTerm() <= header.GetLast().GetTerm() && index <= header.GetLast().GetIndex() && timeMS <= header.GetLastAppendTimeMs() {
			break
		}
		if logEntry, err := decodeEntry(entry.GetData()); err != nil || slices.ContainsFunc(logEntry.Requests, isFromClient) {
			return true
		}
	}
	return false
}

// hasUnchangedCopy reports whether the replica has appended nothing since it loaded the log archive's copy.
func (c *Core) hasUnchangedCopy() bool {
	last := c.store.ArchiveCopy.GetLast()
	return c.IsFenced() && c.HasLog() && c.last == logPosition{term: last.GetTerm(), index: last.GetIndex()}
}

// hasUnprovenCopy reports whether the log is still a copy that may lack confirmed entries.
func (c *Core) hasUnprovenCopy() bool { return c.hasUnchangedCopy() && !c.store.ArchiveCopy.IsProven }

// GetUnprovenCopy returns the header of the log archive's copy while the log is that copy and is unproven, or nil.
func (c *Core) GetUnprovenCopy() *pb.ArchiveCopyPart_Header {
	if c.hasUnprovenCopy() {
		return c.store.ArchiveCopy
	}
	return nil
}

// HasProvenCopy reports whether the log is still a proven copy, and has every known commit.
func (c *Core) HasProvenCopy() bool { return c.hasUnchangedCopy() && c.hasCurrentArchiveCopy() }

// dependsOnProvenCopy reports whether only proven copies, among the surveyed logs, have the last known commit. If every
// replica has answered, the majority that held that commit has therefore lost it.
func (c *Core) dependsOnProvenCopy() (hasCopy bool) {
	required := c.getRequiredCommit()
	for _, log := range c.listSurveyedLogs() {
		if log != nil && required.isReachedBy(getAnsweredLog(log), log.GetLoggedTimeMs()) {
			if hasCopy = log.HasProvenCopy; !hasCopy {
				return false
			}
		}
	}
	return hasCopy
}

// describeUnprovenCopies returns an empty string if the survey shows no loss without the unproven copies. Like an empty
// log, such a copy does not answer for the entries that its replica has acknowledged.
func (c *Core) describeUnprovenCopies() string {
	var latestUnproven, latestOther logPosition
	missingCount, covered := 0, c.selectCoveredByRecord()
	for index, log := range c.listSurveyedLogs() {
		if log.GetHasUnprovenCopy() {
			latestUnproven = selectLaterLog(latestUnproven, getAnsweredLog(log))
		} else {
			latestOther = selectLaterLog(latestOther, getAnsweredLog(log))
		}
		if log != nil && (log.HasUnprovenCopy || log.LastTerm == 0) && !covered.hasMember(uint64(index+1)) {
			missingCount++
		}
	}
	if latestUnproven.term == 0 || 2*missingCount <= c.config.MemberCount && latestOther.coversLog(latestUnproven) {
		return ""
	}
	return fmt.Sprintf("writes after %s may be missing: the group may have continued without the archive, and not every witness confirms its copy",
		FormatTimeMS(c.getSurveyedTimeMS()))
}

// hasCurrentArchiveCopy reports whether the replica's log stems from the log archive and has every known commit.
func (c *Core) hasCurrentArchiveCopy() bool {
	own := &pb.SavedCommit{Term: c.last.term, TimeMs: c.getLoggedTimeMS(), Index: c.last.index}
	return c.store.ArchiveCopy.GetLast() != nil && !c.hasUnprovenCopy() &&
		c.loss.committed.isReachedBy(c.last, own.TimeMs) && SelectLaterCommit(own, c.loss.saved) == own
}

// LoadArchiveCopy writes a copy into the empty store. receive returns the parts after header, and then io.EOF.
func LoadArchiveCopy(store *storage.Store, header *pb.ArchiveCopyPart_Header, receive func() (*pb.ArchiveCopyPart, error)) error {
	if header.GetSnapshotIndex() != 0 {
		staged, err := store.ImportSnapshot(&chunks.Reader{Receive: func() ([]byte, error) {
			part, err := receive()
			return part.GetSnapshotData(), err
		}})
		if err != nil {
			return err
		}
		if err := store.InstallSnapshot(staged); err != nil {
			return err
		}
	}
	for {
		part, err := receive()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if err := saveArchivedEntries(store, DecodeArchiveEntries(part.GetEntries()), header.GetCommitted().GetIndex()); err != nil {
			return err
		}
	}
	last, err := (&raftStorage{store: store}).getLastPosition()
	if expected := header.GetLast(); err == nil && last != (logPosition{term: expected.GetTerm(), index: expected.GetIndex()}) {
		return fmt.Errorf("the copy ends at term=%d and index=%d, expected term=%d and index=%d",
			last.term, last.index, expected.GetTerm(), expected.GetIndex())
	}
	return err
}

func saveArchivedEntries(store *storage.Store, entries []*raftpb.Entry, commitIndex uint64) error {
	if len(entries) == 0 {
		return errors.New("a part of the copy has no entries")
	}
	last := entries[len(entries)-1]
	return store.Log.Save(&raftpb.HardState{Term: new(last.GetTerm()), Commit: new(min(commitIndex, last.GetIndex()))}, entries)
}

// EncodeArchiveEntries takes at least one entry. The result refers to their data.
func EncodeArchiveEntries(entries []*raftpb.Entry) *pb.ArchiveEntries {
	encoded := &pb.ArchiveEntries{FirstIndex: entries[0].GetIndex(), Entries: make([]*pb.ArchiveEntries_Entry, len(entries))}
	for index, entry := range entries {
		encoded.Entries[index] = &pb.ArchiveEntries_Entry{Term: entry.GetTerm(), Data: entry.GetData()}
	}
	return encoded
}

// DecodeArchiveEntries is the inverse of EncodeArchiveEntries. No group changes its membership, so every type is EntryNormal.
func DecodeArchiveEntries(encoded *pb.ArchiveEntries) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, len(encoded.GetEntries()))
	for offset, entry := range encoded.GetEntries() {
		entries[offset] = &raftpb.Entry{Index: new(encoded.FirstIndex + uint64(offset)), Term: new(entry.Term), Data: entry.Data}
	}
	return entries
}
