package outcome

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/cervane/cervane/internal/settlement/swap"
	"github.com/cervane/cervane/internal/settlement/wire"
)

// queueClass separates a backlog from the submissions that do not share its cause. One absent agent or one silent ledger
// can fill a shard's capacity with cycles that only wait, so the other classes each have reserved capacity.
type queueClass uint8

const (
	// A dominant payer has over 1/dominantPayerDivisor of the unanswered submissions. So has the combination of dominant
	// payers of a submission of classDominantPayers, which has no reserved capacity.
	classDominantPayers queueClass = iota
	// classCounterparty has a rarer combination, such as an absent payer's main counterparty without that payer.
	classCounterparty
	// classDominantLedger has no dominant payer, but a ledger of over 1/dominantLedgerDivisor of them.
	classDominantLedger
	classUnrelated
	queueClassCount

	dominantPayerDivisor, dominantLedgerDivisor = 8, 2
	// payerBucketCount bounds the memory of the counts by payer. A collision only withholds the reserved capacity.
	payerBucketCount = 1 << 14
)

// resourceKeys identifies the ledgers and payers of a submission's first hopCount legs.
type resourceKeys struct {
	payerBuckets [swap.MaxHops]uint16
	ledgers      wire.LedgerSet
	hopCount     uint8
	// combinationBucket identifies the payers that were dominant when the submission arrived. It is 0 if none was.
	combinationBucket uint16
}

func buildResourceKeys(submission *wire.Submission) resourceKeys {
	keys := resourceKeys{hopCount: submission.HopCount}
	for index, leg := range submission.GetLegs() {
		keys.payerBuckets[index] = uint16(xxhash.Sum64String(leg.Payer) % payerBucketCount)
		keys.ledgers |= wire.NewLedgerSet(leg.Ledger)
	}
	return keys
}

// resourceDemand counts the unanswered submissions, queued or registered.
type resourceDemand struct {
	totalCount int32
	// countsByLedger is indexed by ledger - 1.
	countsByLedger                     [wire.MaxLedgers]int32
	countsByPayer, countsByCombination [payerBucketCount]int32
}

func (d *resourceDemand) addCounts(keys *resourceKeys, delta int32) {
	d.totalCount += delta
	d.countsByCombination[keys.combinationBucket] += delta
	for _, bucket := range keys.payerBuckets[:keys.hopCount] {
		d.countsByPayer[bucket] += delta
	}
	for ledgers := uint64(keys.ledgers); ledgers != 0; ledgers &= ledgers - 1 {
		d.countsByLedger[bits.TrailingZeros64(ledgers)] += delta
	}
}

// addSubmission sets keys.combinationBucket, and counts the submission.
func (d *resourceDemand) addSubmission(keys *resourceKeys) {
	keys.combinationBucket = d.findCombinationBucket(keys)
	d.addCounts(keys, 1)
}

// findCombinationBucket does not depend on the order of the payers.
func (d *resourceDemand) findCombinationBucket(keys *resourceKeys) uint16 {
	sum := 0
	for _, bucket := range keys.payerBuckets[:keys.hopCount] {
		if d.countsByPayer[bucket] > d.totalCount/dominantPayerDivisor {
			sum += int(bucket) + 1
		}
	}
	if sum == 0 {
		return 0
	}
	return uint16(1 + sum%(payerBucketCount-1))
}

func (d *resourceDemand) classifySubmission(keys *resourceKeys) queueClass {
	if bucket := d.findCombinationBucket(keys); bucket != 0 {
		if d.countsByCombination[bucket] > d.totalCount/dominantPayerDivisor {
			return classDominantPayers
		}
		return classCounterparty
	}
	for ledgers := uint64(keys.ledgers); ledgers != 0; ledgers &= ledgers - 1 {
		if d.countsByLedger[bits.TrailingZeros64(ledgers)] > d.totalCount/dominantLedgerDivisor {
			return classDominantLedger
		}
	}
	return classUnrelated
}
