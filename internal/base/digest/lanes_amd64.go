package digest

import (
	"math"
	"slices"

	"golang.org/x/sys/cpu"
)

var hasLanes = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

// laneConstants is read by hashWithAVX512.
type laneConstants struct {
	// initialState and rounds are H(0) and K of FIPS 180-4.
	initialState [8]uint32
	rounds       [64]uint32
	// lowInterleave and highInterleave alternate the words of one half of two vectors.
	lowInterleave, highInterleave [laneCount]uint32
	// byteSwap reverses the bytes of each word.
	byteSwap [4 * laneCount]byte
}

var constants = buildConstants()

func buildConstants() (c laneConstants) {
	// The standard takes the first 32 bits of the fractions of the roots of the primes.
	getFraction := func(root float64) uint32 { return uint32(uint64(root * (1 << 32))) }
	var primes []int
	for candidate := 2; len(primes) < len(c.rounds); candidate++ {
		if !slices.ContainsFunc(primes, func(prime int) bool { return candidate%prime == 0 }) {
			primes = append(primes, candidate)
		}
	}
	for index := range c.initialState {
		c.initialState[index] = getFraction(math.Sqrt(float64(primes[index])))
	}
	for index := range c.rounds {
		c.rounds[index] = getFraction(math.Cbrt(float64(primes[index])))
	}
	for index := range uint32(laneCount) {
		c.lowInterleave[index] = index/2 + index%2*laneCount
		c.highInterleave[index] = c.lowInterleave[index] + laneCount/2
	}
	for index := range c.byteSwap {
		c.byteSwap[index] = byte(index%16 ^ 3)
	}
	return c
}

// hashLanes replaces the start of each block with its digest.
func hashLanes(blocks *laneBlocks) { hashWithAVX512(blocks, &constants) }

//go:noescape
func hashWithAVX512(blocks *laneBlocks, constants *laneConstants)
