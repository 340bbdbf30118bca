package registry

import (
	"encoding/binary"

	pb "github.com/cervane/cervane/proto/cervane/v1"
)

const (
	// requestKeyPrefix starts the history key of a pb.MemberName.request_key. Its value is the time of the addition.
	requestKeyPrefix = "\x00request"
	// requestKeyLifetimeMS lets the deposit that added a name reach its ledger, which then refuses the ID's reuse.
	requestKeyLifetimeMS = 60_000
)

// registerMember returns the match of member, or reports that its request key has just added another name.
func (s *state) registerMember(
	recorder changeRecorder, member *pb.MemberName, timeMS int64,
) (match string, isContended bool) {
	if match := s.members.findMember(member); match != "" {
		return match, false
	}
	if member.RequestKey != "" {
		key := []byte(requestKeyPrefix + member.RequestKey)
		value := recorder.history.Get(key)
		if value != nil && timeMS < int64(binary.BigEndian.Uint64(value))+requestKeyLifetimeMS {
			return "", true
		}
		recorder.history.Put(key, binary.BigEndian.AppendUint64(nil, uint64(timeMS)))
	}
	wasRemoved := s.members.removed[s.members.names.FindString(member.Name)]
	match = s.members.registerMember(member)
	if match != "" && (wasRemoved || member.ListsAddition) {
		recorder.recordMemberChange(pb.ActionKind_ACTION_KIND_ADD_MEMBER, member.Name)
	}
	return match, false
}

func (s *state) removeMember(recorder changeRecorder, name string) (match string) {
	previousSequence := s.members.removalSequence
	match = s.members.removeMember(name)
	if s.members.removalSequence != previousSequence {
		recorder.recordMemberChange(pb.ActionKind_ACTION_KIND_REMOVE_MEMBER, name)
	}
	return match
}
