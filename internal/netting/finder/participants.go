package finder

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// A participant that fails to lock a leg is left out for minBackOffMS, and
	// for twice as long after each further failure.
	minBackOffMS = 2_000
	maxBackOffMS = 60_000

	maxListedBackOffCount = 1000
)

// participantTable interns participant names, and records who is left out of cycles.
type participantTable struct {
	names     []string
	byName    compact.HashIndex
	suspended map[int32]graph.LedgerSet
	backOffs  map[int32]*backOff
	// nextResumeMS is at most the earliest backOff.untilMS.
	nextResumeMS int64
}

// backOff exists from a participant's failure to lock a leg until its next lock.
type backOff struct {
	durationMS int64
	// untilMS is 0 once the back-off has run out.
	untilMS int64
	// probe is the one cycle that then tests the participant. A busy participant
	// that is still silent would otherwise hold up thousands of cycles again.
	probe *flight
}

func newParticipantTable() participantTable {
	return participantTable{
		suspended: map[int32]graph.LedgerSet{}, backOffs: map[int32]*backOff{},
	}
}

// findByName returns the index of a participant, or compact.None.
func (t *participantTable) findByName(name key) int32 {
	for index := range t.byName.Find(name.hash) {
		if t.names[index] == name.text {
			return index
		}
	}
	return compact.None
}

func (f *Finder) internParticipant(name key) int32 {
	index := f.participants.findByName(name)
	if index == compact.None {
		index = f.network.AddParticipant()
		f.participants.byName.Insert(name.hash, index)
		// The text aliases an encoded record.
		f.participants.names = append(f.participants.names, strings.Clone(name.text))
		f.accounts.records.Extend((index+1)*int32(len(f.ledgers)) - 1)
	}
	return index
}

func (f *Finder) setSuspended(account graph.Account, isSuspended bool) {
	previous := f.participants.suspended[account.Participant]
	if previous.Contains(account.Ledger) != isSuspended {
		f.participants.suspended[account.Participant] = previous ^ account.Ledger.AsSet()
		f.updateBlocked(account.Participant)
	}
}

// updateBlocked recomputes the ledgers on which participant is left out, and
// queues the participant's accounts if it returns on any.
func (f *Finder) updateBlocked(participant int32) {
	blocked := f.participants.suspended[participant]
	if record := f.participants.backOffs[participant]; record != nil && (record.untilMS != 0 || record.probe != nil) {
		blocked = graph.AllLedgers
	}
	hasReturned := f.network.GetBlocked(participant)&^blocked != 0
	f.network.SetBlocked(participant, blocked)
	if hasReturned {
		for ledger := range graph.Ledger(len(f.ledgers)) {
			f.queueAccount(graph.Account{Participant: participant, Ledger: ledger})
		}
	}
}

// startBackOff leaves out a participant that did not lock a leg. The failures
// of cycles that were in flight together count once.
func (f *Finder) startBackOff(participant int32) {
	record := f.participants.backOffs[participant]
	if record == nil {
		record = &backOff{}
		f.participants.backOffs[participant] = record
	}
	if record.untilMS == 0 {
		record.durationMS = min(max(2*record.durationMS, minBackOffMS), maxBackOffMS)
		record.untilMS = f.nowMS + record.durationMS
		f.participants.nextResumeMS = min(f.participants.nextResumeMS, record.untilMS)
		f.updateBlocked(participant)
	}
}

// clearBackOff forgets the failures of a participant that has locked a leg.
func (f *Finder) clearBackOff(participant int32) {
	if f.participants.backOffs[participant] != nil {
		delete(f.participants.backOffs, participant)
		f.updateBlocked(participant)
	}
}

// replaceProbe sets the probe of a participant with a back-off to next, if it is previous.
func (f *Finder) replaceProbe(participant int32, previous, next *flight) {
	if record := f.participants.backOffs[participant]; record != nil && record.probe == previous {
		record.probe = next
		f.updateBlocked(participant)
	}
}

func (f *Finder) expireBackOffs() {
	if f.nowMS < f.participants.nextResumeMS {
		return
	}
	f.participants.nextResumeMS = math.MaxInt64
	for _, participant := range slices.Sorted(maps.Keys(f.participants.backOffs)) {
		switch record := f.participants.backOffs[participant]; {
		case record.untilMS > f.nowMS:
			f.participants.nextResumeMS = min(f.participants.nextResumeMS, record.untilMS)
		case record.untilMS != 0:
			record.untilMS = 0
			f.updateBlocked(participant)
		}
	}
}

func (f *Finder) describeBackOffs(status *pb.FinderStatus) {
	var names []string
	for participant, record := range f.participants.backOffs {
		if record.untilMS != 0 {
			names = append(names, f.participants.names[participant])
		}
	}
	slices.Sort(names)
	status.BackedOffParticipantCount = uint64(len(names))
	status.BackedOffParticipants = names[:min(len(names), maxListedBackOffCount)]
}
