package core

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/cervane/cervane/proto/cervane/v1"
	"github.com/cervane/cervane/test/longtest"
)

// acceptanceTrial returns random copies of its members' disks to a group. It reads their whole logs as its reference.
type acceptanceTrial struct {
	*testGroup
	random *rand.Rand
	// copies holds results of copyDisks.
	copies [][]vfs.FS
}

func (a *acceptanceTrial) drawMember() *testMember { return a.members[a.random.IntN(len(a.members))] }

func (a *acceptanceTrial) drawDisks() (disks []vfs.FS) {
	for _, disk := range a.copies[a.random.IntN(len(a.copies))] {
		disks = append(disks, a.copyDisk(&testMember{disk: disk}))
	}
	return disks
}

// recordHistories copies the disks between commits, elections, exclusions and unnoticed rollbacks.
func (a *acceptanceTrial) recordHistories() {
	for range 8 {
		a.copies = append(a.copies, a.copyDisks())
		switch a.random.IntN(5) {
		case 0:
			a.runFor(time.Duration(a.random.IntN(checkpointInterval)) * idleInterval)
		case 1:
			startNextTerm(a.testGroup)
		case 2:
			a.rebootOnDisks(a.drawDisks())
		case 3:
			// An isolated leader keeps uncommitted entries.
			isolatedID := a.drawMember().getID()
			a.observe = func(message Message) bool { return message.From != isolatedID && message.To != isolatedID }
			a.runFor(time.Duration(1+a.random.IntN(4)) * 3 * time.Second / 2)
			a.observe = func(Message) bool { return true }
		default:
			a.runFor(time.Second)
			a.commitPayload("command")
		}
	}
}

type referenceEntry struct {
	term uint64
	data string
	// isRequired is true if the entry is known to be committed, or has a request.
	isRequired bool
}

func (g *testGroup) readWholeLog(m *testMember) (log []referenceEntry) {
	for index := uint64(1); index <= m.core.last.index; index++ {
		entries, err := m.store.Log.Entries(index, index+1, maxAppendBytes)
		g.requireNoError(err)
		data := entries[0].GetData()
		log = append(log, referenceEntry{entries[0].GetTerm(), string(data), index <= m.core.hardState.GetCommit() || mayHoldRequest(data)})
	}
	return log
}

// reportLoss starts each member on a random disk, with evidence of a commit that no disk has.
func (a *acceptanceTrial) reportLoss() {
	a.rebootWithoutElection(a.drawDisks())
	for index, m := range a.members {
		m.disk = []vfs.FS{m.disk, m.disk, a.drawDisks()[index], a.drawDisks()[index], vfs.NewMem()}[a.random.IntN(5)]
		if a.random.IntN(3) == 0 {
			m.record = VotingRecord{}
		}
	}
	if a.random.IntN(2) == 0 {
		a.config.Committed = LostCommitBound
	} else {
		a.config.SavedCommit = &pb.SavedCommit{Term: 1000}
	}
	a.restartMembers(1, 2, 3)
	a.runFor(time.Second / 2)
}

// compactLogs reports whether it has compacted any log.
func (a *acceptanceTrial) compactLogs() (isCompacted bool) {
	for _, m := range a.members {
		if a.random.IntN(3) != 0 || !m.applier.CanSnapshot() {
			continue
		}
		a.requireNoError(m.applier.BeginSnapshot()())
		// The compaction ends just before, at or just after the end of some log.
		index := max(a.drawMember().core.last.index+a.random.Uint64N(3), 1) - 1
		a.requireNoError(m.store.Log.Compact(min(index, m.core.applied.Index)))
		isCompacted = true
	}
	return isCompacted
}

