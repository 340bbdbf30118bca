package coordinator

import (
	"crypto/sha256"
	"encoding/binary"
)

// drawSecret sets the secret and the hashlock of record's current attempt. The entry's entropy is confidential
// and each (sequence, attempt) is used once, so a revealed secret says nothing about another.
func (m *Machine) drawSecret(record *Record) {
	var seed [len(m.entry.Entropy) + 12]byte
	position := seed[copy(seed[:], m.entry.Entropy[:]):]
	binary.BigEndian.PutUint64(position, record.Sequence)
	binary.BigEndian.PutUint32(position[8:], uint32(record.Terms.Attempt))
	record.Secret = sha256.Sum256(seed[:])
	record.Terms.Hashlock = sha256.Sum256(record.Secret[:])
}
