package machine

import "crypto/sha256"

// IDKey is the fingerprint of a client's ID within its scope. Finding an ID with
// the key of another owner's takes 2^128 hashes, divided by the number of stored IDs.
type IDKey [16]byte

// NewIDKey returns the key of id among the IDs that owner uses for one kind of
// write. owner contains no NUL byte.
func NewIDKey(kind byte, owner, id string) IDKey {
	var buffer [320]byte
	sum := sha256.Sum256(append(append(append(append(buffer[:0], kind), owner...), 0), id...))
	return IDKey(sum[:len(IDKey{})])
}

// IDRecord is what is remembered about a used ID. The state machine defines the
// meaning of its fields.
type IDRecord struct {
	// Digest tells a repetition from another write with the same ID.
	Digest uint64
	// Cursor locates a record of a stream, which may have expired. It is below 2^48.
	Cursor uint64
	// Detail is, for example, an offset within that record.
	Detail  uint32
	Verdict uint16
}

// GetIDSecond returns the time at which an ID counts as written. It is rounded up
// to a whole second, so an ID never expires early.
func GetIDSecond(timeMS int64) uint32 {
	return uint32(min((max(timeMS, 0)+999)/1000, 1<<32-1))
}

// IsIDExpired reports whether an ID that was written at second precedes horizonMS.
func IsIDExpired(second uint32, horizonMS int64) bool {
	return int64(second)*1000 < horizonMS
}