// acceptUntilServing repeats the command, of which each call reaches one member, and restarts members meanwhile.
func (a *acceptanceTrial) acceptUntilServing() {
	markers := []CommitBound{a.config.Committed, a.config.Committed, a.config.Committed}
	for callCount := 0; callCount < 200 && slices.ContainsFunc(a.members, func(m *testMember) bool { return m.core.IsFenced() }); callCount++ {
		m := a.drawMember()
		if incarnations, err := a.compareLogs(); err == nil {
			if isAccepted, _ := m.core.AcceptComparedLoss(a.getInstant(), incarnations); isAccepted {
				markers[m.getID()-1] = m.core.GetAcceptanceBound()
			}
		}
		a.runFor(time.Duration(a.random.IntN(200)) * testStep)
		if m = a.drawMember(); callCount < 4 && a.random.IntN(4) == 0 {
			a.requireNoError(m.err)
			m.record = []VotingRecord{m.record, {}}[a.random.IntN(2)]
			a.restartWithMarker(m.getID(), markers[m.getID()-1])
		}
	}
}

// isContinuedBy reports whether log is a prefix of elected, except for entries that a later term may replace.
func isContinuedBy(log, elected []referenceEntry) bool {
	for index, entry := range log {
		if index == len(elected) {
			return false
		}
		if entry.term != elected[index].term || entry.data != elected[index].data {
			return elected[index].term > log[len(log)-1].term &&
				!slices.ContainsFunc(log[index:], func(replaced referenceEntry) bool { return replaced.isRequired })
		}
	}
	return true
}

// selectLog returns the log that the group must continue. After a refusal it keeps a random one, as an operator may.
func (a *acceptanceTrial) selectLog() (kept *testMember, isRefused bool) {
	logs := [][]referenceEntry{a.readWholeLog(a.members[0]), a.readWholeLog(a.members[1]), a.readWholeLog(a.members[2])}
	longestIndex := slices.IndexFunc(logs, func(log []referenceEntry) bool {
		return !slices.ContainsFunc(logs, func(other []referenceEntry) bool { return !isContinuedBy(other, log) })
	})
	isCompacted := a.compactLogs()
	_, err := a.compareLogs()
	if err == nil && longestIndex >= 0 {
		return a.members[longestIndex], false
	}
	if !errors.Is(err, ErrDivergedLogs) || longestIndex >= 0 && !isCompacted {
		a.t.Fatalf("CompareLogs = %v with has_diverged=%t and is_compacted=%t", err, longestIndex < 0, isCompacted)
	}
	kept = a.drawMember()
	for _, m := range a.members {
		if a.requireNoError(m.err); m != kept {
			a.startMember(m.getID(), vfs.NewMem())
			a.runFor(time.Duration(a.random.IntN(300)) * testStep)
		}
	}
	return kept, true
}

// Either the command refuses, or every member continues a log that has the required entries of all.
func TestAcceptanceKeepsEveryLogOrIsRefused(t *testing.T) {
	longtest.SkipIfShort(t)
	const seedCount, trialCount = 4, 8
	refusalCount := 0
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			a := &acceptanceTrial{testGroup: startRecordingGroup(t), random: rand.New(rand.NewPCG(seed, 0))}
			a.recordHistories()
			a.allowsFailures, a.transfersSnapshots = true, true
			for range trialCount {
				a.reportLoss()
				kept, isRefused := a.selectLog()
				if isRefused {
					refusalCount++
				}
				end := kept.core.last
				a.acceptUntilServing()
				a.expectNoFailure(a.members...)
				// Raft would have replaced the last entry if it had elected a shorter log.
				if term, err := a.members[kept.getID()-1].store.Log.Term(end.index); err != nil || term != end.term {
					t.Fatalf("member %d has term=%d and error=%v at the former end %+v of its log", kept.getID(), term, err, end)
				}
				a.expectEqualDigests()
				a.config.Committed, a.config.SavedCommit = CommitBound{}, nil
			}
		})
	}
	t.Logf("refusal_count=%d of trial_count=%d", refusalCount, seedCount*trialCount)
}

func (g *testGroup) expectEqualDigests() {
	g.t.Helper()
	for deadline := g.now + 2*time.Second; g.now < deadline; g.runFor(testStep) {
		if !slices.ContainsFunc(g.members, func(m *testMember) bool { return m.core.applied.Digest != g.members[0].core.applied.Digest }) {
			return
		}
	}
	g.t.Fatal("the members have different digests for 2 s, expected equal ones")
}
