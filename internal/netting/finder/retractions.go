package finder

import (
	"maps"

	"github.com/cervane/cervane/internal/base/compact"
)

// A participant can also make a cycle fail after the other legs are locked, by cancelling, paying or
// holding a debt, or by withdrawing its funds, just after the cycle is planned. Honest participants do
// that by chance, but not repeatedly with most of the funds of one other payer. One that does is backed off
// as if it had missed a lock. The ledger's journal names the participant; a refusal only names the leg.
const (
	// wholeShare is the share of a leg that takes all the funds of its account.
	wholeShare = 1024
	// maxRetractedShare is the tolerated sum of shares for one pair in retractionPeriodMS.
	maxRetractedShare  = 2 * wholeShare
	retractionPeriodMS = 300_000
)

type retractionKey struct {
	retractor, affected int32
}

// actorRole is the relation of the writer of a record to its accounts.
type actorRole uint8

const (
	// actorOther is an operator, or the cluster itself.
	actorOther actorRole = iota
	actorPayer
	actorPayee
)

// shortfall is the write that has left less of a debt or an account than planned cycles need.
type shortfall struct {
	// actor is compact.None for actorOther.
	actor int32
	atMS  int64
}

type retractionTable struct {
	shares map[retractionKey]int
	// shortfalls has compact.None as the creditor of an account's funds.
	shortfalls  map[debt]shortfall
	periodEndMS int64
}

func (f *Finder) getRetractions() *retractionTable {
	table := &f.backOffs.retractions
	if table.shares == nil || f.nowMS >= table.periodEndMS {
		*table = retractionTable{
			shares: map[retractionKey]int{}, shortfalls: map[debt]shortfall{},
			periodEndMS: f.nowMS + retractionPeriodMS,
		}
	}
	return table
}

// noteShortfall remembers the actor of cause, which has made the debt or the funds of changed negative.
func (f *Finder) noteShortfall(changed debt, cause *event) {
	actors := [...]int32{actorOther: compact.None, actorPayer: cause.Debtor, actorPayee: cause.Creditor}
	f.getRetractions().shortfalls[changed] = shortfall{actor: actors[cause.actor], atMS: f.nowMS}
}

// findRetractor returns the participant that has taken the debt or the funds of stale from refused, or compact.None.
func (f *Finder) findRetractor(refused *cycleRecord, stale debt) int32 {
	for _, changed := range [2]debt{stale, newAccountSearch(stale.getPayer()).debt} {
		found, isFound := f.getRetractions().shortfalls[changed]
		if isFound && int32(uint32(found.atMS)-refused.startedAtMS) >= 0 {
			return found.actor
		}
	}
	return compact.None
}

// forgiveRetractions follows an operator's resumption of participant.
func (f *Finder) forgiveRetractions(participant int32) {
	if f.backOffs.records[participant] != nil {
		f.queueLockReport(participant, lockReport{isCleared: true})
		maps.DeleteFunc(f.getRetractions().shares, func(key retractionKey, _ int) bool {
			return key.retractor == participant
		})
	}
}

// countRetraction notes that a cycle was refused because stale was no longer there.
func (f *Finder) countRetraction(refused *cycleRecord, stale debt) {
	table, retractor := f.getRetractions(), f.findRetractor(refused, stale)
	if retractor == compact.None {
		return
	}
	for hopIndex, payer := range refused.GetPayers() {
		if payer == retractor || payer == stale.Debtor || refused.cashHops&getHop(hopIndex) == 0 {
			continue
		}
		account := f.getAccount(refused.getDebt(hopIndex).getPayer())
		// With the exact funds, the time of the back-off would reveal them.
		funds := roundFundsDown(max(account.free+account.committed, refused.amount), 0, mandatedBitCount)
		share := int(wholeShare * float64(refused.amount) / float64(funds))
		if share == 0 {
			continue
		}
		pair := retractionKey{retractor: retractor, affected: payer}
		table.shares[pair] += share
		if table.shares[pair] > maxRetractedShare {
			f.queueLockReport(retractor, lockReport{missCount: 1})
		}
	}
}
