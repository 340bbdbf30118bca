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
	// classDominantPayer has a payer of over 1/dominantPayerDivisor of the unanswered submissions, and no reserved capacity.
	classDominantPayer queueClass = iota
	// classDominantLedger has no such payer, but a ledger of over 1/dominantLedgerDivisor of them.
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
	countsByLedger [wire.MaxLedgers]int32
	countsByPayer  [payerBucketCount]int32
}

func (d *resourceDemand) addCounts(keys *resourceKeys, delta int32) {
	d.totalCount += delta
	for _, bucket := range keys.payerBuckets[:keys.hopCount] {
		d.countsByPayer[bucket] += delta
	}
	for ledgers := uint64(keys.ledgers); ledgers != 0; ledgers &= ledgers - 1 {
		d.countsByLedger[bits.TrailingZeros64(ledgers)] += delta
	}
}

func (d *resourceDemand) classifySubmission(keys *resourceKeys) queueClass {
	for _, bucket := range keys.payerBuckets[:keys.hopCount] {
		if d.countsByPayer[bucket] > d.totalCount/dominantPayerDivisor {
			return classDominantPayer
		}
	}
	for ledgers := uint64(keys.ledgers); ledgers != 0; ledgers &= ledgers - 1 {
		if d.countsByLedger[bits.TrailingZeros64(ledgers)] > d.totalCount/dominantLedgerDivisor {
			return classDominantLedger
		}
	}
	return classUnrelated
}
