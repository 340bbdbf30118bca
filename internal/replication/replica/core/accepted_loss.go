package core

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/cervane/cervane/internal/replication/machine"
	"github.com/cervane/cervane/internal/replication/storage"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// maxAcceptedLossCount bounds Position.AcceptedLosses. It is part of the snapshot format.
const maxAcceptedLossCount = 256

// isLossEpochStart reports whether start is the first TermStart of a loss epoch. earlier holds those that precede it.
func isLossEpochStart(earlier []TermStart, start TermStart, version uint8) bool {
	if len(earlier) > 0 || start.PreviousTimeMS == 0 {
		return hasLaterLossEpoch(start.Term, getLastTermStart(earlier).Term)
	}
	// A log from before machine.VersionTermIDs has terms without a TermStart, but an epoch is the time of its acceptance.
	// No release before version 8 has logged such a start in a later version than that one.
	return version >= machine.VersionAcceptedLosses && getLossEpoch(start.Term) >= minLossEpoch &&
		getLossAcceptedBeforeMS(start.Term) > start.PreviousTimeMS+time.Second.Milliseconds()
}

// recordAcceptedLoss takes the version of the entry of start.
func (p *Position) recordAcceptedLoss(earlier []TermStart, start TermStart, version uint8) {
	if isLossEpochStart(earlier, start, version) {
		p.AcceptedLosses = slices.Concat(p.AcceptedLosses[max(len(p.AcceptedLosses)+1-maxAcceptedLossCount, 0):], []TermStart{start})
	}
}

// skippedCursors are those between kept and first, which lost entries may have had. The zero value is no range.
type skippedCursors struct{ kept, first uint64 }

// followsLoss returns machine.Entry.FollowsLoss, after recordTermStart for an entry of version.
func (p *Position) followsLoss(version uint8) bool {
	loss := getLastTermStart(p.AcceptedLosses)
	return version >= machine.VersionLostCursors && loss.Index == p.Index && loss.Term == p.Term
}

// advanceCursor follows recordTermStart. After an accepted loss, it moves the cursor above every lost one.
func (p *Position) advanceCursor(version uint8) (skipped skippedCursors) {
	if p.followsLoss(version) {
		first := storage.ConvertTimeToCursor(time.UnixMilli(getLastTermStart(p.AcceptedLosses).TimeMS))
		if first <= p.GetCursor() || first > storage.MaxFirstCursor {
			// The group's clock or that of an earlier restore is wrong.
			first = p.GetCursor() + storage.MaxLogLength
		}
		if first <= storage.MaxFirstCursor {
			// Cursor 1 is that of the first election, and 0 would mean no cursor to a client.
			skipped, p.CursorOffset = skippedCursors{kept: max(p.TimedCursor, 1), first: first}, first+1-p.Index
		}
	}
	p.TimedCursor = p.GetCursor()
	return skipped
}

// GetLastCursor returns the cursor of the last entry in the log, unless that follows an accepted loss that the replica
// has not applied.
func (c *Core) GetLastCursor() uint64 { return c.last.index + c.applied.CursorOffset }

func writeAcceptedLosses(writer io.Writer, position Position) error {
	if position.Version < machine.VersionAcceptedLosses {
		return nil
	}
	return errors.Join(writeTermStarts(writer, position.AcceptedLosses), binary.Write(writer, binary.LittleEndian, position.TimedCursor))
}

// readAcceptedLosses follows the restoration of p.TermStarts, from which it derives the losses of an earlier version.
func (p *Position) readAcceptedLosses(reader io.Reader) (err error) {
	if p.Version >= machine.VersionAcceptedLosses {
		if p.AcceptedLosses, err = readTermStarts(reader); err != nil {
			return err
		}
		return binary.Read(reader, binary.LittleEndian, &p.TimedCursor)
	}
	p.TimedCursor = p.GetCursor()
	for index, start := range p.TermStarts {
		p.recordAcceptedLoss(p.TermStarts[:index], start, p.Version)
	}
	return nil
}

// listAcceptedLosses returns the operator's decisions in the applied log, in log order.
func (c *Core) listAcceptedLosses() (losses []*pb.AcceptedLoss) {
	for _, start := range c.applied.AcceptedLosses {
		// A replica that restarts during an acceptance starts a further loss epoch, and so does a late one of version 7.
		if len(losses) > 0 && losses[len(losses)-1].EndMs == start.PreviousTimeMS {
			losses[len(losses)-1].EndMs = start.TimeMS
			continue
		}
		losses = append(losses, &pb.AcceptedLoss{StartMs: start.PreviousTimeMS, EndMs: start.TimeMS})
	}
	return losses
}

