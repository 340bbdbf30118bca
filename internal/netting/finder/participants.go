package finder

import (
	"github.com/cervane/cervane/internal/base/compact"
	"github.com/cervane/cervane/internal/netting/graph"
)

// queuedCounts counts the queued searches that concern one participant.
type queuedCounts struct {
	pairCount, accountCount int32
}

// participantTable records who is left out of cycles.
type participantTable struct {
	queued    []queuedCounts
	suspended map[int32]graph.LedgerSet
	// selfLocking holds the ledgers on which a participant has no mandate. One that
	// gives it back keeps its entry, because it can withdraw it under a planned cycle.
	selfLocking map[int32]graph.LedgerSet
}

func newParticipantTable() participantTable {
	return participantTable{suspended: map[int32]graph.LedgerSet{}, selfLocking: map[int32]graph.LedgerSet{}}
}

func (f *Finder) addParticipant() {
	f.graph.AddParticipant()
	f.participants.queued = append(f.participants.queued, queuedCounts{})
	f.held.firstIndexes = append(f.held.firstIndexes, [2]int32{compact.None, compact.None})
	for ledger := range f.accounts.records {
		f.accounts.records[ledger].Extend(int32(f.graph.GetParticipantCount() - 1))
	}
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
		f.rejections.resetMissCounts(account)
		f.updateBlocked(account.Participant)
	}
}

// updateBlocked recomputes the ledgers on which participant is left out, and
// queues the participant's accounts if it returns on any.
func (f *Finder) updateBlocked(participant int32) {
	blocked := f.getExcludedLedgers(participant) | f.getThrottledLedgers(participant)
	if previous := f.setBlocked(participant, blocked); previous&^blocked != 0 {
		f.dustPass.isStale = true
		for ledger := range graph.Ledger(len(f.ledgers)) {
			f.queueAccount(graph.Account{Participant: participant, Ledger: ledger})
		}
	}
}

// getExcludedLedgers returns the ledgers on which participant is suspended or backed off.
func (f *Finder) getExcludedLedgers(participant int32) graph.LedgerSet {
	return f.participants.suspended[participant] | f.getBackOffLedgers(participant)
}

func (f *Finder) setBlocked(participant int32, blocked graph.LedgerSet) (previous graph.LedgerSet) {
	constraints := f.graph.GetConstraints(participant)
	previous, constraints.Blocked = constraints.Blocked, blocked
	f.graph.SetConstraints(participant, constraints)
	return previous
}

// getBlocked returns the ledgers on which participant may neither pay nor be paid.
func (f *Finder) getBlocked(participant int32) graph.LedgerSet {
	return f.graph.GetBlocked(participant)
}
