package core

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
)

var (
	// ErrDivergedLogs refuses an acceptance whose election could discard a log, or append one history to another.
	// See journal/bugs/replication/accepted-loss-joins-logs.md.
	ErrDivergedLogs = errors.New("its members may hold different histories")
	// ErrStaleComparison reports that the logs must be compared again.
	ErrStaleComparison = errors.New("a member has restarted, written its log or not answered a peer since the comparison of the logs")
)

// LogEnd identifies a log. A rolled-back group uses terms and indexes again, so they alone do not.
type LogEnd struct {
	Term, Index uint64
	// Two logs are equal through Index if they share one of Hashes.
	Hashes []uint64
	// Truncations holds the log's earlier ends after which no entry has a request or is known to be committed.
	Truncations []LogEnd `json:",omitempty"`
}

// maxTruncationCount exceeds the idle entries of a leader that has lost its quorum.
const maxTruncationCount = 16

func (e LogEnd) getPosition() logPosition { return logPosition{term: e.Term, index: e.Index} }

// LogReport is one member's part in CompareLogs. That of an absent replica is the zero value.
type LogReport struct {
	Incarnation         uint64
	End                 LogEnd
	TimeMS              int64
	IsFenced, IsWriting bool
	// AcceptanceTerm is the first term of the loss epoch that the member needs an acceptance to start.
	AcceptanceTerm uint64
	// PrefixIDs lists the members whose logs are proved to be prefixes of this member's.
	PrefixIDs []uint64
	// TruncatedIDs lists those for which that holds once Raft has truncated them to one of LogEnd.Truncations.
	TruncatedIDs []uint64
}

// BuildLogReport compares the member's log with ends, which is indexed by member ID - 1 and may be empty.
func (c *Core) BuildLogReport(now Instant, ends []LogEnd) LogReport {
	c.now = now
	retained := c.getRetainedLog()
	report := LogReport{
		Incarnation: c.fence.incarnation, TimeMS: c.getLoggedTimeMS(),
		End:      LogEnd{Term: retained.term, Index: retained.index, Hashes: c.hashLog(retained), Truncations: c.listTruncations(retained.index)},
		IsFenced: c.IsFenced(), IsWriting: c.voting.durable != c.last, AcceptanceTerm: c.proposeAcceptanceTerm(),
	}
	for index, end := range ends {
		isReplacedAfter := func(truncation LogEnd) bool {
			// With a later term, Raft takes no entry after truncation for one of this log.
			nextTerm, err := c.store.Log.Term(truncation.Index + 1)
			return err == nil && nextTerm > end.Term && c.hasPrefix(truncation)
		}
		switch {
		case c.hasPrefix(end):
			report.PrefixIDs = append(report.PrefixIDs, uint64(index+1))
		case slices.ContainsFunc(end.Truncations, isReplacedAfter):
			report.TruncatedIDs = append(report.TruncatedIDs, uint64(index+1))
		}
	}
	return report
}

func (c *Core) hasPrefix(end LogEnd) bool {
	return slices.ContainsFunc(c.hashLog(end.getPosition()), func(hash uint64) bool { return slices.Contains(end.Hashes, hash) })
}

// listTruncations stops at an entry with a request, which may have been confirmed although it follows the stored commit index.
func (c *Core) listTruncations(lastIndex uint64) (truncations []LogEnd) {
	for index := lastIndex; index > c.hardState.GetCommit() && len(truncations) < maxTruncationCount; index-- {
		entries, entriesErr := c.store.Log.Entries(index, index+1, maxAppendBytes)
		term, termErr := c.store.Log.Term(index - 1)
		if entriesErr != nil || termErr != nil || mayHoldRequest(entries[0].GetData()) {
			break
		}
		truncations = append(truncations, LogEnd{Term: term, Index: index - 1, Hashes: c.hashLog(logPosition{term: term, index: index - 1})})
	}
	return truncations
}

// mayHoldRequest counts a change of the settings as a request.
func mayHoldRequest(data []byte) bool {
	if len(data) == 0 || data[0] == exclusionEntryTag {
		return false
	}
	entry, err := decodeEntry(data)
	return err != nil || len(entry.Requests) > 0 || entry.Settings != nil
}

// hashLog returns the LogEnd.Hashes of the stored log through end, or none if it lacks that position. Each covers the
// entries from end back to a value that identifies all earlier ones: a state's digest, or the entropy of a timed entry.
func (c *Core) hashLog(end logPosition) (hashes []uint64) {
	if term, err := c.store.Log.Term(end.index); err != nil || term != end.term {
		return nil
	}
	var suffixHash uint64
	for index := end.index; index > 0; index-- {
		for _, state := range []*Position{&c.initial, &c.applied} {
			if state.Index == index && isMigrated(state.Version) {
				hashes = append(hashes, hashValues(suffixHash, state.Term, uint64(state.TimeMS), state.Digest))
			}
		}
		entries, err := c.store.Log.Entries(index, index+1, maxAppendBytes)
		if err != nil {
			return hashes // A compacted or unreadable entry proves nothing.
		}
		suffixHash = hashValues(suffixHash, entries[0].GetTerm(), xxhash.Sum64(entries[0].GetData()))
		if decodeEntryTimeMS(entries[0].GetData()) != 0 {
			break
		}
	}
	return append(hashes, suffixHash)
}