// HasAcceptedDataLoss reports whether AcceptDataLoss has returned true. The replica then reports no loss until it restarts.
func (c *Core) HasAcceptedDataLoss() bool { return c.loss.isAccepted }

// awaitsTimedEntry reports whether the replica has accepted a loss, and has applied no later entry with a time. A witness
// keeps the time of the lost commit, so a restart before that entry would report the loss again.
func (c *Core) awaitsTimedEntry() bool {
	gap := c.restartGap
	return c.loss.isAccepted && !gap.isUnknown && c.applied.Index <= gap.index
}

// needsAcceptance reports whether the replica cannot catch up without the operator, and has the answer of every peer
// but those in absent.
func (c *Core) needsAcceptance(absent memberSet) bool {
	return (c.getDataLoss() != "" || c.isSurveyStalled() && c.selectAwaited()&absent != 0) && c.selectSilent()&^absent == 0
}

// AcceptDataLoss lets a replica that has detected a loss, or that awaits one of absentIDs, support the most complete log
// of the others, in a new loss epoch. Otherwise it returns false. The acceptance ends with the replica's process.
func (c *Core) AcceptDataLoss(now Instant, absentIDs ...uint64) bool {
	c.now = now
	absent := newMemberSet(absentIDs)
	if !c.needsAcceptance(absent) {
		return false
	}
	c.config.Logger.Warn("the operator has accepted the loss of data", "evidence", c.loss.description, "absent_member_ids", absentIDs)
	c.loss.isAccepted, c.loss.wasReported, c.loss.description = true, true, ""
	// The term of an absent peer's earlier answer still bounds the epoch.
	knownTerm := c.getHighestKnownTerm()
	c.loss.absent |= absent
	for _, other := range c.peers {
		if absent.hasMember(other.id) {
			other.answer, c.fence.isSurveyComplete = nil, false
		}
	}
	c.evaluateSurvey()
	// This is the group's clock, because one fast clock would put the epoch above that of the next acceptance.
	term := getAcceptanceTerm(knownTerm, c.getMedianWallTime())
	if agreed := c.loss.agreedTerm; agreed != 0 && !hasLaterLossEpoch(knownTerm, agreed) {
		// The member knows a term of the agreed epoch only from the peers that have accepted before it.
		term = max(agreed, knownTerm)
	}
	c.requireTermAbove(term)
	return true
}

// proposeAcceptanceTerm returns LogReport.AcceptanceTerm. It takes the time only from a majority of the clocks.
func (c *Core) proposeAcceptanceTerm() uint64 {
	var wallTime time.Duration
	if 2*len(c.appendWallTimes(nil)) > c.config.MemberCount {
		wallTime = c.getMedianWallTime()
	}
	return getAcceptanceTerm(c.getHighestKnownTerm(), wallTime)
}

// SetAgreedTerm precedes an acceptance. It takes the highest LogReport.AcceptanceTerm of the members' running processes
// from before their first acceptance, so that all start one loss epoch. With term=0, each member chooses its own.
func (c *Core) SetAgreedTerm(term uint64) { c.loss.agreedTerm = term }

// ObserveAcceptedTerm takes a term of the operator's previous acceptance, which no replica or reachable witness may know.
func (c *Core) ObserveAcceptedTerm(term uint64) { c.loss.acceptedTerm = term }

// SetUnfinishedUpgrade precedes an acceptance. An empty group cannot know that the others are at machine.PreviousVersion.
func (c *Core) SetUnfinishedUpgrade(isUnfinished bool) { c.loss.isUpgradeUnfinished = isUnfinished }

func (c *Core) getHighestKnownTerm() uint64 {
	return max(c.getSurveyedTerm(), c.loss.committed.Term, c.loss.saved.GetTerm(), c.loss.acceptedTerm)
}

// GetAcceptanceBound returns the Config.Committed that replaces the stored evidence after AcceptDataLoss. Until a log
// has an entry of the new loss epoch, a restarted replica therefore reports a loss again.
func (c *Core) GetAcceptanceBound() CommitBound { return CommitBound{Term: c.fence.requiredTerm} }

// GetAcceptedTimeMS returns the Config.AcceptedTimeMS after AcceptDataLoss.
func (c *Core) GetAcceptedTimeMS() int64 { return max(c.loss.acceptedTimeMS, c.loss.reportedTimeMS) }
