package registry

import (
	"encoding/binary"

	"github.com/cervane/cervane/internal/replication/machine"
	pb "github.com/cervane/cervane/proto/cervane/v1"
)

// From machine.VersionOrderedRemovals on, a removal is pending while its gateway may still undo it. The name then keeps its
// look-alike keys: no name that shares one is added, and the name itself can return beside its imported look-alikes.

const (
	// pendingKeyPrefix and a name are the history key of the deadline and the sequence of its pending removal.
	pendingKeyPrefix = "\x00pending"
	// unfinishedKeyPrefix is the same for the latest removal, even a repeated one. Until its confirmation, the removal
	// may still revoke the tokens of the name, so no gateway issues one.
	unfinishedKeyPrefix = "\x00unfinished"
	// reservationKeyPrefix and a look-alike key are the history key of the last removed name that had it.
	reservationKeyPrefix = "\x00reserved"
	// pendingRemovalTimeoutMS is twice the timeout of a call of RemoveMember.
	pendingRemovalTimeoutMS = 120_000
)

// putRemoval stores under the history key that the removal with sequence lasts until deadlineMS.
func putRemoval(history machine.History, key string, deadlineMS int64, sequence uint64) {
	value := binary.BigEndian.AppendUint64(nil, uint64(deadlineMS))
	history.Put([]byte(key), binary.BigEndian.AppendUint64(value, sequence))
}

// decodeRemovalSequence returns the sequence in a value of putRemoval if that lasts beyond timeMS, and else 0.
func decodeRemovalSequence(value []byte, timeMS int64) uint64 {
	if value == nil || timeMS >= int64(binary.BigEndian.Uint64(value)) {
		return 0
	}
	return binary.BigEndian.Uint64(value[8:])
}

// getPendingRemoval returns the sequence of name's removal if that is pending at timeMS, and else 0.
func getPendingRemoval(history machine.History, name string, timeMS int64) uint64 {
	return decodeRemovalSequence(history.Get([]byte(pendingKeyPrefix+name)), timeMS)
}

// beginPendingRemoval runs after the removal of name.
func (s *state) beginPendingRemoval(history machine.History, name string, timeMS int64) {
	putRemoval(history, pendingKeyPrefix+name, timeMS+pendingRemovalTimeoutMS, s.members.removalSequence)
	for _, keyNumber := range s.members.listKeyNumbers(s.members.names.FindString(name)) {
		history.Put([]byte(reservationKeyPrefix+s.members.lookalikeKeys.GetString(keyNumber)), []byte(name))
	}
}

// confirmRemoval ends the pending and the unfinished removal of name, unless that follows knownSequence.
func confirmRemoval(history machine.History, name string, knownSequence uint64, entry *machine.Entry) {
	keys := []string{pendingKeyPrefix + name}
	if entry.Version >= machine.VersionUnfinishedRemovals {
		keys = append(keys, unfinishedKeyPrefix+name)
	}
	for _, key := range keys {
		sequence := decodeRemovalSequence(history.Get([]byte(key)), entry.TimeMS)
		if sequence != 0 && sequence <= knownSequence {
			putRemoval(history, key, 0, sequence)
		}
	}
}

// hasReservedKey reports whether member shares a key with a name whose removal is pending.
func (s *state) hasReservedKey(history machine.History, member *pb.MemberName, entry *machine.Entry) bool {
	if entry.Version < machine.VersionOrderedRemovals || len(s.members.removed) == 0 {
		return false
	}
	for _, key := range s.members.listMatchingKeys(member, entry.Version) {
		name := history.Get([]byte(reservationKeyPrefix + key))
		if name != nil && getPendingRemoval(history, string(name), entry.TimeMS) != 0 {
			return true
		}
	}
	return false
}
