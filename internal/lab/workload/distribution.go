package workload

import (
	"math"
	"math/bits"
	"math/rand/v2"
)

// aliasTable draws an index by its weight with one memory access (Walker's alias method).
type aliasTable []aliasEntry

// aliasEntry yields its own index with probability threshold, and alias otherwise.
type aliasEntry struct {
	threshold float32
	alias     int32
}

func newAliasTable(count int, getWeight func(index int) float64) aliasTable {
	weights, totalWeight := make([]float64, count), 0.0
	for index := range weights {
		weights[index] = getWeight(index)
		totalWeight += weights[index]
	}
	table := make(aliasTable, count)
	var light, heavy []int32
	for index := range weights {
		table[index] = aliasEntry{threshold: 1, alias: int32(index)}
		weights[index] *= float64(count) / totalWeight
		if weights[index] < 1 {
			light = append(light, int32(index))
		} else {
			heavy = append(heavy, int32(index))
		}
	}
	for ; len(light) > 0 && len(heavy) > 0; light = light[1:] {
		table[light[0]] = aliasEntry{threshold: float32(weights[light[0]]), alias: heavy[0]}
		weights[heavy[0]] -= 1 - weights[light[0]]
		if weights[heavy[0]] < 1 {
			light, heavy = append(light, heavy[0]), heavy[1:]
		}
	}
	return table
}

func (t aliasTable) drawIndex(random *rand.Rand) int32 { return t.findIndex(t.drawPosition(random)) }

// drawPosition and findIndex are the two halves of drawIndex. Only the second reads the table.
func (t aliasTable) drawPosition(random *rand.Rand) float64 {
	return random.Float64() * float64(len(t))
}

func (t aliasTable) findIndex(position float64) int32 {
	index := int32(position)
	entry := t[index]
	// The compiler emits no branch for this form, which could not be predicted.
	var mask int32
	if position-float64(index) >= float64(entry.threshold) {
		mask = 1
	}
	return index ^ (index^entry.alias)&-mask
}

func getZipfWeight(rank int, exponent float64) float64 {
	return math.Pow(float64(rank+1), -exponent)
}

// A Zipf table is rebuilt only once a varied parameter has moved this far, because building takes milliseconds.
const (
	zipfExponentTolerance = 0.005
	zipfCountTolerance    = 0.01
)

// zipf draws ranks from a Zipf distribution whose size and exponent may change during the day.
type zipf struct {
	exponent float64
	table    aliasTable
}

func (z *zipf) drawRank(random *rand.Rand, count int, exponent float64) int32 {
	return z.getTable(count, exponent).drawIndex(random)
}

func (z *zipf) getTable(count int, exponent float64) aliasTable {
	if math.Abs(exponent-z.exponent) > zipfExponentTolerance ||
		math.Abs(float64(count-len(z.table))) > zipfCountTolerance*float64(count) {
		z.exponent = exponent
		z.table = newAliasTable(count, func(rank int) float64 { return getZipfWeight(rank, exponent) })
	}
	return z.table
}

// maxAmountSetBits bounds an amountSet at 32 MiB, which keeps 134 million successive amounts distinct.
const maxAmountSetBits = 1 << 28

// amountSet makes amounts distinct. It holds the residues of the amounts issued
// so far, modulo its size, and starts again when it is half full.
type amountSet struct {
	words     []uint64
	usedCount int
}

func newAmountSet(expectedCount float64) *amountSet {
	bitCount := uint64(min(16*expectedCount+1024, maxAmountSetBits-1))
	return &amountSet{words: make([]uint64, 1<<bits.Len64(bitCount)/64)}
}

func (s *amountSet) getWord(amount int64) *uint64 {
	return &s.words[uint64(amount)/64&uint64(len(s.words)-1)]
}

// claimAmount returns an unused amount at or slightly above amount.
func (s *amountSet) claimAmount(amount int64, random *rand.Rand) int64 {
	bitCount := int64(len(s.words) * 64)
	s.usedCount++
	if int64(s.usedCount) > bitCount/2 {
		clear(s.words)
		s.usedCount = 1
	}
	for maxStep := int64(1); ; maxStep = min(2*maxStep, bitCount) {
		word, mask := s.getWord(amount), uint64(1)<<(amount%64)
		if *word&mask == 0 {
			*word |= mask
			return amount
		}
		amount += 1 + random.Int64N(maxStep)
	}
}