func hashValues(values ...uint64) uint64 {
	var encoded []byte
	for _, value := range values {
		encoded = binary.LittleEndian.AppendUint64(encoded, value)
	}
	return xxhash.Sum64(encoded)
}

// CompareLogs precedes an acceptance. It fails unless every log, or one of its LogEnd.Truncations, is proved to be a
// prefix of the one that the group will elect, and returns the argument of AcceptComparedLoss.
// fetchReports returns each BuildLogReport, by member ID - 1.
func CompareLogs(fetchReports func(ends []LogEnd) ([]LogReport, error)) (incarnations []uint64, err error) {
	firstReports, err := fetchReports(nil)
	if err != nil {
		return nil, err
	}
	var ends []LogEnd
	for _, report := range firstReports {
		ends, incarnations = append(ends, report.End), append(incarnations, report.Incarnation)
	}
	reports, err := fetchReports(ends)
	if err != nil {
		return nil, err
	}
	var changed memberSet
	for index, report := range reports {
		if report.IsWriting || report.Incarnation != incarnations[index] || report.End.getPosition() != ends[index].getPosition() {
			changed |= selectMember(uint64(index + 1))
		}
	}
	switch electedID, unproved := selectUnprovedLogs(reports, changed); {
	case unproved == 0:
		return incarnations, nil
	case changed != 0:
		return nil, ErrStaleComparison
	default:
		return nil, fmt.Errorf("%w: the logs of members %v are not proved to be prefixes of that of member %d (%s)",
			ErrDivergedLogs, unproved.listIDs(), electedID, describeLogs(reports))
	}
}

// selectUnprovedLogs returns a member with the latest log in Raft's order, and the members from whose logs no chain of
// prefixes leads to it. The proofs are outdated for the members in changed.
func selectUnprovedLogs(reports []LogReport, changed memberSet) (electedID uint64, unproved memberSet) {
	electedID = 1
	for index, report := range reports {
		if report.End.Index != 0 {
			unproved |= selectMember(uint64(index + 1))
		}
		if !reports[electedID-1].End.getPosition().coversLog(report.End.getPosition()) {
			electedID = uint64(index + 1)
		}
	}
	unproved &^= selectMember(electedID)
	for provedIDs := []uint64{electedID}; len(provedIDs) > 0; {
		proved := reports[popFront(&provedIDs)-1]
		for _, id := range unproved.listIDs() {
			// Unfenced members have one history, in which Raft elects no log that lacks a commit.
			hasSameHistory := !reports[electedID-1].IsFenced && !reports[id-1].IsFenced
			switch isCurrent := !changed.hasMember(id); {
			case hasSameHistory || isCurrent && slices.Contains(proved.PrefixIDs, id):
				provedIDs, unproved = append(provedIDs, id), unproved&^selectMember(id)
			case isCurrent && slices.Contains(proved.TruncatedIDs, id):
				unproved &^= selectMember(id)
			}
		}
	}
	return electedID, unproved
}

func describeLogs(reports []LogReport) string {
	var descriptions []string
	for index, report := range reports {
		if report.End.Index != 0 {
			descriptions = append(descriptions, fmt.Sprintf("member %d ends at index=%d, term=%d and time=%s",
				index+1, report.End.Index, report.End.Term, time.UnixMilli(report.TimeMS).UTC().Format(time.RFC3339)))
		}
	}
	return strings.Join(descriptions, "; ")
}

// AcceptComparedLoss calls AcceptDataLoss if incarnations is a current result of CompareLogs, in which an absent replica
// has 0. It requires an answer from each compared process, so that the survey requires the latest compared log.
func (c *Core) AcceptComparedLoss(now Instant, incarnations []uint64) (isAccepted bool, err error) {
	c.now = now
	if c.getDataLoss() == "" && c.selectAwaited() == 0 {
		return false, nil
	}
	if len(incarnations) != c.config.MemberCount {
		return false, ErrStaleComparison
	}
	var absentIDs []uint64
	for index, log := range c.listSurveyedLogs() {
		switch id := uint64(index + 1); {
		case incarnations[index] == 0 && id != c.config.MemberID:
			absentIDs = append(absentIDs, id)
		case log == nil || log.Incarnation != incarnations[index]:
			return false, ErrStaleComparison
		}
	}
	return c.AcceptDataLoss(now, absentIDs...), nil
}
