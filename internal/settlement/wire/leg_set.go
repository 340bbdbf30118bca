package wire

import "math/bits"

// LegSet has bit i set if it contains leg i.
type LegSet uint8

// SelectLeg returns the set of the leg at index.
func SelectLeg(index int) LegSet { return 1 << index }

// GetFirst returns the lowest leg index of a set that is not empty.
func (s LegSet) GetFirst() int { return bits.TrailingZeros8(uint8(s)) }

// FindFirst is GetFirst, but returns NoLeg for an empty set.
func (s LegSet) FindFirst() int8 {
	if s == 0 {
		return NoLeg
	}
	return int8(s.GetFirst())
}
