package core

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// A rolled-back group uses its terms again. A term ID distinguishes those uses, and outlasts the compaction of the log.
// See journal/bugs/replication/returned-disk-after-compaction.md.
// maxTermStartCount bounds Position.TermStarts. It is the most that the snapshot format can count.
const maxTermStartCount = math.MaxUint16

// ErrSupersededHistory stops a member whose group serves another history than that of the member's disk.
var ErrSupersededHistory = fmt.Errorf("the group serves another history: %w", ErrContradicted)

// ErrContradicted is the storage.ErrCorrupt of readable data that differs from the group's.
var ErrContradicted = fmt.Errorf("%w", storage.ErrCorrupt)

// TermStart describes the first entry of a term that has machine.VersionTermIDs or later. It has a fixed size, for encoding/binary.
type TermStart struct {
	Term, Index uint64
	// ID is derived from the entry's entropy. It is 0 only if the entry cannot be decoded.
	ID uint64
	// TimeMS is the time in the entry. PreviousTimeMS is the latest of all earlier entries, and is set by the Applier.
	TimeMS, PreviousTimeMS int64
}

// decodeTermStart returns the TermStart that entry adds after starts, if any.
func decodeTermStart(starts []TermStart, entry *raftpb.Entry) (start TermStart, isStart bool) {
	data := entry.GetData()
	if entry.GetTerm() <= getLastTermStart(starts).Term || decodeEntryTimeMS(data) == 0 || data[0] < machine.VersionTermIDs {
		return TermStart{}, false
	}
	start = TermStart{Term: entry.GetTerm(), Index: entry.GetIndex(), TimeMS: decodeEntryTimeMS(data)}
	if logEntry, err := decodeEntry(data); err == nil {
		// A shard derives its secrets from the entropy, and replies carry the ID.
		hash := sha256.Sum256(append([]byte("term ID"), logEntry.Entropy...))
		start.ID = binary.LittleEndian.Uint64(hash[:]) | 1
	}
	return start, true
}

func getLastTermStart(starts []TermStart) TermStart {
	if len(starts) == 0 {
		return TermStart{}
	}
	return starts[len(starts)-1]
}

// findTermStart returns the last of starts at or before index, or the zero value.
func findTermStart(starts []TermStart, index uint64) TermStart {
	count, _ := slices.BinarySearchFunc(starts, index+1, func(start TermStart, next uint64) int { return cmp.Compare(start.Index, next) })
	return getLastTermStart(starts[:count])
}

// recordTermStart precedes the update of the position's time by entry.
func (a *Applier) recordTermStart(entry *raftpb.Entry) {
	starts := a.position.TermStarts
	if start, isStart := decodeTermStart(starts, entry); isStart {
		start.PreviousTimeMS = a.position.TimeMS
		a.position.recordAcceptedLoss(starts, start, entry.GetData()[0])
		// Every other copy of the position has a prefix of starts, which this does not modify.
		a.position.TermStarts = append(starts[max(len(starts)+1-maxTermStartCount, 0):], start)
	}
}

func writeTermStarts(writer io.Writer, starts []TermStart) error {
	if err := binary.Write(writer, binary.LittleEndian, uint16(len(starts))); err != nil {
		return err
	}
	return binary.Write(writer, binary.LittleEndian, starts)
}

func readTermStarts(reader io.Reader) ([]TermStart, error) {
	var count uint16
	if err := binary.Read(reader, binary.LittleEndian, &count); err != nil {
		return nil, err
	}
	starts := make([]TermStart, count)
	return starts, binary.Read(reader, binary.LittleEndian, starts)
}

// termStartLog covers the entries that the member has not applied.
type termStartLog struct {
	// snapshotIndex is that of the last snapshot that has replaced the log since the member's start, or 0.
	snapshotIndex uint64
	// The first of starts is void if its term has begun in a snapshot.
	starts []TermStart
}

// appendEntries takes entries that replace the log from their first index on.
func (l *termStartLog) appendEntries(entries []*raftpb.Entry, appliedTerm uint64) {
	l.starts = slices.DeleteFunc(l.starts, func(start TermStart) bool {
		return start.Term < appliedTerm || start.Index >= entries[0].GetIndex()
	})
	for _, entry := range entries {
		if start, isStart := decodeTermStart(l.starts, entry); isStart {
			l.starts = append(l.starts, start)
		}
	}
}

func (c *Core) getCommitIndex() uint64 { return max(c.hardState.GetCommit(), c.applied.Index) }

// findCommittedTermStart returns the last TermStart at or before the committed index, or the zero value if that is
// unknown. Within one history, all other results have the same ID.
func (c *Core) findCommittedTermStart(index uint64) TermStart {
	applied, logged := findTermStart(c.applied.TermStarts, index), findTermStart(c.termStarts.starts, index)
	switch {
	case index <= c.applied.Index:
		return applied
	case c.applied.Index < c.termStarts.snapshotIndex:
		return TermStart{}
	case logged.Term > applied.Term:
		return logged
	default:
		return applied
	}
}

func (c *Core) findTermID(index uint64) uint64 { return c.findCommittedTermStart(index).ID }

// GetServedTermStart returns the Config.ServedTermStart of the next run, or the zero value if the last one stays.
func (c *Core) GetServedTermStart() TermStart {
	if c.IsFenced() {
		return TermStart{}
	}
	return c.findCommittedTermStart(c.getCommitIndex())
}

