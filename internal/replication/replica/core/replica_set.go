package core

import "math/bits"

// memberSet has the bit 1 << (ID - 1) for each replica.
type memberSet uint8

func selectMember(id uint64) memberSet { return 1 << (id - 1) }

func newMemberSet(ids []uint64) (set memberSet) {
	for _, id := range ids {
		set |= selectMember(id)
	}
	return set
}

func (s memberSet) hasMember(id uint64) bool { return s&selectMember(id) != 0 }

func (s memberSet) listIDs() (ids []uint64) {
	for ; s != 0; s &= s - 1 {
		ids = append(ids, uint64(bits.TrailingZeros8(uint8(s)))+1)
	}
	return ids
}

func (c *Core) selectPeers(isSelected func(other *peer) bool) (selected memberSet) {
	for _, other := range c.peers {
		if isSelected(other) {
			selected |= selectMember(other.id)
		}
	}
	return selected
}
