package core

import (
	"errors"
	"fmt"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// ErrDivergedLogs refuses an acceptance. A rolled-back group can use a term again, and Raft would append the suffix of
// one such log to the other. See journal/bug-accepted-loss-joins-logs.md.
var ErrDivergedLogs = errors.New("two logs have different entries with the same term and index")

// maxUnorderedEntryCount bounds the distance from the end of a log to its entry with the latest time.
const maxUnorderedEntryCount = 32

// CheckLogMatching fails if the member reports a loss, and its log contradicts the last entry of a fenced peer.
func (c *Core) CheckLogMatching() error {
	if c.fence.isLifted || c.loss.description == "" {
		return nil
	}
	for _, other := range c.peers {
		if answer := other.answer; answer.GetIsFenced() && c.hasDivergedFrom(answer) {
			return fmt.Errorf("%w: those of members %d and %d, at term=%d and index=%d",
				ErrDivergedLogs, c.config.MemberID, other.id, answer.LastTerm, answer.LastIndex)
		}
	}
	return nil
}

// hasDivergedFrom reports whether the member's log has the last position of answer, but another time up to it.
func (c *Core) hasDivergedFrom(answer *pb.MemberReport) (hasDiverged bool) {
	// Release 0.3.0 reports no time.
	if term, err := c.store.Log.Term(answer.LastIndex); err != nil || term != answer.LastTerm || answer.LoggedTimeMs == nil {
		return false
	}
	for offset := range min(maxUnorderedEntryCount, answer.LastIndex) {
		index := answer.LastIndex - offset
		entries, err := c.store.Log.Entries(index, index+1, maxAppendBytes)
		if err != nil {
			break // The earlier entries are compacted.
		}
		if timeMS := decodeEntryTimeMS(entries[0].GetData()); timeMS != 0 {
			if hasDiverged = timeMS != *answer.LoggedTimeMs; timeMS >= *answer.LoggedTimeMs {
				break
			}
		}
	}
	return hasDiverged
}
