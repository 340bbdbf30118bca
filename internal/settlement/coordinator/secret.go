package coordinator

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cervane/cervane/internal/settlement/wire"
)

// secretBlockSize secrets fill the lanes of a digest.Batch.
const secretBlockSize = 16

// secretBlock holds the secrets and the hashlocks of the first attempts of consecutive sequences, for one entry.
type secretBlock struct {
	// firstSequence is 0 if the block is empty.
	firstSequence      uint64
	secrets, hashlocks [secretBlockSize]wire.Hash
}

// buildSecretSeed returns the message whose digest is a secret. The entry's entropy is confidential
// and each (sequence, attempt) is used once, so a revealed secret says nothing about another.
func (m *Machine) buildSecretSeed(sequence uint64, attempt uint8) (seed [sha256.Size + 12]byte) {
	position := seed[copy(seed[:], m.entry.Entropy[:]):]
	binary.BigEndian.PutUint64(position, sequence)
	binary.BigEndian.PutUint32(position[8:], uint32(attempt))
	return seed
}

// drawSecret sets the secret and the hashlock of record's current attempt.
func (m *Machine) drawSecret(record *Record) {
	seed := m.buildSecretSeed(record.sequence, record.terms.Attempt)
	record.secret = sha256.Sum256(seed[:])
	record.terms.Hashlock = sha256.Sum256(record.secret[:])
}

// drawFirstSecret is drawSecret for the record with the latest sequence. It computes the next ones with it.
func (m *Machine) drawFirstSecret(record *Record) {
	block := &m.firstSecrets
	if block.firstSequence == 0 || record.sequence >= block.firstSequence+secretBlockSize {
		block.firstSequence = record.sequence
		for offset := range block.secrets {
			seed := m.buildSecretSeed(record.sequence+uint64(offset), 0)
			m.digests.AddMessage(block.secrets[offset][:], seed[:])
		}
		m.digests.Flush()
		for offset := range block.secrets {
			m.digests.AddMessage(block.hashlocks[offset][:], block.secrets[offset][:])
		}
		m.digests.Flush()
	}
	offset := record.sequence - block.firstSequence
	record.secret, record.terms.Hashlock = block.secrets[offset], block.hashlocks[offset]
}
