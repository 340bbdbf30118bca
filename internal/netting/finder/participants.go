package finder

import (
	"strings"

	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
)

// participantTable interns participant names, and records who is left out of cycles.
type participantTable struct {
	names     []string
	byName    compact.HashIndex
	suspended map[int32]graph.LedgerSet
	// selfLocking holds the ledgers on which a participant has no mandate. One that
	// gives it back keeps its entry, because it can withdraw it under a planned cycle.
	selfLocking map[int32]graph.LedgerSet
}

func newParticipantTable() participantTable {
	return participantTable{suspended: map[int32]graph.LedgerSet{}, selfLocking: map[int32]graph.LedgerSet{}}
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

func (f *Finder) setSelfLocking(account graph.Account, isSelfLocking bool) {
	previous := f.participants.selfLocking[account.Participant]
	if previous.Contains(account.Ledger) != isSelfLocking {
		f.participants.selfLocking[account.Participant] = previous ^ account.Ledger.AsSet()
		f.updateBlocked(account.Participant)
	}
}

// updateBlocked recomputes the ledgers on which participant is left out, and
// queues the participant's accounts if it returns on any.
func (f *Finder) updateBlocked(participant int32) {
	blocked := f.participants.suspended[participant] | f.getBackOffLedgers(participant)
	hasReturned := f.network.GetBlocked(participant)&^blocked != 0
	f.network.SetBlocked(participant, blocked)
	if hasReturned {
		for ledger := range graph.Ledger(len(f.ledgers)) {
			f.queueAccount(graph.Account{Participant: participant, Ledger: ledger})
		}
	}
}