// lacksServedHistory reports whether the member's log has another history than an earlier run has served.
func (c *Core) lacksServedHistory() bool {
	served, commitIndex := c.config.ServedTermStart, c.getCommitIndex()
	ownID := c.findTermID(min(served.Index, commitIndex))
	return ownID != 0 && ownID != served.ID && c.findCommittedTermStart(commitIndex).Term >= served.Term
}

// hasOtherHistory reports whether the survey proves that other and this member have committed different entries.
func (c *Core) hasOtherHistory(other *peer) bool { return c.hasOtherTermID(other.answer) }

func (c *Core) hasOtherTermID(answer *pb.MemberReport) bool {
	ownID, otherID := c.findTermID(answer.GetComparedIndex()), answer.GetComparedTermId()
	return ownID != 0 && otherID != 0 && ownID != otherID
}

// stopIfHistoryIsSuperseded stops the member as corrupt if a peer serves another history, and either a majority has
// another or the operator has accepted a loss since this member's log.
func (c *Core) stopIfHistoryIsSuperseded() {
	conflictingIDs := c.selectPeers(c.hasOtherHistory).listIDs()
	for _, id := range conflictingIDs {
		other := c.getPeer(id)
		if !other.answer.IsFenced &&
			(2*len(conflictingIDs) > c.config.MemberCount || hasLaterLossEpoch(other.answer.CommittedTerm, c.last.term)) {
			c.err = fmt.Errorf("%s: %w", other.describeOtherHistory(), ErrSupersededHistory)
		}
	}
}

// describeHistoryConflict returns the evidence of two histories, between which the operator must select. It is empty if
// a peer serves this member's history, or if that history has a later loss epoch.
func (c *Core) describeHistoryConflict() (evidence string) {
	for _, other := range c.peers {
		switch isConflicting := c.hasOtherHistory(other); {
		case other.answer == nil:
		case !isConflicting && !other.answer.IsFenced:
			return ""
		case isConflicting && !hasLaterLossEpoch(c.last.term, other.answer.LastTerm):
			evidence = other.describeOtherHistory()
		}
	}
	return evidence
}

func (p *peer) describeOtherHistory() string {
	return fmt.Sprintf("member %d has committed another history through index=%d", p.id, p.answer.ComparedIndex)
}

func (c *Core) addWitnessedTerms(report *pb.WitnessReport) {
	for _, witnessed := range report.GetTerms() {
		commit := CommitBound{Term: witnessed.GetTerm(), TimeMS: witnessed.GetLastTimeMs(), Index: witnessed.GetLastIndex()}
		c.witnessedTerms[witnessed.GetTermId()] = commit.Merge(c.witnessedTerms[witnessed.GetTermId()])
	}
	c.compareWitnessedTerms()
}

// compareWitnessedTerms stops the member if a witness has had a reply from a term that the applied history lacks, or
// ends before that reply. It keeps the commits that the history has not reached. A fenced member compares none, because
// its group may continue another member's history.
func (c *Core) compareWitnessedTerms() {
	if c.IsFenced() {
		return
	}
	starts := c.applied.TermStarts
	for termID, commit := range c.witnessedTerms {
		index, isFound := slices.BinarySearchFunc(starts, commit.Term, func(start TermStart, term uint64) int { return cmp.Compare(start.Term, term) })
		var isLost bool
		switch {
		case index == len(starts):
			continue
		case starts[index].ID != termID:
			// A term before starts[0] may have been discarded.
			isLost = isFound || index > 0
		case index+1 < len(starts):
			isLost = starts[index+1].PreviousTimeMS < commit.TimeMS || c.hasLaterTermAt(commit, starts[index+1])
		case c.applied.TimeMS < commit.TimeMS || c.applied.Index < commit.Index:
			continue
		}
		delete(c.witnessedTerms, termID)
		if isLost && !hasLaterLossEpoch(c.hardState.GetTerm(), commit.Term) {
			c.config.Logger.Error("a witness knows a commit that the log lacks", "term", commit.Term, "term_id", termID, "time_ms", commit.TimeMS)
			c.stopAfterLostCommit()
		}
	}
}

// hasLaterTermAt reports whether the term of commit ends before its index in the applied log. next follows that term.
func (c *Core) hasLaterTermAt(commit CommitBound, next TermStart) bool {
	if commit.Index == 0 {
		return false
	}
	// Raft's empty entry precedes next in its term. The log may be compacted, or have further such entries.
	term, err := c.store.Log.Term(commit.Index)
	return commit.Index+1 >= next.Index || err == nil && term > commit.Term
}

// listAppliedTermGaps returns the interval before each applied TermStart whose preceding term is known.
func (c *Core) listAppliedTermGaps() (gaps []*pb.RestartGap) {
	var previousTerm uint64
	for _, start := range c.applied.TermStarts {
		if previousTerm != 0 || start.PreviousTimeMS == 0 {
			gaps = append(gaps, &pb.RestartGap{StartMs: start.PreviousTimeMS, EndMs: start.TimeMS, StartTerm: previousTerm, EndTerm: start.Term})
		}
		previousTerm = start.Term
	}
	return gaps
}
