// Package digest computes the SHA-256 of many short messages. With AVX-512 it hashes 16
// at once, in 40% of the time of crypto/sha256; see journal/leg-cost.md.
package digest

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	laneCount = 16
	// maxMessageBytes leave room in one block for the padding byte and the length.
	maxMessageBytes = sha256.BlockSize - 1 - 8
)

// laneBlocks has a padded message for each lane, or its digest at the start.
type laneBlocks [laneCount][sha256.BlockSize]byte

// Batch collects messages until it can hash them together. The zero value is ready.
type Batch struct {
	blocks  laneBlocks
	targets [laneCount][]byte
	count   int
}

// AddMessage fills target, by the end of the next Flush, with the start of the digest of message. It copies message.
func (b *Batch) AddMessage(target, message []byte) {
	if !hasLanes || len(message) > maxMessageBytes {
		digest := sha256.Sum256(message)
		copy(target, digest[:])
		return
	}
	block := &b.blocks[b.count]
	*block = [sha256.BlockSize]byte{}
	block[copy(block[:], message)] = 0x80
	binary.BigEndian.PutUint16(block[len(block)-2:], uint16(8*len(message)))
	b.targets[b.count] = target
	b.count++
	if b.count == laneCount {
		b.Flush()
	}
}

// Flush fills the targets of the messages so far.
func (b *Batch) Flush() {
	if b.count == 0 {
		return
	}
	hashLanes(&b.blocks)
	for lane, target := range b.targets[:b.count] {
		copy(target, b.blocks[lane][:sha256.Size])
	}
	clear(b.targets[:b.count])
	b.count = 0
}
